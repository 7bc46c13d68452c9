#pragma once

#include <map>
#include <string>

#include "cluster/replication/replication_context.h"

namespace seqsplit {

// Serves RetainRecordCall: renews the activity time of every reachable copy of a record that this
// node is delivering. Each renewal covers the time until the next, so the record's period starts no
// earlier than the call's end or this node's crash.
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

  void RenewRecord(RetainedRecord& record);

  ReplicationContext& context_;
  std::map<CallId, RetainedRecord> records_;
};

}  // namespace seqsplit
