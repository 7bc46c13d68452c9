#pragma once

#include <chrono>
#include <cstdint>

namespace seqsplit {

// Returns the Unix time in milliseconds. The cluster core gets it as an input instead.
inline int64_t ReadWallClockMs() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

}  // namespace seqsplit
