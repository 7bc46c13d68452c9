#pragma once

#include <cstdint>
#include <pugixml.hpp>
#include <set>

#include "documents/converter/docx/docx_styles.h"
#include "documents/converter/office/lost_background.h"

namespace seqsplit {

enum class Contrast : uint8_t {
  kVisible,
  kInvisible,
  kDependsOnLayout,  // Invisible unless a floating picture or shape lies behind the run.
};

// Compares the color of a DOCX file's text with its background.
class DocxContrast {
 public:
  // `package` and `styles` must outlive this. Within the scope of `lost_background`, only a run
  // with a background of its own is kInvisible.
  DocxContrast(const DocxPackage& package, const DocxStyles& styles,
               LostBackground lost_background);

  Contrast ClassifyRun(pugi::xml_node run) const;

 private:
  Contrast CompareWithBackground(pugi::xml_node run) const;

  // Returns whether a table style of `table` shades any cell in a color that contrasts with
  // `color`.
  bool HasContrastingTableStyle(pugi::xml_node table, uint32_t color) const;

  const DocxStyles& styles_;
  pugi::xml_node page_background_;
  std::set<pugi::xml_node> paragraphs_near_shapes_;
  LostBackground lost_background_;
  bool has_header_shape_ = false;  // In a header or a footer.
  bool has_page_shape_ = false;    // Such a shape can reach into the body.
};

// Returns whether the "shd" element `shading` differs from white paper.
bool IsShadingVisible(pugi::xml_node shading);

}  // namespace seqsplit
