#include "model/yarn.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "kernels/portable_math.h"

namespace seqsplit {

void ApplyYarnScaling(const YarnParameters& parameters, std::span<double> frequencies) {
  const auto pair_count = static_cast<double>(frequencies.size());
  const auto find_pair_index = [&](double turn_count) {
    return pair_count *
           ComputeLog(parameters.original_position_count / (2 * std::numbers::pi * turn_count)) /
           ComputeLog(parameters.theta);
  };
  double ramp_begin = std::max(find_pair_index(parameters.fast_turn_count), 0.0);
  double ramp_end = std::min(find_pair_index(parameters.slow_turn_count), 2 * pair_count - 1);
  if (parameters.rounds_ramp_ends) {
    ramp_begin = std::floor(ramp_begin);
    ramp_end = std::ceil(ramp_end);
  }
  const double ramp_length = ramp_end == ramp_begin ? 0.001 : ramp_end - ramp_begin;
  for (int pair = 0; pair < std::ssize(frequencies); ++pair) {
    const double scaled_share = std::clamp((pair - ramp_begin) / ramp_length, 0.0, 1.0);
    frequencies[pair] *= 1 - scaled_share + scaled_share / parameters.factor;
  }
}

double ComputeYarnMagnitude(double factor, double log_multiplier) {
  return factor <= 1 ? 1 : 1 + 0.1 * log_multiplier * ComputeLog(factor);
}

}  // namespace seqsplit
