#include "documents/converter/pdf/pdf_word_pixels.h"

#include <allheaders.h>
#include <unicode/uchar.h>

#include <algorithm>
#include <array>
#include <cmath>

namespace seqsplit {
namespace {

constexpr int kSamplesPerEm = 32;
// In samples. A window is wider than most letters, so it includes a gap between two.
constexpr int kDescent = 8, kColumnHeight = 36, kSideMargin = 2, kWindowWidth = 24;
constexpr double kMaxWordWidthEm = 200;

// journal/bugs/poor-scan-lost-words.md has the measurements for these thresholds.
constexpr double kMinRelativeContrast = 0.6;  // Relative to the upper quartile of the page's words.
constexpr double kMinEdgeShare = 0.4;         // Of the contrast, between samples 2 apart.
constexpr double kMaxInkShare = 0.42;
constexpr double kMaxGapInkShare = 0.45;  // Relative to the window's column with the most ink.
constexpr int kMaxStrokeWidth = 8;

using SampleColumn = std::array<int, kColumnHeight>;

// Returns gray values along the baseline of `word`, without its outer punctuation.
std::vector<SampleColumn> SampleWord(Pix* image, std::span<const PdfGlyph> word) {
  const auto is_alphanumeric = [](const PdfGlyph& glyph) {
    return std::ranges::any_of(glyph.text, u_isalnum);
  };
  while (!word.empty() && !is_alphanumeric(word.front())) word = word.subspan(1);
  while (!word.empty() && !is_alphanumeric(word.back())) word = word.first(word.size() - 1);
  if (word.empty()) return {};
  const PdfGlyph &first = word.front(), &last = word.back();
  const double width_em =
      (std::hypot(last.x - first.x, last.y - first.y) + last.advance) / first.font_size;
  if (!std::isfinite(width_em) || width_em <= 0 || width_em > kMaxWordWidthEm) return {};
  const Rectangle base = first.GetCenter(0), top = first.GetCenter(1.0 / kSamplesPerEm);
  const double up_x = top.left - base.left, up_y = top.top - base.top;
  const double scale = pixGetXRes(image) / kPointsPerInch;
  const double max_x = pixGetWidth(image) - 1, max_y = pixGetHeight(image) - 1;
  std::vector<SampleColumn> columns(static_cast<int>(width_em * kSamplesPerEm) + 2 * kSideMargin);
  for (int column = 0; column < std::ssize(columns); ++column) {
    for (int row = 0; row < kColumnHeight; ++row) {
      const int offset = column - kSideMargin, height = row - kDescent;
      const double x = scale * (first.x - offset * up_y + height * up_x);
      const double y = scale * (first.y + offset * up_x + height * up_y);
      l_uint32 value = 0;
      pixGetPixel(image, static_cast<int>(std::clamp(x, 0.0, max_x)),
                  static_cast<int>(std::clamp(y, 0.0, max_y)), &value);
      columns[column][row] = static_cast<int>(value);
    }
  }
  return columns;
}

// Returns the range of the gray values in `window`, or 0 if they do not form strokes of letters.
int MeasureStrokeContrast(std::span<const SampleColumn> window) {
  int darkest = 255, lightest = 0;
  for (const SampleColumn& column : window) {
    darkest = std::min(darkest, std::ranges::min(column));
    lightest = std::max(lightest, std::ranges::max(column));
  }
  int max_edge = 0, stroke_width = 0;
  int ink_count = 0, min_column_ink_count = kColumnHeight, max_column_ink_count = 0;
  // The side of the largest square of ink that ends in each row of the current column.
  std::array<int, kColumnHeight + 1> square_sides{};
  for (size_t column = 0; column < window.size(); ++column) {
    const auto previous_sides = square_sides;
    int column_ink_count = 0;
    for (int row = 0; row < kColumnHeight; ++row) {
      const int value = window[column][row];
      const bool is_ink = 2 * value < darkest + lightest;
      column_ink_count += is_ink;
      square_sides[row + 1] =
          is_ink ? 1 + std::min({square_sides[row], previous_sides[row], previous_sides[row + 1]})
                 : 0;
      stroke_width = std::max(stroke_width, square_sides[row + 1]);
      if (column >= 2) max_edge = std::max(max_edge, std::abs(value - window[column - 2][row]));
    }
    ink_count += column_ink_count;
    min_column_ink_count = std::min(min_column_ink_count, column_ink_count);
    max_column_ink_count = std::max(max_column_ink_count, column_ink_count);
  }
  const int contrast = lightest - darkest;
  const bool has_strokes =
      max_edge >= kMinEdgeShare * contrast && stroke_width <= kMaxStrokeWidth &&
      ink_count <= kMaxInkShare * kColumnHeight * static_cast<double>(window.size()) &&
      min_column_ink_count <= kMaxGapInkShare * max_column_ink_count &&
      max_column_ink_count < kColumnHeight - kSideMargin;
  return has_strokes ? contrast : 0;
}

// Returns whether adjacent `columns` of the width of a digit have neither ink nor blank paper. A
// window around one blurred character also includes sharp ones, which have `contrast`.
bool HasBlurredCharacter(std::span<const SampleColumn> columns, int contrast) {
  constexpr int kMinCharacterWidth = 10;
  constexpr double kMaxPaperContrast = 0.1;
  int lightest = 0, run_length = 0;
  for (const SampleColumn& column : columns)
    lightest = std::max(lightest, std::ranges::max(column));
  for (const SampleColumn& column : columns) {
    const int darkness = lightest - std::ranges::min(column);
    const bool is_gray =
        darkness > kMaxPaperContrast * contrast && darkness < kMinRelativeContrast * contrast;
    run_length = is_gray ? run_length + 1 : 0;
    if (run_length >= kMinCharacterWidth) return true;
  }
  return false;
}

// Returns the lowest stroke contrast among overlapping windows of `columns`.
int MeasureWordContrast(std::span<const SampleColumn> columns) {
  if (columns.empty()) return 0;
  const size_t width = std::min<size_t>(kWindowWidth, columns.size());
  int contrast = MeasureStrokeContrast(columns.last(width));
  for (size_t offset = 0; offset + width < columns.size(); offset += kWindowWidth / 3)
    contrast = std::min(contrast, MeasureStrokeContrast(columns.subspan(offset, width)));
  return HasBlurredCharacter(columns, contrast) ? 0 : contrast;
}

}  // namespace

std::vector<bool> DetectPrintedWords(Pix* page_image,
                                     std::span<const std::span<const PdfGlyph>> words) {
  std::vector<int> contrasts(words.size());
  for (size_t index = 0; index < words.size(); ++index)
    contrasts[index] = MeasureWordContrast(SampleWord(page_image, words[index]));
  std::vector<int> sorted_contrasts = contrasts;
  std::erase(sorted_contrasts, 0);
  std::ranges::sort(sorted_contrasts);
  std::vector<bool> is_printed(words.size());
  if (sorted_contrasts.empty()) return is_printed;
  const int page_contrast = sorted_contrasts[sorted_contrasts.size() * 3 / 4];
  for (size_t index = 0; index < words.size(); ++index)
    is_printed[index] = contrasts[index] >= kMinRelativeContrast * page_contrast;
  return is_printed;
}

}  // namespace seqsplit
