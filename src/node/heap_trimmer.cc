#include "node/heap_trimmer.h"

#include <malloc.h>
#include <unistd.h>

#include <fstream>

namespace seqsplit {
namespace {

// Per-thread scratch memory and network buffers, which no job reserves.
constexpr int64_t kUnreservedBufferBytes = int64_t{256} << 20;
constexpr int64_t kMinTrimBytes = int64_t{64} << 20;
constexpr std::chrono::minutes kIdleTimeout(1);

}  // namespace

void UseSingleHeap() { mallopt(M_ARENA_MAX, 1); }

void TrimHeap() { malloc_trim(0); }

int64_t ReadResidentBytes() {
  int64_t total_page_count = 0;
  int64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
  return resident_page_count * sysconf(_SC_PAGESIZE);
}

int64_t ReadAllocatedBytes() {
  const auto statistics = mallinfo2();
  return static_cast<int64_t>(statistics.uordblks + statistics.hblkhd);
}

HeapTrimmer::HeapTrimmer(int64_t budget_bytes, int64_t reserve_bytes)
    : resident_limit_bytes_(ReadResidentBytes() + budget_bytes + kUnreservedBufferBytes),
      min_trim_bytes_(reserve_bytes + kMinTrimBytes) {}

void HeapTrimmer::TrimIfDue(bool is_idle, Clock::time_point now) {
  if (!is_idle) last_busy_time_ = now;
  const int64_t resident_bytes = ReadResidentBytes();
  if (resident_bytes <= resident_limit_bytes_ && now - last_busy_time_ < kIdleTimeout) return;
  if (resident_bytes - ReadAllocatedBytes() < untrimmable_bytes_ + min_trim_bytes_) return;
  TrimHeap();
  untrimmable_bytes_ = ReadResidentBytes() - ReadAllocatedBytes();
}

}  // namespace seqsplit
