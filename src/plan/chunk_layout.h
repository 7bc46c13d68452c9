#pragma once

// The layout of a chunk: its blocks in ascending order, each of which holds its KV heads in
// ascending order. There is no header, so the chunks of adjacent spans concatenate into the chunk
// of their union, and a chunk can be cut at any block boundary. A chunk can be empty.

#include <cstdint>

#include "plan/context.h"
#include "plan/model_shape.h"
#include "plan/plan.h"

namespace seqsplit {

// What a chunk holds for one KV head of one block.
struct BlockEncoding {
  enum class Role : uint8_t { kAbsent, kMeans, kRetrievalRows, kPrefixRows, kHaloRows, kSliceRows };

  Role role = Role::kAbsent;
  // 0: segment means only. Below kCacheBitCount: the means, and each row's difference from its
  // mean.
  int row_bit_count = 0;
  int segment_token_count = kBlockTokenCount;
};

// `head_index` is layer * kv_head_count + kv_head. `position` is the block's first position.
BlockEncoding SelectBlockEncoding(const CompressionSettings& compression, ContextKind kind,
                                  int head_index, int position);

// Returns the size of the keys and the values of one KV head of one block, with their checksum.
int ComputeEncodedBlockSize(const BlockEncoding& encoding, int head_size);

struct ChunkSize {
  int64_t mean_bytes = 0;
  int64_t retrieval_bytes = 0;
  int64_t prefix_bytes = 0;
  int64_t halo_bytes = 0;
  int64_t slice_row_bytes = 0;  // Of kRows spans.

  int64_t GetTotalBytes() const {
    return mean_bytes + retrieval_bytes + prefix_bytes + halo_bytes + slice_row_bytes;
  }
  bool operator==(const ChunkSize&) const = default;
};

// Returns the exact size of one layer's chunk of `span`. The time does not depend on the span's
// length.
ChunkSize ComputeChunkSize(const ModelShape& shape, const CompressionSettings& compression,
                           const ContextSpan& span, int layer);

// Returns the sum of ComputeChunkSize over all layers.
ChunkSize ComputeSpanSize(const ModelShape& shape, const CompressionSettings& compression,
                          const ContextSpan& span);

}  // namespace seqsplit
