#include "engine/candidate_ranker.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <ranges>

namespace seqsplit {
namespace {

constexpr int kDraftCandidateCount = 6;
constexpr int kHitRankCount = 2;
constexpr double kMinLogProbability = -12;
// It gives every feature a similar range, and so a similar learning rate.
constexpr double kLogProbabilityScale = 0.25;

// The initial weights at temperature 0 and at kFittedTemperature. A lookup match says more if the
// draft model has read only a part of the sequence.
using InitialWeights = std::array<CandidateRanker::FeatureVector, 2>;
constexpr InitialWeights kPartialContextWeights = {
    {{-1, 0.7, 3.8, 0, 1, 2, 2.4, 3.5, 3.8}, {-1.1, 0.8, 2.6, 0.8, 0, 1.9, 2.8, 2.9, 3.5}}};
constexpr InitialWeights kWholeContextWeights = {
    {{1.5, 1.9, 2.2, 0, 0.1, 0.3, 0.3, 0.6, 1.2}, {-0.1, 1.5, 1.9, 0.9, 0, 0.9, 1, 1, 1.5}}};
constexpr double kFittedTemperature = 0.7;
constexpr double kLearningRate = 0.03;

constexpr double kPriorHitRate = 0.88;
constexpr double kPriorTrialCount = 2;
constexpr double kOutcomeDecay = 0.995;

}  // namespace

CandidateRanker::CandidateRanker(const SamplingRequest& sampling) : sampling_(sampling) {
  sampling_.excluded_tokens = {};
}

void CandidateRanker::ResetWeights(bool has_whole_context) {
  const auto& [greedy, sampled] = has_whole_context ? kWholeContextWeights : kPartialContextWeights;
  const double sampled_share = std::clamp(sampling_.temperature / kFittedTemperature, 0.0, 1.0);
  for (int feature = 0; feature < kFeatureCount; ++feature)
    weights_[feature] = std::lerp(greedy[feature], sampled[feature], sampled_share);
}

std::vector<CandidateRanker::Candidate> CandidateRanker::RankCandidates(
    std::span<const float> draft_logits, const std::optional<LookupMatch>& match,
    int position) const {
  std::vector<TokenId> tokens = FindTopTokens(draft_logits, kDraftCandidateCount);
  // SampleToken accumulates probabilities in this order.
  std::ranges::sort(tokens);
  std::vector<float> top_logits(tokens.size());
  std::ranges::transform(tokens, top_logits.begin(),
                         [&](TokenId token_id) { return draft_logits[token_id]; });
  SamplingRequest request = sampling_;
  request.position = position;
  const TokenId sampled_token = tokens[SampleToken(top_logits, request)];
  if (match && std::ranges::count(tokens, match->token_id) == 0) tokens.push_back(match->token_id);

  const double log_sum = ComputeLogSumExp(draft_logits);
  std::vector<Candidate> candidates;
  double odds_sum = 1;  // The odds that the token is no candidate.
  for (const TokenId token_id : tokens) {
    // The argument order maps a NaN to kMinLogProbability.
    const double log_probability =
        token_id < std::ssize(draft_logits)
            ? std::min(0.0, std::max(kMinLogProbability, draft_logits[token_id] - log_sum))
            : kMinLogProbability;
    FeatureVector features = {1, kLogProbabilityScale * log_probability, std::exp(log_probability),
                              token_id == sampled_token ? 1.0 : 0.0};
    if (match && match->token_id == token_id)
      features[kFirstMatchLengthClass + match->length_class] = 1;
    const double odds =
        std::exp(std::inner_product(features.begin(), features.end(), weights_.begin(), 0.0));
    candidates.push_back({token_id, odds, features});
    odds_sum += odds;
  }
  for (Candidate& candidate : candidates) candidate.probability /= odds_sum;
  std::ranges::sort(candidates, std::greater(), &Candidate::probability);
  return candidates;
}

void CandidateRanker::RecordToken(std::span<const Candidate> candidates, TokenId token_id) {
  hit_count_ *= kOutcomeDecay;
  trial_count_ *= kOutcomeDecay;
  if (candidates.empty()) return;
  hit_count_ += static_cast<double>(std::ranges::count(candidates | std::views::take(kHitRankCount),
                                                       token_id, &Candidate::token_id));
  ++trial_count_;
  for (const Candidate& candidate : candidates) {
    const double error = (candidate.token_id == token_id ? 1 : 0) - candidate.probability;
    for (int feature = 0; feature < kFeatureCount; ++feature)
      weights_[feature] += kLearningRate * error * candidate.features[feature];
  }
}

double CandidateRanker::EstimateHitRate() const {
  return (hit_count_ + kPriorTrialCount * kPriorHitRate) / (trial_count_ + kPriorTrialCount);
}

}  // namespace seqsplit
