#pragma once

// The contents of ResponseHeader.api_metadata. They are stored, so a key's meaning never changes.

#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tokenizer/chat.h"

namespace seqsplit {

// A message of the prompt, as a range of the decoded prompt tokens. This keeps a second copy of the
// document out of the record and out of record lists.
struct MessageLocation {
  std::string role;
  size_t offset = 0;
  size_t byte_count = 0;
  std::string literal;  // The content, in place of a range, if the chat template rewrote it.
};

struct RecordMetadata {
  std::string model_name;
  std::string vocabulary_id;    // See VocabularyArchive.
  bool includes_usage = false;  // stream_options.include_usage, which applies to a resume too.
  bool is_background = false;
  bool is_stored = true;
  std::optional<MessageLocation> instructions_location;
  std::optional<std::string> previous_response_id;
  std::map<std::string, std::string> user_metadata;
  std::vector<MessageLocation> messages;  // Without the instructions.
};

std::string EncodeRecordMetadata(const RecordMetadata& metadata);

// Returns default values if `text` is not a result of EncodeRecordMetadata.
RecordMetadata DecodeRecordMetadata(std::string_view text);

// `prompt_text` is the decoded prompt that contains `messages`.
std::vector<MessageLocation> LocateMessages(std::span<const ChatMessage> messages,
                                            std::string_view prompt_text);

// The inverse of LocateMessages, except for white space that the chat template trimmed and for
// the tokenizer's normalization.
std::vector<ChatMessage> RestoreMessages(std::span<const MessageLocation> locations,
                                         std::string_view prompt_text);

}  // namespace seqsplit
