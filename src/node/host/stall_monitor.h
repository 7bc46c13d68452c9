#pragma once

#include <chrono>
#include <optional>

namespace seqsplit {

// Logs each long gap between two ticks of the event loop, since every heartbeat, token and chunk of
// the node waits for that thread. Used on the event loop's thread only.
class StallMonitor {
 public:
  void RecordTick();

 private:
  struct Sample {
    std::chrono::steady_clock::time_point time;
    std::chrono::microseconds cpu_time;
    long sleep_count;
  };

  std::optional<Sample> last_sample_;
};

}  // namespace seqsplit
