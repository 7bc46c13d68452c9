#include "node/heap_trimmer.h"

#include <malloc.h>
#include <unistd.h>

#include <fstream>

#include "engine/slab_memory.h"

namespace seqsplit {
namespace {

// Per-thread scratch memory and network buffers, which no job reserves.
constexpr int64_t kUnreservedBufferBytes = int64_t{256} << 20;
constexpr int64_t kMinTrimBytes = int64_t{64} << 20;
constexpr std::chrono::minutes kIdleTimeout(1);
constexpr std::chrono::seconds kMeasurementInterval(30);

int64_t ReadAllocatedBytes() {
  const auto statistics = mallinfo2();
  return static_cast<int64_t>(statistics.uordblks + statistics.hblkhd) + CountAllocatedSlabBytes();
}

}  // namespace

void UseSingleHeap() { mallopt(M_ARENA_MAX, 1); }

void TrimHeap() {
  UnmapFreeSlabMemory();
  malloc_trim(0);
}

int64_t ReadResidentBytes() {
  int64_t total_page_count = 0;
  int64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
  return resident_page_count * sysconf(_SC_PAGESIZE);
}

HeapTrimmer::HeapTrimmer(int64_t budget_bytes, int64_t reserve_bytes)
    : resident_limit_bytes_(ReadResidentBytes() + budget_bytes + kUnreservedBufferBytes),
      min_trim_bytes_(reserve_bytes + kMinTrimBytes),
      allocated_bytes_(ReadAllocatedBytes()) {}

void HeapTrimmer::TrimIfDue(bool is_idle, Clock::time_point now) {
  if (!is_idle) last_busy_time_ = now;
  // Unlike a trim of the heap, this blocks no allocation, and it often suffices.
  if (ReadResidentBytes() > resident_limit_bytes_) UnmapFreeSlabMemory();
  const int64_t resident_bytes = ReadResidentBytes();
  const bool is_above_budget = resident_bytes > resident_limit_bytes_;
  if (!is_above_budget && !is_idle) return;
  const bool is_growing =
      is_above_budget && resident_bytes >= measured_resident_bytes_ + kMinTrimBytes;
  if (!is_growing && now < next_measurement_time_) return;
  next_measurement_time_ = now + kMeasurementInterval;
  measured_resident_bytes_ = resident_bytes;
  allocated_bytes_ = ReadAllocatedBytes();

  if (!is_above_budget && now - last_busy_time_ < kIdleTimeout) return;
  const int64_t min_trim_bytes = is_above_budget ? kMinTrimBytes : min_trim_bytes_;
  if (resident_bytes - allocated_bytes_ < untrimmable_bytes_ + min_trim_bytes) return;
  TrimHeap();
  measured_resident_bytes_ = ReadResidentBytes();
  untrimmable_bytes_ = measured_resident_bytes_ - allocated_bytes_;
}

}  // namespace seqsplit
