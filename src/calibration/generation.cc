#include "calibration/generation.h"

#include <algorithm>

#include "calibration/corpus.h"
#include "selection/prompt_layout.h"

namespace seqsplit {

Plan BuildPlan(const ModelShape& shape, std::vector<TokenRange> slices, int prompt_token_count,
               CompressionSettings compression) {
  slices.back().end = prompt_token_count;
  return {.model_hash = shape.model_hash,
          .slices = std::move(slices),
          .compression = ExtendHaloToWindow(std::move(compression), shape)};
}

bool CanSplit(const ModelShape& shape, const CompressionSettings& compression, int token_count,
              int slice_count) {
  // The last slice must still hold the end of a prompt that is shorter than its nominal length.
  constexpr int kMinLastSliceTokenCount = 64;
  const Plan plan =
      BuildPlan(shape, SplitUnevenly(token_count, slice_count), token_count, compression);
  return plan.slices.back().GetLength() >= kMinLastSliceTokenCount &&
         ValidatePlan(plan, token_count, shape.GetTotalKvHeadCount());
}

std::vector<TokenRange> SplitIntoValidSlices(const ModelShape& shape,
                                             const CompressionSettings& compression,
                                             int token_count, int max_slice_count) {
  int slice_count = max_slice_count;
  while (slice_count > 1 && !CanSplit(shape, compression, token_count, slice_count)) --slice_count;
  return SplitUnevenly(token_count, slice_count);
}

TokenId FindTopToken(std::span<const float> logits) {
  return static_cast<TokenId>(std::ranges::max_element(logits) - logits.begin());
}

ChatOptions BuildFixedChatOptions() {
  constexpr std::time_t kNoonUnixTime = 1'750'075'200;
  return {.unix_time_s = kNoonUnixTime, .enable_thinking = false};
}

ByteRange LocateQuestionMessage(const Tokenizer& tokenizer, std::span<const TokenId> prompt) {
  const ChatMessage sample{"user", "x"};
  const ChatPrompt frame = tokenizer.BuildChatPrompt({&sample, 1}, BuildFixedChatOptions()).value();
  const ByteRange range = frame.message_ranges.front();
  const size_t suffix_byte_count = tokenizer.DecodeTokens(frame.token_ids).size() - range.end;
  return {range.begin, tokenizer.DecodeTokens(prompt).size() - suffix_byte_count};
}

TokenRange LocateTextBeforeQuestion(const Tokenizer& tokenizer, std::span<const TokenId> prompt,
                                    const std::string& question) {
  const size_t message_end = LocateQuestionMessage(tokenizer, prompt).end;
  const size_t question_byte_count = FormatQuestionAfterDocument("", question).size();
  const DecodedPrompt decoded(tokenizer, prompt);
  const std::string_view text =
      decoded.GetBytes({0, message_end - std::min(message_end, question_byte_count)});
  return {0, decoded.FindPosition(text.end())};
}

Result<std::vector<TokenId>> EncodeFixedChat(const Tokenizer& tokenizer,
                                             std::span<const ChatMessage> messages) {
  return tokenizer.EncodeChat(messages, BuildFixedChatOptions());
}

Result<std::vector<TokenId>> EncodeQuestionPrompt(const Tokenizer& tokenizer,
                                                  const std::string& text,
                                                  const std::string& question) {
  const ChatMessage message{"user", FormatQuestionAfterDocument(text, question)};
  return EncodeFixedChat(tokenizer, {&message, 1});
}

std::string DecodeAnswer(const Tokenizer& tokenizer, std::span<const TokenId> answer) {
  const size_t trailing_token_count = tokenizer.IsEndOfSequence(answer.back()) ? 1 : 0;
  return tokenizer.DecodeTokens(answer.first(answer.size() - trailing_token_count));
}

}  // namespace seqsplit
