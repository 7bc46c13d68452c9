#pragma once

#include <compare>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/token_id.h"

namespace seqsplit {

// Boundaries of work inside a slice are multiples of this many tokens. So are slice boundaries,
// unless AllowsPartialBlocks.
inline constexpr int kBlockTokenCount = 64;
// Every boundary is a multiple of this many.
inline constexpr int kBoundaryTokenCount = 8;

// Returns the first position of the block that holds `position`.
constexpr int GetBlockBegin(int position) { return position - position % kBlockTokenCount; }

// The range of bits a value at which rows are sent. kCacheBitCount is lossless.
inline constexpr int kMinRowBitCount = 2;
inline constexpr int kCacheBitCount = 8;

// Identifies the arithmetic. Any change to an output bit raises it.
inline constexpr int kNumericsVersion = 2;

// The token positions [begin, end).
struct TokenRange {
  int begin = 0;
  int end = 0;

  int GetLength() const { return end - begin; }
  bool Contains(const TokenRange& other) const { return begin <= other.begin && other.end <= end; }
  auto operator<=>(const TokenRange&) const = default;
};

// How later slices see one (layer, KV head) pair.
struct HeadCompression {
  // 0: a summary head, which sends segment means. 2 to 7: a retrieval head, which sends every row
  // at this many bits a value. 8: every row at cache precision.
  int row_bit_count = 8;
  // Tokens per segment mean. Divides kBlockTokenCount.
  int segment_token_count = 16;
  // 0: a summary head's means are of consecutive rows, at cache precision. 2 to 7: as many means,
  // but of clusters of similar rows in a block, at this many bits a value. 0 in a retrieval head.
  int cluster_bit_count = 0;

  bool operator==(const HeadCompression&) const = default;
};

struct CompressionSettings {
  // Indexed by layer * kv_head_count + kv_head. Empty means that every head is lossless.
  std::vector<HeadCompression> heads;
  // Summary heads see these many rows at the start of the prompt and just before their slice. Both
  // are multiples of kBlockTokenCount. Heads with a window see only the halo.
  int prefix_token_count = 0;
  int halo_token_count = 0;
  // Bits a value of those rows.
  int window_bit_count = 8;
  // If not empty, every slice but the last sees earlier ones through these settings, in place of
  // `heads`. Both then have only summary heads, so that they share the prefix and the halo.
  std::vector<HeadCompression> coarse_heads;
  // The plan may have seven_bit_ranges. It is here because it is calibrated with the settings
  // above.
  bool has_seven_bit_documents = false;

  bool HasCoarseSummary() const { return !coarse_heads.empty(); }
  bool operator==(const CompressionSettings&) const = default;
};

// Returns whether any head has a cluster_bit_count.
bool HasClusters(std::span<const HeadCompression> heads);

// Returns whether a slice may begin inside a block, provided that it extends into the next one. No
// mean or halo then spans two slices.
bool AllowsPartialBlocks(const CompressionSettings& compression);

// Tokens that the model reads before the first occurrence of `position` of the whole prompt.
struct TokenInsertion {
  int position = 0;
  std::vector<TokenId> tokens;

  bool operator==(const TokenInsertion&) const = default;
};

// Everything that determines the numbers, apart from the tokens.
struct Plan {
  std::string model_hash;  // Hexadecimal.
  int numerics_version = kNumericsVersion;
  // Contiguous from position 0 to the end of the prompt. The answer extends the last one. Every
  // other one is at least as long as the prefix and as the halo.
  std::vector<TokenRange> slices;
  CompressionSettings compression;
  // If not empty, the slices cover the result of ApplyKeptRanges with these three.
  std::vector<TokenRange> kept_ranges;
  std::vector<TokenId> gap_tokens;
  TokenInsertion excerpt_note;
  // The positions whose linear layers have RowPrecision::kSevenBits, in the canonical form of
  // token_ranges.h. They are in the slices, and need compression.has_seven_bit_documents.
  std::vector<TokenRange> seven_bit_ranges;

  bool operator==(const Plan&) const = default;
};

// Returns the hash of the plan's canonical encoding, as 32 hexadecimal digits.
std::string ComputePlanId(const Plan& plan);

// Checks every constraint that the comments above state. Fails with kInvalidArgument.
Status ValidatePlan(const Plan& plan, int prompt_token_count, int total_kv_head_count);

// Returns the index of the slice that holds `position`; the last slice for answer positions.
int FindSliceIndex(const Plan& plan, int position);

bool HasSevenBits(const Plan& plan, int position);

// Returns the positions of a prompt at which a new plan may give a document 7 bits. The first block
// holds the attention sink, and the last position predicts the first token of the answer.
inline TokenRange GetSevenBitBounds(int prompt_token_count) {
  return {kBlockTokenCount, prompt_token_count - 1};
}

// Returns whether a task or a span can begin at `position`: the start of a block or of a slice.
bool IsTaskBoundary(const Plan& plan, int position);

}  // namespace seqsplit
