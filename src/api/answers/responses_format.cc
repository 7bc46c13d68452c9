#include "api/answers/responses_format.h"

#include <nlohmann/json.hpp>
#include <set>

#include "api/answers/file_search_call.h"

namespace seqsplit {
namespace {

using nlohmann::json;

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
  if (answer.GetFailure()) return "failed";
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
  json part = FormatOutputText(answer.GetText(), answer.FormatLogprobs(0, answer.GetTokenCount()));
  part["annotations"] = ListFileCitations(answer.GetMetadata(), answer.GetText());
  return part;
}

json FormatMessage(const std::string& id, std::string_view role, std::string_view status,
                   json parts) {
  return {{"id", id},
          {"type", "message"},
          {"role", role},
          {"status", status},
          {"content", std::move(parts)}};
}

// `next_call_index` is the index that a tool call after the item has.
std::string_view GetItemStatus(const Answer& answer, int next_call_index) {
  if (next_call_index < std::ssize(answer.GetToolCalls())) return "completed";
  const std::string_view status = GetStatus(answer);
  return status == "cancelled" || status == "failed" ? "incomplete" : status;
}

json FormatOutputMessage(const Answer& answer, json parts) {
  return FormatMessage(GetMessageId(answer), "assistant", GetItemStatus(answer, 0),
                       std::move(parts));
}

std::string GetCallItemId(const ToolCall& call) { return "fc_" + call.id; }

// A call's own ID has only a part of its response's ID.
std::string GetCallItemId(const Answer& answer, int call_index) {
  if (!answer.GetMetadata().has_full_item_ids)
    return GetCallItemId(answer.GetToolCalls()[call_index]);
  return fmt::format("{}_{}", GetItemId(answer, "fc_"), call_index);
}

json FormatCallItem(const std::string& item_id, const ToolCall& call, std::string_view status) {
  return {{"id", item_id},     {"type", "function_call"},     {"call_id", call.id},
          {"name", call.name}, {"arguments", call.arguments}, {"status", status}};
}

json FormatOutputCall(const Answer& answer, int call_index) {
  return FormatCallItem(GetCallItemId(answer, call_index), answer.GetToolCalls()[call_index],
                        GetItemStatus(answer, call_index + 1));
}

// Returns false while the tokens after the thinking could start either text or a tool call.
bool IsFirstItemKnown(const Answer& answer) {
  return !answer.GetMetadata().call_syntax || !answer.GetText().empty() ||
         !answer.GetToolCalls().empty() || answer.GetState() != RecordState::kInProgress;
}

bool StartsWithCall(const Answer& answer) {
  return answer.GetText().empty() && !answer.GetToolCalls().empty();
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
                   {"service_tier", metadata.is_flex ? "flex" : "default"},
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
                   {"access_programs", nullptr},
                   {"error", nullptr},
                   {"incomplete_details", nullptr},
                   {"output", json::array()},
                   {"usage", has_ended ? FormatUsage(answer) : json()}};
  if (!metadata.echoed_parameters.empty()) response.update(json::parse(metadata.echoed_parameters));
  for (json& tool : response["tools"]) {
    if (tool["type"] == "file_search") continue;
    tool.emplace("parameters", nullptr);
    tool.emplace("strict", false);
  }
  if (const auto& failure = answer.GetFailure()) {
    response["error"] = {{"code", "server_error"}, {"message", *failure}};
  } else if (answer.GetFinishReason() == wire::FINISH_REASON_REPETITION) {
    // None of OpenAI's values for incomplete_details.reason applies.
    response["seqsplit"] = {{"finish_reason", "repetition"}};
  } else if (GetStatus(answer) == "incomplete") {
    response["incomplete_details"] = {{"reason", "max_output_tokens"}};
  }
  if (!metadata.file_search_call.empty())
    response["output"].push_back(FormatFileSearchItem(metadata, GetItemId(answer, "fs_")));
  if (HasReasoningItem(answer)) {
    response["output"].push_back(
        FormatReasoningItem(answer, json::array({FormatReasoningText(answer.GetThinking())})));
  }
  if ((has_ended || answer.GetTokenCount() > answer.GetThinkingTokenCount()) &&
      IsFirstItemKnown(answer) && !StartsWithCall(answer)) {
    response["output"].push_back(
        FormatOutputMessage(answer, json::array({FormatOutputText(answer)})));
  }
  for (int index = 0; index < std::ssize(answer.GetToolCalls()); ++index) {
    response["output"].push_back(FormatOutputCall(answer, index));
  }
  return response;
}

}  // namespace

ResponsesFormat::ResponsesFormat(ResumePosition position)
    : starting_after_(position.is_token_index ? -1 : position.number),
      last_received_token_index_(position.is_token_index ? position.number : -1) {}

std::string ResponsesFormat::FormatStartEvents(const Answer& answer) {
  json response = {{"response", FormatResponse(answer)}};
  // Without its tokens, a completed answer of an earlier release resembles a failed one.
  response["response"].update({{"status", "in_progress"}, {"error", nullptr}});
  const bool has_search = !answer.GetMetadata().file_search_call.empty();
  if (has_search) response["response"]["output"].erase(0);
  std::string events = FormatEvent("response.created", response);
  events += FormatEvent("response.in_progress", response);
  if (has_search) events += FormatFileSearchEvents(answer);
  // If the model can think or call a tool, its tokens decide the kind of the first item.
  if (!answer.GetMetadata().thinking_markers && !answer.GetMetadata().call_syntax) {
    events += SwitchItem(answer, {ItemKind::kMessage});
  }
  return last_received_token_index_ < 0 ? events : "";
}

std::string ResponsesFormat::FormatFileSearchEvents(const Answer& answer) {
  const std::string item_id = GetItemId(answer, "fs_");
  const json data = {{"output_index", ++output_index_},
                     {"item", FormatFileSearchItem(answer.GetMetadata(), item_id)}};
  std::string events = FormatEvent("response.output_item.added", data);
  for (const char* type :
       {"response.file_search_call.in_progress", "response.file_search_call.searching",
        "response.file_search_call.completed"})
    events += FormatEvent(type, {{"output_index", output_index_}, {"item_id", item_id}});
  return events + FormatEvent("response.output_item.done", data);
}

std::string ResponsesFormat::FormatTokenEvent(const Answer& answer) {
  const bool is_thinking = answer.GetTokenCount() == answer.GetThinkingTokenCount();
  return is_thinking || IsFirstItemKnown(answer) ? FormatPendingTokens(answer) : "";
}

std::string ResponsesFormat::FormatPendingTokens(const Answer& answer) {
  std::string events;
  for (; formatted_token_count_ < answer.GetTokenCount(); ++formatted_token_count_) {
    const int index = formatted_token_count_;
    const std::vector<Delta> deltas = ListDeltas(answer, index);
    for (const Delta& delta : deltas) {
      json data = {{"delta", delta.text}};
      const char* type = "response.function_call_arguments.delta";
      if (delta.item.kind == ItemKind::kReasoning) type = "response.reasoning_text.delta";
      if (delta.item.kind == ItemKind::kMessage) {
        type = "response.output_text.delta";
        data["logprobs"] = answer.FormatLogprobs(index, index + 1);
      }
      const bool completes_token = &delta == &deltas.back();
      if (completes_token) data["seqsplit"] = answer.FormatTokenExtension(index);
      events += SwitchItem(answer, delta.item);
      events += FormatPartEvent(answer, type, std::move(data),
                                completes_token ? FormatEventIdLine(answer, index) : "");
    }
    if (index <= last_received_token_index_) events.clear();
  }
  return events;
}

std::vector<ResponsesFormat::Delta> ResponsesFormat::ListDeltas(const Answer& answer,
                                                                int index) const {
  std::vector<Delta> deltas;
  const Delta thinking{{ItemKind::kReasoning}, answer.GetTokenThinking(index)};
  if (index < answer.GetThinkingTokenCount()) return {thinking};
  if (const std::string_view text = answer.GetTokenText(index); !text.empty()) {
    deltas.push_back({{ItemKind::kMessage}, text});
  }
  for (const ToolCallDelta& delta : answer.ListTokenCallDeltas(index)) {
    deltas.push_back({{ItemKind::kCall, delta.call_index}, delta.arguments});
  }
  if (deltas.empty()) {
    const Item first_item{StartsWithCall(answer) ? ItemKind::kCall : ItemKind::kMessage};
    deltas.push_back({open_item_.kind == ItemKind::kCall ? open_item_ : first_item, ""});
  }
  // The first token of the answer can also release the end of the thinking.
  if (!thinking.text.empty()) deltas.insert(deltas.begin(), thinking);
  return deltas;
}

std::string ResponsesFormat::FormatEndEvents(const Answer& answer) {
  std::string events = FormatPendingTokens(answer);
  if (answer.GetToolCalls().empty()) events += SwitchItem(answer, {ItemKind::kMessage});
  events += SwitchItem(answer, {});
  const bool is_complete = GetStatus(answer) == "completed";
  return events + FormatEvent(is_complete ? "response.completed" : "response.incomplete",
                              {{"response", FormatResponse(answer)}});
}

std::string ResponsesFormat::SwitchItem(const Answer& answer, Item item) {
  if (item == open_item_) return {};
  std::string events = open_item_.kind == ItemKind::kNone ? "" : FormatItemEnd(answer);
  open_item_ = item;
  return item.kind == ItemKind::kNone ? events : events + FormatItemStart(answer);
}

std::string ResponsesFormat::FormatItemStart(const Answer& answer) {
  const auto format_added_event = [&](const json& item) {
    return FormatEvent("response.output_item.added",
                       {{"output_index", ++output_index_}, {"item", item}});
  };
  if (open_item_.kind == ItemKind::kCall) {
    const ToolCall& call = answer.GetToolCalls()[open_item_.call_index];
    return format_added_event(FormatCallItem(GetCallItemId(answer, open_item_.call_index),
                                             {call.id, call.name}, "in_progress"));
  }
  const bool is_message = open_item_.kind == ItemKind::kMessage;
  const std::string events = format_added_event(
      is_message ? FormatMessage(GetMessageId(answer), "assistant", "in_progress", json::array())
                 : FormatReasoningItem(answer, json::array()));
  const json part = is_message ? FormatOutputText("", json::array()) : FormatReasoningText("");
  return events + FormatPartEvent(answer, "response.content_part.added", {{"part", part}});
}

std::string ResponsesFormat::FormatItemEnd(const Answer& answer) {
  std::string events;
  json item;
  if (open_item_.kind == ItemKind::kCall) {
    item = FormatOutputCall(answer, open_item_.call_index);
    events += FormatPartEvent(answer, "response.function_call_arguments.done",
                              {{"name", item["name"]}, {"arguments", item["arguments"]}});
  } else {
    const bool is_message = open_item_.kind == ItemKind::kMessage;
    const json part =
        is_message ? FormatOutputText(answer) : FormatReasoningText(answer.GetThinking());
    item = (is_message ? FormatOutputMessage : FormatReasoningItem)(answer, json::array({part}));
    json text = {{"text", part["text"]}};
    if (is_message) text["logprobs"] = part["logprobs"];
    events += FormatPartEvent(
        answer, is_message ? "response.output_text.done" : "response.reasoning_text.done", text);
    events += FormatPartEvent(answer, "response.content_part.done", {{"part", part}});
  }
  return events + FormatEvent("response.output_item.done",
                              {{"output_index", output_index_}, {"item", item}});
}

std::string ResponsesFormat::FormatPartEvent(const Answer& answer, const char* type, json data,
                                             std::string_view id_line) {
  data["output_index"] = output_index_;
  if (open_item_.kind == ItemKind::kCall) {
    data["item_id"] = GetCallItemId(answer, open_item_.call_index);
  } else {
    data["item_id"] =
        (open_item_.kind == ItemKind::kMessage ? GetMessageId : GetReasoningId)(answer);
    data["content_index"] = 0;
  }
  return FormatEvent(type, std::move(data), id_line);
}

std::string ResponsesFormat::FormatErrorEvent(const ApiError& error) {
  json data = FormatErrorJson(error);
  data["error"] = json(data);  // The `openai` package raises an exception only for this field.
  // The record has no such event, so a resume gives the next number to the next token. This one
  // repeats the last number, after which the client resumes.
  data.update({{"type", "error"},
               {"sequence_number", std::max(next_sequence_number_ - 1, starting_after_)}});
  return "event: error\n" + FormatDataEvent(data);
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
  std::set<std::string> call_ids;
  for (const ChatMessage& message : answer.RestorePromptMessages()) {
    const json part = message.role == "assistant"
                          ? FormatOutputText(message.content, json::array())
                          : json{{"type", "input_text"}, {"text", message.content}};
    const std::string item_id = fmt::format("{}_{}", GetMessageId(answer), items.size());
    if (message.role == "tool") {
      items.push_back({{"id", item_id},
                       {"type", "function_call_output"},
                       {"status", "completed"},
                       {"call_id", message.tool_call_id},
                       {"output", message.content}});
    } else if (!message.content.empty() || message.tool_calls.empty()) {
      items.push_back(FormatMessage(item_id, message.role, "completed", json::array({part})));
    }
    for (const ToolCall& call : message.tool_calls) {
      json item = FormatCallItem(GetCallItemId(call), call, "completed");
      // An item's ID is the cursor of a page, and a client can use one call ID in each turn.
      if (!call_ids.insert(call.id).second || answer.GetMetadata().has_full_item_ids)
        item["id"] = fmt::format("{}_{}", GetMessageId(answer), items.size());
      items.push_back(std::move(item));
    }
  }
  return items;
}

std::optional<std::string> FindItemResponseId(std::string_view item_id) {
  constexpr size_t kDigitCount = 32;
  const std::string_view digits = item_id.substr(item_id.find('_') + 1).substr(0, kDigitCount);
  if (digits.size() != kDigitCount || digits.find_first_not_of("0123456789abcdef") != digits.npos)
    return std::nullopt;
  return fmt::format("resp_{}", digits);
}

json FindItem(const Answer& answer, const std::string& item_id) {
  if (item_id == GetMessageId(answer) && !StartsWithCall(answer))
    return {{"role", "assistant"}, {"content", answer.GetText()}};
  if (item_id == GetReasoningId(answer) && HasReasoningItem(answer)) return {{"type", "reasoning"}};
  if (item_id == GetItemId(answer, "fs_") && !answer.GetMetadata().file_search_call.empty())
    return {{"type", "file_search_call"}};
  for (int index = 0; index < std::ssize(answer.GetToolCalls()); ++index) {
    if (item_id == GetCallItemId(answer, index)) return FormatOutputCall(answer, index);
  }
  for (json& item : FormatInputItems(answer)) {
    if (item["id"] == item_id) return std::move(item);
  }
  return nullptr;
}

}  // namespace seqsplit
