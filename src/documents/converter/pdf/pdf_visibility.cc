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

// Returns whether an image other than a scan's foreground is painted over another image at `point`.
bool HasImageOverlay(const Rectangle& point, const PdfDrawing& drawing) {
  bool has_earlier_image = false;
  for (size_t index = 0; index < drawing.images.size(); ++index) {
    if (!drawing.images[index].second.ContainsCenter(point)) continue;
    if (has_earlier_image && !drawing.foreground_image_indexes.contains(index)) return true;
    has_earlier_image = true;
  }
  return false;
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

bool IsNarrow(const PdfGlyph& glyph) {
  return glyph.advance <= std::max(kMaxRuleThickness + 1, 0.35 * glyph.font_size);
}

// An OCR layer paints nothing, so its words count as visible unless they are covered or on blank
// paper. Its glyph positions are approximate, so one glyph is no evidence. Returns false, and
// leaves `is_visible` unchanged, if a word is under a non-uniform image, which needs a new OCR.
bool MarkVisibleOcrWords(const PageGlyphs& page, const PageRendering& rendering,
                         PdfDrawing& drawing, std::vector<bool>& is_visible) {
  constexpr size_t kMinHiddenRunLength = 3;
  constexpr double kMinMisalignedWordShare = 0.04;  // One word of each line.
  const std::vector<PaintedGlyph>& glyphs = page.glyphs;
  std::vector<bool> result = is_visible;
  size_t word_count = 0, blank_word_count = 0;
  for (size_t begin = 0, end = 1; begin < glyphs.size(); begin = end++) {
    if (!IsOcrLayerGlyph(glyphs[begin], drawing)) continue;
    while (end < glyphs.size() && IsOcrLayerGlyph(glyphs[end], drawing) &&
           AreAdjacent(glyphs[end - 1].glyph, glyphs[end].glyph)) {
      ++end;
    }
    int hidden_balance = 0;  // Hidden letters and digits minus the others.
    bool has_cover = false;
    for (size_t index = begin, run_length = 0; index < end; ++index) {
      const PaintedGlyph& painted = glyphs[index];
      const GlyphFrame& frame = page.probes[painted.probe_begin].page_frame;
      const Rectangle box = frame.GetProbeBounds();
      const bool is_covered = !rendering.IsProbeVisible(painted.probe_begin) ||
                              (rendering.HasUniformColor(box) && rendering.HasDarkCenter(box));
      // OCR reads dot leaders as letters, so the box includes the baseline and the whole advance.
      const bool is_blank =
          (end - begin > 1 || !IsNarrow(painted.glyph)) &&
          rendering.HasUniformColor(
              box.GetUnion(frame.GetPoint(0, -0.1)).GetUnion(frame.GetPoint(1, -0.1)));
      has_cover |= is_covered;
      if (u_isalnum(static_cast<UChar32>(painted.glyph.text[0])))
        hidden_balance += is_covered || is_blank ? 1 : -1;
      result[index] = true;
      run_length = is_covered || is_blank ? run_length + 1 : 0;
      if (run_length >= kMinHiddenRunLength)
        std::fill_n(result.begin() + index + 1 - kMinHiddenRunLength, kMinHiddenRunLength, false);
    }
    const std::ranges::subrange word(result.begin() + begin, result.begin() + end);
    if (hidden_balance > 0) std::fill(word.begin(), word.end(), false);
    for (size_t index = begin; index < end; ++index) {
      if (result[index] && HasImageOverlay(glyphs[index].glyph.GetCenter(), drawing)) return false;
    }
    ++word_count;
    blank_word_count += !has_cover && std::ranges::count(word, false) > 0;
  }
  drawing.has_many_blank_words = blank_word_count >= kMinOcrLayerLineCount &&
                                 static_cast<double>(blank_word_count) >=
                                     kMinMisalignedWordShare * static_cast<double>(word_count);
  is_visible = std::move(result);
  return true;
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
    // A rule that crosses a word can fill the whole probe of a narrow glyph.
    const PdfGlyph& glyph = glyphs[index].glyph;
    is_visible[index] = is_rendered(index) || (is_painted(index) && IsNarrow(glyph) &&
                                               is_rendered(index - 1) && is_rendered(index + 1) &&
                                               (AreAdjacent(glyphs[index - 1].glyph, glyph) ||
                                                AreAdjacent(glyph, glyphs[index + 1].glyph)));
  }
  drawing.has_ocr_layer =
      HasOcrLayer(glyphs, drawing) && MarkVisibleOcrWords(page, rendering, drawing, is_visible);
  for (size_t index = 0; index < glyphs.size(); ++index) {
    PdfGlyph& glyph = glyphs[index].glyph;
    if (drawing.unmapped_font_ids.contains(glyph.font_id)) continue;
    if (glyph.text == U" " || is_visible[index]) {
      glyph.is_in_ocr_layer = glyphs[index].is_transparent;
      drawing.glyphs.push_back(std::move(glyph));
    } else {
      // A field's background covers the underscores or dots of its blank.
      drawing.has_hidden_text |= glyph.text != U"_" && glyph.text != U".";
      drawing.hidden_glyphs.push_back(std::move(glyph));
    }
  }
}

}  // namespace seqsplit
