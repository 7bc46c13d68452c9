#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

namespace seqsplit {

// An empty line of a cell, which the collapsing of white space keeps.
inline constexpr char kEmptyCellLine[] = "\t\n";

struct HtmlCell {
  std::string text;
  int column_span = 1;
  int row_span = 1;                 // 0 extends to the end of the row group.
  std::optional<std::string> fill;  // See ShadedCellFinder.
  bool is_spacer = false;           // It is too narrow for a value.
};

struct HtmlRow {
  std::vector<HtmlCell> cells;
  bool is_caption = false;
  bool has_nested_table = false;
  bool ends_group = false;
};

// Rows that only lay out the page become paragraphs.
std::string FormatHtmlTable(std::span<const HtmlRow> rows);

}  // namespace seqsplit
