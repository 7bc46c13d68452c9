#include "api/chat_format.h"

#include <nlohmann/json.hpp>

namespace seqsplit {
namespace {

using nlohmann::json;

// OpenAI has no finish reason for a cancelled or looping answer; "length" is the one that means
// incomplete.
json FormatFinishReason(const Answer& answer) {
  if (answer.GetFinishReason() == wire::FINISH_REASON_STOP) return "stop";
  const bool is_truncated = answer.GetFinishReason() != wire::FINISH_REASON_NONE ||
                            answer.GetState() == RecordState::kCancelled;
  return is_truncated ? json("length") : json();
}

// Returns the choice for the tokens from index `begin`, without its message or delta.
json FormatChoice(const Answer& answer, int begin) {
  json choice = {
      {"index", 0}, {"finish_reason", FormatFinishReason(answer)}, {"logprobs", nullptr}};
  if (answer.GetHeader().sampling().logprobs()) {
    choice["logprobs"] = {{"content", answer.FormatLogprobs(begin, answer.GetTokenCount())},
                          {"refusal", nullptr}};
  }
  return choice;
}

json FormatObject(const Answer& answer, const char* object_type, json choices) {
  json object = {{"id", answer.GetHeader().response_id()},
                 {"object", object_type},
                 {"created", answer.GetCreatedUnixSeconds()},
                 {"model", answer.GetMetadata().model_name},
                 {"choices", std::move(choices)}};
  if (answer.GetState() == RecordState::kCancelled) object["cancelled"] = true;
  return object;
}

json FormatChunk(const Answer& answer, json choices) {
  json chunk = FormatObject(answer, "chat.completion.chunk", std::move(choices));
  if (answer.GetMetadata().includes_usage) chunk["usage"] = nullptr;
  return chunk;
}

json FormatUsage(const Answer& answer) {
  json usage = {{"prompt_tokens", answer.CountPromptTokens()},
                {"completion_tokens", answer.GetTokenCount()},
                {"total_tokens", answer.CountPromptTokens() + answer.GetTokenCount()},
                {"prompt_tokens_details", {{"cached_tokens", answer.CountCachedTokens()}}}};
  if (answer.GetMetadata().thinking_markers) {
    usage["completion_tokens_details"] = {{"reasoning_tokens", answer.GetThinkingTokenCount()}};
  }
  return usage;
}

}  // namespace

std::string ChatFormat::FormatTokenEvent(const Answer& answer) {
  const int index = answer.GetTokenCount() - 1;
  if (index <= starting_after_) return {};
  json choice = FormatChoice(answer, index);
  choice["delta"]["content"] = answer.GetTokenText(index);
  if (const std::string_view thinking = answer.GetTokenThinking(index); !thinking.empty()) {
    choice["delta"]["reasoning_content"] = thinking;
  }
  if (index == 0) choice["delta"]["role"] = "assistant";
  json chunk = FormatChunk(answer, json::array({std::move(choice)}));
  chunk["seqsplit"] = answer.FormatTokenExtension(index);
  return FormatEventIdLine(answer) + FormatDataEvent(chunk);
}

std::string ChatFormat::FormatEndEvents(const Answer& answer) {
  std::string events;
  if (answer.GetFinishReason() == wire::FINISH_REASON_NONE) {
    json choice = FormatChoice(answer, answer.GetTokenCount());
    choice["delta"] = json::object();
    events += FormatDataEvent(FormatChunk(answer, json::array({std::move(choice)})));
  }
  if (answer.GetMetadata().includes_usage) {
    json chunk = FormatChunk(answer, json::array());
    chunk["usage"] = FormatUsage(answer);
    events += FormatDataEvent(chunk);
  }
  return events + "data: [DONE]\n\n";
}

std::string ChatFormat::FormatErrorEvent(const ApiError& error) {
  return FormatDataEvent({{"error", FormatErrorJson(error)}});
}

json ChatFormat::FormatBody(const Answer& answer) const {
  json choice = FormatChoice(answer, 0);
  choice["message"] = {{"role", "assistant"}, {"content", answer.GetText()}, {"refusal", nullptr}};
  if (!answer.GetThinking().empty()) choice["message"]["reasoning_content"] = answer.GetThinking();
  json body = FormatObject(answer, "chat.completion", json::array({std::move(choice)}));
  body["usage"] = FormatUsage(answer);
  body["seqsplit"] = answer.FormatBodyExtension();
  return body;
}

}  // namespace seqsplit
