#include "tokenizer/chat_template.h"

#include "tokenizer/jinja_interpreter.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

// The work limit stops a template that does not terminate or whose output explodes.
constexpr size_t kBaseWorkBytes = size_t{64} << 20;
constexpr size_t kWorkBytesPerMessage = size_t{64} << 10;
constexpr size_t kWorkBytesPerContentByte = 64;

Status ValidateMessages(std::span<const ChatMessage> messages) {
  if (messages.empty()) return MakeError(ErrorCode::kInvalidArgument, "messages is empty");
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

}  // namespace

Result<ChatTemplate> ChatTemplate::Compile(const TokenizerData& data) {
  if (data.chat_template.empty()) {
    return MakeError(ErrorCode::kUnsupported,
                     "the model has no chat template; use its instruction-tuned variant");
  }
  ChatTemplate chat_template;
  SEQSPLIT_ASSIGN_OR_RETURN(chat_template.statements_, ParseJinja(data.chat_template));
  chat_template.bos_token_ = data.bos_token;
  chat_template.eos_token_ = data.eos_token;
  return chat_template;
}

Result<PromptText> ChatTemplate::Render(std::span<const ChatMessage> messages,
                                        const ChatOptions& options) const {
  SEQSPLIT_RETURN_IF_ERROR(ValidateMessages(messages));
  size_t work_limit_bytes = kBaseWorkBytes;
  std::vector<JinjaMap> message_maps(messages.size());
  JinjaList message_list;
  for (size_t index = 0; index < messages.size(); ++index) {
    const auto& [role, content] = messages[index];
    work_limit_bytes += kWorkBytesPerMessage + kWorkBytesPerContentByte * content.size();
    PromptText text =
        role == "assistant" ? PromptText::FromAnswer(content) : PromptText::FromMessage(content);
    message_maps[index].entries = {{"role", MakeJinjaText(role)},
                                   {"content", MakeJinjaText(std::move(text))}};
    message_list.elements.emplace_back(&message_maps[index]);
  }
  JinjaVariables variables{{"messages", &message_list},
                           {"add_generation_prompt", true},
                           {"tools", JinjaNone{}},
                           {"documents", JinjaNone{}}};
  if (!bos_token_.empty()) variables["bos_token"] = MakeJinjaText(bos_token_);
  if (!eos_token_.empty()) variables["eos_token"] = MakeJinjaText(eos_token_);
  if (options.enable_thinking) variables["enable_thinking"] = *options.enable_thinking;
  return RenderJinja(statements_, std::move(variables),
                     {.work_limit_bytes = work_limit_bytes,
                      .unix_time_s = options.unix_time_s.value_or(std::time(nullptr))});
}

}  // namespace seqsplit
