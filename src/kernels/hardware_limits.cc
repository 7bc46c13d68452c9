#include "kernels/hardware_limits.h"

#include <algorithm>
#include <atomic>

#include "kernels/aligned_buffer.h"
#include "kernels/kernel_table.h"

namespace seqsplit {
namespace {

using Clock = std::chrono::steady_clock;

// Repeats run_step(), which returns an amount of work, on every thread. Returns work per second.
template <typename Step>
double MeasureRate(ThreadPool& pool, std::chrono::milliseconds duration, const Step& run_step) {
  std::atomic<int64_t> total_work = 0;
  const Clock::time_point start = Clock::now();
  pool.ParallelFor(pool.GetThreadCount(), [&](int /*index*/) {
    int64_t work = 0;
    do {
      work += run_step();
    } while (Clock::now() - start < duration);
    total_work += work;
  });
  return static_cast<double>(total_work) /
         std::chrono::duration<double>(Clock::now() - start).count();
}

}  // namespace

double MeasureInt8Peak(ThreadPool& pool, std::chrono::milliseconds duration) {
  constexpr int kIterationCount = 1 << 15;
  const KernelTable& kernels = GetKernelTable();
  return MeasureRate(pool, duration, [&] { return 2 * kernels.run_peak_loop(kIterationCount); });
}

double MeasureMemoryBandwidth(ThreadPool& pool, std::chrono::milliseconds duration) {
  constexpr int kChunkCount = 128;
  constexpr size_t kChunkWordCount = (size_t{2} << 20) / sizeof(int32_t);
  AlignedBuffer<int32_t> words(kChunkCount * kChunkWordCount);
  const auto get_chunk = [&](int index) {
    return std::span(words).subspan(index % kChunkCount * kChunkWordCount, kChunkWordCount);
  };
  pool.ParallelFor(kChunkCount, [&](int index) { std::ranges::fill(get_chunk(index), index); });
  const KernelTable& kernels = GetKernelTable();
  std::atomic<int> next_chunk = 0;
  return MeasureRate(pool, duration, [&] {
    kernels.read_memory(get_chunk(next_chunk++));
    return static_cast<int64_t>(kChunkWordCount * sizeof(int32_t));
  });
}

}  // namespace seqsplit
