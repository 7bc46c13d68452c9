#pragma once

// The checksum of data that stays in memory for long: the sum of its 32-bit words, modulo 2^32. It
// detects every change within one word, and takes one vector addition for each load. Weight panels,
// KV blocks and encoded blocks each store a word that makes their sum 0.

#include <cstddef>
#include <cstdint>
#include <span>

namespace seqsplit {

// `byte_count` is a multiple of 4. `data` needs no alignment.
uint32_t SumWords(const void* data, size_t byte_count);

inline uint32_t SumWords(std::span<const float> values) {
  return SumWords(values.data(), values.size_bytes());
}

}  // namespace seqsplit
