#include "kernels/linear.h"

#include <algorithm>
#include <atomic>
#include <functional>
#include <vector>

#include "base/integer_math.h"
#include "kernels/kernel_table.h"

namespace seqsplit {
namespace {

constexpr int kMaxQuantizeTaskRowCount = 8;
// A task takes at most this fraction of a thread's share of the remaining work.
constexpr int kTaskShareDivisor = 8;
// With few rows, each task starts by waiting for its weights, so fewer tasks are faster.
constexpr int kFewRowTaskShareDivisor = 2;
// Fewer rows would wait for the weights.
constexpr int kMinSplitRowCount = 48;
// A multiple of the tile heights.
constexpr int kRowAlignment = 24;

struct TaskRange {
  int first_row;
  int end_row;
  int first_panel;
  int end_panel;
};

// Returns where part `index` of `part_count` parts of `row_count` rows begins.
int FindRowBoundary(int row_count, int index, int part_count) {
  return std::min(row_count, RoundUpToMultiple(row_count * index / part_count, kRowAlignment));
}

// Tasks shrink with the remaining work: long ones prefetch their next panel, and short ones let the
// threads finish together.
std::vector<TaskRange> ListTasks(const ThreadPool& pool, int row_count, int panel_count) {
  const int thread_count = pool.GetThreadCount();
  const int block_count = DivideRoundingUp(row_count, kMaxTaskRowCount);
  const bool is_interleaving = pool.IsInterleaving();
  // What remains of an interleaved task at the end of a foreground task is not prefetched.
  const int max_panel_count = is_interleaving && ThreadPool::IsInBackgroundWork() ? 1 : panel_count;
  // The background task's thread takes the last tasks, and must return to its own work soon.
  const int split_panel_count =
      thread_count - 1 + (is_interleaving ? block_count * panel_count / thread_count : 0);
  const int share_divisor =
      row_count < kMinSplitRowCount ? kFewRowTaskShareDivisor : kTaskShareDivisor;
  std::vector<TaskRange> tasks;
  for (int block = 0; block < block_count; ++block) {
    const int first_row = FindRowBoundary(row_count, block, block_count);
    const int block_row_count = FindRowBoundary(row_count, block + 1, block_count) - first_row;
    for (int panel = 0; panel < panel_count; panel = tasks.back().end_panel) {
      const int remaining_count = (block_count - block) * panel_count - panel;
      const bool is_split = remaining_count <= split_panel_count;
      const int task_panel_count =
          is_split
              ? 1
              : std::clamp(remaining_count / (share_divisor * thread_count), 1, max_panel_count);
      const int part_count = is_split ? std::max(1, block_row_count / kMinSplitRowCount) : 1;
      for (int part = 0; part < part_count; ++part) {
        tasks.push_back({first_row + FindRowBoundary(block_row_count, part, part_count),
                         first_row + FindRowBoundary(block_row_count, part + 1, part_count), panel,
                         std::min(panel_count, panel + task_panel_count)});
      }
    }
  }
  return tasks;
}

// Returns the runs of rows of one precision, the longest first.
std::vector<TaskRange> SplitByPrecision(const QuantizedActivations& input, const TaskRange& range) {
  std::vector<TaskRange> parts;
  for (int row = range.first_row; row < range.end_row; ++row) {
    if (parts.empty() || input.GetPrecision(row) != input.GetPrecision(row - 1)) {
      parts.push_back({row, row, range.first_panel, range.end_panel});
    }
    ++parts.back().end_row;
  }
  std::ranges::sort(parts, std::greater(),
                    [](const TaskRange& part) { return part.end_row - part.first_row; });
  return parts;
}

// The Task of ThreadPool::RunProductLoop.
struct Product {
  LinearTask BuildTask(const TaskRange& range) const {
    const auto [first_row, end_row, first_panel, end_panel] = range;
    LinearTask task = whole;
    task.input_codes = input.GetCodes().SliceRows(first_row, end_row - first_row);
    task.input_scales = input.GetScales().data() + first_row;
    task.row_terms = input.GetRowTerms().data() + first_row;
    task.output = whole.output.SliceRows(first_row, end_row - first_row);
    task.first_panel = first_panel;
    task.end_panel = end_panel;
    return task;
  }

  // The rows of `range` have one precision.
  void MultiplyRange(const TaskRange& range) const;
  void operator()(int index) const;

  ThreadPool& pool;
  const QuantizedActivations& input;
  const LinearTask& whole;
  std::vector<TaskRange> ranges;
  std::atomic<bool>& is_intact;
  bool is_background = ThreadPool::IsInBackgroundWork();
};

class BackgroundProductTasks final : public InterleavedTasks {
 public:
  explicit BackgroundProductTasks(ThreadPool& pool) : pool_(pool) {}

  const LinearTask* ClaimTask() override {
    const auto claim = pool_.ClaimInterleavedIndex<Product>();
    if (!claim) return nullptr;
    product_ = claim->first;
    if (product_->input.GetSevenBitKernel() != nullptr) {  // Only 8-bit rows can be interleaved.
      (*product_)(claim->second);
      pool_.FinishInterleavedIndex();
      return nullptr;
    }
    task_ = product_->BuildTask(product_->ranges[claim->second]);
    return &task_;
  }

  void FinishTask(bool is_intact) override {
    if (!is_intact) product_->is_intact = false;
    pool_.FinishInterleavedIndex();
  }

 private:
  ThreadPool& pool_;
  const Product* product_ = nullptr;
  LinearTask task_;
};

void Product::MultiplyRange(const TaskRange& range) const {
  const LinearTask task = BuildTask(range);
  const KernelTable& kernels = GetKernelTable();
  const bool interleaves = pool.IsInterleaving() && !is_background && CanInterleaveProducts() &&
                           task.input_codes.row_count >= kRowAlignment;
  BackgroundProductTasks background_tasks(pool);
  if (input.GetPrecision(range.first_row) == RowPrecision::kSevenBits) {
    InterleavedTasks* interleaved_tasks = interleaves ? &background_tasks : nullptr;
    if (!input.GetSevenBitKernel()->multiply_panels(task, interleaved_tasks)) is_intact = false;
  } else if (interleaves) {
    if (!kernels.multiply_interleaved_panels(task, background_tasks)) is_intact = false;
  } else if (!kernels.multiply_panels(task)) {
    is_intact = false;
  }
}

void Product::operator()(int index) const {
  const TaskRange& range = ranges[index];
  if (input.GetSevenBitKernel() == nullptr) return MultiplyRange(range);
  const std::vector<TaskRange> parts = SplitByPrecision(input, range);
  if (parts.size() == 1) return MultiplyRange(range);
  // The longest part hides the reading of a panel, and the others find it in the cache.
  for (int panel = range.first_panel; panel < range.end_panel; ++panel) {
    for (const TaskRange& part : parts) {
      MultiplyRange({part.first_row, part.end_row, panel, panel + 1});
    }
  }
}

// `whole` has no input fields.
bool RunLinearTasks(ThreadPool& pool, const QuantizedActivations& input, const LinearTask& whole) {
  std::atomic<bool> is_intact = true;
  const Product product = {
      pool, input, whole,
      ListTasks(pool, input.GetCodes().row_count, GetPanelCount(whole.weights->shape)), is_intact};
  pool.RunProductLoop(std::ssize(product.ranges), product);
  return is_intact;
}

}  // namespace

bool CanInterleaveProducts() { return GetKernelTable().multiply_interleaved_panels != nullptr; }

void QuantizedActivations::Quantize(ThreadPool& pool, MatrixView<const float> input,
                                    const QuantizeOptions& options) {
  const KernelTable& kernels = GetKernelTable();
  const size_t segment_stride = input.row_count * kernels.segment_byte_count;
  codes_.Reset(DivideRoundingUp(input.column_count, kSegmentCodeCount) * segment_stride);
  scales_.Reset(input.row_count);
  row_terms_.Reset(input.row_count);
  const bool has_seven_bit_rows = std::ranges::count(precisions_, RowPrecision::kSevenBits) > 0;
  seven_bit_kernel_ = has_seven_bit_rows ? &GetSelectedSevenBitKernel() : nullptr;
  codes_view_ = {codes_.data(), input.row_count, kernels.segment_byte_count, segment_stride};
  const int task_row_count =
      std::clamp(input.row_count / pool.GetThreadCount(), 1, kMaxQuantizeTaskRowCount);
  pool.ParallelFor(DivideRoundingUp(input.row_count, task_row_count), [&](int index) {
    thread_local AlignedBuffer<float> scratch;
    scratch.Reset(input.column_count);
    const int end_row = std::min(input.row_count, (index + 1) * task_row_count);
    for (int row = index * task_row_count; row < end_row; ++row) {
      const float* next_values = input.GetRow(std::min(row + 1, input.row_count - 1)).data();
      const ActivationCodes row_codes = codes_view_.SliceRows(row, 1);
      scales_[row] = kernels.quantize_activations(input.GetRow(row), next_values, options,
                                                  GetPrecision(row), scratch.data(), row_codes);
      row_terms_[row] = GetPrecision(row) == RowPrecision::kSevenBits
                            ? seven_bit_kernel_->prepare_row(row_codes, input.column_count)
                            : 0;
    }
  });
}

bool MultiplyLinear(ThreadPool& pool, const QuantizedActivations& input,
                    const PackedMatrix& weights, MatrixView<float> output,
                    const LinearOptions& options) {
  return RunLinearTasks(pool, input, {.weights = &weights, .options = options, .output = output});
}

bool MultiplyGated(ThreadPool& pool, const QuantizedActivations& input, const PackedMatrix& gate,
                   const PackedMatrix& up, MatrixView<float> output, Activation activation) {
  return RunLinearTasks(
      pool, input, {.weights = &up, .gate = &gate, .activation = activation, .output = output});
}

}  // namespace seqsplit
