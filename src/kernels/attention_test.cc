#include "kernels/attention.h"

#include <gmock/gmock.h>
#include <malloc.h>

#include <algorithm>
#include <numeric>

#include "kernels/test_support.h"

namespace seqsplit {
namespace {

constexpr int kRowCount = 20 * kKvBlockRowCount + 37;
constexpr int kLastBlock = kRowCount / kKvBlockRowCount;
constexpr int kFirstPosition = kLastBlock * kKvBlockRowCount;
constexpr int kTokenCount = kRowCount - kFirstPosition;

struct AttentionCase {
  int head_size;
  int group_size;
};

// Loads the blocks of `source` without their checksums, and reports one of them as corrupt.
struct CopyingLoader final : KvBlockLoader {
  bool LoadBlock(int /*kv_head*/, int block_index, const KvBlock& destination) const override {
    std::copy_n(source[block_index].GetData(), byte_count, destination.GetData());
    *destination.GetData() ^= std::byte{1};
    return block_index != corrupt_index;
  }

  std::span<const KvBlock> source;
  size_t byte_count = 0;
  int corrupt_index = -1;
};

// The queries are the tokens of the last, partly filled block.
class AttentionTest : public testing::TestWithParam<AttentionCase> {
 protected:
  // Lowers every third block by enough that most queries skip it, but not all.
  AttentionTest() {
    for (int row = 0; row < kRowCount; ++row) biases_[row] = row / kKvBlockRowCount % 3 ? 0 : -7;
  }

  OwnedKvBlocks BuildBlocks(int row_count = kRowCount) const {
    return {
        {keys_.data(), row_count, head_size_}, {values_.data(), row_count, head_size_}, biases_};
  }

  // Returns a state that has folded the last block for the given tokens of it.
  AttentionState StartTokens(const OwnedKvBlocks& blocks, int first_token, int token_count) const {
    AttentionState state;
    state.Start({&queries_[first_token * width_], token_count, width_}, head_size_, logit_scale_);
    state.FoldCausal(blocks.GetBlock(kLastBlock), first_token);
    return state;
  }

  std::vector<float> Attend() const {
    return ComputeOnEveryInstructionSet([&] {
      const OwnedKvBlocks blocks = BuildBlocks();
      AttentionState state = StartTokens(blocks, 0, kTokenCount);
      state.Fold(blocks.GetBlocksBefore(kLastBlock));
      std::vector<float> output(queries_.size());
      state.Finish({output.data(), kTokenCount, width_});
      return output;
    });
  }

  std::vector<double> AttendExactly() const {
    std::vector<double> output(queries_.size());
    for (size_t begin = 0; begin < queries_.size(); begin += head_size_) {
      const std::span<const float> query(&queries_[begin], head_size_);
      std::vector<double> weights(kFirstPosition + begin / width_ + 1);
      for (size_t row = 0; row < weights.size(); ++row) {
        weights[row] =
            biases_[row] + logit_scale_ * std::inner_product(query.begin(), query.end(),
                                                             &keys_[row * head_size_], 0.0);
      }
      const double maximum = std::ranges::max(weights);
      for (double& weight : weights) weight = std::exp(weight - maximum);
      const double sum = std::reduce(weights.begin(), weights.end());
      for (size_t index = 0; index < weights.size() * head_size_; ++index) {
        output[begin + index % head_size_] += weights[index / head_size_] / sum * values_[index];
      }
    }
    return output;
  }

  void ScaleValueRow(int row, float factor) {
    for (float& value : std::span(&values_[row * head_size_], head_size_)) value *= factor;
  }

  const int head_size_ = GetParam().head_size;
  const int width_ = head_size_ * GetParam().group_size;
  const float logit_scale_ = 1.5F / std::sqrt(static_cast<float>(head_size_));
  std::vector<float> queries_ = GenerateNormalValues(kTokenCount * width_, 1);
  std::vector<float> keys_ = GenerateNormalValues(kRowCount * head_size_, 2);
  std::vector<float> values_ = GenerateNormalValues(kRowCount * head_size_, 3);
  std::vector<float> biases_ = std::vector<float>(kRowCount);
};

constexpr double kTolerance = 0.03;

TEST_P(AttentionTest, MatchesDoublePrecision) {
  EXPECT_LT(ComputeRelativeError(Attend(), AttendExactly()), kTolerance);
}

TEST_P(AttentionTest, KeepsSmallProbabilitiesBesideSinkWithZeroValue) {
  for (const int row : {70, kFirstPosition}) {
    biases_[row] = 9;
    ScaleValueRow(row, 0);
  }
  EXPECT_LT(ComputeRelativeError(Attend(), AttendExactly()), kTolerance);
}

TEST_P(AttentionTest, HandlesLogitsBeyondTheFloatExponentRange) {
  for (int row = 0; row < kRowCount; ++row) {
    biases_[row] = -1000 - 60 * static_cast<float>(std::abs(row / kKvBlockRowCount - 5));
  }
  EXPECT_LT(ComputeRelativeError(Attend(), AttendExactly()), kTolerance);
}

TEST_P(AttentionTest, HandlesValueScalesOfManyMagnitudes) {
  for (int row = 0; row < kRowCount; ++row) ScaleValueRow(row, std::ldexp(1.0F, row % 23 - 11));
  EXPECT_LT(ComputeRelativeError(Attend(), AttendExactly()), kTolerance);
}

TEST_P(AttentionTest, DecodingBeforeLaterRowsExistEqualsPrefill) {
  for (int row = kFirstPosition; row < kRowCount; ++row) ScaleValueRow(row, row % 5 ? 1 : 1e-6F);
  const std::vector<float> expected = Attend();
  for (const int thread_count : {1, 3}) {
    ThreadPool pool(thread_count);
    const std::vector<float> actual = ComputeOnEveryInstructionSet([&] {
      std::vector<float> output = expected;
      for (int token = 0; token < kTokenCount; token += 6) {
        const OwnedKvBlocks blocks = BuildBlocks(kFirstPosition + token + 1);
        AttentionState state = StartTokens(blocks, token, 1);
        const AttentionFold fold{&state, blocks.GetBlocksBefore(kLastBlock)};
        FoldInParallel(pool, {&fold, 1});
        state.Finish({&output[token * width_], 1, width_});
      }
      return output;
    });
    EXPECT_EQ(GetBitPatterns(actual), GetBitPatterns(expected)) << thread_count << " threads";
  }
}

TEST_P(AttentionTest, LargeDecodeStepChangesNoBitAndKeepsOneBoundedBuffer) {
  const auto read_allocated_bytes = [] {
    const auto statistics = mallinfo2();
    return static_cast<int64_t>(statistics.uordblks + statistics.hblkhd);
  };
  const OwnedKvBlocks blocks = BuildBlocks();
  const std::vector<float> expected = Attend();
  const int session_count = (40 << 20) / (kLastBlock * width_ * static_cast<int>(sizeof(float)));
  ThreadPool pool(3);
  const int64_t initial_byte_count = read_allocated_bytes();
  {
    std::vector<AttentionState> states(session_count);
    std::vector<AttentionFold> folds;
    for (AttentionState& state : states) {
      state = StartTokens(blocks, 0, 1);
      folds.push_back({&state, blocks.GetBlocksBefore(kLastBlock)});
    }
    FoldInParallel(pool, folds);
    std::vector<float> actual = expected;
    for (const AttentionState& state : states) {
      state.Finish({actual.data(), 1, width_});
      ASSERT_TRUE(std::equal(actual.begin(), actual.begin() + width_, expected.begin()));
    }
  }
  EXPECT_LT(read_allocated_bytes() - initial_byte_count, 20 << 20);
}

TEST_P(AttentionTest, SplitsOfTokensAndBlocksAndUnusedBlocksChangeNoBit) {
  const OwnedKvBlocks blocks = BuildBlocks();
  const OwnedKvBlocks unused = BuildBlocks(1);
  unused.GetBlock(0).Clear();
  const std::span<const KvBlock> earlier = blocks.GetBlocksBefore(kLastBlock);
  ThreadPool pool(5);
  std::vector<float> actual(queries_.size());
  for (int first_token = 0, count = 1; first_token < kTokenCount; first_token += count++) {
    count = std::min(count, kTokenCount - first_token);
    AttentionState state = StartTokens(blocks, first_token, count);
    for (const auto part : {earlier.first(count), unused.GetBlocksBefore(1), earlier.first(0),
                            earlier.subspan(count)}) {
      const AttentionFold fold{&state, part};
      FoldInParallel(pool, {&fold, 1});
    }
    state.Finish({&actual[first_token * width_], count, width_});
  }
  EXPECT_EQ(GetBitPatterns(actual), GetBitPatterns(Attend()));
}

TEST_P(AttentionTest, LoadedBlocksChangeNoBitAndReportTheirSourcesChecksum) {
  constexpr int kStoredCount = 3;
  const OwnedKvBlocks blocks = BuildBlocks();
  const std::span<const KvBlock> earlier = blocks.GetBlocksBefore(kLastBlock);
  CopyingLoader loader;
  loader.source = earlier.subspan(kStoredCount);
  loader.byte_count = KvBlock::GetByteCount(head_size_);
  const std::vector<float> expected = Attend();
  ThreadPool pool(4);
  for (loader.corrupt_index = -1; loader.corrupt_index < std::ssize(loader.source);
       ++loader.corrupt_index) {
    const int token_count = loader.corrupt_index % 4 == 0 ? kTokenCount : 1;
    AttentionState state = StartTokens(blocks, 0, token_count);
    const AttentionFold fold{&state,
                             {earlier.first(kStoredCount), loader, 0, kLastBlock - kStoredCount}};
    FoldInParallel(pool, {&fold, 1});
    std::vector<float> actual = expected;
    state.Finish({actual.data(), token_count, width_});
    EXPECT_EQ(GetBitPatterns(actual), GetBitPatterns(expected));
    EXPECT_EQ(state.WereBlocksIntact(), loader.corrupt_index < 0);
  }
}

TEST_P(AttentionTest, WritingAWholeBlockEqualsWritingItsUsedRows) {
  const OwnedKvBlocks blocks = BuildBlocks();
  QuantizedKvRows rows;
  blocks.GetBlock(0).ReadQuantizedRows(rows);
  rows[1].value_scale = 0;
  const KvBlock& expected = blocks.GetBlock(1);
  const KvBlock& actual = blocks.GetBlock(2);
  expected.Clear();
  KvRowViews views;
  for (int row = 0; row < kKvBlockRowCount; ++row) {
    views.MarkRowUnused(row);
    if (row % 7 == 3) continue;
    views.key_codes[row] = rows[row].key_codes;
    views.value_codes[row] = rows[row].value_codes;
    views.key_scales[row] = rows[row].key_scale;
    views.value_scales[row] = rows[row].value_scale;
    views.logit_biases[row] = 0.1F * static_cast<float>(row);
    expected.WriteQuantizedRow(row, rows[row], views.logit_biases[row]);
  }
  ComputeOnEveryInstructionSet([&] {
    actual.Clear();
    actual.WriteQuantizedRows(views);
    EXPECT_EQ(std::memcmp(actual.GetData(), expected.GetData(), KvBlock::GetByteCount(head_size_)),
              0);
    return std::vector<float>();
  });
}

TEST_P(AttentionTest, SkipsNegligibleBlocksWithoutReadingTheirValues) {
  std::fill_n(biases_.begin(), kKvBlockRowCount, -14.0F);
  const std::vector<float> expected = Attend();
  for (int row = 0; row < kKvBlockRowCount; ++row) ScaleValueRow(row, -1);
  EXPECT_EQ(GetBitPatterns(Attend()), GetBitPatterns(expected));
}

TEST_P(AttentionTest, CopyingQuantizedRowsReproducesTheBlock) {
  std::ranges::fill(biases_, 0.0F);
  const OwnedKvBlocks source = BuildBlocks();
  std::vector<float> key(head_size_);
  std::vector<float> value(head_size_);
  for (int row = 0; row < kKvBlockRowCount; ++row) {
    source.GetBlock(1).WriteQuantizedRow(row, source.GetBlock(0).ReadQuantizedRow(row));
    source.GetBlock(1).ReadRow(row, key, value);
    EXPECT_THAT(key, testing::Pointwise(testing::FloatNear(0.015F),
                                        std::span(&keys_[row * head_size_], head_size_)));
    EXPECT_THAT(value, testing::Pointwise(testing::FloatNear(0.015F),
                                          std::span(&values_[row * head_size_], head_size_)));
  }
  EXPECT_EQ(std::memcmp(source.GetBlock(0).GetData(), source.GetBlock(1).GetData(),
                        KvBlock::GetByteCount(head_size_)),
            0);
}

// Each earlier row is negligible beside the newest row, but together they are not.
TEST(AttentionSkippingTest, BoundsTheTotalThatAQuerySkips) {
  constexpr int kHeadSize = 64;
  constexpr int kBlockCount = 500;
  constexpr int kEarlierRowCount = kBlockCount * kKvBlockRowCount;
  const std::vector<float> keys((kEarlierRowCount + 1) * kHeadSize);
  std::vector<float> values(keys.size(), 1);
  std::fill_n(values.rbegin(), kHeadSize, -1.0F);
  for (const float earlier_weight : {0.1F, 0.5F, 1.0F, 2.0F, 10.0F}) {
    std::vector<float> biases(kEarlierRowCount, std::log(earlier_weight / kEarlierRowCount));
    biases.push_back(0);
    const OwnedKvBlocks blocks({keys.data(), kEarlierRowCount + 1, kHeadSize},
                               {values.data(), kEarlierRowCount + 1, kHeadSize}, biases);
    const float output = ComputeOnEveryInstructionSet([&] {
      AttentionState state;
      state.Start({keys.data(), 1, kHeadSize}, kHeadSize, 1);
      state.FoldCausal(blocks.GetBlock(kBlockCount), 0);
      state.Fold(blocks.GetBlocksBefore(kBlockCount));
      std::vector<float> row(kHeadSize);
      state.Finish({row.data(), 1, kHeadSize});
      return row;
    })[0];
    const float folded_weight = (1 + output) / (1 - output);
    EXPECT_LE(earlier_weight - folded_weight, (1 + folded_weight) / 8 + 0.005) << earlier_weight;
  }
}

INSTANTIATE_TEST_SUITE_P(Shapes, AttentionTest,
                         testing::Values(AttentionCase{64, 4}, AttentionCase{64, 3},
                                         AttentionCase{128, 7}, AttentionCase{128, 1},
                                         AttentionCase{256, 2}, AttentionCase{512, 1}),
                         [](const testing::TestParamInfo<AttentionCase>& info) {
                           return "Head" + std::to_string(info.param.head_size) + "Group" +
                                  std::to_string(info.param.group_size);
                         });

}  // namespace
}  // namespace seqsplit
