#pragma once

#include <concepts>

namespace seqsplit {

// Requires dividend >= 0 and divisor > 0.
constexpr auto DivideRoundingUp(std::integral auto dividend, std::integral auto divisor) {
  return (dividend + divisor - 1) / divisor;
}

constexpr auto RoundUpToMultiple(std::integral auto value, std::integral auto factor) {
  return DivideRoundingUp(value, factor) * factor;
}

}  // namespace seqsplit
