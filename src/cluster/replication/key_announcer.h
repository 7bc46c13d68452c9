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
class KeyAnnouncer {
 public:
  KeyAnnouncer(ReplicationContext& context, const Replica& replica)
      : context_(context), replica_(replica) {}

  void HandleOffer(const ReplyAddress& address, const wire::RecordIdList& offer);
  void HandleTick();

 private:
  struct Pass {
    ConnectionEpoch epoch;
    uint64_t disk_id = 0;
    Messenger::Subscription subscription;
    std::optional<std::string> cursor = "";  // The last ID that was visited. Unset at the end.
    std::vector<std::string> requested_ids;
    int pending_reply_count = 0;
  };

  void StartPass(const NodeId& node);
  void SendOffer(const NodeId& node, Pass& pass);
  void SendVotes(const NodeId& node, Pass& pass);
  void SendRequest(const NodeId& node, Pass& pass, wire::ReplicationMessage message);

  ReplicationContext& context_;
  const Replica& replica_;
  std::map<NodeId, Pass> passes_;
};

}  // namespace seqsplit
