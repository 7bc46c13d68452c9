#include "api/answers/file_search_call.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>

namespace seqsplit {

using nlohmann::json;

json FormatFileSearchItem(const RecordMetadata& metadata, const std::string& item_id) {
  const json call = json::parse(metadata.file_search_call);
  return {{"id", item_id},
          {"type", "file_search_call"},
          {"status", "completed"},
          {"queries", call.at("queries")},
          {"results", call.at("results")}};
}

json ListFileCitations(const RecordMetadata& metadata, std::string_view answer_text) {
  json citations = json::array();
  if (metadata.file_search_call.empty()) return citations;
  const json call = json::parse(metadata.file_search_call);
  std::set<std::string> file_ids;
  for (const json& result : call.at("results")) {
    const std::string name = result.at("filename");
    const size_t offset = answer_text.find(name);
    if (name.empty() || offset == std::string_view::npos ||
        !file_ids.insert(result.at("file_id")).second)
      continue;
    const auto character_count =
        std::ranges::count_if(answer_text.substr(0, offset + name.size()),
                              [](char byte) { return (byte & 0xC0) != 0x80; });
    citations.push_back({{"type", "file_citation"},
                         {"file_id", result.at("file_id")},
                         {"filename", name},
                         {"index", character_count}});
  }
  return citations;
}

void RemoveFileSearchExcerpts(const RecordMetadata& metadata, std::span<ChatMessage> messages) {
  const auto message = std::ranges::find(std::views::reverse(messages), "user", &ChatMessage::role);
  if (metadata.file_search_call.empty() || message == messages.rend()) return;
  const size_t byte_count = json::parse(metadata.file_search_call).at("inserted_byte_count");
  message->content.erase(0, byte_count);
  std::erase_if(message->file_ranges, [&](ByteRange range) { return range.begin < byte_count; });
  for (ByteRange& range : message->file_ranges)
    range = {range.begin - byte_count, range.end - byte_count};
}

}  // namespace seqsplit
