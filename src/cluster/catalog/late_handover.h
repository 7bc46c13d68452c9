#pragma once

// The handover of a removed node's records after a restore; restored_members.h says when it is due.
// Records go one way. The removed node can have been stolen, so it gets only acknowledgements, and
// the members take no vote, catalog entry or configuration from it.

#include <map>
#include <set>
#include <string>

#include "cluster/catalog/peer_admission.h"
#include "cluster/replication/record_repair.h"

namespace seqsplit {

// The removed node's side. It sends its records, one at a time, to the first member that accepts.
class LateHandoverSender {
 public:
  LateHandoverSender(ReplicationContext& context, const Replica& replica, const CatalogLease& lease,
                     const PeerAdmission& admission)
      : context_(context), replica_(replica), lease_(lease), admission_(admission) {}

  void HandleTick();
  void HandleReply(const NodeId& sender, const wire::LateHandoverMessage& reply);

 private:
  enum class Phase : uint8_t { kOffer, kWrite, kCompletion, kIdle };

  void StartPhase(Phase phase, Duration timeout);
  void SendOffers();
  void SendNextRecord();
  void SendRequest(const NodeId& node, wire::LateHandoverMessage request);

  ReplicationContext& context_;
  const Replica& replica_;
  const CatalogLease& lease_;
  const PeerAdmission& admission_;
  Phase phase_ = Phase::kOffer;
  uint64_t request_id_ = 0;
  Instant deadline_ = Instant::min();
  NodeId target_;
  ConnectionEpoch target_epoch_;
  uint64_t target_disk_id_ = 0;
  std::string pending_response_id_;
  std::map<uint64_t, std::string> cursors_;  // By disk ID, the last response ID that it has taken.
};

// The member's side. It ends the handover once repair has replicated the records.
class LateHandoverReceiver {
 public:
  LateHandoverReceiver(ReplicationContext& context, Replica& replica, RecordRepair& repair,
                       const CatalogLease& lease)
      : context_(context), replica_(replica), repair_(repair), lease_(lease) {}

  // Updates ReplicationContext::pending_handover_time_ms.
  void HandleTick();
  void HandleRequest(const NodeId& sender, const wire::LateHandoverMessage& request);

  // Ends every pending handover, for an AcceptRecordLossCall.
  void AcceptLoss();

 private:
  void StoreRecord(const NodeId& sender, uint64_t request_id, wire::WriteRequest write);
  void CompleteHandover(const NodeId& sender);
  void EndHandover(const NodeId& node);
  void SendReply(const NodeId& node, uint64_t request_id, bool is_accepted);

  ReplicationContext& context_;
  Replica& replica_;
  RecordRepair& repair_;
  const CatalogLease& lease_;
  std::map<NodeId, Instant> completion_times_;  // Of each sender's first report since its writes.
  std::set<NodeId> writing_nodes_;  // Each sender has at most one write in the store's queue.
};

}  // namespace seqsplit
