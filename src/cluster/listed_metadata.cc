#include "cluster/listed_metadata.h"

#include <xxhash.h>

#include <nlohmann/json.hpp>

namespace seqsplit {

using nlohmann::json;

ListedMetadata ExtractListedMetadata(const std::string& serialized_header) {
  wire::ResponseHeader header;
  if (!header.ParseFromString(serialized_header)) return {};
  return ParseListedMetadata(header.api_metadata());
}

ListedMetadata ParseListedMetadata(const std::string& api_metadata) {
  const auto is_listed = [](int depth, json::parse_event_t event, const json& key) {
    return depth != 1 || event != json::parse_event_t::key || key == "model" || key == "metadata" ||
           key == "prompt_time";
  };
  json listed = json::parse(api_metadata, is_listed, /*allow_exceptions=*/false);
  if (!listed.is_object()) return {};
  ListedMetadata result{.json = listed.dump()};
  if (json& time = listed["prompt_time"]; time.is_object() && time["prompt_key"].is_string()) {
    result.prompt_key_hash = HashPromptKey(time["prompt_key"].get<std::string>());
  }
  if (json& user = listed["metadata"]; user.is_object() && user["conversation"].is_string()) {
    result.conversation_hash = HashConversation(user["conversation"].get<std::string>());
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
