#include "api/requests/message_parser.h"

#include "api/requests/request_fields.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr int kMaxArgumentDepth = 32;

std::string GetRequiredString(RequestFields& fields, std::string_view name) {
  std::optional<std::string> text = fields.GetString(name);
  if (!text) fields.RejectValue(name, "a string");
  return std::move(text).value_or("");
}

// "is_file" is from the client or from ParseBodyAndConvertFiles.
ApiStatus AppendContentPart(const json& part, std::string path, ChatMessage& message) {
  RequestFields fields(part, std::move(path));
  fields.RequireNeutralValue("type", {"text", "input_text", "output_text"});
  fields.IgnoreFields({"annotations", "logprobs", "parsed", "id", "index", "cache_control",
                       "prompt_cache_breakpoint"});
  const size_t begin = message.content.size();
  message.content += GetRequiredString(fields, "text");
  if (fields.GetBool("is_file").value_or(false)) {
    message.file_ranges.push_back({begin, message.content.size()});
  }
  return fields.Finish();
}

// Reads the last field of `fields`, and finishes them.
ApiStatus AppendContent(RequestFields& fields, std::string_view name, bool is_required,
                        ChatMessage& message) {
  const json* content = fields.GetJson(name);
  if (content == nullptr ? is_required : !(content->is_string() || content->is_array())) {
    fields.RejectValue(name, "a string or an array of text parts");
  }
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  if (content == nullptr) return {};
  if (content->is_string()) {
    message.content += content->get_ref<const std::string&>();
    return {};
  }
  for (size_t index = 0; index < content->size(); ++index) {
    if (index > 0) message.content += '\n';
    const std::string part_path = fields.GetFieldPath(fmt::format("{}[{}]", name, index));
    SEQSPLIT_RETURN_IF_ERROR(AppendContentPart((*content)[index], part_path, message));
  }
  return {};
}

ApiResult<ToolCall> ParseFunctionCall(RequestFields& fields, std::string call_id) {
  ToolCall call{std::move(call_id), GetRequiredString(fields, "name"),
                GetRequiredString(fields, "arguments")};
  if (call.arguments.empty()) call.arguments = "{}";
  if (!HasValidArguments(call)) {
    fields.RejectValue("arguments", fmt::format("the text of a JSON object of at most {} levels",
                                                kMaxArgumentDepth));
  }
  fields.IgnoreFields({"parsed_arguments"});
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  return call;
}

ApiResult<std::vector<ToolCall>> ParseToolCalls(RequestFields& message) {
  std::vector<ToolCall> calls;
  const json* objects = message.GetJson("tool_calls");
  if (objects == nullptr) return calls;
  if (!objects->is_array()) message.RejectValue("tool_calls", "an array");
  for (const json& object : *objects) {
    RequestFields fields(object, message.GetFieldPath(fmt::format("tool_calls[{}]", calls.size())));
    fields.RequireNeutralValue("type", json::array({"function"}));
    fields.IgnoreFields({"index"});
    std::string call_id = GetRequiredString(fields, "id");
    const json* details = fields.GetJson("function");
    if (details == nullptr) fields.RejectValue("function", "an object");
    SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
    RequestFields function(*details, fields.GetFieldPath("function"));
    SEQSPLIT_ASSIGN_OR_RETURN(calls.emplace_back(),
                              ParseFunctionCall(function, std::move(call_id)));
  }
  return calls;
}

ApiResult<ChatMessage> ParseToolResult(RequestFields& fields, std::string_view id_name,
                                       std::string_view content_name) {
  ChatMessage message{.role = "tool", .tool_call_id = GetRequiredString(fields, id_name)};
  fields.IgnoreFields({"name"});
  SEQSPLIT_RETURN_IF_ERROR(AppendContent(fields, content_name, /*is_required=*/true, message));
  return message;
}

ApiResult<ChatMessage> ParseMessage(RequestFields& fields) {
  if (fields.GetString("type") == "function_call_output") {
    return ParseToolResult(fields, "call_id", "output");
  }
  fields.RequireNeutralValue("type", json::array({"message"}));
  ChatMessage message{.role = fields.GetString("role").value_or("")};
  if (message.role == "tool") return ParseToolResult(fields, "tool_call_id", "content");
  if (message.role == "developer") message.role = "system";
  if (message.role == "assistant") {
    SEQSPLIT_ASSIGN_OR_RETURN(message.tool_calls, ParseToolCalls(fields));
  } else if (message.role == "system" || message.role == "user") {
    fields.RequireNeutralValue("tool_calls", json::array({json::array()}));
  } else {
    fields.RejectValue("role", R"("system", "developer", "user", "assistant" or "tool")");
  }
  const std::string name = fields.GetLabel("name");
  // Templates drop the thinking of earlier turns.
  fields.IgnoreFields({"phase", "annotations", "parsed", "reasoning_content", "reasoning"});
  // Chat templates print no name, so it starts the content.
  if (!name.empty()) message.content = name + ": ";
  SEQSPLIT_RETURN_IF_ERROR(AppendContent(fields, "content", message.tool_calls.empty(), message));
  return message;
}

// The body's own limit counts each call's arguments as one value, but the chat template parses
// them.
ApiStatus CheckArgumentValueCount(std::span<const ChatMessage> messages) {
  std::string joined_arguments;
  for (const ChatMessage& message : messages) {
    for (const ToolCall& call : message.tool_calls) joined_arguments += call.arguments;
  }
  return CheckStructureLimits(joined_arguments, kMaxArgumentDepth);
}

}  // namespace

ApiResult<std::vector<ChatMessage>> ParseMessages(const json* messages, const std::string& path) {
  if (messages == nullptr || !messages->is_array() || messages->empty() ||
      messages->size() > kMaxMessageCount) {
    return MakeApiError(
        400, "invalid_value",
        fmt::format("Parameter '{}' must be an array of 1 to {} messages.", path, kMaxMessageCount),
        path);
  }
  std::vector<ChatMessage> parsed;
  for (size_t index = 0; index < messages->size(); ++index) {
    RequestFields fields((*messages)[index], fmt::format("{}[{}]", path, index));
    fields.IgnoreFields({"id", "status"});
    const std::optional<std::string> type = fields.GetString("type");
    if (type == "function_call") {
      SEQSPLIT_ASSIGN_OR_RETURN(const ToolCall call,
                                ParseFunctionCall(fields, GetRequiredString(fields, "call_id")));
      AppendToolCalls(parsed, {&call, 1});
    } else if (type != "reasoning" && type != "file_search_call") {
      SEQSPLIT_ASSIGN_OR_RETURN(parsed.emplace_back(), ParseMessage(fields));
    }
  }
  SEQSPLIT_RETURN_IF_ERROR(CheckArgumentValueCount(parsed));
  return parsed;
}

void AppendToolCalls(std::vector<ChatMessage>& messages, std::span<const ToolCall> calls) {
  for (const ToolCall& call : calls) {
    if (messages.empty() || messages.back().role != "assistant") messages.push_back({"assistant"});
    messages.back().tool_calls.push_back(call);
  }
}

bool HasValidArguments(const ToolCall& call) {
  return ParseJsonBody(call.arguments, kMaxArgumentDepth).has_value();
}

}  // namespace seqsplit
