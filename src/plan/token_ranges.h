#pragma once

// Sets of positions in canonical form: ranges in ascending order that are not empty, and neither
// overlap nor touch.

#include <algorithm>
#include <limits>
#include <span>
#include <vector>

#include "plan/plan.h"

namespace seqsplit {

// The result has no positive length if the two are disjoint.
inline TokenRange IntersectRanges(TokenRange left, TokenRange right) {
  return {std::max(left.begin, right.begin), std::min(left.end, right.end)};
}

// Adds the positions of `range` that follow those of `ranges`.
inline void AppendPositions(TokenRange range, std::vector<TokenRange>& ranges) {
  if (range.begin >= range.end) return;
  if (ranges.empty() || ranges.back().end < range.begin) return ranges.push_back(range);
  ranges.back().end = std::max(ranges.back().end, range.end);
}

// Returns the positions of `ranges` that are in `bounds`. The result is always canonical.
inline std::vector<TokenRange> ClipRanges(std::span<const TokenRange> ranges, TokenRange bounds) {
  std::vector<TokenRange> clipped;
  for (const TokenRange range : ranges) AppendPositions(IntersectRanges(range, bounds), clipped);
  return clipped;
}

inline int CountPositionsWithin(std::span<const TokenRange> ranges, TokenRange bounds) {
  int count = 0;
  for (const TokenRange range : ranges) {
    count += std::max(IntersectRanges(range, bounds).GetLength(), 0);
  }
  return count;
}

// Returns the first position that is in only one of the sets, or the largest int if they are equal.
inline int FindFirstDifference(std::span<const TokenRange> left,
                               std::span<const TokenRange> right) {
  constexpr int kNoPosition = std::numeric_limits<int>::max();
  const auto [left_range, right_range] = std::ranges::mismatch(left, right);
  const int left_begin = left_range == left.end() ? kNoPosition : left_range->begin;
  const int right_begin = right_range == right.end() ? kNoPosition : right_range->begin;
  if (left_begin != right_begin || left_begin == kNoPosition)
    return std::min(left_begin, right_begin);
  return std::min(left_range->end, right_range->end);
}

}  // namespace seqsplit
