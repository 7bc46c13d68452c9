#include "library/file_text.h"

#include <nlohmann/json.hpp>

#include "selection/tracked_changes.h"

namespace seqsplit {

NLOHMANN_JSON_SERIALIZE_ENUM(TextRangeType, {{TextRangeType::kPage, "page"},
                                             {TextRangeType::kComment, "comment"},
                                             {TextRangeType::kDeletion, "deletion"},
                                             {TextRangeType::kInsertion, "insertion"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TypedRange, type, begin, end)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FileText, text, ranges, warnings)

FileText BuildFileText(std::string text, std::vector<std::string> warnings) {
  std::vector<TypedRange> ranges;
  for (size_t begin = 0; begin <= text.size(); begin = ranges.back().end + 1)
    ranges.push_back({TextRangeType::kPage, begin, std::min(text.find('\f', begin), text.size())});
  const auto add_ranges = [&](TextRangeType type, const std::vector<std::string_view>& views) {
    for (const std::string_view view : views) {
      const size_t begin = view.data() - text.data();
      ranges.push_back({type, begin, begin + view.size()});
    }
  };
  add_ranges(TextRangeType::kComment, ListComments(text));
  add_ranges(TextRangeType::kDeletion, ListDeletions(text));
  add_ranges(TextRangeType::kInsertion, ListInsertions(text));
  return {std::move(text), std::move(ranges), std::move(warnings)};
}

std::string EncodeFileText(const FileText& text) { return nlohmann::json(text).dump(); }

Result<FileText> DecodeFileText(std::string_view bytes) {
  try {
    return nlohmann::json::parse(bytes).get<FileText>();
  } catch (const nlohmann::json::exception&) {
    return MakeError(ErrorCode::kDataCorrupt, "The stored text of the file is invalid.");
  }
}

}  // namespace seqsplit
