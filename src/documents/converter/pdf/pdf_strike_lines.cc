#include "documents/converter/pdf/pdf_strike_lines.h"

#include <unicode/uchar.h>

#include <cctype>
#include <cmath>
#include <complex>
#include <map>
#include <numbers>

namespace seqsplit {
namespace {

// Heights above the baseline.
constexpr double kMinStrikeHeightEm = 0.15, kMaxStrikeHeightEm = 0.52, kMaxBlankHeightEm = 0.22;
constexpr double kMaxStrikeThicknessEm = 0.55;
// A broader path leaves the height of the letters, as a signature, a graph or a frame does.
constexpr double kMaxStrikeBreadthEm = 0.5, kMaxWaveBreadthEm = 0.9;
constexpr size_t kMinCurveCrossingCount = 3;
// A single diagonal across fewer glyphs can be a graph across its labels.
constexpr size_t kMinCrossedOutGlyphCount = 40;
// A page with more is a plan or a chart.
constexpr size_t kMaxDiagonalCount = 200;

// The glyphs other than spaces, by the y of their centers.
struct GlyphIndex {
  std::multimap<double, PdfGlyph*> glyphs_by_y;
  double max_font_size = 0;

  // Returns the glyphs whose centers are within `margin_em` times their size of `box`.
  std::vector<PdfGlyph*> FindGlyphs(const Rectangle& box, double margin_em) const {
    std::vector<PdfGlyph*> glyphs;
    const auto end = glyphs_by_y.upper_bound(box.bottom + margin_em * max_font_size);
    for (auto entry = glyphs_by_y.lower_bound(box.top - margin_em * max_font_size); entry != end;
         ++entry) {
      const double margin = margin_em * entry->second->font_size;
      // The test of the origin avoids most calls of GetCenter.
      const double reach = margin + entry->second->advance + entry->second->font_size;
      if (entry->second->x < box.left - reach || entry->second->x > box.right + reach) continue;
      const Rectangle area{box.left - margin, box.top - margin, box.right + margin,
                           box.bottom + margin};
      if (area.ContainsCenter(entry->second->GetCenter())) glyphs.push_back(entry->second);
    }
    return glyphs;
  }
};

// Returns whether the page shows an edge where `line` passes within `distance` of `point`.
bool IsLineVisible(const PageRendering& rendering, const PdfLine& line, const Rectangle& point,
                   double distance) {
  const double radius = distance + line.thickness / 2 + 1;
  return !rendering.HasUniformColor(
      {point.left - radius, point.top - radius, point.left + radius, point.top + radius});
}

double GetLength(const PdfLine& line) {
  return std::hypot(line.end.left - line.start.left, line.end.top - line.start.top);
}

// Returns the distance of `point` along `line` from its start, and its signed distance from `line`.
std::pair<double, double> ProjectPoint(const PdfLine& line, const Rectangle& point) {
  const double length = GetLength(line);
  const double cosine = (line.end.left - line.start.left) / length;
  const double sine = (line.end.top - line.start.top) / length;
  const double x = point.left - line.start.left, y = point.top - line.start.top;
  return {x * cosine + y * sine, y * cosine - x * sine};
}

// Returns whether the space characters that precede `glyph`, an element of `glyphs`, extend to the
// start of `line`, as those of a struck blank do.
bool StartsAtSpace(const PdfLine& line, std::span<const PdfGlyph> glyphs, const PdfGlyph* glyph) {
  while (glyph != glyphs.data() && glyph[-1].text == U" ") {
    --glyph;
    const auto [position, distance] = ProjectPoint(line, glyph->GetCenter());
    if (std::abs(position) < glyph->advance && std::abs(distance) < glyph->font_size) return true;
  }
  return false;
}

// Returns whether the horizontal `line` runs through several cells of a table row: the crossed
// glyphs `first` and `last` have a vertical rule between them, and rules closely above and below.
bool CrossesTableRow(const PdfLine& line, std::span<const Rectangle> rules, const PdfGlyph& first,
                     const PdfGlyph& last) {
  constexpr double kMaxRuleDistanceEm = 2;
  const double y = line.start.top, font_size = first.font_size;
  const auto [left, right] = std::minmax(first.x, last.x);
  const auto has_horizontal_rule = [&](double direction) {
    return std::ranges::any_of(rules, [&](const Rectangle& rule) {
      const double distance_em = direction * (rule.GetCenterY() - y) / font_size;
      return rule.IsHorizontal() && rule.ContainsPoint(first.x, rule.top) && distance_em > 0.3 &&
             distance_em < kMaxRuleDistanceEm;
    });
  };
  return std::ranges::any_of(rules,
                             [&](const Rectangle& rule) {
                               return !rule.IsHorizontal() && rule.left > left &&
                                      rule.left < right && rule.ContainsPoint(rule.left, y);
                             }) &&
         has_horizontal_rule(-1) && has_horizontal_rule(1);
}

// Returns whether a gap of at least the font size lies between two of `crossings`.
bool HasSeveralPhrases(std::vector<std::pair<PdfGlyph*, double>> crossings) {
  std::ranges::sort(crossings, {}, [](const auto& crossing) { return crossing.first->x; });
  return std::ranges::adjacent_find(crossings, [](const auto& left, const auto& right) {
           return right.first->x - left.first->x - left.first->advance >= right.first->font_size;
         }) != crossings.end();
}

// Returns whether `left` and `right` are adjacent ASCII letters or digits. Other scripts can lack
// spaces between words.
bool AreInOneWord(const PdfGlyph& left, const PdfGlyph& right) {
  const auto is_alphanumeric = [](const PdfGlyph& glyph) {
    return glyph.text.size() == 1 && glyph.text[0] < 0x80 &&
           std::isalnum(static_cast<int>(glyph.text[0]));
  };
  return is_alphanumeric(left) && is_alphanumeric(right) &&
         std::hypot(right.x - left.x, right.y - left.y) < left.advance + 0.1 * left.font_size;
}

// Returns whether `glyphs` have no digit, and at least half of their words start with a capital.
bool CanBeName(std::span<const PdfGlyph> glyphs) {
  int capital_balance = 0;
  for (size_t index = 0; index < glyphs.size(); ++index) {
    const PdfGlyph &glyph = glyphs[index], &previous = glyphs[index > 0 ? index - 1 : 0];
    const auto code = static_cast<UChar32>(glyph.text[0]);
    if (u_isdigit(code)) return false;
    const double gap = std::hypot(glyph.x - previous.x, glyph.y - previous.y) - previous.advance;
    if (u_isalpha(code) && (index == 0 || previous.text == U" " || gap > 0.15 * glyph.font_size))
      capital_balance += u_islower(code) ? -1 : 1;
  }
  return capital_balance >= 0;
}

// A strike-through ends with its text. The line of a blank is longer, and is drawn before a value
// that was placed too low, or runs through only its bottom. A chart's line extends past both ends
// of a label, but is no annotation and crosses no table cells.
void ApplyParallelLine(PdfDrawing& drawing, const GlyphIndex& index, const PdfLine& line,
                       const PageRendering& rendering) {
  const double length = GetLength(line);
  std::vector<std::pair<PdfGlyph*, double>> crossings;  // With the height in em.
  double begin = length, end = 0;
  for (PdfGlyph* glyph : index.FindGlyphs(line.start.GetUnion(line.end), 0.25)) {
    const auto [position, base_distance] = ProjectPoint(line, glyph->GetCenter(0));
    const double em_distance = base_distance - ProjectPoint(line, glyph->GetCenter(1)).second;
    if (std::abs(em_distance) < 0.9 * glyph->font_size) continue;
    const double height_em = base_distance / em_distance;
    const bool is_above_glyph = line.glyph_count > glyph->draw_index;
    const bool is_marker =
        line.thickness > kMaxRuleThickness &&
        !(is_above_glyph &&
          (line.is_opaque || line.thickness <= kMaxStrikeThicknessEm * glyph->font_size));
    if (position < 0 || position > length || height_em < kMinStrikeHeightEm ||
        height_em > kMaxStrikeHeightEm || is_marker || (glyph->is_annotation && !is_above_glyph) ||
        !IsLineVisible(rendering, line, glyph->GetCenter(height_em), line.path_breadth / 2)) {
      continue;
    }
    crossings.emplace_back(glyph, height_em);
    begin = std::min(begin, position - glyph->advance / 2);
    end = std::max(end, position + glyph->advance / 2);
  }
  if (crossings.empty()) return;
  const bool is_padded = StartsAtSpace(line, drawing.glyphs, std::ranges::min(crossings).first);
  const PdfGlyph &first = *std::ranges::min(crossings).first,
                 &last = *std::ranges::max(crossings).first;
  const bool has_overhangs =
      !is_padded && std::min(begin, length - end) > first.font_size && end - begin < 0.7 * length;
  const bool can_be_chart_line =
      has_overhangs && !(line.is_annotation && !first.is_annotation) &&
      !(HasSeveralPhrases(crossings) && CrossesTableRow(line, drawing.rules, first, last));
  const bool can_be_signature = line.can_be_signature && CanBeName({&first, &last + 1});
  const bool splits_word =
      (&first != &drawing.glyphs.front() && AreInOneWord((&first)[-1], first)) ||
      (&last != &drawing.glyphs.back() && AreInOneWord(last, (&last)[1]));
  for (const auto& [glyph, height_em] : crossings) {
    const bool is_longer = length - (end - begin) > std::max(2 * glyph->font_size, 0.2 * length);
    const bool can_be_highlight = line.thickness > kMaxRuleThickness && !line.is_opaque;
    // A wave that is drawn before the text can be an ornament behind it, and one that ends inside
    // a word a signature or a postmark.
    const bool can_be_drawing =
        can_be_chart_line || can_be_signature ||
        (line.is_wave && (splits_word || line.glyph_count <= glyph->draw_index)) ||
        line.path_breadth >
            (line.is_wave ? kMaxWaveBreadthEm : kMaxStrikeBreadthEm) * glyph->font_size;
    if (can_be_highlight || can_be_drawing ||
        (is_longer && (line.glyph_count <= glyph->draw_index || height_em < kMaxBlankHeightEm))) {
      drawing.has_ambiguous_line = true;
    } else {
      glyph->is_deleted = true;
    }
  }
}

// Adds the rest of the line of text of `glyph`, which is an element of `glyphs`, to `line_glyphs`.
void CollectTextLine(std::span<PdfGlyph> glyphs, PdfGlyph* glyph,
                     std::set<PdfGlyph*>& line_glyphs) {
  for (const int step : {-1, 1}) {
    for (size_t index = glyph - glyphs.data(); index + step < glyphs.size(); index += step) {
      const PdfGlyph& current = glyphs[index];
      PdfGlyph& next = glyphs[index + step];
      if (std::hypot(next.x - current.x, next.y - current.y) > 2 * current.font_size ||
          std::abs(next.y - current.y) > 0.5 * current.font_size ||
          !line_glyphs.insert(&next).second) {
        break;
      }
    }
  }
}

// A cross deletes the text that fills its bounding box. A single diagonal does so only if it spans
// a paragraph, or stays within the height of one line of text and ends with it.
void ApplyDiagonal(PdfDrawing& drawing, const GlyphIndex& index, const PdfLine& line,
                   bool is_part_of_cross, const PageRendering& rendering) {
  const Rectangle box = line.start.GetUnion(line.end);
  const std::vector<PdfGlyph*> glyphs = index.FindGlyphs(box, 0.1);
  int crossed_count = 0;
  double text_area = 0;
  for (const PdfGlyph* glyph : glyphs) {
    const Rectangle center = glyph->GetCenter();
    crossed_count += std::abs(ProjectPoint(line, center).second) < 0.3 * glyph->font_size &&
                     IsLineVisible(rendering, line, center, 0.3 * glyph->font_size);
    text_area += glyph->advance * glyph->font_size;
  }
  if (crossed_count < 2) return;
  const double font_size = glyphs[0]->font_size;
  const bool has_several_lines =
      glyphs.back()->GetCenter().top - glyphs[0]->GetCenter().top > font_size;
  if (text_area < (is_part_of_cross && has_several_lines ? 0.1 : 0.25) * box.GetArea() ||
      (has_several_lines && crossed_count < 4)) {
    drawing.has_ambiguous_line |= crossed_count >= 8 || is_part_of_cross;
    return;
  }
  std::set<PdfGlyph*> struck_glyphs(glyphs.begin(), glyphs.end());
  for (PdfGlyph* glyph : glyphs) {
    if (has_several_lines) CollectTextLine(drawing.glyphs, glyph, struck_glyphs);
  }
  const size_t struck_count = std::ranges::count_if(
      struck_glyphs, [](const PdfGlyph* glyph) { return glyph->text != U" "; });
  const bool is_strike = has_several_lines ? glyphs.size() >= kMinCrossedOutGlyphCount &&
                                                 2 * glyphs.size() > struck_count
                                           : line.path_breadth <= kMaxStrikeBreadthEm * font_size &&
                                                 text_area > 0.7 * font_size * GetLength(line);
  if (!is_part_of_cross && !is_strike) {
    drawing.has_ambiguous_line = true;
    return;
  }
  for (PdfGlyph* glyph : struck_glyphs) glyph->is_deleted = true;
}

// Returns whether the curve `line` is drawn over several letters, as a scribble or a signature is.
bool CrossesGlyphs(const GlyphIndex& index, const PdfLine& line, const PageRendering& rendering) {
  std::set<const PdfGlyph*> glyphs;
  for (size_t point = 1; point < line.curve_points.size() && glyphs.size() < kMinCurveCrossingCount;
       ++point) {
    const PdfLine segment{line.curve_points[point - 1], line.curve_points[point]};
    if (GetLength(segment) == 0) continue;
    for (const PdfGlyph* glyph : index.FindGlyphs(segment.start.GetUnion(segment.end), 0.2)) {
      if (line.glyph_count > glyph->draw_index &&
          std::abs(ProjectPoint(segment, glyph->GetCenter()).second) < 0.2 * glyph->font_size &&
          IsLineVisible(rendering, line, glyph->GetCenter(), 0.2 * glyph->font_size))
        glyphs.insert(glyph);
    }
  }
  return glyphs.size() >= kMinCurveCrossingCount;
}

// Returns whether `box` encloses a few letters or digits of one line, and other text is near it.
// An "X" is the mark of a radio button.
bool EnclosesOption(const GlyphIndex& index, const Rectangle& box) {
  constexpr double kMaxHeightEm = 3.5, kMaxWidthEm = 20, kMaxNeighborDistanceEm = 6;
  if (box.GetHeight() > kMaxHeightEm * index.max_font_size) return false;
  const std::vector<PdfGlyph*> glyphs = index.FindGlyphs(box, 0);
  const auto is_option_text = [&](const PdfGlyph* glyph) {
    return u_isalnum(static_cast<UChar32>(glyph->text[0])) && glyph->text != U"x" &&
           glyph->text != U"X" && box.GetHeight() < kMaxHeightEm * glyph->font_size &&
           box.GetWidth() < kMaxWidthEm * glyph->font_size;
  };
  return std::ranges::any_of(glyphs, is_option_text) &&
         index.FindGlyphs(box, kMaxNeighborDistanceEm).size() > glyphs.size();
}

// Returns whether the curve of `points` is a loop around an option. A rounded frame leaves the
// ellipse of its bounding box at the corners.
bool CirclesOption(const GlyphIndex& index, std::span<const Rectangle> points) {
  constexpr double kMinRadius = 0.6, kMaxRadius = 1.2, kMinTurnCount = 0.8;
  Rectangle box = points[0];
  for (const Rectangle& point : points) box = box.GetUnion(point);
  if (box.GetArea() <= 0) return false;
  double angle_sum = 0;
  std::complex<double> previous;
  for (const Rectangle& point : points) {
    const std::complex offset(2 * (point.left - box.GetCenterX()) / box.GetWidth(),
                              2 * (point.top - box.GetCenterY()) / box.GetHeight());
    if (std::abs(offset) < kMinRadius || std::abs(offset) > kMaxRadius) return false;
    if (&point != points.data()) angle_sum += std::arg(offset / previous);
    previous = offset;
  }
  return std::abs(angle_sum) >= kMinTurnCount * 2 * std::numbers::pi && EnclosesOption(index, box);
}

}  // namespace

void MarkStruckGlyphs(PdfDrawing& drawing, std::span<const PdfLine> lines,
                      const PageRendering& rendering) {
  if (lines.empty() && drawing.small_paths.empty()) return;
  GlyphIndex index;
  for (PdfGlyph& glyph : drawing.glyphs) {
    if (glyph.text == U" ") continue;
    index.glyphs_by_y.emplace(glyph.GetCenter().top, &glyph);
    index.max_font_size = std::max(index.max_font_size, glyph.font_size);
  }
  drawing.has_circled_text =
      std::ranges::any_of(drawing.small_paths,
                          [&](const PdfSmallPath& path) {
                            return path.shape == PdfSmallPath::Shape::kRound && !path.is_filled &&
                                   EnclosesOption(index, path.box);
                          }) ||
      std::ranges::any_of(lines, [&](const PdfLine& line) {
        return !line.curve_points.empty() && CirclesOption(index, line.curve_points);
      });
  std::vector<size_t> diagonal_indexes;
  for (size_t line_index = 0; line_index < lines.size(); ++line_index) {
    if (!lines[line_index].curve_points.empty()) {
      drawing.has_ambiguous_line |= CrossesGlyphs(index, lines[line_index], rendering);
    } else if (lines[line_index].is_diagonal) {
      diagonal_indexes.push_back(line_index);
    } else if (GetLength(lines[line_index]) > 0) {
      ApplyParallelLine(drawing, index, lines[line_index], rendering);
    }
  }
  if (diagonal_indexes.size() > kMaxDiagonalCount) return;
  for (const size_t line_index : diagonal_indexes) {
    const PdfLine& line = lines[line_index];
    const Rectangle box = line.start.GetUnion(line.end);
    const bool is_part_of_cross = std::ranges::any_of(diagonal_indexes, [&](size_t other_index) {
      const PdfLine& other = lines[other_index];
      return ProjectPoint(line, other.start).second * ProjectPoint(line, other.end).second < 0 &&
             box.GetIntersection(other.start.GetUnion(other.end)).GetArea() > 0.6 * box.GetArea();
    });
    ApplyDiagonal(drawing, index, line, is_part_of_cross, rendering);
  }
}

}  // namespace seqsplit
