#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/replication/broadcast.h"
#include "cluster/replication/replica.h"

namespace seqsplit {

// Finds the records of which this node has only a released summary, and that no store holds any
// more. A record can also be lost without such a summary, so it reports when as many stores as a
// record has copies are emptied or replaced by backups at once, or one is while the copies of a
// node that left without a handover are not restored.
//
// Only a lost disk or member can cause that, so a pass runs when the members' disks have changed
// and all are restored. Replies are not simultaneous, so a record that moves can be missed once; it
// counts as lost when two consecutive passes miss it.
class RecordAudit {
 public:
  RecordAudit(ReplicationContext& context, Replica& replica)
      : context_(context), replica_(replica) {}

  void HandleRequest(const ReplyAddress& address, const wire::RecordIdList& request);
  void HandleTick();

  // Serves an AcceptRecordLossCall: erases the evidence of the losses that were found so far.
  void AcceptLoss(CallId call_id);

  int CountLostRecords() const;
  bool MayHaveLostRecords() const { return context_.store.GetVoterState().may_have_lost_records(); }
  // True if a pass is due or running, so that CountLostRecords can still grow.
  bool IsRunning() const;

 private:
  // Returns an empty map unless every member is reachable and restored.
  std::map<NodeId, uint64_t> ListRestoredDisks() const;
  void DetectEmptiedStores();
  void CollectReplies();
  void StartBatch();
  void FinishPass();

  ReplicationContext& context_;
  Replica& replica_;
  std::map<NodeId, uint64_t> disk_ids_;  // Those that the current pass checks.
  std::optional<std::string> cursor_;    // The last ID that the current pass has requested.
  std::optional<Broadcast> broadcast_;
  std::set<std::string> missing_ids_;
  std::set<std::string> previous_missing_ids_;
  Instant next_pass_time_ = Instant::max();
  std::set<std::string> lost_ids_;
  bool is_count_final_ = true;
};

}  // namespace seqsplit
