#pragma once

#include <algorithm>

#include "cluster/placement.h"
#include "cluster/planner/node_capacity.h"

namespace seqsplit {

// The link times of one placement. Chunks leave layer by layer, so each is spread evenly over the
// prefill, or over the time in which the link can serve it after its backlog.
class LinkReservations {
 public:
  LinkReservations() = default;
  // `placement` was made for `view`.
  LinkReservations(const ClusterView& view, const Placement& placement) {
    for (const auto& [link, busy_time] : placement.link_busy_times) {
      const auto backlog = view.link_backlogs.find(link);
      const Duration service_time =
          busy_time + (backlog == view.link_backlogs.end() ? Duration() : backlog->second);
      uses_.push_back(
          {link, busy_time, std::max(service_time, placement.tasks.back().predicted_finish_time)});
    }
  }

  // Adds what remains `elapsed_time` after the placement to `backlogs`.
  void AddBacklogs(Duration elapsed_time, LinkTimes& backlogs) const {
    for (const Use& use : uses_) {
      if (elapsed_time >= use.duration) continue;
      backlogs[use.link] += ScaleDuration(
          use.busy_time, 1 - ConvertToSeconds(elapsed_time) / ConvertToSeconds(use.duration));
    }
  }

 private:
  struct Use {
    LinkId link;
    Duration busy_time{0};
    Duration duration{0};
  };

  std::vector<Use> uses_;
};

}  // namespace seqsplit
