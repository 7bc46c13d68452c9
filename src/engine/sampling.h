#pragma once

// Token selection. Every function is thread-safe and gives the same bits on every machine.

#include <cstdint>
#include <span>
#include <vector>

#include "base/token_id.h"

namespace seqsplit {

struct SamplingRequest {
  float temperature = 0;  // 0 selects the largest logit.
  float top_p = 1;
  // The random draw is a function of these two alone.
  uint64_t seed = 0;
  int position = 0;
  std::span<const TokenId> excluded_tokens;
};

// Returns a valid index of `logits`, even if they are not finite. Ties go to the lowest index.
TokenId SampleToken(std::span<const float> logits, const SamplingRequest& request);

uint64_t HashLogits(std::span<const float> logits);

// Returns ln(sum(e^logits)). A token's log probability is its logit minus this value.
float ComputeLogSumExp(std::span<const float> logits);

// Returns the `count` tokens with the largest logits, in descending order.
std::vector<TokenId> FindTopTokens(std::span<const float> logits, int count);

}  // namespace seqsplit
