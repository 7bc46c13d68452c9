#pragma once

// A linear layer, one panel of outputs at a time. Sums stay in 32-bit integers over a whole row.

#include "kernels/simd/checksum_kernels.h"
#include "kernels/simd/output_writer.h"
#include "kernels/simd/tile_product.h"

namespace seqsplit {
namespace {

constexpr int kLinearTileRowCount = kSumsIn16Bits ? 48 : kTileRowCount;

struct alignas(kCacheLineByteCount) LinearScratch {
  PanelSums sums;
  int8_t expanded_steps[kSegmentStepCount][kStepByteCount];
};

// Multiplies rows by one chunk, with kPrefetchCount prefetches of the next chunk for each
// kUnrolledStepCount steps.
template <int kPrefetchCount>
struct ChunkProduct : ChunkOperands {
  static constexpr bool kHasFewRows = kPrefetchCount > 1;

  SEQSPLIT_INLINE void MultiplyRows(int row_count) {
    if constexpr (kSumsIn16Bits) {
      for (int first_row = 0; first_row < row_count; first_row += kLinearTileRowCount) {
        const int end_row = std::min(row_count, first_row + kLinearTileRowCount);
        if (writer != nullptr) writer->PrefetchRows(first_row, end_row);
        ShortSums<kSumsIn16Bits>::MultiplyRows(*this, first_row, end_row - first_row);
        if (writer != nullptr) writer->WriteRows(first_row, end_row);
      }
    } else {
      ForEachRowTile(*this, 0, row_count);
    }
  }

  template <int kRowCount>
  [[gnu::noinline]] void Multiply(int first_row) {
    if (writer != nullptr) writer->PrefetchRows(first_row, first_row + kRowCount);
    // A partial tile is the last one, and has the registers to sum the weights' words on the way.
    constexpr bool kSumsWords = kRowCount < kTileRowCount;
    Words weight_words = {};
    const int8_t* next_rows = segments + (first_row + kRowCount) * kSegmentCodeCount;
    for (int column = 0; column < kPanelWidth; column += kTileWidth) {
      Tile<kRowCount> tile;
      tile.LoadSums(initial_sums + first_row * initial_stride + column, initial_stride);
      const int8_t* left = segments + first_row * kSegmentCodeCount + first_step * kStepDepth;
      const int8_t* step = steps + column * kStepDepth;
      const std::byte* line = prefetch;
      for (int index = 0; index < step_count; index += kUnrolledStepCount) {
        SEQSPLIT_UNROLL for (int offset = 0; offset < kUnrolledStepCount; ++offset) {
          const int8_t* weights = step + offset * kStepByteCount;
          tile.template AddStep<LeftCodes::kSigned>(left + offset * kStepDepth, kSegmentCodeCount,
                                                    weights);
          SEQSPLIT_UNROLL for (int vector = 0; vector < kTileVectorCount; ++vector) {
            if constexpr (kSumsWords) weight_words += Load<Words>(weights + vector * sizeof(Words));
          }
        }
        SEQSPLIT_UNROLL for (int offset = 0; offset < kPrefetchCount; ++offset) {
          PrefetchLine(line + offset * kCacheLineByteCount);
        }
        if constexpr (!kHasFewRows) {
          PrefetchLine(next_rows);
          next_rows += kRowCount * kUnrolledStepCount * kStepDepth * kTileWidth / kPanelWidth;
        }
        left += kUnrolledStepCount * kStepDepth;
        step += kUnrolledStepCount * kStepByteCount;
        line += prefetch_stride;
      }
      prefetch = line;
      tile.StoreSums(sums + first_row * kPanelWidth + column, kPanelWidth);
    }
    has_word_sums = kSumsWords;
    word_sums = weight_words;
    if (writer != nullptr) writer->WriteRows(first_row, first_row + kRowCount);
  }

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
  return (row_count + kLinearTileRowCount - 1) / kLinearTileRowCount * (kPanelWidth / kTileWidth);
}

// Writes the integer sums of `input` with one panel of `matrix` to sums[row][kPanelWidth], and
// passes finished rows to `writer` unless it is null. The last chunk prefetches `next_panel`.
// Returns SumWords of the panel without its header; each chunk is summed while it is still in
// cache.
template <int kPrefetchCount>
uint32_t MultiplyPanel(const ActivationCodes& input, const PackedMatrix& matrix, int panel,
                       const void* next_panel, int32_t* sums, const OutputWriter* writer,
                       LinearScratch& scratch) {
  constexpr int kPairStepCount = 2 * kInt4GroupStepCount;
  const PanelHeader& columns = GetPanel(matrix, panel);
  const bool is_int4 = matrix.shape.format == WeightFormat::kInt4;
  const int stored_step_size = is_int4 ? sizeof(Int4GroupPair) / kPairStepCount : kStepByteCount;
  const int total_step_count = matrix.shape.input_count / kStepDepth;
  const int tile_count = CountTiles(input.row_count);
  // For one tile of rows, the chunk is also the prefetch distance.
  const int chunk_step_count =
      input.row_count <= kTileRowCount ? kMinChunkStepCount : kSegmentStepCount;
  WordSum word_sum;
  for (int first_step = 0; first_step < total_step_count; first_step += chunk_step_count) {
    const int step_count = std::min(chunk_step_count, total_step_count - first_step);
    const auto* chunk =
        reinterpret_cast<const std::byte*>(&columns + 1) + first_step * stored_step_size;
    const bool is_last = first_step + step_count == total_step_count;
    ChunkProduct<kPrefetchCount> product{
        {.segments = input.GetSegment(0, first_step / kSegmentStepCount),
         .first_step = first_step % kSegmentStepCount,
         .step_count = step_count,
         .steps = reinterpret_cast<const int8_t*>(chunk),
         .initial_sums = first_step == 0 ? GetInitialSums(columns) : sums,
         .initial_stride = first_step == 0 ? 0 : kPanelWidth,
         .sums = sums,
         .prefetch = is_last ? static_cast<const std::byte*>(next_panel)
                             : chunk + step_count * stored_step_size,
         .prefetch_stride = (kUnrolledStepCount * stored_step_size + tile_count - 1) / tile_count},
        is_last ? writer : nullptr};
    if (is_int4) {
      for (int step = 0; step < step_count; step += kPairStepCount) {
        ExpandInt4Groups(*reinterpret_cast<const Int4GroupPair*>(chunk + step * stored_step_size),
                         scratch.expanded_steps[step]);
      }
      product.steps = scratch.expanded_steps[0];
    }
    product.MultiplyRows(input.row_count);
    if (product.has_word_sums && !is_int4) {
      word_sum.AddLanes(product.word_sums);
    } else {
      word_sum.AddWords(chunk, step_count * stored_step_size);
    }
  }
  return word_sum.GetTotal();
}

inline bool MultiplyPanels(const LinearTask& task) {
  constexpr int kStepLineCount = kStepByteCount / kCacheLineByteCount;
  constexpr int kLineCount = kUnrolledStepCount * kStepLineCount;
  const int tile_count = CountTiles(task.input_codes.row_count);
  auto multiply_panel = MultiplyPanel<1>;
  if (tile_count < kLineCount) multiply_panel = MultiplyPanel<kUnrolledStepCount>;
  if (tile_count < kStepLineCount) multiply_panel = MultiplyPanel<kLineCount>;
  LinearScratch scratch;
  const PackedMatrix& first_matrix = task.gate != nullptr ? *task.gate : *task.weights;
  const bool is_streaming = task.input_codes.row_count <= kTileRowCount;
  if (is_streaming) {
    PrefetchValues({GetPanel(first_matrix, task.first_panel).scales,
                    kMinChunkStepCount * kStepByteCount / sizeof(float)});
  }
  bool is_intact = true;
  for (int panel = task.first_panel; panel < task.end_panel; ++panel) {
    uint32_t word_sum = 0;
    if (task.gate != nullptr) {
      word_sum =
          multiply_panel(task.input_codes, *task.gate, panel, &GetPanel(*task.weights, panel),
                         scratch.sums.gate[0], nullptr, scratch);
    }
    // While streaming, the panel after the task is usually another thread's, and would be read
    // twice.
    const void* next_panel = is_streaming && panel + 1 == task.end_panel
                                 ? static_cast<const void*>(scratch.sums.weights)
                                 : &GetPanel(first_matrix, panel + 1);
    const OutputWriter writer(task, panel, scratch.sums);
    word_sum += multiply_panel(task.input_codes, *task.weights, panel, next_panel,
                               scratch.sums.weights[0], &writer, scratch);
    for (const PackedMatrix* matrix : {task.gate, task.weights}) {
      if (matrix != nullptr)
        word_sum += ComputeWordSum(&GetPanel(*matrix, panel), sizeof(PanelHeader));
    }
    is_intact &= word_sum == 0;
  }
  return is_intact;
}

}  // namespace
}  // namespace seqsplit
