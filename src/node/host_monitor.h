#pragma once

#include <functional>
#include <thread>

#include "node/node_settings.h"

namespace prometheus {
class Registry;
}  // namespace prometheus

namespace seqsplit {

// Starts the thread that measures the CPU share and updates the metrics of this process's memory,
// open files and disk use. `on_cpu_share` runs on it. The references must outlive the thread.
std::jthread StartHostMonitor(const NodeSettings& settings, prometheus::Registry& registry,
                              std::function<void(double)> on_cpu_share);

}  // namespace seqsplit
