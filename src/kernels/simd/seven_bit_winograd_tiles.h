#pragma once

// The Tiles of seven_bit_product.h for VNNI that also use the vector pipes without a multiplier.
//
// A pair of steps takes two byte additions and one multiplication (Winograd, 1968):
//   (a0 + 128 + w1) * (a1 + w0) = a0 * w0 + a1 * w1 + (a0 + 128) * a1 + (w1 + 128) * w0
// With 7-bit codes both factors fit a byte. The last two terms depend only on the row and only on
// the column. A plain step after each pair balances the additions and the multiplications.

#include "kernels/simd/seven_bit_plain_tiles.h"

namespace seqsplit {
namespace {

// Volatile assembly keeps the instruction order, and so the temporaries in two registers.
SEQSPLIT_INLINE Ints AddBytesInOrder(Ints left, Ints right) {
  Ints sums;
  asm volatile("vpaddb %2, %1, %0" : "=v"(sums) : "v"(left), "v"(right));
  return sums;
}

SEQSPLIT_INLINE void AddProductsInOrder(Ints& sums, Ints left, Ints right) {
  if constexpr (kLaneCount == 16) {
    asm volatile("vpdpbusd %2, %1, %0" : "+v"(sums) : "v"(left), "v"(right));
  } else {
    asm volatile("%{vex%} vpdpbusd %2, %1, %0" : "+x"(sums) : "x"(left), "x"(right));
  }
}

SEQSPLIT_INLINE Ints BroadcastInOrder(const int8_t* codes) {
  Ints vector;
  asm volatile("vpbroadcastd %1, %0"
               : "=v"(vector)
               : "m"(*reinterpret_cast<const char(*)[kStepDepth]>(codes)));
  return vector;
}

class WinogradTiles : public HalvedChunk {
 public:
  static constexpr int kRowCount = 5;
  static constexpr int kGroupStepCount = 3;  // A pair and a plain step.
  static constexpr int kPrefetchCount =
      kSegmentStepCount / kGroupStepCount * (kPanelWidth / kTileWidth);

  static int32_t PrepareRow(const ActivationCodes& row, int code_count) {
    static constexpr auto kPairMasks = [] {
      std::array<int32_t, kSegmentStepCount> masks{};
      for (int step = 0; step < kSegmentStepCount; step += kGroupStepCount) masks[step] = -1;
      return masks;
    }();
    Ints products = {};
    for (int begin = 0; begin < code_count; begin += kSegmentCodeCount) {
      const int8_t* codes = row.GetSegment(0, begin / kSegmentCodeCount);
      const int step_count = std::min(kSegmentCodeCount, code_count - begin) / kStepDepth;
      const int grouped_count = step_count - step_count % kGroupStepCount;
      for (int step = 0; step < step_count; step += kLaneCount) {
        const int next_step = std::min(step + kLaneCount, step_count - kLaneCount);
        const auto first = Load<Ints>(codes + step * kStepDepth);
        const Ints second =
            ShiftLanes(first, Load<Ints>(codes + next_step * kStepDepth), LaneIndices());
        const Ints begins_pair =
            Load<Ints>(&kPairMasks[step]) & (GetLaneIndices(LaneIndices()) < grouped_count - step);
        products += AddSignedProducts(Ints{}, first & begins_pair, second ^ kCodeOffsetBytes);
      }
    }
    return PlainTiles::PrepareRow(row, code_count) - 2 * SumIntegerLanes(products);
  }

  [[gnu::noinline]] Words HalveWeights(const int8_t* steps) {
    Words word_sums = {};
    for (int column = 0; column < kPanelWidth; column += kTileWidth) {
      Ints terms[kTileVectorCount] = {};
      size_t offset = column * kStepDepth;
      for (int count = step_count / kGroupStepCount; count != 0; --count) {
        HalvePair(steps + offset, halved_steps + offset, terms, word_sums);
        offset += 2 * kStepByteCount;
        HalvePlainStep(steps + offset, halved_steps + offset, terms, word_sums);
        offset += kStepByteCount;
      }
      for (int count = step_count % kGroupStepCount; count != 0; --count) {
        HalvePlainStep(steps + offset, halved_steps + offset, terms, word_sums);
        offset += kStepByteCount;
      }
      AddColumnTerms(column, terms);
    }
    return word_sums;
  }

  template <int kHeight, bool kPrefetches>
  [[gnu::noinline]] void AddTile(int first_row) {
    TilePrefetcher<kHeight, kPrefetchCount, kPrefetches> prefetcher(*this, first_row);
    for (int column = 0; column < kPanelWidth; column += kTileWidth) {
      Tile<kHeight> tile;
      tile.LoadSums(sums + first_row * kPanelWidth + column, kPanelWidth);
      const int8_t* left = segments + first_row * kSegmentCodeCount;
      const int8_t* step = halved_steps + column * kStepDepth;
      for (int count = AssumePositive(step_count / kGroupStepCount); count != 0; --count) {
        AddPair(tile, left, step);
        AddPlainStep(tile, left + 2 * kStepDepth, step + 2 * kStepByteCount);
        left += kGroupStepCount * kStepDepth;
        step += kGroupStepCount * kStepByteCount;
        prefetcher.PrefetchNextLines();
      }
      for (int count = step_count % kGroupStepCount; count != 0; --count) {
        AddPlainStep(tile, left, step);
        left += kStepDepth;
        step += kStepByteCount;
      }
      tile.StoreSums(sums + first_row * kPanelWidth + column, kPanelWidth);
    }
    prefetch = prefetcher.next_weights;
  }

 private:
  // With 16 registers, a pair's later vectors are stored as differences and added in place, which
  // needs no temporaries.
  static constexpr bool kStoresDifferences = kLaneCount == 8;

  // Returns the lanes of `low` after the first, followed by the first of `high`.
  template <size_t... kLanes>
  SEQSPLIT_INLINE static Ints ShiftLanes(Ints low, Ints high,
                                         std::index_sequence<kLanes...> /*lanes*/) {
    return __builtin_shufflevector(low, high, (kLanes + 1)...);
  }

  // The first step gets the activation codes' offset, so that the two cancel modulo 256.
  SEQSPLIT_INLINE static void HalvePair(const int8_t* pair, int8_t* halved_pair,
                                        Ints (&terms)[kTileVectorCount], Words& word_sums) {
    UnsignedBytes previous[2] = {};
    SEQSPLIT_UNROLL for (int vector = 0; vector < kTileVectorCount; ++vector) {
      Words codes[2];
      Ints halves[2];
      SEQSPLIT_UNROLL for (int step = 0; step < 2; ++step) {
        const size_t offset = step * kStepByteCount + vector * sizeof(Ints);
        codes[step] = Load<Words>(pair + offset);
        halves[step] = HalveCodes(codes[step], step == 0 ? kCodeOffset : 0);
        const auto bytes = reinterpret_cast<UnsignedBytes>(halves[step]);
        StoreBytes(bytes - previous[step], halved_pair + offset);
        if constexpr (kStoresDifferences) previous[step] = bytes;
      }
      word_sums += codes[0] + codes[1];
      terms[vector] = AddSignedProducts(terms[vector], halves[1] ^ kCodeOffsetBytes,
                                        halves[0] ^ kCodeOffsetBytes);
    }
  }

  SEQSPLIT_INLINE static void LoadStep(const int8_t* step, Ints (&weights)[kTileVectorCount]) {
    SEQSPLIT_UNROLL for (int vector = 0; vector < kTileVectorCount; ++vector) {
      weights[vector] = Load<Ints>(step + vector * sizeof(Ints));
    }
  }

  template <int kHeight>
  SEQSPLIT_INLINE static void AddPair(Tile<kHeight>& tile, const int8_t* left, const int8_t* pair) {
    Ints weights[2][kTileVectorCount];
    LoadStep(pair, weights[0]);
    LoadStep(pair + kStepByteCount, weights[1]);
    SEQSPLIT_UNROLL for (int row = 0; row < kHeight; ++row) {
      Ints first = BroadcastInOrder(left + row * kSegmentCodeCount);
      Ints second = BroadcastInOrder(left + row * kSegmentCodeCount + kStepDepth);
      SEQSPLIT_UNROLL for (int vector = 0; vector < kTileVectorCount; ++vector) {
        const Ints unsigned_factors = AddBytesInOrder(first, weights[1][vector]);
        const Ints signed_factors = AddBytesInOrder(second, weights[0][vector]);
        AddProductsInOrder(tile.sums[row][vector], unsigned_factors, signed_factors);
        if constexpr (kStoresDifferences) {
          first = unsigned_factors;
          second = signed_factors;
        }
      }
    }
  }

  template <int kHeight>
  SEQSPLIT_INLINE static void AddPlainStep(Tile<kHeight>& tile, const int8_t* left,
                                           const int8_t* step) {
    Ints weights[kTileVectorCount];
    LoadStep(step, weights);
    SEQSPLIT_UNROLL for (int row = 0; row < kHeight; ++row) {
      const Ints codes = BroadcastInOrder(left + row * kSegmentCodeCount);
      SEQSPLIT_UNROLL for (int vector = 0; vector < kTileVectorCount; ++vector) {
        AddProductsInOrder(tile.sums[row][vector], codes, weights[vector]);
      }
    }
  }
};

}  // namespace
}  // namespace seqsplit
