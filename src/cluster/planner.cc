#include "cluster/planner.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>
#include <utility>

#include "cluster/planner/node_capacity.h"
#include "cluster/planner/search.h"
#include "plan/chunk_layout.h"

namespace seqsplit {
namespace {

using std::chrono::milliseconds;

// The margin is at least this many times the recent error.
constexpr double kErrorMarginFactor = 1.05;
// A suggested deadline lets the request wait behind another like it.
constexpr double kSuggestedDeadlineFactor = 2.5;
constexpr Duration kMinRetryAfter = milliseconds(500);
// Memory and decode capacity become free when a session ends, which cannot be predicted.
constexpr Duration kSessionRetryAfter = milliseconds(5000);
// What a task on a slow link costs a recovery: simultaneous rebuilds queue on that link, and a
// session there has no standby until the link has carried its copy.
constexpr double kSlowLinkPenaltySeconds = 5;
// A recovery takes the memory of standbys and prefills if that makes it this many times as fast.
constexpr double kMinReclaimGainFactor = 1.5;

std::shared_ptr<const PlannerModels> BuildModels(const PlannerSettings& settings) {
  const ModelShape& shape = settings.model;
  const CalibratedSettings lossless{.name = "lossless",
                                    .compression = ExtendHaloToWindow({}, shape)};
  std::vector<CompressionOption> options = {{lossless, CostModel(shape, lossless.compression)}};
  double attended_share = 1;
  const CalibrationTable& table = settings.calibration;
  const bool is_calibrated =
      table.model_hash == shape.model_hash && table.numerics_version == kNumericsVersion;
  for (const CalibratedSettings& step : table.compression_steps) {
    if (!is_calibrated || IsLossless(step.compression) ||
        std::ssize(step.compression.heads) != shape.GetTotalKvHeadCount() ||
        step.compression.halo_token_count < CountWindowHaloTokens(shape) ||
        std::ranges::none_of(
            step.measurements,
            [&](const AccuracyMeasurement& measurement) {
              return measurement.slice_count > 1 &&
                     LookUpAccuracy(step, measurement.slice_count,
                                    measurement.prompt_token_count) >= settings.accuracy_floor;
            })) {
      continue;
    }
    options.push_back({step, CostModel(shape, step.compression)});
    attended_share = std::min(attended_share, options.back().cost_model.GetAttendedShare());
  }
  return std::make_shared<PlannerModels>(
      PlannerModels{std::move(options), DecodeModel(shape, attended_share)});
}

Status CheckComputeNodes(std::span<const NodeCapacity> nodes) {
  if (std::ranges::any_of(nodes, &NodeCapacity::accepts_tasks)) return {};
  return MakeError(ErrorCode::kUnavailable, "none of the {} reachable nodes can run the model",
                   nodes.size());
}

// Streams slow down before requests are refused. A request that takes over half of its deadline
// leaves no time for another like it, and one that takes twice the deadline is refused anyway.
// Urgency at most halves the time.
bool ShouldBeUrgent(const ClusterView& view, const Proposal& proposal, Duration deadline) {
  const Duration time = proposal.predicted_first_token_time;
  return time > deadline / 2 && time < 2 * std::min<Duration>(deadline, kMaxStreamYieldTime) &&
         std::ranges::any_of(std::views::values(view.nodes), &NodeView::generating_session_count);
}

template <typename... Arguments>
std::unexpected<Refusal> MakeRefusal(ErrorCode code, Duration retry_after,
                                     fmt::format_string<Arguments...> format,
                                     Arguments&&... arguments) {
  return std::unexpected(
      Refusal{MakeError(code, format, std::forward<Arguments>(arguments)...).error(), retry_after});
}

}  // namespace

Duration SuggestDeadline(Duration idle_first_token_time) {
  return std::chrono::ceil<std::chrono::seconds>(kSuggestedDeadlineFactor * idle_first_token_time);
}

Planner::Planner(PlannerSettings settings)
    : settings_(std::move(settings)), models_(BuildModels(settings_)) {}

std::expected<Proposal, Refusal> Planner::ProposePlan(const ClusterView& view,
                                                      const NewRequest& request) const {
  const int token_count = request.prompt_token_count;
  if (token_count < 1) {
    return MakeRefusal(ErrorCode::kInvalidArgument, {}, "the prompt has no tokens");
  }
  if (!request.selection_step.empty() && !FindSelectionStep(settings_, request)) {
    auto refusal = MakeRefusal(ErrorCode::kBusy, kMinRetryAfter,
                               "the cluster's selection floor or calibration has just changed");
    refusal.error().is_step_unpermitted = true;
    return refusal;
  }
  const PrefillUrgency urgency =
      ClassifyPrefill(request.is_background, request.is_urgent || HasShortTasks(view, token_count));
  const auto list_nodes = [&](const ClusterView& source) {
    std::vector<NodeCapacity> nodes = ListNodeCapacities(
        source, request.excluded_nodes, models_->decode_model, token_count, urgency);
    for (NodeCapacity& node : nodes) {
      // The node reached its measured link rate, as over loopback, with at most all its compute.
      node.operations_per_transferred_byte =
          std::min(settings_.operations_per_transferred_byte,
                   node.operations_per_second /
                       std::max(node.send_bytes_per_second, node.receive_bytes_per_second));
    }
    return nodes;
  };
  const std::vector<NodeCapacity> nodes = list_nodes(view);
  if (const Status status = CheckComputeNodes(nodes); !status) {
    return std::unexpected(Refusal{status.error(), kMinRetryAfter});
  }
  const double deadline_seconds = ConvertToSeconds(request.deadline);
  const Duration time_limit = ConvertToDuration(
      deadline_seconds /
      std::max(kMinMarginFactor, kErrorMarginFactor * request.prediction_error_factor));
  std::optional<Proposal> proposal = SearchPlans(settings_, *models_, nodes, request, time_limit);
  if (proposal && urgency == PrefillUrgency::kOrdinary &&
      ShouldBeUrgent(view, *proposal, request.deadline)) {
    NewRequest urgent_request = request;
    urgent_request.is_urgent = true;
    return ProposePlan(view, urgent_request);
  }
  if (proposal) proposal->placement.is_urgent = urgency == PrefillUrgency::kUrgent;
  if (proposal && proposal->predicted_first_token_time <= time_limit) return *std::move(proposal);

  ClusterView idle_view = view;
  RemoveReservations(idle_view);
  const std::optional<Proposal> idle_proposal =
      SearchPlans(settings_, *models_, list_nodes(idle_view), request, Duration{0});
  if (!proposal && !idle_proposal) {
    return MakeRefusal(ErrorCode::kLimitExceeded, {},
                       "a prompt of {} tokens with an answer of up to {} exceeds the {} tokens "
                       "that fit the nodes' memory budgets",
                       token_count, request.max_answer_token_count, FindContextLimit(view));
  }
  const double idle_seconds =
      ConvertToSeconds((idle_proposal ? idle_proposal : proposal)->predicted_first_token_time);
  const double seconds = proposal ? ConvertToSeconds(proposal->predicted_first_token_time) : 0;
  // Where even the idle cluster has little slack, the margin is half of that slack.
  const double limit_seconds =
      std::max(ConvertToSeconds(time_limit),
               std::min(deadline_seconds, std::midpoint(idle_seconds, deadline_seconds)));
  if (proposal && seconds <= limit_seconds) {
    return *std::move(proposal);
  }
  if (idle_seconds > deadline_seconds) {
    const Duration suggested_deadline = SuggestDeadline(ConvertToDuration(idle_seconds));
    auto refusal = MakeRefusal(
        ErrorCode::kDeadlineUnreachable, {},
        "the first token of a prompt of {} tokens is predicted after {:.2f} s on "
        "the idle cluster, but {:.2f} s of the deadline remain; send \"deadline_ms\": {}",
        token_count, idle_seconds, std::max(deadline_seconds, 0.0),
        suggested_deadline / milliseconds(1));
    refusal.error().suggested_deadline = suggested_deadline;
    return refusal;
  }
  if (!proposal) {
    return MakeRefusal(ErrorCode::kBusy, kSessionRetryAfter,
                       "the cluster is busy: no node has the memory and decode capacity for "
                       "another session of {} tokens",
                       token_count);
  }
  const Duration excess = ConvertToDuration(seconds - limit_seconds);
  return MakeRefusal(ErrorCode::kBusy, std::max(excess, kMinRetryAfter),
                     "the cluster is busy: the first token is predicted after {:.2f} s, and at "
                     "most {:.2f} s leaves a safe margin to the deadline",
                     seconds, limit_seconds);
}

std::optional<PlanAccuracy> Planner::LookUpPlanAccuracy(const Plan& plan,
                                                        const NewRequest& request) const {
  const SelectionStep* step = FindSelectionStep(settings_, request);
  if (!request.selection_step.empty() && step == nullptr) return std::nullopt;
  const double selection_score = GetSelectionScore(step, plan.compression);
  const int slice_count = static_cast<int>(plan.slices.size());
  if (IsExact(plan.compression, slice_count)) return PlanAccuracy{1, selection_score};

  std::optional<double> accuracy;
  for (const CompressionOption& option : models_->options) {
    if (plan.model_hash != settings_.model.model_hash ||
        option.settings.compression != plan.compression ||
        !IsScoredWithSelection(settings_, option, step))
      continue;
    accuracy = std::max(accuracy,
                        LookUpAccuracy(option.settings, slice_count, request.prompt_token_count));
  }
  if (!accuracy || *accuracy < std::max(settings_.accuracy_floor, request.accuracy_floor))
    return std::nullopt;
  return PlanAccuracy{*accuracy, selection_score};
}

Result<Placement> Planner::PlaceResponse(const ClusterView& view,
                                         const PlacementRequest& request) const {
  const ModelShape& shape = settings_.model;
  const int prompt_token_count = request.plan.slices.empty() ? 0 : request.plan.slices.back().end;
  SEQSPLIT_RETURN_IF_ERROR(
      ValidatePlan(request.plan, prompt_token_count, shape.GetTotalKvHeadCount()));
  if (request.token_count < prompt_token_count) {
    return MakeError(ErrorCode::kInvalidArgument, "token_count is {}, but the plan has {} tokens",
                     request.token_count, prompt_token_count);
  }
  std::vector<NodeCapacity> nodes =
      ListNodeCapacities(view, request.excluded_nodes, models_->decode_model, request.token_count,
                         PrefillUrgency::kUrgent);
  SEQSPLIT_RETURN_IF_ERROR(CheckComputeNodes(nodes));
  const std::set<NodeId> slow_nodes = view.ListSlowLinkNodes();
  // An admitted response continues even if its stream will be slow.
  for (NodeCapacity& node : nodes) {
    node.accepts_session = true;
    node.max_cache_bytes = node.max_final_cache_bytes = node.memory_budget_bytes;
    if (slow_nodes.contains(*node.id)) node.task_penalty_seconds += kSlowLinkPenaltySeconds;
  }
  std::optional<int> owner;
  if (request.required_owner) {
    owner = FindNodeIndex(nodes, *request.required_owner);
    if (!owner || !nodes[*owner].accepts_tasks) {
      return MakeError(ErrorCode::kUnavailable, "the required owner {} cannot run tasks",
                       *request.required_owner);
    }
  }
  const CostModel cost_model = CostModel::CreateForPlan(shape, request.plan);
  std::optional<Placement> placement = SearchPlacements(cost_model, nodes, request, owner);
  for (NodeCapacity& node : nodes) {
    node.free_memory_bytes =
        node.memory_budget_bytes - static_cast<double>(node.view->session_memory.stream_bytes);
  }
  std::optional<Placement> reclaiming =
      SearchPlacements(cost_model, std::move(nodes), request, owner);
  const auto get_time = [](const Placement& found) {
    return found.tasks.back().predicted_finish_time;
  };
  if (!placement ||
      (reclaiming && kMinReclaimGainFactor * get_time(*reclaiming) < get_time(*placement)))
    placement = std::move(reclaiming);
  if (!placement) {
    return MakeError(ErrorCode::kBusy, "no node has the free memory for a session of {} tokens",
                     request.max_token_count);
  }
  placement->is_urgent = true;
  return *std::move(placement);
}

Result<Placement> Planner::PlaceRebuildStage(const ClusterView& view,
                                             const PlacementRequest& request) const {
  std::vector<NodeCapacity> nodes =
      ListNodeCapacities(view, request.excluded_nodes, models_->decode_model, request.token_count,
                         PrefillUrgency::kOrdinary);
  SEQSPLIT_RETURN_IF_ERROR(CheckComputeNodes(nodes));
  const std::set<NodeId> slow_nodes = view.ListSlowLinkNodes();
  for (NodeCapacity& node : nodes) {
    node.free_memory_bytes =
        node.memory_budget_bytes - static_cast<double>(node.view->session_memory.stream_bytes);
    if (slow_nodes.contains(*node.id)) node.task_penalty_seconds += kSlowLinkPenaltySeconds;
  }
  std::optional<Placement> stage = SearchRebuildStage(
      CostModel::CreateForPlan(settings_.model, request.plan), std::move(nodes), request);
  if (stage) return *std::move(stage);
  return MakeError(ErrorCode::kBusy, "no node has the memory to rebuild a session of {} tokens",
                   request.token_count);
}

int Planner::FindContextLimit(ClusterView view, bool counts_workers) const {
  // Every node must name the same limit, so only the budgets count. The rates change the layouts
  // that a search tries, for which the rest of each budget leaves room.
  constexpr int64_t kMarginDivisor = 20;
  for (auto& [id, node] : view.nodes) {
    node = {.is_reachable = node.AcceptsTasks() && (counts_workers || node.parent.empty()),
            .can_compute = true,
            .memory_budget_bytes =
                node.memory_budget_bytes - node.memory_budget_bytes / kMarginDivisor};
  }
  const PlannerModels lossless_models{{models_->options.front()}, models_->decode_model};
  const auto has_plan = [&](int token_count) {
    const std::vector<NodeCapacity> nodes =
        ListNodeCapacities(view, {}, models_->decode_model, token_count, PrefillUrgency::kOrdinary);
    // A prompt token needs more memory than an answer token, and two answer tokens need a standby.
    const NewRequest request{.prompt_token_count = token_count, .max_answer_token_count = 2};
    return SearchPlans(settings_, lossless_models, nodes, request, Duration{0}).has_value();
  };
  const int position_count = settings_.model.max_position_count;
  if (has_plan(position_count)) return position_count;
  const auto block_counts = std::views::iota(1, position_count / kBlockTokenCount + 1);
  const auto first_too_large = std::ranges::partition_point(
      block_counts, [&](int block_count) { return has_plan(block_count * kBlockTokenCount); });
  return static_cast<int>(first_too_large - block_counts.begin()) * kBlockTokenCount;
}

double Planner::CountOperations(const Plan& plan, TokenRange range) const {
  return CostModel::CreateForPlan(settings_.model, plan)
      .CountOperations(FindTaskExtent(plan, range));
}

OperationShares Planner::ComputeOperationShares(const Plan& plan, TokenRange range) const {
  const CostModel cost_model = CostModel::CreateForPlan(settings_.model, plan);
  const TaskExtent task = FindTaskExtent(plan, range);
  std::vector<double> layer_operations(cost_model.GetLayerCount());
  for (int layer = 0; layer < cost_model.GetLayerCount(); ++layer) {
    layer_operations[layer] = cost_model.CountLayerOperations(task, layer).GetTotal();
  }
  return OperationShares(layer_operations);
}

int64_t Planner::CountSpanBytes(const Plan& plan, const ContextSpan& span) const {
  return ComputeSpanSize({settings_.model, plan.compression}, span).GetTotalBytes();
}

int64_t Planner::EstimateSessionBytes(int64_t token_count) const {
  return std::llround(models_->decode_model.GetBytesPerContextToken() *
                      static_cast<double>(token_count));
}

Duration Planner::PredictDecodeStepTime(const NodeView& node, int session_count,
                                        int64_t context_token_count) const {
  return ConvertToDuration(
      models_->decode_model.PredictStepSeconds(node, session_count, context_token_count));
}

double Planner::PredictDecodeShare(const NodeView& node, PrefillUrgency urgency) const {
  return ComputeDecodeShare(models_->decode_model.PredictDemand(node), urgency);
}

Duration Planner::PredictStepInterval(const NodeView& node, PrefillUrgency urgency) const {
  const StepDemand demand = models_->decode_model.PredictDemand(node);
  if (demand.step_seconds == 0) return {};
  return ConvertToDuration(demand.step_seconds / ComputeDecodeShare(demand, urgency));
}

}  // namespace seqsplit
