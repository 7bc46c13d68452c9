#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/replication/broadcast.h"
#include "cluster/replication/replica.h"

namespace seqsplit {

// Finds the records that this node has released and that no store holds any more.
//
// Only a lost disk or member can cause that, so a pass runs when the members' disks have changed
// and all are restored. Replies are not simultaneous, so a record that moves can be missed once; it
// counts as lost when two consecutive passes miss it.
class RecordAudit {
 public:
  RecordAudit(ReplicationContext& context, const Replica& replica)
      : context_(context), replica_(replica) {}

  void HandleRequest(const ReplyAddress& address, const wire::RecordIdList& request);
  void HandleTick();

  int CountLostRecords() const { return lost_record_count_; }
  // True if a pass is due or running, so that CountLostRecords can still grow.
  bool IsRunning() const;

 private:
  // Returns an empty map unless every member is reachable and restored.
  std::map<NodeId, uint64_t> ListRestoredDisks() const;
  void CollectReplies();
  void StartBatch();
  void FinishPass();

  ReplicationContext& context_;
  const Replica& replica_;
  std::map<NodeId, uint64_t> disk_ids_;  // Those that the current pass checks.
  std::optional<std::string> cursor_;    // The last ID that the current pass has requested.
  std::optional<Broadcast> broadcast_;
  std::set<std::string> missing_ids_;
  std::set<std::string> previous_missing_ids_;
  Instant next_pass_time_ = Instant::max();
  int lost_record_count_ = 0;
  bool is_count_final_ = true;
};

}  // namespace seqsplit
