#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "simulator/simulated_cluster.h"

namespace seqsplit::simulator {

// Reports a "recovery" violation if a scheduler admits a new request while an interrupted stream
// waits for memory. It ignores what gateways claim. A stream waited for memory if its gateway had
// no job, searched repeatedly, and then placed it on the same set of nodes.
class RecoveryChecker {
 public:
  RecoveryChecker(Environment& environment, SimulatedCluster& cluster);
  RecoveryChecker(const RecoveryChecker&) = delete;
  RecoveryChecker& operator=(const RecoveryChecker&) = delete;

 private:
  using StreamKey = std::pair<int, std::string>;  // The gateway and the response ID.

  struct Wait {
    std::map<NodeId, uint64_t> compute_nodes;  // With their incarnations, in the gateway's view.
    uint64_t query_id = 0;
    Duration query_time{0};
    std::optional<Duration> retry_time;  // Of the second search.
    bool was_overtaken = false;
  };

  void CheckMessage(int sender, int receiver, const wire::SessionMessage& message);
  void RecordSearch(int gateway, const wire::HoldingsQuery& query);
  void RecordAdmission(int scheduler);
  std::map<NodeId, uint64_t> ListComputeNodes(int gateway) const;

  Environment& environment_;
  SimulatedCluster& cluster_;
  std::map<std::pair<uint64_t, int>, StreamKey> jobs_;  // By job ID and owner.
  std::map<StreamKey, Wait> waits_;
  std::set<uint64_t> new_request_ids_;
};

}  // namespace seqsplit::simulator
