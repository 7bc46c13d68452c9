#include "audit/audit_reserve.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include "base/bytes.h"
#include "base/crypto.h"
#include "base/file.h"

namespace seqsplit {
namespace {

std::string EncodeBatch(const std::string& action, size_t random_byte_count = 0) {
  AuditEntry entry = CreateAuditEntry(action, "node0");
  entry.set_target_name(EncodeHex(GenerateRandomBytes(random_byte_count)));
  return EncodeAuditEntries(std::vector{entry});
}

class AuditReserveTest : public testing::Test {
 protected:
  void SetUp() override { std::filesystem::create_directory(directory_); }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  std::vector<std::string> ListRecoveredActions() const {
    std::vector<std::string> actions;
    for (const std::vector<AuditEntry>& entries : AuditReserve(directory_).TakeRecoveredBatches())
      actions.push_back(entries.front().action());
    return actions;
  }

  const std::filesystem::path directory_ =
      std::filesystem::path(testing::TempDir()) / EncodeHex(GenerateRandomBytes(8));
  const std::filesystem::path path_ = directory_ / "audit-reserve";
};

TEST_F(AuditReserveTest, LaterProcessAppendsEachBatchOnceAndReplacesAnIncompleteOne) {
  const std::vector batches = {EncodeBatch("first"), EncodeBatch("incomplete", 100)};
  ASSERT_TRUE(AuditReserve(directory_).AppendBatches(batches));
  ASSERT_TRUE(PosixFile::Open(path_, O_WRONLY)
                  ->WriteAt(batches[0].size() + batches[1].size() - 20, std::string(20, '\0')));
  ASSERT_TRUE(AuditReserve(directory_).AppendBatches(std::vector{batches[0], EncodeBatch("next")}));
  EXPECT_EQ(ListRecoveredActions(), (std::vector<std::string>{"first", "next"}));
  ASSERT_TRUE(AuditReserve(directory_).EraseBatches());
  EXPECT_TRUE(ReadFile(path_).value() == std::string(AuditReserve::kCapacityBytes, '\0'));
}

TEST_F(AuditReserveTest, OmitsOnlyTheBatchThatExceedsItsCapacity) {
  const std::vector batches = {EncodeBatch("large", AuditReserve::kCapacityBytes),
                               EncodeBatch("small")};
  EXPECT_EQ(AuditReserve(directory_).AppendBatches(batches).error().code,
            ErrorCode::kLimitExceeded);
  EXPECT_EQ(ListRecoveredActions(), std::vector<std::string>{"small"});
  EXPECT_EQ(std::filesystem::file_size(path_), AuditReserve::kCapacityBytes);
}

}  // namespace
}  // namespace seqsplit
