#include "cluster/spans/span_directory.h"

#include "cluster/scheduler/scheduler.h"
#include "cluster/session_test_support.h"
#include "cluster/spans/span_cache.h"
#include "cluster/spans/span_identity.h"

namespace seqsplit {
namespace {

using SpanDirectoryTest = SessionTest;

// A new scheduler gets every span of every node, on the connections that carry the tokens.
TEST_F(SpanDirectoryTest, ReceivesThePlanOfManySpansOnce) {
  constexpr int kBlockCount = 50;
  SpanCache cache(context_);
  std::vector<std::pair<Plan, std::string>> sessions;
  for (const char key_byte : {'a', 'b'}) {
    const Plan plan{.model_hash = context_.GetModel().model_hash, .slices = {{0, key_byte}}};
    const std::string block_keys(size_t{kBlockCount} * kKeyByteCount, key_byte);
    for (int begin = 0; begin < kBlockCount * kBlockTokenCount; begin += kBlockTokenCount) {
      const SpanPin span = cache.PinSpan(
          IdentifySpan(plan, block_keys, {ContextKind::kRows, {begin, begin + kBlockTokenCount}}),
          {.plan = EncodePlan(plan)});
      for (int layer = 0; layer < context_.GetModel().layer_count; ++layer)
        cache.AppendChunk(span->name, layer, ShareBytes("rows"), 0);
    }
    sessions.emplace_back(plan, block_keys);
  }
  cache.PublishChanges();
  const wire::CacheUpdate update =
      TakeMessages(wire::SessionMessage::kCacheUpdate).at(0).envelope.session().cache_update();
  EXPECT_EQ(std::ranges::count_if(update.added_spans(), &wire::CacheUpdate::Span::has_plan), 2);

  SpanDirectory directory;
  directory.ApplyUpdate("n1", update);
  for (const auto& [plan, block_keys] : sessions) {
    const std::vector<SpanDirectory::Match> matches = directory.FindMatches(view_, block_keys, {});
    ASSERT_EQ(matches.size(), 1);
    EXPECT_EQ(matches.front().plan, plan);
    EXPECT_EQ(matches.front().holdings.ListHoldings().size(), kBlockCount);
  }
}

TEST_F(SpanDirectoryTest, LargeListAvoidsTheControlLaneAndPrecedesLaterChanges) {
  SpanCache cache(context_);
  const Plan plan{.model_hash = context_.GetModel().model_hash, .slices = {{0, 1}}};
  const std::string block_keys(size_t{3000} * kKeyByteCount, 'a');
  int begin = 0;
  const auto publish_spans = [&](int span_count) {
    for (int index = 0; index < span_count; ++index, begin += kBlockTokenCount) {
      const SpanPin span = cache.PinSpan(
          IdentifySpan(plan, block_keys, {ContextKind::kRows, {begin, begin + kBlockTokenCount}}),
          {.plan = EncodePlan(plan)});
      for (int layer = 0; layer < context_.GetModel().layer_count; ++layer)
        cache.AppendChunk(span->name, layer, ShareBytes("rows"), 0);
    }
    cache.PublishChanges();
    return TakeMessages(wire::SessionMessage::kCacheUpdate).at(0);
  };
  Scheduler scheduler(context_);
  const auto deliver_update = [&](const OutgoingMessage& update) {
    scheduler.HandleMessage("n0", update.envelope.session());
    cache.HandleUpdateAck("n0",
                          TakeMessage(wire::SessionMessage::kCacheUpdateAck).cache_update_ack());
  };
  const OutgoingMessage list = publish_spans(2500);
  EXPECT_EQ(list.lane, Lane::kRepair);
  EXPECT_EQ(publish_spans(1).lane, Lane::kRepair);
  deliver_update(list);
  const OutgoingMessage change = publish_spans(1);
  EXPECT_EQ(change.lane, Lane::kRepair);  // The first change is still in transit.
  deliver_update(change);
  EXPECT_EQ(publish_spans(1).lane, Lane::kControl);
}

}  // namespace
}  // namespace seqsplit
