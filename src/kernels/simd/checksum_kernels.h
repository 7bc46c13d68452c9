#pragma once

// The sum of kernels/checksum.h.

#include "kernels/simd/vector_math.h"

namespace seqsplit {
namespace {

class WordSum {
 public:
  // `byte_count` is a multiple of 4.
  SEQSPLIT_INLINE void AddWords(const void* data, size_t byte_count) {
    constexpr int kChainCount = 4;
    const auto* next = static_cast<const std::byte*>(data);
    Words sums[kChainCount] = {lanes_};
    for (; byte_count >= sizeof(sums); byte_count -= sizeof(sums)) {
      SEQSPLIT_UNROLL for (Words& sum : sums) {
        sum += Load<Words>(next);
        next += sizeof(Words);
      }
    }
    lanes_ = (sums[0] + sums[1]) + (sums[2] + sums[3]);
    for (size_t offset = 0; offset < byte_count; offset += sizeof(uint32_t)) {
      remainder_ += Load<uint32_t>(next + offset);
    }
  }

  SEQSPLIT_INLINE void AddLanes(Words words) { lanes_ += words; }

  SEQSPLIT_INLINE uint32_t GetTotal() const {
    uint32_t total = remainder_;
    SEQSPLIT_UNROLL for (int lane = 0; lane < kLaneCount; ++lane) total += lanes_[lane];
    return total;
  }

 private:
  Words lanes_ = {};
  uint32_t remainder_ = 0;
};

inline uint32_t ComputeWordSum(const void* data, size_t byte_count) {
  WordSum sum;
  sum.AddWords(data, byte_count);
  return sum.GetTotal();
}

}  // namespace
}  // namespace seqsplit
