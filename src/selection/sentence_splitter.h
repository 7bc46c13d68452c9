#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace seqsplit {

// What precedes a word, weakest first.
enum class Boundary { kSpace, kComma, kListItem, kClause, kSentence, kParagraph, kHeading };

inline constexpr double kTypicalSentenceByteCount = 180;

// The unit of selection: a sentence, short sentences joined, or a part of a long one.
struct Sentence {
  std::string_view source;  // From its first word to its last.
  // `source` with single spaces, straight quotation marks and no ruled lines.
  std::string text;
  int text_offset = 0;  // In the texts of its document's sentences, joined by spaces.
  Boundary boundary = Boundary::kSentence;
  std::vector<std::string> heading_labels;      // See section_labels.h.
  std::vector<std::string_view> heading_words;  // The first word of each of those headings.
  // The part of `source` with its last heading's number, and its title if that is short.
  std::string_view heading;
};

// Every byte of `document` that is not white space is in exactly one sentence. A sentence has at
// most 400 bytes of `text`, and at least 60 unless a heading or a definition follows it. A tracked
// deletion or a comment is never split, so the `text` of a longer one lacks its end. A table's row,
// a quoted line or a line with a check box is split only if it exceeds a sentence.
std::vector<Sentence> SplitIntoSentences(std::string_view document);

}  // namespace seqsplit
