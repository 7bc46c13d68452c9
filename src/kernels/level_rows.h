#pragma once

#include <cstdint>
#include <span>

#include "kernels/kv_block.h"

namespace seqsplit {

// One segment of the wire encoding. It starts with its mean: a float scale and `head_size` int8
// codes for the key, and the same for the value. Each row follows as a bfloat16 scale and
// `head_size` indices for its key, and the same for its value. An index has `bit_count` bits, from
// the lowest bit up. Component i of a row's vector is mean[i] + scale * levels[index i].
struct LevelRows {
  // Both are of one key or one value.
  static constexpr int CountMeanBytes(int head_size) { return int{sizeof(float)} + head_size; }
  static constexpr int CountVectorBytes(int head_size, int bit_count) {
    return int{sizeof(uint16_t)} + head_size / 8 * bit_count;
  }

  int CountBytes() const {
    return 2 * (CountMeanBytes(head_size) + row_count * CountVectorBytes(head_size, bit_count));
  }

  const char* bytes;
  int row_count;  // 1 to kKvBlockRowCount.
  int bit_count;  // 2 to 7.
  int head_size;
  std::span<const float, 128> levels;  // They repeat after 2^bit_count.
  const char* next_bytes;  // CountBytes() bytes from here are prefetched, and need not exist.
};

// Receives one scale and `head_size` codes for each row, consecutively.
struct QuantizedVectors {
  float* scales;
  int8_t* codes;
};

// Both functions are thread-safe, and give the same bits on every machine.

// Writes the greatest magnitude of a component of each row's key, and then of each row's value.
void MeasureLevelRows(const LevelRows& input, float* magnitudes);

// Applies QuantizeRow to the key and the value of each row, given MeasureLevelRows's `magnitudes`.
void RequantizeLevelRows(const LevelRows& input, const float* magnitudes, QuantizedVectors keys,
                         QuantizedVectors values);

}  // namespace seqsplit
