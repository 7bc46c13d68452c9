#pragma once

#include <ctime>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/token_id.h"

namespace seqsplit {

struct ByteRange {
  size_t begin = 0;
  size_t end = 0;
};

struct ToolCall {
  std::string id;
  std::string name;
  std::string arguments;  // The text of a JSON object.
};

struct ChatMessage {
  std::string role;  // "system", "user", "assistant" or "tool".
  std::string content;
  std::vector<ToolCall> tool_calls;    // Of an assistant. Their nesting depth must be bounded.
  std::string tool_call_id;            // The call that a tool's message answers.
  std::vector<ByteRange> file_ranges;  // The parts of `content` that are files, in order.
};

// The start of ChatOptions::format_instruction, whose rest has no line break.
inline constexpr std::string_view kFormatInstructionOpening =
    "\n\nFormat the answer as JSON, with ";
// Its start if it only states the values of numbers for tools, as in "(Numbers: 1.975,50 = …)".
inline constexpr std::string_view kNumberValuesOpening = "\n\n(Numbers: ";

struct ChatOptions {
  // The time that a template prints. It is formatted as UTC, so the caller adds the offset of any
  // other time zone. Default: the current time.
  std::optional<std::time_t> unix_time_s;
  // Sets the template's switch, whether it is named `enable_thinking` or `thinking`.
  bool enable_thinking = false;
  // A JSON object of further template variables, or empty. Their strings are users' text.
  std::string variables_json;
  // A JSON array of tool definitions in the format of chat completions, or empty.
  std::string tools_json;
  // Follows the content of the last user message, without being a part of that message.
  std::string format_instruction;
  // The prompt ends with the last message's content, so that the response extends it.
  bool continues_last_message = false;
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
