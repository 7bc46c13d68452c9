#include "kernels/synthetic_data.h"

#include <algorithm>
#include <numbers>
#include <random>

#include "base/integer_math.h"

namespace seqsplit {

std::vector<float> GenerateNormalValues(size_t count, uint64_t seed) {
  // The standard fixes the generator's output but not that of its distributions.
  std::mt19937_64 generator(seed);
  std::vector<float> values(count);
  for (float& value : values) {
    const uint64_t bits = generator();
    int sum = 0;
    for (int shift = 0; shift < 64; shift += 16) sum += static_cast<int16_t>(bits >> shift);
    value = static_cast<float>(sum) * (std::numbers::sqrt3_v<float> / 65536);
  }
  return values;
}

OwnedPackedMatrix::OwnedPackedMatrix(ThreadPool& pool, MatrixView<const float> weights,
                                     WeightFormat format) {
  const PackedShape shape{weights.row_count, weights.column_count, format};
  bytes_.Reset(shape.GetByteCount());
  const auto read_row = [&](int output_index, std::span<float> row) {
    std::ranges::copy(weights.GetRow(output_index), row.begin());
  };
  matrix_ = PackMatrix(pool, shape, read_row, bytes_);
}

OwnedKvBlocks::OwnedKvBlocks(MatrixView<const float> keys, MatrixView<const float> values,
                             std::span<const float> logit_biases) {
  const int block_count = DivideRoundingUp(keys.row_count, kKvBlockRowCount);
  const size_t block_byte_count = KvBlock::GetByteCount(keys.column_count);
  bytes_.Reset(block_count * block_byte_count);
  for (int index = 0; index < block_count; ++index) {
    newest_first_.emplace_back(&bytes_[index * block_byte_count], keys.column_count).Clear();
  }
  for (int row = 0; row < keys.row_count; ++row) {
    GetBlock(row / kKvBlockRowCount)
        .WriteRow(row % kKvBlockRowCount, keys.GetRow(row), values.GetRow(row),
                  logit_biases.empty() ? 0 : logit_biases[row]);
  }
}

}  // namespace seqsplit
