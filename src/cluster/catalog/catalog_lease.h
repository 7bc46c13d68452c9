#pragma once

#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "cluster/catalog/catalog_sync.h"

namespace seqsplit {

// Derives from the exchanges whether this node may answer clients, and whether its store votes.
//
// The node holds a lease while the voting nodes whose catalogs it has recently merged, itself
// included, are a quorum. A store votes once the peers have checked it for a rollback. One that is
// new or rolled back must also catch up, with voting peers that are a quorum by themselves, or with
// all peers, which starts an epoch. Reachable nodes outside its configuration count too, because
// that can be outdated. A corrupt store or an outdated copy is replaced by an empty one instead.
class CatalogLease {
 public:
  CatalogLease(ReplicationContext& context, const CatalogSync& sync)
      : context_(context), sync_(sync) {}

  // Runs at each tick, and after each change of the exchanges or the configuration.
  void UpdateState();

  // Ends the lease for good: a member has rejected this node as removed.
  void MarkRemoved() { is_removed_ = true; }
  // There is no lease or vote while `node`, whose epoch prevails over this node's, is heard.
  void SuspendForPrevailingNode(const NodeId& node);
  // There is no lease or vote while a member with a lease rejects this node. Each has a majority of
  // another history, and they cannot merge. Returns true if `nodes` is new.
  bool SetExcludingNodes(const std::set<NodeId>& nodes) {
    if (excluding_nodes_.empty()) excluded_slot_ = context_.storage_set.GetSlot();
    return std::exchange(excluding_nodes_, nodes) != nodes;
  }

  // A store votes only once these nodes have been dialled. The node at one's address can know of a
  // rollback of this store, or of a restore that has replaced this cluster.
  void SetUndialledNodes(std::set<NodeId> nodes) { undialled_nodes_ = std::move(nodes); }

  bool IsHeld() const { return context_.core.now < end_time_; }
  // True if the lease rests on exchanges that started at `time` or later.
  bool IsRenewedSince(Instant time) const {
    return IsHeld() && time + kCatalogLeaseDuration <= end_time_;
  }

  // Returns the storage nodes that this node does not reach.
  std::vector<NodeId> ListMissingNodes() const;
  // Returns kUnavailable, with the machines that an administrator has to switch on.
  Error MakeQuorumError() const;

 private:
  // Returns the peers among the storage nodes whose latest exchange satisfies `predicate`.
  std::set<NodeId> SelectPeers(const std::function<bool(const CatalogExchange&)>& predicate) const;
  bool HasPassedVerification();
  void UpdateCatchUp();
  void DisableKeysOfReplacedMajority();
  void StartEpoch(const std::set<NodeId>& peers);
  // Asks for an empty store in place of an unusable one, once the peers have every change.
  void UpdateRejoinRequest();
  bool HasAllPeers(const std::set<NodeId>& peers) const;
  std::vector<NodeId> ListOutdatedCopies() const;
  bool IsSuspended() const { return context_.core.now < suspension_end_time_; }
  bool HasMergedReachablePeers() const;
  Instant ComputeEndTime() const;
  void LogMissingLease();

  ReplicationContext& context_;
  const CatalogSync& sync_;
  Instant end_time_ = Instant::min();
  std::optional<Instant> grace_end_time_;
  std::optional<Instant> warning_time_;
  bool is_removed_ = false;
  std::set<NodeId> excluding_nodes_;
  std::set<NodeId> undialled_nodes_;
  uint64_t excluded_slot_ = 0;  // At the start of the exclusion. The store votes in a later one.
  NodeId prevailing_node_;
  Instant suspension_end_time_ = Instant::min();
};

}  // namespace seqsplit
