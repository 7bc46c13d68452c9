#pragma once

#include <span>
#include <string>
#include <vector>

#include "calibration/labelled_questions.h"
#include "engine/runtime.h"
#include "selection/prompt_layout.h"

namespace seqsplit {

// The beginning of every answer under RequestCondition::kSchema.
inline constexpr std::string_view kSchemaAnswerPrefix = R"({"answer": ")";

// Returns some of one document's questions that have short answers, once for each
// RequestCondition. A translated question needs a `translation` that the model translates back.
// Fails as RequestTranslation does, except for its limits.
Result<std::vector<LabelledQuestion>> DeriveConditionQuestions(
    Runtime& runtime, std::span<const LabelledQuestion> questions);

// Returns the text that follows the question's last message. It is empty without a schema.
std::string GetFormatInstruction(const LabelledQuestion& question);

// Returns the chat that asks `question` about `text` under its condition, as EncodeFixedChat does.
Result<ChatPrompt> BuildQuestionChat(const Tokenizer& tokenizer, const std::string& text,
                                     const LabelledQuestion& question);

// `prompt` has the tokens of a result of BuildQuestionChat. Its document counts as a file.
std::vector<PromptMessage> LocateQuestionMessages(const Tokenizer& tokenizer,
                                                  std::span<const TokenId> prompt,
                                                  const LabelledQuestion& question);

// Returns the string that follows kSchemaAnswerPrefix in `output`, without decoding its escapes.
std::string ExtractSchemaAnswer(std::string_view output);

}  // namespace seqsplit
