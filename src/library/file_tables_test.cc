#include "library/file_tables.h"

#include <gmock/gmock.h>

#include "cluster/listed_metadata.h"
#include "cluster/replication/deletion_markers.h"
#include "library/blob_records.h"

namespace seqsplit {
namespace {

// Lists every record that it has stored, and has an empty registry.
class FakeClusterService final : public ClusterService {
 public:
  CallId StartCall(ClientCall call, EventHandler handler) override {
    const auto* write = std::get_if<StoreBlobCall>(&call);
    if (write != nullptr && is_blob_deleted_) {
      handler(CallFailed{MakeNotFoundError(write->header->response_id())});
    } else if (write != nullptr) {
      RecordListEntry& record = listed_.records.emplace_back();
      record.response_id = write->header->response_id();
      record.listed_metadata = write->header->api_metadata();
      handler(ChangeApplied{});
    } else if (std::holds_alternative<ListRecordsCall>(call)) {
      handler(listed_);
    } else {
      RegistryRead read;
      for (const std::string& key : std::get<ReadRegistryCall>(call).marker_keys) {
        if (marker_keys_.contains(key)) read.marker_keys.push_back(key);
      }
      handler(read);
    }
    return 1;
  }
  void CloseCall(CallId /*call_id*/) override {}
  bool IsHandoverDue() const override { return false; }
  std::shared_ptr<const ClusterSettings> GetSettings() const override { return nullptr; }

  void SetMissingNodes(std::vector<NodeId> nodes) { listed_.missing_nodes = std::move(nodes); }
  void AddMarker(const std::string& key) { marker_keys_.insert(key); }
  void MarkBlobDeleted() { is_blob_deleted_ = true; }

 private:
  RecordsListed listed_;
  std::set<std::string> marker_keys_;
  bool is_blob_deleted_ = false;
};

// Has versions of one object, and replaces the current one during each list while `edit_count` > 0.
// Such a list has neither version.
class EditedObjectService final : public ClusterService {
 public:
  EditedObjectService() { WriteVersion(); }

  CallId StartCall(ClientCall call, EventHandler handler) override {
    const std::scoped_lock lock(mutex_);
    if (const auto* write = std::get_if<StoreBlobCall>(&call)) {
      manifest_.response_id = write->header->response_id();
      manifest_.listed_metadata = write->header->api_metadata();
      handler(ChangeApplied{});
    } else if (std::holds_alternative<ListRecordsCall>(call)) {
      handler(ListManifest());
    } else if (std::get<ReadRegistryCall>(call).key_prefix == kChangeLogKeyPrefix) {
      handler(RegistryRead{.entries = {{kChangeLogKeyPrefix, change_log_}}});
    } else {
      handler(RegistryRead{});
    }
    return 1;
  }
  void CloseCall(CallId /*call_id*/) override {}
  bool IsHandoverDue() const override { return false; }
  std::shared_ptr<const ClusterSettings> GetSettings() const override { return nullptr; }

  int edit_count = 0;
  bool deletes_other_files = false;  // One during each list.

 private:
  void LogChange(const std::string& id, bool is_deletion) {
    change_log_ += fmt::format("{0} ann file-{1} {1} {2:d}\n", ++change_count_, id, is_deletion);
  }

  void WriteVersion() {
    const std::string id = std::to_string(++version_);
    FileInfo file{.id = "file-" + id, .owner_id = "ann", .blob_id = id};
    ClusterClient client(*this);
    ASSERT_TRUE(WriteManifest(client, file));
    LogChange(id, false);
  }

  RecordsListed ListManifest() {
    if (deletes_other_files) LogChange(fmt::format("other{}", change_count_), true);
    RecordsListed listed;
    if (edit_count == 0) {
      listed.records.push_back(manifest_);
    } else {
      --edit_count;
      WriteVersion();
      LogChange(std::to_string(version_ - 1), true);
    }
    return listed;
  }

  std::recursive_mutex mutex_;
  RecordListEntry manifest_;
  std::string change_log_;
  int change_count_ = 0;
  int version_ = 0;
};

TEST(FileTablesTest, TableHasAnObjectThatIsEditedDuringEachListOrIsRefused) {
  for (int edit_count = 0; edit_count < 100; edit_count += 3) {
    SCOPED_TRACE(edit_count);
    EditedObjectService service;
    ClusterClient client(service);
    FileTables tables(client);
    service.edit_count = edit_count;
    Result<ReachableFiles> files = tables.LoadTable("ann");
    if (!files) {
      EXPECT_GE(edit_count, 10);
      EXPECT_EQ(files.error().code, ErrorCode::kUnavailable);
      service.edit_count = 0;
      files = tables.LoadTable("ann");
    }
    ASSERT_TRUE(files);
    EXPECT_EQ(files->table->files.size(), 1);
  }
}

TEST(FileTablesTest, ContinuousDeletionsOfOtherFilesCauseNoRefusal) {
  EditedObjectService service;
  ClusterClient client(service);
  FileTables tables(client);
  service.deletes_other_files = true;
  const Result<ReachableFiles> files = tables.LoadTable("ann");
  ASSERT_TRUE(files);
  EXPECT_EQ(files->table->files.size(), 1);
}

TEST(BlobRecordsTest, WriteThatOverlapsTheDeletionOfItsBlobReportsTheFileAsMissing) {
  FakeClusterService service;
  ClusterClient client(service);
  FileInfo file{.id = "file-1", .owner_id = "ann", .blob_id = "deleted"};
  service.MarkBlobDeleted();
  const std::string expected_message = MakeUnknownFileError().error().message;
  EXPECT_EQ(WriteManifest(client, file).error().message, expected_message);
  EXPECT_EQ(WriteBlobParts(client, file, "bytes").error().message, expected_message);
}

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

TEST(FileTablesTest, IncompleteTableOmitsAFileWithADeferredMarkerAndDoesNotEraseIt) {
  FakeClusterService service;
  ClusterClient client(service);
  for (const std::string id : {"kept", "replaced"}) {
    FileInfo file{.id = "file-" + id, .owner_id = "ann", .blob_id = id};
    ASSERT_TRUE(WriteManifest(client, file));
  }
  service.AddMarker(FormatConversationKey("ann/deferred", HashConversation("replaced")));
  service.SetMissingNodes({"1", "2"});
  FileTables tables(client);
  const std::shared_ptr<const FileTable> table = tables.LoadTable("ann").value().table;
  EXPECT_THAT(table->files, testing::ElementsAre(testing::Key("file-kept")));
  EXPECT_TRUE(table->obsolete_files.empty());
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
