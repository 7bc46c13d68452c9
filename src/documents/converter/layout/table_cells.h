#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "documents/converter/layout/text_rows.h"

namespace seqsplit {

using Cell = std::vector<TextRow>;  // Its lines.
using CellRow = std::vector<Cell>;  // The cells that have text, from left to right.

bool OverlapsHorizontally(const Rectangle& first, const Rectangle& second);
bool StartsInLowerCase(const TextRow& line);
bool IsNumber(std::span<const Word> phrase);

// Returns whether `phrase` is a number with at most a unit, such as "5 days" or "USD 20".
bool IsValue(std::span<const Word> phrase);

// Returns the text around the number that is the last phrase of `line`, such as "$" or " days".
// Returns no value for other text, and for the numbers of headings: a year, or the "000" of a unit.
std::optional<std::string> ParseAmountUnit(const TextRow& line);

// Returns whether `phrase` starts with three capitals, such as "USD".
bool IsCurrencyCode(std::span<const Word> phrase);

// The accounting format puts a currency sign, and the sign of a negative amount, at the left of a
// cell and the amount at the right.
bool IsCurrencySign(std::span<const Word> phrase);

// Returns the lowest and the highest draw index of `lines`.
std::pair<int, int> GetDrawRange(std::span<const TextRow> lines);

// Returns whether several of `lines` are values, as those of several rows are.
bool HasSeveralValues(const Cell& lines);

// Returns whether `lines` are prose in which each line but the last is wrapped.
bool IsWrappedParagraph(const Cell& lines);

// Returns whether the lines of `cell` can be the labels or the values of several rows.
bool CanBeList(const Cell& cell);

// Returns whether a cell with the most lines is a wrapped paragraph, and none can be a list.
bool IsSpannedByParagraph(const CellRow& cells);

std::string FormatCell(const Cell& cell);

}  // namespace seqsplit
