#include "library/file_text.h"

#include <nlohmann/json.hpp>
#include <utility>

#include "selection/tracked_changes.h"

namespace seqsplit {
namespace {

// Only nodes of release 0.3.0 read the stored ranges, which can be 25 times the text's size.
constexpr size_t kMaxStoredRangeCount = 20'000;

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FileText, text, warnings)

std::vector<TypedRange> ListTextRanges(std::string_view text) {
  std::vector<TypedRange> ranges;
  for (size_t begin = 0; begin <= text.size(); begin = ranges.back().end + 1)
    ranges.emplace_back(TextRangeType::kPage, begin, std::min(text.find('\f', begin), text.size()));
  const auto add_ranges = [&](TextRangeType type, const std::vector<std::string_view>& views) {
    for (const std::string_view view : views) {
      const size_t begin = view.data() - text.data();
      ranges.emplace_back(type, begin, begin + view.size());
    }
  };
  add_ranges(TextRangeType::kComment, ListComments(text));
  add_ranges(TextRangeType::kDeletion, ListDeletions(text));
  add_ranges(TextRangeType::kInsertion, ListInsertions(text));
  return ranges;
}

// A JSON value for each range would take ten times the memory.
void AppendRangesJson(std::span<const TypedRange> ranges, std::string& object) {
  constexpr const char* kTypeNames[] = {"page", "comment", "deletion", "insertion"};
  object.reserve(object.size() + (ranges.size() + 1) * kMaxRangeJsonBytes);
  object.back() = ',';
  object += R"("ranges":[)";
  for (const TypedRange& range : ranges) {
    object +=
        fmt::format(R"({}{{"begin":{},"end":{},"type":"{}"}})", &range == ranges.data() ? "" : ",",
                    range.begin, range.end, kTypeNames[std::to_underlying(range.type)]);
  }
  object += "]}";
}

std::string EncodeFileText(const FileText& text) {
  std::vector<TypedRange> ranges = ListTextRanges(text.text);
  if (ranges.size() > kMaxStoredRangeCount) ranges.clear();
  std::string bytes = nlohmann::json(text).dump();
  AppendRangesJson(ranges, bytes);
  return bytes;
}

void RemoveLeadingRanges(std::string& prefix) {
  constexpr std::string_view kOpening = R"({"ranges":[)";
  // No range has a bracket.
  if (prefix.starts_with(kOpening))
    prefix.erase(kOpening.size(), prefix.find(']') - kOpening.size());
}

Result<FileText> DecodeFileText(std::string_view bytes) {
  using nlohmann::json;
  const auto skip_ranges = [](int /*depth*/, json::parse_event_t event, const json& value) {
    return event != json::parse_event_t::key || value != "ranges";
  };
  try {
    return json::parse(bytes, skip_ranges).get<FileText>();
  } catch (const json::exception&) {
    return MakeError(ErrorCode::kDataCorrupt, "The stored text of the file is invalid.");
  }
}

}  // namespace seqsplit
