#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "plan/record.pb.h"

namespace seqsplit {

// What lists need of a header's api_metadata, the rest of which can have megabytes.
struct ListedMetadata {
  std::string json = "{}";          // As in RecordListEntry.
  uint64_t prompt_key_hash = 0;     // As in wire::RecordMetadata.
  uint64_t conversation_hash = 0;   // As in wire::RecordMetadata.
  uint64_t first_message_hash = 0;  // As in wire::RecordMetadata.
  uint64_t file_owner_hash = 0;     // As in wire::RecordMetadata. It needs the whole header.
  bool has_turn_index = false;      // As in wire::RecordMetadata.
  int first_readable_rotation = 0;  // As in the Principal that created the record.
};

// A key that does not open a person's earlier records must not delete them. So conversations and
// generations are separate for each Principal::first_readable_rotation.
struct ScopedConversation {
  std::string conversation;  // The value of `metadata.conversation`, which is valid UTF-8.
  int first_readable_rotation = 0;
};

// Returns the value of DeleteCall::conversation. Its hash is stored, so the function never changes.
std::string FormatScopedConversation(const ScopedConversation& scoped);
ScopedConversation ParseScopedConversation(const std::string& text);

// Returns default values if `serialized_header` or its api_metadata is invalid.
ListedMetadata ExtractListedMetadata(const std::string& serialized_header);

// The same for a header's api_metadata, or for ListedMetadata::json.
ListedMetadata ParseListedMetadata(const std::string& api_metadata);

// A record of a release up to 0.2.4 has no `first_message_key`. If it has earlier turns, it is
// listed under this key of the size of its first message that is not a system message.
std::string FormatLegacyFirstMessageKey(size_t byte_count);

// True if the header's api_metadata names the flex tier.
bool IsFlexResponse(const wire::ResponseHeader& header);

// The result is stored, so the function never changes. Returns 0 for an empty key.
uint64_t HashPromptKey(std::string_view prompt_key);

// The same for a result of FormatScopedConversation.
uint64_t HashConversation(std::string_view conversation);

}  // namespace seqsplit
