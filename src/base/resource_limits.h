#pragma once

// The limits of this process's control groups, of version 1 or 2.

#include <cstdint>

namespace seqsplit {

// Returns the physical memory, or the control group's limit if that is lower.
int64_t ReadMemoryLimitBytes();

// Returns how many processors' time the control group may use; infinity without a quota.
double ReadProcessorQuota();

}  // namespace seqsplit
