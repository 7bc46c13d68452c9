#include "plan/kept_ranges.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "plan/token_ranges.h"

namespace seqsplit {
namespace {

bool FollowsGap(std::span<const TokenRange> ranges, size_t index) {
  return index > 0 && ranges[index - 1].end != ranges[index].begin;
}

}  // namespace

std::vector<TokenId> ApplyKeptRanges(std::span<const TokenId> whole_tokens,
                                     std::span<const TokenRange> ranges,
                                     std::span<const TokenId> gap_tokens,
                                     const TokenInsertion& note) {
  std::vector<TokenId> tokens;
  bool has_note = false;
  for (size_t index = 0; index < ranges.size(); ++index) {
    const TokenRange range = ranges[index];
    if (FollowsGap(ranges, index)) {
      tokens.insert(tokens.end(), gap_tokens.begin(), gap_tokens.end());
    }
    tokens.insert(tokens.end(), whole_tokens.begin() + range.begin,
                  whole_tokens.begin() + range.end);
    if (!has_note && range.begin <= note.position && note.position < range.end) {
      tokens.insert(tokens.end() - (range.end - note.position), note.tokens.begin(),
                    note.tokens.end());
      has_note = true;
    }
  }
  return tokens;
}

std::vector<TokenRange> MapToKeptPositions(std::span<const TokenRange> whole_ranges,
                                           std::span<const TokenRange> ranges, int gap_token_count,
                                           const TokenInsertion& note) {
  if (whole_ranges.empty() || ranges.empty()) return {};
  constexpr TokenId kGapSource = -1;
  constexpr TokenId kNoteSource = -2;
  const int whole_count = std::ranges::max(ranges, {}, &TokenRange::end).end;
  std::vector<char> is_pending(whole_count);
  for (const TokenRange range : ClipRanges(whole_ranges, {0, whole_count})) {
    std::fill_n(is_pending.begin() + range.begin, range.GetLength(), 1);
  }
  std::vector<TokenId> sources(whole_count);
  std::iota(sources.begin(), sources.end(), 0);
  sources = ApplyKeptRanges(sources, ranges, std::vector<TokenId>(gap_token_count, kGapSource),
                            {note.position, std::vector<TokenId>(note.tokens.size(), kNoteSource)});
  const bool has_repetition = CountRangeTokens(ranges, 0) > CountCoveredTokens(ranges);
  std::vector<TokenRange> positions;
  for (int position = 0; position < std::ssize(sources); ++position) {
    const TokenId source = sources[position];
    if (source >= 0 ? std::exchange(is_pending[source], 0) != 0
                    : source == kGapSource && !has_repetition) {
      AppendPositions({position, position + 1}, positions);
    }
  }
  return positions;
}

int64_t CountRangeTokens(std::span<const TokenRange> ranges, int gap_token_count) {
  int64_t token_count = 0;
  for (size_t index = 0; index < ranges.size(); ++index) {
    token_count += ranges[index].GetLength() + (FollowsGap(ranges, index) ? gap_token_count : 0);
  }
  return token_count;
}

Status ValidateKeptRanges(std::span<const TokenRange> ranges, int whole_token_count,
                          int gap_token_count) {
  int64_t token_count = 0;
  for (const TokenRange range : ranges) {
    if (range.begin < 0 || range.end <= range.begin || range.end > whole_token_count) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "range [{}, {}) must be non-empty and inside the prompt of {} tokens",
                       range.begin, range.end, whole_token_count);
    }
    token_count += int64_t{range.GetLength()} + gap_token_count;
  }
  if (token_count <= kMaxPositionCount) return {};
  return MakeError(ErrorCode::kInvalidArgument, "the ranges total {} tokens; the limit is {}",
                   token_count, kMaxPositionCount);
}

int CountCoveredTokens(std::span<const TokenRange> ranges) {
  std::vector<TokenRange> sorted_ranges(ranges.begin(), ranges.end());
  std::ranges::sort(sorted_ranges);
  int token_count = 0;
  int covered_end = 0;
  for (const TokenRange range : sorted_ranges) {
    token_count += std::max(0, range.end - std::max(range.begin, covered_end));
    covered_end = std::max(covered_end, range.end);
  }
  return token_count;
}

}  // namespace seqsplit
