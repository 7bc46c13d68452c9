#include "engine/prompt_lookup.h"

#include <algorithm>
#include <bit>
#include <unordered_map>

namespace seqsplit {
namespace {

// By length class; see journal/prompt-lookup.md.
constexpr std::array kPriorHitRates = {0.25, 0.5, 0.7, 0.85, 0.95};
constexpr double kPriorTrialCount = 4;
constexpr double kOutcomeDecay = 0.97;

int GetLengthClass(int match_length) {
  return std::bit_width(static_cast<unsigned>(match_length)) - 1;
}

}  // namespace

PromptLookup::PromptLookup(std::span<const TokenId> tokens)
    : tokens_(tokens.begin(), tokens.end() - std::min<int>(kMaxMatchLength, std::ssize(tokens))),
      match_lengths_(tokens_.size()) {
  for (const TokenId token_id : tokens.subspan(tokens_.size())) ExtendMatches(token_id);
}

void PromptLookup::AppendToken(TokenId token_id) {
  if (match_length_ > 0) {
    Outcomes& outcomes = outcomes_[GetLengthClass(match_length_)];
    outcomes = {kOutcomeDecay * outcomes.hit_count + (tokens_[match_end_] == token_id ? 1 : 0),
                kOutcomeDecay * outcomes.trial_count + 1};
  }
  ExtendMatches(token_id);
}

void PromptLookup::ExtendMatches(TokenId token_id) {
  std::vector<uint8_t> lengths(tokens_.size() + 1);
  std::ranges::transform(
      tokens_, match_lengths_, lengths.begin() + 1, [token_id](TokenId earlier_id, int length) {
        return earlier_id == token_id ? std::min(kMaxMatchLength, length + 1) : 0;
      });
  match_lengths_.swap(lengths);
  tokens_.push_back(token_id);
  match_length_ = std::ranges::max(match_lengths_);
  if (match_length_ == 0) return;

  // Of the longest matches, it takes the latest with the most frequent next token.
  std::unordered_map<TokenId, int> counts;
  for (int index = 0, max_count = 0; index < std::ssize(tokens_); ++index) {
    if (match_lengths_[index] != match_length_) continue;
    const int count = ++counts[tokens_[index]];
    if (count < max_count) continue;
    max_count = count;
    match_end_ = index;
  }
}

double PromptLookup::EstimateHitRate(int match_length) const {
  const int length_class = GetLengthClass(std::min(kMaxMatchLength, match_length));
  const Outcomes& outcomes = outcomes_[length_class];
  return (outcomes.hit_count + kPriorTrialCount * kPriorHitRates[length_class]) /
         (outcomes.trial_count + kPriorTrialCount);
}

std::vector<ProposedToken> PromptLookup::ProposeTokens(int max_count) const {
  std::vector<ProposedToken> proposal;
  const int period = std::ssize(tokens_) - match_end_;
  double probability = 1;
  for (int offset = 0; match_length_ > 0 && offset < max_count; ++offset) {
    probability *= EstimateHitRate(match_length_ + offset);
    proposal.push_back({tokens_[match_end_ + offset % period], probability});
  }
  return proposal;
}

}  // namespace seqsplit
