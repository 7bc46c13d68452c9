#include "kernels/attention.h"

#include <algorithm>
#include <atomic>
#include <functional>
#include <mutex>
#include <numbers>
#include <utility>
#include <vector>

#include "base/integer_math.h"
#include "kernels/kernel_table.h"
#include "kernels/prefetch.h"

namespace seqsplit {
namespace {

// Far below every real logit, so the first used row sets the reference; above kMaskedLogit, so a
// block of unused rows does not.
constexpr float kInitialReference = kMaskedLogit / 2;

// The rows of a tile are short and far apart, so the processor does not prefetch them itself.
void PrefetchLaterRow(MatrixView<const float> rows, int row) {
  constexpr int kRowDistance = 3;
  if (row + kRowDistance < rows.row_count) PrefetchValues(rows.GetRow(row + kRowDistance));
}

// One fold that several threads share. Its first thread folds blocks from the front. Other threads
// compute partials from the back, which costs more, and whichever thread finishes last folds those.
class alignas(kCacheLineByteCount) SharedFold {
 public:
  // `partials` has room for every block.
  void Start(const QueryArrays& queries, const SoftmaxArrays& softmax, const KvBlockList& blocks,
             float* partials) {
    queries_ = queries;
    softmax_ = softmax;
    blocks_ = blocks;
    partials_ = partials;
    unclaimed_ = {0, blocks.GetCount()};
    unfinished_count_ = blocks.GetCount();
  }

  int CountUnclaimedBlocks() const { return unclaimed_.load().GetCount(); }
  bool WereBlocksIntact() const { return were_blocks_intact_; }

  void FoldFromFront() {
    for (BlockRange range; (range = Claim(End::kFront)).GetCount() > 0;) {
      if (!GetKernelTable().fold_blocks(queries_, GetBlocks(range), /*mask=*/nullptr, softmax_)) {
        were_blocks_intact_ = false;
      }
      Finish(range);
    }
  }

  void ComputeFromBack() {
    const BlockRange range = Claim(End::kBack);
    if (range.GetCount() == 0) return;
    if (!GetKernelTable().compute_partials(queries_, GetBlocks(range), GetPartial(range.begin))) {
      were_blocks_intact_ = false;
    }
    Finish(range);
  }

 private:
  static constexpr int kMinClaimBlockCount = 4;
  static constexpr int kClaimDivisor = 4;

  enum class End { kFront, kBack };

  struct alignas(8) BlockRange {
    int begin = 0;
    int end = 0;

    int GetCount() const { return end - begin; }
  };

  // Claims shrink with the remaining work, so that the threads finish together after few claims.
  BlockRange Claim(End end) {
    for (BlockRange range = unclaimed_;;) {
      const int count = std::min(range.GetCount(),
                                 std::max(kMinClaimBlockCount, range.GetCount() / kClaimDivisor));
      const bool is_front = end == End::kFront;
      const int middle = is_front ? range.begin + count : range.end - count;
      const BlockRange front{range.begin, middle};
      const BlockRange back{middle, range.end};
      if (unclaimed_.compare_exchange_weak(range, is_front ? back : front)) {
        return is_front ? front : back;
      }
    }
  }

  void Finish(BlockRange range) {
    if (unfinished_count_.fetch_sub(range.GetCount()) > range.GetCount()) return;
    GetKernelTable().fold_partials(
        queries_, {GetPartial(unclaimed_.load().end), GetPartial(blocks_.GetCount())}, softmax_);
  }

  KvBlockList GetBlocks(BlockRange range) const { return blocks_.Slice(range.begin, range.end); }
  float* GetPartial(size_t block) const {
    return partials_ + block * GetPartialFloatCount(queries_);
  }

  QueryArrays queries_{};
  SoftmaxArrays softmax_{};
  KvBlockList blocks_;
  float* partials_ = nullptr;
  std::atomic<BlockRange> unclaimed_;
  std::atomic<int> unfinished_count_ = 0;
  std::atomic<bool> were_blocks_intact_ = true;
};

// 16 MiB, for about eight sessions of 12,000 tokens with the 8B model. Further blocks wait for the
// next batch.
constexpr size_t kPartialBufferFloatCount = size_t{1} << 22;

// The process keeps one idle buffer, because any thread can run a decode step.
AlignedBuffer<float> ExchangeIdlePartials(AlignedBuffer<float> buffer) {
  static std::mutex mutex;
  static AlignedBuffer<float> idle_buffer;
  const std::lock_guard lock(mutex);
  return std::exchange(idle_buffer, std::move(buffer));
}

}  // namespace

void AttentionState::Start(MatrixView<const float> queries, int head_size, float logit_scale) {
  const int group_size = queries.column_count / head_size;
  const int query_count = queries.row_count * group_size;
  const int padded_count = RoundUpToMultiple(query_count, kQueryPadding);
  codes_.Reset(query_count * head_size);
  floats_.Reset(4 * padded_count + query_count * head_size);
  std::ranges::fill(floats_, 0.0F);
  queries_ = {head_size, query_count, group_size, codes_.data(), floats_.data()};
  softmax_ = {.references = &floats_[padded_count],
              .denominators = &floats_[2 * padded_count],
              .skipped_bounds = &floats_[3 * padded_count],
              .numerators = &floats_[4 * padded_count]};
  std::fill_n(softmax_.references, padded_count, kInitialReference);
  were_blocks_intact_ = true;

  const KernelTable& kernels = GetKernelTable();
  const float base2_scale = logit_scale * std::numbers::log2e_v<float>;
  for (int query = 0; query < query_count; ++query) {
    if (query % group_size == 0) PrefetchLaterRow(queries, query / group_size);
    const auto values =
        queries.GetRow(query / group_size).subspan(query % group_size * head_size, head_size);
    queries_.scales[query] =
        base2_scale * kernels.quantize_row(values, kernels.code_offset, &codes_[query * head_size]);
  }
}

void AttentionState::FoldCausal(const KvBlockList& block, int first_token_row,
                                int window_row_count) {
  const CausalMask mask = {first_token_row, window_row_count};
  were_blocks_intact_ &= GetKernelTable().fold_blocks(queries_, block, &mask, softmax_);
}

void AttentionState::Fold(const KvBlockList& blocks) {
  were_blocks_intact_ &= GetKernelTable().fold_blocks(queries_, blocks, /*mask=*/nullptr, softmax_);
}

void AttentionState::CopyTokenSoftmax(const AttentionState& source, int token_index) {
  const int count = queries_.group_size;
  const int first_query = token_index * count;
  std::copy_n(source.softmax_.references, count, softmax_.references + first_query);
  std::copy_n(source.softmax_.denominators, count, softmax_.denominators + first_query);
  std::copy_n(source.softmax_.skipped_bounds, count, softmax_.skipped_bounds + first_query);
  std::copy_n(source.softmax_.numerators, count * queries_.head_size,
              &softmax_.numerators[first_query * queries_.head_size]);
  were_blocks_intact_ &= source.were_blocks_intact_;
}

void AttentionState::Finish(MatrixView<float> output) const {
  const int head_size = queries_.head_size;
  for (int query = 0; query < queries_.query_count; ++query) {
    if (query % queries_.group_size == 0) PrefetchLaterRow(output, query / queries_.group_size);
    const float factor = 1 / softmax_.denominators[query];
    float* destination =
        &output.GetRow(query / queries_.group_size)[query % queries_.group_size * head_size];
    for (int begin = 0; begin < head_size; begin += kPanelWidth) {
      const float* numerators = &softmax_.numerators[query * head_size + begin];
#pragma GCC ivdep
      for (int index = 0; index < kPanelWidth; ++index) {
        destination[begin + index] = numerators[index] * factor;
      }
    }
  }
}

void FoldInParallel(ThreadPool& pool, std::span<const AttentionFold> folds) {
  const int fold_count = static_cast<int>(folds.size());
  const int thread_count = pool.GetThreadCount();
  const bool has_large_fold = std::ranges::any_of(folds, [](const AttentionFold& fold) {
    return fold.state->queries_.query_count > kQueryPadding;
  });
  if (has_large_fold || thread_count == 1 || fold_count == 0) {
    pool.ParallelFor(fold_count, [&](int index) { folds[index].state->Fold(folds[index].blocks); });
    return;
  }

  AlignedBuffer<float> partials = ExchangeIdlePartials({});
  partials.Reset(kPartialBufferFloatCount);
  size_t used_float_count = 0;
  std::vector<AttentionFold> batch;
  for (auto [state, blocks] : folds) {
    const size_t block_float_count = GetPartialFloatCount(state->queries_);
    while (blocks.GetCount() > 0) {
      const auto block_count = static_cast<int>(std::min<size_t>(
          blocks.GetCount(), (partials.size() - used_float_count) / block_float_count));
      if (block_count > 0) batch.push_back({state, blocks.Slice(0, block_count)});
      used_float_count += block_count * block_float_count;
      blocks = blocks.Slice(block_count, blocks.GetCount());
      if (blocks.GetCount() == 0) break;
      AttentionState::FoldBatch(pool, std::exchange(batch, {}), partials.data());
      used_float_count = 0;
    }
  }
  if (!batch.empty()) AttentionState::FoldBatch(pool, batch, partials.data());
  ExchangeIdlePartials(std::move(partials));
}

void AttentionState::FoldBatch(ThreadPool& pool, std::span<const AttentionFold> folds,
                               float* partials) {
  const int fold_count = static_cast<int>(folds.size());
  const int thread_count = pool.GetThreadCount();
  std::vector<SharedFold> shared_folds(folds.size());
  for (int index = 0; index < fold_count; ++index) {
    const auto [state, blocks] = folds[index];
    shared_folds[index].Start(state->queries_, state->softmax_, blocks, partials);
    partials += ptrdiff_t{blocks.GetCount()} * GetPartialFloatCount(state->queries_);
  }

  pool.ParallelFor(fold_count + thread_count - 1, [&](int index) {
    if (index < fold_count) return shared_folds[index].FoldFromFront();
    while (true) {
      SharedFold& longest =
          *std::ranges::max_element(shared_folds, {}, &SharedFold::CountUnclaimedBlocks);
      if (longest.CountUnclaimedBlocks() == 0) return;
      longest.ComputeFromBack();
    }
  });
  for (int index = 0; index < fold_count; ++index) {
    folds[index].state->were_blocks_intact_ &= shared_folds[index].WereBlocksIntact();
  }
}

}  // namespace seqsplit
