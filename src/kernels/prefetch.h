#pragma once

#include <cstddef>
#include <span>

#include "kernels/aligned_buffer.h"

namespace seqsplit {

// Starts loading a cache line. `address` need not be valid.
[[gnu::always_inline]] inline void PrefetchLine(const void* address) {
  __builtin_prefetch(address);
  // Without a side effect, g++ 12 deletes a function or loop that only prefetches.
  asm volatile("");
}

[[gnu::always_inline]] inline void PrefetchValues(std::span<const float> values) {
  for (size_t index = 0; index < values.size(); index += kCacheLineByteCount / sizeof(float)) {
    PrefetchLine(&values[index]);
  }
}

}  // namespace seqsplit
