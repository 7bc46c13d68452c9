#include "documents/converter/pdf/pdf_annotations.h"

#include <Annot.h>
#include <Form.h>
#include <PDFDoc.h>
#include <Page.h>
#include <UTF.h>

#include <array>
#include <cmath>

#include "documents/converter/markup.h"
#include "documents/converter/pdf/pdf_check_boxes.h"
#include "documents/converter/symbol_fonts.h"

namespace seqsplit {
namespace {

constexpr int kPushButtonFlag = 1 << 16;
constexpr int kComboBoxFlag = 1 << 17;

Rectangle TransformRectangle(Page& page, const PDFRectangle& rectangle) {
  std::array<double, 6> matrix{};
  page.getDefaultCTM(matrix.data(), kPointsPerInch, kPointsPerInch, 0, false, true);
  const auto transform_point = [&](double x, double y) {
    return Rectangle::MakePoint(matrix[0] * x + matrix[2] * y + matrix[4],
                                matrix[1] * x + matrix[3] * y + matrix[5]);
  };
  return transform_point(rectangle.x1, rectangle.y1)
      .GetUnion(transform_point(rectangle.x2, rectangle.y2));
}

Object LookUpFieldEntry(const Annot& widget, const char* key) {
  const Object field = widget.getDoc()->getXRef()->fetch(widget.getRef());
  return field.isDict() ? Form::fieldLookup(field.getDict(), key) : Object();
}

bool IsCheckBox(const Annot& annotation) {
  if (annotation.getType() != Annot::typeWidget) return false;
  const Object flags = LookUpFieldEntry(annotation, "Ff");
  return LookUpFieldEntry(annotation, "FT").isName("Btn") &&
         !(flags.isInt() && (flags.getInt() & kPushButtonFlag));
}

bool IsChecked(const Annot& widget) {
  const GooString* state = widget.getAppearState();
  if (state && state->toStr() != "Off") return true;
  const Object value = LookUpFieldEntry(widget, "V");
  return !LookUpFieldEntry(widget, "AS").isName() && value.isName() && !value.isName("Off");
}

bool IsListBox(const Annot& annotation) {
  if (annotation.getType() != Annot::typeWidget) return false;
  const Object flags = LookUpFieldEntry(annotation, "Ff");
  return LookUpFieldEntry(annotation, "FT").isName("Ch") &&
         !(flags.isInt() && (flags.getInt() & kComboBoxFlag));
}

// Adds the selected options of each list box, whose appearance only highlights them among the rest.
void AddListSelections(Page& page, PdfDrawing& drawing) {
  const std::unique_ptr<FormPageWidgets> widgets = page.getFormWidgets();
  for (int index = 0; index < widgets->getNumWidgets(); ++index) {
    FormWidget& widget = *widgets->getWidget(index);
    const AnnotWidget* annotation = widget.getWidgetAnnotation();
    if (widget.getType() != formChoice || !annotation || !IsListBox(*annotation) ||
        (annotation->getFlags() & (Annot::flagHidden | Annot::flagNoView))) {
      continue;
    }
    const auto& list = static_cast<const FormWidgetChoice&>(widget);
    std::string text;
    for (int choice = 0; choice < list.getNumChoices(); ++choice) {
      if (list.isSelected(choice))
        text += (text.empty() ? "" : "; ") + DecodePdfString(list.getChoice(choice));
    }
    if (text.empty()) continue;
    // The text starts at the top left corner of the field.
    const PDFRectangle& area = annotation->getRect();
    const double baseline = area.y2 - kCheckBoxFontSize;
    const Rectangle origin = TransformRectangle(page, {area.x1, baseline, area.x1, baseline});
    drawing.glyphs.push_back({.text = ConvertToUtf32(text + " "),
                              .x = origin.left,
                              .y = origin.top,
                              .advance = area.x2 - area.x1,
                              .font_size = kCheckBoxFontSize,
                              .angle_degrees = page.getRotate()});
  }
}

void StrikeGlyphs(PdfDrawing& drawing, const Rectangle& box) {
  for (PdfGlyph& glyph : drawing.glyphs) glyph.is_deleted |= box.ContainsCenter(glyph.GetCenter());
}

// The color of a link marks no change.
void ResetGlyphColors(PdfDrawing& drawing, const Rectangle& box) {
  for (PdfGlyph& glyph : drawing.glyphs) {
    if (glyph.color != TextColor::kPlain && box.ContainsCenter(glyph.GetCenter()))
      glyph.color = TextColor::kPlain;
  }
}

void AttachToNearestGlyph(PdfDrawing& drawing, double x, double y, const std::string& text) {
  const auto nearest = std::ranges::min_element(drawing.glyphs, {}, [&](const PdfGlyph& glyph) {
    const Rectangle center = glyph.GetCenter();
    return glyph.text == U" "
               ? HUGE_VAL
               : std::hypot(center.left + glyph.advance / 2 - x, 4 * (center.top - y));
  });
  if (nearest != drawing.glyphs.end()) {
    nearest->annotation += text;
  } else {
    drawing.glyphs.push_back(
        {.text = U"•", .x = x, .y = y, .font_size = kCheckBoxFontSize, .annotation = text});
  }
}

}  // namespace

std::string DecodePdfString(const GooString* text) {
  if (!text) return {};
  Unicode* codes = nullptr;
  const int code_count = TextStringToUCS4(text->toStr(), &codes);
  const std::u32string characters(codes, codes + code_count);
  gfree(codes);
  return RemoveMarks(ConvertToUtf8(characters));
}

bool ShouldDrawAnnotation(Annot* annotation, void*) {
  static const std::set kUndrawnTypes = {
      Annot::typeCaret, Annot::typeFileAttachment, Annot::typeHighlight, Annot::typeLink,
      Annot::typePopup, Annot::typeStrikeOut,      Annot::typeText};
  return !kUndrawnTypes.contains(annotation->getType()) && !IsCheckBox(*annotation) &&
         !IsListBox(*annotation);
}

bool ShouldRenderAnnotation(Annot* annotation, void*) {
  return annotation->getType() == Annot::typeHighlight || ShouldDrawAnnotation(annotation, nullptr);
}

void ApplyPdfAnnotations(Page& page, PdfDrawing& drawing) {
  AddDrawnCheckBoxes(drawing, page.getRotate());
  AddListSelections(page, drawing);
  for (Annot* annotation : page.getAnnots()->getAnnots()) {
    if (annotation->getFlags() & (Annot::flagHidden | Annot::flagNoView)) continue;
    const Rectangle box = TransformRectangle(page, annotation->getRect());
    if (annotation->getType() == Annot::typeWidget) drawing.field_boxes.push_back(box);
    if (IsCheckBox(*annotation))
      AddCheckBox(drawing, box, IsChecked(*annotation), page.getRotate());
    if (annotation->getType() == Annot::typeLink) ResetGlyphColors(drawing, box);
    if (annotation->getType() == Annot::typeStrikeOut) {
      AnnotQuadrilaterals* areas = static_cast<AnnotTextMarkup*>(annotation)->getQuadrilaterals();
      for (int index = 0; areas && index < areas->getQuadrilateralsLength(); ++index) {
        StrikeGlyphs(drawing, TransformRectangle(page, {areas->getX1(index), areas->getY1(index),
                                                        areas->getX2(index), areas->getY2(index)})
                                  .GetUnion(TransformRectangle(
                                      page, {areas->getX3(index), areas->getY3(index),
                                             areas->getX4(index), areas->getY4(index)})));
      }
    }
    const auto* markup = dynamic_cast<const AnnotMarkup*>(annotation);
    const std::string contents = JoinLines(DecodePdfString(annotation->getContents()));
    if (!markup || contents.empty() || annotation->getType() == Annot::typeFreeText) continue;
    if (annotation->getType() == Annot::typeCaret) {
      AttachToNearestGlyph(drawing, box.GetCenterX(), box.top,
                           " " + MarkText(Mark::kInserted, contents));
    } else {
      AttachToNearestGlyph(drawing, box.right, box.GetCenterY(),
                           FormatComment(DecodePdfString(markup->getLabel()), contents));
    }
  }
}

}  // namespace seqsplit
