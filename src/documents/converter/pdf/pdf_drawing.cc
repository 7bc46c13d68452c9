#include "documents/converter/pdf/pdf_drawing.h"

#include <Annot.h>
#include <GfxState.h>
#include <OutputDev.h>
#include <PDFDoc.h>
#include <unicode/uchar.h>

#include <cmath>
#include <numbers>
#include <utility>

#include "documents/converter/layout/text_rows.h"
#include "documents/converter/pdf/pdf_annotations.h"
#include "documents/converter/pdf/pdf_paths.h"
#include "documents/converter/pdf/pdf_strike_lines.h"
#include "documents/converter/pdf/pdf_structure.h"
#include "documents/converter/pdf/pdf_visibility.h"
#include "documents/converter/symbol_fonts.h"

namespace seqsplit {
namespace {

// LibreOffice maps a mirrored glyph to the typed character, mostly without an ActualText. A page
// without right-to-left text has no mirrored glyph.
void MarkLogicalBrackets(PDFDoc& pdf, std::span<PdfGlyph> glyphs) {
  const bool has_right_to_left_text = std::ranges::any_of(glyphs, [](const PdfGlyph& glyph) {
    return glyph.text[0] >= 0x80 && IsRightToLeft(ConvertToUtf8(glyph.text));
  });
  const std::string producer =
      has_right_to_left_text ? DecodePdfString(pdf.getDocInfoProducer().get()) : "";
  const bool is_from_libreoffice = producer.starts_with("LibreOffice");
  for (PdfGlyph& glyph : glyphs) {
    glyph.is_logical_bracket = is_from_libreoffice
                                   ? std::ranges::any_of(glyph.text, u_isMirrored)
                                   : glyph.is_logical_bracket && has_right_to_left_text;
  }
}

Rectangle GetClipBounds(const GfxState* state) {
  Rectangle bounds;
  state->getClipBBox(&bounds.left, &bounds.top, &bounds.right, &bounds.bottom);
  return bounds;
}

Rectangle GetPathBounds(GfxState* state) {
  Rectangle bounds{HUGE_VAL, HUGE_VAL, -HUGE_VAL, -HUGE_VAL};
  for (int subpath_index = 0; subpath_index < state->getPath()->getNumSubpaths(); ++subpath_index) {
    const GfxSubpath& subpath = *state->getPath()->getSubpath(subpath_index);
    for (int index = 0; index < subpath.getNumPoints(); ++index)
      bounds = bounds.GetUnion(TransformPoint(state, subpath.getX(index), subpath.getY(index)));
  }
  return bounds;
}

class DrawingRecorder : public OutputDev {
 public:
  bool upsideDown() override { return true; }
  bool useDrawChar() override { return true; }
  bool interpretType3Chars() override { return false; }

  // Poppler draws annotations after the content of their page.
  void BeginAnnotation(const Annot& annotation) {
    is_in_annotation_ = true;
    is_in_form_field_ = annotation.getType() == Annot::typeWidget;
    drawing_.has_paint_after_image |= !drawing_.images.empty();
  }

  void startPage(int, GfxState* state, XRef*) override {
    drawing_.page_box = {0, 0, state->getPageWidth(), state->getPageHeight()};
  }

  void drawChar(GfxState* state, double x, double y, double dx, double dy, double, double,
                CharCode code, int, const Unicode* characters, int character_count) override {
    glyphs_.RecordGlyph(state,
                        {.text = {characters, characters + character_count},
                         .text_object_index = text_object_count_,
                         .marked_content_id =
                             form_depth_ > 0 || is_in_annotation_ ? -1 : marked_content_ids_.back(),
                         .is_annotation = is_in_annotation_},
                        {x, y, dx, dy}, code);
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
    glyphs_.BeginActualText(ConvertToUtf32(DecodePdfString(text)));
  }
  void endActualText(GfxState*) override { glyphs_.EndActualText(); }

  void stroke(GfxState* state) override { AddPath(state, /*is_filled=*/false); }
  void fill(GfxState* state) override {
    RecordPaintedArea(GetPathBounds(state));
    AddPath(state, /*is_filled=*/true);
  }
  void eoFill(GfxState* state) override { fill(state); }

  void drawImageMask(GfxState* state, Object* reference, Stream* stream, int width, int height,
                     bool inverts, bool interpolates, bool is_inline) override {
    drawing_.foreground_image_indexes.insert(drawing_.images.size());
    RecordImage(state, reference);
    OutputDev::drawImageMask(state, reference, stream, width, height, inverts, interpolates,
                             is_inline);
  }

  void drawImage(GfxState* state, Object* reference, Stream* stream, int width, int height,
                 GfxImageColorMap* colors, bool interpolates, const int* mask_colors,
                 bool is_inline) override {
    RecordImage(state, reference);
    OutputDev::drawImage(state, reference, stream, width, height, colors, interpolates, mask_colors,
                         is_inline);
  }

  void drawMaskedImage(GfxState* state, Object* reference, Stream*, int, int, GfxImageColorMap*,
                       bool, Stream*, int, int, bool, bool) override {
    RecordImage(state, reference, /*has_binary_mask=*/true);
  }

  void drawSoftMaskedImage(GfxState* state, Object* reference, Stream*, int, int, GfxImageColorMap*,
                           bool, Stream*, int, int, GfxImageColorMap* mask_colors, bool) override {
    RecordImage(state, reference, /*has_binary_mask=*/mask_colors->getBits() == 1);
    // Chromium draws a wavy line as a thin strip of a pattern, whose tile is a large picture.
    const Rectangle& box = drawing_.images.back().second;
    const Rectangle tile = TransformPoint(state, 0, 0).GetUnion(TransformPoint(state, 1, 1));
    if (box.GetHeight() > 0 && box.GetHeight() <= kMaxStrikeThickness && box.IsHorizontal() &&
        tile.GetHeight() > 10 * box.GetHeight()) {
      page_lines_.lines.push_back({.start = Rectangle::MakePoint(box.left, box.GetCenterY()),
                                   .end = Rectangle::MakePoint(box.right, box.GetCenterY()),
                                   .glyph_count = glyphs_.GetGlyphCount(),
                                   .path_breadth = box.GetHeight(),
                                   .is_wave = true});
    }
  }

  // Poppler would otherwise draw a gradient as many strips, which resemble rules.
  bool useShadedFills(int type) override { return type == 2 || type == 3; }
  bool axialShadedFill(GfxState* state, GfxAxialShading*, double, double) override {
    RecordPaintedArea(GetClipBounds(state));
    drawing_.has_paint_after_image |= !drawing_.images.empty();
    return true;
  }
  bool radialShadedFill(GfxState* state, GfxRadialShading*, double, double) override {
    return axialShadedFill(state, nullptr, 0, 0);
  }

  PdfDrawing TakeDrawing(PDFDoc& pdf, int page_number) {
    if (glyphs_.GetGlyphCount() > 0) {
      PageGlyphs page = glyphs_.TakeGlyphs();
      const PageRendering rendering(pdf, page_number, page.probes, drawing_.has_paint_after_image);
      AddVisibleGlyphs(std::move(page), rendering, drawing_);
      MarkStruckGlyphs(drawing_, page_lines_.lines, rendering);
    }
    return std::move(drawing_);
  }

 private:
  void RecordPaintedArea(const Rectangle& bounds) {
    drawing_.painted_areas.emplace_back(bounds, glyphs_.GetGlyphCount());
  }

  void RecordImage(GfxState* state, Object* reference, bool has_binary_mask = false) {
    const Rectangle bounds = TransformPoint(state, 0, 0)
                                 .GetUnion(TransformPoint(state, 1, 1))
                                 .GetUnion(TransformPoint(state, 0, 1))
                                 .GetUnion(TransformPoint(state, 1, 0));
    drawing_.images.emplace_back(reference && reference->isRef() ? reference->getRefNum() : -1,
                                 bounds.GetIntersection(GetClipBounds(state)));
    RecordPaintedArea(drawing_.images.back().second);
    if (has_binary_mask &&
        drawing_.images.back().second.GetArea() > drawing_.page_box.GetArea() / 2)
      drawing_.foreground_image_indexes.insert(drawing_.images.size() - 1);
  }

  void AddPath(GfxState* state, bool is_filled) {
    const size_t line_count = page_lines_.lines.size(), rule_count = drawing_.rules.size();
    RecordPath(state, is_filled, drawing_, page_lines_);
    for (PdfLine& line : std::span(page_lines_.lines).subspan(line_count)) {
      line.glyph_count = glyphs_.GetGlyphCount();
      line.is_annotation = is_in_annotation_;
    }
    // The borders of adjacent fields are no table.
    if (is_in_form_field_) drawing_.rules.resize(rule_count);
    drawing_.has_paint_after_image |= !drawing_.images.empty();
  }

  PdfDrawing drawing_;
  GlyphRecorder glyphs_;
  PageLines page_lines_;
  bool is_in_annotation_ = false, is_in_form_field_ = false;
  int text_object_count_ = 0;
  int form_depth_ = 0;
  std::vector<int> marked_content_ids_ = {-1};  // Of the open sequences.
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
    static_cast<DrawingRecorder*>(output)->BeginAnnotation(*annotation);
    return ShouldDrawAnnotation(annotation, nullptr);
  };
  pdf.displayPage(&recorder, page_number, kPointsPerInch, kPointsPerInch, /*rotate=*/0,
                  /*useMediaBox=*/false, /*crop=*/true, /*printing=*/false, nullptr, nullptr,
                  begin_annotation, &recorder);
  PdfDrawing drawing = recorder.TakeDrawing(pdf, page_number);
  MarkLogicalBrackets(pdf, drawing.glyphs);
  AssignTableCells(pdf, page_number, drawing);
  ApplyPdfAnnotations(*pdf.getPage(page_number), drawing);
  return drawing;
}

}  // namespace seqsplit
