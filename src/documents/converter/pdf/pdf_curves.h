#pragma once

#include <optional>
#include <span>
#include <vector>

#include "documents/converter/layout/page_content.h"

namespace seqsplit {

// Appends points along a cubic Bézier curve, whose start is the last of `points`.
void AppendBezierPoints(std::vector<Rectangle>& points, const Rectangle& first_control,
                        const Rectangle& second_control, const Rectangle& end);

// Returns the bounding box of `points` if they form a horizontal wave or zigzag: a path that never
// turns back, and has several periods of about one length and height. A signature has loops, and a
// graph is irregular.
std::optional<Rectangle> FindWaveBounds(std::span<const Rectangle> points);

}  // namespace seqsplit
