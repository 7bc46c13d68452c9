#include "kernels/seven_bit_kernels.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>

#include "kernels/kernel_table.h"
#include "kernels/synthetic_data.h"

namespace seqsplit {
namespace {

constexpr int kRowCount = 240;
constexpr int kInputCount = 2048;
constexpr int kSampleCount = 9;
// Shorter samples understate Winograd's product; see journal/seven-bit-products.md.
constexpr std::chrono::milliseconds kSampleDuration(5);

std::atomic<size_t> selected_kernel_index = 0;

// Returns the products a second of the median product of all threads, which preemption does not
// affect.
double MeasureProductRate(ThreadPool& pool, const QuantizedActivations& input,
                          const PackedMatrix& weights) {
  using Clock = std::chrono::steady_clock;
  std::vector<std::vector<Clock::duration>> thread_times(pool.GetThreadCount());
  const Clock::time_point end_time = Clock::now() + kSampleDuration;
  pool.ParallelFor(pool.GetThreadCount(), [&](int thread_index) {
    std::vector<float> output(kRowCount * kPanelWidth);
    const LinearTask task{.input_codes = input.GetCodes(),
                          .input_scales = input.GetScales().data(),
                          .row_terms = input.GetRowTerms().data(),
                          .weights = &weights,
                          .end_panel = 1,
                          .output = {output.data(), kRowCount, kPanelWidth}};
    const SevenBitKernel* kernel = input.GetSevenBitKernel();
    do {
      const Clock::time_point start_time = Clock::now();
      kernel != nullptr ? kernel->multiply_panels(task, nullptr)
                        : GetKernelTable().multiply_panels(task);
      thread_times[thread_index].push_back(Clock::now() - start_time);
    } while (Clock::now() < end_time);
  });
  std::vector<Clock::duration> times;
  for (const auto& part : thread_times) times.insert(times.end(), part.begin(), part.end());
  std::ranges::sort(times);
  return 1 / std::chrono::duration<double>(times[times.size() / 2]).count();
}

}  // namespace

const SevenBitKernel& GetSelectedSevenBitKernel() {
  const std::span<const SevenBitKernel> kernels = GetKernelTable().seven_bit_kernels;
  return kernels[std::min(selected_kernel_index.load(), kernels.size() - 1)];
}

std::vector<std::string_view> ListSevenBitKernels() {
  std::vector<std::string_view> names;
  for (const SevenBitKernel& kernel : GetKernelTable().seven_bit_kernels) {
    names.emplace_back(kernel.name);
  }
  return names;
}

void ForceSevenBitKernel(int index) { selected_kernel_index = index; }

SevenBitChoice SelectFastestSevenBitKernel(ThreadPool& pool) {
  const std::vector<float> values = GenerateNormalValues(kRowCount * kInputCount, 1);
  const MatrixView<const float> rows{values.data(), kRowCount, kInputCount};
  const OwnedPackedMatrix weights(pool, rows.SliceRows(0, kPanelWidth), WeightFormat::kInt8);
  const std::vector<std::string_view> names = ListSevenBitKernels();
  QuantizedActivations eight_bit_input;
  eight_bit_input.Quantize(pool, rows);
  std::vector<QuantizedActivations> inputs(names.size());
  for (int index = 0; index < std::ssize(names); ++index) {
    ForceSevenBitKernel(index);
    inputs[index].SetPrecisions(std::vector(kRowCount, RowPrecision::kSevenBits));
    inputs[index].Quantize(pool, rows);
  }

  std::vector<std::array<double, kSampleCount>> speedups(names.size());
  for (int sample = 0; sample < kSampleCount; ++sample) {
    const double eight_bit_rate = MeasureProductRate(pool, eight_bit_input, weights.GetMatrix());
    for (size_t index = 0; index < names.size(); ++index) {
      speedups[index][sample] =
          MeasureProductRate(pool, inputs[index], weights.GetMatrix()) / eight_bit_rate;
    }
  }
  for (auto& samples : speedups) std::ranges::sort(samples);
  const auto get_median = [](const auto& samples) { return samples[kSampleCount / 2]; };
  const auto fastest = std::ranges::max_element(speedups, {}, get_median);
  const int fastest_index = static_cast<int>(fastest - speedups.begin());
  ForceSevenBitKernel(fastest_index);
  return {names[fastest_index], get_median(*fastest)};
}

}  // namespace seqsplit
