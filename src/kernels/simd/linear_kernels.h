#pragma once

// A linear layer, one panel of outputs at a time. Sums stay in 32-bit integers over a whole row.

#include "kernels/simd/tile_product.h"

namespace seqsplit {
namespace {

// A chunk of a panel stays in the first-level cache while every row is multiplied by it.
constexpr int kChunkStepCount = 128;

struct LinearScratch {
  int32_t sums[kMaxTaskRowCount][kPanelWidth];
  int32_t gate_sums[kMaxTaskRowCount][kPanelWidth];
  int8_t expanded_steps[kChunkStepCount][kStepByteCount];
};

// Multiplies rows by one chunk, and meanwhile prefetches the next chunk.
struct ChunkProduct {
  template <int kRowCount>
  [[gnu::noinline]] void Multiply(int first_row) {
    // A tile of few rows is probably the only one, so it prefetches as many lines as it reads.
    constexpr int kLineCount = kRowCount == kTileRowCount ? 1 : (kTileWidth + 15) / 16;
    for (int column = 0; column < kPanelWidth; column += kTileWidth) {
      const ptrdiff_t prefetch_stride = prefetch < prefetch_end ? kLineCount * 64 : 0;
      Tile<kRowCount> tile;
      tile.LoadSums(initial_sums + first_row * initial_stride + column, initial_stride);
      const int8_t* left = codes + first_row * code_stride;
      const int8_t* step = steps + column * kStepDepth;
      const std::byte* line = prefetch;
      for (int index = 0; index < step_count; ++index) {
        tile.template AddStep<LeftCodes::kSigned>(left, code_stride, step);
        SEQSPLIT_UNROLL for (int offset = 0; offset < kLineCount; ++offset) {
          PrefetchLine(line + offset * 64);
        }
        left += kStepDepth;
        step += kStepByteCount;
        line += prefetch_stride;
      }
      prefetch = line;
      tile.StoreSums(sums + first_row * kPanelWidth + column, kPanelWidth);
    }
  }

  const int8_t* codes;
  ptrdiff_t code_stride;
  const int8_t* steps;
  int step_count;
  const int32_t* initial_sums;
  int initial_stride;
  int32_t* sums;
  const std::byte* prefetch;
  const std::byte* prefetch_end;
};

// Loads kLaneCount bytes, one into each lane.
SEQSPLIT_INLINE Words LoadWidened(const uint8_t* source) {
  using Bytes [[gnu::vector_size(kLaneCount)]] = uint8_t;
  return __builtin_convertvector(Load<Bytes>(source), Words);
}

// No byte of a product or sum exceeds 255, so 32-bit arithmetic expands four codes at once.
inline void ExpandInt4Group(const Int4Group& group, int8_t* steps) {
  constexpr uint32_t kEachByte = 0x01010101;
  for (int column = 0; column < kPanelWidth; column += kLaneCount) {
    const Words multipliers = LoadWidened(group.multipliers + column);
    const Words minimums = LoadWidened(group.minimums + column) * kEachByte;
    SEQSPLIT_UNROLL for (int step = 0; step < kInt4GroupStepCount; ++step) {
      const auto pairs = Load<Words>(&group.nibbles[step / 2][column * kStepDepth]);
      const Words nibbles = (pairs >> (step % 2 * 4)) & (0xf * kEachByte);
      StoreBytes((nibbles * multipliers + minimums) ^ (kUnsignedCodeOffset * kEachByte),
                 steps + step * kStepByteCount + column * kStepDepth);
    }
  }
}

inline const ColumnScales& GetPanel(const PackedMatrix& matrix, int panel) {
  return *reinterpret_cast<const ColumnScales*>(matrix.data +
                                                panel * GetPanelByteCount(matrix.shape));
}

// Writes the integer sums of `input` with one panel of `matrix` to sums[row][kPanelWidth].
inline void MultiplyPanel(const MatrixView<const int8_t>& input, const PackedMatrix& matrix,
                          int panel, LinearScratch& scratch, int32_t* sums) {
  const ColumnScales& columns = GetPanel(matrix, panel);
  const bool is_int4 = matrix.shape.format == WeightFormat::kInt4;
  const int stored_step_size = is_int4 ? sizeof(Int4Group) / kInt4GroupStepCount : kStepByteCount;
  const int total_step_count = matrix.shape.input_count / kStepDepth;
  for (int first_step = 0; first_step < total_step_count; first_step += kChunkStepCount) {
    const int step_count = std::min(kChunkStepCount, total_step_count - first_step);
    const auto* chunk =
        reinterpret_cast<const std::byte*>(&columns + 1) + first_step * stored_step_size;
    ChunkProduct product{.codes = input.data + first_step * kStepDepth,
                         .code_stride = input.row_stride,
                         .steps = reinterpret_cast<const int8_t*>(chunk),
                         .step_count = step_count,
                         .initial_sums = first_step == 0 ? GetInitialSums(columns) : sums,
                         .initial_stride = first_step == 0 ? 0 : kPanelWidth,
                         .sums = sums,
                         .prefetch = chunk + step_count * stored_step_size,
                         .prefetch_end = chunk + (step_count + kChunkStepCount) * stored_step_size};
    if (is_int4) {
      for (int step = 0; step < step_count; step += kInt4GroupStepCount) {
        ExpandInt4Group(*reinterpret_cast<const Int4Group*>(chunk + step * stored_step_size),
                        scratch.expanded_steps[step]);
      }
      product.steps = scratch.expanded_steps[0];
    }
    ForEachRowTile(product, 0, input.row_count);
  }
}

SEQSPLIT_INLINE Floats ScaleSums(const int32_t* sums, float row_scale, const float* column_scales) {
  return ConvertToFloats(Load<Ints>(sums)) * (Load(column_scales) * row_scale);
}

inline void WriteLinearOutputs(const LinearTask& task, int panel, const LinearScratch& scratch) {
  const int first_output = panel * kPanelWidth;
  const int width = std::min(kPanelWidth, task.weights->shape.output_count - first_output);
  const float* scales = GetPanel(*task.weights, panel).scales;
  const LinearOptions options = task.options;
  for (int row = 0; row < task.output.row_count; ++row) {
    float* output = task.output.GetRow(row).data() + first_output;
    for (int column = 0; column < width; column += kLaneCount) {
      const int count = width - column;
      Floats values =
          ScaleSums(&scratch.sums[row][column], task.input_scales[row], scales + column);
      if (!options.bias.empty()) values += LoadPartial(&options.bias[first_output + column], count);
      values *= options.multiplier;
      if (options.accumulate) values += LoadPartial(output + column, count);
      StorePartial(values, output + column, count);
    }
  }
}

inline void WriteSwiGluOutputs(const LinearTask& task, int panel, const LinearScratch& scratch) {
  const int first_output = panel * kPanelWidth;
  const int width = std::min(kPanelWidth, task.weights->shape.output_count - first_output);
  const float* gate_scales = GetPanel(*task.gate, panel).scales;
  const float* up_scales = GetPanel(*task.weights, panel).scales;
  for (int row = 0; row < task.output.row_count; ++row) {
    float* output = task.output.GetRow(row).data() + first_output;
    const float row_scale = task.input_scales[row];
    for (int column = 0; column < width; column += kLaneCount) {
      const Floats gate =
          ScaleSums(&scratch.gate_sums[row][column], row_scale, gate_scales + column);
      const Floats up = ScaleSums(&scratch.sums[row][column], row_scale, up_scales + column);
      const Floats denominator = 1.0F + ComputeExp2(gate * -std::numbers::log2e_v<float>);
      StorePartial(gate * up / denominator, output + column, width - column);
    }
  }
}

inline void MultiplyPanels(const LinearTask& task) {
  alignas(kCacheLineByteCount) LinearScratch scratch;
  for (int panel = task.first_panel; panel < task.end_panel; ++panel) {
    MultiplyPanel(task.input_codes, *task.weights, panel, scratch, scratch.sums[0]);
    if (task.gate == nullptr) {
      WriteLinearOutputs(task, panel, scratch);
    } else {
      MultiplyPanel(task.input_codes, *task.gate, panel, scratch, scratch.gate_sums[0]);
      WriteSwiGluOutputs(task, panel, scratch);
    }
  }
}

}  // namespace
}  // namespace seqsplit
