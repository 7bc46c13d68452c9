#include "documents/converter/pdf/pdf_visibility.h"

#include <unicode/uchar.h>

#include <cmath>
#include <ranges>

namespace seqsplit {
namespace {

constexpr double kMinVisibleFontSize = 1.5;
// Less invisible text over a picture is a tag for a signing service, or covers only a part of it.
constexpr size_t kMinOcrLayerGlyphCount = 300, kMinOcrLayerLineCount = 4;

bool IsOcrLayerGlyph(const PaintedGlyph& painted, const PdfDrawing& drawing) {
  if (!painted.is_transparent || painted.glyph.text == U" ") return false;
  const Rectangle center = painted.glyph.GetCenter();
  return painted.glyph.font_size >= kMinVisibleFontSize &&
         !drawing.unmapped_font_ids.contains(painted.glyph.font_id) &&
         std::ranges::any_of(drawing.images, [&](const auto& image) {
           return image.second.ContainsCenter(center);
         });
}

bool HasOcrLayer(std::span<const PaintedGlyph> glyphs, const PdfDrawing& drawing) {
  size_t glyph_count = 0;
  std::set<long> line_positions;
  for (const PaintedGlyph& painted : glyphs) {
    if (!IsOcrLayerGlyph(painted, drawing)) continue;
    const PdfGlyph& glyph = painted.glyph;
    ++glyph_count;
    line_positions.insert(std::lround((glyph.angle_degrees + 45) / 90 % 2 ? glyph.x : glyph.y));
  }
  return glyph_count >= kMinOcrLayerGlyphCount && line_positions.size() >= kMinOcrLayerLineCount;
}

bool AreAdjacent(const PdfGlyph& left, const PdfGlyph& right) {
  return left.text != U" " && right.text != U" " &&
         std::hypot(right.x - left.x, right.y - left.y) < left.advance + 0.15 * left.font_size;
}

// An OCR layer paints nothing, so its words count as visible unless an area of one color has
// replaced them in the scan. Its glyph positions are approximate, so one glyph is no evidence.
void MarkVisibleOcrWords(const PageGlyphs& page, const PageRendering& rendering,
                         const PdfDrawing& drawing, std::vector<bool>& is_visible) {
  constexpr size_t kMinCoveredRunLength = 3;
  const std::vector<PaintedGlyph>& glyphs = page.glyphs;
  for (size_t begin = 0, end = 1; begin < glyphs.size(); begin = end++) {
    if (!IsOcrLayerGlyph(glyphs[begin], drawing)) continue;
    while (end < glyphs.size() && IsOcrLayerGlyph(glyphs[end], drawing) &&
           AreAdjacent(glyphs[end - 1].glyph, glyphs[end].glyph)) {
      ++end;
    }
    int covered_balance = 0;  // Covered letters and digits minus the others.
    for (size_t index = begin, run_length = 0; index < end; ++index) {
      const Rectangle box = page.probes[glyphs[index].probe_begin].page_frame.GetProbeBounds();
      // Blank paper without a paint over it shows only that the layer is misaligned.
      const bool is_covered = rendering.HasUniformColor(box) &&
                              (drawing.has_paint_after_image || rendering.HasDarkCenter(box));
      if (u_isalnum(static_cast<UChar32>(glyphs[index].glyph.text[0])))
        covered_balance += is_covered ? 1 : -1;
      is_visible[index] = true;
      run_length = is_covered ? run_length + 1 : 0;
      if (run_length >= kMinCoveredRunLength)
        std::fill_n(is_visible.begin() + index + 1 - kMinCoveredRunLength, kMinCoveredRunLength,
                    false);
    }
    if (covered_balance > 0) std::fill(is_visible.begin() + begin, is_visible.begin() + end, false);
  }
}

}  // namespace

void AddVisibleGlyphs(PageGlyphs page, const PageRendering& rendering, PdfDrawing& drawing) {
  std::vector<PaintedGlyph>& glyphs = page.glyphs;
  drawing.unmapped_font_ids = page.unmapped_font_ids;
  const auto is_painted = [&](size_t index) {
    return !glyphs[index].is_transparent && glyphs[index].glyph.font_size >= kMinVisibleFontSize;
  };
  const auto is_rendered = [&](size_t index) {
    return index < glyphs.size() && is_painted(index) &&
           std::ranges::all_of(
               std::views::iota(glyphs[index].probe_begin, glyphs[index].probe_end),
               [&](size_t probe_index) { return rendering.IsProbeVisible(probe_index); });
  };
  std::vector<bool> is_visible(glyphs.size());
  for (size_t index = 0; index < glyphs.size(); ++index) {
    // A rule that crosses a word, or a picture of the same word, can fill the whole probe of a
    // narrow glyph.
    const PdfGlyph& glyph = glyphs[index].glyph;
    const bool is_narrow = glyph.advance <= std::max(kMaxRuleThickness + 1, 0.35 * glyph.font_size);
    is_visible[index] = is_rendered(index) || (is_painted(index) && is_narrow &&
                                               is_rendered(index - 1) && is_rendered(index + 1) &&
                                               (AreAdjacent(glyphs[index - 1].glyph, glyph) ||
                                                AreAdjacent(glyph, glyphs[index + 1].glyph)));
  }
  drawing.has_ocr_layer = HasOcrLayer(glyphs, drawing);
  if (drawing.has_ocr_layer) MarkVisibleOcrWords(page, rendering, drawing, is_visible);
  for (size_t index = 0; index < glyphs.size(); ++index) {
    PdfGlyph& glyph = glyphs[index].glyph;
    if (drawing.unmapped_font_ids.contains(glyph.font_id)) continue;
    if (glyph.text == U" " || is_visible[index]) {
      drawing.glyphs.push_back(std::move(glyph));
    } else {
      // A field's background covers the underscores or dots of its blank.
      drawing.has_hidden_text |= glyph.text != U"_" && glyph.text != U".";
    }
  }
}

}  // namespace seqsplit
