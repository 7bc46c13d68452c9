#pragma once

// Sizing: what the planner predicts for a described cluster. Every function is deterministic, and
// takes a view of the cluster without reservations.

#include <optional>
#include <string>

#include "cluster/planner.h"

namespace seqsplit {

// The share of requests that must be on time at a cluster's stated capacity.
inline constexpr double kTargetOnTimeShare = 0.99;

// The most machines that CountRequiredMachines tries.
inline constexpr int kMaxSizedMachineCount = 256;

// Requests with Poisson arrivals and no cache hits.
struct Traffic {
  int prompt_token_count = 12000;
  int answer_token_count = 200;
  Duration deadline = std::chrono::seconds(4);
  double requests_per_hour = 300;
  int simulated_request_count = 1500;
  // Of requests such as summaries, which passages cannot answer.
  double whole_document_share = 1.0 / 3;

  // ApplySelectionFloor sets the other fields.
  std::string selection_step;    // Set if prompt_token_count is that of passages.
  int document_token_count = 0;  // The length of their whole prompt.
  std::string digest_step;       // Without it, requests about a whole document read all of it.
  int digest_token_count = 0;
};

// Returns `traffic` with the shortest passages and digests that the selection floor permits.
Traffic ApplySelectionFloor(const PlannerSettings& settings, Traffic traffic);

struct TrafficOutcome {
  double on_time_share = 0;  // A refusal is a miss.
  // With selection, it omits the requests that are read whole. kTargetOnTimeShare applies to it.
  double selected_on_time_share = 0;
  // Of the admitted requests.
  Duration median_first_token_time{0};
  Duration p99_first_token_time{0};
  double mean_task_count = 0;
  int planner_call_count = 0;  // Arrivals at an idle cluster share one call.
};

// Returns the part of each first-token time below that the selection of passages takes.
Duration PredictSelectionTime(const Planner& planner, const ClusterView& view,
                              const Traffic& traffic);

// Returns the fastest plan for prompt_token_count on the idle cluster, regardless of the deadline.
Result<Proposal> ProposeIdlePlan(const Planner& planner, const ClusterView& view,
                                 const Traffic& traffic);

// Returns `traffic` with only its requests about a whole document, as prompt_token_count.
Traffic ExtractWholeDocumentRequests(Traffic traffic);

// Runs the planner over simulated arrivals, in which every prediction comes true.
TrafficOutcome SimulateTraffic(const Planner& planner, const ClusterView& view,
                               const Traffic& traffic);

// Returns the highest arrival rate with kTargetOnTimeShare of the requests on time, within 3%.
double FindMaxRequestsPerHour(const Planner& planner, const ClusterView& view, Traffic traffic);

// Returns `machine_count` machines that repeat those of `view` that can compute, in ID order.
ClusterView RepeatMachines(const ClusterView& view, int machine_count);

// Returns the fewest machines like those of `view` that serve `traffic` with kTargetOnTimeShare on
// time, or that meet its deadline when idle if requests_per_hour is 0. Returns nothing if
// kMaxSizedMachineCount are too few.
std::optional<int> CountRequiredMachines(const Planner& planner, const ClusterView& view,
                                         const Traffic& traffic);

// Returns a warning for the operator, with the choices and their figures, if the cluster cannot
// meet `deadline` for a prompt of Traffic's default length even when idle. It ignores the
// reservations in `view`, and can take a few hundred milliseconds.
std::optional<std::string> DescribeUnreachableDeadline(const Planner& planner,
                                                       const ClusterView& view, Duration deadline);

// Shortens the prompt until it fits the model's context with its answer.
Traffic LimitToContext(Traffic traffic, const ModelShape& shape);

}  // namespace seqsplit
