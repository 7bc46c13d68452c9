#include "cluster/spans/span_identity.h"

#include <algorithm>
#include <span>

#include "base/bytes.h"
#include "base/crypto.h"
#include "plan/record.h"
#include "plan/token_ranges.h"

namespace seqsplit {
namespace {

std::string ComputeKey(std::string_view bytes) {
  return ComputeSha256(bytes).substr(0, kKeyByteCount);
}

size_t GetKeyOffset(int position) { return position / kBlockTokenCount * kKeyByteCount; }

// Returns the size of the keys of the blocks that `range` overlaps.
size_t CountKeyBytes(TokenRange range) {
  return GetKeyOffset(range.end - 1) + kKeyByteCount - GetKeyOffset(range.begin);
}

// The end of the span's own slice is left out, because no row depends on a later position. So are
// the kept ranges, because the block keys cover the tokens that they yield. Rows do depend on
// the kind of summary that their slice has seen. The 7-bit ranges are a field of the identity,
// because the start of a span can serve a plan that differs in later ones.
std::string ComputeLayoutKey(Plan plan, int position) {
  const bool is_coarse = FindSummaryKind(plan, position) == ContextKind::kCoarseSummary;
  plan.kept_ranges.clear();
  plan.gap_tokens.clear();
  plan.excerpt_note = {};
  plan.seven_bit_ranges.clear();
  plan.slices.resize(FindSliceIndex(plan, position) + 1);
  plan.slices.back().end = plan.slices.back().begin;
  return ComputeKey(ComputePlanId(plan) + (is_coarse ? "coarse" : ""));
}

void SetSevenBitRanges(std::span<const TokenRange> ranges, wire::SpanIdentity& identity) {
  *identity.mutable_seven_bit_ranges() =
      EncodeRanges(ClipRanges(ranges, {0, identity.range().end()}));
}

bool IsWellFormed(const wire::SpanIdentity& identity) {
  const TokenRange range = DecodeRange(identity.range());
  return identity.kind() >= 0 && identity.kind() < kContextKindCount && range.begin >= 0 &&
         range.begin < range.end && identity.block_keys().size() == CountKeyBytes(range);
}

}  // namespace

BlockKeyChain::BlockKeyChain(const wire::ResponseHeader& header)
    : BlockKeyChain(header, FindPrivateTag(header.context_tags())) {}

BlockKeyChain::BlockKeyChain(const wire::ResponseHeader& header,
                             const std::optional<PrivateTag>& private_tag)
    : previous_key_(
          ComputeKey(header.cache_scope().empty() ? header.principal() : header.cache_scope())) {
  std::span<const TokenId> tokens(header.prompt_tokens().data(), header.prompt_tokens().size());
  if (private_tag) {
    // The choice of passages depends on the question, so it is private too.
    const auto unchanged_end = std::ranges::mismatch(tokens, GetWholePromptTokens(header)).in1;
    const int shared_count = GetBlockBegin(std::clamp(
        private_tag->shared_token_count, 0, static_cast<int>(unchanged_end - tokens.begin())));
    for (const TokenId token : tokens.first(shared_count)) AppendToken(token);
    previous_key_ = ComputeKey(previous_key_ + private_tag->scope);
    tokens = tokens.subspan(shared_count);
  }
  for (const TokenId token : tokens) AppendToken(token);
}

BlockKeyChain::BlockKeyChain(const wire::JobAssignment& assignment)
    : previous_key_(assignment.last_block_key()), keys_(assignment.block_keys()) {
  if (previous_key_.empty()) {
    *this = BlockKeyChain(assignment.header(), /*private_tag=*/std::nullopt);
    return;
  }
  const auto& tokens = assignment.header().prompt_tokens();
  partial_block_.assign(tokens.begin() + GetBlockBegin(tokens.size()), tokens.end());
}

void BlockKeyChain::CopyToAssignment(wire::JobAssignment& assignment) const {
  assignment.set_block_keys(keys_);
  assignment.set_last_block_key(previous_key_);
}

void BlockKeyChain::DropLaterKeys(int position) {
  const size_t byte_count = std::max(GetKeyOffset(position + kBlockTokenCount - 1), kKeyByteCount);
  if (byte_count >= keys_.size()) return;
  keys_.resize(byte_count);
  previous_key_ = keys_.substr(byte_count - kKeyByteCount);
}

void BlockKeyChain::AppendToken(TokenId token) {
  partial_block_.push_back(token);
  if (partial_block_.size() < kBlockTokenCount) return;
  previous_key_ = ComputeKey(previous_key_.append(ViewAsBytes(std::span(partial_block_))));
  keys_ += previous_key_;
  partial_block_.clear();
}

wire::SpanIdentity IdentifySpan(const Plan& plan, std::string_view block_keys,
                                const ContextSpan& span) {
  wire::SpanIdentity identity;
  identity.set_kind(static_cast<int>(span.kind));
  *identity.mutable_range() = EncodeRange(span.range);
  identity.set_layout_key(ComputeLayoutKey(plan, span.range.begin));
  const size_t offset = std::min(GetKeyOffset(span.range.begin), block_keys.size());
  identity.set_block_keys(std::string(block_keys.substr(offset, CountKeyBytes(span.range))));
  SetSevenBitRanges(plan.seven_bit_ranges, identity);
  return identity;
}

ContextSpan DecodeSpan(const wire::SpanIdentity& identity) {
  return {static_cast<ContextKind>(identity.kind()), DecodeRange(identity.range())};
}

wire::SpanIdentity CutSpan(wire::SpanIdentity identity, int end) {
  if (end <= identity.range().begin() || end >= identity.range().end()) return identity;
  identity.mutable_range()->set_end(end);
  identity.mutable_block_keys()->resize(CountKeyBytes(DecodeRange(identity.range())));
  SetSevenBitRanges(DecodeRanges(identity.seven_bit_ranges()), identity);
  return identity;
}

std::string ComputeSpanName(const wire::SpanIdentity& identity) {
  return ComputeKey(identity.SerializeAsString());
}

int FindMatchingEnd(const wire::SpanIdentity& identity, std::string_view block_keys) {
  const int begin = identity.range().begin();
  if (!IsWellFormed(identity) || GetKeyOffset(begin) >= block_keys.size()) return begin;
  const std::string& own_keys = identity.block_keys();
  const auto mismatch = std::ranges::mismatch(own_keys, block_keys.substr(GetKeyOffset(begin))).in1;
  const auto block_count = static_cast<int>((mismatch - own_keys.begin()) / kKeyByteCount);
  return std::clamp(GetBlockBegin(begin) + block_count * kBlockTokenCount, begin,
                    identity.range().end());
}

int FindUsableEnd(const wire::SpanIdentity& identity, const Plan& plan,
                  std::string_view block_keys) {
  const TokenRange range = DecodeRange(identity.range());
  const int matching_end = std::min(
      FindMatchingEnd(identity, block_keys),
      FindFirstDifference(DecodeRanges(identity.seven_bit_ranges()), plan.seven_bit_ranges));
  const bool is_usable = matching_end > range.begin && !plan.slices.empty() &&
                         IsTaskBoundary(plan, range.begin) &&
                         FindSliceIndex(plan, range.begin) == FindSliceIndex(plan, range.end - 1) &&
                         identity.layout_key() == ComputeLayoutKey(plan, range.begin);
  if (!is_usable) return range.begin;
  // A part of a block is encoded as a unit, so it serves only a slice that ends where it does.
  return IsTaskBoundary(plan, matching_end) ? matching_end
                                            : std::max(GetBlockBegin(matching_end), range.begin);
}

}  // namespace seqsplit
