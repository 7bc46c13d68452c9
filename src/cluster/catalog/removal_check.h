#pragma once

#include <optional>
#include <vector>

#include "cluster/replication/replication_context.h"

namespace seqsplit {

// Decides whether a storage node can leave the configuration without the loss of a record.
//
// A node that can be reached hands its copies over, and reports when they have their replicas
// elsewhere. Otherwise the removal rests on the commit rule: every record is on two members, unless
// a disk or a node was lost and the restoration that follows has not finished. Absent members
// can have lost their disks, so a closed record must also have a copy on a reachable one.
class RemovalCheck {
 public:
  RemovalCheck(ReplicationContext& context, NodeId node);
  RemovalCheck(const RemovalCheck&) = delete;
  RemovalCheck& operator=(const RemovalCheck&) = delete;

  // Returns nothing while it waits. Success holds for the current slot only. Fails with
  // kUnavailable and kRemovalPendingMessage while copies are being made, and with kConflict if none
  // can be.
  std::optional<Status> Poll();

  // Adds the node's handover, if that is complete, to the configuration that starts its removal.
  void AddHandover(wire::Configuration& joint) const;

 private:
  // True if the node has reported that its copies have their replicas elsewhere.
  bool IsHandoverComplete() const;
  bool CanHandOver() const;
  void RequestHandover();
  // Returns the remaining members that can lack copies which their nodes acknowledged.
  std::vector<NodeId> ListIncompleteStores() const;
  // True if the node and the absent members are on as many machines as a record has copies.
  bool CanAllCopiesBeAbsent() const;
  Error BuildTimeoutError() const;

  ReplicationContext& context_;
  NodeId node_;
  Instant deadline_;
  Instant next_request_time_;
  uint64_t retired_digest_ = 0;  // Of the requests that `subscription_` receives replies to.
  std::optional<Messenger::Subscription> subscription_;
  wire::HandoverReply reply_;
};

}  // namespace seqsplit
