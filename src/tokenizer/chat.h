#pragma once

#include <ctime>
#include <optional>
#include <string>

namespace seqsplit {

struct ChatMessage {
  std::string role;  // "system", "user" or "assistant".
  std::string content;
};

struct ChatOptions {
  // Some templates print the date, in the local time zone. Default: the current time.
  std::optional<std::time_t> unix_time_s;
  // The template variable with this name (Qwen3). Default: undefined, as in `transformers`.
  std::optional<bool> enable_thinking;
};

}  // namespace seqsplit
