#pragma once

#include <chrono>
#include <cstdint>

namespace seqsplit {

inline int64_t GetUnixTimeMs() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

}  // namespace seqsplit
