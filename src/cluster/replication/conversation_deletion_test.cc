#include <gmock/gmock.h>

#include "cluster/catalog/catalog.h"
#include "cluster/listed_metadata.h"
#include "cluster/merge/merge_rules.h"
#include "cluster/predecessors.h"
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

TEST(ConversationDeletionTest, EmptyIdErasesNoRecordOfAScopeThatDiffersInOneBit) {
  constexpr int kDeletedScope = 5000;
  TestCluster cluster(3);
  const auto create_record = [&](int scope) {
    cluster.api_metadata = fmt::format(R"({{"first_readable_rotation":{}}})", scope);
    return cluster.CreateClosedRecord(0, 2);
  };
  std::vector<std::string> kept_ids = {create_record(0)};
  for (int bit = 0; bit < 31; ++bit) kept_ids.push_back(create_record(kDeletedScope ^ (1 << bit)));
  const std::string deleted_id = create_record(kDeletedScope);
  const DeleteCall call{.principal = "ann",
                        .conversation = FormatScopedConversation({"", kDeletedScope})};
  ASSERT_EQ(GetErrorCode(cluster.Call(1, call)), std::nullopt);
  EXPECT_THAT(cluster.ListHolders(deleted_id), IsEmpty());
  for (const std::string& id : kept_ids) EXPECT_THAT(cluster.ListHolders(id), SizeIs(3));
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
    const int64_t unix_ms = cluster.unix_ms;
    cluster.unix_ms = cluster.GetNode(0).context.unix_ms;
    const std::string id = cluster.CreateRecord(0, 2);
    cluster.unix_ms = unix_ms;
    cluster.GetReplication(0).CloseRecord(id);
    const std::vector<int> holders = cluster.ListHolders(id);
    const int gateway = CrashHolders(cluster, holders);
    SetClockOffset(cluster, gateway, -600'000);
    DeleteRecordsWithoutConversation(cluster, gateway);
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
    metadata.clear_generation_id();
    metadata.set_created_unix_ms(cluster.unix_ms + 600'000);
    cluster.ExecuteOperation(holder, EraseStoredRecord{id});
    cluster.ExecuteOperation(holder, write);
  }
  DeleteRecordsWithoutConversation(cluster, gateway);
  for (const int holder : holders) cluster.Start(holder);
  cluster.RunFor(5s);
  EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
}

TEST(ConversationDeletionTest, EmptyIdErasesAnAbsentRecordAfterAllClocksWereSetBack) {
  TestCluster cluster(7);
  const std::string id = cluster.CreateClosedRecord(0, 2);
  const std::vector<int> holders = cluster.ListHolders(id);
  cluster.unix_ms -= 600'000;
  const int gateway = CrashHolders(cluster, holders);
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
  DeleteRecordsWithoutConversation(original, 1);

  TestCluster rolled_back(3);
  rolled_back.unix_ms = original.unix_ms + 1000;
  SetClockOffset(rolled_back, 2, -3'600'000);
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

TEST(ConversationDeletionTest, MarkerFromAfterARestoreOrRecoveryErasesASurvivorsRecord) {
  for (const bool is_recovery : {false, true}) {
    TestCluster original(3);
    original.RunFor(60s);
    const std::string id = original.CreateClosedRecord(0, 2);
    const uint64_t cluster_id = original.ReadCopy(0, id).value().metadata().created_cluster_id();

    TestCluster restored(3);
    restored.unix_ms = original.unix_ms;
    restored.RestartOnly({});
    for (int index = 0; index < 3; ++index) {
      restored.EditStoreState(index, [&](wire::StoreState& state) {
        auto& identity = *state.mutable_voter()->mutable_configuration()->mutable_identity();
        is_recovery ? identity.set_epoch(1) : identity.set_cluster_id(cluster_id + 2);
      });
    }
    RestartWithEntries(restored, BuildPredecessorEntries(is_recovery ? 0 : cluster_id, {"secret"}));
    DeleteRecordsWithoutConversation(restored, 1);
    EXPECT_THAT(restored.ListHolders(restored.CreateClosedRecord(0, 2)), SizeIs(3));
    original.unix_ms = restored.unix_ms;
    const std::string later_id = original.CreateClosedRecord(0, 2);
    RestartWithEntries(original, ListConversationMarkers(restored));
    EXPECT_THAT(original.ListHolders(later_id), SizeIs(3));
    EXPECT_THAT(original.ListHolders(id), IsEmpty());
    restored.unix_ms = original.unix_ms;
    restored.RunFor(1s);
    DeleteRecordsWithoutConversation(restored, 1);
    RestartWithEntries(original, ListConversationMarkers(restored));
    EXPECT_THAT(original.ListHolders(later_id), IsEmpty());
  }
}

TEST(ConversationDeletionTest, MarkerOfATrialRestoreKeepsLaterRecordsOfAnOpenGeneration) {
  TestCluster original(3);
  const std::string id = original.CreateClosedRecord(0, 2);

  TestCluster trial(3);
  trial.RestartOnly({});
  for (int index = 0; index < 3; ++index) {
    trial.EditStoreState(index, [](wire::StoreState& state) {
      state.mutable_voter()->mutable_configuration()->mutable_identity()->set_cluster_id(77);
    });
  }
  RestartWithEntries(trial, original.GetNode(1).store->LoadSnapshot().catalog);
  DeleteRecordsWithoutConversation(trial, 1);

  original.unix_ms = trial.unix_ms + 1000;
  const std::string later_id = original.CreateClosedRecord(0, 2);
  RestartWithEntries(original, ListConversationMarkers(trial));
  EXPECT_THAT(original.ListHolders(id), IsEmpty());
  EXPECT_THAT(original.ListHolders(later_id), SizeIs(3));
  DeleteRecordsWithoutConversation(original, 1);
  EXPECT_THAT(original.ListHolders(later_id), IsEmpty());
}

// A clock of the trial was a day ahead, and its deletion follows `idle_time` of cluster time in
// which the original was off. Returns true if the merged deletion keeps a later record.
enum class RestoreKind : uint8_t { kCurrentRelease, kEarlierRelease, kUnfinishedUpgrade };
bool DoesTrialDeletionKeepLaterRecord(Duration idle_time, RestoreKind kind) {
  TestCluster original(3);
  // Only its cluster time shows that this record precedes the deletion.
  original.unix_ms += 3'600'000;
  const std::string id = original.CreateClosedRecord(0, 2);
  original.unix_ms -= 3'600'000;
  TestCluster trial(3);
  trial.runs_earlier_release = kind == RestoreKind::kUnfinishedUpgrade;
  trial.RestartOnly({});
  WriteStoredRecord write;
  write.request.set_response_id(id);
  *write.request.mutable_copy() = original.ReadCopy(0, id).value();
  for (int index = 0; index < 3; ++index) {
    trial.ExecuteOperation(index, write);
    trial.EditStoreState(index, [&](wire::StoreState& state) {
      state.mutable_voter()->mutable_configuration()->mutable_identity()->set_cluster_id(77);
      state.set_latest_unix_ms(trial.unix_ms + 86'400'000);
    });
  }
  const StoreSnapshot snapshot = original.GetNode(1).store->LoadSnapshot();
  std::vector<wire::CatalogEntry> entries = snapshot.catalog;
  wire::CatalogEntry entry =
      BuildRecordTimeEntry(snapshot.state.voter().configuration().identity().cluster_id(),
                           snapshot.state.cluster_time_ms());
  if (kind == RestoreKind::kCurrentRelease) {
    entries.push_back(entry);
    entries.emplace_back(entry).set_key(kHasRecordTimesKey);
  } else {
    entry.set_value(fmt::format("{:020}", trial.unix_ms));
    entry.set_key(kRestoreKeyPrefix + entry.value());
    entries.push_back(entry);
  }
  RestartWithEntries(trial, entries);
  trial.RunFor(idle_time);
  DeleteRecordsWithoutConversation(trial, 1);
  EXPECT_THAT(trial.ListHolders(id), IsEmpty());

  original.RunFor(10s);
  original.unix_ms = std::max(original.unix_ms, trial.unix_ms + 1000);
  const std::string later_id = original.CreateClosedRecord(0, 2);
  RestartWithEntries(original, ListConversationMarkers(trial));
  EXPECT_THAT(original.ListHolders(id), IsEmpty());
  return original.ListHolders(later_id).size() == 3;
}

TEST(ConversationDeletionTest, MarkerOfATrialRestoreKeepsLaterRecordsAfterAClockWasAhead) {
  using enum RestoreKind;
  for (const RestoreKind kind : {kCurrentRelease, kEarlierRelease, kUnfinishedUpgrade})
    EXPECT_TRUE(DoesTrialDeletionKeepLaterRecord(0s, kind));
}

TEST(ConversationDeletionTest, MarkerKeepsLaterRecordsOfAPredecessorThatWasOff) {
  for (const RestoreKind kind : {RestoreKind::kCurrentRelease, RestoreKind::kEarlierRelease})
    EXPECT_TRUE(DoesTrialDeletionKeepLaterRecord(30s, kind)) << "the later record is erased";
}

TEST(ConversationDeletionTest, DISABLED_MarkerOfAnUnfinishedUpgradeKeepsLaterRecords) {
  EXPECT_TRUE(DoesTrialDeletionKeepLaterRecord(30s, RestoreKind::kUnfinishedUpgrade))
      << "the later record is erased";
}

TEST(ConversationDeletionTest, EmptyIdErasesAnAbsentRecordAfterACrashOfAllNodes) {
  TestCluster cluster(7);
  cluster.CreateClosedRecord(0, 2);
  cluster.RunFor(50s);  // The stores without a copy do not save this cluster time.
  const std::string id = cluster.CreateClosedRecord(0, 2);
  std::vector<int> other_nodes = {0, 1, 2, 3, 4, 5, 6};
  for (const int holder : cluster.ListHolders(id)) std::erase(other_nodes, holder);
  cluster.RestartOnly(other_nodes);
  cluster.RunFor(6s);
  DeleteRecordsWithoutConversation(cluster, other_nodes.front());
  for (const int holder : cluster.ListHolders(id)) cluster.Start(holder);
  cluster.RunFor(5s);
  EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
}

TEST(ConversationDeletionTest, EmptyIdEndsAnOpenTemporaryRecord) {
  TestCluster cluster(3);
  cluster.creates_temporary_records = true;
  const std::string id = cluster.CreateRecord(0, 2);
  DeleteRecordsWithoutConversation(cluster, 1);
  EXPECT_TRUE(cluster.FindLastEvent<RecordFailed>(0));
  EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
}

TEST(ConversationDeletionTest, LostMarkerKeepsLaterRecordsOfAGatewayThatDidNotRestart) {
  TestCluster cluster(3);
  const std::string earlier_id = cluster.CreateClosedRecord(0, 2);
  cluster.Partition({0, 1, 1});
  cluster.RunFor(5s);
  DeleteRecordsWithoutConversation(cluster, 1);
  for (const int index : {1, 2}) cluster.Crash(index);
  cluster.ExecuteOperation(1, EraseCatalogEntries{ListConversationMarkers(cluster)});
  cluster.unix_ms -= 600'000;
  cluster.Partition({0, 0, 0});
  cluster.Start(1);
  cluster.RunFor(6s);
  const std::string later_id = cluster.CreateClosedRecord(0, 2);
  cluster.Start(2);
  cluster.RunFor(8s);
  EXPECT_THAT(cluster.ListHolders(earlier_id), IsEmpty());
  EXPECT_THAT(cluster.ListHolders(later_id), SizeIs(3));
}

TEST(ConversationDeletionTest, OnlyTheFirstRecordOfAGenerationWaitsForAMajority) {
  TestCluster cluster(5);
  for (const int expected_count : {-1, 2}) {
    for (const int index : {2, 3, 4}) cluster.GetNode(index).is_disk_stalled = true;
    cluster.GetNode(0).events.clear();
    cluster.CreateRecord(0, 2);
    cluster.RunFor(1s);
    EXPECT_EQ(cluster.GetCommittedCount(0), expected_count);
    for (const int index : {2, 3, 4}) cluster.GetNode(index).is_disk_stalled = false;
    cluster.RunFor(100ms);
    EXPECT_EQ(cluster.GetCommittedCount(0), 2);
  }
}

TEST(ConversationDeletionTest, GenerationStartsWhileAMajorityOfDisksIsFull) {
  TestCluster cluster(5);
  for (const int index : {2, 3, 4}) cluster.GetNode(index).is_disk_full = true;
  cluster.CreateRecord(0, 2);
  cluster.RunFor(4s);
  EXPECT_EQ(cluster.GetCommittedCount(0), 2);
}

TEST(ConversationDeletionTest, GenerationStartsBeforeAMajorityOfHungDisksCountsAsFailed) {
  TestCluster cluster(5);
  for (const int index : {2, 3, 4}) cluster.GetNode(index).is_disk_stalled = true;
  cluster.CreateRecord(0, 2);
  cluster.RunFor(1500ms);
  EXPECT_EQ(cluster.GetCommittedCount(0), 2);
}

TEST(ConversationDeletionTest, EmptyIdCoversAGenerationThatHungDisksHaveLost) {
  for (const int rotation : {0, 3}) {
    TestCluster cluster(7);
    cluster.api_metadata = fmt::format(R"({{"first_readable_rotation":{}}})", rotation);
    const DeleteCall call{.principal = "ann",
                          .conversation = FormatScopedConversation({"", rotation})};
    ASSERT_EQ(GetErrorCode(cluster.Call(0, call)), std::nullopt);
    const std::vector<int> hung_nodes = {3, 4, 5, 6};
    for (const int index : hung_nodes) cluster.GetNode(index).is_disk_stalled = true;
    const std::string id = cluster.CreateRecord(0, 2);
    cluster.RunFor(3s);
    ASSERT_EQ(cluster.GetCommittedCount(0), 2);  // The earlier deletion does not cover it.
    cluster.RestartOnly(hung_nodes);
    for (const int index : hung_nodes) cluster.GetNode(index).is_disk_stalled = false;
    cluster.RunFor(6s);
    ASSERT_EQ(GetErrorCode(cluster.Call(3, call)), std::nullopt);
    for (int index = 0; index < 3; ++index) cluster.Start(index);
    cluster.RunFor(6s);
    EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
    EXPECT_THAT(cluster.ListHolders(cluster.CreateClosedRecord(0, 2)), SizeIs(3));
  }
}

TEST(ConversationDeletionTest, HoldersRestoreALostGenerationEntry) {
  TestCluster cluster(3);
  const std::string id = cluster.CreateClosedRecord(0, 2);
  cluster.RestartOnly({});
  for (int index = 0; index < 3; ++index) {
    cluster.ExecuteOperation(
        index, EraseCatalogEntries{cluster.GetNode(index).store->LoadSnapshot().catalog});
  }
  RestartWithEntries(cluster, {});
  DeleteRecordsWithoutConversation(cluster, 1);
  EXPECT_THAT(cluster.ListHolders(id), IsEmpty());
}

TEST(ConversationDeletionTest, MarkerOfAnEarlierReleaseCoversOnlyItsEarlierRecords) {
  wire::CatalogEntry marker;
  marker.set_value("0");
  marker.set_version(2000);
  marker.set_record_created_unix_ms(5000);
  marker.set_follows_legacy_records(true);
  const EntryFinder find_entry = [&](wire::CatalogEntry::Kind, const std::string& key) {
    return key == "conversation/0000000000000000ann" ? &marker : nullptr;
  };
  const auto is_erased = [&](int64_t cluster_time_ms, int64_t unix_ms, uint64_t generation_id) {
    wire::RecordMetadata record;
    record.set_principal("ann");
    record.set_created_cluster_time_ms(cluster_time_ms);
    record.set_created_unix_ms(unix_ms);
    record.set_created_majority_unix_ms(unix_ms);
    record.set_generation_id(generation_id);
    return IsErased(find_entry, record);
  };
  EXPECT_TRUE(is_erased(1000, 4000, 0));
  EXPECT_FALSE(is_erased(3000, 4000, 0));
  EXPECT_FALSE(is_erased(1000, 6000, 0));
  EXPECT_FALSE(is_erased(1000, 4000, MakeGenerationId(1)));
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
