#include "kernels/linear.h"

#include <algorithm>
#include <atomic>

#include "base/integer_math.h"
#include "kernels/kernel_table.h"

namespace seqsplit {
namespace {

constexpr int kQuantizeTaskRowCount = 16;
// More tasks than threads let fast threads take over the work of slow ones.
constexpr int kTasksPerThread = 16;

// Splits `whole` into blocks of rows and ranges of panels, and runs them.
bool RunLinearTasks(ThreadPool& pool, const LinearTask& whole) {
  const int row_count = whole.input_codes.row_count;
  if (row_count == 0) return true;
  const int panel_count = GetPanelCount(whole.weights->shape);
  const int thread_count = pool.GetThreadCount();
  const int block_count = DivideRoundingUp(row_count, kMaxTaskRowCount);
  const int range_count =
      thread_count == 1 ? 1 : std::min(panel_count, kTasksPerThread * thread_count);
  const KernelTable& kernels = GetKernelTable();
  std::atomic<bool> is_intact = true;
  pool.ParallelFor(block_count * range_count, [&](int index) {
    const int block = index / range_count;
    const int range = index % range_count;
    const int first_row = row_count * block / block_count;
    const int task_row_count = row_count * (block + 1) / block_count - first_row;
    LinearTask task = whole;
    task.input_codes = whole.input_codes.SliceRows(first_row, task_row_count);
    task.input_scales += first_row;
    task.output = whole.output.SliceRows(first_row, task_row_count);
    task.first_panel = panel_count * range / range_count;
    task.end_panel = panel_count * (range + 1) / range_count;
    if (!kernels.multiply_panels(task)) is_intact = false;
  });
  return is_intact;
}

}  // namespace

void QuantizedActivations::Quantize(ThreadPool& pool, MatrixView<const float> input,
                                    const QuantizeOptions& options) {
  const KernelTable& kernels = GetKernelTable();
  const int row_byte_count =
      input.column_count +
      (kernels.lists_pair_overflows ? GetOverflowByteCount(input.column_count) : 0);
  // An odd number of cache lines between rows keeps the rows of a tile in different cache sets.
  const int row_stride = (DivideRoundingUp(row_byte_count, kCacheLineByteCount) | 1) *
                         static_cast<int>(kCacheLineByteCount);
  codes_.Reset(static_cast<size_t>(input.row_count) * row_stride);
  scales_.Reset(input.row_count);
  codes_view_ = {codes_.data(), input.row_count, input.column_count, row_stride};
  pool.ParallelFor(DivideRoundingUp(input.row_count, kQuantizeTaskRowCount), [&](int index) {
    thread_local AlignedBuffer<float> scratch;
    scratch.Reset(input.column_count);
    const int end_row = std::min(input.row_count, (index + 1) * kQuantizeTaskRowCount);
    for (int row = index * kQuantizeTaskRowCount; row < end_row; ++row) {
      const float* next_values = input.GetRow(std::min(row + 1, input.row_count - 1)).data();
      scales_[row] = kernels.quantize_activations(input.GetRow(row), next_values, options,
                                                  scratch.data(), codes_view_.GetRow(row).data());
    }
  });
}

bool MultiplyLinear(ThreadPool& pool, const QuantizedActivations& input,
                    const PackedMatrix& weights, MatrixView<float> output,
                    const LinearOptions& options) {
  return RunLinearTasks(pool, {.input_codes = input.GetCodes(),
                               .input_scales = input.GetScales().data(),
                               .weights = &weights,
                               .options = options,
                               .output = output});
}

bool MultiplySwiGlu(ThreadPool& pool, const QuantizedActivations& input, const PackedMatrix& gate,
                    const PackedMatrix& up, MatrixView<float> output) {
  return RunLinearTasks(pool, {.input_codes = input.GetCodes(),
                               .input_scales = input.GetScales().data(),
                               .weights = &up,
                               .gate = &gate,
                               .output = output});
}

}  // namespace seqsplit
