#pragma once

// The running softmax over KV blocks. A block's maximum, sum and value product depend only on the
// query and the block; folding them into the running state is the only ordered step.

#include "kernels/simd/attention_products.h"
#include "kernels/simd/checksum_kernels.h"

namespace seqsplit {
namespace {

// The blocks that a query skips together weigh at most this share of its denominator. The error is
// about a tenth of that, because the bounds are loose and the denominator keeps growing.
constexpr float kMaxSkippedShare = 0x1p-3F;
// One block may use this share of the budget that remains, so that the budget goes to the lightest
// blocks. See journal/bounded-block-skipping.md for both values.
constexpr float kBlockBudgetShare = 0x1p-5F;
// The reference moves only when a block's maximum exceeds it by this much, which is rare.
constexpr float kReferenceHeadroom = 24;

// Element i lists the indices of the set bits of i, one in each byte, from the lowest byte up.
constexpr std::array<uint64_t, 256> kSetBitIndices = [] {
  std::array<uint64_t, 256> table{};
  for (unsigned bits = 0; bits < table.size(); ++bits) {
    for (int index = 7; index >= 0; --index) {
      if ((bits >> index & 1) != 0) table[bits] = table[bits] << 8 | index;
    }
  }
  return table;
}();

// Prefetches a block in equal portions, one before each stage of the work
// on the previous block. A single burst would stall the processor until most of it had arrived.
class BlockPrefetcher {
 public:
  BlockPrefetcher(int head_size, int batch_count)
      : byte_count_(KvBlock::GetByteCount(head_size)),
        portion_line_count_(byte_count_ / kCacheLineByteCount / (kStageCount * batch_count + 1) +
                            1) {}

  // Does nothing if `index` is past the end.
  void StartBlock(std::span<const KvBlock> blocks, size_t index) {
    if (index >= blocks.size()) return;
    next_ = blocks[index].GetData();
    end_ = blocks[index].GetData() + byte_count_;
  }

  SEQSPLIT_INLINE void PrefetchPortion() {
    for (size_t line = 0; line < portion_line_count_ && next_ < end_; ++line) {
      PrefetchLine(next_);
      next_ += kCacheLineByteCount;
    }
  }

 private:
  static constexpr int kStageCount = 4;  // For each batch. The checksum is one more.

  size_t byte_count_;
  size_t portion_line_count_;
  const std::byte* next_ = nullptr;
  const std::byte* end_ = nullptr;
};

// At most kBatchQueryCount consecutive queries of a state.
template <int kHeadSize>
class QueryBatch {
 public:
  QueryBatch(const QueryArrays& queries, int first_query, BatchScratch& scratch,
             BlockPrefetcher& prefetcher)
      : queries_(queries),
        first_query_(first_query),
        count_(std::min(kBatchQueryCount, queries.query_count - first_query)),
        scratch_(scratch),
        prefetcher_(prefetcher) {}

  // Fills `exponents`, `maxima` and `sum_bounds`. Without `mask`, the queries see every row.
  SEQSPLIT_INLINE void ComputeExponents(const KvBlockLayout& block, const CausalMask* mask) const {
    KeyProduct<kHeadSize> product{queries_.codes + first_query_ * kHeadSize,
                                  queries_.scales + first_query_, block, scratch_};
    prefetcher_.PrefetchPortion();
    ForEachRowTile(product, 0, count_);
    prefetcher_.PrefetchPortion();
    if (mask != nullptr) {
      for (int query = 0; query < count_; ++query) {
        const int last_row = mask->first_token_row + (first_query_ + query) / queries_.group_size;
        MaskRows(query, last_row - mask->window_row_count + 1, last_row, scratch_);
      }
    }
    for (int query = 0; query < count_; query += kLaneCount) {
      Store(ReduceEachVector<Reduction::kMax>(scratch_.lane_maxima + query),
            scratch_.maxima + query);
    }
    for (int query = 0; query < count_; query += kLaneCount) {
      if (mask == nullptr) {
        ComputeSumBounds(*block.header, query, count_, scratch_);
      } else {
        // The scales of later rows must not affect a query, so this bound is a constant.
        Store(Broadcast(kKvBlockRowCount * kMaxCode / kMinValueScale), scratch_.sum_bounds + query);
      }
    }
  }

  // Fills `weights`, with 0 for the queries that skip the block, and `selected_queries`.
  SEQSPLIT_INLINE void SelectQueries(const float* maxima, const float* sum_bounds,
                                     const SoftmaxArrays& softmax) const {
    int selected_count = 0;
    for (int query = 0; query < count_; query += kLaneCount) {
      const int index = first_query_ + query;
      const Floats block_maxima = Load(maxima + query);
      const Ints is_query = GetLaneIndices(LaneIndices()) < count_ - query;
      const Ints is_above = block_maxima - Load(softmax.references + index) > kReferenceHeadroom;
      if (GetLaneMask(is_above & is_query) != 0) [[unlikely]] {
        RaiseReferences(is_above & is_query, block_maxima, index, softmax);
      }
      const Floats weights = ComputeExp2(block_maxima - Load(softmax.references + index));
      const Floats bounds = weights * Load(sum_bounds + query);
      const Floats skipped = Load(softmax.skipped_bounds + index);
      const Floats budgets = Load(softmax.denominators + index) * kMaxSkippedShare - skipped;
      const Ints is_selected = is_query & (bounds > budgets * kBlockBudgetShare);
      Store(is_selected ? skipped : skipped + bounds, softmax.skipped_bounds + index);
      Store(is_selected ? weights : Floats{}, scratch_.weights + query);
      const unsigned mask = GetLaneMask(is_selected);
      SEQSPLIT_UNROLL for (int lane = 0; lane < kLaneCount; lane += 8) {
        const uint8_t bits = mask >> lane;
        StoreBytes(kSetBitIndices[bits] + (query + lane) * 0x0101010101010101U,
                   scratch_.selected_queries + selected_count);
        selected_count += std::popcount(bits);
      }
    }
    scratch_.selected_count = selected_count;
  }

  SEQSPLIT_INLINE void SelectEveryQuery() const {
    for (int query = 0; query < count_; ++query) {
      scratch_.selected_queries[query] = query;
      scratch_.weights[query] = 1;
    }
    scratch_.selected_count = count_;
  }

  // `numerators` starts at the state's first query.
  SEQSPLIT_INLINE void AddValues(const KvBlockLayout& block, float* numerators) const {
    prefetcher_.PrefetchPortion();
    ComputeProbabilities(*block.header, scratch_);
    prefetcher_.PrefetchPortion();
    ValueProduct<kHeadSize> product{block.values, scratch_, numerators + first_query_ * kHeadSize};
    ForEachRowTile(product, 0, scratch_.selected_count);
  }

  // Adds the block sums of the kLaneCount queries from `query` on.
  SEQSPLIT_INLINE void AddToDenominators(int query, Floats sums, float* denominators) const {
    float* target = denominators + first_query_ + query;
    const Floats weights = Load(scratch_.weights + query);
    Store(weights > 0 ? MultiplyAdd(sums, weights, Load(target)) : Load(target), target);
  }

  SEQSPLIT_INLINE Floats GetSums(int query) const {
    return ReduceEachVector<Reduction::kSum>(scratch_.lane_sums + query);
  }

  [[gnu::noinline]] void Fold(const KvBlockLayout& block, const CausalMask* mask,
                              const SoftmaxArrays& softmax) const {
    ComputeExponents(block, mask);
    SelectQueries(scratch_.maxima, scratch_.sum_bounds, softmax);
    AddValues(block, softmax.numerators);
    for (int query = 0; query < count_; query += kLaneCount) {
      AddToDenominators(query, GetSums(query), softmax.denominators);
    }
  }

  // After SelectEveryQuery, for the only batch of a state.
  [[gnu::noinline]] void ComputePartial(const KvBlockLayout& block, float* partial) const {
    std::fill_n(partial, GetPartialFloatCount(queries_), 0.0F);
    ComputeExponents(block, /*mask=*/nullptr);
    AddValues(block, partial + kPartialNumeratorOffset);
    for (int query = 0; query < count_; query += kLaneCount) {
      Store(Load(scratch_.maxima + query), partial + query);
      Store(GetSums(query), partial + kPartialSumOffset + query);
      Store(Load(scratch_.sum_bounds + query), partial + kPartialBoundOffset + query);
    }
  }

 private:
  [[gnu::noinline]] static void RaiseReferences(Ints is_raised, Floats maxima, int first_index,
                                                const SoftmaxArrays& softmax) {
    const Floats factors = ComputeExp2(Load(softmax.references + first_index) - maxima);
    for (int lane = 0; lane < kLaneCount; ++lane) {
      if (is_raised[lane] == 0) continue;
      const int index = first_index + lane;
      softmax.references[index] = maxima[lane];
      softmax.denominators[index] *= factors[lane];
      softmax.skipped_bounds[index] *= factors[lane];
      for (int column = 0; column < kHeadSize; column += kLaneCount) {
        float* target = softmax.numerators + index * kHeadSize + column;
        Store(Load(target) * factors[lane], target);
      }
    }
  }

  const QueryArrays& queries_;
  int first_query_;
  int count_;
  BatchScratch& scratch_;
  BlockPrefetcher& prefetcher_;
};

// Reductions read whole vectors of queries, so the elements past the last query must be defined.
inline void ClearReductions(BatchScratch& scratch) {
  std::memset(scratch.lane_maxima, 0, sizeof(scratch.lane_maxima));
  std::memset(scratch.lane_sums, 0, sizeof(scratch.lane_sums));
}

// Calls use_block(index, block) for each block, and returns whether all passed their checksums.
template <int kHeadSize, typename UseBlock>
SEQSPLIT_INLINE bool ForEachBlock(const KvBlockList& blocks, BlockPrefetcher& prefetcher,
                                  const UseBlock& use_block) {
  constexpr size_t kByteCount = sizeof(KvBlockHeader) + size_t{2} * kKvBlockRowCount * kHeadSize;
  alignas(kCacheLineByteCount) std::byte loaded_bytes[kByteCount];
  const std::span<const KvBlock> stored_blocks = blocks.GetStoredBlocks();
  bool is_intact = true;
  for (int index = 0; index < blocks.GetCount(); ++index) {
    const bool is_stored = index < std::ssize(stored_blocks);
    if (!is_stored) is_intact &= blocks.LoadBlock(index, {loaded_bytes, kHeadSize});
    std::byte* data = is_stored ? stored_blocks[index].GetData() : loaded_bytes;
    prefetcher.StartBlock(stored_blocks, index + 1);
    use_block(index, KvBlockLayout(data, kHeadSize));
    prefetcher.PrefetchPortion();
    if (is_stored) is_intact &= ComputeWordSum(data, kByteCount) == 0;
  }
  return is_intact;
}

template <int kHeadSize>
bool FoldBlocksOfSize(const QueryArrays& queries, const KvBlockList& blocks, const CausalMask* mask,
                      const SoftmaxArrays& softmax) {
  BatchScratch scratch;
  ClearReductions(scratch);
  const int batch_count = (queries.query_count + kBatchQueryCount - 1) / kBatchQueryCount;
  BlockPrefetcher prefetcher(kHeadSize, batch_count);
  return ForEachBlock<kHeadSize>(blocks, prefetcher, [&](int, const KvBlockLayout& block) {
    for (int batch = 0; batch < batch_count; ++batch) {
      QueryBatch<kHeadSize>(queries, batch * kBatchQueryCount, scratch, prefetcher)
          .Fold(block, mask, softmax);
    }
  });
}

template <int kHeadSize>
bool ComputePartialsOfSize(const QueryArrays& queries, const KvBlockList& blocks, float* partials) {
  BatchScratch scratch;
  ClearReductions(scratch);
  BlockPrefetcher prefetcher(kHeadSize, 1);
  const QueryBatch<kHeadSize> batch(queries, 0, scratch, prefetcher);
  batch.SelectEveryQuery();
  return ForEachBlock<kHeadSize>(blocks, prefetcher, [&](int index, const KvBlockLayout& block) {
    batch.ComputePartial(block, partials + index * GetPartialFloatCount(queries));
  });
}

template <int kHeadSize>
void FoldPartialsOfSize(const QueryArrays& queries, std::span<const float> partials,
                        const SoftmaxArrays& softmax) {
  BatchScratch scratch;
  BlockPrefetcher prefetcher(kHeadSize, 1);
  const QueryBatch<kHeadSize> batch(queries, 0, scratch, prefetcher);
  for (size_t begin = 0; begin < partials.size(); begin += GetPartialFloatCount(queries)) {
    const float* partial = &partials[begin];
    batch.SelectQueries(partial, partial + kPartialBoundOffset, softmax);
    for (int query = 0; query < queries.query_count; query += kLaneCount) {
      batch.AddToDenominators(query, Load(partial + kPartialSumOffset + query),
                              softmax.denominators);
    }
    for (const int query : std::span(scratch.selected_queries, scratch.selected_count)) {
      const Floats weight = Broadcast(scratch.weights[query]);
      for (int index = query * kHeadSize; index < (query + 1) * kHeadSize; index += kLaneCount) {
        float* target = softmax.numerators + index;
        Store(MultiplyAdd(Load(partial + kPartialNumeratorOffset + index), weight, Load(target)),
              target);
      }
    }
  }
}

struct SizedAttentionKernels {
  decltype(&FoldBlocksOfSize<kMinHeadSize>) fold_blocks;
  decltype(&ComputePartialsOfSize<kMinHeadSize>) compute_partials;
  decltype(&FoldPartialsOfSize<kMinHeadSize>) fold_partials;
};

template <int kHeadSize = kMinHeadSize>
SizedAttentionKernels SelectAttentionKernels(int head_size) {
  if constexpr (kHeadSize < kMaxHeadSize) {
    if (head_size > kHeadSize) return SelectAttentionKernels<2 * kHeadSize>(head_size);
  }
  return {FoldBlocksOfSize<kHeadSize>, ComputePartialsOfSize<kHeadSize>,
          FoldPartialsOfSize<kHeadSize>};
}

inline bool FoldBlocks(const QueryArrays& queries, const KvBlockList& blocks,
                       const CausalMask* mask, const SoftmaxArrays& softmax) {
  return SelectAttentionKernels(queries.head_size).fold_blocks(queries, blocks, mask, softmax);
}

inline bool ComputePartials(const QueryArrays& queries, const KvBlockList& blocks,
                            float* partials) {
  return SelectAttentionKernels(queries.head_size).compute_partials(queries, blocks, partials);
}

inline void FoldPartials(const QueryArrays& queries, std::span<const float> partials,
                         const SoftmaxArrays& softmax) {
  SelectAttentionKernels(queries.head_size).fold_partials(queries, partials, softmax);
}

}  // namespace
}  // namespace seqsplit
