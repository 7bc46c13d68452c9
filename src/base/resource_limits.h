#pragma once

// The limits of this process's control groups, of version 1 or 2.

#include <cstdint>
#include <string>

namespace seqsplit {

struct MemoryLimit {
  int64_t byte_count = 0;
  std::string pool_id;  // Equal for the processes whose memory counts against this limit together.

  bool operator==(const MemoryLimit&) const = default;
};

// Returns the physical memory, or the limit of the control group or container if that is lower.
MemoryLimit ReadMemoryLimit();
inline int64_t ReadMemoryLimitBytes() { return ReadMemoryLimit().byte_count; }

// Returns how many processors' time the control group may use; infinity without a quota.
double ReadProcessorQuota();

// Returns how many processors this process may run on, or its quota, rounded up, if that is lower.
int CountAvailableProcessors();

}  // namespace seqsplit
