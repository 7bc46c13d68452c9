#pragma once

// A plan can read ranges of its prompt: selected passages, or everything with passages repeated.
// The resulting tokens are an ordinary prompt, with positions from 0.

#include <span>
#include <vector>

#include "base/error.h"
#include "base/token_id.h"
#include "plan/plan.h"

namespace seqsplit {

// Returns the tokens of `ranges` in order, with `gap_tokens` between two that are not adjacent, and
// with `note` if a range has its position. The ranges must pass ValidateKeptRanges.
std::vector<TokenId> ApplyKeptRanges(std::span<const TokenId> whole_tokens,
                                     std::span<const TokenRange> ranges,
                                     std::span<const TokenId> gap_tokens,
                                     const TokenInsertion& note = {});

// Returns the positions in the result of ApplyKeptRanges that come from `whole_ranges`, which are
// canonical, or from a gap. It omits the later occurrences of a position, and then also the gaps:
// repeated passages are those that a question is about, so no plan may lower their precision.
std::vector<TokenRange> MapToKeptPositions(std::span<const TokenRange> whole_ranges,
                                           std::span<const TokenRange> ranges, int gap_token_count,
                                           const TokenInsertion& note);

// Returns the size of the result of ApplyKeptRanges without a note.
int64_t CountRangeTokens(std::span<const TokenRange> ranges, int gap_token_count);

// Fails with kInvalidArgument if a range is empty or outside the prompt, or if the ranges total
// more than kMaxPositionCount tokens with their gaps.
Status ValidateKeptRanges(std::span<const TokenRange> ranges, int whole_token_count,
                          int gap_token_count);

// Returns the number of positions that are in at least one range.
int CountCoveredTokens(std::span<const TokenRange> ranges);

inline constexpr int kMaxPositionCount = 1 << 24;

}  // namespace seqsplit
