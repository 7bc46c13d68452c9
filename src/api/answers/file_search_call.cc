#include "api/answers/file_search_call.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>

#include "library/file_label.h"

namespace seqsplit {

using nlohmann::json;

namespace {

// Returns whether `neighbors`, the bytes on one side of a file's name from the nearest on, make it
// a part of another name. Scripts of three bytes can lack spaces.
bool ExtendsName(auto neighbors) {
  auto byte = std::ranges::find_if(neighbors, [](char code) { return (code & 0xC0) != 0x80; });
  if (byte != neighbors.end() && std::string_view("-_.").contains(*byte)) ++byte;
  if (byte == neighbors.end()) return false;
  const auto code = static_cast<uint8_t>(*byte);
  return std::isalnum(code) != 0 || (code >= 0xC3 && code <= 0xDF);
}

// Returns the end of the first whole occurrence of each name that `text` has, by name.
std::map<std::string, size_t> FindNameEnds(std::string text, std::vector<std::string> names) {
  std::ranges::sort(names, std::greater(), &std::string::size);
  std::map<std::string, size_t> ends;
  for (const std::string& name : names) {
    for (size_t begin = text.find(name); !name.empty() && begin != std::string::npos;
         begin = text.find(name, begin + 1)) {
      const std::string_view view = text;
      if (ExtendsName(view.substr(0, begin) | std::views::reverse) ||
          ExtendsName(view.substr(begin + name.size())))
        continue;
      ends.emplace(name, begin + name.size());
      text.replace(begin, name.size(), name.size(), '\0');  // No shorter name is inside it.
    }
  }
  return ends;
}

std::string GetHitLabel(const json& hit) {
  FileInfo file;
  file.name = hit.at("filename");
  file.attributes_json = hit.at("attributes").dump();
  return GetFileLabel(file);
}

}  // namespace

json FormatFileSearchItem(const RecordMetadata& metadata, const std::string& item_id) {
  const json call = json::parse(metadata.file_search_call);
  return {{"id", item_id},
          {"type", "file_search_call"},
          {"status", "completed"},
          {"queries", call.at("queries")},
          {"results", call.at("results")},
          {"unsearched_file_count", call.value("unsearched_file_count", json())},
          {"unread_file_count", call.value("unread_file_count", json())},
          {"unread_file_ids", call.value("unread_file_ids", json::array())}};
}

json ListFileCitations(const RecordMetadata& metadata, std::string_view answer_text) {
  json citations = json::array();
  if (metadata.file_search_call.empty()) return citations;
  const json call = json::parse(metadata.file_search_call);
  std::vector<std::string> names;
  for (const json& result : call.at("results"))
    names.insert(names.end(), {GetHitLabel(result), result.at("filename").get<std::string>()});
  const std::map<std::string, size_t> name_ends = FindNameEnds(std::string(answer_text), names);
  std::set<std::string> file_ids;
  for (const json& result : call.at("results")) {
    const std::string name = result.at("filename");
    auto name_end = name_ends.find(GetHitLabel(result));
    if (name_end == name_ends.end()) name_end = name_ends.find(name);
    if (name_end == name_ends.end() || !file_ids.insert(result.at("file_id")).second) continue;
    const auto character_count = std::ranges::count_if(
        answer_text.substr(0, name_end->second), [](char byte) { return (byte & 0xC0) != 0x80; });
    citations.push_back({{"type", "file_citation"},
                         {"file_id", result.at("file_id")},
                         {"filename", name},
                         {"index", character_count}});
  }
  return citations;
}

ExcerptPages LocateExcerptPages(const RecordMetadata& metadata, std::string_view message) {
  if (metadata.file_search_call.empty()) return {};
  const json call = json::parse(metadata.file_search_call);
  ExcerptPages pages{message.substr(0, call.at("inserted_byte_count")), {{message.begin(), 0}}};
  std::map<std::string, size_t> file_indices;
  std::map<std::pair<size_t, size_t>, const json*> hits;  // In the order of the prompt.
  for (const json& hit : call.at("results")) {
    const size_t index = file_indices.emplace(hit.at("file_id"), file_indices.size()).first->second;
    hits[{index, hit.at("begin")}] = &hit;
  }
  std::string_view rest = pages.text;
  for (const json* hit : hits | std::views::values) {
    const std::string text = hit->at("text");
    const size_t offset = rest.find(text);
    if (offset == std::string_view::npos) continue;  // The tokenizer has normalized it.
    if (!hit->at("page").is_null())
      AppendPageStarts(rest.substr(offset, text.size()), hit->at("page"), pages.starts);
    rest.remove_prefix(offset + text.size());
    pages.starts.push_back({rest.begin(), 0});
  }
  return pages;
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
