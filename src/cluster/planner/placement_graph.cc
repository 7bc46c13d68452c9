#include "cluster/planner/placement_graph.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <tuple>
#include <utility>

namespace seqsplit {
namespace {

// A relay adds latency and a node that can fail, so it must save this share of the request's time.
constexpr double kHopPenaltyShare = 0.05;

// The commit of the first token on two machines, and its delivery.
constexpr double kDeliverySeconds = 0.025;

double GetDeliverySeconds(const NodeCapacity& owner) {
  return owner.latency_seconds + kDeliverySeconds;
}

}  // namespace

PlacementGraph::PlacementGraph(const Plan& plan, const CostModel& cost_model,
                               std::span<const NodeCapacity> nodes,
                               std::span<const HeldSpan> held_spans, Layout layout,
                               int answer_token_count)
    : cost_model_(&cost_model),
      nodes_(nodes),
      layout_(std::move(layout)),
      answer_token_count_(answer_token_count),
      estimated_seconds_(layout_.back().finish_seconds -
                         nodes[layout_.back().node_index].start_seconds) {
  for (const HeldSpan& held : held_spans) {
    Span& span = spans_.emplace_back(
        Span{held.span, held.usable_end, cost_model.EstimateSpanBytes(held.span)});
    for (const int holder : held.holders) span.copies.push_back({.node_index = holder});
  }
  std::vector<int> latest_rounds(nodes.size(), -1);
  int round = 0;
  for (int task_index = 0; task_index < std::ssize(layout_); ++task_index) {
    const LayoutTask& task = layout_[task_index];
    if (latest_rounds[task.node_index] == round) ++round;
    task_rounds_.push_back(latest_rounds[task.node_index] = round);
    SelectInputs(plan, task_index);
    for (const ContextSpan& output : ListProducibleContext(plan, task.extent.range)) {
      spans_.push_back({output,
                        output.range.end,
                        cost_model.EstimateSpanBytes(output),
                        task_index,
                        {{.node_index = task.node_index}}});
    }
  }
  link_loads_.resize((round + 1) * nodes.size());
  shared_link_seconds_.resize(round + 1, std::vector<double>(GetSharedLinks().GetLinks().size()));
  RouteSpans();

  std::vector<double> free_seconds(nodes.size());
  for (int task_index = 0; task_index < std::ssize(layout_); ++task_index) {
    const int node_index = layout_[task_index].node_index;
    start_seconds_.push_back(std::max(free_seconds[node_index], nodes[node_index].start_seconds));
    SimulateTask(task_index);
    free_seconds[node_index] = layout_[task_index].finish_seconds;
  }
  const NodeCapacity& owner = nodes[layout_.back().node_index];
  layout_.back().finish_seconds +=
      cost_model.CountLogitOperations(*owner.view) / owner.operations_per_second +
      GetDeliverySeconds(owner);
}

double PlacementGraph::CountNodeOperations(size_t task_index) const {
  return CountTransferOperations(task_index) -
         cost_model_->CountSavedOperations(*nodes_[layout_[task_index].node_index].view);
}

const PlacementGraph::Copy* PlacementGraph::FindCopy(std::span<const Copy> copies, int node_index) {
  const auto found = std::ranges::find(copies, node_index, &Copy::node_index);
  return found == copies.end() ? nullptr : &*found;
}

// Covers each required span from its start, with the local span or else the one that ends last.
void PlacementGraph::SelectInputs(const Plan& plan, int task_index) {
  const LayoutTask& task = layout_[task_index];
  std::vector<int>& inputs = task_inputs_.emplace_back();
  for (const ContextSpan& required : ListRequiredContext(plan, task.extent.range.begin)) {
    for (int position = required.range.begin; position < required.range.end;) {
      std::tuple best{false, 0, -1};  // Whether it is local, its usable end, and its index.
      for (int index = 0; index < std::ssize(spans_); ++index) {
        const Span& span = spans_[index];
        if (span.span.kind != required.kind || span.span.range.begin > position ||
            span.usable_end <= position) {
          continue;
        }
        const bool is_local = FindCopy(span.copies, task.node_index) != nullptr ||
                              FindCopy(span.unrouted_copies, task.node_index) != nullptr;
        best = std::max(best, {is_local, span.usable_end, index});
      }
      const auto [is_local, usable_end, span_index] = best;
      Span& span = spans_.at(span_index);
      if (!is_local) {
        span.unrouted_copies.push_back(
            {.node_index = task.node_index, .round = task_rounds_[task_index]});
      }
      inputs.push_back(span_index);
      position = usable_end;
    }
  }
}

void PlacementGraph::RouteSpans() {
  // Consumers with a fast link, or a much faster one than the span's first holder, get it first, so
  // that they can relay it. Among them the earliest task is first, because every later task waits
  // for it. Every span's first transfer is routed before any other, because only those have no
  // choice of source.
  const auto get_rate = [&](const Copy& copy) {
    return nodes_[copy.node_index].send_bytes_per_second;
  };
  for (Span& span : spans_) {
    if (span.unrouted_copies.empty()) continue;
    const double best_rate = get_rate(std::ranges::max(span.unrouted_copies, {}, get_rate));
    const double min_relay_rate = std::min(best_rate / 2, 2 * get_rate(span.copies.front()));
    std::ranges::stable_sort(span.unrouted_copies, {}, [&](const Copy& copy) {
      return std::pair(copy.round, get_rate(copy) < min_relay_rate);
    });
    std::ranges::reverse(span.unrouted_copies);
    RouteNextCopy(span);
  }
  for (Span& span : spans_) {
    while (!span.unrouted_copies.empty()) RouteNextCopy(span);
  }
}

// A copy's source is an earlier copy, so the routes of a span form a forest.
void PlacementGraph::RouteNextCopy(Span& span) {
  Copy copy = span.unrouted_copies.back();
  span.unrouted_copies.pop_back();
  std::pair best_rank{true, std::numeric_limits<double>::infinity()};
  for (int index = 0; index < std::ssize(span.copies); ++index) {
    const Copy& source = span.copies[index];
    const NodeCapacity& node = nodes_[source.node_index];
    const double send_seconds =
        (GetLinkLoad(copy, source.node_index).sent_bytes + span.byte_count) /
            node.send_bytes_per_second +
        (span.producer_task < 0 ? node.send_start_seconds : 0);
    const std::pair rank{
        !GetSharedLinks().CanConnect(source.node_index, copy.node_index),
        std::max(send_seconds, ComputePathSeconds(source.node_index, copy, span.byte_count)) +
            node.latency_seconds + source.hop_count * kHopPenaltyShare * estimated_seconds_};
    if (rank < best_rank) {
      best_rank = rank;
      copy.source_copy = index;
    }
  }
  are_routes_connected_ &= !best_rank.first;
  Copy& source = span.copies[copy.source_copy];
  ++source.consumer_count;
  copy.hop_count = source.hop_count + 1;
  GetLinkLoad(copy, source.node_index).sent_bytes += span.byte_count;
  GetLinkLoad(copy, copy.node_index).received_bytes += span.byte_count;
  GetSharedLinks().VisitPath(
      source.node_index, copy.node_index, [&](int link, double seconds_per_byte) {
        shared_link_seconds_[copy.round][link] += span.byte_count * seconds_per_byte;
      });
  span.copies.push_back(copy);
}

double PlacementGraph::ComputePathSeconds(int source_index, const Copy& copy,
                                          double added_bytes) const {
  const SharedLinks& links = GetSharedLinks();
  double seconds = 0;
  const auto add_link = [&](int index, double seconds_per_byte) {
    const SharedLinks::Link& link = links.GetLinks()[index];
    double load_seconds = shared_link_seconds_[copy.round][index] + added_bytes * seconds_per_byte;
    if (link.parent >= 0)
      load_seconds += link_loads_[copy.round * nodes_.size() + link.parent].sent_bytes /
                      nodes_[link.parent].send_bytes_per_second;
    seconds = std::max(seconds, link.PredictSeconds(load_seconds));
  };
  links.VisitPath(source_index, copy.node_index, add_link);
  if (links.GetRelayLink(source_index) >= 0) add_link(links.GetRelayLink(source_index), 0);
  return seconds;
}

double PlacementGraph::ComputeLinkPenaltySeconds() const {
  double seconds = 0;
  for (const std::vector<double>& loads : shared_link_seconds_)
    seconds += GetSharedLinks().ComputePenaltySeconds(loads);
  return seconds;
}

const PlacementGraph::LinkLoad& PlacementGraph::GetTaskLinkLoad(size_t task_index) const {
  return link_loads_[task_rounds_[task_index] * nodes_.size() + layout_[task_index].node_index];
}

double PlacementGraph::CountTransferOperations(size_t task_index) const {
  const LinkLoad& load = GetTaskLinkLoad(task_index);
  return nodes_[layout_[task_index].node_index].operations_per_transferred_byte *
         (load.sent_bytes + load.received_bytes);
}

PlacementGraph::LinkLoad& PlacementGraph::GetLinkLoad(const Copy& copy, int node_index) {
  return link_loads_[copy.round * nodes_.size() + node_index];
}

LinkTimes PlacementGraph::ListLinkBusyTimes() const {
  LinkTimes times;
  for (const std::vector<double>& loads : shared_link_seconds_) {
    for (size_t link = 0; link < loads.size(); ++link) {
      if (loads[link] > 0)
        times[GetSharedLinks().GetLinks()[link].id] += ConvertToDuration(loads[link]);
    }
  }
  for (const Span& span : spans_) {
    for (const Copy& copy : span.copies) {
      if (span.producer_task >= 0 || copy.source_copy < 0) continue;
      const NodeCapacity& source = nodes_[span.copies[copy.source_copy].node_index];
      times[{LinkId::Kind::kNodeOutbound, *source.id}] +=
          ConvertToDuration(span.byte_count / source.send_bytes_per_second);
    }
  }
  return times;
}

Placement PlacementGraph::BuildPlacement() const {
  Placement placement{.cache_bytes = std::llround(EstimateReservedCacheBytes()),
                      .final_cache_bytes = std::llround(cost_model_->EstimateCacheBytes(
                          layout_.back().extent, answer_token_count_))};
  if (const std::optional<int> standby = SelectStandby(/*ignores_reservations=*/false)) {
    placement.standby = *nodes_[*standby].id;
    placement.standby_memory_bytes = std::llround(EstimateStandbyBytes(*standby));
  }
  placement.link_busy_times = ListLinkBusyTimes();
  // No task passes its first layer before every earlier task has started.
  double start_seconds = 0;
  for (size_t task_index = 0; task_index < layout_.size(); ++task_index) {
    const LayoutTask& task = layout_[task_index];
    const NodeCapacity& node = nodes_[task.node_index];
    start_seconds = std::max(start_seconds, start_seconds_[task_index]);
    const double compute_seconds =
        (cost_model_->CountOperations(task.extent) + CountNodeOperations(task_index)) /
        node.operations_per_second;
    // The owner starts its next task while the first token is delivered.
    const double end_seconds =
        task.finish_seconds - (task_index + 1 == layout_.size() ? GetDeliverySeconds(node) : 0);
    PlacedTask& placed = placement.tasks.emplace_back(PlacedTask{
        .node = *node.id,
        .range = task.extent.range,
        .predicted_finish_time = ConvertToDuration(task.finish_seconds),
        .predicted_compute_time = ConvertToDuration(compute_seconds),
        .predicted_busy_time =
            ConvertToDuration(std::max(end_seconds - start_seconds, compute_seconds)),
        .predicted_send_time =
            ConvertToDuration(GetTaskLinkLoad(task_index).sent_bytes / node.send_bytes_per_second),
        .memory_bytes = static_cast<int64_t>(EstimateTaskBytes(task_index)),
        .transfer_operations = CountTransferOperations(task_index)});
    for (const int span_index : task_inputs_[task_index]) {
      const Span& span = spans_[span_index];
      const Copy& copy = *FindCopy(span.copies, task.node_index);
      const Copy& source = copy.source_copy < 0 ? copy : span.copies[copy.source_copy];
      placed.inputs.push_back({span.span, *nodes_[source.node_index].id, span.usable_end});
    }
  }
  return placement;
}

}  // namespace seqsplit
