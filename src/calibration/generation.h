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

// Returns the result of SplitUnevenly with the most slices, up to `max_slice_count`, that CanSplit
// allows.
std::vector<TokenRange> SplitIntoValidSlices(const ModelShape& shape,
                                             const CompressionSettings& compression,
                                             int token_count, int max_slice_count);

// Returns the index of the largest logit; the lowest on a tie.
TokenId FindTopToken(std::span<const float> logits);

// Returns a fixed date and no thinking block, so that runs are repeatable.
ChatOptions BuildFixedChatOptions();

// Encodes a chat with BuildFixedChatOptions().
Result<std::vector<TokenId>> EncodeFixedChat(const Tokenizer& tokenizer,
                                             std::span<const ChatMessage> messages);

// Returns the prompt that `seqsplit ask` sends for a question about `text`, as EncodeFixedChat
// does.
Result<std::vector<TokenId>> EncodeQuestionPrompt(const Tokenizer& tokenizer,
                                                  const std::string& text,
                                                  const std::string& question);

// Returns the bytes of the user's message in a result of EncodeQuestionPrompt.
ByteRange LocateQuestionMessage(const Tokenizer& tokenizer, std::span<const TokenId> prompt);

// Returns the positions of a result of EncodeQuestionPrompt, or of its kept ranges, that precede
// the question.
TokenRange LocateTextBeforeQuestion(const Tokenizer& tokenizer, std::span<const TokenId> prompt,
                                    const std::string& question);

// Returns the text of an answer, without its end-of-sequence token.
std::string DecodeAnswer(const Tokenizer& tokenizer, std::span<const TokenId> answer);

}  // namespace seqsplit
