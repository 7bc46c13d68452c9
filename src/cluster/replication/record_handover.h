#pragma once

#include "cluster/replication/record_repair.h"

namespace seqsplit {

// The departing node's side of a RemovalCheck. While requests arrive, its store is leaving: its
// copies do not count as replicas, so every holder's RecordRepair copies them to other nodes. The
// state lapses when the requests stop, so an abandoned removal changes nothing.
class RecordHandover {
 public:
  RecordHandover(ReplicationContext& context, RecordRepair& repair)
      : context_(context), repair_(repair) {}

  void HandleRequest(const ReplyAddress& address, const wire::HandoverRequest& request);
  void HandleTick();

 private:
  void UpdateAbsentNodes();

  ReplicationContext& context_;
  RecordRepair& repair_;
  Instant start_time_;
  Instant end_time_;
  uint64_t retired_digest_ = 0;    // At `start_time_`.
  std::set<NodeId> absent_nodes_;  // The members that have been unreachable since `start_time_`.
};

}  // namespace seqsplit
