#pragma once

// The contents of ResponseHeader.api_metadata. They are stored, so a key's meaning never changes.

#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/response_author.h"
#include "tokenizer/chat.h"
#include "tokenizer/tool_call_syntax.h"

namespace seqsplit {

// A message of the request. Its content is `literal`, then a range of the decoded prompt tokens,
// then `suffix`. The range keeps a second copy of the document out of the record.
struct MessageLocation {
  std::string role;
  size_t offset = 0;
  size_t byte_count = 0;
  std::string literal;
  std::vector<ToolCall> tool_calls;
  std::string tool_call_id;
  std::string suffix;
  // The chat template or the tokenizer changed the text, so the range is no part of the content.
  bool is_rewritten = false;
  std::vector<ByteRange> file_ranges;  // As in ChatMessage.
};

// The time that the chat template printed. See api/requests/conversation_times.h.
struct PromptTime {
  std::string prompt_key;
  std::time_t local_time_s = 0;
};

// The turns that a record's prompt contains. See api/answers/turn_links.h.
struct EarlierTurns {
  std::string first_message_key;
  std::vector<std::string> turn_keys;
  std::vector<std::string> message_keys;  // Release 0.3.0 stored none.
};

struct RecordMetadata {
  std::string model_name;
  std::string vocabulary_id;    // See VocabularyArchive.
  bool includes_usage = false;  // stream_options.include_usage, which applies to a resume too.
  bool is_background = false;
  bool is_flex = false;
  bool is_stored = true;
  std::optional<MessageLocation> instructions_location;
  std::optional<std::string> previous_response_id;
  std::map<std::string, std::string> user_metadata;
  std::vector<MessageLocation> messages;  // Without the instructions.
  std::optional<ThinkingMarkers> thinking_markers;
  std::optional<PromptTime> prompt_time;
  std::optional<ToolCallSyntax> call_syntax;  // Set if the answer can have tool calls.
  // A JSON object of the request's parameters that the Responses API returns as given, or empty.
  std::string echoed_parameters;
  // The `queries` and `results` of the request's file_search call, as a JSON object, or empty.
  std::string file_search_call;
  // See RequestIdentity. Empty without an idempotency key.
  std::string request_fingerprint;
  std::string normalized_fingerprint;
  // The answer must be JSON or a call. False in records of releases up to 0.2.1.
  bool requires_structure = false;
  // The ID of each item in the Responses API contains the response's. False up to release 0.3.1.
  bool has_full_item_ids = false;
  // The answer extends the last message. Unset in records of releases 0.1.0 and 0.2.0.
  std::optional<bool> continues_last_message;
  std::optional<int> rotation_count;  // Of the request's key. Unset in releases up to 0.2.4.
  std::optional<EarlierTurns> earlier_turns;  // Unset without any, and in those releases.
  int first_readable_rotation = 0;            // Of the request's key.
  std::optional<std::string> author_id;       // The person who sent a matter's request.
  std::optional<ResponseAuthor> author;       // Of a background request, since release 0.3.1.
  // These two are set before the scheduler chooses the prompt, and since release 0.4.0.
  bool selects_digest = false;       // If the plan drops text, it keeps a digest.
  std::string whole_reading_reason;  // A clause that applies if it drops none. It can be empty.
};

std::string EncodeRecordMetadata(const RecordMetadata& metadata);

// Returns default values if `text` is not a result of EncodeRecordMetadata.
RecordMetadata DecodeRecordMetadata(std::string_view text);

// Returns the location from which RestoreMessages returns exactly `message`. `range` is what the
// chat template printed of it in `prompt_text`, the decoded prompt.
MessageLocation LocateMessage(const ChatMessage& message, ByteRange range,
                              std::string_view prompt_text);

// Returns LocateMessage's result for each of ChatPrompt::message_ranges.
std::vector<MessageLocation> LocateMessages(std::span<const ChatMessage> messages,
                                            std::span<const ByteRange> ranges,
                                            std::string_view prompt_text);

// `prompt_text` is the decoded prompt. A record of release 0.2.0 has only what the chat template
// printed of each message.
std::vector<ChatMessage> RestoreMessages(std::span<const MessageLocation> locations,
                                         std::string_view prompt_text);

}  // namespace seqsplit
