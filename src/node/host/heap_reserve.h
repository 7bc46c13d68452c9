#pragma once

// Keeps free heap memory resident, so that a prefill's chunks cause no page faults on the event
// loop. journal/first-token-path.md has the measurements.

#include <cstdint>
#include <functional>
#include <thread>

#include "plan/model_shape.h"

namespace seqsplit {

// Returns about what a node receives and produces for one long prompt, within `budget_bytes`.
int64_t ComputeHeapReserveBytes(const ModelShape& shape, int64_t budget_bytes);

// Makes the free memory that the next `byte_count` bytes of allocations will get resident. It holds
// none of that memory meanwhile. Returns false if `should_stop` ended it early. It has no effect
// before Linux 5.14, and helps other threads only after UseSingleHeap.
bool PrefaultHeap(int64_t byte_count, const std::function<bool()>& should_stop);

// Starts a thread that calls PrefaultHeap between prefills, unless IsBudgetResident().
// `is_in_prefill` runs on that thread.
std::jthread StartHeapReserve(int64_t byte_count, std::function<bool()> is_in_prefill);

}  // namespace seqsplit
