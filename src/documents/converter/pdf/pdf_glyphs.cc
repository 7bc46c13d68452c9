#include "documents/converter/pdf/pdf_glyphs.h"

#include <GfxFont.h>
#include <GfxState.h>
#include <unicode/uchar.h>

#include <cmath>
#include <numbers>
#include <utility>

#include "documents/converter/symbol_fonts.h"

namespace seqsplit {
namespace {

TextColor GetTextColor(GfxState* state) {
  const int render_mode = state->getRender() % 4;  // Fill, stroke, both or neither.
  const bool is_stroked = render_mode == 1;
  if (render_mode == 3 ||
      (is_stroked ? state->getStrokeColorSpace() : state->getFillColorSpace())->getMode() ==
          csPattern)
    return TextColor::kPlain;
  GfxRGB color;
  is_stroked ? state->getStrokeRGB(&color) : state->getFillRGB(&color);
  return ClassifyColor(colToDbl(color.r), colToDbl(color.g), colToDbl(color.b));
}

// `frame` has the origin and the advance of `painted` in user space.
GlyphProbe BuildProbe(GfxState* state, const PaintedGlyph& painted, GlyphFrame frame,
                      unsigned code) {
  const PdfGlyph& glyph = painted.glyph;
  GlyphProbe probe{.key = {frame.x, frame.y, code}};
  // Converts a direction in text space to a vector in user space of `length` points.
  const auto scale_direction = [&](double x, double y, double length) {
    double page_x = 0, page_y = 0;
    state->textTransformDelta(x * state->getFontSize(), y * state->getFontSize(), &x, &y);
    state->transformDelta(x, y, &page_x, &page_y);
    const double scale = length / std::max(std::hypot(page_x, page_y), 1e-9);
    return std::pair(x * scale, y * scale);
  };
  const GfxFont& font = *state->getFont();
  const bool is_flipped = font.getType() == fontType3 && font.getFontMatrix()[3] < 0;
  std::tie(frame.em_x, frame.em_y) = scale_direction(0, 1, glyph.font_size);
  const double width =
      font.getWMode() ? glyph.font_size : glyph.advance - painted.character_spacing;
  // A combining mark has no advance.
  std::tie(frame.advance_x, frame.advance_y) =
      scale_direction(state->getHorizScaling(), 0, std::max(width, 0.2 * glyph.font_size));
  GlyphFrame& page_frame = probe.page_frame;
  state->transformDelta(frame.advance_x, frame.advance_y, &page_frame.advance_x,
                        &page_frame.advance_y);
  state->transformDelta(frame.em_x, frame.em_y, &page_frame.em_x, &page_frame.em_y);
  // The matrix of a Type 3 font can cancel a mirrored text matrix.
  if (is_flipped &&
      page_frame.advance_x * page_frame.em_y > page_frame.advance_y * page_frame.em_x) {
    for (double* component : {&frame.em_x, &frame.em_y, &page_frame.em_x, &page_frame.em_y})
      *component = -*component;
  }
  if (font.getWMode()) {  // The origin of vertical writing is at the top center.
    const Rectangle origin = frame.GetPoint(-0.5, -0.88);
    frame.x = origin.left;
    frame.y = origin.top;
  }
  state->transform(frame.x, frame.y, &page_frame.x, &page_frame.y);
  probe.user_frame = frame;
  // A ligature can be followed by a blank glyph without an advance for each further letter.
  probe.needs_outline = width > 0.1 * glyph.font_size && std::ranges::any_of(glyph.text, u_isalnum);
  if (glyph.text == U"█") probe.role = GlyphProbe::Role::kBackground;
  if (painted.is_transparent || glyph.text == U" ") probe.role = GlyphProbe::Role::kUnpainted;
  return probe;
}

bool IsUnmappedCharacter(char32_t code) {
  return code < ' ' || (code >= 0x7F && code < 0xA0) || (code >= 0xE000 && code <= 0xF8FF) ||
         code == kUnknownCharacter;
}

// Poppler reports glyph indexes as Unicode values for such a font.
bool HasOnlyGlyphIndexes(const GfxFont& font) {
  if (!font.isCIDFont() || font.hasToUnicodeCMap()) return false;
  const GooString* collection = static_cast<const GfxCIDFont&>(font).getCollection();
  return !collection || collection->toStr() == "Adobe-Identity";
}

// Letter spacing stays part of a glyph's advance, so that the word stays whole. Quartz also moves
// to the next table cell with it, and cancels it between the other glyphs. Removes that kind from
// the advances. On a page that has it, widely spaced digits are cells too: a row of single digits
// needs no cancellation.
void RemovePositioningSpacing(std::span<PaintedGlyph> glyphs) {
  constexpr double kMinCancelledSpacingEm = 0.25, kMaxLetterSpacingEm = 1.5;
  constexpr double kMinDigitCellSpacingEm = 0.5;
  std::vector<std::span<PaintedGlyph>> digit_runs;
  bool has_positioning = false;
  const auto is_cancelled = [&](size_t index) {
    if (index + 1 == glyphs.size()) return false;
    const PdfGlyph &glyph = glyphs[index].glyph, &next = glyphs[index + 1].glyph;
    const double width = glyph.advance - glyphs[index].character_spacing;
    return std::abs(std::hypot(next.x - glyph.x, next.y - glyph.y) - width) < 0.1 * glyph.font_size;
  };
  for (size_t begin = 0, end = 1; begin < glyphs.size(); begin = end++) {
    const PaintedGlyph& first = glyphs[begin];
    const double spacing_em = first.character_spacing / first.glyph.font_size;
    if (!(spacing_em >= kMinCancelledSpacingEm)) continue;
    bool is_positioning = spacing_em > kMaxLetterSpacingEm;
    for (; end < glyphs.size() && glyphs[end].character_spacing == first.character_spacing &&
           glyphs[end].glyph.text_object_index == first.glyph.text_object_index;
         ++end) {
      is_positioning |= is_cancelled(end - 1);
    }
    is_positioning |= end - begin == 2 && is_cancelled(end - 1);
    has_positioning |= is_positioning;
    const std::span<PaintedGlyph> run = glyphs.subspan(begin, end - begin);
    if (!is_positioning && spacing_em >= kMinDigitCellSpacingEm &&
        std::ranges::all_of(run, [](const PaintedGlyph& painted) {
          return painted.glyph.text.find_first_not_of(U"0123456789") == std::u32string::npos;
        })) {
      digit_runs.push_back(run);
    }
    for (size_t index = begin; index < end; ++index) {
      if (is_positioning || is_cancelled(index))
        glyphs[index].glyph.advance -= std::exchange(glyphs[index].character_spacing, 0);
    }
  }
  if (!has_positioning) return;
  for (const std::span<PaintedGlyph> run : digit_runs) {
    for (PaintedGlyph& painted : run) painted.glyph.advance -= painted.character_spacing;
  }
}

std::set<int> FindUnmappedFonts(std::span<const PaintedGlyph> glyphs) {
  std::set<int> font_ids;
  std::map<int, std::pair<int, int>> counts_by_font;
  for (const PaintedGlyph& painted : glyphs) {
    auto& [unmapped_count, glyph_count] = counts_by_font[painted.glyph.font_id];
    unmapped_count += painted.is_unmapped;
    ++glyph_count;
  }
  // Isolated glyphs, such as bullets, are not text that OCR could read.
  for (size_t index = 1; index < glyphs.size(); ++index) {
    const PdfGlyph &glyph = glyphs[index].glyph, &previous = glyphs[index - 1].glyph;
    const auto [unmapped_count, glyph_count] = counts_by_font[glyph.font_id];
    if (20 * unmapped_count > glyph_count && previous.font_id == glyph.font_id &&
        glyph.text != U" " &&
        std::hypot(glyph.x - previous.x, glyph.y - previous.y) < glyph.font_size) {
      font_ids.insert(glyph.font_id);
    }
  }
  return font_ids;
}

}  // namespace

void GlyphRecorder::RecordGlyph(GfxState* state, PdfGlyph glyph, GlyphFrame frame, unsigned code) {
  const GfxFont& font = *state->getFont();
  state->transform(frame.x, frame.y, &glyph.x, &glyph.y);
  glyph.font_size = std::abs(state->getTransformedFontSize());
  glyph.font_id = font.getID()->num;
  glyph.draw_index = glyphs_.size();
  double dx = 0, dy = 0;
  state->transformDelta(frame.advance_x, frame.advance_y, &dx, &dy);
  glyph.advance = std::hypot(dx, dy);
  // The font size of a Type 3 font has no fixed relation to the size of its glyphs.
  if (font.getType() == fontType3 && glyph.advance > 2 * glyph.font_size) {
    glyph.font_size = type3_font_sizes_.emplace(glyph.font_id, 1.7 * glyph.advance).first->second;
  }
  state->textTransformDelta(font.getWMode() ? 0 : 1, font.getWMode() ? -1 : 0, &dx, &dy);
  state->transformDelta(dx * state->getFontSize(), dy * state->getFontSize(), &dx, &dy);
  if (!(std::abs(glyph.x) + std::abs(glyph.y) + glyph.advance + glyph.font_size +
            std::hypot(dx, dy) <
        1e7))
    return;
  glyph.angle_degrees =
      static_cast<int>(std::lround(std::atan2(dy, dx) * 180 / std::numbers::pi + 360) % 360);
  const auto [entry, is_new] = symbol_font_names_.try_emplace(glyph.font_id);
  if (is_new && IsSymbolFont(font.getNameWithoutSubsetTag())) {
    entry->second = font.getNameWithoutSubsetTag();
  }
  for (char32_t& character : glyph.text) {
    if (character == U'\u00A0' ||
        (font.hasToUnicodeCMap() && character >= '\t' && character <= '\r')) {
      character = ' ';
    }
    // Poppler maps the glyph names of Symbol itself.
    if (!entry->second.empty() && (character > 0xFF || !entry->second.starts_with("Symbol"))) {
      character = MapSymbolCode(entry->second, character);
    }
  }
  if (glyph.text.empty()) {
    glyph.text = entry->second.empty() ? kUnknownCharacter : MapSymbolCode(entry->second, code);
  }
  std::ranges::replace_if(glyph.text, IsUnmappedCharacter, kUnknownCharacter);
  glyph.color = GetTextColor(state);
  glyphs_.push_back(
      {.glyph = glyph,
       .probe_begin = probes_.size(),
       .probe_end = probes_.size() + 1,
       .is_transparent =
           state->getRender() == 3 || (state->getRender() == 0 && state->getFillOpacity() < 0.01),
       .is_unmapped = entry->second.empty() &&
                      (glyph.text.contains(kUnknownCharacter) || HasOnlyGlyphIndexes(font))});
  if (!font.getWMode() && state->getCharSpace() * state->getFontSize() > 0) {
    state->textTransformDelta(state->getCharSpace() * state->getHorizScaling(), 0, &dx, &dy);
    state->transformDelta(dx, dy, &dx, &dy);
    glyphs_.back().character_spacing = std::min(std::hypot(dx, dy), glyph.advance);
  }
  probes_.push_back(BuildProbe(state, glyphs_.back(), frame, code));
}

void GlyphRecorder::BeginActualText(std::u32string text) {
  actual_text_ = std::move(text);
  actual_text_begin_ = glyphs_.size();
}

void GlyphRecorder::EndActualText() {
  if (actual_text_begin_ >= glyphs_.size() || actual_text_.empty()) return;
  PaintedGlyph& first = glyphs_[actual_text_begin_];
  for (size_t index = actual_text_begin_ + 1; index < glyphs_.size(); ++index) {
    first.glyph.advance += glyphs_[index].glyph.advance;
    if (first.glyph.angle_degrees == 0)
      first.glyph.x = std::min(first.glyph.x, glyphs_[index].glyph.x);
  }
  first.glyph.text = std::exchange(actual_text_, {});
  std::ranges::replace_if(
      first.glyph.text, [](char32_t code) { return code < ' ' || code == U'\u00A0'; }, ' ');
  if (first.glyph.text.find_first_not_of(' ') == std::u32string::npos) first.glyph.text = U" ";
  first.glyph.is_logical_bracket = std::ranges::any_of(first.glyph.text, u_isMirrored);
  first.probe_end = probes_.size();
  first.is_unmapped = false;
  glyphs_.resize(actual_text_begin_ + 1);
}

PageGlyphs GlyphRecorder::TakeGlyphs() {
  RemovePositioningSpacing(glyphs_);
  std::set<int> unmapped_font_ids = FindUnmappedFonts(glyphs_);
  return {std::move(glyphs_), std::move(probes_), std::move(unmapped_font_ids)};
}

}  // namespace seqsplit
