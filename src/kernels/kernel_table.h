#pragma once

// The functions that are compiled once for each instruction set. Internal to this module. All run
// on the calling thread.

#include <cstdint>
#include <span>

#include "kernels/encoder_operations.h"
#include "kernels/layouts.h"
#include "kernels/level_rows.h"
#include "kernels/linear.h"

namespace seqsplit {

// The most rows that one LinearTask may have.
inline constexpr int kMaxTaskRowCount = 288;

// Some rows of a linear layer's input, multiplied by the panels [first_panel, end_panel).
struct LinearTask {
  ActivationCodes input_codes;
  const float* input_scales = nullptr;
  const int32_t* row_terms = nullptr;  // The results of SevenBitKernel::prepare_row.
  const PackedMatrix* weights = nullptr;
  // If set, the task is MultiplyGated with `weights` as the up projection, and ignores `options`.
  const PackedMatrix* gate = nullptr;
  Activation activation = Activation::kSilu;
  LinearOptions options;
  int first_panel = 0;
  int end_panel = 0;
  MatrixView<float> output;  // The task's rows, with every column.
};

// The tasks of a second, memory-bound product, which a compute-bound task prefetches in its inner
// loop and multiplies between its tiles.
class InterleavedTasks {
 public:
  virtual ~InterleavedTasks() = default;

  // Returns null if no task is available now. Otherwise FinishTask must precede the next call.
  virtual const LinearTask* ClaimTask() = 0;
  virtual void FinishTask(bool is_intact) = 0;
};

// One way to multiply rows of RowPrecision::kSevenBits.
struct SevenBitKernel {
  const char* name;
  // Converts a quantised row to this kernel's form. Returns the term that it adds to each output.
  int32_t (*prepare_row)(const ActivationCodes& row, int code_count);
  // Returns whether the panels passed their checksums. `interleaved_tasks` may be null.
  bool (*multiply_panels)(const LinearTask& task, InterleavedTasks* interleaved_tasks);
};

struct KernelTable {
  // The offset that the left-hand codes of signed products carry.
  int code_offset;
  // Of one row's segment of ActivationCodes.
  size_t segment_byte_count;

  void (*rotate_hadamard)(std::span<float> values);
  void (*normalize_rms)(std::span<float> values, const float* weights, float epsilon);
  void (*add_normalized_row)(std::span<const float> values, const float* weights, float epsilon,
                             float* sums);
  void (*exponentiate_row)(std::span<float> values);
  void (*apply_soft_cap)(std::span<float> values, float cap);
  void (*rotate_heads)(const float* coarse_row, const float* fine_row, int head_size,
                       std::span<float> heads);
  // Both return the scale. `scratch` and `next_values`, which is prefetched, have the size of
  // `values`.
  float (*quantize_row)(std::span<const float> values, int code_offset, int8_t* codes);
  float (*quantize_activations)(std::span<const float> values, const float* next_values,
                                const QuantizeOptions& options, RowPrecision precision,
                                float* scratch, const ActivationCodes& row);
  void (*measure_levels)(const LevelRows& input, float* magnitudes);
  void (*requantize_levels)(const LevelRows& input, const float* magnitudes, QuantizedVectors keys,
                            QuantizedVectors values);
  // Writes everything but the row checksums, which the second function then adds.
  void (*write_block_rows)(const KvRowViews& rows, int head_size, const KvBlockLayout& block);
  void (*write_row_checksums)(const KvRowViews& rows, int head_size, const KvBlockLayout& block);
  // Writes one row's inverse value scale and exponent bias.
  void (*write_value_terms)(float value_scale, float logit_bias, int row, KvBlockHeader& header);

  uint32_t (*sum_words)(const void* data, size_t byte_count);

  // The functions that return bool return whether the panels or blocks passed their checksums.
  bool (*multiply_panels)(const LinearTask& task);
  // Null if the instruction set's product has no tiles on registers.
  bool (*multiply_interleaved_panels)(const LinearTask& task, InterleavedTasks& interleaved_tasks);
  std::span<const SevenBitKernel> seven_bit_kernels;  // Not empty.

  // `mask` may be null.
  bool (*fold_blocks)(const QueryArrays& queries, const KvBlockList& blocks, const CausalMask* mask,
                      const SoftmaxArrays& softmax);
  // Together these equal fold_blocks. The first does the products, for each block independently,
  // into GetPartialFloatCount floats a block. The second folds them in order.
  bool (*compute_partials)(const QueryArrays& queries, const KvBlockList& blocks, float* partials);
  void (*fold_partials)(const QueryArrays& queries, std::span<const float> partials,
                        const SoftmaxArrays& softmax);

  void (*normalize_layer)(std::span<float> values, const float* weights, const float* biases,
                          float epsilon);
  void (*apply_gelu)(std::span<float> values);
  void (*attend_encoder_head)(const EncoderHead& head);

  // Runs products on registers only and returns the number of multiply-adds.
  int64_t (*run_peak_loop)(int iteration_count);
  // Reads every word of `words`, whose size is a multiple of 64, and returns their exclusive or.
  int32_t (*read_memory)(std::span<const int32_t> words);
};

// compute_partials accepts at most kQueryPadding queries. A block's partial holds their maxima,
// their sums, the bounds of those sums and their numerators.
inline constexpr int kPartialSumOffset = kQueryPadding;
inline constexpr int kPartialBoundOffset = 2 * kQueryPadding;
inline constexpr int kPartialNumeratorOffset = 3 * kQueryPadding;
inline int GetPartialFloatCount(const QueryArrays& queries) {
  return kPartialNumeratorOffset + queries.query_count * queries.head_size;
}

// Returns the table of GetInstructionSet().
const KernelTable& GetKernelTable();

// Returns one of that table's kernels; see seven_bit_kernels.h.
const SevenBitKernel& GetSelectedSevenBitKernel();

// Each exists only on its architecture.
extern const KernelTable kAvx512VnniKernels;
extern const KernelTable kAvxVnniKernels;
extern const KernelTable kAvx2Kernels;
extern const KernelTable kArmDotKernels;
extern const KernelTable kScalarKernels;

}  // namespace seqsplit
