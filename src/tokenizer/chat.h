#pragma once

#include <ctime>
#include <optional>
#include <string>
#include <vector>

#include "base/token_id.h"

namespace seqsplit {

struct ChatMessage {
  std::string role;  // "system", "user" or "assistant".
  std::string content;
};

struct ChatOptions {
  // The time that a template prints. It is formatted as UTC, so the caller adds the offset of any
  // other time zone. Default: the current time.
  std::optional<std::time_t> unix_time_s;
  // Sets the template's switch, whether it is named `enable_thinking` or `thinking`.
  bool enable_thinking = false;
  // A JSON object of further template variables, or empty. Their strings are users' text.
  std::string variables_json;
};

struct ByteRange {
  size_t begin = 0;
  size_t end = 0;
};

// The text with which a model delimits its thinking and its answer.
struct ThinkingMarkers {
  std::string thinking_begin;  // Empty if the prompt has already opened the thinking.
  std::string thinking_end;
  std::string answer_begin;  // These two are empty for most models.
  std::string answer_end;
};

struct ChatPrompt {
  std::vector<TokenId> token_ids;
  // What the template kept of each message, as a range of the decoded tokens.
  std::vector<ByteRange> message_ranges;
  // Set if the response to this prompt can start with thinking.
  std::optional<ThinkingMarkers> thinking_markers;
};

}  // namespace seqsplit
