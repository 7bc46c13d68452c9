#pragma once

// The planner's numeric view of the nodes. Times are in seconds from the decision.

#include <cmath>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "cluster/planner/cost_model.h"
#include "cluster/planner/shared_links.h"
#include "cluster/view.h"
#include "plan/decode_share.h"

namespace seqsplit {

// The time of a batched decode step, which memory bandwidth dominates.
class DecodeModel {
 public:
  // `attended_share` is CostModel::GetAttendedShare of a typical session.
  DecodeModel(const ModelShape& shape, double attended_share);

  double PredictStepSeconds(const NodeView& node, int session_count,
                            int64_t context_token_count) const;
  // Describes the steps of the node's current sessions beside a prefill.
  StepDemand PredictDemand(const NodeView& node) const;
  double GetBytesPerContextToken() const { return bytes_per_context_token_; }

 private:
  std::vector<double>
      weight_bytes_;  // Of a step with 1, 2, ... sessions. The last is for any more.
  double operations_per_session_;
  double bytes_per_context_token_ = 0;
  // What a step reads for one position in the layers without a window, and in those with one.
  double full_read_bytes_ = 0;
  double window_read_bytes_ = 0;
  int64_t window_token_count_;
  double fixed_seconds_;
};

// True if an even split of the prompt gives tasks that end so soon that they are always urgent.
bool HasShortTasks(const ClusterView& view, int prompt_token_count);

// Makes every node idle.
void RemoveReservations(ClusterView& view);

// A reachable node. It refers to the ClusterView that it was made from.
struct NodeCapacity {
  const NodeId* id = nullptr;
  const NodeView* view = nullptr;
  std::shared_ptr<const SharedLinks> shared_links;  // The same for all nodes.
  bool accepts_tasks = false;
  bool accepts_session = false;      // False if one more session would stall its streams.
  double start_seconds = 0;          // When a new task can start.
  double operations_per_second = 0;  // After decode takes its share.
  double send_start_seconds = 0;     // When it has sent the held spans that earlier requests need.
  double send_bytes_per_second = 0;
  double receive_bytes_per_second = 0;
  double operations_per_transferred_byte = 0;
  double latency_seconds = 0;  // One way.
  double memory_budget_bytes = 0;
  double free_memory_bytes = 0;  // For tasks, including what they may reclaim.
  // The largest cache of a new session: now, so that the node can still take over the sessions of
  // any one owner; and at the answer's limit, so that every answer can reach its own.
  double max_cache_bytes = 0;
  double max_final_cache_bytes = 0;
  // The share of a new session's memory for which the node would evict whole contexts.
  double eviction_share = 0;
  double held_bytes = 0;  // Of the context that the request can use.
  // What one more session costs the node's streams, as an equivalent first-token delay.
  double session_penalty_seconds = 0;
  // The same for a prefill, which triples the gaps of streams that are slow already.
  double task_penalty_seconds = 0;

  // The last two parameters are as in CostModel::EstimateMemoryBytes.
  bool HasMemoryForTask(const CostModel& cost_model, const TaskExtent& task, int answer_token_count,
                        bool exports_rows) const;
};

// Returns the reachable nodes of `view` in ID order, for a session of `context_token_count` tokens.
std::vector<NodeCapacity> ListNodeCapacities(const ClusterView& view,
                                             const std::set<NodeId>& excluded_nodes,
                                             const DecodeModel& decode_model,
                                             int context_token_count, PrefillUrgency urgency);

// Returns the index of `id` in the result of ListNodeCapacities, or nothing.
std::optional<int> FindNodeIndex(std::span<const NodeCapacity> nodes, const NodeId& id);

inline double ConvertToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// Saturates, because a rate near zero gives a time that Duration cannot hold.
inline Duration ConvertToDuration(double seconds) {
  constexpr double kMaxSeconds = 1e7;
  const double bounded_seconds = std::fmax(std::fmin(seconds, kMaxSeconds), -kMaxSeconds);
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(bounded_seconds));
}

inline Duration ScaleDuration(Duration duration, double factor) {
  return ConvertToDuration(ConvertToSeconds(duration) * factor);
}

}  // namespace seqsplit
