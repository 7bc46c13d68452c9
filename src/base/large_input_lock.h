#pragma once

#include <cstddef>
#include <mutex>

namespace seqsplit {

// Locks `mutex` if `byte_count` exceeds 256 KiB. It serializes a step whose temporary memory is a
// multiple of its input, so that the peak does not grow with the number of threads.
inline std::unique_lock<std::mutex> LockForLargeInput(std::mutex& mutex, size_t byte_count) {
  constexpr size_t kMaxSmallInputBytes = size_t{256} << 10;
  return byte_count > kMaxSmallInputBytes ? std::unique_lock(mutex)
                                          : std::unique_lock<std::mutex>();
}

}  // namespace seqsplit
