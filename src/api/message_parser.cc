#include "api/message_parser.h"

#include "api/request_fields.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr size_t kMaxMessageCount = 2048;

ApiResult<std::string> ParseContentPart(const json& part, std::string path) {
  RequestFields fields(part, std::move(path));
  fields.RequireNeutralValue("type", {"text", "input_text", "output_text"});
  fields.IgnoreFields({"annotations", "logprobs", "parsed", "id", "index", "cache_control",
                       "prompt_cache_breakpoint"});
  std::optional<std::string> text = fields.GetString("text");
  if (!text) fields.RejectValue("text", "a string");
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  return *std::move(text);
}

ApiResult<ChatMessage> ParseMessage(const json& object, std::string path) {
  RequestFields fields(object, std::move(path));
  fields.RequireNeutralValue("type", json::array({"message"}));
  ChatMessage message{.role = fields.GetString("role").value_or("")};
  if (message.role == "developer") message.role = "system";
  if (message.role != "system" && message.role != "user" && message.role != "assistant") {
    fields.RejectValue("role", R"("system", "developer", "user" or "assistant")");
  }
  fields.RequireNeutralValue("tool_calls", json::array({json::array()}));
  // Chat templates print no name, so it starts the content.
  if (const std::string name = fields.GetLabel("name"); !name.empty())
    message.content = name + ": ";
  // Templates drop the thinking of earlier turns.
  fields.IgnoreFields(
      {"id", "status", "phase", "annotations", "parsed", "reasoning_content", "reasoning"});
  const json* content = fields.GetJson("content");
  if (content == nullptr || !(content->is_string() || content->is_array())) {
    fields.RejectValue("content", "a string or an array of text parts");
  }
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());

  if (content->is_string()) {
    message.content += content->get_ref<const std::string&>();
    return message;
  }
  for (size_t index = 0; index < content->size(); ++index) {
    const std::string part_path = fields.GetFieldPath(fmt::format("content[{}]", index));
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string text,
                              ParseContentPart((*content)[index], part_path));
    if (index > 0) message.content += '\n';
    message.content += text;
  }
  return message;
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
    const json& object = (*messages)[index];
    if (object.contains("type") && object["type"] == "reasoning") continue;
    SEQSPLIT_ASSIGN_OR_RETURN(ChatMessage message,
                              ParseMessage(object, fmt::format("{}[{}]", path, index)));
    parsed.push_back(std::move(message));
  }
  return parsed;
}

}  // namespace seqsplit
