#include "search/passage_splitter.h"

#include <algorithm>

#include "selection/sentence_splitter.h"
#include "selection/tracked_changes.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxPassageBytes = 600;
// A passage of this size ends before a paragraph or a heading.
constexpr size_t kMinParagraphBytes = 250;
// The encoder reads about as much of a passage.
constexpr size_t kMaxQuotedLineBytes = 2000;

// Returns the start of the line of `offset` if that line quotes an earlier mail, because a passage
// from `offset` would lack its ">". Otherwise, or if the start is too far away, returns `offset`.
size_t FindPassageStart(std::string_view text, size_t offset) {
  const size_t min_offset = offset - std::min(offset, kMaxQuotedLineBytes);
  const size_t line_offset =
      min_offset + (text.substr(min_offset, offset - min_offset).find_last_of("\n\f") + 1);
  const bool starts_line = line_offset > min_offset || min_offset == 0;
  return starts_line && text[line_offset] == '>' ? line_offset : offset;
}

// Splits `text` at its page breaks. One inside a tracked deletion or a comment counts at its end,
// because the rest would read as current text without its label.
std::vector<std::string_view> SplitAtPageBreaks(std::string_view text) {
  const std::vector<std::string_view> deletions = ListDeletionsAndComments(text);
  std::vector<std::string_view> parts;
  for (size_t begin = 0; begin < text.size();) {
    size_t end = std::min(text.find('\f', begin), text.size());
    for (auto deletion =
             std::ranges::upper_bound(deletions, text.begin() + end, {}, std::ranges::end);
         deletion != deletions.end() && deletion->begin() < text.begin() + end; ++deletion)
      end = std::min(text.find_first_of(" \t\n\f", deletion->end() - text.begin()), text.size());
    parts.push_back(text.substr(begin, end - begin));
    begin = end + 1;
  }
  return parts;
}

}  // namespace

std::vector<ByteRange> SplitIntoPassages(std::string_view text) {
  std::vector<ByteRange> passages;
  for (const std::string_view page : SplitAtPageBreaks(text)) {
    size_t byte_count = 0;  // Of the last passage, without repeated white space.
    for (const Sentence& sentence : SplitIntoSentences(page)) {
      const size_t begin = sentence.source.data() - text.data();
      if (byte_count == 0) {
        passages.push_back({.begin = begin});
      } else if (byte_count + sentence.text.size() > kMaxPassageBytes ||
                 (byte_count >= kMinParagraphBytes && sentence.boundary >= Boundary::kParagraph)) {
        if (const size_t start = FindPassageStart(text, begin); start > passages.back().begin) {
          if (start < begin) passages.back().end = text.find_last_not_of(" \t\r\n", start - 1) + 1;
          passages.push_back({.begin = start});
          byte_count = begin - start;
        }
      }
      passages.back().end = begin + sentence.source.size();
      byte_count += sentence.text.size() + 1;
    }
  }
  return passages;
}

}  // namespace seqsplit
