#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "kernels/kv_block.h"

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

  // Reads a key and a value for each of at most kKvBlockRowCount `rows`, adds their `offsets`,
  // rounds them to cache precision and advances `input`. Returns false if a scale is out of range.
  [[nodiscard]] bool DecodeRows(const char*& input, int head_size,
                                std::array<const float*, 2> offsets,
                                std::span<QuantizedKvRow> rows) const;

 private:
  // Standardised values in [-4, 4) are looked up in a grid of this many cells.
  static constexpr int kCellCount = 4096;
  static constexpr float kCellsPerUnit = 512;

  int bit_count_;
  std::array<float, 128> levels_{};  // As in LevelRows.
  std::array<uint8_t, kCellCount> cell_codes_{};
};

// Returns whether a received scale is small enough that attention over its row stays finite.
inline bool IsValidScale(float scale) { return scale >= 0 && scale < 1e12F; }

}  // namespace seqsplit
