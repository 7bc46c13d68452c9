#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "documents/converter/pdf/pdf_drawing.h"
#include "documents/converter/pdf/pdf_rendering.h"

class GfxState;

namespace seqsplit {

struct PaintedGlyph {
  PdfGlyph glyph;
  size_t probe_begin = 0, probe_end = 0;  // Several probes if ActualText replaces several glyphs.
  bool is_transparent = false;
  bool is_unmapped = false;
  double character_spacing = 0;  // The part of the glyph's advance that the operator Tc adds.
};

// The glyphs of a page, whether visible or not, in the order of drawing.
struct PageGlyphs {
  std::vector<PaintedGlyph> glyphs;
  std::vector<GlyphProbe> probes;
  std::set<int> unmapped_font_ids;
};

// Decodes the glyphs that Poppler passes to an OutputDev.
class GlyphRecorder {
 public:
  // `glyph` has the text and the fields that `state` does not determine. `frame` has the origin and
  // the advance in user space.
  void RecordGlyph(GfxState* state, PdfGlyph glyph, GlyphFrame frame, unsigned code);

  // Replaces the glyphs between the calls, such as a ligature or a cluster, by one with `text`.
  void BeginActualText(std::u32string text);
  void EndActualText();

  size_t GetGlyphCount() const { return glyphs_.size(); }
  PageGlyphs TakeGlyphs();

 private:
  std::vector<PaintedGlyph> glyphs_;
  std::vector<GlyphProbe> probes_;
  std::map<int, std::string> symbol_font_names_;  // Empty for other fonts.
  std::map<int, double> type3_font_sizes_;
  std::u32string actual_text_;
  size_t actual_text_begin_ = 0;
};

}  // namespace seqsplit
