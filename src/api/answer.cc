#include "api/answer.h"

#include <cmath>
#include <nlohmann/json.hpp>

#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using nlohmann::json;

// OpenAI's value for a token that is too unlikely to report. JSON has no infinity.
constexpr float kMinimumLogprob = -9999;

json FormatTokenLogprob(const Tokenizer& tokenizer, TokenId token_id, float logprob) {
  const std::string_view bytes = tokenizer.GetTokenBytes(token_id);
  return {{"token", ReplaceInvalidUtf8(bytes)},
          {"bytes", std::vector<uint8_t>(bytes.begin(), bytes.end())},
          {"logprob", std::fmax(logprob, kMinimumLogprob)}};
}

}  // namespace

ApiResult<Answer> Answer::Create(VocabularyArchive& vocabularies, const StreamOpened& opened) {
  RecordMetadata metadata = DecodeRecordMetadata(opened.header->api_metadata());
  SEQSPLIT_ASSIGN_OR_RETURN(const Tokenizer decoder,
                            vocabularies.FindDecoder(metadata.vocabulary_id));
  return Answer(decoder, opened, std::move(metadata));
}

ApiResult<Answer> Answer::Create(VocabularyArchive& vocabularies, const RecordRead& record) {
  SEQSPLIT_ASSIGN_OR_RETURN(Answer answer,
                            Create(vocabularies, StreamOpened{.header = record.header}));
  for (const wire::Token& token : record.tokens) answer.AppendToken(token);
  answer.SetState(record.state);
  return answer;
}

Answer::Answer(const Tokenizer& decoder, const StreamOpened& opened, RecordMetadata metadata)
    : tokenizer_(decoder),
      header_(opened.header),
      predicted_first_token_time_(opened.predicted_first_token_time),
      metadata_(std::move(metadata)),
      plan_id_(ComputePlanId(DecodePlan(header_->plan()))),
      response_text_(decoder, GetStopConditions(header_->sampling())) {}

void Answer::AppendToken(wire::Token token) {
  text_ += response_text_.AppendToken(token.token_id()).text;
  text_offsets_.push_back(text_.size());
  tokens_.push_back(std::move(token));
}

std::string_view Answer::GetTokenText(int index) const {
  return std::string_view(text_).substr(text_offsets_[index],
                                        text_offsets_[index + 1] - text_offsets_[index]);
}

wire::FinishReason Answer::GetFinishReason() const {
  return tokens_.empty() ? wire::FINISH_REASON_NONE : tokens_.back().finish_reason();
}

std::string Answer::DecodePrompt() const {
  const auto& prompt = header_->prompt_tokens();
  return tokenizer_.DecodeTokens(std::span(prompt.data(), prompt.size()));
}

std::vector<ChatMessage> Answer::RestorePromptMessages() const {
  return RestoreMessages(metadata_.messages, DecodePrompt());
}

std::optional<std::string> Answer::RestoreInstructions() const {
  if (!metadata_.instructions_location) return std::nullopt;
  return RestoreMessages({&*metadata_.instructions_location, 1}, DecodePrompt())[0].content;
}

json Answer::FormatTokenExtension(int index) const {
  json extension = FormatTokenJson(plan_id_, tokens_[index]);
  if (index == 0) extension.update(FormatPlanSummary());
  return extension;
}

json Answer::FormatBodyExtension() const {
  json extension = FormatPlanSummary();
  extension["plan_id"] = plan_id_;
  json& tokens = extension["tokens"] = json::array();
  for (const wire::Token& token : tokens_) tokens.push_back(FormatTokenJson(plan_id_, token));
  return extension;
}

json Answer::FormatLogprobs(int begin, int end) const {
  json entries = json::array();
  if (!header_->sampling().logprobs()) return entries;
  for (const wire::Token& token : std::span(tokens_).subspan(begin, end - begin)) {
    if (tokenizer_.IsEndOfSequence(token.token_id())) continue;
    json entry = FormatTokenLogprob(tokenizer_, token.token_id(), token.logprob());
    json& alternatives = entry["top_logprobs"] = json::array();
    for (const wire::TokenLogprob& top : token.top_logprobs()) {
      alternatives.push_back(FormatTokenLogprob(tokenizer_, top.token_id(), top.logprob()));
    }
    entries.push_back(std::move(entry));
  }
  return entries;
}

json Answer::FormatPlanSummary() const {
  json summary = {{"calibrated_accuracy", header_->calibrated_accuracy()}};
  if (predicted_first_token_time_ > Duration::zero()) {
    summary["predicted_first_token_ms"] =
        std::chrono::duration<double, std::milli>(predicted_first_token_time_).count();
  }
  return summary;
}

const char* GetStateName(RecordState state) {
  if (state == RecordState::kInProgress) return "in_progress";
  return state == RecordState::kCompleted ? "completed" : "cancelled";
}

}  // namespace seqsplit
