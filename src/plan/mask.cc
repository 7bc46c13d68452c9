#include "plan/mask.h"

#include <algorithm>

#include "base/integer_math.h"

namespace seqsplit {

HeadMask::HeadMask(const Plan& plan, int head_index, int begin) : begin_(begin) {
  const CompressionSettings& compression = plan.compression;
  if (compression.heads.empty() || compression.heads[head_index].row_bit_count != 0) return;
  const int slice_begin = plan.slices[FindSliceIndex(plan, begin)].begin;
  means_.begin = std::min(compression.prefix_token_count, slice_begin);
  means_.end = std::max(means_.begin, slice_begin - compression.halo_token_count);
  segment_token_count_ = compression.heads[head_index].segment_token_count;
}

int HeadMask::GetBlockCount() const {
  return GetRecentBlockCount() + DivideRoundingUp(GetMeanCount(), kBlockTokenCount) +
         means_.begin / kBlockTokenCount;
}

std::optional<int> HeadMask::FindPartialBlock() const {
  if (GetMeanCount() % kBlockTokenCount == 0) return std::nullopt;
  return GetRecentBlockCount();
}

std::optional<BlockLocation> HeadMask::LocateBlock(const BlockEncoding& encoding,
                                                   int position) const {
  if (encoding.role == BlockEncoding::Role::kAbsent) return std::nullopt;
  const int last_index = GetBlockCount() - 1;
  if (position < means_.begin) return BlockLocation{last_index - position / kBlockTokenCount};
  if (position < means_.end) {
    const int row = means_.begin + (position - means_.begin) / segment_token_count_;
    return BlockLocation{last_index - row / kBlockTokenCount, row % kBlockTokenCount};
  }
  // The halo replaces these means.
  if (encoding.role == BlockEncoding::Role::kMeans) return std::nullopt;
  return BlockLocation{(begin_ - position) / kBlockTokenCount - 1};
}

}  // namespace seqsplit
