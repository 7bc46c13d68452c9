#include "calibration/head_effects.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <random>

namespace seqsplit {
namespace {

// Of a trial's KL divergence relative to its text's mean, as measured on the default model.
constexpr double kNoiseVariance = 0.15 * 0.15;
// The prior effects of the heads that trials vary add up to this multiple of the mean KL
// divergence.
constexpr double kPriorEffectSum = 2.5;
constexpr double kMinShareOfPrior = 0.1;
constexpr int kSweepCount = 100;

// Trials stay near useful plans, because the effects of the most important heads do not add up.
uint32_t GetRetrievalPercent(std::span<const double> head_scores, double score) {
  const double rank_share =
      1.0 * std::ranges::count_if(head_scores, [&](double other) { return other > score; }) /
      head_scores.size();
  if (rank_share < 0.18) return 100;
  if (rank_share < 0.4) return 70;
  return rank_share < 0.7 ? 28 : 12;
}

double ComputeDotProduct(std::span<const double> left, std::span<const double> right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0.0);
}

// Returns, for each trial, the mean of `values` over the trials on the same text.
std::vector<double> ComputeSampleMeans(std::span<const HeadTrial> trials,
                                       std::span<const double> values) {
  std::map<int, std::pair<double, int>> totals;
  for (size_t index = 0; index < trials.size(); ++index) {
    totals[trials[index].sample_index].first += values[index];
    ++totals[trials[index].sample_index].second;
  }
  std::vector<double> means;
  for (const HeadTrial& trial : trials) {
    const auto [sum, count] = totals[trial.sample_index];
    means.push_back(sum / count);
  }
  return means;
}

// Returns how far each trial's KL divergence is above its text's mean, relative to that mean.
std::vector<double> BuildResponses(std::span<const HeadTrial> trials) {
  std::vector<double> responses;
  for (const HeadTrial& trial : trials) responses.push_back(trial.kl_divergence);
  std::ranges::transform(responses, ComputeSampleMeans(trials, responses), responses.begin(),
                         [](double value, double mean) { return mean > 0 ? value / mean - 1 : 0; });
  return responses;
}

// Returns whether `head` sends only means in each trial, minus the mean over the trial's text.
std::vector<double> BuildPredictor(std::span<const HeadTrial> trials, size_t head) {
  std::vector<double> predictor;
  for (const HeadTrial& trial : trials) {
    predictor.push_back(trial.compression.heads[head].row_bit_count == 0 ? 1 : 0);
  }
  std::ranges::transform(predictor, ComputeSampleMeans(trials, predictor), predictor.begin(),
                         std::minus());
  return predictor;
}

std::vector<double> ComputePriorEffects(std::span<const double> head_scores) {
  double varied_sum = 0;
  for (const double score : head_scores) {
    if (GetRetrievalPercent(head_scores, score) < 100) varied_sum += score;
  }
  std::vector<double> priors;
  for (const double score : head_scores) {
    priors.push_back(varied_sum > 0 ? kPriorEffectSum * score / varied_sum : score);
  }
  return priors;
}

}  // namespace

CompressionSettings DrawTrialSettings(std::span<const double> head_scores, uint32_t seed) {
  std::mt19937 generator(seed);
  CompressionSettings settings{.prefix_token_count = 128, .halo_token_count = 256};
  for (const double score : head_scores) {
    const bool is_retrieval_head = generator() % 100 < GetRetrievalPercent(head_scores, score);
    settings.heads.push_back(
        {.row_bit_count = is_retrieval_head ? 6 : 0, .segment_token_count = 32});
  }
  return settings;
}

std::vector<double> EstimateHeadEffects(std::span<const double> head_scores,
                                        std::span<const HeadTrial> trials) {
  const std::vector<double> priors = ComputePriorEffects(head_scores);
  std::vector<std::vector<double>> predictors;
  predictors.reserve(priors.size());
  for (size_t head = 0; head < priors.size(); ++head) {
    predictors.push_back(BuildPredictor(trials, head));
  }
  // Coordinate descent. Each prior's standard deviation equals its mean.
  std::vector<double> residuals = BuildResponses(trials);
  std::vector<double> effects(priors.size());
  for (int sweep = 0; sweep < kSweepCount; ++sweep) {
    for (size_t head = 0; head < priors.size(); ++head) {
      const std::vector<double>& predictor = predictors[head];
      const double weight = priors[head] * priors[head] / kNoiseVariance;
      const double squared_norm = ComputeDotProduct(predictor, predictor);
      const double evidence =
          ComputeDotProduct(predictor, residuals) + squared_norm * effects[head];
      const double effect =
          std::max((priors[head] + weight * evidence) / (1 + weight * squared_norm),
                   kMinShareOfPrior * priors[head]);
      for (size_t index = 0; index < residuals.size(); ++index) {
        residuals[index] -= (effect - effects[head]) * predictor[index];
      }
      effects[head] = effect;
    }
  }
  return effects;
}

}  // namespace seqsplit
