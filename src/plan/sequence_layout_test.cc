#include "plan/sequence_layout.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

TEST(SequenceLayoutTest, MapsPositionsToRowsByLayerAndHead) {
  const ModelShape shape = {.layer_count = 2, .kv_head_count = 2};
  const CompressionSettings compression = {.heads = {{8, 16}, {5, 16}, {0, 16}, {8, 16}},
                                           .prefix_token_count = 64,
                                           .halo_token_count = 128};
  const SequenceLayout layout(shape, compression);
  const int summary_head = shape.GetHeadIndex(1, 0);
  // 64 prefix rows, 20 means, 128 halo rows, and then the slice.
  const HeadRows rows = layout.GetAttendedRows(summary_head, 512);
  for (const auto& [position, row] :
       {std::pair{63, 63}, {79, 64}, {80, 65}, {383, 83}, {384, 84}, {512, 212}}) {
    EXPECT_EQ(rows.FindRowIndex(position), row);
    EXPECT_EQ(layout.GetAttendedRows(shape.GetHeadIndex(0, 1), 512).FindRowIndex(position),
              position);
  }
  EXPECT_EQ(layout.GetAttendedRows(summary_head, 128).GetMeanCount(), 0);
  EXPECT_EQ(layout.SelectBlockEncoding(ContextKind::kSummary, summary_head, 0).GetRowCount(), 64);
  EXPECT_EQ(layout.SelectBlockEncoding(ContextKind::kSummary, summary_head, 64).GetRowCount(), 4);
  EXPECT_EQ(layout.SelectBlockEncoding(ContextKind::kHalo, 0, 448).GetRowCount(), 0);
}

}  // namespace
}  // namespace seqsplit
