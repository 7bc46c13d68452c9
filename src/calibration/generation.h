#pragma once

#include <span>
#include <string>
#include <vector>

#include "engine/plan_runner.h"

namespace seqsplit {

// Returns the plan with these slices, except that the last one ends at `prompt_token_count`.
Plan BuildPlan(const ModelShape& shape, std::vector<TokenRange> slices, int prompt_token_count,
               CompressionSettings compression);

// Returns whether SplitUnevenly gives slices that are long enough for `compression`.
bool CanSplit(const ModelShape& shape, const CompressionSettings& compression, int token_count,
              int slice_count);

// Returns the index of the largest logit; the lowest on a tie.
TokenId FindTopToken(std::span<const float> logits);

// Encodes a chat with a fixed date and without a thinking block, so that runs are repeatable.
Result<std::vector<TokenId>> EncodeFixedChat(const Tokenizer& tokenizer,
                                             std::span<const ChatMessage> messages);

// Decodes greedily up to an end-of-sequence token, which the result includes, `max_token_count` or
// the context limit. `on_logits`, if set, gets the logits of each token in order.
Result<std::vector<TokenId>> GenerateGreedily(
    const Model& model, PlanRunner& runner, const Plan& plan, std::span<const TokenId> prompt,
    int max_token_count, const std::function<void(std::span<const float>)>& on_logits = {});

}  // namespace seqsplit
