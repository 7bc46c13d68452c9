#pragma once

#include <span>
#include <string>
#include <vector>

namespace seqsplit {

struct HtmlCell {
  std::string text;
  int column_span = 1;
  int row_span = 1;  // 0 extends to the end of the row group.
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
