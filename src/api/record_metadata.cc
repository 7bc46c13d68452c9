#include "api/record_metadata.h"

#include <boost/algorithm/string/trim.hpp>
#include <cstring>
#include <nlohmann/json.hpp>

#include "tokenizer/utf8.h"

namespace seqsplit {

using nlohmann::json;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MessageLocation, role, offset, byte_count, literal)

namespace {

constexpr int kMetadataVersion = 1;

// Returns the offset of `content` at or after `begin`. memmem takes linear time on any input.
std::optional<size_t> FindContent(std::string_view text, size_t begin, std::string_view content) {
  const void* match =
      memmem(text.data() + begin, text.size() - begin, content.data(), content.size());
  if (match == nullptr) return std::nullopt;
  return static_cast<const char*>(match) - text.data();
}

}  // namespace

std::string EncodeRecordMetadata(const RecordMetadata& metadata) {
  json encoded = {{"version", kMetadataVersion},
                  {"model", metadata.model_name},
                  {"vocabulary_id", metadata.vocabulary_id},
                  {"include_usage", metadata.includes_usage},
                  {"background", metadata.is_background},
                  {"metadata", metadata.user_metadata},
                  {"messages", metadata.messages}};
  if (!metadata.is_stored) encoded["store"] = false;
  if (metadata.instructions_location) {
    encoded["instructions_location"] = *metadata.instructions_location;
  }
  if (metadata.previous_response_id) {
    encoded["previous_response_id"] = *metadata.previous_response_id;
  }
  return encoded.dump();
}

RecordMetadata DecodeRecordMetadata(std::string_view text) {
  try {
    const json encoded = json::parse(text);
    RecordMetadata metadata;
    encoded.at("model").get_to(metadata.model_name);
    encoded.at("vocabulary_id").get_to(metadata.vocabulary_id);
    encoded.at("include_usage").get_to(metadata.includes_usage);
    encoded.at("background").get_to(metadata.is_background);
    encoded.at("metadata").get_to(metadata.user_metadata);
    encoded.at("messages").get_to(metadata.messages);
    metadata.is_stored = encoded.value("store", true);
    if (encoded.contains("instructions_location")) {
      encoded["instructions_location"].get_to(metadata.instructions_location.emplace());
    }
    if (encoded.contains("previous_response_id")) {
      metadata.previous_response_id = encoded["previous_response_id"];
    }
    return metadata;
  } catch (const json::exception&) {
    return {};
  }
}

std::vector<MessageLocation> LocateMessages(std::span<const ChatMessage> messages,
                                            std::string_view prompt_text) {
  std::vector<MessageLocation> locations;
  size_t search_offset = 0;
  for (const ChatMessage& message : messages) {
    std::string content = message.content;
    std::optional<size_t> offset = FindContent(prompt_text, search_offset, content);
    if (!offset) {  // Qwen's tokenizer normalizes the text.
      content = NormalizeToNfc(content);
      offset = FindContent(prompt_text, search_offset, content);
    }
    if (!offset) {  // Llama 3's template trims each message.
      content = boost::trim_copy(message.content);
      offset = FindContent(prompt_text, search_offset, content);
    }
    if (offset) {
      locations.push_back({.role = message.role, .offset = *offset, .byte_count = content.size()});
      search_offset = *offset + content.size();
    } else {
      locations.push_back({.role = message.role, .literal = message.content});
    }
  }
  return locations;
}

std::vector<ChatMessage> RestoreMessages(std::span<const MessageLocation> locations,
                                         std::string_view prompt_text) {
  std::vector<ChatMessage> messages;
  for (const MessageLocation& location : locations) {
    const std::string_view range =
        prompt_text.substr(std::min(location.offset, prompt_text.size()), location.byte_count);
    messages.push_back({.role = location.role, .content = location.literal + std::string(range)});
  }
  return messages;
}

}  // namespace seqsplit
