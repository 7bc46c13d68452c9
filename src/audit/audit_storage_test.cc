#include "audit/audit_storage.h"

#include <gtest/gtest.h>

#include "audit/audit_query.h"

namespace seqsplit {
namespace {

// Keeps the batches and the segments of an audit log in memory.
class FakeAuditService final : public ClusterService {
 public:
  CallId StartCall(ClientCall call, EventHandler handler) override {
    handler(HandleCall(call));
    return {};
  }
  void CloseCall(CallId /*call_id*/) override {}
  bool IsHandoverDue() const override { return false; }
  std::shared_ptr<const ClusterSettings> GetSettings() const override { return nullptr; }

  AuditRead batches;
  SharedHeader segment;

 private:
  ClientEvent HandleCall(const ClientCall& call) {
    if (std::holds_alternative<ReadAuditCall>(call)) return batches;
    if (std::holds_alternative<ReadRecordCall>(call)) return RecordRead{.header = segment};
    if (std::holds_alternative<ListRecordsCall>(call)) {
      if (!segment) return RecordsListed();
      return RecordsListed{.records = {{.response_id = segment->response_id(),
                                        .created_unix_ms = segment->created_unix_ms(),
                                        .listed_metadata = segment->api_metadata()}}};
    }
    if (const auto* store = std::get_if<StoreBlobCall>(&call)) {
      segment = store->header;
    } else {
      for (const WriteRegistryCall& write : std::get<WriteAuditCall>(call).writes)
        std::erase_if(batches.entries, [&](const auto& entry) { return entry.first == write.key; });
    }
    return ChangeApplied();
  }
};

// Release 0.3.0 wrote entries without a cluster time.
TEST(AuditStorageTest, EntryWithoutAClusterTimeExpiresByThatOfItsBatchAlsoInASegment) {
  constexpr int64_t kBatchClusterTimeMs = 5000;
  const AuditEntry entry = CreateAuditEntry("file.add", "node0");
  ASSERT_FALSE(entry.has_cluster_time_ms());
  const WriteRegistryCall batch = BuildAuditBatch(std::vector{entry});
  FakeAuditService service;
  service.batches = {.entries = {{batch.key, batch.value.value_or("")}},
                     .cluster_times_ms = {{batch.key, kBatchClusterTimeMs}}};
  ClusterClient client(service);
  const auto is_listed = [&](int64_t expiry_unix_ms, int64_t expiry_cluster_time_ms) {
    const AuditQuery query{.expiry_unix_ms = expiry_unix_ms,
                           .expiry_cluster_time_ms = expiry_cluster_time_ms};
    return !SelectAuditEntries(ListAuditParts(client, 0).value(), query).value().entries.empty();
  };
  const auto check_expiry = [&] {
    EXPECT_TRUE(is_listed(entry.unix_ms() + 1, kBatchClusterTimeMs));
    EXPECT_TRUE(is_listed(entry.unix_ms(), kBatchClusterTimeMs + 1));
    EXPECT_FALSE(is_listed(entry.unix_ms() + 1, kBatchClusterTimeMs + 1));
  };
  check_expiry();
  ASSERT_TRUE(PackAuditBatches(client, AuditRead(service.batches), entry.unix_ms() + 1));
  ASSERT_TRUE(service.batches.entries.empty());
  check_expiry();
}

}  // namespace
}  // namespace seqsplit
