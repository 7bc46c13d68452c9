#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/error.h"
#include "base/token_id.h"
#include "engine/kv_cache.h"

namespace seqsplit {

// The residual stream of a short sequence. Each row is scaled to a root mean square of 1.
struct HiddenState {
  std::vector<float> last_row;
  std::vector<float> mean_row;  // Over the rows after the prefix.
};

// Runs short sequences through the first layers of a model, after a prefix whose keys and values it
// keeps. A result does not depend on the other sequences. Not thread-safe. `runtime` must outlive
// it.
class HiddenStateReader {
 public:
  static constexpr int kMaxBatchSequenceCount = 8;
  static constexpr int kMaxBatchRowCount = 384;

  // `prefix` is not empty. `layer_count` is in [1, shape.layer_count]. Fails as ComputeStates does.
  static Result<HiddenStateReader> Create(Runtime& runtime, std::span<const TokenId> prefix,
                                          int layer_count);

  // Returns the memory of the keys and values of a prefix and of the largest batch.
  static int64_t EstimateCacheBytes(const ModelShape& shape, int prefix_token_count,
                                    int layer_count);

  // Returns how many of the first `sequences` form a batch: at least one, if there is any.
  static size_t CountBatchSequences(std::span<const std::vector<TokenId>> sequences);

  // `batch` has no empty sequence. Fails with kInvalidArgument past the context limit, and as
  // ForwardPass::Resume and Runtime::wait_until_runnable do.
  Result<std::vector<HiddenState>> ComputeStates(std::span<const std::vector<TokenId>> batch) const;

 private:
  HiddenStateReader(Runtime& runtime, int prefix_token_count, int layer_count);

  Runtime* runtime_;
  int prefix_token_count_;
  int layer_count_;
  std::unique_ptr<KvCache> prefix_cache_;
};

// Returns the size of one block's keys and values in the first `layer_count` layers.
int64_t CountBlockBytes(const ModelShape& shape, int layer_count);

}  // namespace seqsplit
