#include "cluster/scheduler/healthy_rates.h"

#include <algorithm>
#include <array>

#include "cluster/planner/node_capacity.h"

namespace seqsplit {
namespace {

// A slowdown or an outage that lasts this long is the cluster's new state.
constexpr Duration kMaxFaultDuration = std::chrono::minutes(5);

const std::array kRates = {&NodeView::operations_per_second, &NodeView::send_bits_per_second,
                           &NodeView::receive_bits_per_second};

// A smaller difference from the peak is measurement noise.
bool IsImpaired(const NodeView& node, const NodeView& peak) {
  return !node.AcceptsTasks() ||
         std::ranges::any_of(kRates, [&](auto rate) { return 2 * node.*rate < peak.*rate; });
}

}  // namespace

void HealthyRates::RecordView(const ClusterView& view, Instant now) {
  if (!start_time_) start_time_ = now;
  is_recently_started_ = now - *start_time_ <= kMaxFaultDuration;
  std::erase_if(samples_,
                [&](const auto& entry) { return now - entry.second.time > kMaxFaultDuration; });
  for (const auto& [id, node] : view.nodes) {
    if (!node.AcceptsTasks()) continue;
    if (!node.stores_records) {
      samples_.insert_or_assign(id, Sample{node, now});
      continue;
    }
    Sample& sample = samples_.try_emplace(id, Sample{node}).first->second;
    sample.node.memory_budget_bytes = node.memory_budget_bytes;  // A restart can change it.
    if (IsImpaired(node, sample.node)) continue;
    sample.time = now;
    for (const auto rate : kRates) sample.node.*rate = std::max(sample.node.*rate, node.*rate);
  }
}

void HealthyRates::RecordNewWorkers(const ClusterView& view, Instant now) {
  for (const auto& [id, node] : view.nodes) {
    if (!node.stores_records && node.AcceptsTasks()) samples_.try_emplace(id, node, now);
  }
}

ClusterView HealthyRates::RestoreView(ClusterView view) const {
  for (auto& [id, node] : view.nodes) {
    const auto sample = samples_.find(id);
    if (node.stores_records && sample != samples_.end() && IsImpaired(node, sample->second.node))
      node = sample->second.node;
  }
  for (auto& [id, node] : view.nodes) {
    if (!is_recently_started_ || node.is_reachable || !node.stores_records) continue;
    NodeView assumed = view.nodes.at(view.self);
    assumed.machine_id = node.machine_id;
    // A member list that an earlier release stored has no budgets.
    if (node.memory_budget_bytes > 0) assumed.memory_budget_bytes = node.memory_budget_bytes;
    node = std::move(assumed);
  }
  for (auto& [id, node] : view.nodes) {
    if (node.stores_records) node.topology.unreachable_peers.clear();
  }
  RemoveReservations(view);
  return view;
}

bool HealthyRates::RestoreWorkers(ClusterView& view) const {
  bool has_absent_worker = false;
  for (const auto& [id, sample] : samples_) {
    if (sample.node.stores_records || view.AcceptsTasks(id)) continue;
    NodeView& worker = view.nodes[id] = sample.node;
    if (!view.IsReachable(worker.parent)) worker.parent = view.self;
    has_absent_worker = true;
  }
  RemoveReservations(view);
  return has_absent_worker;
}

}  // namespace seqsplit
