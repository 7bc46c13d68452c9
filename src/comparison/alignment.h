#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "comparison/document_words.h"
#include "comparison/sequence_diff.h"

namespace seqsplit {

enum class SegmentType : uint8_t {
  kUnchanged,
  kEdited,
  kRenumbered,
  kMoveSource,
  kMoveDestination
};

struct AlignedSegment {
  SegmentType type = SegmentType::kUnchanged;
  RangePair range;        // Both segments of a move have both of its ranges.
  size_t move_index = 0;  // Of a move's source or destination.
};

struct Alignment {
  // Without the move destinations, their old ranges tile the old words in order. Without the move
  // sources, their new ranges tile the new words.
  std::vector<AlignedSegment> segments;
  std::vector<std::vector<AlignedSegment>> move_segments;  // Tile each move, by its index.
  bool is_coarse = false;  // The diff's budget ran out, so edits can include unchanged words.
  // A PDF's text has no levels, so both versions need a nested bullet.
  bool compares_bullet_levels = false;
  // Otherwise, the first bullet of the new version that has another level in the old one.
  std::optional<size_t> uncompared_bullet_index;
  std::vector<size_t> uncertain_column_indexes;  // Of new words. See MayChangeHeadingColumn.
};

Alignment AlignWords(WordSpan old_words, WordSpan new_words);

}  // namespace seqsplit
