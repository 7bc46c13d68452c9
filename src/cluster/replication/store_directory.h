#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/catalog/storage_set.h"
#include "cluster/replication/local_store.h"
#include "cluster/view.h"

namespace seqsplit {

// A token is committed once this many machines have synced it.
inline constexpr int kCommitMachineCount = 2;
// A record is kept on this many machines, if the cluster has them.
inline constexpr int kReplicaCount = 3;

// The latest status of each member's store, including this node's.
class StoreDirectory {
 public:
  StoreDirectory(const ClusterView& view, const LocalStore& local_store,
                 const StorageSet& storage_set)
      : view_(view), local_store_(local_store), storage_set_(storage_set) {}

  void Update(const NodeId& node, const wire::StoreStatus& status);

  // Returns an empty status for a node that has not reported one.
  const wire::StoreStatus& GetStatus(const NodeId& node) const;

  // Returns the last state that an earlier process of `node` reported, or an empty one.
  const wire::StoreState& GetPreviousState(const NodeId& node) { return previous_states_[node]; }

  // Returns the previous disk ID of each node that has reported a new one.
  const std::map<NodeId, uint64_t>& GetReplacedDiskIds() const { return replaced_disk_ids_; }

  // True if `node` has the copies that were lost with its earlier stores and with retired nodes.
  bool IsRestored(const NodeId& node) const;

  // True if the copies of all retired nodes are restored, as far as another node had one.
  bool IsLastRetirementRepaired() const;

  // True if `node` has reported that it cannot read its store.
  bool HasFailedToLoad(const NodeId& node) const;

  // True if `node` is reachable, admitted and accepts writes.
  bool IsWritable(const NodeId& node) const;

  // True if `node` is writable and not about to be removed, so that its copies count as replicas.
  // A drain concerns only computation, and does not change this.
  bool IsLongTermReplica(const NodeId& node) const;

  // False while this node drains or leaves, because its data directory may be copied next.
  bool CanReleaseCopies() const;

  // Returns the machines whose stores were emptied or rolled back, and are not restored yet.
  std::set<std::string> ListReplacedMachines() const;
  // Returns the number of nodes that left without a handover, and whose copies are not restored.
  int CountUnrepairedRemovals() const;
  // Returns the sum of those, and of the machines that are replaced, unreachable or unreadable.
  int CountUnavailableMachines() const;

  // Both counts stop at kReplicaCount.
  int CountWritableMachines() const;
  // Returns the number of long-term replicas that a record should have now.
  int GetTargetReplicaCount() const;

 private:
  int CountMachines(bool (StoreDirectory::*predicate)(const NodeId&) const) const;

  const ClusterView& view_;
  const LocalStore& local_store_;
  const StorageSet& storage_set_;
  std::map<NodeId, wire::StoreStatus> statuses_;
  std::map<NodeId, wire::StoreState> previous_states_;
  std::map<NodeId, uint64_t> replaced_disk_ids_;
};

}  // namespace seqsplit
