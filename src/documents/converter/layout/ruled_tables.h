#pragma once

#include "documents/converter/layout/page_content.h"
#include "documents/converter/merged_cells.h"

namespace seqsplit {

struct RuledTable {
  Rectangle box;
  TableCells cells;
  bool has_ambiguous_cell = false;      // See merged_cells.h.
  bool has_ambiguous_division = false;  // Cells without a rule between them can be one merged cell.
  bool ends_page = false;
};

// Replaces the words inside each grid of rules by one word that holds the formatted table, and
// returns the tables. A merged cell is repeated in each row and column that it spans.
std::vector<RuledTable> FormatRuledTables(PageContent& content,
                                          const std::vector<RuledTable>& previous_page_tables);

}  // namespace seqsplit
