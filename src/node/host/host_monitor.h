#pragma once

#include <functional>
#include <thread>

#include "node/node_settings.h"

namespace prometheus {
class Registry;
}  // namespace prometheus

namespace seqsplit {

// The functions run on the monitor's thread.
struct HostMonitorOptions {
  int64_t memory_budget_bytes = 0;
  int64_t heap_reserve_bytes = 0;
  std::function<bool()> is_idle;
  std::function<void(double cpu_share)> on_cpu_share;
};

// Starts a thread that measures the CPU share, keeps the process's gauges in `registry` current and
// trims the heap. Its reads of /proc and the data directory can block, so they stay off the event
// loop. `settings` and `registry` must outlive the thread.
std::jthread StartHostMonitor(const NodeSettings& settings, prometheus::Registry& registry,
                              HostMonitorOptions options);

}  // namespace seqsplit
