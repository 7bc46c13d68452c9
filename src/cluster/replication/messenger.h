#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>

#include "cluster/catalog/catalog.h"
#include "cluster/outbox.h"
#include "cluster/view.h"

namespace seqsplit {

// While a peer's epoch is constant, no message to or from it was lost and its store is the same.
struct ConnectionEpoch {
  uint64_t incarnation = 0;
  uint64_t reset_count = 0;

  bool operator==(const ConnectionEpoch&) const = default;
};

// Where and how to answer a request.
struct ReplyAddress {
  NodeId node;
  uint64_t request_id = 0;
  bool is_repair = false;
};

// Returns the repair lane for a repair's message, and otherwise the result of SelectLaneBySize.
Lane SelectLane(const wire::ReplicationMessage& message);

// Sends replication messages and routes replies to the objects that wait for them.
class Messenger {
 public:
  // A handler records the reply. It must not destroy its own subscription.
  using ReplyHandler = std::function<void(const NodeId& sender, const wire::ReplicationMessage&)>;

  // Replies with `request_id` reach `handler` until the subscription is destroyed.
  struct Subscription {
    uint64_t request_id = 0;
    std::shared_ptr<ReplyHandler> handler;
  };

  // `first_request_id` is random, so that replies to an earlier process match no subscription.
  Messenger(CoreContext& context, const ClusterView& view, const Catalog& catalog,
            uint64_t first_request_id)
      : context_(context), view_(view), catalog_(catalog), next_request_id_(first_request_id) {}

  uint64_t AllocateRequestId() { return next_request_id_++; }
  [[nodiscard]] Subscription Subscribe(ReplyHandler handler);
  void DispatchReply(const NodeId& sender, const wire::ReplicationMessage& message);
  void RemoveEndedSubscriptions();

  // Nothing is sent to a removed node, because its removal carries the new cluster secret.
  void Send(const NodeId& destination, wire::ReplicationMessage message);
  void Reply(const ReplyAddress& address, wire::ReplicationMessage message);

  void HandleConnectionReset(const NodeId& peer) { ++reset_counts_[peer]; }
  ConnectionEpoch GetEpoch(const NodeId& peer) const;

  // Runs at each tick.
  void UpdateReachability();
  // Returns the time since the tick that first found `peer` unreachable, 0 for a reachable one, and
  // the maximum for one that is not in the view.
  Duration GetUnreachableDuration(const NodeId& peer) const;

 private:
  // A quorum request on the repair lane that its peer has not answered.
  struct LargeChange {
    uint64_t request_id = 0;
    ConnectionEpoch epoch;
    Instant timeout_time;
  };

  bool HasLargeChangeInTransit(const NodeId& peer) const;

  CoreContext& context_;
  const ClusterView& view_;
  const Catalog& catalog_;
  uint64_t next_request_id_;
  std::map<uint64_t, std::weak_ptr<ReplyHandler>> handlers_;
  std::map<NodeId, uint64_t> reset_counts_;
  std::map<NodeId, Instant> unreachable_times_;
  std::map<NodeId, LargeChange> large_changes_;  // The latest for each peer.
};

}  // namespace seqsplit
