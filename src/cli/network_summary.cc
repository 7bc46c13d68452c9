#include "cli/network_summary.h"

#include <fmt/format.h>

#include "cli/machine_options.h"

namespace seqsplit {
namespace {

// A node with less cannot send the summaries of a short task while it computes them.
constexpr double kMinBitsPerSecondPerNode = 25e6;
constexpr size_t kMaxListedNodeCount = 8;

struct ZoneMembers {
  std::vector<NodeId> nodes;
  double bits_per_second = 0;
};

std::string FormatNodes(std::vector<NodeId> nodes) {
  if (const size_t count = nodes.size(); count > kMaxListedNodeCount) {
    nodes.resize(kMaxListedNodeCount);
    nodes.back() = fmt::format("and {} more", count - kMaxListedNodeCount + 1);
  }
  return fmt::format("{}", fmt::join(nodes, ", "));
}

}  // namespace

std::vector<NetworkFinding> ListNetworkFindings(const nlohmann::json& status) {
  std::vector<NetworkFinding> findings;
  std::map<std::pair<bool, std::string>, ZoneMembers> zones;
  std::vector<NodeId> unsurveyed_nodes;
  const ClusterView view = ReadMachines(JsonFields(status, "cluster status"));
  for (const auto& [id, node] : view.nodes) {
    if (!node.is_reachable) continue;
    if (node.topology.source == ZoneSource::kUnknown) unsurveyed_nodes.push_back(id);
    for (const Zone* zone : {&node.topology.channel, &node.topology.site}) {
      if (zone->name.empty()) continue;
      ZoneMembers& members = zones[{zone == &node.topology.channel, zone->name}];
      members.nodes.push_back(id);
      members.bits_per_second = std::max(members.bits_per_second, node.GetZoneRate(*zone));
    }
    if (node.slow_prefill_count < kErraticSlowPrefillCount) continue;
    findings.push_back(
        {"node " + id,
         fmt::format("{} of its recent prefills ran at about half its rate or less, so it gets "
                     "less work; check its CPU steal time, cooling and swap",
                     node.slow_prefill_count)});
  }
  for (const auto& [key, members] : zones) {
    const auto& [is_channel, name] = key;
    NetworkFinding& finding = findings.emplace_back(fmt::format(
        "zone {} ({} of {:.0f} Mbit/s: {})", name, is_channel ? "one channel" : "one uplink",
        members.bits_per_second / 1e6, FormatNodes(members.nodes)));
    const auto usable_count =
        static_cast<size_t>(members.bits_per_second / kMinBitsPerSecondPerNode);
    if (is_channel && members.nodes.size() > std::max<size_t>(usable_count, 1)) {
      finding.problem = fmt::format(
          "it carries the work of only about {} of its {} nodes at once; connect the others by "
          "cable",
          std::max<size_t>(usable_count, 1), members.nodes.size());
    }
  }
  if (!unsurveyed_nodes.empty() && view.nodes.size() > 1)
    findings.push_back(
        {fmt::format("zones (not yet measured for {})", FormatNodes(unsurveyed_nodes))});
  return findings;
}

}  // namespace seqsplit
