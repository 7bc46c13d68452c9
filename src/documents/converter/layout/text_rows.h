#pragma once

#include <span>
#include <string>
#include <vector>

#include "documents/converter/layout/page_content.h"

namespace seqsplit {

inline constexpr double kMinSpaceEm = 0.12;

// The words of one baseline with their superscripts and subscripts, from left to right. Not empty.
using TextRow = std::vector<Word>;

// Returns the rows from top to bottom. A table is a row by itself.
std::vector<TextRow> GroupRows(std::vector<Word> words);

// Splits `row` at each gap of at least `min_gap_em` times the font size. If that is at most 1, also
// splits it before each word with `starts_cell`.
std::vector<std::span<const Word>> SplitRow(const TextRow& row, double min_gap_em);

Rectangle GetBounds(std::span<const Word> words);

// Returns the first word with the largest font size, which defines the baseline.
const Word& GetLargestWord(std::span<const Word> words);

// Returns the text of part of a row in logical order, with the marks of markup.h.
std::string FormatWords(std::span<const Word> words);

// Returns the number of right-to-left letters in `text`, less that of left-to-right letters.
int ComputeDirectionBalance(std::string_view text);

// Returns whether most letters of `text` are written from right to left.
bool IsRightToLeft(std::string_view text);

// Returns whether the base direction of `words`, a part of a row, is right to left.
bool IsLineRightToLeft(std::span<const Word> words);

// Returns whether `text` is a clause number or a bullet, such as "12.3", "(iv)" or a check box.
bool IsListLabel(const std::string& text);

// Replaces the letter "o" with a bullet where it starts a line and a tab follows it, as on the
// second level of Word's lists. `words` is in the order of drawing.
void ReplaceLetterBullets(std::span<Word> words);

// Marks the words that a rule strikes through as deleted.
void MarkStruckWords(PageContent& content);

// If `content` has deleted words, marks the colored, underlined words as inserted.
void MarkInsertedWords(PageContent& content);

// Rewrites the label of each footnote, and the raised references to it, as "[1]". `words` is in the
// order of drawing.
void LinkFootnotes(std::vector<Word>& words);

}  // namespace seqsplit
