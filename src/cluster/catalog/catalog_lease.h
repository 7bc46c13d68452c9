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
// all peers. Reachable nodes outside its configuration count too, because that can be outdated.
class CatalogLease {
 public:
  CatalogLease(ReplicationContext& context, const CatalogSync& sync)
      : context_(context), sync_(sync) {}

  // Runs at each tick, and after each change of the exchanges or the configuration.
  void UpdateState();

  // Ends the lease for good: a member has rejected this node as removed.
  void MarkRemoved() { is_removed_ = true; }
  // True if this node was removed, and a restore can have undone its handover.
  bool IsRemovedAfterRestore() const;
  // There is no lease or vote while a member with a lease rejects this node. Each has a majority of
  // another history, and they cannot merge. Returns true if `nodes` is new.
  bool SetExcludingNodes(const std::set<NodeId>& nodes) {
    if (excluding_nodes_.empty()) excluded_slot_ = context_.storage_set.GetSlot();
    return std::exchange(excluding_nodes_, nodes) != nodes;
  }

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
  // Returns true if `replaced_nodes_` then has as many nodes as a record has copies.
  bool UpdateReplacedNodes();
  // True if no member is restored, including at least one that votes with its earlier store.
  bool HasUnrepairedRetirement() const;
  // After its catch-up, a store from a backup awaits every member to get its copies. One that
  // returns emptied knows no earlier member, so this store has to record those.
  void UpdateBackupMembers();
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
  uint64_t excluded_slot_ = 0;  // At the start of the exclusion. The store votes in a later one.
  // The nodes whose stores were replaced, or removed without a handover and a repair, at any time
  // of this store's catch-up or, if it is from a backup, before it had its copies.
  std::set<NodeId> replaced_nodes_;
};

}  // namespace seqsplit
