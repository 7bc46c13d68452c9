#include "documents/converter/pdf/pdf_drawing.h"

#include <Annot.h>
#include <GfxFont.h>
#include <GfxState.h>
#include <OutputDev.h>
#include <PDFDoc.h>

#include <cmath>
#include <map>
#include <numbers>
#include <optional>
#include <utility>

#include "documents/converter/pdf/pdf_annotations.h"
#include "documents/converter/pdf/pdf_curves.h"
#include "documents/converter/pdf/pdf_strike_lines.h"
#include "documents/converter/pdf/pdf_structure.h"
#include "documents/converter/symbol_fonts.h"

namespace seqsplit {
namespace {

constexpr double kMinVisibleFontSize = 1.5;
constexpr double kMinContrast = 0.06;
constexpr double kMinSquareSide = 5, kMaxSquareSide = 20;
constexpr double kAlignmentTolerance = 0.5;
constexpr int kBandCount = 64;
constexpr double kMaxCheckMarkSide = 45;
constexpr double kMaxStrikeThickness = 8;
// Of a page. One with more is a plan or a chart.
constexpr size_t kMaxCurvePointCount = 20'000;
// Less invisible text over a picture is a tag for a signing service, or covers only a part of it.
constexpr size_t kMinOcrLayerGlyphCount = 300, kMinOcrLayerLineCount = 4;
constexpr GfxRGB kWhite = {gfxColorComp1, gfxColorComp1, gfxColorComp1};

// A filled area, which can hide earlier text and is the background of later text.
struct Paint {
  Rectangle box;
  size_t glyph_count;           // Of the glyphs drawn before it.
  std::optional<GfxRGB> color;  // Absent unless one color fills `box`.
  bool is_opaque;
  bool is_image;
};

struct LinePaint {
  std::optional<GfxRGB> color;
  Rectangle clip_box;
  size_t paint_count;  // Of the paints before it.
  bool is_paint;       // The next paint is the line itself.
};

// The geometry of a subpath.
struct Outline {
  std::vector<Rectangle> points;
  Rectangle box;
  std::vector<Rectangle> edges;  // The horizontal and vertical ones.
  int side_count = 0;            // Of the edges that are not a curve's tangent.
  int control_point_count = 0;
  bool is_rectilinear = true;
};

struct PaintedGlyph {
  PdfGlyph glyph;
  std::optional<GfxRGB> color;
  bool is_transparent;
  Rectangle clip_box;
  bool is_unmapped;
  bool is_clip_path;             // It shows only where something is painted through it.
  double character_spacing = 0;  // The part of the glyph's advance that the operator Tc adds.
};

double GetContrast(const GfxRGB& first, const GfxRGB& second) {
  return colToDbl(std::max(
      {std::abs(first.r - second.r), std::abs(first.g - second.g), std::abs(first.b - second.b)}));
}

Rectangle TransformPoint(GfxState* state, double x, double y) {
  state->transform(x, y, &x, &y);
  return Rectangle::MakePoint(x, y);
}

Rectangle GetClipBox(GfxState* state) {
  Rectangle box;
  state->getClipBBox(&box.left, &box.top, &box.right, &box.bottom);
  return box;
}

std::optional<GfxRGB> GetFillColor(GfxState* state) {
  if (state->getFillColorSpace()->getMode() == csPattern) return std::nullopt;
  GfxRGB color;
  state->getFillRGB(&color);
  return color;
}

std::optional<GfxRGB> GetStrokeColor(GfxState* state) {
  if (state->getStrokeColorSpace()->getMode() == csPattern) return std::nullopt;
  GfxRGB color;
  state->getStrokeRGB(&color);
  return color;
}

Outline MeasureSubpath(GfxState* state, const GfxSubpath& subpath) {
  Outline outline{.points = {TransformPoint(state, subpath.getX(0), subpath.getY(0))}};
  outline.box = outline.points[0];
  for (int index = 1; index < subpath.getNumPoints(); ++index) {
    const Rectangle point = TransformPoint(state, subpath.getX(index), subpath.getY(index));
    const Rectangle edge = point.GetUnion(outline.points.back());
    const auto [thickness, length] = std::minmax({edge.GetWidth(), edge.GetHeight()});
    outline.points.push_back(point);
    outline.box = outline.box.GetUnion(point);
    outline.control_point_count += subpath.getCurve(index);
    if (subpath.getCurve(index) ||
        thickness > std::clamp(length / 10, kAlignmentTolerance, kMaxRuleThickness)) {
      outline.is_rectilinear = false;
    } else if (length > kAlignmentTolerance) {
      outline.edges.push_back(edge);
      outline.side_count += !subpath.getCurve(index - 1);
    }
  }
  return outline;
}

// Returns the points of `outline`, which was measured from `subpath`, with points along each curve
// in place of its control points.
std::vector<Rectangle> FlattenOutline(const Outline& outline, const GfxSubpath& subpath) {
  const std::vector<Rectangle>& source = outline.points;
  std::vector<Rectangle> points = {source[0]};
  for (int index = 1; index < std::ssize(source); ++index) {
    if (subpath.getCurve(index) && index + 2 < std::ssize(source)) {
      AppendBezierPoints(points, source[index], source[index + 1], source[index + 2]);
      index += 2;
    } else {
      points.push_back(source[index]);
    }
  }
  return points;
}

// LibreOffice draws the letters of a watermark as the polygons of one path.
bool CanBeLettering(GfxState* state, const GfxPath& path) {
  constexpr int kMinLetterCount = 4;
  constexpr size_t kMinLetterPointCount = 7;  // A rectangle has five.
  constexpr double kMinLetterSide = 30;
  if (path.getNumSubpaths() < kMinLetterCount) return false;
  int letter_count = 0;
  for (int index = 0; index < path.getNumSubpaths(); ++index) {
    const Outline outline = MeasureSubpath(state, *path.getSubpath(index));
    letter_count += outline.points.size() >= kMinLetterPointCount &&
                    std::min(outline.box.GetWidth(), outline.box.GetHeight()) >= kMinLetterSide;
  }
  return letter_count >= kMinLetterCount;
}

PdfSmallPath::Shape ClassifyShape(const Outline& outline) {
  using enum PdfSmallPath::Shape;
  const auto [thickness, length] = std::minmax({outline.box.GetWidth(), outline.box.GetHeight()});
  if (length > kMaxSquareSide || thickness < kMinSquareSide || thickness <= 0.85 * length)
    return kOther;
  if (outline.side_count >= 4 && (outline.is_rectilinear || outline.control_point_count >= 8))
    return kSquare;
  const bool is_round = outline.control_point_count >= 8 &&
                        std::ranges::all_of(outline.points, [&](const Rectangle& point) {
                          const double radius = std::hypot(point.left - outline.box.GetCenterX(),
                                                           point.top - outline.box.GetCenterY());
                          return radius > 0.42 * thickness && radius < 0.65 * length;
                        });
  return is_round ? kRound : kOther;
}

std::vector<Rectangle> SampleOutline(const Outline& outline) {
  constexpr int kSamplesPerEdge = 8;
  constexpr size_t kMaxSampledPointCount = 8;
  if (outline.points.size() > kMaxSampledPointCount) return outline.points;
  std::vector<Rectangle> samples;
  for (size_t index = 1; index < outline.points.size(); ++index) {
    const Rectangle &start = outline.points[index - 1], &end = outline.points[index];
    for (int sample = 0; sample < kSamplesPerEdge; ++sample) {
      const double share = (sample + 0.5) / kSamplesPerEdge;
      samples.push_back(Rectangle::MakePoint(std::lerp(start.left, end.left, share),
                                             std::lerp(start.top, end.top, share)));
    }
  }
  return samples;
}

// Returns nothing unless the text is filled or stroked, in one color.
std::optional<GfxRGB> GetTextColor(GfxState* state) {
  enum RenderMode : uint8_t { kFill, kStroke, kFillAndStroke, kInvisible };
  const int mode = state->getRender() % 4;
  const std::optional<GfxRGB> fill_color = GetFillColor(state);
  if (mode == kFill) return fill_color;
  const std::optional<GfxRGB> color = GetStrokeColor(state);
  if (mode == kInvisible || !color) return std::nullopt;
  if (mode == kStroke || (fill_color && GetContrast(*fill_color, *color) < kMinContrast))
    return color;
  return std::nullopt;
}

bool IsOpaque(GfxState* state) {
  return state->getFillOpacity() > 1 - kMinContrast && state->getBlendMode() == gfxBlendNormal;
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

class DrawingRecorder : public OutputDev {
 public:
  bool upsideDown() override { return true; }
  bool useDrawChar() override { return true; }
  bool interpretType3Chars() override { return false; }

  // Poppler draws annotations after the content of their page.
  void BeginAnnotations() { is_in_annotation_ = true; }

  void startPage(int, GfxState* state, XRef*) override {
    drawing_.page_box = {0, 0, state->getPageWidth(), state->getPageHeight()};
  }

  void drawChar(GfxState* state, double x, double y, double dx, double dy, double, double,
                CharCode code, int, const Unicode* characters, int character_count) override {
    const GfxFont& font = *state->getFont();
    const Rectangle origin = TransformPoint(state, x, y);
    PdfGlyph glyph{
        .text = {characters, characters + character_count},
        .x = origin.left,
        .y = origin.top,
        .font_size = std::abs(state->getTransformedFontSize()),
        .font_id = font.getID()->num,
        .draw_index = glyphs_.size(),
        .text_object_index = text_object_count_,
        .marked_content_id = form_depth_ > 0 || is_in_annotation_ ? -1 : marked_content_ids_.back(),
        .is_annotation = is_in_annotation_};
    state->transformDelta(dx, dy, &dx, &dy);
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
    const int render_mode = state->getRender() % 4;  // Fill, stroke, both or neither.
    const std::optional<GfxRGB> color = GetTextColor(state);
    if (state->getRender() >= 4) mask_stack_.back() = true;  // The glyphs clip later paint.
    if (color)
      glyph.color = ClassifyColor(colToDbl(color->r), colToDbl(color->g), colToDbl(color->b));
    glyphs_.push_back(
        {glyph, color,
         state->getRender() == 3 || (render_mode == 0 && state->getFillOpacity() < 0.01),
         GetClipBox(state),
         entry->second.empty() &&
             (glyph.text.contains(kUnknownCharacter) || HasOnlyGlyphIndexes(font)),
         state->getRender() == 7});
    if (!font.getWMode() && state->getCharSpace() * state->getFontSize() > 0) {
      state->textTransformDelta(state->getCharSpace() * state->getHorizScaling(), 0, &dx, &dy);
      state->transformDelta(dx, dy, &dx, &dy);
      glyphs_.back().character_spacing = std::min(std::hypot(dx, dy), glyph.advance);
    }
  }

  void beginTextObject(GfxState*) override { ++text_object_count_; }

  // A form has marked-content IDs of its own.
  void beginForm(Ref) override { ++form_depth_; }
  void endForm(Ref) override { --form_depth_; }

  void beginMarkedContent(const char*, Dict* properties) override {
    const Object id = properties ? properties->lookup("MCID") : Object(objNull);
    marked_content_ids_.push_back(id.isInt() ? id.getInt() : marked_content_ids_.back());
  }
  void endMarkedContent(GfxState*) override {
    if (marked_content_ids_.size() > 1) marked_content_ids_.pop_back();
  }

  void beginActualText(GfxState*, const GooString* text) override {
    actual_text_ = ConvertToUtf32(DecodePdfString(text));
    actual_text_begin_ = glyphs_.size();
  }

  // Replaces the glyphs of a ligature or a cluster by one with the text that the file states.
  void endActualText(GfxState*) override {
    if (actual_text_begin_ >= glyphs_.size() || actual_text_.empty()) return;
    PaintedGlyph& first = glyphs_[actual_text_begin_];
    for (size_t index = actual_text_begin_ + 1; index < glyphs_.size(); ++index) {
      first.glyph.advance += glyphs_[index].glyph.advance;
      if (first.glyph.angle_degrees == 0)
        first.glyph.x = std::min(first.glyph.x, glyphs_[index].glyph.x);
    }
    first.glyph.text = std::exchange(actual_text_, {});
    std::ranges::replace_if(first.glyph.text, [](char32_t code) { return code < ' '; }, ' ');
    first.is_unmapped = false;
    glyphs_.resize(actual_text_begin_ + 1);
  }

  void stroke(GfxState* state) override { RecordPath(state, /*is_filled=*/false); }
  void fill(GfxState* state) override { RecordPath(state, /*is_filled=*/true); }
  void eoFill(GfxState* state) override { fill(state); }

  void drawImageMask(GfxState* state, Object* reference, Stream* stream, int width, int height,
                     bool inverts, bool interpolates, bool is_inline) override {
    RecordImage(state, reference, /*is_opaque=*/false);
    OutputDev::drawImageMask(state, reference, stream, width, height, inverts, interpolates,
                             is_inline);
  }

  void drawImage(GfxState* state, Object* reference, Stream* stream, int width, int height,
                 GfxImageColorMap* colors, bool interpolates, const int* mask_colors,
                 bool is_inline) override {
    RecordImage(state, reference, IsOpaque(state) && !mask_colors);
    OutputDev::drawImage(state, reference, stream, width, height, colors, interpolates, mask_colors,
                         is_inline);
  }

  void drawMaskedImage(GfxState* state, Object* reference, Stream*, int, int, GfxImageColorMap*,
                       bool, Stream*, int, int, bool, bool) override {
    RecordImage(state, reference, /*is_opaque=*/false);
  }

  void drawSoftMaskedImage(GfxState* state, Object* reference, Stream*, int, int, GfxImageColorMap*,
                           bool, Stream*, int, int, GfxImageColorMap*, bool) override {
    RecordImage(state, reference, /*is_opaque=*/false);
    // Chromium draws a wavy line as a thin strip of a pattern, whose tile is a large picture.
    const Rectangle& box = paints_.back().box;
    const Rectangle tile = TransformPoint(state, 0, 0).GetUnion(TransformPoint(state, 1, 1));
    if (box.GetHeight() > 0 && box.GetHeight() <= kMaxStrikeThickness && box.IsHorizontal() &&
        tile.GetHeight() > 10 * box.GetHeight()) {
      lines_.push_back({.start = Rectangle::MakePoint(box.left, box.GetCenterY()),
                        .end = Rectangle::MakePoint(box.right, box.GetCenterY()),
                        .glyph_count = glyphs_.size(),
                        .path_breadth = box.GetHeight(),
                        .is_wave = true});
      line_paints_.push_back({std::nullopt, box, paints_.size(), false});
    }
  }

  void saveState(GfxState*) override { mask_stack_.push_back(mask_stack_.back()); }
  void restoreState(GfxState*) override {
    if (mask_stack_.size() > 1) mask_stack_.pop_back();
  }
  void clip(GfxState* state) override {
    const GfxPath& path = *state->getPath();
    if (path.getNumSubpaths() != 1 || path.getSubpath(0)->getNumPoints() > 6)
      mask_stack_.back() = true;
  }
  void eoClip(GfxState* state) override { clip(state); }

  void beginTransparencyGroup(GfxState*, const double*, GfxColorSpace*, bool, bool, bool) override {
    group_paint_counts_.push_back(paints_.size());
  }

  void paintTransparencyGroup(GfxState* state, const double*) override {
    EndGroup(IsOpaque(state));
  }

  void setSoftMask(GfxState*, const double*, bool, Function*, GfxColor*) override {
    EndGroup(/*is_opaque=*/false);
    mask_stack_.back() = true;
  }

  PdfDrawing TakeDrawing() {
    RemovePositioningSpacing(glyphs_);
    FindUnmappedFonts();
    std::array<std::vector<const Paint*>, kBandCount> paints_by_band;
    for (const Paint& paint : paints_) {
      for (int band = GetBand(paint.box.top); band <= GetBand(paint.box.bottom); ++band) {
        paints_by_band[band].push_back(&paint);
      }
    }
    const auto is_visible = [&](size_t index) {
      return IsVisible(index, paints_by_band[GetBand(glyphs_[index].glyph.GetCenter().top)]);
    };
    drawing_.has_ocr_layer = HasOcrLayer(is_visible);
    for (size_t index = 0; index < glyphs_.size(); ++index) {
      PdfGlyph& glyph = glyphs_[index].glyph;
      if (drawing_.unmapped_font_ids.contains(glyph.font_id)) continue;
      if (glyph.text == U" " ||
          ((drawing_.has_ocr_layer || !glyphs_[index].is_transparent) && is_visible(index))) {
        drawing_.glyphs.push_back(std::move(glyph));
      } else {
        drawing_.has_hidden_text = true;
      }
    }
    MarkStruckGlyphs(drawing_, lines_, [&](size_t index, const Rectangle& point) {
      return IsLineVisible(line_paints_[index], point, paints_by_band[GetBand(point.top)]);
    });
    return std::move(drawing_);
  }

 private:
  int GetBand(double y) const {
    const double band = y / drawing_.page_box.bottom * kBandCount;
    return band > 0 ? static_cast<int>(std::min(band, kBandCount - 1.0)) : 0;
  }

  void FindUnmappedFonts() {
    std::map<int, std::pair<int, int>> counts_by_font;
    for (const PaintedGlyph& painted : glyphs_) {
      auto& [unmapped_count, glyph_count] = counts_by_font[painted.glyph.font_id];
      unmapped_count += painted.is_unmapped;
      ++glyph_count;
    }
    // Isolated glyphs, such as bullets, are not text that OCR could read.
    for (size_t index = 1; index < glyphs_.size(); ++index) {
      const PdfGlyph &glyph = glyphs_[index].glyph, &previous = glyphs_[index - 1].glyph;
      const auto [unmapped_count, glyph_count] = counts_by_font[glyph.font_id];
      if (20 * unmapped_count > glyph_count && previous.font_id == glyph.font_id &&
          glyph.text != U" " &&
          std::hypot(glyph.x - previous.x, glyph.y - previous.y) < glyph.font_size) {
        drawing_.unmapped_font_ids.insert(glyph.font_id);
      }
    }
  }

  bool IsVisible(size_t index, const std::vector<const Paint*>& paints) const {
    const PaintedGlyph& painted = glyphs_[index];
    if (!painted.clip_box.ContainsCenter(painted.glyph.GetCenter()) ||
        painted.glyph.font_size < kMinVisibleFontSize)
      return false;
    const Rectangle lower = painted.glyph.GetCenter(0.15), upper = painted.glyph.GetCenter(0.55);
    std::optional<GfxRGB> background = kWhite;
    bool is_on_image = false;
    for (const Paint* paint : paints) {
      if (!paint->box.ContainsCenter(lower) || !paint->box.ContainsCenter(upper)) continue;
      if (painted.is_clip_path && paint->glyph_count > index) return true;
      is_on_image |= paint->is_image;
      if (paint->glyph_count <= index) {
        background = paint->is_opaque ? paint->color : std::nullopt;
      } else if (paint->is_opaque && !(paint->is_image && painted.is_transparent)) {
        return false;
      }
    }
    if (painted.is_transparent || painted.is_clip_path) return is_on_image;
    return !background || !painted.color ||
           GetContrast(*background, *painted.color) >= kMinContrast;
  }

  bool HasOcrLayer(const std::function<bool(size_t)>& is_visible) const {
    size_t glyph_count = 0;
    std::set<long> line_positions;
    for (size_t index = 0; index < glyphs_.size(); ++index) {
      const PdfGlyph& glyph = glyphs_[index].glyph;
      if (!glyphs_[index].is_transparent || glyph.text == U" " ||
          drawing_.unmapped_font_ids.contains(glyph.font_id) || !is_visible(index)) {
        continue;
      }
      ++glyph_count;
      line_positions.insert(std::lround((glyph.angle_degrees + 45) / 90 % 2 ? glyph.x : glyph.y));
    }
    return glyph_count >= kMinOcrLayerGlyphCount && line_positions.size() >= kMinOcrLayerLineCount;
  }

  bool IsLineVisible(const LinePaint& line, const Rectangle& point,
                     const std::vector<const Paint*>& paints) const {
    std::optional<GfxRGB> background = kWhite;
    for (const Paint* paint : paints) {
      if (!paint->box.ContainsCenter(point)) continue;
      const size_t index = paint - paints_.data();
      if (index < line.paint_count) {
        background = paint->is_opaque ? paint->color : std::nullopt;
      } else if (paint->is_opaque && index >= line.paint_count + line.is_paint) {
        return false;
      }
    }
    return line.clip_box.ContainsCenter(point) &&
           (!background || !line.color || GetContrast(*background, *line.color) >= kMinContrast);
  }

  void EndGroup(bool is_opaque) {
    if (group_paint_counts_.empty()) return;
    for (size_t index = group_paint_counts_.back(); index < paints_.size(); ++index) {
      paints_[index].is_opaque &= is_opaque;
    }
    group_paint_counts_.pop_back();
  }

  void RecordImage(GfxState* state, Object* reference, bool is_opaque) {
    const Rectangle diagonal = TransformPoint(state, 0, 0).GetUnion(TransformPoint(state, 1, 1));
    const Rectangle bounds =
        diagonal.GetUnion(TransformPoint(state, 0, 1)).GetUnion(TransformPoint(state, 1, 0));
    const Rectangle box = bounds.GetIntersection(GetClipBox(state));
    const bool is_upright = diagonal.GetArea() > 0.99 * bounds.GetArea();
    drawing_.images.emplace_back(reference && reference->isRef() ? reference->getRefNum() : -1,
                                 box);
    paints_.push_back(
        {box, glyphs_.size(), std::nullopt, is_opaque && is_upright && !mask_stack_.back(), true});
  }

  void RecordPath(GfxState* state, bool is_filled) {
    if ((is_filled ? state->getFillOpacity() : state->getStrokeOpacity()) < 0.01) return;
    const GfxPath& path = *state->getPath();
    const size_t first_paint_index = paints_.size();
    for (int index = 0; index < path.getNumSubpaths(); ++index) {
      RecordSubpath(state, *path.getSubpath(index), is_filled);
    }
    drawing_.has_drawn_lettering |= is_filled && CanBeLettering(state, path);
    // A subpath inside the previous one is a hole, as in a frame.
    for (size_t index = first_paint_index + 1; index < paints_.size(); ++index) {
      if (paints_[index].box.GetIntersection(paints_[index - 1].box).GetArea() >
          0.9 * std::min(paints_[index].box.GetArea(), paints_[index - 1].box.GetArea())) {
        paints_[index].is_opaque = paints_[index - 1].is_opaque = false;
      }
    }
  }

  void RecordLines(GfxState* state, const GfxSubpath& subpath, const Outline& outline,
                   bool is_filled) {
    const Rectangle& box = outline.box;
    const auto [thickness, length] = std::minmax({box.GetWidth(), box.GetHeight()});
    const auto add_line = [&](const Rectangle& start, const Rectangle& end, bool is_diagonal) {
      const double opacity = is_filled ? state->getFillOpacity() : state->getStrokeOpacity();
      lines_.push_back({start, end, is_filled ? thickness : state->getTransformedLineWidth(),
                        glyphs_.size(),
                        opacity > 1 - kMinContrast && state->getBlendMode() == gfxBlendNormal,
                        is_diagonal, is_filled ? 0 : thickness});
      lines_.back().is_annotation = is_in_annotation_;
      line_paints_.push_back(
          {is_filled ? GetFillColor(state) : GetStrokeColor(state), GetClipBox(state),
           paints_.size(),
           is_filled && (thickness > kMaxRuleThickness || !outline.is_rectilinear)});
    };
    const auto add_center_line = [&](const Rectangle& area) {
      const double x = area.GetCenterX(), y = area.GetCenterY();
      add_line(area.IsHorizontal() ? Rectangle::MakePoint(area.left, y)
                                   : Rectangle::MakePoint(x, area.top),
               area.IsHorizontal() ? Rectangle::MakePoint(area.right, y)
                                   : Rectangle::MakePoint(x, area.bottom),
               false);
    };
    // A bar, or the wavy stroke of a pen.
    const bool is_flat = thickness <= kMaxStrikeThickness && length > 3 * thickness;
    const bool is_bar = is_flat || (outline.is_rectilinear && thickness <= kMaxRuleThickness);
    if (is_filled) {
      if (is_bar && !outline.edges.empty()) add_center_line(box);
    } else if (outline.is_rectilinear) {
      std::ranges::for_each(outline.edges, add_center_line);
    } else if (outline.control_point_count == 0 &&
               (outline.points.size() == 2 ||
                (outline.points.size() <= 4 && length > kMaxCheckMarkSide))) {
      for (size_t index = 1; index < outline.points.size(); ++index) {
        const Rectangle &start = outline.points[index - 1], &end = outline.points[index];
        const Rectangle edge = start.GetUnion(end);
        add_line(start, end, std::min(edge.GetWidth(), edge.GetHeight()) > kMaxRuleThickness);
      }
    } else {
      std::vector<Rectangle> points = FlattenOutline(outline, subpath);
      if (const std::optional<Rectangle> wave_box = FindWaveBounds(points)) {
        add_center_line(*wave_box);
        lines_.back().path_breadth = wave_box->GetHeight();
        lines_.back().is_wave = true;
      } else if (is_flat) {
        add_center_line(box);
      } else if (curve_point_count_ < kMaxCurvePointCount) {
        curve_point_count_ += points.size();
        add_center_line(box);
        lines_.back().curve_points = std::move(points);
      }
    }
  }

  void RecordSubpath(GfxState* state, const GfxSubpath& subpath, bool is_filled) {
    const Outline outline = MeasureSubpath(state, subpath);
    const Rectangle& box = outline.box;
    const std::vector<Rectangle>& edges = outline.edges;
    const bool is_rectilinear = outline.is_rectilinear;
    if (!std::isfinite(box.GetWidth() + box.GetHeight())) return;
    const auto [thickness, length] = std::minmax({box.GetWidth(), box.GetHeight()});
    const std::optional<GfxRGB> color = GetFillColor(state);
    const PdfSmallPath::Shape shape = ClassifyShape(outline);
    if (is_filled && shape == PdfSmallPath::Shape::kOther)
      drawing_.outline_segment_count += outline.control_point_count;
    const bool is_dark = color && std::min({color->r, color->g, color->b}) < gfxColorComp1 / 2;
    if (length <= (is_rectilinear ? kMaxSquareSide : kMaxCheckMarkSide) && thickness > 2 &&
        (!is_filled || is_dark)) {
      const bool is_mark = shape == PdfSmallPath::Shape::kOther;
      drawing_.small_paths.push_back(
          {box, shape, is_filled, is_mark ? SampleOutline(outline) : std::vector<Rectangle>()});
      if (!is_filled && outline.control_point_count == 0 && outline.points.size() <= 3)
        drawing_.small_paths.back().vertices = outline.points;
      if (!is_filled && !is_mark) return;
    }
    RecordLines(state, subpath, outline, is_filled);
    if (!is_filled) {
      drawing_.rules.insert(drawing_.rules.end(), edges.begin(), edges.end());
    } else if (thickness <= kMaxRuleThickness && is_rectilinear && !edges.empty()) {
      drawing_.rules.push_back(box);
    } else {
      const bool is_rectangle = is_rectilinear && edges.size() <= 5;
      paints_.push_back({box.GetIntersection(GetClipBox(state)), glyphs_.size(), color,
                         is_rectangle && IsOpaque(state) && !mask_stack_.back(), false});
    }
  }

  // A gradient is a background of unknown color. Poppler would otherwise draw it as many strips.
  bool useShadedFills(int type) override { return type == 2 || type == 3; }
  bool axialShadedFill(GfxState* state, GfxAxialShading*, double, double) override {
    paints_.push_back({GetClipBox(state), glyphs_.size(), std::nullopt, false, false});
    return true;
  }
  bool radialShadedFill(GfxState* state, GfxRadialShading*, double, double) override {
    return axialShadedFill(state, nullptr, 0, 0);
  }

  PdfDrawing drawing_;
  std::vector<PaintedGlyph> glyphs_;
  std::vector<Paint> paints_;
  std::vector<PdfLine> lines_;
  std::vector<LinePaint> line_paints_;  // For each of `lines_`.
  size_t curve_point_count_ = 0;
  bool is_in_annotation_ = false;
  int text_object_count_ = 0;
  int form_depth_ = 0;
  std::vector<int> marked_content_ids_ = {-1};  // Of the open sequences.
  std::vector<size_t> group_paint_counts_;
  // For each saved state, whether a soft mask or a clip that is not a rectangle applies.
  std::vector<bool> mask_stack_ = {false};
  std::map<int, std::string> symbol_font_names_;  // Empty for other fonts.
  std::map<int, double> type3_font_sizes_;
  std::u32string actual_text_;
  size_t actual_text_begin_ = 0;
};

}  // namespace

Rectangle PdfGlyph::GetCenter(double height_em) const {
  const double angle = angle_degrees * std::numbers::pi / 180, height = height_em * font_size;
  const double cosine = std::cos(angle), sine = std::sin(angle);
  return Rectangle::MakePoint(x + cosine * advance / 2 + sine * height,
                              y + sine * advance / 2 - cosine * height);
}

PdfDrawing ReadPdfDrawing(PDFDoc& pdf, int page_number) {
  DrawingRecorder recorder;
  const auto begin_annotation = [](Annot* annotation, void* output) {
    static_cast<DrawingRecorder*>(output)->BeginAnnotations();
    return ShouldDrawAnnotation(annotation, nullptr);
  };
  pdf.displayPage(&recorder, page_number, kPointsPerInch, kPointsPerInch, /*rotate=*/0,
                  /*useMediaBox=*/false, /*crop=*/true, /*printing=*/false, nullptr, nullptr,
                  begin_annotation, &recorder);
  PdfDrawing drawing = recorder.TakeDrawing();
  AssignTableCells(pdf, page_number, drawing);
  ApplyPdfAnnotations(*pdf.getPage(page_number), drawing);
  return drawing;
}

}  // namespace seqsplit
