#include "engine/sampling.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <iterator>
#include <limits>
#include <numeric>

#include "kernels/portable_math.h"
#include "kernels/row_operations.h"

namespace seqsplit {
namespace {

constexpr float kMinusInfinity = -std::numeric_limits<float>::infinity();

// Probability mass is summed as integers, so the order of summation does not matter.
constexpr float kMassPerUnitWeight = 0x1p40F;

// Weights in [0, 1] fall into buckets by their exponent and four leading mantissa bits.
constexpr int kBucketShift = 19;
constexpr int kBucketCount = (std::bit_cast<uint32_t>(1.0F) >> kBucketShift) + 1;

int64_t ConvertToMass(float weight) { return static_cast<int64_t>(weight * kMassPerUnitWeight); }

int GetBucketIndex(float weight) { return std::bit_cast<uint32_t>(weight) >> kBucketShift; }

TokenId FindLargestLogit(std::span<const float> logits, std::span<const TokenId> excluded_tokens) {
  TokenId best_token = 0;
  float best_logit = kMinusInfinity;
  for (TokenId token = 0; token < std::ssize(logits); ++token) {
    if (logits[token] > best_logit &&
        std::ranges::find(excluded_tokens, token) == excluded_tokens.end()) {
      best_token = token;
      best_logit = logits[token];
    }
  }
  return best_token;
}

// Returns e^((logit - max_logit) / temperature) for each logit, clamped to [0, 1].
std::vector<float> ComputeWeights(std::span<const float> logits, float max_logit,
                                  float temperature) {
  constexpr float kMinExponent = -100;
  std::vector<float> weights(logits.size());
  std::ranges::transform(logits, weights.begin(), [=](float logit) {
    // The argument order maps a NaN to kMinExponent.
    return std::min(std::max(kMinExponent, (logit - max_logit) / temperature), 0.0F);
  });
  ExponentiateRow(weights);
  for (float& weight : weights) weight = std::min(weight, 1.0F);
  return weights;
}

int64_t SumMass(std::span<const float> weights) {
  int64_t mass = 0;
  for (const float weight : weights) mass += ConvertToMass(weight);
  return mass;
}

// Returns the mass of each bucket. Neighbouring tokens often share a bucket, so they are added to
// different histograms, whose additions do not wait for each other.
std::array<int64_t, kBucketCount> SumBucketMasses(std::span<const float> weights) {
  constexpr int kHistogramCount = 4;
  std::vector<std::array<int64_t, kHistogramCount>> histograms(kBucketCount);
  for (size_t token = 0; token < weights.size(); ++token) {
    histograms[GetBucketIndex(weights[token])][token % kHistogramCount] +=
        ConvertToMass(weights[token]);
  }
  std::array<int64_t, kBucketCount> masses;
  std::ranges::transform(histograms, masses.begin(),
                         [](const auto& parts) { return std::reduce(parts.begin(), parts.end()); });
  return masses;
}

// Zeroes all weights except the `count` largest. Ties go to the lowest index.
void KeepLargestWeights(std::vector<float>& weights, int count) {
  std::vector<float> largest(count);
  std::ranges::partial_sort_copy(weights, largest, std::greater());
  const float threshold = largest.back();
  int64_t tie_count = std::ranges::count(largest, threshold);
  for (float& weight : weights) {
    if (weight < threshold || (weight == threshold && tie_count-- <= 0)) weight = 0;
  }
}

// Keeps, in token order, the smallest set of largest weights that holds `top_p` of the mass, and
// perhaps some zeroed weights. Returns their tokens. Only the bucket in which the set ends is
// sorted.
std::vector<TokenId> KeepNucleus(std::vector<float>& weights, float top_p) {
  const std::array<int64_t, kBucketCount> bucket_masses = SumBucketMasses(weights);
  const int64_t total_mass = std::reduce(bucket_masses.begin(), bucket_masses.end());
  int64_t missing_mass =
      std::max<int64_t>(1, static_cast<double>(top_p) * static_cast<double>(total_mass));
  int last_bucket = kBucketCount - 1;
  for (; last_bucket > 0 && bucket_masses[last_bucket] < missing_mass; --last_bucket) {
    missing_mass -= bucket_masses[last_bucket];
  }

  std::vector<TokenId> tokens;
  std::vector<size_t> last_bucket_indices;
  const std::span<float> values = weights;
  for (size_t token = 0; token < values.size(); ++token) {
    const int bucket = GetBucketIndex(values[token]);
    if (bucket < last_bucket) continue;
    if (bucket == last_bucket) last_bucket_indices.push_back(tokens.size());
    values[tokens.size()] = values[token];
    tokens.push_back(static_cast<TokenId>(token));
  }
  weights.resize(tokens.size());
  std::ranges::stable_sort(last_bucket_indices, std::greater(),
                           [&](size_t index) { return weights[index]; });
  for (const size_t index : last_bucket_indices) {
    if (missing_mass <= 0) weights[index] = 0;
    missing_mass -= ConvertToMass(weights[index]);
  }
  return tokens;
}

}  // namespace

TokenId SampleToken(std::span<const float> logits, const SamplingRequest& request) {
  const TokenId best_token = FindLargestLogit(logits, request.excluded_tokens);
  if (request.temperature <= 0) return best_token;

  std::vector<float> weights = ComputeWeights(logits, logits[best_token], request.temperature);
  for (const TokenId token : request.excluded_tokens) {
    if (token < std::ssize(weights)) weights[token] = 0;
  }
  if (request.top_k > 0 && request.top_k < std::ssize(weights))
    KeepLargestWeights(weights, request.top_k);
  std::vector<TokenId> nucleus;
  if (request.top_p < 1) nucleus = KeepNucleus(weights, request.top_p);
  if (request.min_p > 0) {
    std::ranges::replace_if(weights, [&](float weight) { return weight < request.min_p; }, 0.0F);
  }

  const uint64_t random_bits =
      XXH3_64bits_withSeed(&request.position, sizeof(request.position), request.seed);
  auto remaining_mass =
      static_cast<int64_t>(static_cast<__uint128_t>(random_bits) * SumMass(weights) >> 64);
  for (int index = 0; index < std::ssize(weights); ++index) {
    remaining_mass -= ConvertToMass(weights[index]);
    if (remaining_mass < 0) return nucleus.empty() ? index : nucleus[index];
  }
  return best_token;
}

TokenPenalties::TokenPenalties(Settings settings, std::span<const TokenId> prompt_tokens)
    : settings_(settings) {
  if (settings_.repetition == 1) return;
  for (const TokenId token_id : prompt_tokens) response_counts_[token_id] = 0;
}

void TokenPenalties::AddResponseToken(TokenId token_id) { ++response_counts_[token_id]; }

std::span<const float> TokenPenalties::ApplyPenalties(std::span<const float> logits) {
  const auto [repetition, frequency, presence] = settings_;
  if (repetition == 1 && frequency == 0 && presence == 0) return logits;
  penalized_logits_.assign(logits.begin(), logits.end());
  for (const auto& [token_id, count] : response_counts_) {
    if (token_id < 0 || token_id >= std::ssize(logits)) continue;
    float& logit = penalized_logits_[token_id];
    logit = logit > 0 ? logit / repetition : logit * repetition;
    if (count > 0) logit -= static_cast<float>(count) * frequency + presence;
  }
  return penalized_logits_;
}

uint64_t HashLogits(std::span<const float> logits) {
  return XXH3_64bits(logits.data(), logits.size_bytes());
}

float ComputeLogSumExp(std::span<const float> logits) {
  const float max_logit = logits[FindLargestLogit(logits, {})];
  const int64_t mass = std::max<int64_t>(1, SumMass(ComputeWeights(logits, max_logit, 1)));
  return static_cast<float>(max_logit + ComputeLog(static_cast<double>(mass) / kMassPerUnitWeight));
}

std::vector<TokenId> FindTopTokens(std::span<const float> logits, int count) {
  std::vector<TokenId> top_tokens;
  if (count <= 0) return top_tokens;
  for (TokenId token = 0; token < std::ssize(logits); ++token) {
    if (std::ssize(top_tokens) == count) {
      if (logits[token] <= logits[top_tokens.back()]) continue;
      top_tokens.pop_back();
    }
    const auto is_smaller = [&](TokenId other) { return logits[other] < logits[token]; };
    top_tokens.insert(std::ranges::find_if(top_tokens, is_smaller), token);
  }
  return top_tokens;
}

}  // namespace seqsplit
