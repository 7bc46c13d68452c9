#pragma once

// Keeps resident memory near the allocated memory. journal/resident-memory.md has the measurements.

#include <chrono>
#include <cstdint>

namespace seqsplit {

// Makes all threads allocate from one heap, so that each reuses the pages that the others free.
// Call it before the process starts a thread.
void UseSingleHeap();

// Returns the heap's free pages and the freed KV slabs to the operating system.
void TrimHeap();

int64_t ReadResidentBytes();

// True if the process's HeapTrimmer last found its whole budget resident. Thread-safe.
bool IsBudgetResident();

// Releases the free pages by which the node exceeds its memory budget, and all of them after an
// idle minute. The others stay, because reusing them costs no page faults. While it exists, KV
// slabs beyond the budget come from the heap. Not thread-safe.
class HeapTrimmer {
 public:
  using Clock = std::chrono::steady_clock;

  // The memory that is resident now, such as the weights, does not count against `budget_bytes`.
  // `reserve_bytes` of free memory, as PrefaultHeap keeps, cause no trim within the budget.
  explicit HeapTrimmer(int64_t budget_bytes, int64_t reserve_bytes = 0);
  ~HeapTrimmer();

  // A trim blocks other threads' allocations only while it releases free blocks of under 1 MiB.
  void TrimIfDue(bool is_idle, Clock::time_point now);

  // Returns the bytes that were allocated and not freed at the latest measurement. Measuring walks
  // every free block under the heap's lock, so TrimIfDue does it only when the node is idle or
  // above its budget: every 30 s or 2 s respectively, and sooner if resident memory keeps growing
  // above the budget.
  int64_t GetAllocatedBytes() const { return allocated_bytes_; }

 private:
  const int64_t resident_limit_bytes_;
  const int64_t min_trim_bytes_;
  Clock::time_point last_busy_time_ = Clock::now();
  int64_t allocated_bytes_;
  Clock::time_point next_measurement_time_;
  int64_t measured_resident_bytes_ = 0;
  // The resident bytes that are not allocated and that the last trim did not release.
  int64_t untrimmable_bytes_ = 0;
};

}  // namespace seqsplit
