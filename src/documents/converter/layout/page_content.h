#pragma once

// The input of layout analysis, from a PDF's drawing or from OCR. Coordinates are in points, text
// runs along x, and y grows downwards.

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "documents/converter/colored_text.h"

namespace seqsplit {

inline constexpr double kPointsPerInch = 72;
inline constexpr double kMaxRuleThickness = 3;

struct Rectangle {
  double left = 0, top = 0, right = 0, bottom = 0;

  static Rectangle MakePoint(double x, double y) { return {x, y, x, y}; }
  double GetWidth() const { return right - left; }
  double GetHeight() const { return bottom - top; }
  double GetArea() const { return std::max(GetWidth(), 0.0) * std::max(GetHeight(), 0.0); }
  double GetCenterX() const { return (left + right) / 2; }
  double GetCenterY() const { return (top + bottom) / 2; }
  bool IsHorizontal() const { return GetWidth() > GetHeight(); }
  bool ContainsPoint(double x, double y) const {
    return x >= left && x <= right && y >= top && y <= bottom;
  }
  bool ContainsCenter(const Rectangle& other) const {
    return ContainsPoint(other.GetCenterX(), other.GetCenterY());
  }
  Rectangle GetUnion(const Rectangle& other) const {
    return {std::min(left, other.left), std::min(top, other.top), std::max(right, other.right),
            std::max(bottom, other.bottom)};
  }
  // The result has a negative width or height if the rectangles are disjoint.
  Rectangle GetIntersection(const Rectangle& other) const {
    return {std::max(left, other.left), std::max(top, other.top), std::min(right, other.right),
            std::min(bottom, other.bottom)};
  }
};

// Adjacent characters of one size and state, or a whole table once that is formatted.
struct Word {
  std::string text;  // In visual order, from left to right.
  Rectangle box;     // From the baseline up to the height of a capital letter.
  double font_size = 0;
  int draw_index = 0;         // The same for all words if the order of drawing is unknown.
  int text_object_index = 0;  // Of its first glyph. See PdfGlyph.
  int table_cell_id = 0;      // See PdfGlyph.
  int joined_row_id = 0;      // If not 0, the words of a page with this ID are one table row.
  bool starts_cell = false;   // Set only after a gap that is too narrow to show it.
  bool has_space_after = false;
  double typed_space_width = 0;  // Of the space characters after it.
  double gap_before_space = 0;   // Between its last glyph and the first of them.
  bool is_deleted = false;
  bool is_inserted = false;
  bool is_underlined = false;  // Set only for text with a hue.
  TextColor color = TextColor::kPlain;
  bool is_table = false;
  bool has_logical_bracket = false;          // See PdfGlyph::is_logical_bracket.
  bool is_in_right_to_left_phrase = false;   // See MarkRightToLeftPhrases.
  std::string annotation;                    // Follows the word in the text.
  std::optional<double> base_word_baseline;  // Of the word that a superscript or subscript follows.

  double GetLineBaseline() const { return base_word_baseline.value_or(box.bottom); }
};

// Both are false unless the tags of a PDF assign each word to a table cell.
inline bool AreInSameCell(const Word& first, const Word& second) {
  return first.table_cell_id != 0 && first.table_cell_id == second.table_cell_id;
}
inline bool AreInDifferentCells(const Word& first, const Word& second) {
  return first.table_cell_id != 0 && second.table_cell_id != 0 && !AreInSameCell(first, second);
}

inline constexpr double kCapitalHeightEm = 0.7;

// A table row as the tags of a PDF state it. The IDs are object numbers.
struct TaggedCell {
  int id = 0;
  size_t column_span = 1, row_span = 1;
};
struct TaggedRow {
  int table_id = 0;
  std::vector<TaggedCell> cells;
};

// The part of a page whose text has one direction.
struct PageContent {
  Rectangle page_box;
  std::vector<Word> words;
  std::vector<Rectangle> rules;  // Horizontal and vertical lines.
  std::vector<Rectangle> shaded_areas, field_boxes;
  std::vector<TaggedRow> tagged_rows;
  bool has_ambiguous_initial = false;  // A large letter can be a label or a drop cap.
  bool has_ambiguous_digits = false;   // Spaced digits can be one number or several.
};

}  // namespace seqsplit
