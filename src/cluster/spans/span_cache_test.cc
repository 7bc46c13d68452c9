#include "cluster/spans/span_cache.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include "cluster/session_test_support.h"

namespace seqsplit {
namespace {

using SpanCacheTest = SessionTest;

TEST_F(SpanCacheTest, CountsTheIndexOfSpansAndFilesTowardsItsLimit) {
  constexpr int kSpanCount = 300;
  SpanCache cache(context_);
  int64_t chunk_bytes = 0;
  const auto start_bytes = static_cast<double>(mallinfo2().uordblks);
  for (int index = 0; index < kSpanCount; ++index) {
    const wire::ResponseHeader header = MakeHeader(4096, 4032, std::to_string(index));
    const wire::SpanIdentity identity =
        IdentifyHeaderSpan(header, {ContextKind::kSummary, {0, 4032}});
    const SpanPin span = cache.PinSpan(identity, BuildSpanOrigin(header, identity.block_keys()));
    for (int layer = 0; layer < context_.GetModel().layer_count; ++layer)
      cache.AppendChunk(span->name, layer, ShareBytes("x"), /*checksum=*/0);
    chunk_bytes += span->complete_byte_count;
  }
  // The chunks have one byte, so the heap has grown by the index alone. A sanitizer reports 0.
  const double heap_bytes = static_cast<double>(mallinfo2().uordblks) - start_bytes;
  const int64_t index_bytes = cache.CountBytes() - chunk_bytes;
  EXPECT_GT(index_bytes, 0.8 * heap_bytes);
  EXPECT_LT(index_bytes, kSpanCount * 20'000);

  wire::SpanFileMetadata file;
  file.mutable_identity()->set_block_keys(std::string(3000, 'k'));
  cache.ListFile("file", file);
  EXPECT_GT(cache.CountBytes(), chunk_bytes + index_bytes + 6000);
  cache.EvictSpans(chunk_bytes + index_bytes);
  EXPECT_LE(cache.CountBytes(), chunk_bytes + index_bytes);
  cache.UnlistFile("file");
  cache.EvictSpans(/*limit_bytes=*/0);
  EXPECT_EQ(cache.CountBytes(), 0);
}

TEST_F(SpanCacheTest, ErasesAnOwnerWithoutVisitingTheSpansOfOthers) {
  constexpr int kBlockCount = 50;
  constexpr int kResponseCount = 20;
  SpanCache cache(context_);
  for (int index = 0; index < kResponseCount; ++index) {
    const wire::ResponseHeader header = MakeHeader(4096, 4096, std::to_string(10 + index));
    for (int begin = 0; begin < kBlockCount * kBlockTokenCount; begin += kBlockTokenCount) {
      const wire::SpanIdentity identity =
          IdentifyHeaderSpan(header, {ContextKind::kRows, {begin, begin + kBlockTokenCount}});
      const SpanPin span = cache.PinSpan(identity, BuildSpanOrigin(header, identity.block_keys()));
      for (int layer = 0; layer < context_.GetModel().layer_count; ++layer)
        cache.AppendChunk(span->name, layer, ShareBytes("x"), /*checksum=*/0);
    }
  }
  const int64_t response_bytes = cache.CountBytes() / kResponseCount;
  int visit_count = 0;
  cache.EraseOwners([&](const wire::SpanOwner& owner) {
    ++visit_count;
    return owner.principal() == "17";
  });
  EXPECT_LE(visit_count, kResponseCount + kBlockCount);
  EXPECT_EQ(cache.CountBytes(), (kResponseCount - 1) * response_bytes);
}

}  // namespace
}  // namespace seqsplit
