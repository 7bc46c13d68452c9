#include "plan/chunk_layout.h"

#include <algorithm>
#include <limits>

namespace seqsplit {
namespace {

using Role = BlockEncoding::Role;

void AddBytes(ChunkSize& size, Role role, int64_t byte_count) {
  switch (role) {
    case Role::kAbsent:
      break;
    case Role::kMeans:
      size.mean_bytes += byte_count;
      break;
    case Role::kRetrievalRows:
      size.retrieval_bytes += byte_count;
      break;
    case Role::kPrefixRows:
      size.prefix_bytes += byte_count;
      break;
    case Role::kHaloRows:
      size.halo_bytes += byte_count;
      break;
    case Role::kSliceRows:
      size.slice_row_bytes += byte_count;
      break;
  }
}

// Returns the size of the heads with indices in [head_begin, head_end).
ChunkSize ComputeHeadsSize(const ModelShape& shape, const CompressionSettings& compression,
                           const ContextSpan& span, int head_begin, int head_end) {
  ChunkSize size;
  int begin = span.range.begin;
  // A head's encoding changes only after the first block and after the prefix.
  for (const int boundary :
       {kBlockTokenCount, compression.prefix_token_count, std::numeric_limits<int>::max()}) {
    const int end = std::min(boundary, span.range.end);
    if (end <= begin) continue;
    const int64_t block_count = (end - begin) / kBlockTokenCount;
    for (int head_index = head_begin; head_index < head_end; ++head_index) {
      const BlockEncoding encoding = SelectBlockEncoding(compression, span.kind, head_index, begin);
      AddBytes(size, encoding.role,
               block_count * ComputeEncodedBlockSize(encoding, shape.head_size));
    }
    begin = end;
  }
  return size;
}

}  // namespace

BlockEncoding SelectBlockEncoding(const CompressionSettings& compression, ContextKind kind,
                                  int head_index, int position) {
  if (kind == ContextKind::kRows) return {Role::kSliceRows, kCacheBitCount};
  const HeadCompression head =
      compression.heads.empty() ? HeadCompression{} : compression.heads[head_index];
  // The first block holds the attention sink, which every query attends to with a large weight.
  const auto encode_rows = [&](Role role, int bit_count) {
    return BlockEncoding{role, position == 0 ? kCacheBitCount : bit_count,
                         head.segment_token_count};
  };
  const bool is_retrieval_head = head.row_bit_count != 0;
  const bool is_in_prefix = position < compression.prefix_token_count;
  if (kind == ContextKind::kHalo) {
    if (is_retrieval_head || is_in_prefix) return {};
    return encode_rows(Role::kHaloRows, compression.window_bit_count);
  }
  if (is_retrieval_head) return encode_rows(Role::kRetrievalRows, head.row_bit_count);
  if (is_in_prefix) return encode_rows(Role::kPrefixRows, compression.window_bit_count);
  return {Role::kMeans, 0, head.segment_token_count};
}

int ComputeEncodedBlockSize(const BlockEncoding& encoding, int head_size) {
  if (encoding.role == Role::kAbsent) return 0;
  // A cache row or a mean is int8 values and a float scale. A difference has a 16-bit scale.
  const int cache_row_bytes = head_size + 4;
  const int difference_bytes = head_size * encoding.row_bit_count / 8 + 2;
  constexpr int kChecksumBytes = 4;
  if (encoding.row_bit_count == kCacheBitCount) {
    return 2 * kBlockTokenCount * cache_row_bytes + kChecksumBytes;
  }
  const int mean_bytes = kBlockTokenCount / encoding.segment_token_count * cache_row_bytes;
  if (encoding.role == Role::kMeans) return 2 * mean_bytes + kChecksumBytes;
  return 2 * (mean_bytes + kBlockTokenCount * difference_bytes) + kChecksumBytes;
}

ChunkSize ComputeChunkSize(const ModelShape& shape, const CompressionSettings& compression,
                           const ContextSpan& span, int layer) {
  return ComputeHeadsSize(shape, compression, span, layer * shape.kv_head_count,
                          (layer + 1) * shape.kv_head_count);
}

ChunkSize ComputeSpanSize(const ModelShape& shape, const CompressionSettings& compression,
                          const ContextSpan& span) {
  return ComputeHeadsSize(shape, compression, span, 0, shape.layer_count * shape.kv_head_count);
}

}  // namespace seqsplit
