#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "tokenizer/chat.h"
#include "tokenizer/prompt_text.h"
#include "tokenizer/tool_call_syntax.h"

namespace seqsplit {

// What a chat template prints of a conversation with tools.
struct ToolSupport {
  ToolCallSyntax call_syntax = GetDefaultToolCallSyntax();
  bool prints_tools = false;  // Their definitions and results.
  bool prints_calls = false;
};

ToolSupport FindToolSupport(std::string_view template_source);

// A message as a chat template receives it. It refers to its ChatMessage.
struct TemplateMessage {
  std::string role;
  PromptText content;
  std::span<const ToolCall> tool_calls;
  std::string_view tool_call_id;
};

// Writes `options.format_instruction`, and what the template does not print of tools, into the
// messages' contents.
// Tool results get the order of their calls. Fails with kInvalidArgument if one is missing before
// another.
Result<std::vector<TemplateMessage>> BuildTemplateMessages(std::span<const ChatMessage> messages,
                                                           const ChatOptions& options,
                                                           const ToolSupport& support);

}  // namespace seqsplit
