#pragma once

// Infers zones: two transfers share a capacity if they are slower together than one after the
// other. See journal/zones.md.

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "cluster/view.h"

namespace seqsplit {

// A transfer at full rate, which `node` runs and times.
struct ProbeFlow {
  NodeId node;
  NodeId partner;  // The parent, if `node` is a worker.
  bool is_sending = false;

  const NodeId& GetSender() const { return is_sending ? node : partner; }
  const NodeId& GetReceiver() const { return is_sending ? partner : node; }
  auto operator<=>(const ProbeFlow&) const = default;
};

// Runs the flows at once, and returns the sum of their bits per second, or 0 if one fails.
using FlowMeter = std::function<double(const std::vector<ProbeFlow>&)>;

// Returns the zones of `node`, and of each other node whose zones change. Returns none if a
// measurement fails. Equal results of `measure` give equal calls, so an asynchronous caller can
// replay the results that it has to learn the next measurement.
std::map<NodeId, NodeTopology> SurveyNode(const ClusterView& view, const NodeId& node,
                                          const FlowMeter& measure);

// Decides which node to survey: each new one, and then one every few minutes. Not thread-safe.
class SurveySchedule {
 public:
  // Counts the returned node as surveyed at `now`.
  std::optional<NodeId> SelectNode(const ClusterView& view, Instant now);

 private:
  struct Attempt {
    Instant time;
    double link_rate = 0;
    int failure_count = 0;
  };

  std::map<NodeId, Attempt> attempts_;
  std::optional<Instant> latest_survey_time_;
  std::optional<Instant> latest_idle_time_;
};

}  // namespace seqsplit
