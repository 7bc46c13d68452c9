#include "engine/prompt_lookup.h"

#include <algorithm>
#include <bit>

namespace seqsplit {
namespace {

constexpr int kMaxMatchLength = 16;
// Only the latest matches of one length are counted.
constexpr size_t kMaxMatchCount = 32;
// By length class; see journal/prompt-lookup.md.
constexpr std::array kPriorHitRates = {0.25, 0.5, 0.7, 0.85, 0.95};
constexpr double kPriorTrialCount = 4;
constexpr double kOutcomeDecay = 0.97;

// Of the longest matches, it takes the latest with the most frequent next token.
std::optional<LookupMatch> FindLongestMatch(std::span<const TokenId> tokens) {
  int max_length = 0;
  std::vector<TokenId> next_tokens;  // The latest first.
  for (int end = static_cast<int>(tokens.size()) - 1; end > 0; --end) {
    if (tokens[end - 1] != tokens.back()) continue;
    int length = 1;
    while (length < std::min(end, kMaxMatchLength) &&
           tokens[end - 1 - length] == tokens[tokens.size() - 1 - length]) {
      ++length;
    }
    if (length < max_length) continue;
    if (length > max_length) next_tokens.clear();
    max_length = length;
    if (next_tokens.size() < kMaxMatchCount) {
      next_tokens.push_back(tokens[end]);
    } else if (length == kMaxMatchLength) {
      break;
    }
  }
  if (next_tokens.empty()) return std::nullopt;
  const auto count_matches = [&](TokenId token) { return std::ranges::count(next_tokens, token); };
  return LookupMatch{*std::ranges::max_element(next_tokens, {}, count_matches),
                     static_cast<int>(std::bit_width(static_cast<unsigned>(max_length))) - 1};
}

}  // namespace

void PromptLookup::AppendToken(TokenId token_id) {
  if (const std::optional<LookupMatch> match = FindLongestMatch(tokens_)) {
    Outcomes& outcomes = outcomes_[match->length_class];
    outcomes = {kOutcomeDecay * outcomes.hit_count + (match->token_id == token_id ? 1 : 0),
                kOutcomeDecay * outcomes.trial_count + 1};
  }
  tokens_.push_back(token_id);
}

std::optional<LookupMatch> PromptLookup::PredictToken(std::span<const TokenId> continuation) {
  tokens_.insert(tokens_.end(), continuation.begin(), continuation.end());
  std::optional<LookupMatch> match = FindLongestMatch(tokens_);
  tokens_.resize(tokens_.size() - continuation.size());
  if (!match) return std::nullopt;
  const Outcomes& outcomes = outcomes_[match->length_class];
  match->hit_rate = (outcomes.hit_count + kPriorTrialCount * kPriorHitRates[match->length_class]) /
                    (outcomes.trial_count + kPriorTrialCount);
  return match;
}

}  // namespace seqsplit
