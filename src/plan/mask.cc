#include "plan/mask.h"

#include "base/integer_math.h"

namespace seqsplit {

HeadMask::HeadMask(const ModelShape& shape, const Plan& plan, int head_index, int begin)
    : begin_(GetBlockBegin(begin)),
      rows_(SequenceLayout(shape, plan.compression)
                .GetAttendedRows(FindSummaryKind(plan, begin), head_index,
                                 plan.slices[FindSliceIndex(plan, begin)].begin)) {}

int HeadMask::GetBlockCount() const {
  return GetRecentBlockCount() + DivideRoundingUp(rows_.GetMeanCount(), kBlockTokenCount) +
         rows_.means.begin / kBlockTokenCount;
}

std::optional<BlockLocation> HeadMask::LocateBlock(const BlockEncoding& encoding,
                                                   int position) const {
  if (encoding.role == BlockEncoding::Role::kAbsent || position < rows_.first_position)
    return std::nullopt;
  const int last_index = GetBlockCount() - 1;
  if (position < rows_.means.begin) return BlockLocation{last_index - position / kBlockTokenCount};
  if (position < rows_.means.end) {
    const int row = rows_.FindRowIndex(position);
    return BlockLocation{last_index - row / kBlockTokenCount, row % kBlockTokenCount};
  }
  // The halo replaces these means.
  if (encoding.role == BlockEncoding::Role::kMeans) return std::nullopt;
  return BlockLocation{(begin_ - GetBlockBegin(position)) / kBlockTokenCount - 1,
                       position % kBlockTokenCount};
}

}  // namespace seqsplit
