#pragma once

#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "cluster/types.h"

namespace seqsplit::simulator {

// SplitMix64. The standard distributions differ between libraries, so it does not use them.
class RandomStream {
 public:
  // Streams with different `keys` are independent.
  explicit RandomStream(std::initializer_list<uint64_t> keys) {
    for (const uint64_t key : keys) state_ = DrawBits() ^ key;
  }

  uint64_t DrawBits() {
    uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }
  int DrawInteger(int min, int max) { return min + static_cast<int>(DrawBits() % (max - min + 1)); }
  bool DrawPercent(int percent) { return DrawInteger(0, 99) < percent; }
  // Proportional, so that a small change of the bounds changes the result little.
  Duration DrawDuration(Duration min, Duration max) {
    const double fraction = static_cast<double>(DrawBits() >> 11) * 0x1p-53;
    return min + std::chrono::duration_cast<Duration>((max - min) * fraction);
  }
  template <typename Range>
  auto DrawElement(const Range& range) {
    return *std::next(range.begin(), DrawInteger(0, static_cast<int>(range.size()) - 1));
  }

 private:
  uint64_t state_ = 0;
};

}  // namespace seqsplit::simulator
