#include "calibration/condition_questions.h"

#include <algorithm>

#include "calibration/corpus.h"
#include "calibration/generation.h"
#include "selection/routing/request_translation.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxQuestionCount = 12;  // For one document and one condition.

bool HasShortAnswer(const LabelledQuestion& question) {
  return question.kind == kLookupKind || question.kind == "paraphrase" ||
         question.kind == "two_hop" || question.kind == "override";
}

// Returns an empty string if a node would have no translation.
Result<std::string> TranslateQuestion(Runtime& runtime, std::string_view text) {
  RequestTranslation translation(runtime, text);
  Result<bool> is_complete = false;
  while (is_complete && !*is_complete) is_complete = translation.GenerateToken();
  if (is_complete) return translation.GetText();
  if (is_complete.error().code == ErrorCode::kLimitExceeded) return std::string();
  return std::unexpected(is_complete.error());
}

std::vector<ChatMessage> ListMessages(const std::string& text, const LabelledQuestion& question) {
  if (question.condition != RequestCondition::kFollowUp)
    return {{"user", FormatQuestionAfterDocument(text, question.text)}};
  return {{"user", FormatQuestionAfterDocument(text, question.earlier_question)},
          {"assistant", question.earlier_answer},
          {"user", question.text}};
}

}  // namespace

Result<std::vector<LabelledQuestion>> DeriveConditionQuestions(
    Runtime& runtime, std::span<const LabelledQuestion> questions) {
  std::vector<LabelledQuestion> sources;
  std::ranges::copy_if(questions, std::back_inserter(sources), HasShortAnswer);
  sources.resize(std::min(sources.size(), kMaxQuestionCount));
  std::vector<LabelledQuestion> derived;
  const auto add_question = [&](size_t index, RequestCondition condition) -> LabelledQuestion& {
    derived.push_back(sources[index]);
    derived.back().condition = condition;
    return derived.back();
  };
  for (size_t index = 0; index < sources.size(); ++index) {
    add_question(index, RequestCondition::kSchema);
    if (sources.size() > 1) {
      const LabelledQuestion& earlier = sources[(index + 1) % sources.size()];
      LabelledQuestion& follow_up = add_question(index, RequestCondition::kFollowUp);
      follow_up.earlier_question = earlier.text;
      follow_up.earlier_answer = earlier.answer_groups.front().front();
    }
    if (sources[index].translation.empty()) continue;
    SEQSPLIT_ASSIGN_OR_RETURN(std::string english_text,
                              TranslateQuestion(runtime, sources[index].translation));
    if (english_text.empty()) continue;
    LabelledQuestion& translated = add_question(index, RequestCondition::kTranslated);
    translated.text = translated.translation;
    translated.english_text = std::move(english_text);
    std::ranges::copy(translated.translation_answers,
                      std::back_inserter(translated.answer_groups.front()));
  }
  return derived;
}

std::string GetFormatInstruction(const LabelledQuestion& question) {
  if (question.condition != RequestCondition::kSchema) return "";
  return fmt::format(
      "{}a value of this schema: {}", kFormatInstructionOpening,
      R"({"type":"object","properties":{"answer":{"type":"string"}},"required":["answer"]})");
}

Result<ChatPrompt> BuildQuestionChat(const Tokenizer& tokenizer, const std::string& text,
                                     const LabelledQuestion& question) {
  ChatOptions options = BuildFixedChatOptions();
  options.format_instruction = GetFormatInstruction(question);
  return tokenizer.BuildChatPrompt(ListMessages(text, question), options);
}

std::vector<PromptMessage> LocateQuestionMessages(const Tokenizer& tokenizer,
                                                  std::span<const TokenId> prompt,
                                                  const LabelledQuestion& question) {
  // The chat with a document of one byte differs only by that document.
  const std::vector<ChatMessage> chat = ListMessages("x", question);
  const ChatPrompt frame = BuildQuestionChat(tokenizer, "x", question).value();
  const size_t offset =
      tokenizer.DecodeTokens(prompt).size() - tokenizer.DecodeTokens(frame.token_ids).size();
  std::vector<PromptMessage> messages;
  for (size_t index = 0; index < chat.size(); ++index) {
    const ByteRange range = frame.message_ranges[index];
    messages.push_back(
        {chat[index].role, {range.begin + (index > 0 ? offset : 0), range.end + offset}});
  }
  const size_t document_begin = messages.front().range.begin;
  messages.front().file_ranges = {{document_begin, document_begin + 1 + offset}};
  return messages;
}

std::string ExtractSchemaAnswer(std::string_view output) {
  output.remove_prefix(std::min(kSchemaAnswerPrefix.size(), output.size()));
  size_t end = 0;
  while (end < output.size() && output[end] != '"') end += output[end] == '\\' ? 2 : 1;
  return std::string(output.substr(0, end));
}

}  // namespace seqsplit
