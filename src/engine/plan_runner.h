#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "engine/forward_pass.h"
#include "engine/kv_cache.h"
#include "engine/runtime.h"

namespace seqsplit {

// Checks that `plan` is valid, for this model and numerics version, and that `tokens` (the prompt,
// then any answer tokens) fit the vocabulary and the context limit. Fails with kInvalidArgument.
Status ValidateSequence(const ModelShape& shape, const Plan& plan, std::span<const TokenId> tokens);

// Runs a plan in one process, slice after slice, with the chunks that nodes would exchange. Not
// thread-safe. `runtime` must outlive it.
class PlanRunner {
 public:
  // Called from several pool threads at once, for different positions. The logits at a position
  // predict the token after it.
  using PositionLogitsCallback = std::function<void(int position, std::span<const float> logits)>;

  explicit PlanRunner(Runtime& runtime) : runtime_(runtime) {}

  // Teacher-forces `tokens`, which are the plan's prompt followed by any answer tokens, and passes
  // the logits of each position from `first_logit_position` on. Fails as ValidateSequence does.
  //
  // Whole blocks before `first_logit_position` that the previous call computed with the same
  // tokens, precisions, slice beginnings and compression are reused, with the same bits.
  // `on_tensor` does not see them.
  Status RunTokens(const Plan& plan, std::span<const TokenId> tokens, int first_logit_position,
                   const PositionLogitsCallback& on_logits, const TensorHook& on_tensor = {});

  // Extends the sequence of the last successful RunTokens by one token, and passes its logits.
  Status AppendToken(TokenId token_id, const PositionLogitsCallback& on_logits);

  // Returns a cache that continues the sequence so far. It is valid until the next RunTokens.
  std::unique_ptr<KvCache> ForkCache() const { return cache_->ForkCache(); }

 private:
  struct Chunk {
    ContextSpan span;
    int layer = 0;
    SharedBytes bytes;
  };

  // Leaves in chunks_ the context of the returned position, the first that must be computed.
  int KeepReusableContext(const Plan& plan, std::span<const TokenId> tokens, int max_position);
  Status RunPass(TokenRange range, int first_logit_position,
                 const PositionLogitsCallback& on_logits, PassOptions options);

  Runtime& runtime_;
  std::vector<TokenId> tokens_;
  std::vector<Chunk> chunks_;
  std::unique_ptr<KvCache> cache_;  // Of the slice that ran last.
};

}  // namespace seqsplit
