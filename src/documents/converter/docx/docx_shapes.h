#pragma once

// Estimates which text a floating shape overlaps. A DOCX file has no coordinates of its text.

#include <cstdint>
#include <map>
#include <optional>
#include <pugixml.hpp>
#include <vector>

namespace seqsplit {

// A lower bound of each paragraph's first line index. A table row counts as one line.
class DocxLineIndex {
 public:
  explicit DocxLineIndex(pugi::xml_node body);

  // Returns the paragraphs within the vertical range of `shape`, an "anchor" or a VML shape.
  std::vector<pugi::xml_node> ListParagraphsNearShape(pugi::xml_node shape) const;

 private:
  std::multimap<int64_t, pugi::xml_node> paragraphs_by_line_;
  std::map<pugi::xml_node, int64_t> lines_by_paragraph_;
};

// Returns whether an opaque shape or a picture in front of the text of `body` can overlap it.
bool CanShapeCoverText(pugi::xml_node body);

// Returns whether a horizontal line is within the first line of the text that it is anchored in.
bool CanLineCrossText(pugi::xml_node body);

// Returns whether a paragraph of `body` anchors several floating text boxes, or one that starts
// below its own text.
bool CanTextBoxesBeMisordered(pugi::xml_node body);

// In points.
struct ShapePlacement {
  double width, height;
  std::optional<double>
      offset_from_paragraph;  // Of its top. No value if that is fixed on the page.
};

// Returns the placement of each DrawingML shape in front of the text of `body`.
std::vector<ShapePlacement> ListShapePlacements(pugi::xml_node body);

}  // namespace seqsplit
