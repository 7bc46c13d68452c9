#include "plan/context.h"

#include <gtest/gtest.h>

#include "plan/chunk_layout.h"

namespace seqsplit {
namespace {

using enum ContextKind;
using Spans = std::vector<ContextSpan>;

const Plan kPlan = {
    .slices = {{0, 256}, {256, 512}, {512, 700}},
    .compression = {
        .heads = {{0, 16}, {5, 16}}, .prefix_token_count = 128, .halo_token_count = 128}};
const ModelShape kShape = {.layer_count = 1, .kv_head_count = 2, .head_size = 64};

TEST(ContextTest, ListsRequiredSpans) {
  EXPECT_EQ(ListRequiredContext(kPlan, 0), Spans{});
  EXPECT_EQ(ListRequiredContext(kPlan, 64), (Spans{{kRows, {0, 64}}}));
  EXPECT_EQ(
      ListRequiredContext(kPlan, 768),
      (Spans{
          {kSummary, {0, 256}}, {kSummary, {256, 512}}, {kHalo, {384, 512}}, {kRows, {512, 768}}}));
}

TEST(ContextTest, ListsProducibleSpans) {
  EXPECT_EQ(ListProducibleContext(kPlan, {0, 128}),
            (Spans{{kSummary, {0, 128}}, {kRows, {0, 128}}}));
  EXPECT_EQ(ListProducibleContext(kPlan, {64, 192}),
            (Spans{{kSummary, {64, 192}}, {kHalo, {128, 192}}, {kRows, {64, 192}}}));
  EXPECT_EQ(ListProducibleContext(kPlan, {512, 700}), (Spans{{kRows, {512, 640}}}));
  EXPECT_EQ(ListProducibleContext(kPlan, {640, 700}), Spans{});
}

TEST(ChunkLayoutTest, CountsBytesByKindOfRow) {
  constexpr int kCacheBlockBytes = 2 * 64 * 68 + 4;
  constexpr int kMeanBlockBytes = 2 * 4 * 68 + 4;
  constexpr int kFiveBitBlockBytes = kMeanBlockBytes + 2 * 64 * 42;
  EXPECT_EQ(ComputeSpanSize({kShape, kPlan.compression}, {kSummary, {0, 256}}),
            (ChunkSize{.mean_bytes = 2 * kMeanBlockBytes,
                       .retrieval_bytes = kCacheBlockBytes + 3 * kFiveBitBlockBytes,
                       .prefix_bytes = 2 * kCacheBlockBytes}));
  EXPECT_EQ(ComputeSpanSize({kShape, kPlan.compression}, {kHalo, {64, 192}}),
            ChunkSize{.halo_bytes = kCacheBlockBytes});
  EXPECT_EQ(ComputeChunkSize({kShape, kPlan.compression}, {kRows, {256, 384}}, 0),
            ChunkSize{.slice_row_bytes = 4 * kCacheBlockBytes});
}

}  // namespace
}  // namespace seqsplit
