#include "engine/gaussian_quantizer.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>
#include <vector>

#include "kernels/kv_block.h"
#include "kernels/portable_math.h"

namespace seqsplit {
namespace {

constexpr int kMinBitCount = 2;
constexpr int kMaxBitCount = 7;
constexpr int kLloydIterationCount = 30;

// Eight codes fill `bit_count` whole bytes.
constexpr int kGroupSize = 8;

// Sums in kGroupSize lanes, which fixes the order and lets the compiler vectorise.
float ComputeDotProduct(const float* left, const float* right, size_t size) {
  std::array<float, kGroupSize> sums{};
  for (size_t group = 0; group < size; group += kGroupSize) {
    for (int lane = 0; lane < kGroupSize; ++lane)
      sums[lane] += left[group + lane] * right[group + lane];
  }
  return std::accumulate(sums.begin(), sums.end(), 0.0F);
}

uint16_t RoundToBfloat16(float value) { return (std::bit_cast<uint32_t>(value) + 0x8000) >> 16; }

}  // namespace

const GaussianQuantizer& GaussianQuantizer::Get(int bit_count) {
  static const std::vector<GaussianQuantizer> quantizers = [] {
    std::vector<GaussianQuantizer> result;
    for (int bits = kMinBitCount; bits <= kMaxBitCount; ++bits) result.emplace_back(bits);
    return result;
  }();
  return quantizers[bit_count - kMinBitCount];
}

GaussianQuantizer::GaussianQuantizer(int bit_count) : bit_count_(bit_count) {
  const int level_count = 1 << bit_count;
  std::vector<double> centers(kCellCount);
  std::vector<double> level_densities(kCellCount);  // The cube root of the normal density.
  for (int cell = 0; cell < kCellCount; ++cell) {
    centers[cell] = (cell + 0.5 - kCellCount / 2.0) / kCellsPerUnit;
    level_densities[cell] = ComputeExp(-centers[cell] * centers[cell] / 6);
  }
  // Lloyd's algorithm starts from the asymptotically optimal partition.
  const double total = std::accumulate(level_densities.begin(), level_densities.end(), 0.0);
  double cumulative = 0;
  for (int cell = 0; cell < kCellCount; ++cell) {
    cell_codes_[cell] = static_cast<uint8_t>(level_count * cumulative / total);
    cumulative += level_densities[cell];
  }
  for (int iteration = 0; iteration < kLloydIterationCount; ++iteration) {
    std::vector<double> masses(level_count);
    std::vector<double> moments(level_count);
    for (int cell = 0; cell < kCellCount; ++cell) {
      const double mass = level_densities[cell] * level_densities[cell] * level_densities[cell];
      masses[cell_codes_[cell]] += mass;
      moments[cell_codes_[cell]] += mass * centers[cell];
    }
    for (int code = 0; code < level_count; ++code) levels_[code] = moments[code] / masses[code];
    for (int cell = 0, code = 0; cell < kCellCount; ++cell) {
      if (code + 1 < level_count && 2 * centers[cell] > levels_[code] + levels_[code + 1]) ++code;
      cell_codes_[cell] = code;
    }
  }
  for (size_t code = level_count; code < levels_.size(); ++code)
    levels_[code] = levels_[code % level_count];
}

void GaussianQuantizer::EncodeRow(std::span<const float> values, char*& output) const {
  const size_t size = values.size();
  const float deviation = std::sqrt(ComputeDotProduct(values.data(), values.data(), size) / size);
  const float cells_per_value = deviation > 0 ? kCellsPerUnit / deviation : 0;
  std::array<int32_t, kMaxHeadSize> cells;
  for (size_t index = 0; index < size; ++index) {
    const float cell = values[index] * cells_per_value + kCellCount / 2.0F;
    cells[index] = static_cast<int32_t>(std::min(std::max(0.0F, cell), kCellCount - 1.0F));
  }

  // Each group is stored with a whole word, whose surplus bytes the next group overwrites.
  std::array<char, kMaxHeadSize> packed;
  std::array<float, kMaxHeadSize> levels;
  size_t packed_size = 0;
  for (size_t group = 0; group < size; group += kGroupSize, packed_size += bit_count_) {
    uint64_t codes = 0;
#pragma GCC unroll 8
    for (int lane = kGroupSize - 1; lane >= 0; --lane) {
      const uint8_t code = cell_codes_[cells[group + lane]];
      levels[group + lane] = levels_[code];
      codes = codes << bit_count_ | code;
    }
    std::memcpy(&packed[packed_size], &codes, sizeof(codes));
  }

  // This scale makes the error orthogonal to the row. The least-squares scale would shrink the row,
  // and so the largest attention logits (journal/summary-compression.md).
  const float projection = ComputeDotProduct(values.data(), levels.data(), size);
  const float fitted_scale = projection > 0 ? deviation * deviation * size / projection : 0;
  const uint16_t scale_bits = RoundToBfloat16(fitted_scale);
  std::memcpy(output, &scale_bits, sizeof(scale_bits));
  output = std::copy_n(packed.data(), packed_size, output + sizeof(scale_bits));
}

}  // namespace seqsplit
