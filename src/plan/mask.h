#pragma once

#include <algorithm>
#include <optional>

#include "plan/sequence_layout.h"

namespace seqsplit {

struct BlockLocation {
  int block_index = 0;  // -1 for the block that `begin` lies inside, which the list omits.
  int first_row = 0;
};

// How one KV head of a computation that starts at `begin` sees the positions before `begin`: as a
// list of attention blocks, newest first. From position 0 up there are the prefix rows, the segment
// means (packed 64 to a block) and the recent rows. The list for a later `begin` of the same slice
// only has more blocks at its front, so the order never depends on how a slice is divided. A
// head with a window has only recent rows: those of the halo and of its slice.
class HeadMask {
 public:
  // `head_index` is as in CompressionSettings::heads. `begin` is a task boundary.
  HeadMask(const ModelShape& shape, const Plan& plan, int head_index, int begin);

  int GetBlockCount() const;

  // Returns where the rows of the encoded block at `position` go, or nothing if the head sees those
  // positions through another span or not at all.
  std::optional<BlockLocation> LocateBlock(const BlockEncoding& encoding, int position) const;

 private:
  int GetRecentBlockCount() const {
    return (begin_ - std::max(rows_.means.end, rows_.first_position)) / kBlockTokenCount;
  }

  int begin_;
  HeadRows rows_;
};

}  // namespace seqsplit
