#include "kernels/level_rows.h"

#include <gmock/gmock.h>

#include <random>

#include "kernels/row_operations.h"
#include "kernels/test_support.h"

namespace seqsplit {
namespace {

// A segment with random indices, and the rows that it represents.
class TestSegment {
 public:
  TestSegment(int head_size, int bit_count, int row_count)
      : head_size_(head_size), bit_count_(bit_count), row_count_(row_count) {}

  // Row r has the scale row_scales[r % size], which is a bfloat16 value.
  void Build(std::vector<float> levels, float mean_scale, const std::vector<float>& row_scales) {
    levels_ = std::move(levels);
    for (int index = 0; index < 128; ++index) levels_[index] = levels_[index % (1 << bit_count_)];
    std::vector<float> means;
    for (int side = 0; side < 2; ++side) {
      AppendBytes(mean_scale);
      for (int index = 0; index < head_size_; ++index) {
        const auto code = static_cast<int8_t>(index == 0 ? 127 : random_() % 255 - 127);
        AppendBytes(code);
        means.push_back(mean_scale * code);
      }
    }
    for (int vector = 0; vector < 2 * row_count_; ++vector) {
      AppendVector(std::span(means).subspan(vector % 2 * head_size_, head_size_),
                   row_scales[vector / 2 % row_scales.size()], expected_[vector % 2]);
    }
  }

  void ExpectResultOfQuantizeRow() const {
    std::vector<float> expected = expected_[0];
    expected.insert(expected.end(), expected_[1].begin(), expected_[1].end());
    EXPECT_EQ(GetBitPatterns(ComputeOnEveryInstructionSet([this] { return Requantize(); })),
              GetBitPatterns(expected))
        << row_count_ << " rows of " << head_size_ << " indices of " << bit_count_ << " bits";
  }

 private:
  template <typename Value>
  void AppendBytes(Value value) {
    const auto bytes = std::bit_cast<std::array<char, sizeof(value)>>(value);
    bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
  }

  void AppendVector(std::span<const float> mean, float scale, std::vector<float>& expected) {
    AppendBytes(static_cast<uint16_t>(std::bit_cast<uint32_t>(scale) >> 16));
    size_t position = 8 * bytes_.size();
    bytes_.resize(bytes_.size() + head_size_ / 8 * bit_count_);
    std::vector<float> values(head_size_);
    for (int index = 0; index < head_size_; ++index) {
      const unsigned level_index = index == 0 ? 0 : random_() % (1 << bit_count_);
      for (int bit = 0; bit < bit_count_; ++bit, ++position)
        bytes_[position / 8] |= (level_index >> bit & 1) << position % 8;
      values[index] = mean[index] + scale * levels_[level_index];
    }
    std::vector<int8_t> codes(head_size_);
    expected.push_back(QuantizeRow(values, codes));
    expected.insert(expected.end(), codes.begin(), codes.end());
  }

  // Returns the scale and the codes of each key, and then of each value.
  std::vector<float> Requantize() const {
    const LevelRows input = {
        bytes_.data(), row_count_, bit_count_, head_size_, std::span(levels_).first<128>(),
        bytes_.data()};
    EXPECT_EQ(input.CountBytes(), bytes_.size());
    std::vector<float> scales(2 * row_count_);
    std::vector<int8_t> codes(scales.size() * head_size_);
    std::vector<float> magnitudes(scales.size());
    MeasureLevelRows(input, magnitudes.data());
    RequantizeLevelRows(input, magnitudes.data(), {scales.data(), codes.data()},
                        {&scales[row_count_], &codes[row_count_ * head_size_]});
    std::vector<float> result;
    for (size_t vector = 0; vector < scales.size(); ++vector) {
      result.push_back(scales[vector]);
      std::copy_n(&codes[vector * head_size_], head_size_, std::back_inserter(result));
    }
    return result;
  }

  int head_size_;
  int bit_count_;
  int row_count_;
  std::mt19937 random_{1};
  std::vector<float> levels_;
  std::vector<char> bytes_;
  std::vector<float> expected_[2];
};

TEST(LevelRowsTest, EqualsQuantizeRowForEveryWidthAndSize) {
  for (int head_size = kMinHeadSize; head_size <= kMaxHeadSize; head_size *= 2) {
    for (int bit_count = 2; bit_count <= 7; ++bit_count) {
      for (const int row_count : {1, 19, kKvBlockRowCount}) {
        TestSegment segment(head_size, bit_count, row_count);
        segment.Build(GenerateNormalValues(128, 1), 0.013F, {0.3125F, 7.5F, 0, 0x1.8p-9F});
        segment.ExpectResultOfQuantizeRow();
      }
    }
  }
}

// Most rows have the greatest magnitude 127, so half of their components lie between two codes.
TEST(LevelRowsTest, RoundsTiesAsQuantizeRowDoes) {
  std::vector<float> levels = {0, 0.5F, -0.5F, 0};
  levels.resize(128);
  TestSegment segment(kMinHeadSize, 2, kKvBlockRowCount);
  segment.Build(levels, 1, {1});
  segment.ExpectResultOfQuantizeRow();
}

TEST(LevelRowsTest, TinyRowsBecomeZero) {
  TestSegment segment(kMinHeadSize, 3, 4);
  segment.Build(GenerateNormalValues(128, 1), 0, {0, 0x1p-110F, 0x1p-99F, 1});
  segment.ExpectResultOfQuantizeRow();
}

}  // namespace
}  // namespace seqsplit
