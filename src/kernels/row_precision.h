#pragma once

#include <cstdint>

namespace seqsplit {

// The arithmetic of one input row of a linear layer, with activation codes a and weight codes w.
enum class RowPrecision : uint8_t {
  // a is in [-127, 127], and an output's integer is sum(a * w).
  kEightBits,
  // a is in [-64, 64], and an output's integer is 2 * sum(a * (w >> 1)) + (sum(a) >> 1). The last
  // term replaces each dropped bit by its mean.
  kSevenBits,
};

}  // namespace seqsplit
