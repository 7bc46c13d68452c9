#include "api/responses_format.h"

#include <nlohmann/json.hpp>

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr int kFirstTokenSequenceNumber = 4;

json FormatOptional(const std::optional<std::string>& value) {
  return value ? json(*value) : json();
}

std::string GetItemId(const Answer& answer, const char* prefix) {
  const std::string& response_id = answer.GetHeader().response_id();
  return prefix + response_id.substr(response_id.find('_') + 1);
}

std::string GetMessageId(const Answer& answer) { return GetItemId(answer, "msg_"); }
std::string GetReasoningId(const Answer& answer) { return GetItemId(answer, "rs_"); }

std::string_view GetStatus(const Answer& answer) {
  if (DescribeFailure(answer.GetHeader(), answer.GetState())) return "failed";
  const wire::FinishReason reason = answer.GetFinishReason();
  const bool is_truncated =
      answer.GetState() == RecordState::kCompleted &&
      (reason == wire::FINISH_REASON_LENGTH || reason == wire::FINISH_REASON_REPETITION);
  return is_truncated ? "incomplete" : GetStateName(answer.GetState());
}

bool HasReasoningItem(const Answer& answer) {
  return answer.GetThinkingTokenCount() > 0 || !answer.GetThinking().empty();
}

json FormatReasoningText(std::string_view text) {
  return {{"type", "reasoning_text"}, {"text", text}};
}

json FormatReasoningItem(const Answer& answer, json parts) {
  return {{"id", GetReasoningId(answer)},
          {"type", "reasoning"},
          {"summary", json::array()},
          {"content", std::move(parts)}};
}

json FormatOutputText(std::string_view text, json logprobs) {
  return {{"type", "output_text"},
          {"text", text},
          {"annotations", json::array()},
          {"logprobs", std::move(logprobs)}};
}

json FormatOutputText(const Answer& answer) {
  return FormatOutputText(answer.GetText(), answer.FormatLogprobs(0, answer.GetTokenCount()));
}

json FormatMessage(const std::string& id, std::string_view role, std::string_view status,
                   json parts) {
  return {{"id", id},
          {"type", "message"},
          {"role", role},
          {"status", status},
          {"content", std::move(parts)}};
}

json FormatOutputMessage(const Answer& answer, json parts) {
  const std::string_view status = GetStatus(answer);
  return FormatMessage(GetMessageId(answer), "assistant",
                       status == "cancelled" || status == "failed" ? "incomplete" : status,
                       std::move(parts));
}

json FormatUsage(const Answer& answer) {
  return {{"input_tokens", answer.CountPromptTokens()},
          {"input_tokens_details",
           {{"cached_tokens", answer.CountCachedTokens()},
            {"cache_write_tokens", answer.CountPromptTokens() - answer.CountCachedTokens()}}},
          {"output_tokens", answer.GetTokenCount()},
          {"output_tokens_details", {{"reasoning_tokens", answer.GetThinkingTokenCount()}}},
          {"total_tokens", answer.CountPromptTokens() + answer.GetTokenCount()}};
}

// Returns the float's shortest decimal representation as a double: 0.7, not 0.699999988.
double WidenDecimal(float value) { return std::strtod(fmt::format("{}", value).c_str(), nullptr); }

json FormatResponse(const Answer& answer) {
  const RecordMetadata& metadata = answer.GetMetadata();
  const wire::SamplingSettings& sampling = answer.GetHeader().sampling();
  const bool has_ended = answer.GetState() != RecordState::kInProgress;
  json response = {{"id", answer.GetHeader().response_id()},
                   {"object", "response"},
                   {"created_at", answer.GetCreatedUnixSeconds()},
                   {"status", GetStatus(answer)},
                   {"model", metadata.model_name},
                   {"background", metadata.is_background},
                   {"instructions", FormatOptional(answer.RestoreInstructions())},
                   {"previous_response_id", FormatOptional(metadata.previous_response_id)},
                   {"metadata", metadata.user_metadata},
                   {"max_output_tokens", sampling.max_tokens()},
                   {"temperature", WidenDecimal(sampling.temperature())},
                   {"top_p", WidenDecimal(sampling.top_p())},
                   {"top_logprobs", sampling.top_logprob_count()},
                   {"text", {{"format", {{"type", "text"}}}}},
                   {"truncation", "disabled"},
                   {"parallel_tool_calls", false},
                   {"tool_choice", "none"},
                   {"tools", json::array()},
                   {"error", nullptr},
                   {"incomplete_details", nullptr},
                   {"output", json::array()},
                   {"usage", has_ended ? FormatUsage(answer) : json()}};
  if (const auto failure = DescribeFailure(answer.GetHeader(), answer.GetState())) {
    response["error"] = {{"code", "server_error"}, {"message", *failure}};
  } else if (answer.GetFinishReason() == wire::FINISH_REASON_REPETITION) {
    // None of OpenAI's values for incomplete_details.reason applies.
    response["seqsplit"] = {{"finish_reason", "repetition"}};
  } else if (GetStatus(answer) == "incomplete") {
    response["incomplete_details"] = {{"reason", "max_output_tokens"}};
  }
  if (HasReasoningItem(answer)) {
    response["output"].push_back(
        FormatReasoningItem(answer, json::array({FormatReasoningText(answer.GetThinking())})));
  }
  if (has_ended || answer.GetTokenCount() > answer.GetThinkingTokenCount()) {
    response["output"].push_back(
        FormatOutputMessage(answer, json::array({FormatOutputText(answer)})));
  }
  return response;
}

}  // namespace

ResponsesFormat::ResponsesFormat(ResumePosition position)
    : starting_after_(position.number + (position.is_token_index ? kFirstTokenSequenceNumber : 0)),
      last_received_token_index_(position.is_token_index ? position.number : -1) {}

std::string ResponsesFormat::FormatStartEvents(const Answer& answer) {
  const json response = {{"response", FormatResponse(answer)}};
  std::string events = FormatEvent("response.created", response);
  events += FormatEvent("response.in_progress", response);
  // If the model can think, its first token decides the kind of the first item.
  if (!answer.GetMetadata().thinking_markers) events += SwitchItem(answer, ItemKind::kMessage);
  return events;
}

std::string ResponsesFormat::FormatTokenEvent(const Answer& answer) {
  const int index = answer.GetTokenCount() - 1;
  const bool is_thinking = index < answer.GetThinkingTokenCount();
  const std::string id_line = FormatEventIdLine(answer);
  std::string events;
  // The first token of the answer can also release the end of the thinking.
  if (is_thinking || !answer.GetTokenThinking(index).empty()) {
    json data = {{"delta", answer.GetTokenThinking(index)}};
    if (is_thinking) data["seqsplit"] = answer.FormatTokenExtension(index);
    events += SwitchItem(answer, ItemKind::kReasoning);
    events += FormatPartEvent(answer, "response.reasoning_text.delta", std::move(data),
                              is_thinking ? id_line : "");
  }
  if (!is_thinking) {
    events += SwitchItem(answer, ItemKind::kMessage);
    events += FormatPartEvent(answer, "response.output_text.delta",
                              {{"delta", answer.GetTokenText(index)},
                               {"logprobs", answer.FormatLogprobs(index, index + 1)},
                               {"seqsplit", answer.FormatTokenExtension(index)}},
                              id_line);
  }
  return index <= last_received_token_index_ ? "" : events;
}

std::string ResponsesFormat::FormatEndEvents(const Answer& answer) {
  std::string events = SwitchItem(answer, ItemKind::kMessage);
  events += SwitchItem(answer, ItemKind::kNone);
  const bool is_complete = GetStatus(answer) == "completed";
  return events + FormatEvent(is_complete ? "response.completed" : "response.incomplete",
                              {{"response", FormatResponse(answer)}});
}

std::string ResponsesFormat::SwitchItem(const Answer& answer, ItemKind kind) {
  if (kind == open_item_) return {};
  std::string events;
  if (open_item_ != ItemKind::kNone) {
    const bool is_message = open_item_ == ItemKind::kMessage;
    const json part =
        is_message ? FormatOutputText(answer) : FormatReasoningText(answer.GetThinking());
    const json item =
        (is_message ? FormatOutputMessage : FormatReasoningItem)(answer, json::array({part}));
    json text = {{"text", part["text"]}};
    if (is_message) text["logprobs"] = part["logprobs"];
    events += FormatPartEvent(
        answer, is_message ? "response.output_text.done" : "response.reasoning_text.done", text);
    events += FormatPartEvent(answer, "response.content_part.done", {{"part", part}});
    events +=
        FormatEvent("response.output_item.done", {{"output_index", output_index_}, {"item", item}});
  }
  open_item_ = kind;
  if (kind == ItemKind::kNone) return events;
  const bool is_message = kind == ItemKind::kMessage;
  const json item =
      is_message ? FormatMessage(GetMessageId(answer), "assistant", "in_progress", json::array())
                 : FormatReasoningItem(answer, json::array());
  const json part = is_message ? FormatOutputText("", json::array()) : FormatReasoningText("");
  events += FormatEvent("response.output_item.added",
                        {{"output_index", ++output_index_}, {"item", item}});
  return events + FormatPartEvent(answer, "response.content_part.added", {{"part", part}});
}

std::string ResponsesFormat::FormatPartEvent(const Answer& answer, const char* type, json data,
                                             std::string_view id_line) {
  const std::string item_id =
      open_item_ == ItemKind::kMessage ? GetMessageId(answer) : GetReasoningId(answer);
  data.update({{"item_id", item_id}, {"output_index", output_index_}, {"content_index", 0}});
  return FormatEvent(type, std::move(data), id_line);
}

std::string ResponsesFormat::FormatErrorEvent(const ApiError& error) {
  json data = FormatErrorJson(error);
  data["error"] = json(data);  // The `openai` package raises an exception only for this field.
  next_sequence_number_ = std::max(next_sequence_number_, starting_after_ + 1);
  return FormatEvent("error", std::move(data));
}

json ResponsesFormat::FormatBody(const Answer& answer) const {
  json body = FormatResponse(answer);
  body["seqsplit"] = answer.FormatBodyExtension();
  return body;
}

std::string ResponsesFormat::FormatEvent(const char* type, json data, std::string_view id_line) {
  const int sequence_number = next_sequence_number_++;
  if (sequence_number <= starting_after_) return {};
  data.update({{"type", type}, {"sequence_number", sequence_number}});
  return fmt::format("{}event: {}\ndata: {}\n\n", id_line, type, SerializeJson(data));
}

json FormatInputItems(const Answer& answer) {
  json items = json::array();
  for (const ChatMessage& message : answer.RestorePromptMessages()) {
    const json part = message.role == "assistant"
                          ? FormatOutputText(message.content, json::array())
                          : json{{"type", "input_text"}, {"text", message.content}};
    items.push_back(FormatMessage(fmt::format("{}_{}", GetMessageId(answer), items.size()),
                                  message.role, "completed", json::array({part})));
  }
  return items;
}

}  // namespace seqsplit
