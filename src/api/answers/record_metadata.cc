#include "api/answers/record_metadata.h"

#include <cstring>
#include <nlohmann/json.hpp>

#include "tokenizer/utf8.h"

namespace seqsplit {

using nlohmann::json;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ToolCall, id, name, arguments)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ToolCallSyntax, marker, name_begin, name_end, separator, end,
                                   notation, is_marker_optional, can_follow_text)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ByteRange, begin, end)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MessageLocation, role, offset, byte_count, literal,
                                                tool_calls, tool_call_id, suffix, is_rewritten,
                                                file_ranges)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(EarlierTurns, first_message_key, turn_keys,
                                                message_keys)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PromptTime, prompt_key, local_time_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ThinkingMarkers, thinking_begin, thinking_end, answer_begin,
                                   answer_end)

namespace {

constexpr int kMetadataVersion = 1;

template <typename Value>
void WriteOptional(json& object, const char* key, const std::optional<Value>& value) {
  if (value) object[key] = *value;
}

template <typename Value>
void ReadOptional(const json& object, const char* key, std::optional<Value>& value) {
  if (object.contains(key)) object[key].get_to(value.emplace());
}

std::string GetPrintedText(const MessageLocation& location, std::string_view prompt_text) {
  return ReplaceInvalidUtf8(
      prompt_text.substr(std::min(location.offset, prompt_text.size()), location.byte_count));
}

}  // namespace

std::string EncodeRecordMetadata(const RecordMetadata& metadata) {
  json encoded = {{"version", kMetadataVersion},
                  {"model", metadata.model_name},
                  {"vocabulary_id", metadata.vocabulary_id},
                  {"include_usage", metadata.includes_usage},
                  {"background", metadata.is_background},
                  {"flex", metadata.is_flex},
                  {"metadata", metadata.user_metadata},
                  {"messages", metadata.messages}};
  if (!metadata.is_stored) encoded["store"] = false;
  if (metadata.has_full_item_ids) encoded["has_full_item_ids"] = true;
  WriteOptional(encoded, "instructions_location", metadata.instructions_location);
  WriteOptional(encoded, "previous_response_id", metadata.previous_response_id);
  WriteOptional(encoded, "thinking_markers", metadata.thinking_markers);
  WriteOptional(encoded, "rotation_count", metadata.rotation_count);
  if (metadata.first_readable_rotation > 0)
    encoded["first_readable_rotation"] = metadata.first_readable_rotation;
  WriteOptional(encoded, "author", metadata.author);
  WriteOptional(encoded, "author_id", metadata.author_id);
  WriteOptional(encoded, "earlier_turns", metadata.earlier_turns);
  WriteOptional(encoded, "prompt_time", metadata.prompt_time);
  WriteOptional(encoded, "call_syntax", metadata.call_syntax);
  if (!metadata.echoed_parameters.empty())
    encoded["echoed_parameters"] = metadata.echoed_parameters;
  if (!metadata.file_search_call.empty()) encoded["file_search_call"] = metadata.file_search_call;
  if (!metadata.request_fingerprint.empty()) {
    encoded["request_fingerprint"] = metadata.request_fingerprint;
    encoded["normalized_fingerprint"] = metadata.normalized_fingerprint;
  }
  if (metadata.requires_structure) encoded["requires_structure"] = true;
  WriteOptional(encoded, "continues_last_message", metadata.continues_last_message);
  if (metadata.selects_digest) encoded["selects_digest"] = true;
  if (!metadata.whole_reading_reason.empty())
    encoded["whole_reading_reason"] = ReplaceInvalidUtf8(metadata.whole_reading_reason);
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
    metadata.is_flex = encoded.value("flex", false);
    encoded.at("metadata").get_to(metadata.user_metadata);
    encoded.at("messages").get_to(metadata.messages);
    metadata.is_stored = encoded.value("store", true);
    ReadOptional(encoded, "instructions_location", metadata.instructions_location);
    ReadOptional(encoded, "previous_response_id", metadata.previous_response_id);
    ReadOptional(encoded, "thinking_markers", metadata.thinking_markers);
    ReadOptional(encoded, "rotation_count", metadata.rotation_count);
    metadata.first_readable_rotation = encoded.value("first_readable_rotation", 0);
    ReadOptional(encoded, "author", metadata.author);
    ReadOptional(encoded, "author_id", metadata.author_id);
    ReadOptional(encoded, "earlier_turns", metadata.earlier_turns);
    ReadOptional(encoded, "prompt_time", metadata.prompt_time);
    ReadOptional(encoded, "call_syntax", metadata.call_syntax);
    metadata.echoed_parameters = encoded.value("echoed_parameters", "");
    metadata.file_search_call = encoded.value("file_search_call", "");
    metadata.request_fingerprint = encoded.value("request_fingerprint", "");
    metadata.normalized_fingerprint = encoded.value("normalized_fingerprint", "");
    metadata.has_full_item_ids = encoded.value("has_full_item_ids", false);
    metadata.requires_structure = encoded.value("requires_structure", false);
    ReadOptional(encoded, "continues_last_message", metadata.continues_last_message);
    metadata.selects_digest = encoded.value("selects_digest", false);
    metadata.whole_reading_reason = encoded.value("whole_reading_reason", "");
    return metadata;
  } catch (const json::exception&) {
    return {};
  }
}

MessageLocation LocateMessage(const ChatMessage& message, ByteRange range,
                              std::string_view prompt_text) {
  MessageLocation location{.role = message.role,
                           .offset = range.begin,
                           .byte_count = range.end - range.begin,
                           .tool_calls = message.tool_calls,
                           .tool_call_id = message.tool_call_id,
                           .file_ranges = message.file_ranges};
  const std::string& content = message.content;
  const std::string printed_text = GetPrintedText(location, prompt_text);
  // Unlike std::string::find, memmem takes linear time.
  const auto* match = static_cast<const char*>(
      memmem(content.data(), content.size(), printed_text.data(), printed_text.size()));
  location.is_rewritten = match == nullptr;
  location.literal = location.is_rewritten ? content : std::string(content.data(), match);
  if (!location.is_rewritten) {
    location.suffix = content.substr(location.literal.size() + printed_text.size());
  }
  return location;
}

std::vector<MessageLocation> LocateMessages(std::span<const ChatMessage> messages,
                                            std::span<const ByteRange> ranges,
                                            std::string_view prompt_text) {
  std::vector<MessageLocation> locations;
  for (const ByteRange range : ranges) {
    locations.push_back(LocateMessage(messages[locations.size()], range, prompt_text));
  }
  return locations;
}

std::vector<ChatMessage> RestoreMessages(std::span<const MessageLocation> locations,
                                         std::string_view prompt_text) {
  std::vector<ChatMessage> messages;
  for (const MessageLocation& location : locations) {
    const std::string range = location.is_rewritten ? "" : GetPrintedText(location, prompt_text);
    messages.push_back({.role = location.role,
                        .content = location.literal + range + location.suffix,
                        .tool_calls = location.tool_calls,
                        .tool_call_id = location.tool_call_id,
                        .file_ranges = location.file_ranges});
  }
  return messages;
}

}  // namespace seqsplit
