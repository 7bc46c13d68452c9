#include "cluster/planner/node_capacity.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "plan/chunk_layout.h"

namespace seqsplit {
namespace {

// Assumed until a rate is measured.
constexpr double kDefaultOperationsPerThreadSecond = 1e11;
constexpr double kDefaultMemoryBytesPerSecond = 2e10;
constexpr double kDefaultBitsPerSecond = 1e8;

// The share of a link that a request gets once the nodes' mean backlog reaches this time; see
// journal/links-under-load.md.
constexpr double kLoadedLinkShare = 0.8;
constexpr double kSharedLinkBacklogSeconds = 0.5;

constexpr double kDecodeMemoryEfficiency = 0.8;
constexpr double kDecodeSecondsPerLayer = 30e-6;

constexpr int kMaxShortTaskTokenCount = 576;

// A node takes no session that makes its step this many times the target.
constexpr double kMaxStepFactor = 3;
// The first-token delay that is equivalent to one second more per step, below and above the target.
constexpr double kStepPenaltyWeight = 4;
constexpr double kSlowStepPenaltyWeight = 40;

// The delay to the later requests of a short answer's lifetime, if decode took a whole node.
constexpr double kDecodeSharePenaltySeconds = 1.2;

// A task starts after the grant's round trip and the delivery of the header.
constexpr double kStartRoundTripCount = 2;

double GetOrDefault(double rate, double default_rate) { return rate > 0 ? rate : default_rate; }

double GetOperationRate(const NodeView& node) {
  return GetOrDefault(node.operations_per_second,
                      kDefaultOperationsPerThreadSecond * std::max(node.thread_count, 1));
}

NodeCapacity DescribeNode(const NodeView& node, const DecodeModel& decode_model,
                          int context_token_count, PrefillUrgency urgency) {
  const double current_step_seconds = decode_model.PredictStepSeconds(
      node, node.generating_session_count, node.generating_context_token_count);
  const double lone_step_seconds = decode_model.PredictStepSeconds(node, 1, context_token_count);
  const double next_step_seconds =
      decode_model.PredictStepSeconds(node, node.generating_session_count + 1,
                                      node.generating_context_token_count + context_token_count);
  // A model too large for the target still batches sessions, which share its weight reads.
  const double target_seconds = std::max(kTargetStepSeconds, 1.5 * lone_step_seconds);
  if (node.has_starved_streams) urgency = std::min(urgency, PrefillUrgency::kOrdinary);
  const double decode_share = ComputeDecodeShare(decode_model.PredictDemand(node), urgency);
  const double round_trip_seconds = ConvertToSeconds(node.round_trip_time);
  const SessionMemory& memory = node.session_memory;
  const double budget_bytes = node.memory_budget_bytes > 0
                                  ? static_cast<double>(node.memory_budget_bytes)
                                  : std::numeric_limits<double>::max();
  const double free_bytes = budget_bytes - static_cast<double>(node.memory_reserved_bytes);
  // Its cache, and at most as much in spans.
  const double session_bytes = 2 * decode_model.GetBytesPerContextToken() * context_token_count;
  const double unused_bytes = free_bytes - static_cast<double>(memory.cached_bytes);
  return {
      .view = &node,
      .accepts_session = next_step_seconds <= kMaxStepFactor * target_seconds,
      .start_seconds = std::max(ConvertToSeconds(node.prefill_backlog),
                                kStartRoundTripCount * round_trip_seconds),
      .operations_per_second = GetOperationRate(node) * (1 - decode_share),
      .send_bytes_per_second = GetOrDefault(node.send_bits_per_second, kDefaultBitsPerSecond) / 8,
      .receive_bytes_per_second =
          GetOrDefault(node.receive_bits_per_second, kDefaultBitsPerSecond) / 8,
      .latency_seconds = round_trip_seconds / 2,
      .memory_budget_bytes = budget_bytes,
      .free_memory_bytes = free_bytes,
      .max_cache_bytes =
          budget_bytes - static_cast<double>(memory.stream_bytes + memory.GetMaxTakeoverBytes()),
      .max_final_cache_bytes = budget_bytes - static_cast<double>(memory.final_bytes),
      .eviction_share = 1 - std::clamp(unused_bytes / session_bytes, 0.0, 1.0),
      .session_penalty_seconds =
          kStepPenaltyWeight * (next_step_seconds - lone_step_seconds) +
          kSlowStepPenaltyWeight * std::max(0.0, next_step_seconds - target_seconds),
      .task_penalty_seconds =
          kStepPenaltyWeight * std::max(0.0, current_step_seconds - target_seconds)};
}

// Sessions on one node share its reads of the weights, so only the first takes that time from later
// prefills. See journal/gathering-short-sessions.md.
double ComputeFirstSessionPenaltySeconds(const NodeView& node, const DecodeModel& decode_model) {
  if (node.generating_session_count > 0) return 0;
  const double step_seconds = decode_model.PredictStepSeconds(node, 1, 0);
  return kDecodeSharePenaltySeconds *
         ComputeDecodeShare({EstimateSharedStepSeconds(step_seconds, step_seconds)},
                            PrefillUrgency::kUrgent);
}

// Returns the share of each link that a new request can count on. Once requests queue, the
// transfers of one overlap those of the next, and a saturated link loses throughput to
// retransmissions.
double PredictLinkShare(std::span<const NodeCapacity> nodes) {
  double backlog_seconds = 0;
  for (const NodeCapacity& node : nodes)
    backlog_seconds += ConvertToSeconds(node.view->prefill_backlog);
  const double load =
      backlog_seconds / (kSharedLinkBacklogSeconds * std::max<size_t>(nodes.size(), 1));
  return std::lerp(1.0, kLoadedLinkShare, std::min(load, 1.0));
}

// More sessions select more experts, until they read nearly all of them.
std::vector<double> ListDecodeWeightBytes(const ModelShape& shape) {
  constexpr double kMinGrowthFactor = 1.001;
  std::vector<double> byte_counts = {CountDecodeWeightBytes(shape)};
  for (int session_count = 2;; ++session_count) {
    const double byte_count = CountDecodeWeightBytes(shape, session_count);
    if (byte_count <= kMinGrowthFactor * byte_counts.back()) return byte_counts;
    byte_counts.push_back(byte_count);
  }
}

}  // namespace

DecodeModel::DecodeModel(const ModelShape& shape, double attended_share)
    : weight_bytes_(ListDecodeWeightBytes(shape)),
      operations_per_session_(2 * weight_bytes_.front() * 8 / shape.weight_bit_count),
      window_token_count_(shape.window_token_count),
      fixed_seconds_(kDecodeSecondsPerLayer * shape.GetTotalLayerCount()) {
  // The share of a typical session's context that is in its open slice.
  constexpr double kOpenSliceShare = 0.2;
  for (int layer = 0; layer < shape.GetTotalLayerCount(); ++layer) {
    const bool has_window = shape.GetLayer(layer).has_window;
    const double row_bytes =
        static_cast<double>(ComputeChunkSize({shape, {}},
                                             {ContextKind::kRows, {0, kBlockTokenCount}},
                                             shape.GetKvLayer(layer))
                                .GetTotalBytes()) /
        kBlockTokenCount;
    const double held_bytes =
        row_bytes * std::lerp(has_window ? 0 : attended_share, 1.0, kOpenSliceShare);
    if (layer < shape.layer_count) bytes_per_context_token_ += held_bytes;
    if (has_window) {
      window_read_bytes_ += row_bytes;
    } else {
      full_read_bytes_ += held_bytes;
    }
  }
}

double DecodeModel::PredictStepSeconds(const NodeView& node, int session_count,
                                       int64_t context_token_count) const {
  if (session_count <= 0) return 0;
  const double bytes_per_second =
      kDecodeMemoryEfficiency *
      GetOrDefault(node.memory_bytes_per_second, kDefaultMemoryBytesPerSecond);
  const double weight_bytes =
      weight_bytes_[std::min<size_t>(session_count, weight_bytes_.size()) - 1];
  const double linear_seconds =
      std::max(weight_bytes / bytes_per_second,
               session_count * operations_per_session_ / GetOperationRate(node));
  const int64_t window_row_count =
      std::min(context_token_count, session_count * window_token_count_);
  const double cache_bytes = static_cast<double>(context_token_count) * full_read_bytes_ +
                             static_cast<double>(window_row_count) * window_read_bytes_;
  return node.decode_time_factor *
         (fixed_seconds_ + linear_seconds + cache_bytes / bytes_per_second);
}

// What makes steps slower than the node's rates imply, such as decoding spans, uses the CPU.
StepDemand DecodeModel::PredictDemand(const NodeView& node) const {
  const int session_count = node.generating_session_count;
  const double seconds = EstimateSharedStepSeconds(
      PredictStepSeconds(node, session_count, node.generating_context_token_count),
      PredictStepSeconds(node, 1, 0) / std::max(node.decode_time_factor, 1.0));
  const bool is_interleaved =
      node.interleaves_decode && session_count <= kMaxInterleavedSessionCount;
  return {.step_seconds = seconds * (is_interleaved ? kInterleavedShareFactor : 1),
          .is_interleaved = is_interleaved};
}

bool NodeCapacity::HasMemoryForTask(const CostModel& cost_model, const TaskExtent& task,
                                    int answer_token_count, bool exports_rows) const {
  if (cost_model.EstimateMemoryBytes(task, answer_token_count, exports_rows) > free_memory_bytes)
    return false;
  const int reserved_token_count = std::min(answer_token_count, kReservedAnswerTokenCount);
  return answer_token_count == 0 ||
         (cost_model.EstimateCacheBytes(task, reserved_token_count) <= max_cache_bytes &&
          cost_model.EstimateCacheBytes(task, answer_token_count) <= max_final_cache_bytes);
}

bool HasShortTasks(const ClusterView& view, int prompt_token_count) {
  return prompt_token_count < kMaxShortTaskTokenCount * std::ssize(view.nodes);
}

void RemoveReservations(ClusterView& view) {
  view.link_backlogs.clear();
  for (auto& [id, node] : view.nodes) {
    node.prefill_backlog = node.yielding_backlog = {};
    node.generating_session_count = 0;
    node.generating_context_token_count = 0;
    node.memory_reserved_bytes = 0;
    node.session_memory = {};
  }
}

std::vector<NodeCapacity> ListNodeCapacities(const ClusterView& view,
                                             const std::set<NodeId>& excluded_nodes,
                                             const DecodeModel& decode_model,
                                             int context_token_count, PrefillUrgency urgency) {
  std::vector<NodeCapacity> nodes;
  for (const auto& [id, node] : view.nodes) {
    if (!node.is_reachable) continue;
    NodeCapacity& capacity =
        nodes.emplace_back(DescribeNode(node, decode_model, context_token_count, urgency));
    capacity.id = &id;
    if (const auto backlog = view.link_backlogs.find({LinkId::Kind::kNodeOutbound, id});
        backlog != view.link_backlogs.end())
      capacity.send_start_seconds = ConvertToSeconds(backlog->second);
    capacity.accepts_tasks = node.AcceptsTasks() && !excluded_nodes.contains(id);
    if (HasShortTasks(view, context_token_count))
      capacity.session_penalty_seconds += ComputeFirstSessionPenaltySeconds(node, decode_model);
  }
  std::vector<const NodeId*> ids(nodes.size());
  std::ranges::transform(nodes, ids.begin(), &NodeCapacity::id);
  const auto shared_links = std::make_shared<const SharedLinks>(view, ids);
  const double link_share = PredictLinkShare(nodes);
  for (NodeCapacity& node : nodes) {
    node.shared_links = shared_links;
    node.send_bytes_per_second *= link_share;
    node.receive_bytes_per_second *= link_share;
  }
  return nodes;
}

std::optional<int> FindNodeIndex(std::span<const NodeCapacity> nodes, const NodeId& id) {
  const auto found = std::ranges::lower_bound(
      nodes, id, {}, [](const NodeCapacity& node) -> const NodeId& { return *node.id; });
  if (found == nodes.end() || *found->id != id) return std::nullopt;
  return static_cast<int>(found - nodes.begin());
}

}  // namespace seqsplit
