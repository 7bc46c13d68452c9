#include <gmock/gmock.h>

#include "cluster/merge/merge_calls.h"
#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using testing::UnorderedElementsAre;

ChangeRegistryCall MakeCall(const std::string& authorizing_key, const RegistryChange& change) {
  return {authorizing_key, [change](const RegistryReader&) { return change; }};
}

ChangeRegistryCall MakeRevocation(const std::string& authorizing_key, const std::string& key,
                                  bool is_ordered) {
  return {authorizing_key, [=](const RegistryReader& read_registry) -> Result<RegistryChange> {
            if (read_registry(key).empty()) return MakeError(ErrorCode::kNotFound, "no such key");
            return RegistryChange{.writes = {{key, std::nullopt}}, .is_ordered = is_ordered};
          }};
}

TEST(CatalogChangeTest, ConfirmationWaitsUntilTheOtherSideHasLostItsLeases) {
  TestCluster cluster(6);
  cluster.Call(0, WriteRegistryCall{"key/a", "1"});
  cluster.Partition({0, 0, 0, 1, 1, 1});
  const auto applied = std::get<ChangeApplied>(cluster.Call(1, WriteRegistryCall{"key/a", {}}));
  EXPECT_THAT(applied.unreached_nodes, ElementsAre("3", "4", "5"));
  for (int index = 3; index < 6; ++index) EXPECT_FALSE(cluster.GetReplication(index).HasLease());
  EXPECT_EQ(GetErrorCode(cluster.Call(4, WriteRegistryCall{"key/b", "2"})),
            ErrorCode::kUnavailable);

  const int64_t start_unix_ms = cluster.unix_ms;
  EXPECT_FALSE(GetErrorCode(cluster.Call(1, WriteRegistryCall{"other", "1"})));
  EXPECT_EQ(cluster.unix_ms, start_unix_ms) << "expired leases delay no change";
  cluster.Partition({0, 0, 0, 0, 0, 0});
  for (int index = 0; index < 6; ++index)
    EXPECT_THAT(ReadRegistry(cluster, index, "key/"), IsEmpty());
}

TEST(CatalogChangeTest, DISABLED_ChangeBesideACutLinkIsConfirmedOnceTheOtherEndHasPulledIt) {
  for (const bool has_other_changes : {false, true}) {
    TestCluster cluster(3);
    cluster.cut_links = {{0, 2}};
    cluster.UpdateViews();
    cluster.RunFor(10s);
    bool delays_exchanges = true;
    cluster.drops_message = [&](int, int receiver, const wire::ReplicationMessage& message) {
      return delays_exchanges && receiver == 2 && message.has_sync_reply();
    };
    const CallId call_id = cluster.StartCall(0, WriteRegistryCall{"key/a", "1"});
    cluster.RunFor(1s);
    EXPECT_FALSE(cluster.HasEvent(call_id)) << "node 2 has a lease, and lacks the change";
    delays_exchanges = false;
    cluster.GetReplication(2).HandleConnectionReset(TestCluster::GetName(1));
    for (int step = 0; step < 100 && !cluster.HasEvent(call_id); ++step) {
      wire::ReplicationMessage message;
      if (has_other_changes) message.add_catalog_entries()->set_key(fmt::format("other/{}", step));
      cluster.GetReplication(1).HandleMessage(TestCluster::GetName(0), message);
      cluster.RunFor(20ms);
    }
    ASSERT_TRUE(cluster.HasEvent(call_id)) << "it awaits the end of a lease: " << has_other_changes;
    EXPECT_THAT(cluster.GetReplication(2).ListRegistryEntries("key/"), SizeIs(1));
    EXPECT_FALSE(GetErrorCode(cluster.WaitForEvent(call_id)));
  }
}

TEST(CatalogChangeTest, KeyIsCheckedAfterTheSyncWithAMajority) {
  TestCluster cluster(3);
  cluster.Call(0, WriteRegistryCall{"key/a", "1"});
  cluster.Partition({0, 0, 1});
  cluster.StartCall(0, WriteRegistryCall{"key/a", {}});
  cluster.DeliverAll();
  ASSERT_THAT(ReadRegistry(cluster, 2, "key/"), SizeIs(1));
  cluster.Partition({0, 1, 1});
  EXPECT_EQ(GetErrorCode(cluster.Call(2, MakeCall("key/a", {.writes = {{"key/b", "1"}}}))),
            ErrorCode::kUnauthenticated);
}

TEST(CatalogChangeTest, TwoAdministratorsCannotRevokeEachOther) {
  TestCluster cluster(5);
  cluster.Call(0, MakeCall("", {.writes = {{"key/a", "1"}, {"key/b", "1"}}}));
  const CallId first = cluster.StartCall(1, MakeRevocation("key/a", "key/b", /*is_ordered=*/true));
  const CallId second = cluster.StartCall(4, MakeRevocation("key/b", "key/a", /*is_ordered=*/true));
  EXPECT_THAT((std::vector{GetErrorCode(cluster.WaitForEvent(first)),
                           GetErrorCode(cluster.WaitForEvent(second))}),
              UnorderedElementsAre(std::nullopt, ErrorCode::kUnauthenticated));
  for (int index = 0; index < 5; ++index)
    EXPECT_THAT(ReadRegistry(cluster, index, "key/"), SizeIs(1));
}

TEST(CatalogChangeTest, ConcurrentOrderedChangesAreEachAppliedOnce) {
  TestCluster cluster(5);
  const ChangeRegistryCall append{
      "", [](const RegistryReader& read_registry) {
        return RegistryChange{
            .writes = {{fmt::format("key/{}", read_registry("key/").size()), "1"}},
            .is_ordered = true};
      }};
  std::vector<CallId> call_ids(20);
  for (int index = 0; index < 20; ++index) call_ids[index] = cluster.StartCall(index % 5, append);
  std::set<std::string> keys;
  for (const CallId call_id : call_ids)
    keys.insert(std::get<ChangeApplied>(cluster.WaitForEvent(call_id)).writes.at(0).key);
  EXPECT_THAT(keys, SizeIs(20));
  EXPECT_THAT(ReadRegistry(cluster, 0, "key/"), SizeIs(20));
}

ChangeRegistryCall MakeOrderedWrite(const std::string& key, const std::string& value) {
  return MakeCall("", {.writes = {{key, value}}, .is_ordered = true, .awaits_leases = false});
}

TEST(CatalogChangeTest, ProposerThatMissesManySlotsDoesNotApplyItsChangeAgain) {
  for (const int missed_slot_count : {10, 63, 64, 65, 100}) {
    TestCluster cluster(3);
    cluster.drops_message = [](int, int, const wire::ReplicationMessage& message) {
      return message.quorum_reply().acceptor().has_accepted();
    };
    const CallId call_id = cluster.StartCall(0, MakeOrderedWrite("key/a", "first"));
    cluster.DeliverAll();
    cluster.drops_message = [](int sender, int receiver, const auto&) {
      return (sender == 0) != (receiver == 0);
    };
    // The first of these calls also completes the accepted change.
    for (int index = 1; index < missed_slot_count; ++index)
      ASSERT_FALSE(GetErrorCode(cluster.Call(1, MakeOrderedWrite("key/a", "later"))));
    cluster.drops_message = [](int, int, const auto&) { return false; };
    const ClientEvent event = cluster.WaitForEvent(call_id);
    if (missed_slot_count <= 64) {
      EXPECT_FALSE(GetErrorCode(event)) << missed_slot_count;
    } else if (const auto* failed = std::get_if<CallFailed>(&event)) {
      EXPECT_TRUE(failed->error.message.ends_with(kUnconfirmedSuffix));
    }
    EXPECT_THAT(ReadRegistry(cluster, 2, "key/"), ElementsAre(testing::Pair("key/a", "later")))
        << missed_slot_count;
  }
}

TEST(CatalogChangeTest, LargeDecisionOutlastsTheLeaseOfItsProposerAndIsSentOnce) {
  for (const bool empties_voter : {false, true}) {
    TestCluster cluster(5);
    const std::string value(500'000, 'v');
    const int64_t start_byte_count = cluster.sent_byte_count;
    cluster.drops_message = [&](int, int receiver, const wire::ReplicationMessage& message) {
      if (receiver > 1 && message.quorum_request().has_decision())
        cluster.GetNode(receiver).is_paused = true;
      return false;
    };
    const CallId call_id = cluster.StartCall(0, MakeOrderedWrite("key/a", value));
    cluster.RunFor(10s);
    ASSERT_FALSE(cluster.GetReplication(0).HasLease());
    cluster.drops_message = [](int, int, const auto&) { return false; };
    if (empties_voter) cluster.RestartWithEmptyDisk(1);
    cluster.GetNode(2).is_paused = false;
    cluster.RunFor(1s);
    // The vote of the emptied store does not count.
    EXPECT_THAT(cluster.GetReplication(0).ListRegistryEntries("key/"),
                SizeIs(empties_voter ? 0 : 1));
    for (const int index : {3, 4}) cluster.GetNode(index).is_paused = false;
    if (empties_voter) continue;
    EXPECT_FALSE(GetErrorCode(cluster.WaitForEvent(call_id)));
    cluster.RunFor(6s);
    for (int index = 0; index < 5; ++index)
      EXPECT_THAT(ReadRegistry(cluster, index, "key/"), SizeIs(1));
    // One message for each node, with the proposer.
    EXPECT_LT(cluster.sent_byte_count - start_byte_count, 6 * std::ssize(value));
  }
}

TEST(CatalogChangeTest, MergeProposesNoEntryThatTheCatalogHas) {
  TestCluster cluster(3);
  cluster.Call(0, WriteRegistryCall{"key/a", std::string(500'000, 'v')});
  const auto request = std::make_shared<MergeRequest>();
  const StoreSnapshot snapshot = cluster.GetNode(0).store->LoadSnapshot();
  for (const wire::CatalogEntry& entry : snapshot.catalog) *request->batch.add_entries() = entry;
  request->build_entries = [](const Catalog&, const wire::MergeBatch& batch) {
    return batch.entries();
  };
  const int64_t start_byte_count = cluster.sent_byte_count;
  EXPECT_FALSE(GetErrorCode(cluster.Call(0, MergeCall{request})));
  EXPECT_LT(cluster.sent_byte_count - start_byte_count, 500'000);
}

TEST(CatalogChangeTest, DISABLED_MergeAddsMoreEntriesThanAFrameHolds) {
  TestCluster cluster(2);
  bool has_exceeded_frame = false;
  cluster.drops_message = [&](int, int, const wire::ReplicationMessage& message) {
    has_exceeded_frame |= message.ByteSizeLong() > (32 << 20);
    return false;
  };
  const auto request = std::make_shared<MergeRequest>();
  for (int index = 0; index < 34; ++index) {
    wire::CatalogEntry& entry = *request->batch.add_entries();
    entry.set_kind(wire::CatalogEntry::REGISTRY);
    entry.set_key(fmt::format("matter/{}", index));
    entry.set_value(std::string(1 << 20, 'v'));
  }
  request->build_entries = [](const Catalog&, const wire::MergeBatch& batch) {
    return batch.entries();
  };
  cluster.Call(0, MergeCall{request});
  EXPECT_FALSE(has_exceeded_frame) << "a message exceeds a frame";
}

TEST(CatalogChangeTest, SlowProposerGetsASlotWhileAnotherProposesContinuously) {
  TestCluster cluster(3);
  // Node 1 starts a change whenever node 0 has sent a prepare request, and wins that slot.
  bool has_prepared = false;
  cluster.drops_message = [&](int sender, int, const wire::ReplicationMessage& message) {
    const wire::QuorumRequest& request = message.quorum_request();
    if (sender != 0 || !request.has_ballot() || request.has_decision()) return false;
    has_prepared = cluster.GetNode(0).is_paused = true;
    return false;
  };
  cluster.StartCall(0, MakeOrderedWrite("key/slow", "1"));
  int lost_slot_count = 0;
  for (; lost_slot_count < 20; ++lost_slot_count) {
    cluster.DeliverAll();
    if (!std::exchange(has_prepared, false)) break;
    cluster.StartCall(1, MakeOrderedWrite("key/fast", "1"));
    cluster.DeliverAll();
    cluster.GetNode(0).is_paused = false;
  }
  EXPECT_LE(lost_slot_count, 7);
  cluster.drops_message = [](int, int, const auto&) { return false; };
  cluster.RunFor(1s);
  EXPECT_THAT(ReadRegistry(cluster, 2, "key/"), SizeIs(2));
}

TEST(CatalogChangeTest, ChangeThroughASlowLinkEndsWhileAnotherNodeProposesContinuously) {
  for (const bool is_ordered : {false, true}) {
    TestCluster cluster(3);
    // Node 0 gets each vote only after node 1 has had the time to win a slot.
    std::vector<std::pair<int, wire::ReplicationMessage>> delayed_votes;
    cluster.drops_message = [&](int sender, int receiver, const wire::ReplicationMessage& message) {
      if (receiver != 0 || !message.has_quorum_reply()) return false;
      delayed_votes.emplace_back(sender, message);
      return true;
    };
    const CallId call_id = cluster.StartCall(
        0, MakeCall("", {.writes = {{"key/slow", "1"}}, .is_ordered = is_ordered}));
    std::vector<CallId> fast_call_ids;
    for (int step = 0; step < 50; ++step) {
      cluster.DeliverAll();
      const auto votes = std::exchange(delayed_votes, {});
      if (fast_call_ids.empty() || cluster.HasEvent(fast_call_ids.back()))
        fast_call_ids.push_back(cluster.StartCall(1, MakeOrderedWrite("key/fast", "1")));
      cluster.RunFor(60ms);
      for (const auto& [sender, message] : votes)
        cluster.GetReplication(0).HandleMessage(TestCluster::GetName(sender), message);
    }
    ASSERT_TRUE(cluster.HasEvent(call_id)) << "is_ordered: " << is_ordered;
    EXPECT_FALSE(GetErrorCode(cluster.WaitForEvent(call_id)));
    for (const CallId fast_call_id : fast_call_ids)
      EXPECT_FALSE(GetErrorCode(cluster.WaitForEvent(fast_call_id)));
  }
}

TEST(CatalogChangeTest, AcceptedDecisionOfACrashedProposerIsCompleted) {
  TestCluster cluster(3);
  cluster.drops_message = [](int, int, const wire::ReplicationMessage& message) {
    return message.quorum_reply().acceptor().has_accepted();
  };
  cluster.StartCall(0, MakeCall("", {.writes = {{"key/a", "1"}}, .is_ordered = true}));
  cluster.RunFor(100ms);
  ASSERT_THAT(ReadRegistry(cluster, 0, "key/"), IsEmpty());
  cluster.drops_message = [](int, int, const auto&) { return false; };
  cluster.RestartOnly({1, 2});
  cluster.RunFor(5s);
  EXPECT_THAT(ReadRegistry(cluster, 2, "key/"), SizeIs(1));
}

TEST(CatalogChangeTest, UnconfirmedDeletionIsNotReportedAsNotFound) {
  TestCluster cluster(2);
  cluster.Call(0, WriteRegistryCall{"key/a", "1"});
  const std::vector<ClientCall> calls = {MakeRevocation("", "key/a", /*is_ordered=*/false),
                                         DeleteCall{cluster.CreateClosedRecord(0, 2), "ann"}};
  cluster.Crash(1);
  for (const ClientCall& call : calls) {
    EXPECT_EQ(GetErrorCode(cluster.Call(0, call)), ErrorCode::kUnavailable);
    EXPECT_EQ(GetErrorCode(cluster.Call(0, call)), ErrorCode::kUnavailable);
  }
  cluster.Start(1);
  for (const ClientCall& call : calls)
    EXPECT_EQ(GetErrorCode(cluster.Call(0, call)), ErrorCode::kNotFound);
}

TEST(CatalogChangeTest, PurgeErasesOpenRecordsAndCopiesOnAbsentNodes) {
  TestCluster cluster(4);
  const std::string closed_id = cluster.CreateClosedRecord(3, 2);
  cluster.Crash(3);
  const std::string open_id = cluster.CreateRecord(1, 2);
  EXPECT_FALSE(GetErrorCode(cluster.Call(0, MakeCall("", {.purged_principals = {"bob"}}))));
  EXPECT_THAT(std::get<RecordsListed>(cluster.Call(2, ListRecordsCall{"ann"})).records, SizeIs(2));

  EXPECT_FALSE(GetErrorCode(cluster.Call(0, MakeCall("", {.purged_principals = {"ann"}}))));
  EXPECT_THAT(cluster.ListHolders(open_id), IsEmpty());
  EXPECT_THAT(cluster.ListHolders(closed_id), ElementsAre(3));
  EXPECT_EQ(cluster.FindLastEvent<RecordFailed>(1).value().error.code, ErrorCode::kNotFound);
  cluster.Start(3);
  EXPECT_EQ(GetErrorCode(cluster.Call(3, ReadRecordCall{closed_id, "ann"})), ErrorCode::kNotFound);
  EXPECT_EQ(cluster.CountSummaries(), 0);
}

}  // namespace
}  // namespace seqsplit
