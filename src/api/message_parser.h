#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "api/api_error.h"
#include "tokenizer/chat.h"

namespace seqsplit {

// Parses `messages` of a chat completion or the array form of a response's `input`. `path` is the
// parameter's name. The role "developer" becomes "system", and text parts are joined with "\n".
// Reasoning items are skipped. Fails with status 400.
ApiResult<std::vector<ChatMessage>> ParseMessages(const nlohmann::json* messages,
                                                  const std::string& path);

}  // namespace seqsplit
