#include "node/host/heap_trimmer.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <memory>
#include <vector>

#include "engine/slab_memory.h"

namespace seqsplit {
namespace {

// Per-thread scratch memory and network buffers, which no job reserves.
constexpr int64_t kUnreservedBufferBytes = int64_t{256} << 20;
constexpr int64_t kMinTrimBytes = int64_t{64} << 20;
constexpr size_t kReleasedBlockBytes = size_t{1} << 20;
constexpr std::chrono::minutes kIdleTimeout(1);
constexpr std::chrono::seconds kMeasurementInterval(30);
constexpr std::chrono::seconds kExcessMeasurementInterval(2);

std::atomic<bool> is_budget_resident = false;

// Beyond the budget, a new cache replaces evicted spans, whose pages are free in the heap.
void SetNonresidentBudgetBytes(int64_t byte_count) {
  LimitNewSlabMappings(byte_count);
  is_budget_resident = byte_count <= 0;
}

int64_t ReadAllocatedBytes() {
  const auto statistics = mallinfo2();
  return static_cast<int64_t>(statistics.uordblks + statistics.hblkhd) + CountAllocatedSlabBytes();
}

// malloc_trim releases pages under the heap's lock, for which the event loop then waits. A block
// that this thread has allocated can be released without that lock.
void ReleaseFreeBlocks(int64_t target_resident_bytes) {
  const size_t page_bytes = sysconf(_SC_PAGESIZE);
  std::vector<std::unique_ptr<char[]>> blocks(mallinfo2().fordblks / kReleasedBlockBytes);
  for (auto& block : blocks) {
    if (ReadResidentBytes() <= target_resident_bytes) return;
    block = std::make_unique_for_overwrite<char[]>(kReleasedBlockBytes);
    const size_t offset = page_bytes - reinterpret_cast<uintptr_t>(block.get()) % page_bytes;
    madvise(block.get() + offset, kReleasedBlockBytes - page_bytes, MADV_DONTNEED);
  }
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

bool IsBudgetResident() { return is_budget_resident; }

HeapTrimmer::HeapTrimmer(int64_t budget_bytes, int64_t reserve_bytes)
    : resident_limit_bytes_(ReadResidentBytes() + budget_bytes + kUnreservedBufferBytes),
      min_trim_bytes_(reserve_bytes + kMinTrimBytes),
      allocated_bytes_(ReadAllocatedBytes()) {}

HeapTrimmer::~HeapTrimmer() { SetNonresidentBudgetBytes(INT64_MAX); }

void HeapTrimmer::TrimIfDue(bool is_idle, Clock::time_point now) {
  if (!is_idle) last_busy_time_ = now;
  // Only the excess is released, because the next session would have to fault the rest in again.
  const int64_t target_bytes = resident_limit_bytes_ - kUnreservedBufferBytes / 2;
  if (ReadResidentBytes() > resident_limit_bytes_)
    UnmapFreeSlabMemory(ReadResidentBytes() - target_bytes);
  const int64_t resident_bytes = ReadResidentBytes();
  SetNonresidentBudgetBytes(resident_limit_bytes_ - kUnreservedBufferBytes - resident_bytes);
  const bool is_above_budget = resident_bytes > resident_limit_bytes_;
  if (!is_above_budget && !is_idle) return;
  const bool is_growing =
      is_above_budget && resident_bytes >= measured_resident_bytes_ + kMinTrimBytes;
  if (!is_growing && now < next_measurement_time_) return;
  next_measurement_time_ =
      now + (is_above_budget ? kExcessMeasurementInterval : kMeasurementInterval);
  measured_resident_bytes_ = resident_bytes;
  allocated_bytes_ = ReadAllocatedBytes();

  if (!is_above_budget && now - last_busy_time_ < kIdleTimeout) return;
  const int64_t min_trim_bytes = is_above_budget ? kMinTrimBytes : min_trim_bytes_;
  if (resident_bytes - allocated_bytes_ < untrimmable_bytes_ + min_trim_bytes) return;
  ReleaseFreeBlocks(is_above_budget ? target_bytes : 0);
  measured_resident_bytes_ = ReadResidentBytes();
  if (is_above_budget && measured_resident_bytes_ <= resident_limit_bytes_) return;
  TrimHeap();
  measured_resident_bytes_ = ReadResidentBytes();
  // Other threads allocate and free during the trim, and an overestimate would prevent later trims.
  untrimmable_bytes_ = measured_resident_bytes_ - std::max(allocated_bytes_, ReadAllocatedBytes());
}

}  // namespace seqsplit
