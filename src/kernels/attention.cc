#include "kernels/attention.h"

#include <algorithm>
#include <atomic>
#include <numbers>
#include <vector>

#include "kernels/kernel_table.h"

namespace seqsplit {
namespace {

// Far below every real logit, so the first used row sets the reference; above kMaskedLogit, so a
// block of unused rows does not.
constexpr float kInitialReference = kMaskedLogit / 2;

constexpr size_t kPartialTaskBlockCount = 16;

struct PartialTask {
  size_t fold_index;
  size_t first_block;
};

struct PartialProgress {
  size_t first_float = 0;
  std::atomic<int> unfinished_task_count = 0;
};

}  // namespace

void AttentionState::Start(MatrixView<const float> queries, int head_size, float logit_scale) {
  const int group_size = queries.column_count / head_size;
  const int query_count = queries.row_count * group_size;
  const int padded_count = (query_count + kQueryPadding - 1) / kQueryPadding * kQueryPadding;
  codes_.Reset(query_count * head_size);
  floats_.Reset(3 * padded_count + query_count * head_size);
  std::ranges::fill(floats_, 0.0F);
  queries_ = {head_size, query_count, group_size, codes_.data(), floats_.data()};
  softmax_ = {.references = &floats_[padded_count],
              .denominators = &floats_[2 * padded_count],
              .numerators = &floats_[3 * padded_count]};
  std::fill_n(softmax_.references, padded_count, kInitialReference);

  const KernelTable& kernels = GetKernelTable();
  const float base2_scale = logit_scale * std::numbers::log2e_v<float>;
  for (int query = 0; query < query_count; ++query) {
    const auto values =
        queries.GetRow(query / group_size).subspan(query % group_size * head_size, head_size);
    queries_.scales[query] =
        base2_scale * kernels.quantize_row(values, kernels.code_offset, &codes_[query * head_size]);
  }
}

void AttentionState::FoldCausal(const KvBlock& block, int first_token_row) {
  GetKernelTable().fold_causal_block(queries_, block, first_token_row, softmax_);
}

void AttentionState::Fold(std::span<const KvBlock> blocks) {
  GetKernelTable().fold_blocks(queries_, blocks, softmax_);
}

void AttentionState::Finish(MatrixView<float> output) const {
  const int head_size = queries_.head_size;
  for (int query = 0; query < queries_.query_count; ++query) {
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
  const int thread_count = pool.GetAvailableThreadCount();
  const bool has_large_fold = std::ranges::any_of(folds, [](const AttentionFold& fold) {
    return fold.state->queries_.query_count > kQueryPadding;
  });
  // Whole folds do less work, because they skip negligible blocks. Prefer them if they balance.
  if (has_large_fold || fold_count % thread_count == 0 || fold_count >= 4 * thread_count) {
    pool.ParallelFor(fold_count, [&](int index) { folds[index].state->Fold(folds[index].blocks); });
    return;
  }

  std::vector<PartialTask> tasks;
  std::vector<PartialProgress> progress(folds.size());
  size_t float_count = 0;
  for (size_t index = 0; index < folds.size(); ++index) {
    const size_t block_count = folds[index].blocks.size();
    progress[index].first_float = float_count;
    float_count += block_count * GetPartialFloatCount(folds[index].state->queries_);
    for (size_t block = 0; block < block_count; block += kPartialTaskBlockCount) {
      tasks.push_back({.fold_index = index, .first_block = block});
      ++progress[index].unfinished_task_count;
    }
  }
  thread_local AlignedBuffer<float> partial_buffer;
  partial_buffer.Reset(float_count);
  float* const all_partials = partial_buffer.data();

  const KernelTable& kernels = GetKernelTable();
  pool.ParallelFor(static_cast<int>(tasks.size()), [&](int index) {
    const auto [fold_index, first_block] = tasks[index];
    const auto [state, blocks] = folds[fold_index];
    float* partials = all_partials + progress[fold_index].first_float;
    const size_t block_count = std::min(kPartialTaskBlockCount, blocks.size() - first_block);
    kernels.compute_partials(state->queries_, blocks.subspan(first_block, block_count),
                             partials + first_block * GetPartialFloatCount(state->queries_));
    if (--progress[fold_index].unfinished_task_count == 0) {
      kernels.fold_partials(state->queries_,
                            {partials, blocks.size() * GetPartialFloatCount(state->queries_)},
                            state->softmax_);
    }
  });
}

}  // namespace seqsplit
