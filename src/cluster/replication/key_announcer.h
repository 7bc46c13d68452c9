#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/replication/replica.h"

namespace seqsplit {

// Sends the idempotency keys of this node's copies to stores that lack them, so that a majority
// knows each key also after members have joined or lost their disks, and after an upgrade.
//
// A pass to a store starts when its epoch or disk changes. It offers a batch of IDs, and sends the
// votes on those that the store asks for, a few at a time.
//
// An emptied or rolled-back store counts in no key's majority until it has its votes again. Once it
// has caught up with the catalog, each peer makes a full pass, which also has the votes on records
// without a local copy. The store needs those of a majority that lacks no votes, or of all peers.
// A joined store gets them likewise, and counts in part until then; see key_quorum.h.
class KeyAnnouncer {
 public:
  KeyAnnouncer(ReplicationContext& context, const Replica& replica)
      : context_(context), replica_(replica) {}

  void HandleOffer(const ReplyAddress& address, const wire::RecordIdList& offer);
  void HandleVotesSent(const NodeId& sender, const wire::KeyVotesSent& report);
  void HandleTick();

 private:
  // A change of any of these restarts a pass.
  struct PassParameters {
    ConnectionEpoch epoch;
    uint64_t disk_id = 0;
    bool is_full = false;
    bool is_complete = false;  // The pass is full, and this node's store lacks no votes.

    bool operator==(const PassParameters&) const = default;
  };

  struct Pass {
    PassParameters parameters;
    Messenger::Subscription subscription;
    std::optional<std::string> cursor = "";  // The last ID that was visited. Unset at the end.
    std::vector<std::string> requested_ids;
    int pending_reply_count = 0;
    Instant send_time;                    // Of the latest request.
    std::optional<Instant> restart_time;  // Set if a vote of a full pass has failed.
    Instant next_report_time = Instant::min();
  };

  PassParameters SelectParameters(const NodeId& node) const;
  void StartPass(const NodeId& node);
  void AdvancePass(const NodeId& node, Pass& pass);
  void SendOffer(const NodeId& node, Pass& pass);
  void SendVotes(const NodeId& node, Pass& pass);
  void SendRequest(const NodeId& node, Pass& pass, wire::ReplicationMessage message);
  bool HasRestoredVotes() const;

  ReplicationContext& context_;
  const Replica& replica_;
  std::map<NodeId, Pass> passes_;
  std::map<NodeId, wire::KeyVotesSent> reports_;  // Of the full passes to this node.
};

}  // namespace seqsplit
