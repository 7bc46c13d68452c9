#pragma once

#include <span>

namespace seqsplit {

// The parameters of YaRN, which extends RoPE to `factor` times `original_position_count` positions.
struct YarnParameters {
  double theta = 0;
  double factor = 1;
  double original_position_count = 0;
  // A frequency with more turns than the first in the original positions is kept, and one with
  // fewer than the second is divided by `factor`.
  double fast_turn_count = 32;
  double slow_turn_count = 1;
  bool rounds_ramp_ends = true;
};

// Scales the result of ComputeRopeFrequencies, with the same bits on every machine.
void ApplyYarnScaling(const YarnParameters& parameters, std::span<double> frequencies);

// Returns the default ModelConfig::rope_magnitude for `factor`.
double ComputeYarnMagnitude(double factor, double log_multiplier = 1);

}  // namespace seqsplit
