#include "tokenizer/chat_template.h"

#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "base/crypto.h"
#include "tokenizer/jinja_interpreter.h"
#include "tokenizer/jinja_text.h"
#include "tokenizer/thinking.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

// The work limit stops a template that does not terminate or whose output explodes.
constexpr size_t kBaseWorkBytes = size_t{64} << 20;
constexpr size_t kWorkBytesPerMessage = size_t{64} << 10;
constexpr size_t kWorkBytesPerContentByte = 64;

constexpr const char* kThinkingSwitchNames[] = {"enable_thinking", "thinking"};

Status ValidateMessages(std::span<const ChatMessage> messages) {
  if (messages.empty()) return MakeError(ErrorCode::kInvalidArgument, "messages is empty");
  if (messages.size() > PromptText::kMaxMessageCount) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the conversation has {} messages; the limit is {}", messages.size(),
                     PromptText::kMaxMessageCount);
  }
  for (size_t index = 0; index < messages.size(); ++index) {
    const std::string& role = messages[index].role;
    if (role != "system" && role != "user" && role != "assistant" && role != "tool") {
      return MakeError(ErrorCode::kInvalidArgument,
                       "messages[{}].role must be system, user, assistant or tool", index);
    }
    if (!IsValidUtf8(messages[index].content)) {
      return MakeError(ErrorCode::kInvalidArgument, "messages[{}].content is not valid UTF-8",
                       index);
    }
  }
  return {};
}

// Keys are users' text as well as values.
JinjaValue ConvertJsonToJinja(const nlohmann::ordered_json& value, JinjaRuntime& storage) {
  if (value.is_null()) return JinjaNone{};
  if (value.is_boolean()) return value.get<bool>();
  if (value.is_string()) return MakeJinjaText(PromptText::FromUser(value.get<std::string_view>()));
  if (value.is_number_integer() && value.get<double>() < 0x1p63) return value.get<int64_t>();
  if (value.is_number()) return value.get<double>();
  if (value.is_array()) {
    std::vector<JinjaValue> elements;
    for (const auto& element : value) elements.push_back(ConvertJsonToJinja(element, storage));
    return storage.CreateList(std::move(elements));
  }
  JinjaMap map;
  for (const auto& [key, element] : value.items()) {
    map.entries.emplace_back(MakeJinjaText(PromptText::FromUser(key)),
                             ConvertJsonToJinja(element, storage));
  }
  return storage.CreateMap(std::move(map));
}

JinjaValue ParseJinjaValue(std::string_view json_text, JinjaRuntime& storage) {
  const auto value = nlohmann::ordered_json::parse(json_text, nullptr, /*allow_exceptions=*/false);
  return value.is_discarded() ? JinjaNone{} : ConvertJsonToJinja(value, storage);
}

// Mistral's templates reject any other ID than nine letters and digits.
JinjaText ShortenCallId(std::string_view call_id) {
  return MakeJinjaText(EncodeHex(ComputeSha256(call_id)).substr(0, 9));
}

JinjaValue ConvertCallToJinja(const ToolCall& call, JinjaRuntime& storage) {
  JinjaMap function;
  function.entries = {{MakeJinjaText("name"), MakeJinjaText(PromptText::FromUser(call.name))},
                      {MakeJinjaText("arguments"), ParseJinjaValue(call.arguments, storage)}};
  JinjaMap map;
  map.entries = {{MakeJinjaText("id"), ShortenCallId(call.id)},
                 {MakeJinjaText("type"), MakeJinjaText("function")},
                 {MakeJinjaText("function"), storage.CreateMap(std::move(function))}};
  return storage.CreateMap(std::move(map));
}

JinjaValue ConvertMessageToJinja(TemplateMessage message, JinjaRuntime& storage) {
  JinjaMap map;
  map.entries = {{MakeJinjaText("role"), MakeJinjaText(message.role)},
                 {MakeJinjaText("content"), MakeJinjaText(std::move(message.content))}};
  if (message.role == "tool") {
    map.entries.emplace_back(MakeJinjaText("tool_call_id"), ShortenCallId(message.tool_call_id));
  }
  std::vector<JinjaValue> calls;
  for (const ToolCall& call : message.tool_calls)
    calls.push_back(ConvertCallToJinja(call, storage));
  if (!calls.empty()) {
    map.entries.emplace_back(MakeJinjaText("tool_calls"), storage.CreateList(std::move(calls)));
  }
  return storage.CreateMap(std::move(map));
}

size_t ComputeWorkLimitBytes(std::span<const ChatMessage> messages, const ChatOptions& options) {
  size_t byte_count =
      options.variables_json.size() + options.tools_json.size() + options.format_instruction.size();
  for (const ChatMessage& message : messages) {
    byte_count += message.content.size();
    for (const ToolCall& call : message.tool_calls) byte_count += call.arguments.size();
  }
  return kBaseWorkBytes + kWorkBytesPerMessage * messages.size() +
         kWorkBytesPerContentByte * byte_count;
}

}  // namespace

Result<ChatTemplate> ChatTemplate::Compile(const TokenizerData& data) {
  if (data.chat_template.empty()) {
    return MakeError(ErrorCode::kUnsupported,
                     "the model has no chat template; use its instruction-tuned variant");
  }
  ChatTemplate chat_template;
  SEQSPLIT_ASSIGN_OR_RETURN(chat_template.template_, ParseJinja(data.chat_template));
  std::map<std::string, std::string> tokens = data.other_named_tokens;
  tokens.insert({{"bos_token", data.bos_token}, {"eos_token", data.eos_token}});
  for (const auto& [name, text] : tokens) {
    if (!text.empty()) chat_template.token_variables_[name] = MakeJinjaText(text);
  }
  if (data.adds_bos_token) chat_template.required_prefix_ = data.bos_token;
  chat_template.thinking_markers_ = FindThinkingMarkers(data.chat_template);
  chat_template.tool_support_ = FindToolSupport(data.chat_template);
  return chat_template;
}

Result<PromptText> ChatTemplate::Render(std::span<const ChatMessage> messages,
                                        const ChatOptions& options) const {
  SEQSPLIT_RETURN_IF_ERROR(ValidateMessages(messages));
  JinjaRuntime storage({.work_limit_bytes = std::numeric_limits<size_t>::max()});
  JinjaVariables variables{{"tools", JinjaNone{}}, {"documents", JinjaNone{}}};
  if (!options.variables_json.empty()) {
    const auto object =
        nlohmann::ordered_json::parse(options.variables_json, nullptr, /*allow_exceptions=*/false);
    if (!object.is_object()) {
      return MakeError(ErrorCode::kInvalidArgument, "the template variables are not a JSON object");
    }
    for (const auto& [name, value] : object.items()) {
      variables[name] = ConvertJsonToJinja(value, storage);
    }
  }
  if (tool_support_.prints_tools && !options.tools_json.empty()) {
    variables["tools"] = ParseJinjaValue(options.tools_json, storage);
  }
  std::vector<JinjaValue> message_maps;
  SEQSPLIT_ASSIGN_OR_RETURN(std::vector<TemplateMessage> template_messages,
                            BuildTemplateMessages(messages, options, tool_support_));
  message_maps.reserve(template_messages.size());
  for (TemplateMessage& message : template_messages) {
    message_maps.push_back(ConvertMessageToJinja(std::move(message), storage));
  }
  variables["messages"] = storage.CreateList(std::move(message_maps));
  variables["add_generation_prompt"] = !options.continues_last_message;
  for (const char* name : kThinkingSwitchNames) variables[name] = options.enable_thinking;
  for (const auto& [name, text] : token_variables_) variables[name] = text;
  const JinjaOptions limits{.work_limit_bytes = ComputeWorkLimitBytes(messages, options),
                            .unix_time_s = options.unix_time_s.value_or(std::time(nullptr))};
  SEQSPLIT_ASSIGN_OR_RETURN(PromptText text,
                            RenderJinja(template_.statements, std::move(variables), limits));
  if (options.continues_last_message) {
    const size_t content_end = text.FindMessageRanges(messages.size()).back().end;
    if (content_end == 0) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the chat template prints nothing of the message that is to be continued");
    }
    text = text.GetSubstring(0, content_end);
  }
  if (text.GetBytes().starts_with(required_prefix_) &&
      text.IsFromTemplate(0, required_prefix_.size())) {
    return text;
  }
  PromptText prefixed_text = PromptText::FromTemplate(required_prefix_);
  prefixed_text.Append(text);
  return prefixed_text;
}

std::optional<ThinkingMarkers> ChatTemplate::GetThinkingMarkers(std::string_view prompt,
                                                                const ChatOptions& options) const {
  if (options.continues_last_message) return std::nullopt;
  std::optional<ThinkingMarkers> markers = thinking_markers_;
  if (markers && StripEnd(prompt).ends_with(markers->thinking_begin)) {
    markers->thinking_begin.clear();
    return markers;
  }
  const bool has_switch =
      std::ranges::any_of(kThinkingSwitchNames, [&](const char* name) { return UsesName(name); });
  return has_switch && !options.enable_thinking ? std::nullopt : markers;
}

}  // namespace seqsplit
