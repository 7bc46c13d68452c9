#pragma once

#include <vector>

#include "documents/converter/pdf/pdf_drawing.h"
#include "documents/converter/pdf/pdf_strike_lines.h"

class GfxState;

namespace seqsplit {

inline constexpr double kMaxStrikeThickness = 8;

struct PageLines {
  std::vector<PdfLine> lines;
  size_t curve_point_count = 0;
};

// Converts a point in the user space of `state` to the coordinates of PdfDrawing.
Rectangle TransformPoint(GfxState* state, double x, double y);

// Adds the rules, small paths and outlines of the current path of `state` to `drawing`, and its
// lines to `page_lines`. The caller sets `glyph_count` and `is_annotation` of those lines.
void RecordPath(GfxState* state, bool is_filled, PdfDrawing& drawing, PageLines& page_lines);

}  // namespace seqsplit
