#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <vector>

#include "api/http/api_error.h"
#include "tokenizer/chat.h"

namespace seqsplit {

inline constexpr size_t kMaxMessageCount = 2048;

// Parses `messages` of a chat completion or the array form of a response's `input`. `path` is the
// parameter's name. The role "developer" becomes "system", and text parts are joined with "\n".
// Reasoning items are skipped, and function calls join the assistant's message before them.
// Fails with status 400.
ApiResult<std::vector<ChatMessage>> ParseMessages(const nlohmann::json* messages,
                                                  const std::string& path);

// Adds `calls` to the last message if that is an assistant's, and else to a new one.
void AppendToolCalls(std::vector<ChatMessage>& messages, std::span<const ToolCall> calls);

// Returns whether the arguments are a complete JSON object that a chat template can print.
bool HasValidArguments(const ToolCall& call);

}  // namespace seqsplit
