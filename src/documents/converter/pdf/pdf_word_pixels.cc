#include "documents/converter/pdf/pdf_word_pixels.h"

#include <allheaders.h>
#include <unicode/uchar.h>
#include <unicode/uscript.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <complex>
#include <numbers>
#include <numeric>

#include "documents/converter/image/ocr.h"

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
// Relative to the upper quartile of the page's words. See journal/bugs/blurred-words-of-a-fax.md.
constexpr double kMinRelativeInk = 0.55, kMaxBlurredRelativeEdge = 0.33;
constexpr double kMaxRelativeInk = 1.5;  // A dense scribble has more.
constexpr double kMinScribbleRelativeInk = 1.1;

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

// Returns the darkest and the lightest value in `window`.
std::pair<int, int> FindGrayRange(std::span<const SampleColumn> window) {
  int darkest = 255, lightest = 0;
  for (const SampleColumn& column : window) {
    darkest = std::min(darkest, std::ranges::min(column));
    lightest = std::max(lightest, std::ranges::max(column));
  }
  return {darkest, lightest};
}

// Returns the largest difference between samples of `window` that are `column_step` columns and
// `row_step` rows apart.
int MeasureMaxEdge(std::span<const SampleColumn> window, size_t column_step, int row_step) {
  int max_edge = 0;
  for (size_t column = column_step; column < window.size(); ++column) {
    for (int row = row_step; row < kColumnHeight; ++row)
      max_edge = std::max(
          max_edge, std::abs(window[column][row] - window[column - column_step][row - row_step]));
  }
  return max_edge;
}

// Returns the range of the gray values in `window`, or 0 if they do not form strokes of letters.
int MeasureStrokeContrast(std::span<const SampleColumn> window) {
  const auto [darkest, lightest] = FindGrayRange(window);
  int stroke_width = 0;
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
    }
    ink_count += column_ink_count;
    min_column_ink_count = std::min(min_column_ink_count, column_ink_count);
    max_column_ink_count = std::max(max_column_ink_count, column_ink_count);
  }
  const int contrast = lightest - darkest;
  const bool has_strokes =
      MeasureMaxEdge(window, 2, 0) >= kMinEdgeShare * contrast && stroke_width <= kMaxStrokeWidth &&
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

// Returns whether `is_match` holds for `min_count` adjacent `columns`, or for all of fewer.
bool HasColumnRun(std::span<const SampleColumn> columns, size_t min_count, const auto& is_match) {
  const auto count = static_cast<ptrdiff_t>(std::min(min_count, columns.size()));
  return !std::ranges::search_n(columns, count, true, {}, is_match).empty();
}

// Returns whether `columns` have a gray area that is higher than a small letter and as wide, as a
// blur or a mosaic leaves it. Print has `page_contrast`.
bool HasGrayArea(std::span<const SampleColumn> columns, double page_contrast) {
  constexpr int kMinWidth = 16, kMinHeight = 20;
  constexpr double kMinGrayContrast = 0.06, kMaxGrayContrast = 0.5;
  if (std::ssize(columns) < kMinWidth) return false;
  // The lightest sample of noisy paper would make blank paper gray.
  std::vector<int> samples;
  for (const SampleColumn& column : columns)
    samples.insert(samples.end(), column.begin(), column.end());
  const auto upper_quartile = samples.begin() + std::ssize(samples) * 3 / 4;
  std::ranges::nth_element(samples, upper_quartile);
  const int paper = *upper_quartile;
  return HasColumnRun(columns, kMinWidth, [&](const SampleColumn& column) {
    const int gray_count = static_cast<int>(std::ranges::count_if(
        column, [&](int value) { return paper - value > kMinGrayContrast * page_contrast; }));
    return gray_count >= kMinHeight &&
           paper - std::ranges::min(column) < kMaxGrayContrast * page_contrast;
  });
}

// Returns whether `columns` have both ink and paper throughout, for more than the width of an
// ideograph. The gap between two letters has at most a connecting stroke and an underline.
bool HasPattern(std::span<const SampleColumn> columns) {
  constexpr int kMinWidth = 40, kMinInkCount = 8, kMinPaperCount = 3;
  const auto [darkest, lightest] = FindGrayRange(columns);
  return std::ssize(columns) >= kWindowWidth &&
         HasColumnRun(columns, kMinWidth, [&](const SampleColumn& column) {
           const auto ink_count = std::ranges::count_if(
               column, [&](int value) { return 2 * value < darkest + lightest; });
           return ink_count >= kMinInkCount && kColumnHeight - ink_count >= kMinPaperCount;
         });
}

// Returns 1 if all `edge_sums` are at positions that are `period` apart, and about 0 if they are
// spread evenly.
double MeasurePeriodicity(std::span<const double> edge_sums, double period) {
  std::complex<double> sum;
  for (size_t index = 0; index < edge_sums.size(); ++index)
    sum += std::polar(edge_sums[index], 2 * std::numbers::pi * static_cast<double>(index) / period);
  return std::abs(sum) / std::max(std::reduce(edge_sums.begin(), edge_sums.end()), 1.0);
}

// Returns whether the edges in `columns` lie on a square grid that is coarser than the pixels of
// any legible scan.
bool HasMosaic(std::span<const SampleColumn> columns, double font_size) {
  constexpr double kMinCellPoints = 1.2, kMinPeriod = 3.5, kMaxPeriod = 12, kMinPeriodicity = 0.7;
  constexpr int kMinCellCount = 6;  // The edges of a few straight letters can be periodic.
  std::vector<double> column_sums(columns.size()), row_sums(kColumnHeight);
  const auto square = [](double value) { return value * value; };
  for (size_t column = 1; column < columns.size(); ++column) {
    for (int row = 1; row < kColumnHeight; ++row) {
      column_sums[column] += square(columns[column][row] - columns[column - 1][row]);
      row_sums[row] += square(columns[column][row] - columns[column][row - 1]);
    }
  }
  const auto width = static_cast<double>(columns.size());
  for (double period = std::max(kMinPeriod, kMinCellPoints * kSamplesPerEm / font_size);
       period <= std::min(kMaxPeriod, width / kMinCellCount);
       period += period * period / (8 * width)) {
    if (MeasurePeriodicity(row_sums, period) >= kMinPeriodicity &&
        MeasurePeriodicity(column_sums, period) >= kMinPeriodicity)
      return true;
  }
  return false;
}

// Returns whether `word` has several letters of a script that prints them apart, but one connected
// stroke spans its `columns`, as a scribble does.
bool HasScribble(std::span<const PdfGlyph> word, std::span<const SampleColumn> columns) {
  constexpr int kMinLetterCount = 3, kMinRow = kDescent - 4;
  constexpr double kMinWidthShare = 0.9;
  const auto is_separate_letter = [](const PdfGlyph& glyph) {
    const auto code = static_cast<UChar32>(glyph.text[0]);
    return std::ranges::any_of(std::array{USCRIPT_LATIN, USCRIPT_GREEK, USCRIPT_CYRILLIC,
                                          USCRIPT_HEBREW, USCRIPT_ARMENIAN},
                               [&](UScriptCode script) { return uscript_hasScript(code, script); });
  };
  if (std::ranges::count_if(word, is_separate_letter) < kMinLetterCount) return false;
  const auto [darkest, lightest] = FindGrayRange(columns);
  Image ink(pixCreate(static_cast<int>(columns.size()), kColumnHeight, 1));
  if (!ink) throw std::bad_alloc();
  for (int column = 0; column < std::ssize(columns); ++column) {
    for (int row = kMinRow; row < kColumnHeight; ++row)
      pixSetPixel(ink.get(), column, row, 2 * columns[column][row] < darkest + lightest);
  }
  // An underline or a rule spans the word too.
  const Image rules(pixOpenBrick(nullptr, ink.get(), kSamplesPerEm, 1));
  pixDilateBrick(rules.get(), rules.get(), 3, 3);
  pixSubtract(ink.get(), ink.get(), rules.get());
  Boxa* boxes = pixConnCompBB(ink.get(), /*connectivity=*/8);
  int max_width = 0;
  boxaSizeRange(boxes, nullptr, nullptr, &max_width, nullptr);
  boxaDestroy(&boxes);
  return max_width >= kMinWidthShare * static_cast<double>(columns.size());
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

// Returns the negative of `columns` if most of it has the strokes of letters, as light text on a
// dark background does, and otherwise `columns`. Print has `page_contrast`.
std::vector<SampleColumn> NormalizePolarity(std::vector<SampleColumn> columns,
                                            double page_contrast) {
  constexpr double kMinNegativeContrast = 0.25;
  std::vector<SampleColumn> negative = columns;
  for (SampleColumn& column : negative)
    for (int& value : column) value = 255 - value;
  const size_t width = std::min<size_t>(kWindowWidth, negative.size());
  int window_count = 0, stroke_window_count = 0;
  for (size_t offset = 0; width > 0 && offset + width <= negative.size();
       offset += kWindowWidth / 3) {
    ++window_count;
    stroke_window_count += MeasureStrokeContrast(std::span(negative).subspan(offset, width)) >
                           kMinNegativeContrast * page_contrast;
  }
  if (2 * stroke_window_count > window_count) return negative;
  return columns;
}

struct WordMeasurements {
  double stroke_contrast = 0;
  double mean_darkness = 0;  // Relative to the lightest sample.
  double max_edge = 0;
  bool has_soft_edges = false;
};

WordMeasurements MeasureWord(std::span<const SampleColumn> columns) {
  if (columns.empty()) return {};
  double sample_sum = 0;
  for (const SampleColumn& column : columns)
    sample_sum += std::reduce(column.begin(), column.end());
  // The border of a blurred area is sharp, so edges are measured without the ends of the word.
  const size_t margin = std::min<size_t>(columns.size() / 4, kWindowWidth / 3);
  const auto middle = columns.subspan(margin, columns.size() - 2 * margin);
  const auto [darkest, lightest] = FindGrayRange(middle);
  // A character can consist of horizontal strokes.
  const double max_edge = std::max(MeasureMaxEdge(middle, 2, 0), MeasureMaxEdge(middle, 0, 2));
  return {
      .stroke_contrast = static_cast<double>(MeasureWordContrast(columns)),
      .mean_darkness = lightest - sample_sum / static_cast<double>(columns.size() * kColumnHeight),
      .max_edge = max_edge,
      .has_soft_edges = MeasureMaxEdge(middle, 2, 0) < kMinEdgeShare * (lightest - darkest)};
}

// Returns the upper quartile of `field` among the `words` with strokes, or 0 if there is none.
double ComputeUpperQuartile(std::span<const WordMeasurements> words,
                            double WordMeasurements::* field) {
  std::vector<double> values;
  for (const WordMeasurements& word : words)
    if (word.stroke_contrast > 0) values.push_back(word.*field);
  std::ranges::sort(values);
  return values.empty() ? 0 : values[values.size() * 3 / 4];
}

}  // namespace

std::vector<WordAppearance> ClassifyWordPixels(Pix* page_image,
                                               std::span<const std::span<const PdfGlyph>> words) {
  std::vector<WordMeasurements> measurements(words.size());
  for (size_t index = 0; index < words.size(); ++index)
    measurements[index] = MeasureWord(SampleWord(page_image, words[index]));
  const double page_contrast =
      ComputeUpperQuartile(measurements, &WordMeasurements::stroke_contrast);
  const double page_darkness = ComputeUpperQuartile(measurements, &WordMeasurements::mean_darkness);
  const double page_edge = ComputeUpperQuartile(measurements, &WordMeasurements::max_edge);
  std::vector<WordAppearance> appearances(words.size());
  for (size_t index = 0; index < words.size(); ++index) {
    using enum WordAppearance;
    const WordMeasurements& word = measurements[index];
    std::vector<SampleColumn> columns = SampleWord(page_image, words[index]);
    // Handwriting is connected too, but has no more ink than print.
    const bool is_obscured = HasMosaic(columns, words[index][0].font_size) ||
                             (word.mean_darkness > kMinScribbleRelativeInk * page_darkness &&
                              HasScribble(words[index], NormalizePolarity(columns, page_contrast)));
    if (!is_obscured && word.stroke_contrast > 0 &&
        word.stroke_contrast >= kMinRelativeContrast * page_contrast &&
        word.mean_darkness >= kMinRelativeInk * page_darkness &&
        word.mean_darkness <= kMaxRelativeInk * page_darkness) {
      appearances[index] = kPrinted;
      continue;
    }
    columns = NormalizePolarity(std::move(columns), page_contrast);
    if ((word.has_soft_edges && word.max_edge < kMaxBlurredRelativeEdge * page_edge) ||
        HasGrayArea(columns, page_contrast)) {
      appearances[index] = kBlurred;
    } else {
      appearances[index] = is_obscured || HasPattern(columns) ? kPatterned : kUncertain;
    }
  }
  return appearances;
}

bool HasBlankEnds(Pix* page_image, std::span<const PdfGlyph> word) {
  constexpr int kMaxSpeckCount = 2;
  const std::vector<SampleColumn> columns = SampleWord(page_image, word);
  const auto [darkest, lightest] = FindGrayRange(columns);
  const auto is_ink = [&](int value) { return 2 * value < darkest + lightest; };
  return !columns.empty() && std::ranges::count_if(columns.front(), is_ink) <= kMaxSpeckCount &&
         std::ranges::count_if(columns.back(), is_ink) <= kMaxSpeckCount;
}

}  // namespace seqsplit
