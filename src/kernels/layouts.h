#pragma once

// Memory layouts that the kernels and their callers inside this module share.
//
// Every int8 right-hand operand (weights, keys, values) is stored in panels of kPanelWidth columns.
// A panel is a sequence of steps, and a step holds kStepDepth consecutive codes of each column, so
// one 32-bit vector lane multiplies one column.

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

#include "kernels/kv_block.h"
#include "kernels/packed_matrix.h"

namespace seqsplit {

inline constexpr int kPanelWidth = 64;
inline constexpr int kStepDepth = 4;
inline constexpr int kStepByteCount = kPanelWidth * kStepDepth;
inline constexpr int kMaxCode = 127;
inline constexpr int kMaxSevenBitCode = 64;

// VNNI multiplies unsigned by signed bytes, so there the left-hand codes carry this offset.
inline constexpr int kUnsignedCodeOffset = 128;

// Returns the offset in a panel of the code at `depth` in `column`.
constexpr int GetPanelOffset(int column, int depth) {
  return depth / kStepDepth * kStepByteCount + column * kStepDepth + depth % kStepDepth;
}

struct ColumnScales {
  float scales[kPanelWidth];
  // -kUnsignedCodeOffset times the sum of the column's codes, which cancels that offset.
  int32_t offset_corrections[kPanelWidth];
};

// The start of a panel of weights.
struct alignas(64) PanelHeader : ColumnScales {
  uint32_t checksum;  // Makes SumWords of the panel 0.
};

// The size of `codes` is a multiple of 64.
inline int32_t ComputeOffsetCorrection(std::span<const int8_t> codes) {
  int32_t sum = 0;
  for (size_t begin = 0; begin < codes.size(); begin += 64) {
    for (int index = 0; index < 64; ++index) sum += codes[begin + index];
  }
  return -kUnsignedCodeOffset * sum;
}

inline void WritePanelColumn(std::span<const int8_t> codes, int column, int8_t* panel) {
#pragma GCC unroll 16
  for (size_t step = 0; step < codes.size() / kStepDepth; ++step) {
    std::memcpy(panel + step * kStepByteCount + column * kStepDepth, &codes[step * kStepDepth],
                kStepDepth);
  }
}

// Activation rows are cut into segments, and the segments of all rows at one depth are consecutive.
// A product therefore reads them as one stream, while the weights of that depth stay in the
// first-level cache.
inline constexpr int kSegmentStepCount = 128;
inline constexpr int kSegmentCodeCount = kSegmentStepCount * kStepDepth;
// A product may divide a segment into chunks of a multiple of this.
inline constexpr int kMinChunkStepCount = 32;

// A segment for simd/short_sums.h. On other instruction sets a segment is only the codes.
inline constexpr int kShortSumStepCount = 4;
struct alignas(64) ShortSumSegment {
  // Codes that are missing from `step`. The two codes of a pair have one sign.
  struct Overflow {
    int32_t magnitudes;  // Four bytes.
    int32_t signs;       // Two 16-bit lanes of 1 or -1.
    int32_t step;
  };

  int8_t codes[kSegmentCodeCount];
  int32_t initial_sums[kSegmentStepCount / kShortSumStepCount];  // Two 16-bit lanes for each group.
  int32_t
      wide_initial_sums[kSegmentStepCount / kShortSumStepCount];  // The sum of both, in 32 bits.
  // How many overflows lie before the end of each kMinChunkStepCount steps.
  uint16_t overflow_ends[kSegmentStepCount / kMinChunkStepCount];
  // A 7-bit row has only `codes` and this: see simd/seven_bit_short_sum_tiles.h.
  uint32_t wide_group_mask;
  Overflow overflows[2 * kSegmentStepCount];
};

// Weights of fewer bits expand to int8 codes, index * multiplier + minimum, and then take the int8
// path. Each group of a column's weights has its own grid: a multiplier and a minimum. They are
// stored in blocks of this many steps.
inline constexpr int kWeightBlockStepCount = 16;

inline constexpr int kInt4GroupStepCount = 8;
struct Int4Block {
  // Byte 2g of a column is the multiplier of group g, and byte 2g + 1 is its minimum.
  int8_t grids[kPanelWidth][4];
  // Low nibbles hold the first group and high nibbles the second.
  uint8_t nibbles[kInt4GroupStepCount][kStepByteCount];
};

inline constexpr int kInt5GroupStepCount = 4;
inline constexpr int kInt5MultiplierBitCount = 3;
inline constexpr int kInt5MinimumStride = 4;
struct Int5Block {
  // One byte for each group of a column. Its low bits are the multiplier less 1, and the others
  // count the strides from -kMaxCode to the minimum.
  uint8_t grids[kPanelWidth][4];
  // The low bits of the indices: low nibbles hold the first 8 steps and high nibbles the others.
  uint8_t nibbles[kWeightBlockStepCount / 2][kStepByteCount];
  // Bit s of a byte of high_bits[h] belongs to step 8h + s.
  uint8_t high_bits[2][kStepByteCount];
};

constexpr int GetStoredStepByteCount(WeightFormat format) {
  if (format == WeightFormat::kInt8) return kStepByteCount;
  return (format == WeightFormat::kInt4 ? sizeof(Int4Block) : sizeof(Int5Block)) /
         kWeightBlockStepCount;
}

// A packed matrix is a sequence of panels: PanelHeader, then the steps or their blocks.
inline size_t GetPanelByteCount(const PackedShape& shape) {
  const size_t step_count = shape.input_count / kStepDepth;
  return sizeof(PanelHeader) + step_count * GetStoredStepByteCount(shape.format);
}

inline int GetPanelCount(const PackedShape& shape) {
  return (shape.output_count + kPanelWidth - 1) / kPanelWidth;
}

// A base-2 logit below every real one. It is finite so that differences of logits are not NaN.
inline constexpr float kMaskedLogit = -1e30F;

// Keeps the inverse of a value scale finite. Smaller scales are treated as this one.
inline constexpr float kMinValueScale = 0x1p-40F;

// A KV block is this header, one panel of keys (a column for each row) and head_size / kPanelWidth
// panels of values (a column for each component).
struct KvBlockHeader {
  // Each cancels what its row adds to SumWords of the block, so that rows are written
  // independently.
  uint32_t row_checksums[kKvBlockRowCount];
  float value_scales[kKvBlockRowCount];
  ColumnScales keys;
  // The logit bias in base 2, plus log2(value scale). Including the value scale in the exponent
  // lets a probability code multiply a value code directly. kMaskedLogit for an unused row.
  float exponent_biases[kKvBlockRowCount];
  // 1 / value scale, which recovers the probability for the softmax denominator. 0 if unused.
  float inverse_value_scales[kKvBlockRowCount];
};
static_assert(kKvBlockRowCount == kPanelWidth);

inline constexpr int kValueStepCount = kKvBlockRowCount / kStepDepth;
inline constexpr int kValuePanelByteCount = kValueStepCount * kStepByteCount;

// Step s of a value panel holds rows s, s + 16, s + 32 and s + 48, so that probabilities are packed
// into bytes by shifts within lanes, at any vector width.
constexpr int GetValueDepth(int row) {
  return row % kValueStepCount * kStepDepth + row / kValueStepCount;
}

struct KvBlockLayout {
  KvBlockLayout(std::byte* data, int head_size)
      : header(reinterpret_cast<KvBlockHeader*>(data)),
        keys(reinterpret_cast<int8_t*>(header + 1)),
        values(keys + kKvBlockRowCount * head_size) {}

  KvBlockHeader* header;
  int8_t* keys;
  int8_t* values;
};

// Arrays with one element a query are padded to a multiple of this, the widest vector.
inline constexpr int kQueryPadding = 16;

// The running softmax of some queries. A query's output is numerators / denominator, and both are
// in units of 2^reference.
struct SoftmaxArrays {
  float* references;
  float* denominators;
  float* skipped_bounds;  // At least what the skipped blocks would have added to the denominator.
  float* numerators;      // [query][head_size]
};

// Token t of some queries sees the rows of a block in (first_token_row + t - window_row_count,
// first_token_row + t].
struct CausalMask {
  int first_token_row;
  int window_row_count;
};

struct QueryArrays {
  int head_size;
  int query_count;  // Token-major: group_size consecutive queries belong to one token.
  int group_size;
  int8_t* codes;  // [query][head_size], with the instruction set's offset.
  float* scales;  // They include the logit scale and log2(e).
};

}  // namespace seqsplit
