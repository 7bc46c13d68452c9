#include "store/span_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <cstdlib>
#include <fstream>
#include <thread>

#include "base/file.h"
#include "cluster/spans/span_cache.h"
#include "cluster/spans/span_identity.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::Not;

class SpanStoreTest : public testing::Test {
 protected:
  void SetUp() override {
    write_.metadata.mutable_identity()->set_block_keys("keys of the blocks");
    write_.metadata.mutable_last_use()->set_response_id("resp_first");
    write_.name = ComputeSpanName(write_.metadata.identity());
    for (const std::string& chunk :
         {std::string("confidential rows"), std::string(), std::string(2'500'000, 'x')}) {
      write_.chunks.push_back({ShareBytes(chunk + "other text"),
                               ComputeChecksum(chunk + "other text"), std::ssize(chunk)});
      expected_chunks_.push_back(chunk);
    }
    path_ = directory_ / "spans" / EncodeHex(write_.name);
    const Status status = store_.WriteSpan(write_);
    ASSERT_TRUE(status) << status.error().message;
  }
  void TearDown() override { fs::remove_all(directory_); }

  std::string path_template_ = testing::TempDir() + "span_store_XXXXXX";
  fs::path directory_ = mkdtemp(path_template_.data());
  SpanStore store_{directory_ / "spans"};
  WriteSpanFile write_;
  std::vector<std::string> expected_chunks_;
  fs::path path_;
};

TEST_F(SpanStoreTest, ReadsTheChunksAndTheLatestUse) {
  RenewSpanFile renewal{write_.name};
  renewal.last_use.set_response_id("resp_2");
  ASSERT_TRUE(store_.RenewSpan(renewal));
  ASSERT_EQ(store_.ListSpans().size(), 1);
  EXPECT_EQ(store_.ListSpans()[0].last_use().response_id(), "resp_2");
  const auto get_bytes = [](const SharedBytes& chunk) { return *chunk; };
  EXPECT_TRUE(
      std::ranges::equal(store_.ReadSpan({write_.name}).value(), expected_chunks_, {}, get_bytes));
}

TEST_F(SpanStoreTest, ErasesAFileOfTheFormatWithoutOwners) {
  std::fstream(path_).seekp(-8, std::ios::end) << "seqspan1";
  EXPECT_TRUE(store_.ListSpans().empty());
  EXPECT_FALSE(fs::exists(path_));
}

TEST_F(SpanStoreTest, ReadsARangeOfLayers) {
  for (int layer = 0; layer < std::ssize(expected_chunks_); ++layer) {
    const auto chunks = store_.ReadSpan({write_.name, layer, layer + 1}).value();
    ASSERT_EQ(chunks.size(), 1);
    EXPECT_TRUE(*chunks[0] == expected_chunks_[layer]) << layer;
  }
}

TEST_F(SpanStoreTest, ReadsAFileDuringItsRenewal) {
  write_.name = "small";
  write_.chunks.pop_back();
  ASSERT_TRUE(store_.WriteSpan(write_));
  std::atomic<bool> is_renewing = true;
  const std::jthread writer([&] {
    RenewSpanFile renewal{write_.name};
    for (int index = 0; index < 200; ++index) {
      renewal.last_use.set_response_id(index % 2 == 0 ? "resp_2" : "resp_third");
      EXPECT_TRUE(store_.RenewSpan(renewal));
    }
    is_renewing = false;
  });
  while (is_renewing) ASSERT_TRUE(store_.ReadSpan({write_.name}));
}

TEST_F(SpanStoreTest, DetectsAFlippedBitInAChunkTheTrailerOrTheFooter) {
  const std::string contents = ReadFile(path_).value();
  std::vector<size_t> offsets = {0, 1'500'000};
  for (size_t distance = 1; distance < 100; distance += 7)
    offsets.push_back(contents.size() - distance);
  for (const size_t offset : offsets) {
    std::string damaged = contents;
    damaged[offset] ^= 4;
    ASSERT_TRUE(WriteFileAtomically(path_, damaged));
    EXPECT_FALSE(store_.ReadSpan({write_.name})) << offset;
  }
}

TEST_F(SpanStoreTest, ErasesATruncatedFileAtStart) {
  const std::string contents = ReadFile(path_).value();
  for (const size_t byte_count : {size_t{0}, size_t{5}, contents.size() - 1}) {
    ASSERT_TRUE(WriteFileAtomically(path_, contents.substr(0, byte_count)));
    EXPECT_TRUE(store_.ListSpans().empty());
    EXPECT_FALSE(fs::exists(path_));
  }
}

// The hard link shows the blocks that the file system frees.
TEST_F(SpanStoreTest, ErasureLeavesNeitherPlaintextNorTheTrailer) {
  fs::create_hard_link(path_, directory_ / "blocks");
  ASSERT_TRUE(store_.EraseSpan(write_.name));
  const std::string blocks = ReadFile(directory_ / "blocks").value();
  EXPECT_THAT(blocks, Not(HasSubstr("confidential")));
  EXPECT_THAT(blocks, Not(HasSubstr("xxxxxxxx")));
  EXPECT_LT(blocks.find_last_not_of('\0'), expected_chunks_[0].size() + expected_chunks_[2].size());
  EXPECT_EQ(store_.ReadSpan({write_.name}).error().code, ErrorCode::kNotFound);
  EXPECT_TRUE(store_.EraseSpan(write_.name));
}

TEST_F(SpanStoreTest, RefusesAChunkThatChangedInMemory) {
  write_.name = "changed";
  write_.chunks[0].checksum ^= 1;
  EXPECT_EQ(store_.WriteSpan(write_).error().code, ErrorCode::kDataCorrupt);
}

TEST_F(SpanStoreTest, LeavesFreeSpaceForRecords) {
  write_.name = "large";
  write_.metadata.set_byte_count(static_cast<int64_t>(fs::space(directory_).capacity));
  EXPECT_THAT(store_.WriteSpan(write_).error().message, HasSubstr("left for records"));
}

}  // namespace
}  // namespace seqsplit
