#include "documents/converter/pdf/pdf_curves.h"

#include <cmath>

namespace seqsplit {

void AppendBezierPoints(std::vector<Rectangle>& points, const Rectangle& first_control,
                        const Rectangle& second_control, const Rectangle& end) {
  constexpr int kPointCount = 8;
  const Rectangle start = points.back();
  for (int index = 1; index <= kPointCount; ++index) {
    const double share = static_cast<double>(index) / kPointCount, rest = 1 - share;
    const auto interpolate = [&](double Rectangle::* coordinate) {
      return rest * rest * (rest * start.*coordinate + 3 * share * first_control.*coordinate) +
             share * share * (3 * rest * second_control.*coordinate + share * end.*coordinate);
    };
    points.push_back(
        Rectangle::MakePoint(interpolate(&Rectangle::left), interpolate(&Rectangle::top)));
  }
}

std::optional<Rectangle> FindWaveBounds(std::span<const Rectangle> points) {
  constexpr size_t kMinSwingCount = 6;
  constexpr double kMaxPeriodRatio = 2, kMaxPeriodToHeightRatio = 6;
  Rectangle box = points[0];
  for (const Rectangle& point : points) box = box.GetUnion(point);
  double travel = 0;
  std::vector<double>
      swing_positions;  // Where the path reaches its top or bottom quarter from the other.
  int side = 0;
  for (size_t index = 1; index < points.size(); ++index) {
    travel += std::abs(points[index].left - points[index - 1].left);
    const double offset = points[index].top - box.GetCenterY();
    if (std::abs(offset) < box.GetHeight() / 4 || (offset > 0 ? 1 : -1) == side) continue;
    if (side != 0) swing_positions.push_back(points[index].left);
    side = offset > 0 ? 1 : -1;
  }
  if (swing_positions.size() < kMinSwingCount || travel > 1.05 * box.GetWidth())
    return std::nullopt;
  double min_period = HUGE_VAL, max_period = 0;
  for (size_t index = 2; index < swing_positions.size(); ++index) {
    const double period = std::abs(swing_positions[index] - swing_positions[index - 2]);
    min_period = std::min(min_period, period);
    max_period = std::max(max_period, period);
  }
  const double wave_width = std::abs(swing_positions.back() - swing_positions.front());
  const bool is_regular = max_period <= kMaxPeriodRatio * min_period &&
                          max_period <= kMaxPeriodToHeightRatio * box.GetHeight() &&
                          wave_width + 2 * max_period >= box.GetWidth();
  return is_regular ? std::optional(box) : std::nullopt;
}

}  // namespace seqsplit
