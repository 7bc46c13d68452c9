#include "calibration/generation.h"

#include <algorithm>

#include "calibration/corpus.h"

namespace seqsplit {

Plan BuildPlan(const ModelShape& shape, std::vector<TokenRange> slices, int prompt_token_count,
               CompressionSettings compression) {
  slices.back().end = prompt_token_count;
  return {.model_hash = shape.model_hash,
          .slices = std::move(slices),
          .compression = std::move(compression)};
}

bool CanSplit(const ModelShape& shape, const CompressionSettings& compression, int token_count,
              int slice_count) {
  // The last slice must still hold the end of a prompt that is shorter than its nominal length.
  constexpr int kMinLastSliceTokenCount = 128;
  const Plan plan =
      BuildPlan(shape, SplitUnevenly(token_count, slice_count), token_count, compression);
  return plan.slices.back().GetLength() >= kMinLastSliceTokenCount &&
         ValidatePlan(plan, token_count, shape.layer_count * shape.kv_head_count);
}

TokenId FindTopToken(std::span<const float> logits) {
  return static_cast<TokenId>(std::ranges::max_element(logits) - logits.begin());
}

Result<std::vector<TokenId>> EncodeFixedChat(const Tokenizer& tokenizer,
                                             std::span<const ChatMessage> messages) {
  constexpr std::time_t kNoonUnixTime = 1'750'075'200;
  return tokenizer.EncodeChat(messages, {.unix_time_s = kNoonUnixTime, .enable_thinking = false});
}

Result<std::vector<TokenId>> GenerateGreedily(
    const Model& model, PlanRunner& runner, const Plan& plan, std::span<const TokenId> prompt,
    int max_token_count, const std::function<void(std::span<const float>)>& on_logits) {
  std::vector<TokenId> answer;
  const auto append_top_token = [&](int, std::span<const float> logits) {
    answer.push_back(FindTopToken(logits));
    if (on_logits) on_logits(logits);
  };
  SEQSPLIT_RETURN_IF_ERROR(
      runner.RunTokens(plan, prompt, std::ssize(prompt) - 1, append_top_token));
  const int limit =
      std::min<int>(max_token_count, model.config.shape.max_position_count - std::ssize(prompt));
  while (std::ssize(answer) < limit && !model.tokenizer.IsEndOfSequence(answer.back())) {
    SEQSPLIT_RETURN_IF_ERROR(runner.AppendToken(answer.back(), append_top_token));
  }
  return answer;
}

}  // namespace seqsplit
