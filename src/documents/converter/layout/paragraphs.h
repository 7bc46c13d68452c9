#pragma once

#include <span>
#include <string>
#include <vector>

#include "documents/converter/layout/text_rows.h"

namespace seqsplit {

struct TextLine {
  std::string text;
  bool is_prose = false;  // Only prose is joined, and only it has the measurements below.
  double baseline = 0;
  double font_size = 0;
  double first_word_width = 0;
  double unused_width = 0;             // From the end of the line to the margin of its column.
  int page_break_count = 0;            // Before this line.
  bool has_ambiguous_cell = false;     // See merged_cells.h.
  bool has_ambiguous_heading = false;  // See table_columns.h.
  bool has_ambiguous_label = false;    // See aligned_tables.h.
};

// `column` gives the margins.
TextLine FormatLine(const TextRow& row, const Rectangle& column);

Rectangle GetBounds(std::span<const TextRow> rows);

std::vector<TextLine> FormatLines(std::span<const TextRow> rows);

// Returns whether `next` continues the paragraph of `previous`.
bool ContinuesParagraph(const TextLine& previous, const TextLine& next);

// Returns one line of text for each paragraph, because a line break costs a token. The caller
// applies ResolveHyphens to the whole document.
std::string JoinParagraphs(std::span<const TextLine> lines);

// Returns whether the English dictionary has `word`, in the same case.
bool IsInDictionary(const std::u32string& word);

// Removes each hyphen that ended a line if it divides a word of `text` or of the English
// dictionary, unless `text` has that word with the hyphen elsewhere. A hyphen between two words
// stays unless `text` also divides other words.
std::string ResolveHyphens(const std::string& text);

}  // namespace seqsplit
