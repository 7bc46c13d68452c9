#pragma once

// Tables that are made of flex or grid boxes.

#include <optional>
#include <string>
#include <vector>

#include "documents/converter/html/html_style.h"

namespace seqsplit {

// Collects the children of an element, which can be the cells of a grid or of one flex row.
class LayoutTable {
 public:
  // `style` is that of the element, and must outlive this.
  explicit LayoutTable(const HtmlStyle& style);

  void AddCell(const std::string& text, const HtmlStyle& cell_style);
  // Adds content that is no child element.
  void AddText(const std::string& text);

  // Returns the rows if the cells are short lines in fixed columns. One row needs a sibling of
  // `element` with the same structure.
  std::optional<std::string> FormatRows(const GumboNode& element, const CssCascade& cascade) const;

 private:
  const HtmlStyle& style_;
  std::vector<std::string> cells_;
  bool can_be_table_;
};

}  // namespace seqsplit
