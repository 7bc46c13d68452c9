#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster/replication/replica.h"

namespace seqsplit {

// Tells the stores that missed a repair to release their copies. Such a store cannot detect the
// surplus itself, because every store in its old locations can be reachable again.
//
// The first listed replica of each repaired record repeats its LocationUpdate to the unlisted
// stores. It passes over its records at a bounded rate: soon after a store or a connection changes,
// and then at growing intervals. `context` and `replica` must outlive the object.
class LocationAnnouncer {
 public:
  LocationAnnouncer(ReplicationContext& context, const Replica& replica)
      : context_(context), replica_(replica) {}

  void HandleTick();

 private:
  void DetectStoreChange();
  // Returns the number of messages sent.
  int AnnounceLocations(const wire::RecordSummary& summary);

  ReplicationContext& context_;
  const Replica& replica_;
  std::map<NodeId, ConnectionEpoch> epochs_;  // Of the long-term replicas.
  std::optional<std::string> cursor_;         // The last ID that the current pass visited.
  Duration pass_interval_{0};
  Instant next_pass_time_ = Instant::max();
};

}  // namespace seqsplit
