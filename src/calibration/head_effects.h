#pragma once

// Estimates what each head's rows are worth, from the KL divergence of plans whose retrieval heads
// are drawn at random. Unlike HeadErrors, this includes how far an error propagates to the logits.

#include <cstdint>
#include <span>
#include <vector>

#include "plan/plan.h"

namespace seqsplit {

struct HeadTrial {
  int sample_index = 0;
  CompressionSettings compression;
  double kl_divergence = 0;
};

// Returns settings with about 45% retrieval heads. A higher score makes a head more likely to be
// one.
CompressionSettings DrawTrialSettings(std::span<const double> head_scores, uint32_t seed);

// Returns each head's estimated reduction of the KL divergence, by Bayesian linear regression with
// a prior proportional to `head_scores`. With few trials, the order stays close to that of the
// scores.
std::vector<double> EstimateHeadEffects(std::span<const double> head_scores,
                                        std::span<const HeadTrial> trials);

}  // namespace seqsplit
