#pragma once

// A linear layer, one panel of outputs at a time. Sums stay in 32-bit integers over a whole row.

#include "kernels/simd/tile_product.h"

namespace seqsplit {
namespace {

// A chunk of a panel stays in the first-level cache while every row is multiplied by it.
constexpr int kChunkStepCount = 128;
// For one tile of rows. The chunk is also the prefetch distance, and what a task prefetches past
// its end is usually another thread's work.
constexpr int kStreamingChunkStepCount = 32;

struct alignas(kCacheLineByteCount) LinearScratch {
  int32_t sums[kMaxTaskRowCount][kPanelWidth];
  int32_t gate_sums[kMaxTaskRowCount][kPanelWidth];
  int8_t expanded_steps[kChunkStepCount][kStepByteCount];
};

inline const ColumnScales& GetPanel(const PackedMatrix& matrix, int panel) {
  return *reinterpret_cast<const ColumnScales*>(matrix.data +
                                                panel * GetPanelByteCount(matrix.shape));
}

// Converts the integer sums of one panel to outputs.
class OutputWriter {
 public:
  OutputWriter(const LinearTask& task, int panel, const LinearScratch& scratch)
      : task_(task),
        scratch_(scratch),
        first_output_(panel * kPanelWidth),
        width_(std::min(kPanelWidth, task.weights->shape.output_count - first_output_)),
        scales_(GetPanel(*task.weights, panel).scales),
        gate_scales_(task.gate == nullptr ? nullptr : GetPanel(*task.gate, panel).scales) {}

  void PrefetchRows(int first_row, int end_row) const {
    for (int row = first_row; row < end_row; ++row) {
      SEQSPLIT_UNROLL for (int column = 0; column < kPanelWidth; column += 16) {
        PrefetchLine(GetOutput(row) + column);
      }
    }
  }

  [[gnu::noinline]] void WriteRows(int first_row, int end_row) const {
    if (width_ == kPanelWidth) [[likely]]
      return WriteColumns(first_row, end_row, kPanelWidth);
    WriteColumns(first_row, end_row, width_);
  }

 private:
  float* GetOutput(int row) const { return task_.output.GetRow(row).data() + first_output_; }

  SEQSPLIT_INLINE static Floats ScaleSums(const int32_t* sums, float row_scale,
                                          const float* column_scales) {
    return ConvertToFloats(Load<Ints>(sums)) * (Load(column_scales) * row_scale);
  }

  SEQSPLIT_INLINE void WriteColumns(int first_row, int end_row, int width) const {
    const LinearOptions options = task_.options;
    for (int row = first_row; row < end_row; ++row) {
      float* output = GetOutput(row);
      const float row_scale = task_.input_scales[row];
      SEQSPLIT_PRAGMA(GCC unroll 4) for (int column = 0; column < width; column += kLaneCount) {
        const int count = width - column;
        Floats values = ScaleSums(&scratch_.sums[row][column], row_scale, scales_ + column);
        if (gate_scales_ != nullptr) {
          const Floats gates =
              ScaleSums(&scratch_.gate_sums[row][column], row_scale, gate_scales_ + column);
          values = gates * values / (1.0F + ComputeExp2(gates * -std::numbers::log2e_v<float>));
        } else {
          if (!options.bias.empty()) {
            values += LoadPartial(&options.bias[first_output_ + column], count);
          }
          values *= options.multiplier;
          if (options.accumulate) values += LoadPartial(output + column, count);
        }
        StorePartial(values, output + column, count);
      }
    }
  }

  const LinearTask& task_;
  const LinearScratch& scratch_;
  int first_output_;
  int width_;
  const float* scales_;
  const float* gate_scales_;
};

// Multiplies rows by one chunk. Meanwhile it prefetches the next chunk at an even rate, with
// kPrefetchCount instructions in each step.
template <int kPrefetchCount>
struct ChunkProduct {
  template <int kRowCount>
  [[gnu::noinline]] void Multiply(int first_row) {
    if (writer != nullptr) writer->PrefetchRows(first_row, first_row + kRowCount);
    for (int column = 0; column < kPanelWidth; column += kTileWidth) {
      Tile<kRowCount> tile;
      tile.LoadSums(initial_sums + first_row * initial_stride + column, initial_stride);
      const int8_t* left = codes + first_row * code_stride;
      const int8_t* step = steps + column * kStepDepth;
      const std::byte* line = prefetch;
      for (int index = 0; index < step_count; ++index) {
        tile.template AddStep<LeftCodes::kSigned>(left, code_stride, step);
        SEQSPLIT_UNROLL for (int offset = 0; offset < kPrefetchCount; ++offset) {
          PrefetchLine(line + offset * kCacheLineByteCount);
        }
        left += kStepDepth;
        step += kStepByteCount;
        line += prefetch_stride;
      }
      prefetch = line;
      tile.StoreSums(sums + first_row * kPanelWidth + column, kPanelWidth);
    }
    if (writer != nullptr) writer->WriteRows(first_row, first_row + kRowCount);
  }

  const int8_t* codes;
  ptrdiff_t code_stride;
  const int8_t* steps;
  int step_count;
  const int32_t* initial_sums;
  int initial_stride;
  int32_t* sums;
  const std::byte* prefetch;
  ptrdiff_t prefetch_stride;
  const OutputWriter* writer;  // Set for the last chunk.
};

// No product of a nibble and a multiplier exceeds 255, so a 16-bit product expands two codes.
inline void ExpandInt4Groups(const Int4GroupPair& pair, int8_t* steps) {
  using Halves [[gnu::vector_size(sizeof(Words))]] = uint16_t;
  using Bytes [[gnu::vector_size(sizeof(Words))]] = uint8_t;
  for (int column = 0; column < kPanelWidth; column += kLaneCount) {
    SEQSPLIT_UNROLL for (int half = 0; half < 2; ++half) {
      const Words grid = Load<Words>(pair.grids[column]) >> (16 * half) & 0xffff;
      const auto grids = reinterpret_cast<Halves>(grid | grid << 16);
      const Halves multipliers = grids & 0xff;
      const auto minimums = reinterpret_cast<Bytes>((grids & 0xff00) | grids >> 8);
      SEQSPLIT_UNROLL for (int step = 0; step < kInt4GroupStepCount; ++step) {
        const Halves nibbles =
            Load<Halves>(&pair.nibbles[step][column * kStepDepth]) >> (4 * half) & 0x0f0f;
        StoreBytes(
            reinterpret_cast<Bytes>(nibbles * multipliers) + minimums,
            steps + (half * kInt4GroupStepCount + step) * kStepByteCount + column * kStepDepth);
      }
    }
  }
}

inline int CountTiles(int row_count) {
  return (row_count + kTileRowCount - 1) / kTileRowCount * (kPanelWidth / kTileWidth);
}

// Writes the integer sums of `input` with one panel of `matrix` to sums[row][kPanelWidth], and
// passes finished rows to `writer` unless it is null.
template <int kPrefetchCount>
void MultiplyPanel(const MatrixView<const int8_t>& input, const PackedMatrix& matrix, int panel,
                   int32_t* sums, const OutputWriter* writer, LinearScratch& scratch) {
  constexpr int kPairStepCount = 2 * kInt4GroupStepCount;
  const ColumnScales& columns = GetPanel(matrix, panel);
  const bool is_int4 = matrix.shape.format == WeightFormat::kInt4;
  const int stored_step_size = is_int4 ? sizeof(Int4GroupPair) / kPairStepCount : kStepByteCount;
  const int total_step_count = matrix.shape.input_count / kStepDepth;
  const int tile_count = CountTiles(input.row_count);
  const int chunk_step_count =
      input.row_count <= kTileRowCount ? kStreamingChunkStepCount : kChunkStepCount;
  for (int first_step = 0; first_step < total_step_count; first_step += chunk_step_count) {
    const int step_count = std::min(chunk_step_count, total_step_count - first_step);
    const auto* chunk =
        reinterpret_cast<const std::byte*>(&columns + 1) + first_step * stored_step_size;
    ChunkProduct<kPrefetchCount> product{
        .codes = input.data + first_step * kStepDepth,
        .code_stride = input.row_stride,
        .steps = reinterpret_cast<const int8_t*>(chunk),
        .step_count = step_count,
        .initial_sums = first_step == 0 ? GetInitialSums(columns) : sums,
        .initial_stride = first_step == 0 ? 0 : kPanelWidth,
        .sums = sums,
        .prefetch = chunk + chunk_step_count * stored_step_size,
        .prefetch_stride = (stored_step_size + tile_count - 1) / tile_count,
        .writer = first_step + step_count == total_step_count ? writer : nullptr};
    if (is_int4) {
      for (int step = 0; step < step_count; step += kPairStepCount) {
        ExpandInt4Groups(*reinterpret_cast<const Int4GroupPair*>(chunk + step * stored_step_size),
                         scratch.expanded_steps[step]);
      }
      product.steps = scratch.expanded_steps[0];
    }
    ForEachRowTile(product, 0, input.row_count);
  }
}

inline void MultiplyPanels(const LinearTask& task) {
  constexpr int kStepLineCount = kStepByteCount / kCacheLineByteCount;
  const auto multiply_panel = CountTiles(task.input_codes.row_count) < kStepLineCount
                                  ? MultiplyPanel<kStepLineCount>
                                  : MultiplyPanel<1>;
  LinearScratch scratch;
  for (int panel = task.first_panel; panel < task.end_panel; ++panel) {
    if (task.gate != nullptr) {
      multiply_panel(task.input_codes, *task.gate, panel, scratch.gate_sums[0], nullptr, scratch);
    }
    const OutputWriter writer(task, panel, scratch);
    multiply_panel(task.input_codes, *task.weights, panel, scratch.sums[0], &writer, scratch);
  }
}

}  // namespace
}  // namespace seqsplit
