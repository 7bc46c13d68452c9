#pragma once

#include <future>
#include <optional>
#include <span>

#include "base/error.h"
#include "engine/sampling.h"
#include "grammar/grammar_matcher.h"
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

// Returns a request without a position or excluded tokens.
SamplingRequest BuildSamplingRequest(const wire::SamplingSettings& sampling);

using MatcherResult = Result<std::optional<GrammarMatcher>>;

// Returns the state of the header's grammar after `known_tokens`, or nothing if it has no grammar.
// Fails as GrammarMatcher::Compile does.
MatcherResult BuildMatcher(const Tokenizer& tokenizer, const wire::ResponseHeader& header,
                           std::span<const wire::Token> known_tokens = {});

// Runs BuildMatcher on a new thread. Destroying the future does not wait for it.
std::future<MatcherResult> BuildMatcherInBackground(const Tokenizer& tokenizer, SharedHeader header,
                                                    std::vector<wire::Token> known_tokens);

// Turns each position's logits into the response's next token. Not thread-safe. `model` and
// `header` must outlive it.
class TokenGenerator {
 public:
  // Continues after `known_tokens`. `matcher` is BuildMatcher's result for the same arguments.
  TokenGenerator(const Model& model, const wire::ResponseHeader& header,
                 std::span<const wire::Token> known_tokens = {},
                 std::optional<GrammarMatcher> matcher = std::nullopt);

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
  std::optional<GrammarMatcher> matcher_;
  int max_token_count_;
  int token_count_ = 0;
  FinishReason finish_reason_ = FinishReason::kNone;
};

}  // namespace seqsplit
