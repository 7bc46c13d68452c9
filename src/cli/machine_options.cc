#include "cli/machine_options.h"

#include <fmt/core.h>

#include <algorithm>

#include "cluster/planner/cost_model.h"
#include "cluster/planner/node_capacity.h"
#include "kernels/hardware_limits.h"

namespace seqsplit {
namespace {

// Links below this rate are assumed to be Wi-Fi.
constexpr double kMinWiredMegabitsPerSecond = 400;
constexpr Duration kWiredRoundTripTime = std::chrono::milliseconds(1);
constexpr Duration kWirelessRoundTripTime = std::chrono::milliseconds(10);

NodeTopology ReadTopology(const JsonFields& node) {
  if (!node.Contains("zones")) return {};
  const JsonFields zones = node.GetObject("zones");
  const auto read_zone = [&](const char* key) -> Zone {
    if (!zones.Contains(key)) return {};
    const JsonFields zone = zones.GetObject(key);
    return {zone.Get<std::string>("name"), zone.Get<double>("bits_per_second")};
  };
  const auto source = zones.Get<std::string>("source");
  const auto peers = node.Get<std::vector<NodeId>>("unreachable_peers", {});
  return {read_zone("channel"),
          read_zone("site"),
          source == "unknown"    ? ZoneSource::kUnknown
          : source == "measured" ? ZoneSource::kMeasured
                                 : ZoneSource::kConfigured,
          {peers.begin(), peers.end()}};
}

}  // namespace

ClusterView ReadMachines(const JsonFields& status) {
  ClusterView view;
  std::vector<JsonFields> nodes = status.GetObjects("nodes");
  if (status.Contains("workers"))
    std::ranges::copy(status.GetObjects("workers"), std::back_inserter(nodes));
  for (const JsonFields& node : nodes) {
    view.nodes[node.Get<std::string>("id")] = {
        .is_reachable = node.Get<bool>("is_reachable"),
        .is_draining = node.Get<bool>("is_draining"),
        .can_compute = node.Get<bool>("can_compute"),
        .parent = node.Get<std::string>("parent", ""),
        .thread_count = node.Get<int>("thread_count"),
        .operations_per_second = node.Get<double>("operations_per_second"),
        .slow_prefill_count = node.Get<int>("slow_prefill_count", 0),
        .memory_bytes_per_second = node.Get<double>("memory_bytes_per_second"),
        .decode_time_factor = node.Get<double>("decode_time_factor", 1),
        .send_bits_per_second = node.Get<double>("send_bits_per_second"),
        .receive_bits_per_second = node.Get<double>("receive_bits_per_second"),
        .round_trip_time = ConvertToDuration(node.Get<double>("round_trip_ms") / 1e3),
        .topology = ReadTopology(node),
        .memory_budget_bytes = node.Get<int64_t>("memory_budget_bytes")};
  }
  return view;
}

ClusterView DescribeMachines(MachineOptions options, int thread_count) {
  std::vector<double>& peaks = options.peak_teraoperations_per_second;
  if (peaks.empty() || options.memory_gigabytes_per_second == 0) {
    ThreadPool pool(thread_count);
    if (peaks.empty()) peaks = {MeasureInt8Peak(pool, std::chrono::milliseconds(200)) / 1e12};
    if (options.memory_gigabytes_per_second == 0) {
      options.memory_gigabytes_per_second = MeasureMemoryBandwidth(pool) / 1e9;
    }
  }
  if (options.topologies.empty()) options.topologies.emplace_back();
  const std::vector<double>& links = options.link_megabits_per_second;
  ClusterView view;
  for (size_t index = 0; index < std::max({links.size(), peaks.size(), options.topologies.size()});
       ++index) {
    const double link = links[index % links.size()];
    view.nodes[fmt::format("{:06}", index)] = {
        .is_reachable = true,
        .can_compute = true,
        .operations_per_second = kPrefillShareOfPeak * peaks[index % peaks.size()] * 1e12,
        .memory_bytes_per_second = options.memory_gigabytes_per_second * 1e9,
        .send_bits_per_second = link * 1e6,
        .receive_bits_per_second = link * 1e6,
        .round_trip_time =
            link < kMinWiredMegabitsPerSecond ? kWirelessRoundTripTime : kWiredRoundTripTime,
        .topology = options.topologies[index % options.topologies.size()],
        .memory_budget_bytes = static_cast<int64_t>(options.memory_budget_gigabytes * 1e9)};
  }
  return view;
}

}  // namespace seqsplit
