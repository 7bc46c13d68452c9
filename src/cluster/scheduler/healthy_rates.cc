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
  std::erase_if(samples_,
                [&](const auto& entry) { return now - entry.second.time > kMaxFaultDuration; });
  for (const auto& [id, node] : view.nodes) {
    if (!node.AcceptsTasks() || !node.stores_records) continue;
    Sample& sample = samples_.try_emplace(id, Sample{node}).first->second;
    if (IsImpaired(node, sample.node)) continue;
    sample.time = now;
    for (const auto rate : kRates) sample.node.*rate = std::max(sample.node.*rate, node.*rate);
  }
}

ClusterView HealthyRates::RestoreView(ClusterView view) const {
  for (auto& [id, node] : view.nodes) {
    const auto sample = samples_.find(id);
    if (sample != samples_.end() && IsImpaired(node, sample->second.node))
      node = sample->second.node;
  }
  RemoveReservations(view);
  return view;
}

}  // namespace seqsplit
