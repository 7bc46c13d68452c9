#pragma once

#include <span>
#include <vector>

#include "documents/converter/pdf/pdf_drawing.h"
#include "documents/converter/pdf/pdf_rendering.h"

namespace seqsplit {

// A line that can strike text through or cross it out.
struct PdfLine {
  Rectangle start, end;  // Points.
  double thickness = 0;
  size_t glyph_count = 0;  // Of the glyphs drawn before it.
  bool is_opaque = true;
  bool is_diagonal = false;
  double path_breadth = 0;  // The shorter side of the bounding box of its stroked subpath.
  bool is_wave = false;     // It is the center line of a wave, whose height is `path_breadth`.
  bool can_be_signature = false;  // It is the center line of a stroke that is not straight.
  bool is_annotation = false;
  std::vector<Rectangle> curve_points;  // Of any other curve, which deletes nothing.
};

// Sets `is_deleted` of the glyphs of `drawing` that `lines` delete, `has_ambiguous_line` and
// `has_circled_text`.
void MarkStruckGlyphs(PdfDrawing& drawing, std::span<const PdfLine> lines,
                      const PageRendering& rendering);

}  // namespace seqsplit
