#pragma once

#include <span>

#include "base/error.h"
#include "engine/sampling.h"
#include "model/model.h"
#include "plan/record.h"
#include "tokenizer/response_text.h"

namespace seqsplit {

inline std::span<const TokenId> GetPromptTokens(const wire::ResponseHeader& header) {
  return {header.prompt_tokens().data(), static_cast<size_t>(header.prompt_tokens_size())};
}

// Checks the sampling settings, and that the plan ends where the prompt does. Fails with
// kInvalidArgument.
Status ValidateGeneration(const wire::ResponseHeader& header);

// Turns each position's logits into the response's next token. Not thread-safe. `model` and
// `header` must outlive it.
class TokenGenerator {
 public:
  // Continues after `known_tokens`.
  TokenGenerator(const Model& model, const wire::ResponseHeader& header,
                 std::span<const wire::Token> known_tokens = {});

  bool IsFinished() const { return finish_reason_ != FinishReason::kNone; }

  // Returns how many more tokens the limits of the header and the model allow.
  int CountRemainingTokens() const { return max_token_count_ - token_count_; }

  // Requires !IsFinished().
  wire::Token GenerateToken(std::span<const float> logits);

 private:
  const Tokenizer& tokenizer_;
  const wire::ResponseHeader& header_;
  ResponseText text_;
  TokenPenalties penalties_;
  int max_token_count_;
  int token_count_ = 0;
  FinishReason finish_reason_ = FinishReason::kNone;
};

}  // namespace seqsplit
