#pragma once

#include <array>
#include <span>

#include "kernels/kv_block.h"

namespace seqsplit {

// Vectors of `head_size` codes: each row's key, then its value. Component i of vector v is
// offsets[v % 2][i] + scales[v] * levels[code i].
struct LevelRows {
  const char* codes;  // Of the first vector. Each has `bit_count` bits, from the lowest bit up.
  int stride;         // In bytes, between vectors.
  int bit_count;      // 2 to 7.
  int head_size;
  std::span<const float, 128> levels;  // They repeat after 2^bit_count.
  const float* scales;
  std::array<const float*, 2> offsets;
};

// Applies QuantizeRow to each vector of the first rows.size() rows. Thread-safe; the bits are the
// same on every machine.
void RequantizeLevelRows(const LevelRows& input, std::span<QuantizedKvRow> rows);

}  // namespace seqsplit
