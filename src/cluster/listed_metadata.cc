#include "cluster/listed_metadata.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <nlohmann/json.hpp>

#include "cluster/context_tags.h"

namespace seqsplit {

using nlohmann::json;

namespace {

constexpr char kScopeSeparator = '\xff';  // No valid UTF-8 has this byte.

// Returns an empty key for a record without earlier turns.
std::string FindLegacyFirstMessageKey(const std::string& api_metadata) {
  if (!api_metadata.contains(R"("role":"assistant")")) return "";
  try {
    const json metadata = json::parse(api_metadata);
    for (const json& message : metadata.at("messages")) {
      if (message.at("role") == "system") continue;
      const size_t printed_byte_count =
          message.value("is_rewritten", false) ? 0 : message.value("byte_count", size_t{0});
      return FormatLegacyFirstMessageKey(message.value("literal", "").size() + printed_byte_count +
                                         message.value("suffix", "").size());
    }
  } catch (const json::exception&) {
    return "";
  }
  return "";
}

}  // namespace

std::string FormatScopedConversation(const ScopedConversation& scoped) {
  if (scoped.first_readable_rotation == 0) return scoped.conversation;
  return scoped.conversation + kScopeSeparator + std::to_string(scoped.first_readable_rotation);
}

ScopedConversation ParseScopedConversation(const std::string& text) {
  const size_t offset = text.find(kScopeSeparator);
  if (offset == std::string::npos) return {.conversation = text};
  return {text.substr(0, offset), std::stoi(text.substr(offset + 1))};
}

std::string FormatLegacyFirstMessageKey(size_t byte_count) {
  return fmt::format("{} bytes", byte_count);
}

ListedMetadata ExtractListedMetadata(const std::string& serialized_header) {
  wire::ResponseHeader header;
  if (!header.ParseFromString(serialized_header)) return {};
  ListedMetadata listed = ParseListedMetadata(header.api_metadata());
  if (listed.first_message_hash == 0)
    listed.first_message_hash = HashPromptKey(FindLegacyFirstMessageKey(header.api_metadata()));
  // Only a review's step has the ID of a blob as its first message key.
  for (const std::string& tag : header.context_tags()) {
    const std::optional<BlobTag> blob = ParseBlobTag(tag);
    if (blob && !blob->blob_id.empty() && blob->owner_id != header.principal() &&
        HashPromptKey(blob->blob_id) == listed.first_message_hash)
      listed.file_owner_hash = HashPromptKey(blob->owner_id);
  }
  return listed;
}

ListedMetadata ParseListedMetadata(const std::string& api_metadata) {
  const auto is_listed = [](int depth, json::parse_event_t event, const json& key) {
    return depth != 1 || event != json::parse_event_t::key || key == "model" || key == "metadata" ||
           key == "prompt_time" || key == "rotation_count" || key == "earlier_turns" ||
           key == "first_readable_rotation" || key == "author_id";
  };
  json listed = json::parse(api_metadata, is_listed, /*allow_exceptions=*/false);
  if (!listed.is_object()) return {};
  ListedMetadata result{.json = listed.dump()};
  if (json& time = listed["prompt_time"]; time.is_object() && time["prompt_key"].is_string()) {
    result.prompt_key_hash = HashPromptKey(time["prompt_key"].get<std::string>());
  }
  if (json& turns = listed["earlier_turns"];
      turns.is_object() && turns["first_message_key"].is_string()) {
    result.first_message_hash = HashPromptKey(turns["first_message_key"].get<std::string>());
  }
  if (const json& rotation = listed["first_readable_rotation"]; rotation.is_number_integer())
    result.first_readable_rotation = rotation.get<int>();
  if (json& user = listed["metadata"]; user.is_object() && user["conversation"].is_string()) {
    const ScopedConversation scoped{user["conversation"].get<std::string>(),
                                    result.first_readable_rotation};
    if (!scoped.conversation.empty())
      result.conversation_hash = HashConversation(FormatScopedConversation(scoped));
    result.has_turn_index = user.contains("turn_index");
  }
  return result;
}

bool IsFlexResponse(const wire::ResponseHeader& header) {
  json metadata = json::parse(header.api_metadata(), nullptr, /*allow_exceptions=*/false);
  return metadata.is_object() && metadata["flex"] == true;
}

uint64_t HashConversation(std::string_view conversation) { return HashPromptKey(conversation); }

uint64_t HashPromptKey(std::string_view prompt_key) {
  return prompt_key.empty() ? 0 : XXH3_64bits(prompt_key.data(), prompt_key.size()) | 1;
}

}  // namespace seqsplit
