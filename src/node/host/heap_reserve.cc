#include "node/host/heap_reserve.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <condition_variable>
#include <mutex>
#include <utility>
#include <vector>

#include "node/host/heap_trimmer.h"

namespace seqsplit {
namespace {

using std::chrono::steady_clock;

// Chunks of a 12,000-token prompt take up to about half the bytes of its int8 keys and values.
constexpr int64_t kReservedTokenCount = 6000;
constexpr int64_t kBudgetDivisor = 8;
// The size of a small chunk, so that these allocations find the same free blocks.
constexpr size_t kBlockBytes = 128 << 10;
constexpr int kMaxMmapThresholdBytes = 32 << 20;
constexpr std::chrono::milliseconds kPollInterval(100);
// Standby copies and trims also use up the reserve.
constexpr std::chrono::seconds kMaxRefillInterval(5);

// Returns the addresses of the next allocations, after freeing them again.
std::vector<uintptr_t> ListNextBlocks(size_t block_count) {
  std::vector<uintptr_t> addresses;
  addresses.reserve(block_count);
  std::vector<std::unique_ptr<char[]>> blocks(block_count);
  for (auto& block : blocks) {
    block = std::make_unique_for_overwrite<char[]>(kBlockBytes);
    addresses.push_back(reinterpret_cast<uintptr_t>(block.get()));
  }
  return addresses;
}

}  // namespace

int64_t ComputeHeapReserveBytes(const ModelShape& shape, int64_t budget_bytes) {
  int64_t row_bytes = 0;
  for (int layer = 0; layer < shape.layer_count; ++layer) row_bytes += 2 * shape.GetKvSize(layer);
  return std::min(kReservedTokenCount * row_bytes, budget_bytes / kBudgetDivisor);
}

bool PrefaultHeap(int64_t byte_count, const std::function<bool()>& should_stop) {
  // Chunks then come from the heap, and only HeapTrimmer shrinks it.
  mallopt(M_MMAP_THRESHOLD, kMaxMmapThresholdBytes);
  mallopt(M_TRIM_THRESHOLD, INT_MAX);
  const uintptr_t page_bytes = sysconf(_SC_PAGESIZE);
  for (const uintptr_t address : ListNextBlocks(byte_count / kBlockBytes)) {
    if (should_stop()) return false;
    // This changes no byte, so it is safe even if another thread has allocated the block since.
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    madvise(reinterpret_cast<void*>(address - address % page_bytes),
            kBlockBytes + address % page_bytes, MADV_POPULATE_WRITE);
  }
  return true;
}

std::jthread StartHeapReserve(int64_t byte_count, std::function<bool()> is_in_prefill) {
  return std::jthread(
      [byte_count, is_in_prefill = std::move(is_in_prefill)](const std::stop_token& stop) {
        const auto should_stop = [&] {
          return stop.stop_requested() || is_in_prefill() || IsBudgetResident();
        };
        std::mutex mutex;
        std::unique_lock lock(mutex);
        std::condition_variable_any never_notified;
        steady_clock::time_point refill_time;
        while (!stop.stop_requested()) {
          if (is_in_prefill()) {
            refill_time = {};
          } else if (steady_clock::now() >= refill_time && !should_stop() &&
                     PrefaultHeap(byte_count, should_stop)) {
            refill_time = steady_clock::now() + kMaxRefillInterval;
          }
          never_notified.wait_for(lock, stop, kPollInterval, [&] { return stop.stop_requested(); });
        }
      });
}

}  // namespace seqsplit
