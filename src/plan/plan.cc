#include "plan/plan.h"

#include <algorithm>
#include <iterator>

#include "base/bytes.h"
#include "base/crypto.h"
#include "plan/token_ranges.h"

namespace seqsplit {
namespace {

constexpr size_t kPlanIdByteCount = 16;

bool IsRowBitCount(int bit_count) {
  return bit_count >= kMinRowBitCount && bit_count <= kCacheBitCount;
}

bool IsWholeBlockCount(int token_count) {
  return token_count >= 0 && token_count % kBlockTokenCount == 0;
}

bool HasOnlySummaryHeads(std::span<const HeadCompression> heads) {
  return !heads.empty() && std::ranges::none_of(heads, &HeadCompression::row_bit_count);
}

Status ValidateHeads(std::span<const HeadCompression> heads, int total_kv_head_count) {
  if (!heads.empty() && std::ssize(heads) != total_kv_head_count) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the plan has settings for {} KV heads, but the model has {}", heads.size(),
                     total_kv_head_count);
  }
  for (const HeadCompression& head : heads) {
    if (head.row_bit_count != 0 && !IsRowBitCount(head.row_bit_count)) {
      return MakeError(ErrorCode::kInvalidArgument, "row_bit_count is {}; expected 0 or {} to {}",
                       head.row_bit_count, kMinRowBitCount, kCacheBitCount);
    }
    if (head.cluster_bit_count != 0 &&
        (head.row_bit_count != 0 || head.cluster_bit_count < kMinRowBitCount ||
         head.cluster_bit_count >= kCacheBitCount)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "cluster_bit_count is {} and row_bit_count is {}; expected a "
                       "cluster_bit_count of 0, or of {} to {} with a row_bit_count of 0",
                       head.cluster_bit_count, head.row_bit_count, kMinRowBitCount,
                       kCacheBitCount - 1);
    }
    if (head.segment_token_count <= 0 || kBlockTokenCount % head.segment_token_count != 0) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "segment_token_count is {}; expected a divisor of {}",
                       head.segment_token_count, kBlockTokenCount);
    }
  }
  return {};
}

Status ValidateCompression(const CompressionSettings& compression, int total_kv_head_count) {
  SEQSPLIT_RETURN_IF_ERROR(ValidateHeads(compression.heads, total_kv_head_count));
  SEQSPLIT_RETURN_IF_ERROR(ValidateHeads(compression.coarse_heads, total_kv_head_count));
  if (compression.HasCoarseSummary() &&
      !(HasOnlySummaryHeads(compression.heads) && HasOnlySummaryHeads(compression.coarse_heads))) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a plan with coarse_heads needs a row_bit_count of 0 in every head");
  }
  if (!IsWholeBlockCount(compression.prefix_token_count) ||
      !IsWholeBlockCount(compression.halo_token_count)) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "prefix_token_count is {} and halo_token_count is {}; expected multiples of {}",
        compression.prefix_token_count, compression.halo_token_count, kBlockTokenCount);
  }
  if (!IsRowBitCount(compression.window_bit_count)) {
    return MakeError(ErrorCode::kInvalidArgument, "window_bit_count is {}; expected {} to {}",
                     compression.window_bit_count, kMinRowBitCount, kCacheBitCount);
  }
  return {};
}

Status ValidateSlices(const Plan& plan, int prompt_token_count) {
  if (plan.slices.empty()) return MakeError(ErrorCode::kInvalidArgument, "the plan has no slices");
  const int min_length =
      std::max(plan.compression.prefix_token_count, plan.compression.halo_token_count);
  int expected_begin = 0;
  for (const TokenRange& slice : plan.slices) {
    const bool has_valid_begin =
        IsWholeBlockCount(slice.begin) ||
        (slice.begin % kBoundaryTokenCount == 0 && slice.end > 0 &&
         GetBlockBegin(slice.end - 1) > slice.begin && AllowsPartialBlocks(plan.compression));
    if (slice.begin != expected_begin || slice.end <= slice.begin || !has_valid_begin) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "slice [{}, {}) must be non-empty and begin at position {}, on a multiple "
                       "of {}",
                       slice.begin, slice.end, expected_begin, kBlockTokenCount);
    }
    if (&slice != &plan.slices.back() && slice.GetLength() < min_length) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "slice [{}, {}) is shorter than the prefix or halo of {} tokens",
                       slice.begin, slice.end, min_length);
    }
    expected_begin = slice.end;
  }
  if (expected_begin != prompt_token_count) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the slices end at position {}, but the prompt has {} tokens", expected_begin,
                     prompt_token_count);
  }
  return {};
}

Status ValidateSevenBitRanges(const Plan& plan, int prompt_token_count) {
  if (!plan.seven_bit_ranges.empty() && !plan.compression.has_seven_bit_documents) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a plan with seven_bit_ranges needs seven_bit_documents in its compression");
  }
  if (ClipRanges(plan.seven_bit_ranges, {0, prompt_token_count}) != plan.seven_bit_ranges) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "seven_bit_ranges must be non-empty, ascending, non-adjacent and within the "
                     "prompt of {} tokens",
                     prompt_token_count);
  }
  return {};
}

}  // namespace

bool HasClusters(std::span<const HeadCompression> heads) {
  return std::ranges::any_of(heads, &HeadCompression::cluster_bit_count);
}

bool AllowsPartialBlocks(const CompressionSettings& compression) {
  return compression.halo_token_count == 0 &&
         std::ranges::count(compression.heads, 0, &HeadCompression::row_bit_count) == 0;
}

std::string ComputePlanId(const Plan& plan) {
  const CompressionSettings& compression = plan.compression;
  std::vector<int32_t> fields = {
      plan.numerics_version,
      compression.prefix_token_count,
      compression.halo_token_count,
      compression.window_bit_count,
      static_cast<int32_t>(plan.slices.size()),
      static_cast<int32_t>(compression.heads.size() + compression.coarse_heads.size())};
  for (const TokenRange& slice : plan.slices) fields.insert(fields.end(), {slice.begin, slice.end});
  for (const auto* heads : {&compression.heads, &compression.coarse_heads}) {
    const int is_coarse = heads == &compression.coarse_heads ? 1 : 0;
    for (const HeadCompression& head : *heads) {
      // These share a field, so that a plan with only row_bit_count keeps its stored ID.
      fields.push_back(head.row_bit_count | head.cluster_bit_count << 16 | is_coarse << 24);
      fields.push_back(head.segment_token_count);
    }
  }
  // A plan without these fields has the ID that release 0.1.0 gave it.
  if (!plan.kept_ranges.empty() || !plan.gap_tokens.empty()) {
    fields.insert(fields.end(), {static_cast<int32_t>(plan.kept_ranges.size()),
                                 static_cast<int32_t>(plan.gap_tokens.size())});
    for (const TokenRange& range : plan.kept_ranges) {
      fields.insert(fields.end(), {range.begin, range.end});
    }
    fields.insert(fields.end(), plan.gap_tokens.begin(), plan.gap_tokens.end());
  }
  // Likewise for release 0.2.4.
  if (const auto& [position, tokens] = plan.excerpt_note; !tokens.empty()) {
    fields.insert(fields.end(), {position, static_cast<int32_t>(tokens.size())});
    fields.insert(fields.end(), tokens.begin(), tokens.end());
  }
  if (compression.has_seven_bit_documents || !plan.seven_bit_ranges.empty()) {
    // The negative tag distinguishes these fields from the optional ones above.
    fields.insert(fields.end(), {-7, compression.has_seven_bit_documents ? 1 : 0,
                                 static_cast<int32_t>(plan.seven_bit_ranges.size())});
    for (const TokenRange& range : plan.seven_bit_ranges) {
      fields.insert(fields.end(), {range.begin, range.end});
    }
  }
  const std::string digest =
      Sha256().Update(ViewAsBytes(std::span(fields))).Update(plan.model_hash).Finish();
  return EncodeHex(digest.substr(0, kPlanIdByteCount));
}

Status ValidatePlan(const Plan& plan, int prompt_token_count, int total_kv_head_count) {
  SEQSPLIT_RETURN_IF_ERROR(ValidateCompression(plan.compression, total_kv_head_count));
  SEQSPLIT_RETURN_IF_ERROR(ValidateSlices(plan, prompt_token_count));
  return ValidateSevenBitRanges(plan, prompt_token_count);
}

int FindSliceIndex(const Plan& plan, int position) {
  const auto next_slice = std::ranges::upper_bound(plan.slices, position, {}, &TokenRange::begin);
  return static_cast<int>(next_slice - plan.slices.begin()) - 1;
}

bool HasSevenBits(const Plan& plan, int position) {
  const auto range =
      std::ranges::upper_bound(plan.seven_bit_ranges, position, {}, &TokenRange::end);
  return range != plan.seven_bit_ranges.end() && range->begin <= position;
}

bool IsTaskBoundary(const Plan& plan, int position) {
  return IsWholeBlockCount(position) ||
         std::ranges::binary_search(plan.slices, position, {}, &TokenRange::begin);
}

}  // namespace seqsplit
