#include "cluster/spans/span_files.h"

#include <gmock/gmock.h>

#include "cluster/session_test_support.h"
#include "cluster/spans/span_exchange.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class SpanFilesTest : public SessionTest {
 protected:
  SpanFilesTest() { core_.unix_ms = 1'800'000'000'000; }

  SpanPin PinSpan(const std::string& principal) {
    const wire::ResponseHeader header = MakeHeader(128, 64, principal);
    return cache_.PinSpan(IdentifyHeaderSpan(header, {ContextKind::kSummary, {0, 64}}),
                          {header.response_id(), principal, header.plan()});
  }

  SpanFiles::Handle KeepCompleteSpan(const SpanPin& span) {
    for (int layer = 0; layer < std::ssize(chunks_); ++layer)
      exchange_.AddChunk(span->name, layer, chunks_[layer]);
    SpanFiles::Handle handle = files_.KeepSpan(span->identity, 64, span->origin);
    AdvanceTime(1s);
    return handle;
  }

  SpanFiles::Handle SaveSpan(const SpanPin& span) {
    SpanFiles::Handle handle = KeepCompleteSpan(span);
    files_.HandleWriteResult({span->name});
    return handle;
  }

  // Adds a file of an earlier process.
  void FindFile(const SpanPin& span, Duration age) {
    wire::SpanFileMetadata file;
    *file.mutable_identity() = span->identity;
    *file.mutable_plan() = span->origin.plan;
    file.set_byte_count(span->complete_byte_count);
    file.mutable_last_use()->set_unix_ms(core_.unix_ms - age / 1ms);
    files_.HandleFoundFiles({{file}});
  }

  void AdvanceTime(Duration duration) {
    core_.now += duration;
    files_.HandleTick();
  }

  // Removes all queued commands, and returns the names in those of one type.
  template <typename Command>
  std::vector<std::string> TakeNames() {
    std::vector<std::string> names;
    for (const SpanFileCommand& command : std::exchange(core_.outbox.span_file_commands, {})) {
      if (const auto* typed = std::get_if<Command>(&command)) names.push_back(typed->name);
    }
    return names;
  }

  const std::vector<SharedBytes> chunks_{28, ShareBytes("x")};
  SpanCache cache_{context_};
  SpanFiles files_{context_, cache_};
  SpanExchange exchange_{context_, cache_, files_, [] { return MemoryLedger(INT64_MAX); }};
  const SpanPin alice_ = PinSpan("alice");
  const SpanPin bob_ = PinSpan("bob");
};

TEST_F(SpanFilesTest, WritesOnlyWithADiskAndOffersOnlySyncedFiles) {
  const SpanFiles::Handle handle = KeepCompleteSpan(alice_);
  EXPECT_THAT(TakeNames<WriteSpanFile>(), IsEmpty());
  files_.HandleFoundFiles({});
  AdvanceTime(1s);
  EXPECT_THAT(TakeNames<WriteSpanFile>(), ElementsAre(alice_->name));
  EXPECT_FALSE(files_.Contains(alice_->name));
  files_.HandleWriteResult({alice_->name});
  EXPECT_TRUE(files_.Contains(alice_->name));
}

TEST_F(SpanFilesTest, ErasesFilesThatExpiredWhileTheNodeWasOffAndListsNoOthers) {
  context_.retention_period = 10min;
  FindFile(alice_, 11min);
  FindFile(bob_, 8min);
  AdvanceTime(1min);
  EXPECT_THAT(TakeNames<EraseSpanFile>(), ElementsAre(alice_->name));
  cache_.PublishChanges();
  EXPECT_THAT(TakeMessage(wire::SessionMessage::kCacheUpdate).cache_update().added_spans(),
              IsEmpty());
  AdvanceTime(2min);
  EXPECT_THAT(TakeNames<EraseSpanFile>(), ElementsAre(bob_->name));
}

TEST_F(SpanFilesTest, KeepsAFileOfADeletedDocumentUntilItsLastHandle) {
  files_.HandleFoundFiles({});
  SaveSpan(alice_);
  SpanFiles::Handle follow_up = files_.KeepSpan(alice_->identity, 64, {"resp_follow_up"});
  AdvanceTime(1s);
  EXPECT_THAT(TakeNames<RenewSpanFile>(), ElementsAre(alice_->name));
  files_.EraseUses([](const wire::SpanFileUse&) { return true; });
  AdvanceTime(2h);
  EXPECT_TRUE(files_.Contains(alice_->name));
  follow_up.reset();
  AdvanceTime(1s);
  EXPECT_THAT(TakeNames<EraseSpanFile>(), ElementsAre(alice_->name));
}

TEST_F(SpanFilesTest, KeepsAFileUntilItsLastStoredContextIsDeselected) {
  files_.HandleFoundFiles({});
  files_.StoreContext("first", {SaveSpan(alice_)});
  AdvanceTime(1s);
  // The span `bob_` is incomplete, so it gets no file.
  files_.StoreContext("second", {files_.KeepSpan(alice_->identity, 64, alice_->origin),
                                 files_.KeepSpan(bob_->identity, 64, bob_->origin)});
  AdvanceTime(1s);
  AdvanceTime(48h);
  const StoredContextsListed listed = files_.ListStoredContexts();
  EXPECT_FALSE(listed.is_writing);
  EXPECT_TRUE(listed.contexts.at("first").is_complete);
  EXPECT_FALSE(listed.contexts.at("second").is_complete);
  EXPECT_EQ(files_.CountBytes(), 0);
  files_.SelectStoredContexts({"second"});
  EXPECT_TRUE(files_.Contains(alice_->name));
  files_.SelectStoredContexts({});
  EXPECT_THAT(TakeNames<EraseSpanFile>(), ElementsAre(alice_->name));
  EXPECT_EQ(files_.CountStoredContextBytes(), 0);
}

TEST_F(SpanFilesTest, ErasesAStoredContextWhosePlanTheTableDoesNotPermit) {
  files_.HandleFoundFiles({});
  // The planner's table has no step with this compression.
  SpanOrigin origin = alice_->origin;
  Plan plan = DecodePlan(origin.plan);
  plan.compression.has_seven_bit_documents = true;
  origin.plan = EncodePlan(plan);
  for (int layer = 0; layer < std::ssize(chunks_); ++layer)
    exchange_.AddChunk(alice_->name, layer, chunks_[layer]);
  files_.StoreContext("key", {files_.KeepSpan(alice_->identity, 64, origin)});
  files_.HandleWriteResult({alice_->name});
  AdvanceTime(1s);
  ASSERT_TRUE(files_.ListStoredContexts().contexts.at("key").is_complete);
  files_.SelectStoredContexts({"key"});
  EXPECT_THAT(TakeNames<EraseSpanFile>(), ElementsAre(alice_->name));
  EXPECT_TRUE(files_.ListStoredContexts().contexts.empty());
}

TEST_F(SpanFilesTest, WritesOnlyTheBlocksThatTheResponseUses) {
  files_.HandleFoundFiles({});
  const wire::ResponseHeader header = MakeHeader(256, 256);
  const SpanPin span = cache_.PinSpan(IdentifyHeaderSpan(header, {ContextKind::kRows, {0, 256}}),
                                      {"resp", "document", header.plan()});
  const SpanFiles::Handle handle = KeepCompleteSpan(span);
  const auto& write = std::get<WriteSpanFile>(core_.outbox.span_file_commands.at(0));
  EXPECT_EQ(write.name, ComputeSpanName(IdentifyHeaderSpan(header, {ContextKind::kRows, {0, 64}})));
  EXPECT_EQ(write.chunks[0].kept_byte_count * std::ssize(chunks_), span->complete_byte_count / 4);
}

TEST_F(SpanFilesTest, StaysWithinTwiceTheMemoryBudget) {
  view_.nodes["n0"].memory_budget_bytes = alice_->complete_byte_count * 3 / 4;
  files_.HandleFoundFiles({});
  SpanFiles::Handle first = SaveSpan(alice_);
  const SpanFiles::Handle second = KeepCompleteSpan(bob_);
  EXPECT_THAT(TakeNames<WriteSpanFile>(), ElementsAre(alice_->name));
  first.reset();
  AdvanceTime(1s);
  EXPECT_THAT(TakeNames<WriteSpanFile>(), ElementsAre(bob_->name));
  EXPECT_EQ(files_.CountBytes(), bob_->complete_byte_count);
}

TEST_F(SpanFilesTest, FreesUnusedFilesAfterAFailedWriteAndPausesOnceNoneIsLeft) {
  FindFile(alice_, 0s);
  const SpanFiles::Handle handle = KeepCompleteSpan(bob_);
  TakeNames<WriteSpanFile>();
  files_.HandleWriteResult({bob_->name, MakeError(ErrorCode::kIoFailure, "full")});
  EXPECT_THAT(TakeNames<WriteSpanFile>(), ElementsAre(bob_->name));
  EXPECT_FALSE(files_.Contains(alice_->name));
  files_.HandleWriteResult({bob_->name, MakeError(ErrorCode::kIoFailure, "full")});
  EXPECT_EQ(files_.CountBytes(), 0);
  AdvanceTime(1s);
  EXPECT_THAT(TakeNames<WriteSpanFile>(), IsEmpty());
  AdvanceTime(1min);
  EXPECT_THAT(TakeNames<WriteSpanFile>(), ElementsAre(bob_->name));
}

TEST_F(SpanFilesTest, RetriesAFailedWriteAfterErasingAnyUnusedFile) {
  FindFile(alice_, 0s);
  std::vector<SpanFiles::Handle> handles;
  for (const char* principal : {"carol", "dave", "erin", "frank"})
    handles.push_back(SaveSpan(PinSpan(principal)));
  handles.push_back(KeepCompleteSpan(bob_));
  TakeNames<WriteSpanFile>();
  files_.HandleWriteResult({bob_->name, MakeError(ErrorCode::kIoFailure, "full")});
  EXPECT_THAT(TakeNames<WriteSpanFile>(), ElementsAre(bob_->name));
  EXPECT_TRUE(files_.IsWritable());
}

TEST_F(SpanFilesTest, CountsASpanInTheCacheUntilItsWriteEnds) {
  files_.HandleFoundFiles({});
  KeepCompleteSpan(PinSpan("carol"));
  cache_.EvictSpans(/*limit_bytes=*/0);
  EXPECT_GT(cache_.CountBytes(), 0);
  files_.HandleWriteResult({TakeNames<WriteSpanFile>().at(0)});
  cache_.EvictSpans(/*limit_bytes=*/0);
  EXPECT_EQ(cache_.CountBytes(), 0);
}

TEST_F(SpanFilesTest, DoesNotRetryASpanThatChangedInMemory) {
  files_.HandleFoundFiles({});
  const SpanFiles::Handle handle = KeepCompleteSpan(alice_);
  files_.HandleWriteResult({alice_->name, MakeError(ErrorCode::kDataCorrupt, "changed")});
  AdvanceTime(1min);
  EXPECT_EQ(TakeNames<WriteSpanFile>().size(), 1);
  EXPECT_TRUE(alice_->may_be_corrupt);
}

TEST_F(SpanFilesTest, ServesASubscriptionFromAFile) {
  FindFile(alice_, 0s);
  wire::SpanSubscription subscription;
  subscription.set_name(alice_->name);
  exchange_.HandleSubscription("n1", subscription);
  exchange_.AdvanceFileReads();
  EXPECT_THAT(TakeNames<ReadSpanFile>(), ElementsAre(alice_->name));
  core_.now += 10s;
  EXPECT_TRUE(exchange_.IsReadingFiles());
  core_.now += 10s;
  EXPECT_FALSE(exchange_.IsReadingFiles());
  exchange_.HandleFileRead({alice_->name, chunks_});
  EXPECT_EQ(TakeMessages(wire::SessionMessage::kSpanChunk).size(), chunks_.size());
}

TEST_F(SpanFilesTest, FetchesTheSpanOfADamagedFileFromItsSourceOrReportsItsLoss) {
  FindFile(alice_, 0s);
  FindFile(bob_, 0s);
  const auto remote_fetch = exchange_.StartFetch({.span = alice_, .source = "n1"});
  const auto local_fetch = exchange_.StartFetch({.span = bob_, .source = "n0"});
  EXPECT_THAT(exchange_.AdvanceFileReads(), IsEmpty());
  EXPECT_THAT(TakeMessages(wire::SessionMessage::kSpanSubscription), IsEmpty());
  for (const SpanPin& span : {alice_, bob_})
    exchange_.HandleFileRead({span->name, MakeError(ErrorCode::kDataCorrupt, "damaged")});
  EXPECT_THAT(exchange_.AdvanceFileReads(), ElementsAre(bob_));
  EXPECT_EQ(TakeMessage(wire::SessionMessage::kSpanSubscription).span_subscription().name(),
            alice_->name);
  EXPECT_EQ(TakeNames<EraseSpanFile>().size(), 2);
}

}  // namespace
}  // namespace seqsplit
