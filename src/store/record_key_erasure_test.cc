#include "store/record_key_erasure.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <set>

#include "base/file.h"
#include "plan/record.pb.h"
#include "store/record_store.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

class RecordKeyErasureTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = testing::TempDir() + "record_key_erasure_XXXXXX";
    directory_ = mkdtemp(pattern.data());
  }
  void TearDown() override { fs::remove_all(directory_); }

  StoreEvent ExecuteOperation(StoreOperation operation) const {
    const StoreCommand command{.operation = std::move(operation)};
    return RecordStore::Open(directory_).value()->ExecuteBatch({&command, 1})[0];
  }

  void WriteRecord(const std::string& principal) const {
    wire::ResponseHeader header;
    header.set_response_id("resp_of_" + principal);
    header.set_principal(principal);
    WriteStoredRecord write;
    write.request.set_response_id(header.response_id());
    write.request.mutable_copy()->set_header(header.SerializeAsString());
    write.request.mutable_copy()->mutable_metadata()->set_response_id(header.response_id());
    write.request.mutable_copy()->mutable_metadata()->set_principal(principal);
    ASSERT_TRUE(ExecuteOperation(write).status);
  }

  // Returns the principals of the records that had their keys.
  std::multiset<std::string> EraseKeysOfPrincipal(const std::string& principal) const {
    std::multiset<std::string> principals;
    EXPECT_TRUE(EraseRecordKeys(directory_, [&](const std::vector<wire::RecordMetadata>& records) {
      std::vector<bool> flags;
      for (const wire::RecordMetadata& record : records) {
        principals.insert(record.principal());
        flags.push_back(record.principal() == principal);
      }
      return flags;
    }));
    return principals;
  }

  fs::path directory_;
};

TEST_F(RecordKeyErasureTest, ErasesOnlyTheSelectedKeyIfThePageOfTheSummariesIsLost) {
  for (const char* principal : {"ana", "ben"}) WriteRecord(principal);
  const fs::path path = directory_ / "records.db";
  const std::string intact_contents = ReadFile(path).value();
  constexpr size_t kPageSize = 4096;
  // Only a summary has the ID as a plaintext protobuf field.
  const size_t page_index = intact_contents.find("\x0a\x0bresp_of_ana") / kPageSize;
  std::string contents = intact_contents;
  contents.replace(page_index * kPageSize, kPageSize, kPageSize, '\0');
  ASSERT_TRUE(WriteFileAtomically(path, contents));

  EXPECT_THAT(EraseKeysOfPrincipal("ana"), testing::ElementsAre("ana", "ben"));
  EXPECT_THAT(EraseKeysOfPrincipal("ana"), testing::ElementsAre("ben"));
  ASSERT_TRUE(WriteFileAtomically(path, intact_contents));  // The read error was transient.
  EXPECT_FALSE(ExecuteOperation(ReadStoredRecord{"resp_of_ana"}).copy);
  EXPECT_TRUE(ExecuteOperation(ReadStoredRecord{"resp_of_ben"}).copy);
}

}  // namespace
}  // namespace seqsplit
