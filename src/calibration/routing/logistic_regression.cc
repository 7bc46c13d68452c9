#include "calibration/routing/logistic_regression.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <random>

#include "kernels/portable_math.h"
#include "selection/text_embedding.h"

namespace seqsplit {
namespace {

constexpr int kEpochCount = 40;
constexpr int kBisectionStepCount = 24;
constexpr double kMaxMargin = 30;
// The constant feature that carries the bias. A large one leaves the bias almost unpenalised.
constexpr float kBiasFeature = 10;

// Maps each feature to a mean of 0 and a variance of 1, and appends kBiasFeature.
struct Standardizer {
  explicit Standardizer(std::span<const LabelledFeatures> examples)
      : means(examples.front().features.size()), scales(means.size()) {
    const auto count = static_cast<float>(examples.size());
    for (const LabelledFeatures& example : examples) {
      for (size_t index = 0; index < means.size(); ++index)
        means[index] += example.features[index] / count;
    }
    for (const LabelledFeatures& example : examples) {
      for (size_t index = 0; index < means.size(); ++index) {
        const float deviation = example.features[index] - means[index];
        scales[index] += deviation * deviation / count;
      }
    }
    for (float& scale : scales) scale = 1 / std::sqrt(scale + 1e-6F);
  }

  void StandardizeFeatures(std::span<const float> features, std::span<float> output) const {
    for (size_t index = 0; index < means.size(); ++index)
      output[index] = (features[index] - means[index]) * scales[index];
    output.back() = kBiasFeature;
  }

  // Returns the head that applies `weights` to features that are not standardised.
  ProbeHead BuildHead(std::span<const float> weights) const {
    double max_weight = std::numeric_limits<float>::min();
    for (size_t index = 0; index < means.size(); ++index)
      max_weight = std::max<double>(max_weight, std::abs(weights[index] * scales[index]));
    ProbeHead head{.weight_scale = max_weight / std::numeric_limits<int16_t>::max()};
    for (size_t index = 0; index < means.size(); ++index) {
      head.weights.push_back(
          static_cast<int16_t>(std::lround(weights[index] * scales[index] / head.weight_scale)));
    }
    head.bias = weights.back() * kBiasFeature - head.ComputeLogit(means);
    return head;
  }

  std::vector<float> means;
  std::vector<float> scales;
};

// Returns the solution of error = 1 / (1 + exp(other_margin + gain * error)).
double SolveError(double other_margin, double gain) {
  double lower_margin = -kMaxMargin;
  double upper_margin = kMaxMargin;
  double error = 0;
  for (int step = 0; step < kBisectionStepCount; ++step) {
    const double margin = (lower_margin + upper_margin) / 2;
    error = 1 / (1 + ComputeExp(margin));
    (margin < other_margin + gain * error ? lower_margin : upper_margin) = margin;
  }
  return error;
}

}  // namespace

// Stochastic dual coordinate ascent, which needs no learning rate. The weights are a sum of the
// examples, each scaled by its error, and a step solves for one example's error exactly.
ProbeHead FitLogisticRegression(std::span<const LabelledFeatures> examples, double weight_decay) {
  const Standardizer standardizer(examples);
  const auto positive_count = std::ranges::count(examples, true, &LabelledFeatures::label);
  std::vector<float> weights(standardizer.means.size() + 1);
  std::vector<float> features(weights.size());
  std::vector<double> errors(examples.size());
  std::mt19937 generator(examples.size());
  for (size_t step = 0; step < kEpochCount * examples.size(); ++step) {
    const size_t example_index = generator() % examples.size();
    const LabelledFeatures& example = examples[example_index];
    standardizer.StandardizeFeatures(example.features, features);
    const auto class_count = example.label ? positive_count : std::ssize(examples) - positive_count;
    const double cost = 1 / (2 * static_cast<double>(class_count) * weight_decay);
    const double sign = example.label ? 1 : -1;
    const double gain = cost * ComputeDotProduct(features, features);
    const double old_error = errors[example_index];
    errors[example_index] =
        SolveError(sign * ComputeDotProduct(weights, features) - gain * old_error, gain);
    const auto factor = static_cast<float>(sign * cost * (errors[example_index] - old_error));
    for (size_t index = 0; index < weights.size(); ++index)
      weights[index] += factor * features[index];
  }
  return standardizer.BuildHead(weights);
}

}  // namespace seqsplit
