#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "comparison/document_outline.h"

namespace seqsplit {

enum class Separator : uint8_t { kNone, kSpace, kWrappedLine, kParagraph };

// In the order of comparison. A format's pagination decides where the text has these.
enum class DocumentPart : uint8_t { kHeader, kBody, kFootnote, kFooter };

// The unit of comparison: a word, a number, a list marker or one punctuation mark.
struct ComparedWord {
  std::string_view text;
  uint32_t key = 0;                        // Equal for words that differ only in typography.
  Separator separator = Separator::kNone;  // From the previous word.
  DocumentPart part = DocumentPart::kBody;
  bool is_punctuation : 1 = false;
  bool is_label : 1 = false;  // The number of a section, a list item or a footnote.
  bool is_in_table : 1 = false;
  bool is_choice_mark : 1 = false;   // A check box or a radio button.
  bool starts_clause : 1 = false;    // Of a paragraph or a sentence, or after ";" or ":".
  bool is_quote_marker : 1 = false;  // A ">" that starts a line of a mail.
  uint8_t quote_depth = 0;           // The number of those in its line.
  // In a table of tabs, of a cell's first word: its column from 1, the tabs since the previous
  // word, and the tab stop at which it is displayed. Otherwise 0.
  uint8_t tab_column = 0;
  uint8_t tab_count = 0;
  uint8_t tab_stop = 0;
  // Of a bullet: its level from 1, and the bytes before it in its line. Otherwise 0.
  uint8_t bullet_level = 0;
  uint8_t bullet_indentation = 0;
  // Of the first word of a row's later cell: its column relative to the table's first heading, and
  // a hash of all headings, which is 0 if the columns are uncertain.
  int8_t heading_column = 0;
  uint16_t heading_hash = 0;
};

// Returns whether two aligned words are bullets that differ in both level and indentation.
bool ChangesBulletLevel(const ComparedWord& old_word, const ComparedWord& new_word);

// Returns whether two aligned words are one value that tabs alone have put in another column.
bool MovesToAnotherTabColumn(const ComparedWord& old_word, const ComparedWord& new_word);

// Returns whether two aligned words are one value that tabs put below another heading than borders
// do. A short label can need further tabs to reach the same column, and a long one fewer.
bool MayChangeHeadingColumn(const ComparedWord& old_word, const ComparedWord& new_word);

using WordSpan = std::span<const ComparedWord>;
using WordKeys = std::unordered_map<std::string, uint32_t>;

// One version of a document. Its members refer to each other, so it cannot be copied or moved.
struct ComparedDocument {
  // `source` is a converter's text. Both versions must use the same `keys`.
  ComparedDocument(std::string_view source, WordKeys& keys);
  ComparedDocument(const ComparedDocument&) = delete;
  ComparedDocument& operator=(const ComparedDocument&) = delete;

  // An index past the last word gives that word's location.
  TextLocation GetLocation(size_t word_index) const;

  const std::string text;
  const DocumentOutline outline;
  std::vector<ComparedWord> words;
  // Labels of sections, by the start of the word that has their number. Without list items, and
  // without references to other documents.
  std::map<const char*, std::string> heading_labels;
  std::map<const char*, std::string> reference_labels;
  std::vector<std::string_view> repeated_heading_rows;  // They are not in `words`.
};

// Returns the text of `words` with single spaces, and a line break between paragraphs.
std::string JoinWords(WordSpan words);

}  // namespace seqsplit
