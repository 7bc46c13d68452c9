#pragma once

#include <set>
#include <vector>

#include "cluster/catalog/catalog.h"
#include "cluster/view.h"

namespace seqsplit {

using StorageNodes = google::protobuf::RepeatedPtrField<wire::StorageNode>;

void AddStorageNode(wire::Configuration& configuration, const NodeId& node,
                    const std::string& machine_id);

// Returns null if `nodes` lacks `node`.
const wire::StorageNode* FindStorageNode(const StorageNodes& nodes, const NodeId& node);

// Returns the first node of each machine, which votes for it. The founder is first.
std::vector<NodeId> ListVoters(const StorageNodes& nodes);

// True if `present` has over half of the voters of `nodes`, or half with the founder.
bool HasMajority(const StorageNodes& nodes, const std::set<NodeId>& present);

// The storage nodes according to this node's configuration. Quorums count these, not the view's
// members, because a node can join where this one does not see it.
//
// A store of schema 1 or 2 has no configuration. Until the upgrade has chosen one, the nodes are
// those that its catalog lists, and a quorum is all but one of them.
class StorageSet {
 public:
  StorageSet(LocalStore& store, const Catalog& catalog, ClusterClock& clock,
             const ClusterView& view);

  // Has no effect unless `configuration` is a later one. The
  // catalog must have every entry that the configuration's sender had. A store that turns out to
  // have lost its vote on the next slot has to catch up.
  void AdoptConfiguration(const wire::Configuration& configuration);
  // Changes the cluster or the epoch, and keeps the slot and the votes on the next one.
  void SetIdentity(const wire::ClusterIdentity& identity);
  // Recomputes the members, which before the upgrade depend on the catalog and the view.
  void UpdateMembers();

  const wire::Configuration& GetConfiguration() const { return configuration_; }
  uint64_t GetSlot() const { return configuration_.slot(); }
  bool AwaitsUpgrade() const { return GetSlot() == 0 && !members_.empty(); }
  // True during a change of membership.
  bool IsJoint() const { return !configuration_.previous_nodes().empty(); }

  // Returns the nodes that can hold copies, including those that are joining or leaving.
  const std::set<NodeId>& GetMembers() const { return members_; }
  // True if records may be written to `node`. Every node with a lease then counts it as a member.
  bool IsAdmitted(const NodeId& node) const { return admitted_nodes_.contains(node); }

  // True if `present` has a majority; during a change of membership, of both sets.
  bool HasQuorum(const std::set<NodeId>& present) const;
  // Returns the number of machines of the members among `present` that are not leaving.
  int CountMachines(const std::set<NodeId>& present) const;
  // Returns the number of machines that must have a record of a blob principal before it is
  // confirmed: three if every majority has that many, and otherwise two. A list of such records is
  // complete if fewer stores are missing.
  int GetBlobCommitMachineCount() const { return GetBlobCommitMachineCount(members_); }
  int GetBlobCommitMachineCount(const std::set<NodeId>& members) const;

  // A hash of the nodes whose copies are gone: they were removed, or became `--lend-only` members
  // in a release up to 0.2.4.
  uint64_t GetRetiredDigest() const { return configuration_.retired_digest(); }
  // Returns null unless the latest node to retire had handed its records over.
  const wire::Handover* FindHandover() const;

 private:
  void AddLegacyNodes();
  bool MayHaveLostVote() const;

  LocalStore& store_;
  const Catalog& catalog_;
  ClusterClock& clock_;
  const ClusterView& view_;
  wire::Configuration configuration_;
  std::set<NodeId> members_;
  std::set<NodeId> admitted_nodes_;
};

}  // namespace seqsplit
