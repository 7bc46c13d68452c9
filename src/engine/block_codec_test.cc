#include "engine/block_codec.h"

#include <gmock/gmock.h>

#include <array>
#include <bit>
#include <cmath>
#include <numeric>
#include <random>

#include "kernels/aligned_buffer.h"
#include "kernels/attention.h"
#include "kernels/checksum.h"
#include "kernels/synthetic_data.h"

namespace seqsplit {
namespace {

// Returns false for malformed bytes. The other rows of `block` stay unchanged.
bool DecodeBlock(const char* input, const BlockEncoding& encoding, int head_size,
                 const KvBlock& block, int first_row) {
  BlockDecoder decoder(head_size);
  std::vector<float> magnitudes(CountBlockMagnitudes(encoding));
  MeasureBlock(input, encoding, head_size, magnitudes.data());
  decoder.DecodeRows(input, encoding, magnitudes.data(), first_row, input);
  if (encoding.GetRowCount() == kKvBlockRowCount) {
    block.WriteQuantizedRows(decoder.FinishRows());
  } else {
    decoder.MergeRowsInto(block);
  }
  return IsWellFormedBlock(input, encoding, head_size);
}

class BlockCodecTest : public testing::TestWithParam<int> {
 protected:
  // Fills the source with unit normal values around a common offset.
  void SetUp() override {
    std::normal_distribution<float> distribution(2, 1);
    std::vector<float> key(head_size_);
    std::vector<float> value(head_size_);
    for (int row = 0; row < kBlockTokenCount; ++row) {
      for (float& element : key) element = distribution(random_);
      for (float& element : value) element = -distribution(random_);
      source_.WriteRow(row, key, value);
    }
  }

  std::string Encode(const BlockEncoding& encoding) const {
    std::string bytes(ComputeEncodedBlockSize(encoding, head_size_) + 1, '#');
    EncodeBlock(source_, encoding, head_size_, bytes.data());
    EXPECT_EQ(bytes.back(), '#');
    bytes.pop_back();
    return bytes;
  }

  double MeasureMeanSquaredError() const {
    double sum = 0;
    for (int row = 0; row < kBlockTokenCount; ++row) {
      std::array<std::vector<float>, 4> rows;
      rows.fill(std::vector<float>(head_size_));
      source_.ReadRow(row, rows[0], rows[1]);
      decoded_.ReadRow(row, rows[2], rows[3]);
      for (int index = 0; index < head_size_; ++index) {
        sum += std::pow(rows[0][index] - rows[2][index], 2) +
               std::pow(rows[1][index] - rows[3][index], 2);
      }
    }
    return sum / (2 * kBlockTokenCount * head_size_);
  }

  const int head_size_ = GetParam();
  std::mt19937 random_{1};
  AlignedBuffer<std::byte> memory_{2 * KvBlock::GetByteCount(head_size_)};
  const KvBlock source_{memory_.data(), head_size_};
  const KvBlock decoded_{memory_.data() + KvBlock::GetByteCount(head_size_), head_size_};
};

TEST_P(BlockCodecTest, TwoPartsFillOneBlock) {
  for (const TokenRange rows : {TokenRange{0, 24}, {24, 64}}) {
    const BlockEncoding encoding = {BlockEncoding::Role::kRetrievalRows, 4, 16, rows.GetLength()};
    std::string bytes(ComputeEncodedBlockSize(encoding, head_size_) + 1, '#');
    EncodeBlock(source_, encoding, head_size_, bytes.data(), rows.begin);
    EXPECT_EQ(bytes.back(), '#');
    ASSERT_TRUE(DecodeBlock(bytes.data(), encoding, head_size_, decoded_, rows.begin));
  }
  EXPECT_TRUE(decoded_.IsIntact());
  EXPECT_LT(MeasureMeanSquaredError(), 0.011);
}

TEST_P(BlockCodecTest, CoarseRowsAreNotShrunk) {
  const BlockEncoding encoding = {BlockEncoding::Role::kRetrievalRows, 2, 64};
  ASSERT_TRUE(DecodeBlock(Encode(encoding).data(), encoding, head_size_, decoded_, 0));
  double projection = 0;
  double squared_norm = 0;
  for (int row = 0; row < kBlockTokenCount; ++row) {
    std::array<std::vector<float>, 3> rows;
    rows.fill(std::vector<float>(head_size_));
    source_.ReadRow(row, rows[0], rows[2]);
    decoded_.ReadRow(row, rows[1], rows[2]);
    for (int index = 0; index < head_size_; ++index) {
      projection += (rows[0][index] - 2) * (rows[1][index] - 2);
      squared_norm += std::pow(rows[0][index] - 2, 2);
    }
  }
  EXPECT_NEAR(projection / squared_norm, 1, 0.01);  // A least-squares scale gives 0.89.
}

TEST_P(BlockCodecTest, ErrorIsAtMostThatOfUnbiasedLloydMaxQuantizer) {
  constexpr double kRequantizationError = 2e-4;
  // Max (1960), for a unit normal distribution.
  for (const auto& [bit_count, max_error] : {std::pair(2, 0.1175),
                                             {3, 0.03454},
                                             {4, 0.009497},
                                             {5, 0.002499},
                                             {6, 0.00064},
                                             {7, 0.00016}}) {
    const BlockEncoding encoding = {BlockEncoding::Role::kRetrievalRows, bit_count, 16};
    ASSERT_TRUE(DecodeBlock(Encode(encoding).data(), encoding, head_size_, decoded_, 0));
    EXPECT_LE(MeasureMeanSquaredError(), max_error / (1 - max_error) + kRequantizationError)
        << bit_count << " bits";
  }
}

TEST_P(BlockCodecTest, ClustersOfRepeatedRowsGiveTheAttentionOutputOfAllRows) {
  // Eight distinct rows occur 1 to 32 times each, interleaved.
  QuantizedKvRows rows;
  source_.ReadQuantizedRows(rows);
  for (unsigned row = 0; row + 1 < kBlockTokenCount; ++row) {
    source_.WriteQuantizedRow(row, rows[std::countr_zero(row)]);
  }
  const auto attend = [&](const KvBlock& block) {
    std::vector<float> query = GenerateNormalValues(head_size_, 1);
    const MatrixView<float> view(query.data(), 1, head_size_);
    AttentionState state;
    state.Start(view, head_size_, 0.1F);
    state.Fold(block);
    state.Finish(view);
    return query;
  };
  const auto attend_to_means = [&](int bit_count) {
    const BlockEncoding encoding = {BlockEncoding::Role::kMeans, bit_count, 8};
    decoded_.Clear();
    EXPECT_TRUE(DecodeBlock(Encode(encoding).data(), encoding, head_size_, decoded_, 16));
    return attend(decoded_);
  };
  const auto is_exact = testing::Pointwise(testing::FloatNear(0.08F), attend(source_));
  EXPECT_THAT(attend_to_means(7), is_exact);
  EXPECT_THAT(attend_to_means(0), testing::Not(is_exact));
}

TEST_P(BlockCodecTest, EveryClusterCountCoversTheBlockAndPassesTheChecksum) {
  for (int cluster_count = 1; cluster_count <= kBlockTokenCount; cluster_count *= 2) {
    const std::string bytes =
        Encode({BlockEncoding::Role::kMeans, 3, kBlockTokenCount / cluster_count});
    EXPECT_EQ(std::accumulate(bytes.begin(), bytes.begin() + cluster_count, 0), kBlockTokenCount);
    EXPECT_EQ(SumWords(bytes.data(), bytes.size()), 0) << cluster_count << " clusters";
  }
}

TEST_P(BlockCodecTest, ClusterSizeOutsideTheBlockIsRejected) {
  const BlockEncoding encoding = {BlockEncoding::Role::kMeans, 3, 2};
  std::string bytes = Encode(encoding);
  for (const int size : {0, 1, 64, 65, 255}) {
    bytes[0] = static_cast<char>(size);
    EXPECT_EQ(DecodeBlock(bytes.data(), encoding, head_size_, decoded_, 0),
              size == 1 || size == 64);
  }
}

TEST_P(BlockCodecTest, CachePrecisionReproducesEveryByte) {
  const BlockEncoding encoding = {BlockEncoding::Role::kSliceRows, kCacheBitCount};
  ASSERT_TRUE(DecodeBlock(Encode(encoding).data(), encoding, head_size_, decoded_, 0));
  EXPECT_TRUE(std::equal(source_.GetData(), decoded_.GetData(), decoded_.GetData()));
}

TEST_P(BlockCodecTest, ZeroRowsSurvive) {
  const std::vector<float> zeros(head_size_);
  for (int row = 0; row < kBlockTokenCount; ++row) source_.WriteRow(row, zeros, zeros);
  for (const auto role : {BlockEncoding::Role::kRetrievalRows, BlockEncoding::Role::kMeans}) {
    const BlockEncoding encoding = {role, 4, 16};
    ASSERT_TRUE(DecodeBlock(Encode(encoding).data(), encoding, head_size_, decoded_, 0));
    EXPECT_EQ(MeasureMeanSquaredError(), 0);
  }
}

TEST_P(BlockCodecTest, CorruptBytesAreRejectedOrDecodeToFiniteRows) {
  int rejected_count = 0;
  for (int trial = 0; trial < 700; ++trial) {
    const BlockEncoding encoding = {BlockEncoding::Role::kRetrievalRows, 2 + trial % 7, 16};
    std::string bytes = Encode(encoding);
    for (int count = 0; count < 20; ++count) bytes[random_() % bytes.size()] = random_();
    if (DecodeBlock(bytes.data(), encoding, head_size_, decoded_, 0)) {
      EXPECT_TRUE(std::isfinite(MeasureMeanSquaredError()));
    } else {
      ++rejected_count;
    }
  }
  EXPECT_GT(rejected_count, 0);
}

INSTANTIATE_TEST_SUITE_P(HeadSizes, BlockCodecTest, testing::Values(64, 128));

}  // namespace
}  // namespace seqsplit
