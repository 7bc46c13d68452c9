#pragma once

// What Linux reports about this machine and about the limits of this process's control group.

#include <cstdint>
#include <string>

namespace seqsplit {

// Returns an ID that all processes of this host share.
std::string ReadMachineId();

// Returns the physical memory, or the control group's limit if that is lower.
int64_t ReadMemoryLimitBytes();

// Returns how many processors' time the control group may use; infinity without a quota.
double ReadProcessorQuota();

}  // namespace seqsplit
