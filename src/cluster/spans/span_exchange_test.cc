#include "cluster/spans/span_exchange.h"

#include "cluster/session_test_support.h"

namespace seqsplit {
namespace {

class SpanExchangeTest : public SessionTest {
 protected:
  SpanPin PinSpan(const std::string& principal) {
    const wire::ResponseHeader header = MakeHeader(128, 64, principal);
    return cache_.PinSpan(IdentifyHeaderSpan(header, {ContextKind::kSummary, {0, 64}}),
                          {header.response_id(), principal, header.plan()});
  }

  // Returns the name of a complete and unpinned span of 28 bytes.
  std::string AddCompleteSpan(const std::string& principal) {
    std::string name = PinSpan(principal)->name;
    for (int layer = 0; layer < 28; ++layer) exchange_.AddChunk(name, layer, ShareBytes("x"));
    core_.now += std::chrono::seconds(1);
    return name;
  }

  void Subscribe(const std::string& name) {
    wire::SpanSubscription subscription;
    subscription.set_subscription_id(1);
    subscription.set_name(name);
    exchange_.HandleSubscription("n1", subscription);
  }

  SpanCache cache_{context_};
  SpanFiles files_{context_, cache_};
  SpanExchange exchange_{context_, cache_, files_, [] { return MemoryLedger(INT64_MAX); }};
};

TEST_F(SpanExchangeTest, SendsEachChunkOnceWhetherItArrivesBeforeOrAfterTheSubscription) {
  const SpanPin span = PinSpan("alice");
  exchange_.AddChunk(span->name, 0, ShareBytes("first"));
  Subscribe(span->name);
  exchange_.AddChunk(span->name, 1, ShareBytes("second"));
  Subscribe(span->name);
  const auto chunks = TakeMessages(wire::SessionMessage::kSpanChunk);
  ASSERT_EQ(chunks.size(), 2);
  EXPECT_EQ(*chunks[0].attachment, "first");
  EXPECT_EQ(*chunks[1].attachment, "second");
}

TEST_F(SpanExchangeTest, ResumesAtTheFirstMissingLayerAfterAConnectionReset) {
  const auto fetch = exchange_.StartFetch({.span = PinSpan("alice"), .source = "n1"});
  const auto first = TakeMessage(wire::SessionMessage::kSpanSubscription).span_subscription();
  EXPECT_TRUE(exchange_.AddChunk(fetch->span->name, 0, ShareBytes("first")));
  EXPECT_FALSE(exchange_.AddChunk(fetch->span->name, 2, ShareBytes("after a gap")));
  exchange_.HandleConnectionReset("n1");
  const auto second = TakeMessage(wire::SessionMessage::kSpanSubscription).span_subscription();
  EXPECT_NE(second.subscription_id(), first.subscription_id());
  EXPECT_EQ(second.first_layer(), 1);
}

TEST_F(SpanExchangeTest, CountsSubscribedChunksAsBacklogUntilTheyAreReceived) {
  const SpanPin span = PinSpan("alice");
  view_.nodes["n0"].send_bits_per_second = 8.0 * static_cast<double>(span->complete_byte_count);
  Subscribe(span->name);
  EXPECT_EQ(exchange_.PredictTransferBacklog([](int64_t) { return true; }),
            std::chrono::milliseconds(1250));
  wire::SpanUnsubscription unsubscription;
  unsubscription.set_subscription_id(1);
  exchange_.HandleUnsubscription("n1", unsubscription);
  EXPECT_EQ(exchange_.PredictTransferBacklog([](int64_t) { return true; }), Duration());
}

TEST_F(SpanExchangeTest, ReportsAPartialSpanAsAbsentUnlessItIsBeingCompleted) {
  const SpanPin span = PinSpan("alice");
  exchange_.AddChunk(span->name, 0, ShareBytes("first"));
  wire::SpanSubscription subscription;
  subscription.set_name(span->name);
  subscription.set_is_background(true);
  const auto count_absences = [&](bool is_computed) {
    exchange_.ReportAbandonedSpan("n1", subscription, [=](const SpanPin&) { return is_computed; });
    return TakeMessages(wire::SessionMessage::kSpanAbsence).size();
  };
  EXPECT_EQ(count_absences(false), 1);
  EXPECT_EQ(count_absences(true), 0);
  const auto fetch = exchange_.StartFetch({.span = span, .source = "n2"});
  EXPECT_EQ(count_absences(false), 0);
}

TEST_F(SpanExchangeTest, ReportsADelayOnlyWhileAMoreUrgentTransferAdvances) {
  wire::SpanSubscription urgent;
  urgent.set_name(AddCompleteSpan("alice"));
  urgent.set_first_layer(1);
  wire::SpanSubscription queued;
  queued.set_name(AddCompleteSpan("bob"));
  queued.set_priority(1);
  exchange_.HandleSubscription("n1", urgent);
  exchange_.HandleSubscription("n2", queued);
  exchange_.HandleSubscription("n2", queued);
  EXPECT_EQ(TakeMessages(wire::SessionMessage::kSpanDelay).size(), 1);
  core_.now += context_.timing.lease_duration;
  exchange_.HandleSubscription("n1", urgent);
  exchange_.HandleSubscription("n2", queued);
  EXPECT_EQ(TakeMessages(wire::SessionMessage::kSpanDelay).size(), 0);
}

TEST_F(SpanExchangeTest, RejectsAChunkWithAWrongChecksum) {
  const SpanPin span = PinSpan("alice");
  wire::SpanChunk chunk;
  chunk.set_name(span->name);
  EXPECT_FALSE(exchange_.HandleChunk("n1", chunk, ShareBytes("bytes")));
  EXPECT_TRUE(span->chunks.empty());
}

TEST_F(SpanExchangeTest, ErasesASpanThatChangedInMemoryInsteadOfSendingIt) {
  const SpanPin span = PinSpan("alice");
  const auto bytes = std::make_shared<std::string>("bytes");
  ASSERT_TRUE(exchange_.AddChunk(span->name, 0, bytes));
  bytes->front() ^= 1;
  Subscribe(span->name);
  EXPECT_TRUE(TakeMessages(wire::SessionMessage::kSpanChunk).empty());
  EXPECT_TRUE(span->is_erased);
}

TEST_F(SpanExchangeTest, EvictsTheOldestUnpinnedSpanFirst) {
  const SpanPin pinned = cache_.FindSpan(AddCompleteSpan("alice"));
  const std::string older = AddCompleteSpan("bob");
  const std::string newer = AddCompleteSpan("carol");
  cache_.EvictSpans(cache_.CountBytes() * 2 / 3);
  EXPECT_NE(cache_.FindSpan(pinned->name), nullptr);
  EXPECT_EQ(cache_.FindSpan(older), nullptr);
  EXPECT_NE(cache_.FindSpan(newer), nullptr);
}

TEST_F(SpanExchangeTest, DropsASpanThatIsUnusedForTheRetentionPeriod) {
  context_.retention_period = std::chrono::minutes(10);
  const std::string name = AddCompleteSpan("alice");
  core_.now += std::chrono::minutes(9);
  cache_.EvictSpans(cache_.CountBytes());
  EXPECT_NE(cache_.FindSpan(name), nullptr);
  core_.now += std::chrono::minutes(1);
  cache_.EvictSpans(cache_.CountBytes());
  EXPECT_EQ(cache_.FindSpan(name), nullptr);
}

TEST_F(SpanExchangeTest, DropsAnErasedDocumentWithItsLastPinAndTellsTheScheduler) {
  SpanPin span = cache_.FindSpan(AddCompleteSpan("alice"));
  cache_.PublishChanges();
  EXPECT_EQ(TakeMessage(wire::SessionMessage::kCacheUpdate).cache_update().added_spans_size(), 1);
  cache_.EraseOwners([](const auto& owner) { return owner.response_id() == "resp_alice"; });
  cache_.PublishChanges();
  EXPECT_EQ(TakeMessage(wire::SessionMessage::kCacheUpdate).cache_update().removed_names_size(), 1);
  span.reset();
  cache_.EvictSpans(cache_.CountBytes());
  EXPECT_EQ(cache_.CountBytes(), 0);
}

}  // namespace
}  // namespace seqsplit
