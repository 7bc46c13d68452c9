#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace seqsplit {

// Quantises rows of roughly normal values to Lloyd-Max levels, with one bfloat16 scale a row. A row
// of `size` values, a multiple of 64, takes 2 + size * bit_count / 8 bytes. Immutable.
class GaussianQuantizer {
 public:
  // `bit_count` is 2 to 7.
  static const GaussianQuantizer& Get(int bit_count);

  explicit GaussianQuantizer(int bit_count);

  // Writes the encoding of `values` and advances `output`.
  void EncodeRow(std::span<const float> values, char*& output) const;

  // Returns them as LevelRows has them.
  std::span<const float, 128> GetLevels() const { return levels_; }

 private:
  // Standardised values in [-4, 4) are looked up in a grid of this many cells.
  static constexpr int kCellCount = 4096;
  static constexpr float kCellsPerUnit = 512;

  int bit_count_;
  std::array<float, 128> levels_{};
  std::array<uint8_t, kCellCount> cell_codes_{};
};

}  // namespace seqsplit
