#pragma once

// The order and the overlap of sibling boxes whose styles state their coordinates.

#include <string>
#include <vector>

#include "documents/converter/html/html_style.h"

namespace seqsplit {

// Adjacent siblings for which HtmlStyle::IsOutOfFlow holds, in source order.
class PositionedBoxes {
 public:
  // A positioned descendant can lie outside the box, or above the box's siblings.
  void AddBox(std::string text, const HtmlStyle& style, bool has_positioned_descendant);
  bool IsEmpty() const { return boxes_.empty(); }

  // Clears each text that an opaque sibling covers entirely. Returns whether there was one.
  bool RemoveCoveredText();

  // Returns the texts and clears the boxes. One column is read from its top, and one row from its
  // left unless it has right-to-left text. Other boxes keep their source order, because they can
  // form several columns.
  std::string TakeText();

 private:
  struct Box {
    std::string text;
    double left, top, width, height;  // In pixels, or NaN if the style does not determine them.
    double z_index;
    bool is_fixed;
    bool is_opaque;
    bool can_overflow;
  };

  std::vector<Box> boxes_;
};

}  // namespace seqsplit
