#include "api/answers/answer.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "api/answers/file_search_call.h"
#include "api/requests/message_parser.h"
#include "cluster/serialized_tokens.h"
#include "grammar/grammar_matcher.h"
#include "plan/weight_agreement.h"
#include "tokenizer/jinja_text.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using nlohmann::json;

// OpenAI's value for a token that is too unlikely to report. JSON has no infinity.
constexpr float kMinimumLogprob = -9999;

json FormatTokenLogprob(std::string_view bytes, float logprob) {
  return {{"token", ReplaceInvalidUtf8(bytes)},
          {"bytes", std::vector<uint8_t>(bytes.begin(), bytes.end())},
          {"logprob", std::fmax(logprob, kMinimumLogprob)}};
}

// OpenAI's API accepts call IDs of at most 40 characters.
std::string GetCallIdPrefix(std::string_view response_id) {
  return fmt::format("call_{:.24}_", response_id.substr(response_id.find('_') + 1));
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
  answer.failure_ = DescribeFailure(record);
  return answer;
}

Answer::Answer(const Tokenizer& decoder, const StreamOpened& opened, RecordMetadata metadata)
    : tokenizer_(decoder),
      header_(opened.header),
      predicted_first_token_time_(opened.predicted_first_token_time),
      metadata_(std::move(metadata)),
      plan_id_(ComputePlanId(DecodePlan(header_->plan()))),
      response_text_(decoder, GetStopConditions(header_->sampling())),
      splitter_(metadata_.thinking_markers),
      call_splitter_(metadata_.call_syntax, GetCallIdPrefix(header_->response_id())) {}

void Answer::AppendToken(wire::Token token) {
  const TokenId token_id = token.token_id();
  for (const wire::TokenLogprob& top : token.top_logprobs())
    top_logprobs_.emplace_back(top.token_id(), top.logprob());
  FreeTopLogprobs(token);
  top_logprob_offsets_.push_back(top_logprobs_.size());
  tokens_.push_back(std::move(token));
  const std::string_view bytes = tokenizer_.GetTokenBytes(token_id);
  const bool is_hidden =
      tokenizer_.IsControlToken(token_id) && response_text_.GetVisibleBytes(token_id).empty();
  const TokenText token_text = response_text_.AppendToken(
      token_id, is_hidden && splitter_.IsMarkerToken(bytes) ? bytes : "");
  const bool is_last = token_text.finish_reason != FinishReason::kNone;
  const SplitText split = splitter_.AppendText(token_text.text, is_last);
  const std::string text = call_splitter_.AppendText(split.answer, is_last);
  text_ += splitter_.TrimAnswerEnd(text, is_last || !GetToolCalls().empty());
  thinking_ += split.thinking;
  has_answer_started_ = has_answer_started_ || !split.answer.empty();
  if (!has_answer_started_ && (splitter_.IsThinking() || !thinking_.empty()))
    ++thinking_token_count_;
  const std::vector<ToolCall>& calls = GetToolCalls();
  positions_.push_back({.text_size = text_.size(),
                        .thinking_size = thinking_.size(),
                        .released_token_count = ReleaseTokens(token_text),
                        .call_count = static_cast<int>(calls.size()),
                        .argument_size = calls.empty() ? 0 : calls.back().arguments.size()});
  if (header_->sampling().logprobs())
    AppendCharacterOffset(response_text_.GetVisibleBytes(token_id));
  is_cut_by_stop_string_ = token_text.finish_reason == FinishReason::kStop &&
                           !tokenizer_.IsEndOfSequence(token_id) && HasIncompleteStructure();
}

void Answer::AppendCharacterOffset(std::string_view token_bytes) {
  const auto count_characters = [](std::string_view bytes) {
    return CountCharacters(ReplaceInvalidUtf8(bytes));
  };
  // The first byte either continues the partial character, or makes it invalid and starts another.
  const size_t prefix_size = partial_character_.size() + 1;
  partial_character_ += token_bytes;
  const std::string_view bytes = partial_character_;
  character_offsets_.push_back(
      character_count_ + std::max<int64_t>(count_characters(bytes.substr(0, prefix_size)) - 1, 0));
  const size_t decided_size = bytes.size() - MeasurePartialCharacter(bytes);
  character_count_ += count_characters(bytes.substr(0, decided_size));
  partial_character_.erase(0, decided_size);
}

// The grammar has accepted the text, so a whole value is valid. A number may have lost digits.
bool Answer::HasIncompleteStructure() const {
  if (call_splitter_.HasStartedCall()) {
    return call_splitter_.HasUnlistedCall() || !HasValidArguments(GetToolCalls().back());
  }
  if (!metadata_.requires_structure) return false;
  const size_t last_offset = text_.find_last_not_of(" \t\r\n");
  return last_offset == std::string::npos ||
         std::isdigit(static_cast<uint8_t>(text_[last_offset])) || !json::accept(text_);
}

int Answer::ReleaseTokens(const TokenText& token_text) {
  int token_count = GetTokenCount();
  size_t withheld_count = token_text.withheld_byte_count;
  for (; withheld_count > 0 && token_count > positions_.back().released_token_count;
       --token_count) {
    const size_t size = response_text_.GetVisibleBytes(tokens_[token_count - 1].token_id()).size();
    if (size > withheld_count && token_text.finish_reason != FinishReason::kNone) {
      stop_byte_count_ = withheld_count;
      break;
    }
    withheld_count -= std::min(size, withheld_count);
  }
  return token_count;
}

std::string_view Answer::GetTokenText(int index) const {
  return {text_.data() + positions_[index].text_size,
          text_.data() + positions_[index + 1].text_size};
}

std::string_view Answer::GetTokenThinking(int index) const {
  return {thinking_.data() + positions_[index].thinking_size,
          thinking_.data() + positions_[index + 1].thinking_size};
}

std::vector<ToolCallDelta> Answer::ListTokenCallDeltas(int index) const {
  const OutputPosition& begin = positions_[index];
  const OutputPosition& end = positions_[index + 1];
  std::vector<ToolCallDelta> deltas;
  for (int call_index = std::max(begin.call_count - 1, 0); call_index < end.call_count;
       ++call_index) {
    const bool starts_call = call_index >= begin.call_count;
    std::string_view arguments = GetToolCalls()[call_index].arguments;
    if (call_index + 1 == end.call_count) arguments = arguments.substr(0, end.argument_size);
    if (!starts_call) arguments.remove_prefix(begin.argument_size);
    if (starts_call || !arguments.empty()) deltas.push_back({call_index, starts_call, arguments});
  }
  return deltas;
}

wire::FinishReason Answer::GetFinishReason() const {
  if (is_cut_by_stop_string_) return wire::FINISH_REASON_LENGTH;
  return tokens_.empty() ? wire::FINISH_REASON_NONE : tokens_.back().finish_reason();
}

std::string Answer::DecodePrompt() const {
  return tokenizer_.DecodeTokens(GetWholePromptTokens(*header_));
}

std::vector<ChatMessage> Answer::RestorePromptMessages() const {
  std::vector<ChatMessage> messages = RestoreMessages(metadata_.messages, DecodePrompt());
  RemoveFileSearchExcerpts(metadata_, messages);
  return messages;
}

bool Answer::ContinuesLastMessage() const {
  if (metadata_.messages.empty()) return false;
  if (metadata_.continues_last_message) return *metadata_.continues_last_message;
  // Release 0.2.0 cut the prompt at the end of a message that is continued.
  const MessageLocation& last = metadata_.messages.back();
  return last.role == "assistant" && last.offset + last.byte_count == DecodePrompt().size();
}

std::optional<std::string> Answer::RestoreInstructions() const {
  if (!metadata_.instructions_location) return std::nullopt;
  return RestoreMessages({&*metadata_.instructions_location, 1}, DecodePrompt())[0].content;
}

json Answer::FormatTokenExtension(int index) const {
  json extension = FormatTokenJson(plan_id_, tokens_[index]);
  if (tokens_[index].finish_reason() == wire::FINISH_REASON_REPETITION)
    extension["finish_reason"] = "repetition";
  if (index == 0) {
    extension.update(FormatPlanSummary());
    extension["model_hash"] = header_->plan().model_hash();
  }
  return extension;
}

json Answer::FormatBodyExtension() const {
  json extension = FormatPlanSummary();
  extension["plan_id"] = plan_id_;
  if (GetFinishReason() == wire::FINISH_REASON_REPETITION)
    extension["finish_reason"] = "repetition";
  extension["tokens"] = FormatTokenArray(0, GetTokenCount(), 1,
                                         [this](int index, const ElementVisitor& visit_element) {
                                           visit_element(FormatTokenJson(plan_id_, tokens_[index]));
                                         });
  return extension;
}

json Answer::FormatTokenArray(int begin, int end, int value_count_per_token,
                              ElementFormatter format_elements) const {
  constexpr int kMaxUndeferredValueCount = 8192;
  if (deferred_arrays_ != nullptr &&
      (end - begin) * value_count_per_token > kMaxUndeferredValueCount)
    return deferred_arrays_->AddArray(begin, end, std::move(format_elements));
  SerializedArray array;
  const ElementVisitor append_element = [&](const json& element) { array.AppendElement(element); };
  for (int index = begin; index < end; ++index) format_elements(index, append_element);
  return std::move(array).Finish();
}

json Answer::FormatLogprobs(int begin, int end) const {
  return ConvertLogprobs(begin, end, /*includes_alternatives=*/true,
                         [](json& entry, int64_t) { return std::move(entry); });
}

json Answer::ConvertLogprobs(int begin, int end, bool includes_alternatives,
                             LogprobConverter convert_entry) const {
  if (!header_->sampling().logprobs()) return json::array();
  const auto format_entry = [=, this](int index, const ElementVisitor& visit_element) {
    const wire::Token& token = tokens_[index];
    if (tokenizer_.IsEndOfSequence(token.token_id())) return;
    std::string_view bytes = tokenizer_.GetTokenBytes(token.token_id());
    if (index + 1 == positions_.back().released_token_count) bytes.remove_suffix(stop_byte_count_);
    json entry = FormatTokenLogprob(bytes, token.logprob());
    json& alternatives = entry["top_logprobs"] = json::array();
    for (size_t offset = top_logprob_offsets_[index];
         includes_alternatives && offset < top_logprob_offsets_[index + 1]; ++offset) {
      const auto [token_id, logprob] = top_logprobs_[offset];
      alternatives.push_back(FormatTokenLogprob(tokenizer_.GetTokenBytes(token_id), logprob));
    }
    visit_element(convert_entry(entry, character_offsets_[index]));
  };
  return FormatTokenArray(std::max(positions_[begin].released_token_count, thinking_token_count_),
                          positions_[end].released_token_count,
                          1 + (includes_alternatives ? header_->sampling().top_logprob_count() : 0),
                          format_entry);
}

int Answer::CountPromptTokens() const { return std::ssize(GetWholePromptTokens(*header_)); }

int Answer::CountCachedTokens() const {
  return std::min(header_->cached_token_count(), CountPromptTokens());
}

json Answer::FormatPlanSummary() const {
  json summary = {{"calibrated_accuracy", header_->calibrated_accuracy()}};
  if (header_->has_weight_agreement()) {
    summary["weight_agreement"] = FormatWeightAgreement(header_->weight_agreement());
  }
  if (const double read_share = ComputeReadShare(*header_); read_share < 1) {
    summary["read_kind"] = metadata_.selects_digest ? "digest" : "passages";
    summary["read_share"] = read_share;
    summary["selection_score"] = header_->selection_score();
  } else if (!metadata_.file_search_call.empty()) {
    summary["read_kind"] = "search_results";
  } else {
    summary["read_kind"] = "whole";
    if (!metadata_.whole_reading_reason.empty())
      summary["read_reason"] = metadata_.whole_reading_reason;
  }
  if (predicted_first_token_time_ > Duration::zero()) {
    summary["predicted_first_token_ms"] =
        std::chrono::duration<double, std::milli>(predicted_first_token_time_).count();
  }
  return summary;
}

std::optional<std::string> DescribeReleaseMismatch(const wire::ResponseHeader& header) {
  if (const int version = header.plan().numerics_version(); version != kNumericsVersion) {
    return fmt::format(
        "This response was started at numerics version {}, and this release, at version {}, cannot "
        "continue it. Send the request again.",
        version, kNumericsVersion);
  }
  const std::string& library = header.sampling().grammar().library();
  if (!header.sampling().has_grammar() || library == GetGrammarLibrary()) return std::nullopt;
  return fmt::format(
      "This response was started with {}, and this release, with {}, cannot continue it. Send the "
      "request again.",
      library, GetGrammarLibrary());
}

std::optional<std::string> DescribeFailure(const RecordRead& record) {
  if (record.is_failure) return kReplacedModelMessage;
  if (record.state != RecordState::kInProgress) return std::nullopt;
  return DescribeReleaseMismatch(*record.header);
}

const char* GetStateName(RecordState state) {
  if (state == RecordState::kInProgress) return "in_progress";
  return state == RecordState::kCompleted ? "completed" : "cancelled";
}

}  // namespace seqsplit
