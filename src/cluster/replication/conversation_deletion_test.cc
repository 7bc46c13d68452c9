#include <gmock/gmock.h>

#include "cluster/catalog/catalog.h"
#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;
using testing::SizeIs;

void SelectConversation(TestCluster& cluster, const std::string& conversation) {
  cluster.api_metadata = fmt::format(R"({{"metadata":{{"conversation":"{}"}}}})", conversation);
}

void DeleteConversation(TestCluster& cluster, int index, const std::string& principal) {
  const DeleteCall call{.principal = principal, .conversation = "a"};
  ASSERT_EQ(GetErrorCode(cluster.Call(index, call)), std::nullopt);
}

TEST(ConversationDeletionTest, ErasesOnlyThePrincipalsRecordsOfThatConversation) {
  TestCluster cluster(3);
  SelectConversation(cluster, "b");
  const std::string other_id = cluster.CreateClosedRecord(0, 2);
  SelectConversation(cluster, "a");
  // More than one step of a replica erases.
  constexpr int kRecordCount = 70;
  for (int index = 0; index < kRecordCount; ++index) cluster.CreateClosedRecord(0, 2);
  DeleteConversation(cluster, 1, "bob");
  EXPECT_EQ(cluster.CountSummaries(), 3 * (kRecordCount + 1));
  DeleteConversation(cluster, 1, "ann");
  EXPECT_EQ(cluster.CountSummaries(), 3);
  EXPECT_THAT(cluster.ListHolders(other_id), SizeIs(3));
  EXPECT_THAT(cluster.GetReplication(2).ListErasures(), SizeIs(kRecordCount));
}

TEST(ConversationDeletionTest, ErasesARecordWhoseHoldersWereAllOff) {
  TestCluster cluster(7);
  SelectConversation(cluster, "a");
  const std::string id = cluster.CreateClosedRecord(0, 2);
  const std::vector<int> holders = cluster.ListHolders(id);
  int gateway = 0;
  while (std::ranges::count(holders, gateway) > 0) ++gateway;
  for (const int holder : holders) cluster.Crash(holder);
  cluster.RunFor(6s);
  DeleteConversation(cluster, gateway, "ann");
  for (const int holder : holders) cluster.Start(holder);
  EXPECT_EQ(GetErrorCode(cluster.Call(holders[0], ReadRecordCall{id, "ann"})),
            ErrorCode::kNotFound);
  cluster.RunFor(5s);
  EXPECT_EQ(cluster.CountSummaries(), 0);
  EXPECT_THAT(cluster.GetReplication(gateway).ListErasures(), SizeIs(1));
}

TEST(ConversationDeletionTest, EmptyIdErasesOnlyEarlierRecordsWithoutAConversation) {
  TestCluster cluster(3);
  SelectConversation(cluster, "a");
  const std::string kept_id = cluster.CreateClosedRecord(0, 2);
  for (const char* metadata : {"{}", R"({"metadata":{"conversation":""}})", "{}"}) {
    cluster.api_metadata = metadata;
    const std::string id = cluster.CreateClosedRecord(2, 2);
    for (const char* principal : {"bob", "ann"}) {
      EXPECT_THAT(cluster.ListHolders(id), SizeIs(3));
      const DeleteCall call{.principal = principal, .conversation = ""};
      ASSERT_EQ(GetErrorCode(cluster.Call(1, call)), std::nullopt);
    }
    EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
  }
  EXPECT_THAT(cluster.ListHolders(kept_id), SizeIs(3));
}

void DeleteRecordsWithoutConversation(TestCluster& cluster, int index) {
  const DeleteCall call{.principal = "ann", .conversation = ""};
  ASSERT_EQ(GetErrorCode(cluster.Call(index, call)), std::nullopt);
}

void SetClockOffset(TestCluster& cluster, int index, int64_t offset_ms) {
  cluster.GetNode(index).stopped_unix_ms = cluster.unix_ms + offset_ms;
  cluster.RunFor(kTickInterval);
}

TEST(ConversationDeletionTest, EmptyIdErasesARecordFromAClockThatIsAhead) {
  TestCluster cluster(3);
  const std::string id = cluster.CreateClosedRecord(0, 2);
  SetClockOffset(cluster, 1, -30'000);
  DeleteRecordsWithoutConversation(cluster, 1);
  EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
}

TEST(ConversationDeletionTest, SecondMarkerOfAClockThatIsBehindCoversTheRecordsOfTheFirst) {
  TestCluster cluster(7);
  const std::string id = cluster.CreateClosedRecord(0, 2);
  const std::vector<int> holders = cluster.ListHolders(id);
  int gateway = 0;
  while (std::ranges::count(holders, gateway) > 0) ++gateway;
  for (const int holder : holders) cluster.Crash(holder);
  cluster.RunFor(6s);
  DeleteRecordsWithoutConversation(cluster, gateway);
  SetClockOffset(cluster, gateway, -600'000);
  DeleteRecordsWithoutConversation(cluster, gateway);
  for (const int holder : holders) cluster.Start(holder);
  cluster.RunFor(5s);
  EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
}

// Every HTTP request starts with such a read.
void SampleClocks(TestCluster& cluster, int index) {
  ASSERT_FALSE(GetErrorCode(cluster.Call(index, ReadRegistryCall{.requires_confirmation = true})));
}

// Crashes the holders of a record, and returns a node that still runs.
int CrashHolders(TestCluster& cluster, const std::vector<int>& holders) {
  for (const int holder : holders) cluster.Crash(holder);
  cluster.RunFor(6s);
  int gateway = 0;
  while (std::ranges::count(holders, gateway) > 0) ++gateway;
  return gateway;
}

TEST(ConversationDeletionTest, EmptyIdErasesARecordOnAbsentNodesWhateverTheClocks) {
  for (const bool is_creator_ahead : {false, true}) {
    TestCluster cluster(7);
    if (is_creator_ahead) SetClockOffset(cluster, 0, 600'000);
    SampleClocks(cluster, 0);
    const int64_t unix_ms = cluster.unix_ms;
    cluster.unix_ms = cluster.GetNode(0).context.unix_ms;
    const std::string id = cluster.CreateRecord(0, 2);
    cluster.unix_ms = unix_ms;
    cluster.GetReplication(0).CloseRecord(id);
    const std::vector<int> holders = cluster.ListHolders(id);
    const int gateway = CrashHolders(cluster, holders);
    SetClockOffset(cluster, gateway, -600'000);
    SampleClocks(cluster, gateway);
    DeleteRecordsWithoutConversation(cluster, gateway);
    SampleClocks(cluster, gateway);
    const std::string later_id = cluster.CreateClosedRecord(gateway, 2);
    for (const int holder : holders) cluster.Start(holder);
    cluster.RunFor(5s);
    EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
    EXPECT_THAT(cluster.ListHolders(later_id), SizeIs(3));
  }
}

TEST(ConversationDeletionTest, EmptyIdErasesAnEarlierReleasesRecordWithALaterWallClockTime) {
  TestCluster cluster(7);
  const std::string id = cluster.CreateClosedRecord(0, 2);
  const std::vector<int> holders = cluster.ListHolders(id);
  const int gateway = CrashHolders(cluster, holders);
  for (const int holder : holders) {
    WriteStoredRecord write;
    write.request.set_response_id(id);
    *write.request.mutable_copy() = cluster.ReadCopy(holder, id).value();
    wire::RecordMetadata& metadata = *write.request.mutable_copy()->mutable_metadata();
    metadata.clear_created_majority_unix_ms();
    metadata.set_created_unix_ms(cluster.unix_ms + 600'000);
    cluster.ExecuteOperation(holder, EraseStoredRecord{id});
    cluster.ExecuteOperation(holder, write);
  }
  DeleteRecordsWithoutConversation(cluster, gateway);
  for (const int holder : holders) cluster.Start(holder);
  cluster.RunFor(5s);
  EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
}

// tests/known_bugs/test_known_records.py runs it as an expected failure.
TEST(ConversationDeletionTest, DISABLED_EmptyIdErasesAnAbsentRecordAfterAllClocksWereSetBack) {
  TestCluster cluster(7);
  const std::string id = cluster.CreateClosedRecord(0, 2);
  const std::vector<int> holders = cluster.ListHolders(id);
  cluster.unix_ms -= 600'000;
  const int gateway = CrashHolders(cluster, holders);
  SampleClocks(cluster, gateway);
  DeleteRecordsWithoutConversation(cluster, gateway);
  for (const int holder : holders) cluster.Start(holder);
  cluster.RunFor(5s);
  EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
}

TEST(ConversationDeletionTest, ProgramConversationsOnAbsentNodesAreErasedOnlyOnRequest) {
  for (const std::string_view turn_field : {"", R"(,"turn_index":"0")"}) {
    for (const bool includes_conversations : {false, true}) {
      TestCluster cluster(7);
      cluster.api_metadata = fmt::format(R"({{"metadata":{{"conversation":"a"{}}}}})", turn_field);
      const std::string id = cluster.CreateClosedRecord(0, 2);
      const std::vector<int> holders = cluster.ListHolders(id);
      const int gateway = CrashHolders(cluster, holders);
      const DeleteCall call{.principal = "ann",
                            .conversation = "",
                            .includes_program_conversations = includes_conversations};
      ASSERT_EQ(GetErrorCode(cluster.Call(gateway, call)), std::nullopt);
      const std::string later_id = cluster.CreateClosedRecord(gateway, 2);
      for (const int holder : holders) cluster.Start(holder);
      cluster.RunFor(5s);
      const bool is_erased = includes_conversations && turn_field.empty();
      EXPECT_THAT(cluster.ListHolders(id), SizeIs(is_erased ? 0 : 3));
      EXPECT_THAT(cluster.ListHolders(later_id), SizeIs(3));
    }
  }
}

TEST(ConversationDeletionTest, MarkerOfAClockThatIsAheadKeepsRecordsAfterALossOfClusterTime) {
  TestCluster cluster(3);
  cluster.RunFor(30s);
  SetClockOffset(cluster, 1, 3'600'000);
  DeleteRecordsWithoutConversation(cluster, 1);
  for (int index = 0; index < 3; ++index) {
    cluster.Crash(index);
    cluster.EditStoreState(index, [](wire::StoreState& state) { state.set_cluster_time_ms(0); });
  }
  cluster.RestartOnly({0, 1, 2});
  cluster.RunFor(6s);
  EXPECT_THAT(cluster.ListHolders(cluster.CreateClosedRecord(0, 2)), SizeIs(3));
}

void RestartWithEntries(TestCluster& cluster, const std::vector<wire::CatalogEntry>& entries) {
  for (int index = 0; index < 3; ++index) {
    cluster.Crash(index);
    cluster.ExecuteOperation(index, SaveCatalogEntries{entries});
  }
  cluster.RestartOnly({0, 1, 2});
  cluster.RunFor(6s);
}

// As from Catalog::RaiseRegistryVersions.
wire::CatalogEntry BuildVersionOffset(int64_t unix_ms) {
  wire::CatalogEntry offset;
  offset.set_key("cluster/version_offset");
  offset.set_is_tombstone(true);
  offset.set_version(unix_ms);
  return offset;
}

TEST(ConversationDeletionTest, MarkerOfAClockThatIsAheadKeepsRecordsCreatedAfterARestore) {
  TestCluster original(3);
  original.RunFor(30s);
  SetClockOffset(original, 1, 3'600'000);
  DeleteRecordsWithoutConversation(original, 1);

  TestCluster restored(3);
  RestartWithEntries(restored, {BuildVersionOffset(restored.unix_ms)});
  const std::string id = restored.CreateClosedRecord(0, 2);
  RestartWithEntries(restored, original.GetNode(1).store->LoadSnapshot().catalog);
  EXPECT_THAT(restored.ListHolders(id), SizeIs(3));
}

TEST(ConversationDeletionTest, MarkerKeepsRecordsCreatedAfterARollbackWithoutARestore) {
  TestCluster original(3);
  original.RunFor(60s);
  SetClockOffset(original, 2, 3'600'000);
  SampleClocks(original, 1);
  DeleteRecordsWithoutConversation(original, 1);

  TestCluster rolled_back(3);
  rolled_back.unix_ms = original.unix_ms + 1000;
  SetClockOffset(rolled_back, 2, -3'600'000);
  SampleClocks(rolled_back, 0);
  const std::string id = rolled_back.CreateClosedRecord(0, 2);
  RestartWithEntries(rolled_back, original.GetNode(1).store->LoadSnapshot().catalog);
  EXPECT_THAT(rolled_back.ListHolders(id), SizeIs(3));
}

// Returns the entries that a peer would merge, without the markers of single records.
std::vector<wire::CatalogEntry> ListConversationMarkers(TestCluster& cluster) {
  std::vector<wire::CatalogEntry> entries = cluster.GetNode(1).store->LoadSnapshot().catalog;
  std::erase_if(entries, [](const auto& entry) { return !ParseConversationKey(entry.key()); });
  return entries;
}

TEST(ConversationDeletionTest, MarkerFromBeforeARestoreDoesNotReplaceALaterOne) {
  TestCluster original(3);
  original.RunFor(60s);
  DeleteRecordsWithoutConversation(original, 1);

  TestCluster restored(7);
  restored.unix_ms = original.unix_ms;
  const auto restart_with_entries = [&](int index, const std::vector<wire::CatalogEntry>& entries) {
    restored.Crash(index);
    restored.ExecuteOperation(index, SaveCatalogEntries{entries});
    restored.Start(index);
    restored.RunFor(6s);
  };
  restart_with_entries(0, {BuildVersionOffset(restored.unix_ms)});
  const std::string id = restored.CreateClosedRecord(0, 2);
  const std::vector<int> holders = restored.ListHolders(id);
  int gateway = 0;
  while (std::ranges::count(holders, gateway) > 0) ++gateway;
  for (const int holder : holders) restored.Crash(holder);
  restored.RunFor(6s);
  DeleteRecordsWithoutConversation(restored, gateway);
  restart_with_entries(gateway, ListConversationMarkers(original));
  for (const int holder : holders) restored.Start(holder);
  restored.RunFor(5s);
  EXPECT_THAT(restored.ListHolders(id), IsEmpty());
}

TEST(ConversationDeletionTest, MarkerFromAfterARestoreErasesASurvivorsRecordWithALaterClusterTime) {
  TestCluster original(3);
  original.RunFor(60s);
  const std::string id = original.CreateClosedRecord(0, 2);

  TestCluster restored(3);
  restored.unix_ms = original.unix_ms;
  RestartWithEntries(restored, {BuildVersionOffset(restored.unix_ms)});
  DeleteRecordsWithoutConversation(restored, 1);
  RestartWithEntries(original, ListConversationMarkers(restored));
  EXPECT_THAT(original.ListHolders(id), IsEmpty());
}

TEST(ConversationDeletionTest, LaterRecordFailsBeforeItsFirstTokenIsCommitted) {
  TestCluster cluster(3);
  SelectConversation(cluster, "a");
  DeleteConversation(cluster, 1, "ann");
  const std::string id = cluster.CreateRecord(0, 1);
  cluster.RunFor(1s);
  EXPECT_TRUE(cluster.FindLastEvent<RecordFailed>(0));
  EXPECT_LT(cluster.GetCommittedCount(0), 1);
  EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
}

}  // namespace
}  // namespace seqsplit
