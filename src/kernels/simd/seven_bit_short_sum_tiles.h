#pragma once

// The Tiles of seven_bit_product.h for AVX2. With 7-bit codes no pair of products saturates, and
// 16-bit sums stay in registers for a group of 16 steps. As in short_sums.h, the operands' norms
// bound those sums. A group that exceeds kMaxSquaredNorm is widened after each step.

#include "kernels/simd/seven_bit_plain_tiles.h"
#include "kernels/simd/short_sums.h"

namespace seqsplit {
namespace {

class ShortSumTiles : public SevenBitChunk {
  static constexpr int kGroupStepCount = 16;
  static constexpr int kGroupCodeCount = kGroupStepCount * kStepDepth;
  static constexpr int kGroupCount = kSegmentStepCount / kGroupStepCount;
  static constexpr int kPassCount = kPanelWidth / kTileWidth;
  static constexpr int kMaxSquaredNorm = INT16_MAX;
  static_assert(kTileVectorCount == 2);

 public:
  static constexpr int kRowCount = 6;
  static constexpr int kPrefetchCount = kPassCount * kGroupCount;

  // Makes the codes unsigned by adding kMaxSevenBitCode, and sets each segment's wide_group_mask.
  static int32_t PrepareRow(const ActivationCodes& row, int code_count) {
    const int32_t row_term = PlainTiles::PrepareRow(row, code_count);
    for (int begin = 0; begin < code_count; begin += kSegmentCodeCount) {
      auto& segment =
          *reinterpret_cast<ShortSumSegment*>(row.GetSegment(0, begin / kSegmentCodeCount));
      const int group_count = std::min(kGroupCount, (code_count - begin) / kGroupCodeCount);
      unsigned wide_group_mask = 0;
      for (int group = 0; group < group_count; ++group) {
        WrappingShorts squares = {};
        SEQSPLIT_UNROLL for (int index = 0; index < kGroupCodeCount; index += sizeof(Ints)) {
          int8_t* codes = segment.codes + group * kGroupCodeCount + index;
          squares = AddSaturating(squares, SumPairSquares(Load<Ints>(codes)));
          StoreBytes(Load<UnsignedBytes>(codes) + uint8_t{kMaxSevenBitCode}, codes);
        }
        squares = CombineStepGroups(squares, AddSaturating);
        const int squared_norm =
            std::max(squares[0] + squares[kLaneCount], squares[1] + squares[kLaneCount + 1]);
        wide_group_mask |= unsigned{squared_norm > kMaxSquaredNorm} << group;
      }
      segment.wide_group_mask = wide_group_mask;
    }
    return row_term;
  }

  [[gnu::noinline]] Words HalveWeights(const int8_t* steps) {
    Words word_sums = {};
    wide_group_masks_.fill(0);
    for (int group = 0; group < step_count / kGroupStepCount; ++group) {
      for (int pass = 0; pass < kPassCount; ++pass) {
        const int8_t* codes = steps + GetPanelOffset(pass * kTileWidth, group * kGroupCodeCount);
        wide_group_masks_[pass] |= unsigned{HalveGroup(codes, groups_[pass][group], word_sums)}
                                   << group;
      }
    }
    return word_sums;
  }

  // AVX2 interleaves no products, so kPrefetches has no effect.
  template <int kHeight, bool kPrefetches>
  [[gnu::noinline]] void AddTile(int first_row) {
    const auto* rows = reinterpret_cast<const ShortSumSegment*>(segments) + first_row;
    const int group_count = step_count / kGroupStepCount;
    unsigned row_mask = 0;
    SEQSPLIT_UNROLL for (int row = 0; row < kHeight; ++row) {
      row_mask |= rows[row].wide_group_mask;
      PrefetchLine(&rows[kHeight + row].wide_group_mask);
    }
    for (int pass = 0; pass < kPassCount; ++pass) {
      int32_t* const tile_sums = sums + first_row * kPanelWidth + pass * kTileWidth;
      SEQSPLIT_UNROLL for (int line = 0; line < 2 * kHeight; ++line) {
        PrefetchLine(rows[kHeight + line / 2].codes + (2 * pass + line % 2) * kCacheLineByteCount);
      }
      for (int group = 0; group < group_count; ++group) {
        const int8_t* left = rows->codes + group * kGroupCodeCount;
        PrefetchToSecondLevel(prefetch);
        prefetch += prefetch_stride;
        if (((row_mask | wide_group_masks_[pass]) >> group & 1) != 0) [[unlikely]] {
          AddWideGroup(left, kHeight, groups_[pass][group], tile_sums);
        } else {
          AddGroup<kHeight>(left, groups_[pass][group], tile_sums);
        }
      }
    }
  }

 private:
  struct WeightGroup {
    Ints steps[kGroupStepCount][kTileVectorCount];
    Shorts code_sums[kTileVectorCount];
  };

  // Returns whether the group exceeds kMaxSquaredNorm.
  SEQSPLIT_INLINE static bool HalveGroup(const int8_t* steps, WeightGroup& group,
                                         Words& word_sums) {
    WrappingShorts squares[kTileVectorCount] = {};
    Shorts code_sums[kTileVectorCount] = {};
    for (int step = 0; step < kGroupStepCount; ++step) {
      SEQSPLIT_UNROLL for (int vector = 0; vector < kTileVectorCount; ++vector) {
        const auto codes = Load<Words>(steps + step * kStepByteCount + vector * sizeof(Words));
        const Ints halves = HalveCodes(codes);
        word_sums += codes;
        group.steps[step][vector] = halves;
        squares[vector] = AddSaturating(squares[vector], SumPairSquares(halves));
        code_sums[vector] += MultiplyPairs(kByteOnes, halves);
      }
    }
    group.code_sums[0] = code_sums[0];
    group.code_sums[1] = code_sums[1];
    const Shorts exceeds = (squares[0] > kMaxSquaredNorm) | (squares[1] > kMaxSquaredNorm);
    return _mm256_movemask_epi8(reinterpret_cast<__m256i>(exceeds)) != 0;
  }

  // The 16-bit sums start from the value that cancels the activation codes' offset, and may wrap
  // around on the way.
  template <int kHeight>
  SEQSPLIT_INLINE static void AddGroup(const int8_t* left, const WeightGroup& group,
                                       int32_t* tile_sums) {
    WrappingShorts tile[kHeight][kTileVectorCount];
    SEQSPLIT_UNROLL for (int row = 0; row < kHeight; ++row) {
      SEQSPLIT_UNROLL for (int vector = 0; vector < kTileVectorCount; ++vector) {
        tile[row][vector] =
            -reinterpret_cast<WrappingShorts>(group.code_sums[vector]) * kMaxSevenBitCode;
      }
    }
    SEQSPLIT_PRAGMA(GCC unroll 4) for (int step = 0; step < kGroupStepCount; ++step) {
      const Ints right[kTileVectorCount] = {group.steps[step][0], group.steps[step][1]};
      SEQSPLIT_UNROLL for (int row = 0; row < kHeight; ++row) {
        const int8_t* row_codes = left + row * sizeof(ShortSumSegment) + step * kStepDepth;
        Ints codes;
        Ints products;
        // One statement, so that it needs only the two registers that remain.
        asm volatile(
            "vbroadcastss %6, %2\n vpmaddubsw %4, %2, %3\n vpmaddubsw %5, %2, %2\n"
            "vpaddw %3, %0, %0\n vpaddw %2, %1, %1"
            : "+x"(tile[row][0]), "+x"(tile[row][1]), "=&x"(codes), "=&x"(products)
            : "x"(right[0]), "x"(right[1]),
              "m"(*reinterpret_cast<const char(*)[kStepDepth]>(row_codes)));
      }
    }
    SEQSPLIT_UNROLL for (int row = 0; row < kHeight; ++row) {
      SEQSPLIT_UNROLL for (int vector = 0; vector < kTileVectorCount; ++vector) {
        int32_t* const totals = tile_sums + row * kPanelWidth + vector * kLaneCount;
        StoreBytes(Load<Ints>(totals) + AddLanePairs(reinterpret_cast<Shorts>(tile[row][vector])),
                   totals);
      }
    }
  }

  [[gnu::noinline]] static void AddWideGroup(const int8_t* left, int row_count,
                                             const WeightGroup& group, int32_t* tile_sums) {
    for (int row = 0; row < row_count; ++row, left += sizeof(ShortSumSegment)) {
      SEQSPLIT_UNROLL for (int vector = 0; vector < kTileVectorCount; ++vector) {
        int32_t* const stored = tile_sums + row * kPanelWidth + vector * kLaneCount;
        Ints totals = Load<Ints>(stored) - AddLanePairs(group.code_sums[vector]) * kMaxSevenBitCode;
        SEQSPLIT_UNROLL for (int step = 0; step < kGroupStepCount; ++step) {
          totals = AddUnsignedProducts(totals, LoadBroadcast(left + step * kStepDepth),
                                       group.steps[step][vector]);
        }
        StoreBytes(totals, stored);
      }
    }
  }

  alignas(kCacheLineByteCount) WeightGroup groups_[kPassCount][kGroupCount];
  // For each kTileWidth columns, a bit for each group that exceeds kMaxSquaredNorm.
  std::array<unsigned, kPassCount> wide_group_masks_;
};

}  // namespace
}  // namespace seqsplit
