#pragma once

// Token selection. It gives the same bits on every machine. The free functions are thread-safe.

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "base/token_id.h"

namespace seqsplit {

struct SamplingRequest {
  float temperature = 0;  // 0 selects the largest logit.
  // The filters apply in this order, as in `transformers`.
  int top_k = 0;  // 0 keeps every token.
  float top_p = 1;
  float min_p = 0;  // Relative to the largest probability.
  // The random draw is a function of these two alone.
  uint64_t seed = 0;
  int position = 0;
  std::span<const TokenId> excluded_tokens;
};

// Returns a valid index of `logits`, even if they are not finite. Ties go to the lowest index.
TokenId SampleToken(std::span<const float> logits, const SamplingRequest& request);

// Lowers the logits of tokens that have occurred. Not thread-safe.
class TokenPenalties {
 public:
  struct Settings {
    // Divides a positive logit and multiplies a negative one, for the tokens of the prompt and of
    // the response, as in `transformers`.
    float repetition = 1;
    // Subtracted for each occurrence in the response, and once for any, as in OpenAI's API.
    float frequency = 0;
    float presence = 0;
  };

  TokenPenalties(Settings settings, std::span<const TokenId> prompt_tokens);

  void AddResponseToken(TokenId token_id);

  // The result refers to `logits` or to this object, and is valid until the next call.
  std::span<const float> ApplyPenalties(std::span<const float> logits);

 private:
  Settings settings_;
  std::map<TokenId, int> response_counts_;  // 0 for a token of the prompt only.
  std::vector<float> penalized_logits_;
};

uint64_t HashLogits(std::span<const float> logits);

// Returns ln(sum(e^logits)). A token's log probability is its logit minus this value.
float ComputeLogSumExp(std::span<const float> logits);

// Returns the `count` tokens with the largest logits, in descending order.
std::vector<TokenId> FindTopTokens(std::span<const float> logits, int count);

}  // namespace seqsplit
