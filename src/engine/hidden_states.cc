#include "engine/hidden_states.h"

#include <algorithm>
#include <cmath>

#include "base/integer_math.h"
#include "engine/forward_pass.h"

namespace seqsplit {
namespace {

HiddenState SummarizeRows(MatrixView<const float> rows) {
  HiddenState state{std::vector<float>(rows.column_count), std::vector<float>(rows.column_count)};
  for (int row_index = 0; row_index < rows.row_count; ++row_index) {
    const std::span<const float> row = rows.GetRow(row_index);
    double square_sum = 1e-20;
    for (const double value : row) square_sum += value * value;
    const auto scale = static_cast<float>(std::sqrt(rows.column_count / square_sum));
    for (int column = 0; column < rows.column_count; ++column) {
      state.last_row[column] = scale * row[column];
      state.mean_row[column] += state.last_row[column] / static_cast<float>(rows.row_count);
    }
  }
  return state;
}

Result<std::vector<HiddenState>> RunLayers(Runtime& runtime,
                                           std::span<const PassSequence> sequences,
                                           int layer_count) {
  for (const PassSequence& sequence : sequences) {
    const int64_t token_count = sequence.first_position + std::ssize(sequence.tokens);
    if (token_count > runtime.shape.max_position_count) {
      return MakeError(ErrorCode::kInvalidArgument, "{} tokens exceed the context limit of {}",
                       token_count, runtime.shape.max_position_count);
    }
  }
  std::vector<HiddenState> states;
  const auto store_state = [&](TensorKind kind, int layer, int, MatrixView<const float> rows) {
    if (kind == TensorKind::kLayerOutput && layer == layer_count - 1)
      states.push_back(SummarizeRows(rows));
  };
  ForwardPass pass(runtime, sequences, {.end_layer = layer_count, .on_tensor = store_state});
  for (Progress progress = Progress::kRunnable; progress != Progress::kDone;) {
    SEQSPLIT_RETURN_IF_ERROR(runtime.wait_until_runnable());
    SEQSPLIT_ASSIGN_OR_RETURN(progress, pass.Resume());
  }
  return states;
}

}  // namespace

HiddenStateReader::HiddenStateReader(Runtime& runtime, int prefix_token_count, int layer_count)
    : runtime_(&runtime),
      prefix_token_count_(prefix_token_count),
      layer_count_(layer_count),
      prefix_cache_(
          std::make_unique<KvCache>(runtime, Plan{.slices = {{0, prefix_token_count}}}, 0)) {}

Result<HiddenStateReader> HiddenStateReader::Create(Runtime& runtime,
                                                    std::span<const TokenId> prefix,
                                                    int layer_count) {
  HiddenStateReader reader(runtime, static_cast<int>(prefix.size()), layer_count);
  for (int begin = 0; begin < reader.prefix_token_count_; begin += kMaxBatchRowCount) {
    const int row_count = std::min(kMaxBatchRowCount, reader.prefix_token_count_ - begin);
    const PassSequence sequence{reader.prefix_cache_.get(), begin, prefix.subspan(begin, row_count),
                                /*first_logit_position=*/0};
    SEQSPLIT_RETURN_IF_ERROR(RunLayers(runtime, {&sequence, 1}, layer_count));
  }
  return reader;
}

int64_t CountBlockBytes(const ModelShape& shape, int layer_count) {
  int64_t block_bytes = 0;
  for (int layer = 0; layer < layer_count; ++layer) {
    block_bytes += shape.GetKvHeadCount(layer) *
                   static_cast<int64_t>(KvBlock::GetByteCount(shape.GetHeadSize(layer)));
  }
  return block_bytes;
}

int64_t HiddenStateReader::EstimateCacheBytes(const ModelShape& shape, int prefix_token_count,
                                              int layer_count) {
  // Each sequence copies the prefix's last block, and each cache ends inside a slab.
  const int block_count =
      DivideRoundingUp(prefix_token_count + kMaxBatchRowCount, kBlockTokenCount) +
      kMaxBatchSequenceCount;
  return block_count * CountBlockBytes(shape, layer_count) +
         (kMaxBatchSequenceCount + 1) * int64_t{Slab::kByteCount};
}

size_t HiddenStateReader::CountBatchSequences(std::span<const std::vector<TokenId>> sequences) {
  const size_t max_count = std::min<size_t>(sequences.size(), kMaxBatchSequenceCount);
  size_t row_count = 0;
  for (size_t count = 0; count < max_count; ++count) {
    row_count += sequences[count].size();
    if (count > 0 && row_count > kMaxBatchRowCount) return count;
  }
  return max_count;
}

Result<std::vector<HiddenState>> HiddenStateReader::ComputeStates(
    std::span<const std::vector<TokenId>> batch) const {
  std::vector<std::unique_ptr<KvCache>> caches;
  std::vector<PassSequence> sequences;
  for (const std::vector<TokenId>& tokens : batch) {
    caches.push_back(prefix_cache_->ForkCache());
    sequences.push_back(
        {caches.back().get(), prefix_token_count_, tokens, /*first_logit_position=*/0});
  }
  return RunLayers(*runtime_, sequences, layer_count_);
}

}  // namespace seqsplit
