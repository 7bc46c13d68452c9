// Large messages and bursts of calls delay no tokens or heartbeats.

#include <gmock/gmock.h>

#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::SizeIs;

TEST(LoadIsolationTest, LargeHeaderAvoidsTheControlLaneAndPrecedesItsTokens) {
  TestCluster cluster(3);
  cluster.api_metadata = nlohmann::json{{"tools", std::string(2 << 20, 't')}}.dump();
  const std::string id = cluster.CreateRecord(0, 5);
  cluster.RunFor(kTickInterval);
  EXPECT_EQ(cluster.GetCommittedCount(0), 5);
  EXPECT_THAT(cluster.ListHolders(id, 5), SizeIs(3));
  EXPECT_LT(cluster.max_control_byte_count, 100'000);

  // No token overtakes a header that is still in transit, which a replica would reject.
  cluster.stalled_lanes = {Lane::kRepair};
  cluster.GetReplication(0).CloseRecord(id);
  cluster.RunFor(kTickInterval);
  cluster.sent_message_counts.clear();
  const std::string stalled_id = cluster.CreateRecord(1, 1);
  cluster.AppendTokens(1, stalled_id, 1, 5);
  cluster.RunFor(1s);
  EXPECT_EQ(cluster.sent_message_counts[wire::ReplicationMessage::kWriteRequest], 0);
}

TEST(LoadIsolationTest, LargeCatalogChangeAvoidsTheControlLane) {
  TestCluster cluster(3);
  for (const bool is_ordered : {false, true}) {
    RegistryChange change{.writes = {{"a", std::string(1 << 20, is_ordered ? 'v' : 'w')}},
                          .is_ordered = is_ordered};
    EXPECT_FALSE(GetErrorCode(cluster.Call(
        0, ChangeRegistryCall{.build_change = [&](const RegistryReader&) { return change; }})));
    EXPECT_LT(cluster.max_control_byte_count, 100'000);
  }
  // The exchanges are back on the control lane, so no repair delays the leases.
  cluster.RunFor(100ms);
  cluster.stalled_lanes = {Lane::kRepair};
  cluster.RunFor(6s);
  EXPECT_TRUE(cluster.GetReplication(0).HasLease());
}

TEST(LoadIsolationTest, NoExchangeOvertakesALargeCatalogChange) {
  TestCluster cluster(3);
  cluster.stalled_lanes = {Lane::kRepair};
  cluster.StartCall(0, WriteRegistryCall{"a", std::string(1 << 20, 'v')});
  cluster.RunFor(100ms);
  ASSERT_THAT(cluster.GetReplication(0).ListRegistryEntries("a"), SizeIs(1));
  int overtaking_count = 0;
  cluster.drops_message = [&](int sender, int receiver, const wire::ReplicationMessage& message) {
    overtaking_count +=
        sender == 0 && receiver != 0 && (message.has_sync_request() || message.has_sync_reply());
    return false;
  };
  cluster.RunFor(3s);
  EXPECT_EQ(overtaking_count, 0);
  // A change that is never answered does not keep the exchanges on the repair lane.
  cluster.RunFor(30s);
  EXPECT_GT(overtaking_count, 0);
}

TEST(LoadIsolationTest, LargeCatalogPagesAvoidTheControlLane) {
  TestCluster cluster(3);
  cluster.Crash(2);
  for (const char* key : {"a", "b", "c"}) {
    EXPECT_FALSE(GetErrorCode(cluster.Call(0, WriteRegistryCall{key, std::string(1 << 20, 'v')})));
  }
  cluster.Start(2);
  EXPECT_THAT(ReadRegistry(cluster, 2, ""), SizeIs(3));
  EXPECT_LT(cluster.max_control_byte_count, 100'000);
}

// Every tick visits each unfinished background response.
TEST(LoadIsolationTest, CancelledBackgroundResponseIsNoLongerMonitored) {
  TestCluster cluster(3);
  auto header = std::make_shared<wire::ResponseHeader>();
  header->set_principal("ann");
  header->set_is_background(true);
  header->set_created_unix_ms(cluster.unix_ms);
  header->set_response_id(ComputeResponseId(*header));
  cluster.GetReplication(0).CreateRecord(header, {});
  cluster.AppendTokens(0, header->response_id(), 0, 2);
  const auto count_monitored_responses = [&] {
    cluster.RunFor(1s);
    return cluster.GetReplication(1).DescribeStatus().at("unfinished_background_count").get<int>();
  };
  EXPECT_EQ(count_monitored_responses(), 1);
  EXPECT_FALSE(GetErrorCode(cluster.Call(0, CancelCall{header->response_id(), "ann"})));
  EXPECT_EQ(count_monitored_responses(), 0);
  cluster.RestartOnly({0, 1, 2});
  EXPECT_EQ(count_monitored_responses(), 0);
}

// Each lookup brings up to 16 KiB from every holder, which the event loop has to parse.
TEST(LoadIsolationTest, BurstOfOnePersonStartsABoundedNumberOfLookups) {
  for (const std::string_view operation : {"read", "cancel", "delete"}) {
    TestCluster cluster(3);
    const std::string id = cluster.CreateClosedRecord(0, 4);
    int lookup_count = 0;
    cluster.drops_message = [&](int, int receiver, const wire::ReplicationMessage& message) {
      lookup_count += receiver == 1 && message.has_lookup_request() ? 1 : 0;
      return false;
    };
    cluster.GetNode(1).is_paused = cluster.GetNode(2).is_paused = true;
    std::vector<CallId> call_ids(200);
    for (CallId& call_id : call_ids) {
      call_id = cluster.StartCall(0, operation == "read"     ? ClientCall(ReadRecordCall{id, "ann"})
                                     : operation == "cancel" ? ClientCall(CancelCall{id, "ann"})
                                                             : ClientCall(DeleteCall{id, "ann"}));
    }
    cluster.DeliverAll();
    EXPECT_LE(lookup_count, 16) << operation;
    const int own_lookup_count = lookup_count;
    cluster.StartCall(0, ReadRecordCall{id, "bob"});
    cluster.DeliverAll();
    EXPECT_EQ(lookup_count, own_lookup_count + 1) << operation;

    cluster.GetNode(1).is_paused = cluster.GetNode(2).is_paused = false;
    for (const CallId call_id : call_ids) {
      EXPECT_NE(GetErrorCode(cluster.WaitForEvent(call_id)), ErrorCode::kUnavailable) << operation;
    }
  }
}

}  // namespace
}  // namespace seqsplit
