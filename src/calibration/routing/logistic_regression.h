#pragma once

#include <span>

#include "plan/routing_probe.h"

namespace seqsplit {

struct LabelledFeatures {
  std::span<const float> features;
  bool label = false;
};

// Minimises the mean logistic loss, in which both classes have the same weight, plus
// weight_decay / 2 times the squared norm of the weights of the standardised features. `examples`
// have both labels and one size. The result is the same on every machine.
ProbeHead FitLogisticRegression(std::span<const LabelledFeatures> examples, double weight_decay);

}  // namespace seqsplit
