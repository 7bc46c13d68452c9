#include "cli/machine_options.h"

#include <fmt/core.h>

#include <algorithm>

#include "cluster/planner/cost_model.h"
#include "kernels/hardware_limits.h"

namespace seqsplit {
namespace {

// Links below this rate are assumed to be Wi-Fi.
constexpr double kMinWiredMegabitsPerSecond = 400;
constexpr Duration kWiredRoundTripTime = std::chrono::milliseconds(1);
constexpr Duration kWirelessRoundTripTime = std::chrono::milliseconds(10);

}  // namespace

ClusterView DescribeMachines(MachineOptions options, int thread_count) {
  std::vector<double>& peaks = options.peak_teraoperations_per_second;
  if (peaks.empty() || options.memory_gigabytes_per_second == 0) {
    ThreadPool pool(thread_count);
    if (peaks.empty()) peaks = {MeasureInt8Peak(pool, std::chrono::milliseconds(200)) / 1e12};
    if (options.memory_gigabytes_per_second == 0) {
      options.memory_gigabytes_per_second = MeasureMemoryBandwidth(pool) / 1e9;
    }
  }
  const std::vector<double>& links = options.link_megabits_per_second;
  ClusterView view;
  for (size_t index = 0; index < std::max(links.size(), peaks.size()); ++index) {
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
        .memory_budget_bytes = static_cast<int64_t>(options.memory_budget_gigabytes * 1e9)};
  }
  return view;
}

}  // namespace seqsplit
