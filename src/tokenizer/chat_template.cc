#include "tokenizer/chat_template.h"

#include <nlohmann/json.hpp>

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
    const auto& [role, content] = messages[index];
    if (role != "system" && role != "user" && role != "assistant") {
      return MakeError(ErrorCode::kInvalidArgument,
                       "messages[{}].role must be system, user or assistant", index);
    }
    if (!IsValidUtf8(content)) {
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
  size_t work_limit_bytes =
      kBaseWorkBytes + kWorkBytesPerContentByte * options.variables_json.size();
  std::vector<JinjaValue> message_maps;
  for (const ChatMessage& message : messages) {
    work_limit_bytes += kWorkBytesPerMessage + kWorkBytesPerContentByte * message.content.size();
    JinjaMap map;
    map.entries = {{MakeJinjaText("role"), MakeJinjaText(message.role)},
                   {MakeJinjaText("content"),
                    MakeJinjaText(PromptText::FromMessage(message, message_maps.size()))}};
    message_maps.push_back(storage.CreateMap(std::move(map)));
  }
  variables["messages"] = storage.CreateList(std::move(message_maps));
  variables["add_generation_prompt"] = true;
  for (const char* name : kThinkingSwitchNames) variables[name] = options.enable_thinking;
  for (const auto& [name, text] : token_variables_) variables[name] = text;
  const JinjaOptions limits{.work_limit_bytes = work_limit_bytes,
                            .unix_time_s = options.unix_time_s.value_or(std::time(nullptr))};
  SEQSPLIT_ASSIGN_OR_RETURN(PromptText text,
                            RenderJinja(template_.statements, std::move(variables), limits));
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
