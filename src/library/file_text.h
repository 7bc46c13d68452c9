#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "library/library_reader.h"

namespace seqsplit {

enum class TextRangeType : uint8_t { kPage, kComment, kDeletion, kInsertion };

// The bytes [begin, end) of a file's text. The range of a comment or change includes its notation.
struct TypedRange {
  TextRangeType type = TextRangeType::kPage;
  uint32_t begin = 0;
  uint32_t end = 0;
};

// Returns the ranges of `text`, which has the converter's notation, by type and then by position.
// The nth kPage range is page n.
std::vector<TypedRange> ListTextRanges(std::string_view text);

// The most that AppendRangesJson appends for one range.
inline constexpr size_t kMaxRangeJsonBytes = 52;

// Adds the member "ranges" to `object`, which is a serialized JSON object with other members.
void AppendRangesJson(std::span<const TypedRange> ranges, std::string& object);

// The stored form, which is a JSON object with "text", "warnings" and "ranges".
std::string EncodeFileText(const FileText& text);
// Removes the ranges with which release 0.3.0 began the stored form, which can be 25 times the
// text's size. `prefix` is the stored form so far, and the rest can still be appended to it.
void RemoveLeadingRanges(std::string& prefix);
// Fails with kDataCorrupt.
Result<FileText> DecodeFileText(std::string_view bytes);

}  // namespace seqsplit
