#include "library/blob_replacement.h"

#include <gtest/gtest.h>

#include <functional>
#include <utility>

namespace seqsplit {
namespace {

// Stores, lists and deletes manifests.
class ManifestService final : public ClusterService {
 public:
  CallId StartCall(ClientCall call, EventHandler handler) override {
    if (const auto* write = std::get_if<StoreBlobCall>(&call)) {
      if (before_next_write) std::exchange(before_next_write, nullptr)();
      RecordListEntry& record = listed_.records.emplace_back();
      record.response_id = write->header->response_id();
      record.listed_metadata = write->header->api_metadata();
      handler(ChangeApplied{});
    } else if (const auto* deletion = std::get_if<DeleteCall>(&call)) {
      EraseRecord(deletion->response_id);
      handler(ChangeApplied{});
    } else if (std::holds_alternative<ListRecordsCall>(call)) {
      handler(listed_);
    } else {
      handler(RegistryRead{.cluster_time_ms = time_ms});
    }
    return 1;
  }
  void CloseCall(CallId /*call_id*/) override {}
  bool IsHandoverDue() const override { return false; }
  std::shared_ptr<const ClusterSettings> GetSettings() const override { return nullptr; }

  void EraseRecord(const std::string& id) {
    std::erase_if(listed_.records, [&](const auto& record) { return record.response_id == id; });
  }

  std::function<void()> before_next_write;
  int64_t time_ms = 0;

 private:
  RecordsListed listed_;
};

class BlobReplacementTest : public testing::Test {
 protected:
  BlobReplacementTest() {
    EXPECT_TRUE(WriteManifest(client_, file_));
    EXPECT_TRUE(WriteManifest(client_, successor_));
  }

  void DeleteSuccessor() { service_.EraseRecord(successor_.manifest_id); }

  void ReplaceSuccessor(const std::string& blob_id) {
    FileInfo replaced = successor_;
    replaced.successor_blob_id = blob_id;
    ++replaced.revision;
    EXPECT_TRUE(WriteManifest(client_, replaced));
  }

  void RunDuringPause(const std::function<void()>& change) {
    service_.before_next_write = [this, change] {
      service_.time_ms += 4000;
      change();
    };
  }

  void ExpectOutcome(bool is_replaced) {
    file_.successor_blob_id = successor_.blob_id;
    ++file_.revision;
    EXPECT_EQ(WriteReplacement(client_, file_, successor_).value(), is_replaced);
    const std::vector<FileInfo> manifests = ListAllManifests(client_, "ann", "").value();
    EXPECT_EQ(std::ranges::count(manifests, "new", &FileInfo::successor_blob_id), is_replaced);
  }

  ManifestService service_;
  ClusterClient client_{service_};
  FileInfo file_{.id = "file-old", .owner_id = "ann", .blob_id = "old"};
  FileInfo successor_{.id = "file-new", .owner_id = "ann", .blob_id = "new"};
};

TEST_F(BlobReplacementTest, ReplacesAfterAPauseWithoutAChange) {
  RunDuringPause([] {});
  ExpectOutcome(/*is_replaced=*/true);
}

TEST_F(BlobReplacementTest, KeepsTheFileIfItsSuccessorWasDeleted) {
  DeleteSuccessor();
  ExpectOutcome(/*is_replaced=*/false);
}

TEST_F(BlobReplacementTest, KeepsTheFileIfItsSuccessorWasReplaced) {
  ReplaceSuccessor("old");
  ExpectOutcome(/*is_replaced=*/false);
}

TEST_F(BlobReplacementTest, KeepsTheFileIfItHadReplacedItsSuccessorWhenThatWasRead) {
  ReplaceSuccessor("old");
  successor_.successor_blob_id = "old";
  ExpectOutcome(/*is_replaced=*/false);
}

TEST_F(BlobReplacementTest, KeepsTheFileIfItsSuccessorIsDeletedDuringTheWrite) {
  RunDuringPause([this] { DeleteSuccessor(); });
  ExpectOutcome(/*is_replaced=*/false);
}

TEST_F(BlobReplacementTest, KeepsTheFileIfItReplacesItsSuccessorDuringTheWrite) {
  RunDuringPause([this] { ReplaceSuccessor("old"); });
  ExpectOutcome(/*is_replaced=*/false);
}

TEST_F(BlobReplacementTest, ReplacesIfAThirdFileReplacesItsSuccessorDuringTheWrite) {
  RunDuringPause([this] { ReplaceSuccessor("third"); });
  ExpectOutcome(/*is_replaced=*/true);
}

}  // namespace
}  // namespace seqsplit
