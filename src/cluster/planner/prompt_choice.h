#pragma once

// How much of a prompt to read. See journal/choosing-the-share.md.

#include <optional>
#include <span>

#include "cluster/planner.h"

namespace seqsplit {

// The later requests that would wait behind a new one.
struct ExpectedArrivals {
  double requests_per_second = 0;
  Duration deadline{0};
  std::span<const double> service_seconds;  // PromptChoice::service_seconds of recent requests.
};

struct PromptChoice {
  int index = 0;
  Proposal proposal;
  double service_seconds = 0;  // For which the fastest variant would occupy the cluster.
};

// `variants` describe one request, in order of preference. Returns the first that is admitted and
// leaves nearly as much room for `arrivals` as the fastest does; without `arrivals`, the fastest.
// With `arrivals`, its plan is exact unless a loss saves much time, or time or memory is short.
// If none is admitted, returns a busy refusal if there is one, and otherwise that of the last.
// Without `arrivals`, the first variant with a first token within `sufficient_time` prevails.
std::expected<PromptChoice, Refusal> ChoosePrompt(const Planner& planner, const ClusterView& view,
                                                  std::span<const NewRequest> variants,
                                                  const std::optional<ExpectedArrivals>& arrivals,
                                                  Duration sufficient_time = {});

}  // namespace seqsplit
