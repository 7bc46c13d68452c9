#include <gmock/gmock.h>

#include "cluster/replication/test_cluster.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;

std::string CreateDeletedRecord(TestCluster& cluster) {
  const std::string id = cluster.CreateClosedRecord(0, 1);
  EXPECT_EQ(GetErrorCode(cluster.Call(0, DeleteCall{id, "ann"})), std::nullopt);
  return id;
}

std::vector<std::string> ListStoredDeletions(TestCluster& cluster, int index) {
  std::vector<std::string> ids;
  for (const wire::CatalogEntry& entry : cluster.GetNode(index).store->LoadSnapshot().catalog) {
    if (entry.kind() == wire::CatalogEntry::DELETION) ids.push_back(entry.key());
  }
  return ids;
}

TEST(CatalogSizeTest, MarkerOfATemporaryRecordIsDroppedAfterADay) {
  for (const Duration retention_period : {Duration(std::chrono::days(30)), Duration(0)}) {
    TestCluster cluster(3, retention_period);
    const std::string stored_id = CreateDeletedRecord(cluster);
    cluster.creates_temporary_records = true;
    const std::string temporary_id = CreateDeletedRecord(cluster);
    const auto advance_clocks = [&](std::chrono::milliseconds duration) {
      cluster.unix_ms += duration.count();
      for (int index = 0; index < 3; ++index)
        cluster.GetNode(index).monotonic_clock_lag -= duration;
      cluster.RunFor(2s);
    };
    advance_clocks(23h);
    EXPECT_THAT(ListStoredDeletions(cluster, 1), testing::Contains(temporary_id));
    advance_clocks(2h);
    EXPECT_THAT(ListStoredDeletions(cluster, 1), testing::ElementsAre(stored_id));
  }
}

}  // namespace
}  // namespace seqsplit
