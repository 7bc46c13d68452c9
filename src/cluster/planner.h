#pragma once

#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/error.h"
#include "cluster/placement.h"
#include "cluster/planner/operation_shares.h"
#include "cluster/view.h"
#include "plan/calibration.h"
#include "plan/decode_share.h"
#include "plan/model_shape.h"
#include "plan/plan.h"

namespace seqsplit {

struct PlannerSettings {
  ModelShape model;
  // Without entries, or with another model_hash or numerics_version, only lossless plans are
  // proposed.
  CalibrationTable calibration;
  double accuracy_floor = kDefaultAccuracyFloor;
  std::optional<double> selection_floor;  // Without it, every prompt is read whole.
  // What encryption, checksums and the network stack take from a node's compute, for each byte that
  // it sends or receives.
  double operations_per_transferred_byte = 0;
};

// Its value on real machines; see journal/transfers-cost-compute.md.
inline constexpr double kMeasuredOperationsPerTransferredByte = 10000;

inline bool IsStepPermitted(const SelectionStep& step, std::optional<double> selection_floor) {
  return selection_floor && step.score >= *selection_floor &&
         (!step.ranking || step.ranking->version == kRankingVersion);
}

// Cached context whose tokens equal the start of a new request's.
struct ReusableContext {
  Plan plan;  // The plan that it was computed under.
  std::vector<Holding> holdings;
};

struct NewRequest {
  int prompt_token_count = 0;
  int max_answer_token_count = 0;
  Duration deadline{0};  // From now.
  std::vector<ReusableContext> reusable;
  std::set<NodeId> excluded_nodes;
  // How many times their predictions recent requests took; see PredictionErrors.
  double prediction_error_factor = 1;
  double accuracy_floor = 0;   // Applies if it is above that of PlannerSettings.
  std::string selection_step;  // Set if the prompt is selected from a longer one.
  bool is_urgent = false;      // Otherwise the planner decides; see Placement::is_urgent.
  bool is_background = false;  // Nobody awaits it, so streams hardly yield to it.
  // The positions of documents, which may become Plan::seven_bit_ranges, in ascending order.
  std::vector<TokenRange> document_ranges;
  NodeId required_owner;  // Unless it is empty, this node gets the last task.
};

struct Proposal {
  Plan plan;
  Placement placement;
  double calibrated_accuracy = 1;
  double selection_score = 0;  // Of the request's selection step.
  int cached_token_count = 0;
  Duration predicted_first_token_time{0};
};

// What a calibration table states for a plan and its prompt.
struct PlanAccuracy {
  double calibrated_accuracy = 1;
  double selection_score = 0;  // 0 if the prompt is not selected from a longer one.
};

struct Refusal {
  // kBusy, kDeadlineUnreachable (the message has the predicted time), kUnavailable, or
  // kLimitExceeded if the request exceeds the memory budgets of the idle cluster.
  Error error;
  Duration retry_after{0};
  Duration suggested_deadline{0};    // Set with kDeadlineUnreachable.
  bool is_step_unpermitted = false;  // The request's selection step is unknown or below the floor.
};

// A request that waits behind others must meet its deadline even if it takes this many times its
// prediction; see journal/admission-margin.md.
inline constexpr double kMinMarginFactor = 1.08;

// Returns a deadline in whole seconds that also leaves time to wait behind a similar request.
Duration SuggestDeadline(Duration idle_first_token_time);

// A response whose plan is fixed and that needs a new placement: after a crash, for a hedge, on a
// resume, or to move its session.
struct PlacementRequest {
  Plan plan;
  int token_count = 0;  // The prompt and the known answer tokens.
  int max_token_count = 0;
  std::vector<Holding> holdings;
  std::set<NodeId> excluded_nodes;  // They get no task, but can still be sources.
  std::optional<NodeId> required_owner;
};

struct PlannerModels;

// The cost model and the search over plans and placements. Pure and thread-safe. A rate of 0 in a
// NodeView stands for a low default, and a memory budget of 0 for no limit.
class Planner {
 public:
  explicit Planner(PlannerSettings settings);

  // Returns the plan at or above the accuracy floor with the best predicted first-token time, given
  // the reservations in `view`. New work queues behind them, so it makes no admitted request late.
  std::expected<Proposal, Refusal> ProposePlan(const ClusterView& view,
                                               const NewRequest& request) const;

  // Returns nothing unless this planner's table and floors permit `plan` for `request`, of which it
  // reads prompt_token_count, accuracy_floor and selection_step.
  std::optional<PlanAccuracy> LookUpPlanAccuracy(const Plan& plan, const NewRequest& request) const;

  // Places the generating task, and tasks for only those spans that it needs and no holding has.
  // A missing slice is shared among several nodes where that is faster. If the free memory is too
  // small for a fast placement, it counts on that of standbys and prefills. Fails with kUnavailable
  // or, for lack of memory, kBusy.
  Result<Placement> PlaceResponse(const ClusterView& view, const PlacementRequest& request) const;

  // For a valid request that PlaceResponse cannot place: returns one task that computes the first
  // missing spans and does not generate. Its buffers are free again before the next placement,
  // which finds those spans in the cache. Fails as PlaceResponse does.
  Result<Placement> PlaceRebuildStage(const ClusterView& view,
                                      const PlacementRequest& request) const;

  // Returns the most tokens of a prompt and its answer that the model and the memory of the idle
  // cluster hold without compression. It runs up to a dozen searches.
  int FindContextLimit(ClusterView view, bool counts_workers = true) const;

  // Returns the int8 operations, weighted by kernel efficiency, of the prefill of `range`. This is
  // the unit of NodeView::operations_per_second.
  double CountOperations(const Plan& plan, TokenRange range) const;

  // Returns the distribution of CountOperations over the layers, by which progress is measured.
  OperationShares ComputeOperationShares(const Plan& plan, TokenRange range) const;

  // Returns the size of all layers of `span`.
  int64_t CountSpanBytes(const Plan& plan, const ContextSpan& span) const;

  // Returns the typical size of the spans of a session with `token_count` tokens.
  int64_t EstimateSessionBytes(int64_t token_count) const;

  // Returns the time of one decode step on `node` with these totals over its sessions.
  Duration PredictDecodeStepTime(const NodeView& node, int session_count,
                                 int64_t context_token_count) const;

  // Return the share of the CPU that the streams of `node` take beside a prefill, and the time
  // between their steps.
  double PredictDecodeShare(const NodeView& node, PrefillUrgency urgency) const;
  Duration PredictStepInterval(const NodeView& node, PrefillUrgency urgency) const;

  const PlannerSettings& GetSettings() const { return settings_; }

 private:
  PlannerSettings settings_;
  std::shared_ptr<const PlannerModels> models_;
};

}  // namespace seqsplit
