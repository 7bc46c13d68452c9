#include "cluster/zones/probe_budget.h"

#include "base/integer_math.h"
#include "cluster/planner/node_capacity.h"

namespace seqsplit {
namespace {

constexpr double kCheckShare = 0.006;
constexpr double kMeasurementShare = 0.002;
// What a zone may spend at once, which is enough for several changes of a link.
constexpr double kBurstSeconds = 20;

}  // namespace

int CountSharingNodes(const ClusterView& view, const NodeId& node) {
  const std::string& channel = view.nodes.at(node).topology.channel.name;
  int node_count = 0;
  int storage_node_count = 0;
  int channel_node_count = 0;
  bool has_site = false;
  for (const auto& [id, state] : view.nodes) {
    if (!state.is_reachable) continue;
    ++node_count;
    storage_node_count += state.stores_records ? 1 : 0;
    channel_node_count += !channel.empty() && state.topology.channel.name == channel ? 1 : 0;
    has_site |= !state.topology.site.name.empty();
  }
  // A node's partners are storage nodes, which can be in any site.
  return has_site ? node_count
                  : std::max(channel_node_count,
                             DivideRoundingUp(node_count, std::max(storage_node_count, 1)));
}

Duration ProbeBudget::ComputeCheckInterval(double bit_count, double zone_bits_per_second) const {
  return ConvertToDuration(node_count_ * bit_count / (kCheckShare * zone_bits_per_second));
}

double ProbeBudget::GetSpentSeconds(Instant now) const {
  return std::max(
      0.0, spent_seconds_ - kMeasurementShare / node_count_ * ConvertToSeconds(now - charge_time_));
}

void ProbeBudget::ChargeMeasurement(Duration duration, Instant now) {
  spent_seconds_ = GetSpentSeconds(now) + ConvertToSeconds(duration);
  charge_time_ = now;
}

bool ProbeBudget::AllowsMeasurement(Instant now) const {
  // In a large zone, the bursts of all nodes at once would fill the channel for too long.
  constexpr double kMeasurementSeconds = 1;
  return (GetSpentSeconds(now) + kMeasurementSeconds) * node_count_ < kBurstSeconds ||
         GetSpentSeconds(now) == 0;
}

}  // namespace seqsplit
