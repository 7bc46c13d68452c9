#pragma once

// The stages of attention between a batch of queries and one KV block. Logits are in base 2.

#include "kernels/simd/tile_product.h"

namespace seqsplit {
namespace {

// A batch's working set and one block fit in the first-level cache together.
constexpr int kBatchQueryCount = 48;
static_assert(kBatchQueryCount % kQueryPadding == 0);

struct alignas(kCacheLineByteCount) BatchScratch {
  // Each logit plus log2(value scale).
  float exponents[kBatchQueryCount][kKvBlockRowCount];
  // A query's maximum or sum over the block, before the reduction within the vector.
  Floats lane_maxima[kBatchQueryCount];
  Floats lane_sums[kBatchQueryCount];
  // Indexed by the position in selected_queries.
  int8_t probability_codes[kBatchQueryCount][kKvBlockRowCount];
  float maxima[kBatchQueryCount];
  // At least the block's sum, which is computed only for the selected queries.
  float sum_bounds[kBatchQueryCount];
  // The factor that converts the block's sums to the units of the running softmax.
  float weights[kBatchQueryCount];
  // The queries for which the block is not negligible.
  uint8_t selected_queries[kBatchQueryCount + sizeof(uint64_t)];
  int selected_count;
};

// Fills `exponents` and `lane_maxima`.
template <int kHeadSize>
struct KeyProduct {
  template <int kRowCount>
  SEQSPLIT_INLINE void Multiply(int first_query) {
    const KvBlockHeader& header = *block.header;
    for (int column = 0; column < kPanelWidth; column += kTileWidth) {
      Tile<kRowCount> tile;
      tile.LoadSums(GetInitialSums(header.keys) + column, 0);
      for (int step = 0; step < kHeadSize / kStepDepth; step += kUnrolledStepCount) {
        tile.template AddSteps<LeftCodes::kSigned>(
            codes + first_query * kHeadSize + step * kStepDepth, kHeadSize,
            block.keys + step * kStepByteCount + column * kStepDepth);
      }
      Floats key_scales[kTileVectorCount];
      Floats biases[kTileVectorCount];
      LoadVectors(header.keys.scales + column, key_scales);
      LoadVectors(header.exponent_biases + column, biases);
      SEQSPLIT_UNROLL for (int row = 0; row < kRowCount; ++row) {
        const int query = first_query + row;
        const Floats scale = Broadcast(scales[query]);
        Floats maxima;
        SEQSPLIT_UNROLL for (int vector = 0; vector < kTileVectorCount; ++vector) {
          const int key = column + vector * kLaneCount;
          const Floats exponents = MultiplyAdd(
              ConvertToFloats(tile.sums[row][vector]) * key_scales[vector], scale, biases[vector]);
          Store(exponents, &scratch.exponents[query][key]);
          maxima = vector == 0 ? exponents : Max(maxima, exponents);
        }
        scratch.lane_maxima[query] = column == 0 ? maxima : Max(maxima, scratch.lane_maxima[query]);
      }
    }
  }

  const int8_t* codes;
  const float* scales;
  KvBlockLayout block;
  BatchScratch& scratch;
};

// Hides the rows outside [first_row, last_row] from `query`.
inline void MaskRows(int query, int first_row, int last_row, BatchScratch& scratch) {
  Run run;
  SEQSPLIT_UNROLL for (int index = 0; index < kRunVectorCount; ++index) {
    float* exponents = &scratch.exponents[query][index * kLaneCount];
    const Ints rows = GetLaneIndices(LaneIndices()) + index * kLaneCount;
    run[index] =
        ((rows < first_row) | (rows > last_row)) ? Broadcast(kMaskedLogit) : Load(exponents);
    Store(run[index], exponents);
  }
  scratch.lane_maxima[query] = ReduceVectors<Reduction::kMax>(run);
}

// Returns the piecewise linear interpolation of 2^exponents for exponents <= 0, which is up to 6%
// too large. Returns exactly 0 for exponents <= -127.
SEQSPLIT_INLINE Floats InterpolateExp2(Floats exponents) {
  // In [512, 1024) the mantissa of a float is a fixed-point number with 9 integer bits. Shifted
  // into the exponent field, it gives the piecewise linear interpolation of 2^x.
  constexpr float kBase = 512;
  constexpr int kIntegerBitCount = 9;
  // The integer maximum equals the float maximum here, and more execution ports have it.
  const auto biased = reinterpret_cast<Ints>(exponents + (kBase + 127));
  const auto minimum = reinterpret_cast<Ints>(Broadcast(kBase));
  return MakeFloats(reinterpret_cast<Words>(biased > minimum ? biased : minimum)
                    << kIntegerBitCount);
}

// Rows i, i + 16, i + 32 and i + 48 of a block form a group, at any vector width.
constexpr int kQuarterVectorCount = kValueStepCount / kLaneCount;

template <Reduction kReduction>
SEQSPLIT_INLINE Floats ReduceGroups(const float* rows, int vector) {
  Floats quarters[kStepDepth];
  SEQSPLIT_UNROLL for (int quarter = 0; quarter < kStepDepth; ++quarter) {
    quarters[quarter] = Load(rows + quarter * kValueStepCount + vector * kLaneCount);
  }
  return ReduceVectors<kReduction>(quarters);
}

// Fills `sum_bounds` for kLaneCount queries, by giving each row the largest exponent of its group.
// That takes a quarter of the exponentials.
SEQSPLIT_INLINE void ComputeSumBounds(const KvBlockHeader& header, int first_query, int end_query,
                                      BatchScratch& scratch) {
  Floats inverse_scales[kQuarterVectorCount];
  SEQSPLIT_UNROLL for (int vector = 0; vector < kQuarterVectorCount; ++vector) {
    inverse_scales[vector] =
        ReduceGroups<Reduction::kSum>(header.inverse_value_scales, vector) * kMaxCode;
  }
  Floats lane_bounds[kLaneCount];
  SEQSPLIT_UNROLL for (int lane = 0; lane < kLaneCount; ++lane) {
    const int query = first_query + lane;
    Floats bounds[kQuarterVectorCount];
    SEQSPLIT_UNROLL for (int vector = 0; vector < kQuarterVectorCount; ++vector) {
      const Floats maxima = kQuarterVectorCount == 1
                                ? scratch.lane_maxima[query]
                                : ReduceGroups<Reduction::kMax>(
                                      scratch.exponents[std::min(query, end_query - 1)], vector);
      bounds[vector] = InterpolateExp2(maxima - scratch.maxima[query]) * inverse_scales[vector];
    }
    lane_bounds[lane] = ReduceVectors<Reduction::kSum>(bounds);
  }
  Store(ReduceEachVector<Reduction::kSum>(lane_bounds), scratch.sum_bounds + first_query);
}

// Returns 127 * 2^exponents for exponents <= 0, with a relative error below 0.35%, which is less
// than the rounding to a code that follows. Returns exactly 0 for exponents <= -127.
SEQSPLIT_INLINE Floats ApproximateProbabilities(Floats exponents) {
  constexpr uint32_t kMantissaMask = (1U << kMantissaBitCount) - 1;
  const Words linear = GetBits(InterpolateExp2(exponents));
  // A quadratic in the mantissa m approximates 127 * 2^(m - 1) / m.
  const Floats mantissa = MakeFloats((linear & kMantissaMask) | std::bit_cast<uint32_t>(1.0F));
  const Floats slope = MultiplyAdd(mantissa, Broadcast(kMaxCode * 0.233702739F),
                                   Broadcast(kMaxCode * -0.694223697F));
  return MakeFloats(linear) * MultiplyAdd(mantissa, slope, Broadcast(kMaxCode * 1.45707904F));
}

// Fills `probability_codes` and `lane_sums` for the selected queries. The sums use the unrounded
// probabilities.
inline void ComputeProbabilities(const KvBlockHeader& header, BatchScratch& scratch) {
  const int selected_count = scratch.selected_count;
  for (int index = 0; index < selected_count; ++index) {
    const int query = scratch.selected_queries[index];
    const Floats maximum = Broadcast(scratch.maxima[query]);
    Floats sums[kQuarterVectorCount];
    SEQSPLIT_UNROLL for (int vector = 0; vector < kQuarterVectorCount; ++vector) {
      Words codes;
      SEQSPLIT_UNROLL for (int quarter = 0; quarter < kStepDepth; ++quarter) {
        const int row = quarter * kValueStepCount + vector * kLaneCount;
        const Floats probabilities =
            ApproximateProbabilities(Load(&scratch.exponents[query][row]) - maximum);
        const Floats inverse_scales = Load(header.inverse_value_scales + row);
        const Words rounded = GetBits(probabilities + 0x1p23F);
        sums[vector] = quarter == 0 ? probabilities * inverse_scales
                                    : MultiplyAdd(probabilities, inverse_scales, sums[vector]);
        codes = quarter == 0 ? rounded & 0xff : codes | rounded << (8 * quarter);
      }
      StoreBytes(codes, &scratch.probability_codes[index][vector * sizeof(Words)]);
    }
    scratch.lane_sums[query] = ReduceVectors<Reduction::kSum>(sums);
  }
}

// Adds weight * (probability codes x values) to the numerators of the selected queries.
template <int kHeadSize>
struct ValueProduct {
  template <int kRowCount>
  SEQSPLIT_INLINE void Multiply(int first_index) {
    for (int column = 0; column < kHeadSize; column += kTileWidth) {
      const int8_t* steps =
          values + column / kPanelWidth * kValuePanelByteCount + column % kPanelWidth * kStepDepth;
      Tile<kRowCount> tile = {};
      for (int step = 0; step < kValueStepCount; step += kUnrolledStepCount) {
        tile.template AddSteps<LeftCodes::kUnsigned>(
            &scratch.probability_codes[first_index][step * kStepDepth], kKvBlockRowCount,
            steps + step * kStepByteCount);
      }
      SEQSPLIT_UNROLL for (int row = 0; row < kRowCount; ++row) {
        const size_t query = scratch.selected_queries[first_index + row];
        float* targets = numerators + query * kHeadSize + column;
        HideAddress(targets);
        const Floats weight = Broadcast(scratch.weights[query]);
        SEQSPLIT_UNROLL for (int vector = 0; vector < kTileVectorCount; ++vector) {
          float* target = targets + vector * kLaneCount;
          Store(MultiplyAdd(ConvertToFloats(tile.sums[row][vector]), weight, Load(target)), target);
        }
      }
    }
  }

  const int8_t* values;
  const BatchScratch& scratch;
  float* numerators;
};

}  // namespace
}  // namespace seqsplit
