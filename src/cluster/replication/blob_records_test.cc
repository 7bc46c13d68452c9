#include <gmock/gmock.h>

#include "cluster/library_keys.h"
#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;
using testing::SizeIs;

SharedHeader BuildPart(TestCluster& cluster, const std::string& owner_id,
                       const std::string& blob_id) {
  const auto header = std::make_shared<wire::ResponseHeader>();
  header->set_principal(GetBlobPrincipal(owner_id));
  header->set_created_unix_ms(cluster.unix_ms++);
  header->set_api_metadata(
      fmt::format(R"({{"metadata":{{"conversation":"{}","turn_index":"0"}}}})", blob_id));
  header->set_blob_part(std::string(200'000, 'x'));
  header->set_response_id(ComputeResponseId(*header));
  return header;
}

std::string StorePart(TestCluster& cluster, const std::string& owner_id,
                      const std::string& blob_id) {
  const SharedHeader header = BuildPart(cluster, owner_id, blob_id);
  EXPECT_EQ(GetErrorCode(cluster.Call(0, StoreBlobCall{header})), std::nullopt);
  cluster.RunFor(kTickInterval);
  return header->response_id();
}

void ApplyChange(TestCluster& cluster, const RegistryChange& change) {
  const ChangeRegistryCall call{.build_change = [change](const RegistryReader&) { return change; }};
  EXPECT_EQ(GetErrorCode(cluster.Call(0, call)), std::nullopt);
}

void AdvanceClocks(TestCluster& cluster, std::chrono::milliseconds duration) {
  cluster.unix_ms += duration.count();
  for (int index = 0; index < 3; ++index) cluster.GetNode(index).monotonic_clock_lag -= duration;
  cluster.RunFor(10s);
}

TEST(BlobRecordsTest, PartIsNotConfirmedOnOneMachine) {
  TestCluster cluster(3);
  for (int index = 0; index < 3; ++index) cluster.GetNode(index).machine_id = "shared";
  cluster.UpdateViews();
  const CallId call_id = cluster.StartCall(0, StoreBlobCall{BuildPart(cluster, "vs_1", "a")});
  cluster.RunFor(20s);
  EXPECT_EQ(GetErrorCode(cluster.WaitForEvent(call_id)), ErrorCode::kUnavailable);
}

TEST(BlobRecordsTest, PartsAndTheirMarkersOutlastTheRetentionPeriod) {
  for (const char* owner_id : {"vs_1", "ann"}) {
    TestCluster cluster(3, std::chrono::days(30));
    const std::string expiring_id = cluster.CreateClosedRecord(0, 1);
    const std::string kept_id = StorePart(cluster, owner_id, "kept");
    const std::string deleted_id = StorePart(cluster, owner_id, "deleted");
    cluster.Crash(2);
    ApplyChange(cluster, {.conversation_deletions = {{.principal = GetBlobPrincipal(owner_id),
                                                      .conversation = "deleted"}}});
    AdvanceClocks(cluster, std::chrono::days(400));
    cluster.Start(2);
    cluster.RunFor(10s);
    EXPECT_THAT(cluster.ListHolders(kept_id), SizeIs(3));
    EXPECT_THAT(cluster.ListHolders(deleted_id), IsEmpty());
    EXPECT_THAT(cluster.ListHolders(expiring_id), IsEmpty());
  }
}

TEST(BlobRecordsTest, FileHasNoCatalogEntryAndItsDeletionHasOne) {
  TestCluster cluster(3);
  const auto count_entries = [&] {
    return cluster.GetNode(1).store->LoadSnapshot().catalog.size();
  };
  const size_t initial_count = count_entries();
  for (int index = 0; index < 5; ++index) StorePart(cluster, "vs_1", "a");
  EXPECT_EQ(count_entries(), initial_count);
  ApplyChange(cluster,
              {.conversation_deletions = {{.principal = "vs_1/files", .conversation = "a"}}});
  cluster.RunFor(2s);
  EXPECT_EQ(cluster.CountSummaries(), 0);
  EXPECT_EQ(count_entries(), initial_count + 1);
}

}  // namespace
}  // namespace seqsplit
