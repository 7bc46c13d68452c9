#include "node/storage/store_set_aside.h"

#include <gmock/gmock.h>

#include <cstdlib>

#include "base/file.h"
#include "node/storage/store_setup.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

constexpr std::array kFileNames{"records.db", "records.db-wal", "records.db-keys"};

class SetAsideTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = testing::TempDir() + "set_aside_XXXXXX";
    directory_ = mkdtemp(pattern.data());
    request_.identity.set_cluster_id(7);
  }
  void TearDown() override { fs::remove_all(directory_); }

  void WriteStoreFiles() const {
    for (const char* name : kFileNames) ASSERT_TRUE(WriteFileAtomically(directory_ / name, name));
  }

  fs::path directory_;
  RejoinRequest request_{.reason = "a reason"};
};

TEST_F(SetAsideTest, KeepsEveryFileAfterACrashAtAnyStep) {
  for (size_t moved_count = 0; moved_count <= kFileNames.size(); ++moved_count) {
    WriteStoreFiles();
    ASSERT_TRUE(PrepareSetAside(directory_, request_));
    for (size_t index = 0; index < moved_count; ++index)
      fs::rename(directory_ / kFileNames[index],
                 directory_ / "set-aside/.pending" / kFileNames[index]);
    for (int count = 0; count < 2; ++count) ASSERT_TRUE(FinishSetAside(directory_));
    const std::vector<fs::path> stores = ListSetAsideStores(directory_);
    ASSERT_EQ(stores.size(), moved_count + 1);
    for (const char* name : kFileNames) EXPECT_EQ(ReadFile(stores.back() / name).value(), name);
    EXPECT_EQ(ReadSetAsideReason(stores.back()), "a reason");
    EXPECT_EQ(ReadClusterId(directory_), 7);
  }
}

TEST_F(SetAsideTest, RefusesAFourthCorruptStore) {
  request_.is_store_corrupt = true;
  WriteStoreFiles();
  for (int count = 0; count < 4; ++count) {
    EXPECT_EQ(PrepareSetAside(directory_, request_).has_value(), count < 3);
    ASSERT_TRUE(FinishSetAside(directory_));
  }
  EXPECT_THAT(ListSetAsideStores(directory_), testing::SizeIs(3));
}

}  // namespace
}  // namespace seqsplit
