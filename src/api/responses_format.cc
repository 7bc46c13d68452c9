#include "api/responses_format.h"

#include <nlohmann/json.hpp>

namespace seqsplit {
namespace {

using nlohmann::json;

json FormatOptional(const std::optional<std::string>& value) {
  return value ? json(*value) : json();
}

std::string GetMessageId(const Answer& answer) {
  const std::string& response_id = answer.GetHeader().response_id();
  return "msg_" + response_id.substr(response_id.find('_') + 1);
}

std::string_view GetStatus(const Answer& answer) {
  const bool is_truncated = answer.GetState() == RecordState::kCompleted &&
                            answer.GetFinishReason() == wire::FINISH_REASON_LENGTH;
  return is_truncated ? "incomplete" : GetStateName(answer.GetState());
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
                       status == "cancelled" ? "incomplete" : status, std::move(parts));
}

json FormatUsage(const Answer& answer) {
  const wire::ResponseHeader& header = answer.GetHeader();
  return {{"input_tokens", header.prompt_tokens_size()},
          {"input_tokens_details",
           {{"cached_tokens", header.cached_token_count()},
            {"cache_write_tokens", header.prompt_tokens_size() - header.cached_token_count()}}},
          {"output_tokens", answer.GetTokenCount()},
          {"output_tokens_details", {{"reasoning_tokens", 0}}},
          {"total_tokens", header.prompt_tokens_size() + answer.GetTokenCount()}};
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
  if (GetStatus(answer) == "incomplete") {
    response["incomplete_details"] = {{"reason", "max_output_tokens"}};
  }
  if (has_ended || answer.GetTokenCount() > 0) {
    response["output"].push_back(
        FormatOutputMessage(answer, json::array({FormatOutputText(answer)})));
  }
  return response;
}

// Adds the fields that locate the only text part to `data`.
json AddPartLocation(const Answer& answer, json data) {
  data.update({{"item_id", GetMessageId(answer)}, {"output_index", 0}, {"content_index", 0}});
  return data;
}

}  // namespace

std::string ResponsesFormat::FormatStartEvents(const Answer& answer) {
  const json response = {{"response", FormatResponse(answer)}};
  std::string events = FormatEvent("response.created", response);
  events += FormatEvent("response.in_progress", response);
  events +=
      FormatEvent("response.output_item.added",
                  {{"output_index", 0}, {"item", FormatOutputMessage(answer, json::array())}});
  events += FormatEvent("response.content_part.added",
                        AddPartLocation(answer, {{"part", FormatOutputText(answer)}}));
  return events;
}

std::string ResponsesFormat::FormatTokenEvent(const Answer& answer) {
  const int index = answer.GetTokenCount() - 1;
  return FormatEvent("response.output_text.delta",
                     AddPartLocation(answer, {{"delta", answer.GetTokenText(index)},
                                              {"logprobs", answer.FormatLogprobs(index, index + 1)},
                                              {"seqsplit", answer.FormatTokenExtension(index)}}),
                     FormatEventIdLine(answer));
}

std::string ResponsesFormat::FormatEndEvents(const Answer& answer) {
  const json response = FormatResponse(answer);
  const json& message = response["output"][0];
  const json& part = message["content"][0];
  std::string events = FormatEvent(
      "response.output_text.done",
      AddPartLocation(answer, {{"text", part["text"]}, {"logprobs", part["logprobs"]}}));
  events += FormatEvent("response.content_part.done", AddPartLocation(answer, {{"part", part}}));
  events += FormatEvent("response.output_item.done", {{"output_index", 0}, {"item", message}});
  const bool is_complete = GetStatus(answer) == "completed";
  return events + FormatEvent(is_complete ? "response.completed" : "response.incomplete",
                              {{"response", response}});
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
