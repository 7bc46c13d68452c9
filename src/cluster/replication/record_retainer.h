#pragma once

#include <map>
#include <string>

#include "cluster/replication/replication_context.h"

namespace seqsplit {

// Renews the activity time of the record's reachable copies and key votes. Returns the time at
// which the next renewal is due, which this one covers.
Instant BroadcastRenewal(ReplicationContext& context, const std::string& response_id);

// Serves RetainRecordCall: renews a record that this node is delivering, so that its period starts
// no earlier than the call's end or this node's crash.
class RecordRetainer {
 public:
  explicit RecordRetainer(ReplicationContext& context) : context_(context) {}

  void Start(CallId call_id, const RetainRecordCall& call);
  void Close(CallId call_id) { records_.erase(call_id); }
  void HandleTick();

 private:
  struct RetainedRecord {
    std::string response_id;
    Instant renewal_time;
  };

  ReplicationContext& context_;
  std::map<CallId, RetainedRecord> records_;
};

}  // namespace seqsplit
