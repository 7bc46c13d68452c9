#include "documents/converter/pdf/pdf_paths.h"

#include <GfxState.h>

#include <cmath>
#include <optional>

#include "documents/converter/pdf/pdf_curves.h"

namespace seqsplit {
namespace {

constexpr double kMinOpaqueAlpha = 0.94;
constexpr double kMinSquareSide = 5, kMaxSquareSide = 20;
constexpr double kAlignmentTolerance = 0.5;
constexpr double kMaxCheckMarkSide = 45;
// Of a page. One with more is a plan or a chart.
constexpr size_t kMaxCurvePointCount = 20'000, kMaxShadedAreaCount = 5000;

// The geometry of a subpath.
struct Outline {
  std::vector<Rectangle> points;
  Rectangle box;
  std::vector<Rectangle> edges;  // The horizontal and vertical ones.
  int side_count = 0;            // Of the edges that are not a curve's tangent.
  int control_point_count = 0;
  bool is_rectilinear = true;
};

std::optional<GfxRGB> GetFillColor(GfxState* state) {
  if (state->getFillColorSpace()->getMode() == csPattern) return std::nullopt;
  GfxRGB color;
  state->getFillRGB(&color);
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

void RecordLines(GfxState* state, const GfxSubpath& subpath, const Outline& outline, bool is_filled,
                 PageLines& page_lines) {
  const Rectangle& box = outline.box;
  const auto [thickness, length] = std::minmax({box.GetWidth(), box.GetHeight()});
  const auto add_line = [&](const Rectangle& start, const Rectangle& end, bool is_diagonal) {
    const double opacity = is_filled ? state->getFillOpacity() : state->getStrokeOpacity();
    page_lines.lines.push_back(
        {start, end, is_filled ? thickness : state->getTransformedLineWidth(),
         /*glyph_count=*/0, opacity > kMinOpaqueAlpha && state->getBlendMode() == gfxBlendNormal,
         is_diagonal, is_filled ? 0 : thickness});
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
      page_lines.lines.back().path_breadth = wave_box->GetHeight();
      page_lines.lines.back().is_wave = page_lines.lines.back().can_be_signature = true;
    } else if (is_flat) {
      add_center_line(box);
      page_lines.lines.back().can_be_signature = thickness > kMaxRuleThickness;
    } else if (page_lines.curve_point_count < kMaxCurvePointCount) {
      page_lines.curve_point_count += points.size();
      add_center_line(box);
      page_lines.lines.back().curve_points = std::move(points);
    }
  }
}

void RecordSubpath(GfxState* state, const GfxSubpath& subpath, bool is_filled, PdfDrawing& drawing,
                   PageLines& page_lines) {
  const Outline outline = MeasureSubpath(state, subpath);
  const Rectangle& box = outline.box;
  const std::vector<Rectangle>& edges = outline.edges;
  const bool is_rectilinear = outline.is_rectilinear;
  if (!std::isfinite(box.GetWidth() + box.GetHeight())) return;
  const auto [thickness, length] = std::minmax({box.GetWidth(), box.GetHeight()});
  const std::optional<GfxRGB> color = GetFillColor(state);
  const PdfSmallPath::Shape shape = ClassifyShape(outline);
  if (is_filled && shape == PdfSmallPath::Shape::kOther)
    drawing.outline_segment_count += outline.control_point_count;
  const bool is_dark = color && std::min({color->r, color->g, color->b}) < gfxColorComp1 / 2;
  if (length <= (is_rectilinear ? kMaxSquareSide : kMaxCheckMarkSide) && thickness > 2 &&
      (!is_filled || is_dark)) {
    const bool is_mark = shape == PdfSmallPath::Shape::kOther;
    drawing.small_paths.push_back(
        {box, shape, is_filled, is_mark ? SampleOutline(outline) : std::vector<Rectangle>()});
    if (!is_filled && outline.control_point_count == 0 && outline.points.size() <= 3)
      drawing.small_paths.back().vertices = outline.points;
    if (!is_filled && !is_mark) return;
  }
  RecordLines(state, subpath, outline, is_filled, page_lines);
  if (!is_filled) {
    drawing.rules.insert(drawing.rules.end(), edges.begin(), edges.end());
  } else if (thickness <= kMaxRuleThickness && is_rectilinear && !edges.empty()) {
    drawing.rules.push_back(box);
  } else if (is_rectilinear && color && colToDbl(std::min({color->r, color->g, color->b})) < 0.94 &&
             drawing.shaded_areas.size() < kMaxShadedAreaCount) {
    drawing.shaded_areas.push_back(box);
  }
}

}  // namespace

Rectangle TransformPoint(GfxState* state, double x, double y) {
  state->transform(x, y, &x, &y);
  return Rectangle::MakePoint(x, y);
}

void RecordPath(GfxState* state, bool is_filled, PdfDrawing& drawing, PageLines& page_lines) {
  if ((is_filled ? state->getFillOpacity() : state->getStrokeOpacity()) < 0.01) return;
  const GfxPath& path = *state->getPath();
  for (int index = 0; index < path.getNumSubpaths(); ++index)
    RecordSubpath(state, *path.getSubpath(index), is_filled, drawing, page_lines);
  if (!is_filled || !CanBeLettering(state, path)) return;
  constexpr double kMinWhiteLevel = 0.98;
  const std::optional<GfxRGB> color = GetFillColor(state);
  PdfLettering& lettering = drawing.letterings.emplace_back();
  lettering.painted_area_count = drawing.painted_areas.size();
  lettering.is_white = color && colToDbl(std::min({color->r, color->g, color->b})) > kMinWhiteLevel;
  for (int index = 0; index < path.getNumSubpaths(); ++index) {
    const GfxSubpath& subpath = *path.getSubpath(index);
    lettering.polygons.push_back(FlattenOutline(MeasureSubpath(state, subpath), subpath));
  }
}

}  // namespace seqsplit
