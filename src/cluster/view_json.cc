#include "cluster/view_json.h"

#include <nlohmann/json.hpp>

#include "cluster/earlier_release.h"

namespace seqsplit {
namespace {

nlohmann::json FormatZones(const NodeTopology& topology) {
  constexpr std::array kSourceNames = {"configured", "unknown", "measured"};
  const auto format_zone = [](const Zone& zone) {
    return zone.name.empty()
               ? nlohmann::json()
               : nlohmann::json{{"name", zone.name}, {"bits_per_second", zone.bits_per_second}};
  };
  return {{"source", kSourceNames.at(static_cast<size_t>(topology.source))},
          {"channel", format_zone(topology.channel)},
          {"site", format_zone(topology.site)}};
}

}  // namespace

nlohmann::json FormatViewJson(const ClusterView& view) {
  nlohmann::json nodes = nlohmann::json::array();
  for (const auto& [id, node] : view.nodes) {
    nodes.push_back({{"id", id},
                     {"machine_id", node.machine_id},
                     {"url", node.url},
                     {"is_reachable", node.is_reachable},
                     {"is_draining", node.is_draining},
                     {"stores_records", node.stores_records},
                     {"can_compute", node.can_compute},
                     {"thread_count", node.thread_count},
                     {"operations_per_second", node.operations_per_second},
                     {"memory_bytes_per_second", node.memory_bytes_per_second},
                     {"decode_time_factor", node.decode_time_factor},
                     {"send_bits_per_second", node.send_bits_per_second},
                     {"receive_bits_per_second", node.receive_bits_per_second},
                     {"zones", FormatZones(node.topology)},
                     {"unreachable_peers", node.topology.unreachable_peers},
                     {"slow_prefill_count", node.slow_prefill_count},
                     {"round_trip_ms", static_cast<double>(node.round_trip_time.count()) / 1e3},
                     {"prefill_backlog_ms", node.GetTotalBacklog().count() / 1000},
                     {"generating_session_count", node.generating_session_count},
                     {"memory_budget_bytes", node.memory_budget_bytes},
                     {"memory_reserved_bytes", node.memory_reserved_bytes}});
  }
  nlohmann::json status = {
      {"self", view.self}, {"scheduler", view.scheduler}, {"nodes", std::move(nodes)}};
  if (HasEarlierStorageNode(view)) status["has_earlier_release"] = true;
  return status;
}

}  // namespace seqsplit
