#include "library/file_tables.h"

#include <gmock/gmock.h>

#include "library/blob_records.h"

namespace seqsplit {
namespace {

// Lists every record that it has stored, and has an empty registry.
class FakeClusterService final : public ClusterService {
 public:
  CallId StartCall(ClientCall call, EventHandler handler) override {
    if (const auto* write = std::get_if<StoreBlobCall>(&call)) {
      RecordListEntry& record = listed_.records.emplace_back();
      record.response_id = write->header->response_id();
      record.listed_metadata = write->header->api_metadata();
      handler(ChangeApplied{});
    } else if (std::holds_alternative<ListRecordsCall>(call)) {
      handler(listed_);
    } else {
      handler(RegistryRead{});
    }
    return 1;
  }
  void CloseCall(CallId /*call_id*/) override {}
  bool IsHandoverDue() const override { return false; }
  std::shared_ptr<const ClusterSettings> GetSettings() const override { return nullptr; }

  void SetMissingNodes(std::vector<NodeId> nodes) { listed_.missing_nodes = std::move(nodes); }

 private:
  RecordsListed listed_;
};

TEST(FileTablesTest, PersonalTableWithAnObsoleteFileOutlastsTheHoldOfABackup) {
  FakeClusterService service;
  ClusterClient client(service);
  FileInfo earlier{.id = "file-1", .owner_id = "ann", .blob_id = "earlier"};
  FileInfo later{.id = "file-2", .owner_id = "ann", .blob_id = "later"};
  later.replaced_blob_ids = {"earlier"};
  ASSERT_TRUE(WriteManifest(client, earlier));
  ASSERT_TRUE(WriteManifest(client, later));
  FileTables tables(client);
  ASSERT_TRUE(tables.LoadTable("ann"));
  tables.DropUnusedTables({}, std::chrono::steady_clock::now() + std::chrono::minutes(16));
  EXPECT_THAT(tables.ListOwnersWithObsoleteFiles(), testing::ElementsAre("ann"));
}

TEST(FileTablesTest, ListIsCompleteAsSoonAsTheStoresHaveReturned) {
  FakeClusterService service;
  ClusterClient client(service);
  FileTables tables(client);
  service.SetMissingNodes({"1", "2"});
  EXPECT_FALSE(tables.LoadCompleteTable("ann"));
  service.SetMissingNodes({});
  EXPECT_TRUE(tables.LoadCompleteTable("ann"));
}

}  // namespace
}  // namespace seqsplit
