#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/catalog/catalog_lease.h"

namespace seqsplit {

// Keeps this node from exchanging data with another cluster or epoch, so that two histories never
// merge. A node without a cluster takes that of the first member that it hears.
//
// Stores that catch up without a quorum of voters start an epoch, which only the stores that were
// present may enter. If two epochs meet, the later one prevails, unless the earlier one has a
// storage node that the later one never knew: that one then began from outdated copies. The other
// side stops serving, and rejoins with empty stores.
class IdentityCheck {
 public:
  IdentityCheck(ReplicationContext& context, CatalogLease& lease);

  // Returns false if `envelope` must be dropped.
  bool AdmitSender(const NodeId& sender, const wire::Envelope& envelope);

  void StampOutgoingMessages();

 private:
  void AdoptFirstIdentity(const wire::ClusterIdentity& identity);
  bool CanEnterEpoch(const wire::ClusterIdentity& identity) const;
  void ResolveEpochConflict(const NodeId& sender, const wire::Envelope& envelope);
  bool IsStorageMember() const;
  wire::EpochSummary BuildEpochSummary() const;
  void LogIgnoredNode(const NodeId& node, const std::string& cause);

  ReplicationContext& context_;
  CatalogLease& lease_;
  std::set<NodeId> reported_nodes_;
  std::map<NodeId, uint64_t> peer_epoch_ids_;  // From each peer's latest message of this cluster.
};

}  // namespace seqsplit
