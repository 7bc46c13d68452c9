#include "engine/speculation_policy.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace seqsplit {
namespace {

// Until it is measured, reading the weights counts as the arithmetic of this many rows.
constexpr double kPriorWeightRowCount = 12;
constexpr double kPriorSquareSum = 30;
constexpr double kStepDecay = 0.98;
constexpr double kMinPriorMultiple = 0.2;
// Beside a prefill, a proposed token's arithmetic is a larger part of the step's thread time, and
// is not hidden by the wait for memory.
constexpr double kSharedCostFactor = 3;
constexpr double kMinSharedPriorMultiple = 1.5;
// Bounds the effect of a preempted step. A fraction of a step without proposed tokens.
constexpr double kMaxResidual = 0.2;
// What the proposed tokens of a step may add to its sessions' gaps, in sum, as a number of steps. A
// node with many sessions has long steps, which other programs on its machine multiply.
constexpr double kMaxTotalDelayStepCount = 2;

constexpr double kDraftSampleWeight = 0.15;
// Bounds the effect of a preempted pass. A multiple of the estimate.
constexpr double kMaxDraftSampleMultiple = 3;
constexpr double kDraftPriorWeight = 0.002;

double ComputePriorCost(int session_count) { return 1 / (kPriorWeightRowCount + session_count); }

}  // namespace

void ProposalCost::RecordStep(const Step& step) {
  const Step last = std::exchange(last_step_, step);
  if (last.session_count != step.session_count || step.seconds <= 0) return;
  const double cost = EstimateRelativeCost(step.session_count);
  const double base_seconds =
      (step.seconds + last.seconds) / (2 + cost * (step.proposed_count + last.proposed_count));
  const int count_difference = step.proposed_count - last.proposed_count;
  const double predicted = cost * count_difference;
  const double time_difference = std::clamp((step.seconds - last.seconds) / base_seconds,
                                            predicted - kMaxResidual, predicted + kMaxResidual) /
                                 ComputePriorCost(step.session_count);
  product_sum_ = kStepDecay * product_sum_ + count_difference * time_difference;
  square_sum_ = kStepDecay * square_sum_ + count_difference * count_difference;
}

double ProposalCost::EstimateRelativeCost(int session_count) const {
  const double multiple = (product_sum_ + kPriorSquareSum) / (square_sum_ + kPriorSquareSum);
  return std::max(kMinPriorMultiple, multiple) * ComputePriorCost(session_count);
}

double ProposalCost::EstimateSharedCost(int session_count) const {
  return std::max(kSharedCostFactor * EstimateRelativeCost(session_count),
                  kMinSharedPriorMultiple * ComputePriorCost(session_count));
}

void DraftCost::RecordSample(double unit_cost) {
  unit_cost_ = std::lerp(unit_cost_, std::min(unit_cost, kMaxDraftSampleMultiple * unit_cost_),
                         kDraftSampleWeight);
}

void DraftCost::DecayToPrior() {
  unit_cost_ = std::lerp(unit_cost_, prior_cost_, kDraftPriorWeight);
}

ProposalSelection SelectProposalLengths(const Proposals& proposals, const StepCosts& costs) {
  const int session_count = std::ssize(proposals);
  std::vector<int> lengths(session_count);
  std::vector<double> expected_token_counts(session_count, 1);
  const double max_proposed_count =
      kMaxTotalDelayStepCount / (session_count * costs.proposed_token);
  double step_time = 1 + costs.drafting;
  double log_token_sum = 0;
  for (int proposed_count = 0; proposed_count + 1 <= max_proposed_count; ++proposed_count) {
    // One session's rate must rise by more than all of them fall with the longer step.
    double best_gain = std::pow(1 + costs.proposed_token / step_time, session_count) - 1;
    int best_session = -1;
    for (int session = 0; session < session_count; ++session) {
      if (lengths[session] == std::ssize(proposals[session])) continue;
      const double gain =
          proposals[session][lengths[session]].probability / expected_token_counts[session];
      if (gain <= best_gain) continue;
      best_gain = gain;
      best_session = session;
    }
    if (best_session < 0) break;
    expected_token_counts[best_session] *= 1 + best_gain;
    ++lengths[best_session];
    log_token_sum += std::log1p(best_gain);
    step_time += costs.proposed_token;
  }
  return {std::move(lengths), std::exp(log_token_sum / session_count) / step_time};
}

}  // namespace seqsplit
