#pragma once

#include <map>
#include <string>

#include "cluster/replication/open_records.h"
#include "cluster/replication/replica.h"

namespace seqsplit {

// Lets this node's gateway open each unfinished background response of which the node has a copy
// that has stopped growing. The gateway continues it unless another one is generating it.
class BackgroundMonitor {
 public:
  BackgroundMonitor(ReplicationContext& context, Replica& replica, OpenRecords& open_records)
      : context_(context), replica_(replica), open_records_(open_records) {}

  // Polls at most one response, and none unless `can_continue`.
  void HandleTick(bool can_continue);

 private:
  struct Progress {
    int token_count = -1;
    Duration poll_interval{};
    Instant poll_time{};
  };

  void SchedulePoll(Progress& progress, Duration interval);

  ReplicationContext& context_;
  Replica& replica_;
  OpenRecords& open_records_;
  std::map<std::string, Progress> progress_by_response_id_;
};

}  // namespace seqsplit
