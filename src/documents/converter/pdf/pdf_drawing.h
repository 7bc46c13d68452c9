#pragma once

#include <cmath>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "documents/converter/layout/page_content.h"

class PDFDoc;

namespace seqsplit {

struct PdfGlyph {
  std::u32string text;
  double x = 0, y = 0;  // The origin, on the baseline.
  double advance = 0;
  double font_size = 0;
  int angle_degrees = 0;
  int font_id = -1;
  TextColor color = TextColor::kPlain;
  bool is_deleted = false;
  std::string annotation;
  size_t draw_index = 0;
  int text_object_index = 0;  // Counts the BT operators. Most producers start one for each cell.
  int marked_content_id = -1;
  int table_cell_id = 0;       // 0 unless the file's tags assign it to a table cell.
  bool is_annotation = false;  // It is drawn by a form field or another annotation.
  bool is_in_ocr_layer = false;
  // `text` is a character that right-to-left text mirrors, such as "(" or "<", as the author typed
  // it. Otherwise `text` has the displayed shape.
  bool is_logical_bracket = false;

  // Returns the point above the middle of the baseline, at `height_em` times the font size.
  Rectangle GetCenter(double height_em = kCapitalHeightEm / 2) const;
};

// Returns whether `right` continues the word of `left`.
inline bool AreAdjacent(const PdfGlyph& left, const PdfGlyph& right) {
  return left.text != U" " && right.text != U" " &&
         std::hypot(right.x - left.x, right.y - left.y) < left.advance + 0.15 * left.font_size;
}

// A path that can be a check box or its mark.
struct PdfSmallPath {
  enum class Shape : uint8_t { kSquare, kRound, kOther };  // A square can have rounded corners.

  Rectangle box;
  Shape shape;
  bool is_filled;                   // With a dark color. Otherwise it is stroked.
  std::vector<Rectangle> points;    // Samples along it, if its shape is kOther.
  std::vector<Rectangle> vertices;  // If it is a stroke of one or two straight lines.
};

// A large filled path with several shapes, as a watermark has.
struct PdfLettering {
  std::vector<std::vector<Rectangle>> polygons;
  size_t painted_area_count = 0;  // Up to and including its own.
  bool is_white = false;
};

// What a reader sees of a page, in points from the top left corner as displayed.
struct PdfDrawing {
  Rectangle page_box;
  std::vector<PdfGlyph> glyphs;  // In the order of drawing.
  std::vector<PdfGlyph> hidden_glyphs;
  // The bounds of each fill, gradient and image, with the number of glyphs drawn before it.
  std::vector<std::pair<Rectangle, size_t>> painted_areas;
  std::vector<Rectangle> rules;
  std::vector<Rectangle> shaded_areas;  // Rectangles with a fill other than white.
  std::vector<Rectangle> field_boxes;
  std::vector<TaggedRow> tagged_rows;
  std::vector<PdfSmallPath> small_paths;
  std::vector<PdfLettering> letterings;
  std::vector<std::pair<int, Rectangle>> images;  // With the object number, or -1 if inline.
  // Indexes of `images` with a 1-bit mask, in which a scanner can store text over a background.
  std::set<size_t> foreground_image_indexes;
  std::set<int> unmapped_font_ids;  // Fonts without usable Unicode values. `glyphs` omits them.
  int outline_segment_count = 0;    // Curves of filled paths, as in text converted to outlines.
  bool has_hidden_text = false;
  bool has_paint_after_image = false;  // A path or an annotation can cover a part of a scan.
  bool has_unread_icon = false;        // A small path in a line of text is not read as a character.
  bool has_ambiguous_line = false;     // A line crosses glyphs that are not marked as deleted.
  bool has_circled_text = false;
  // Many words of the OCR layer are on blank paper: they were erased, or it is misaligned.
  bool has_many_blank_words = false;
  bool has_ocr_layer =
      false;  // `glyphs` has the invisible text that a scanner laid over its image.
};

PdfDrawing ReadPdfDrawing(PDFDoc& pdf, int page_number);

// Calls `visit_page` for each page of the PDF file `bytes`, in order, unless the file is invalid or
// has more than kMaxPdfPageCount pages.
void VisitPdfDrawings(std::string_view bytes, const std::function<void(PdfDrawing)>& visit_page);

// Returns the PostScript names of the fonts in the PDF file `bytes`, without subset tag and style,
// by their PdfGlyph::font_id.
std::map<int, std::string> ListPdfFontFamilies(std::string_view bytes);

}  // namespace seqsplit
