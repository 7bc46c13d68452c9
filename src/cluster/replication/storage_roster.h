#pragma once

#include <map>

#include "cluster/replication/catalog.h"
#include "cluster/view.h"

namespace seqsplit {

// The nodes that can hold copies, according to the catalog. Quorums count these, not the view's
// members, because a node can join where this one does not see it; see StorageAdmission.
class StorageRoster {
 public:
  StorageRoster(const Catalog& catalog, const ClusterView& view) : catalog_(catalog), view_(view) {
    Update();
  }

  // Recomputes the roster from the catalog and the view.
  void Update();
  bool IsOutdated() const { return catalog_digest_ != catalog_.GetDigest(); }

  // Maps each node that has applied and is not retired to whether it is admitted.
  const std::map<NodeId, bool>& GetMembers() const { return members_; }
  bool IsAdmitted(const NodeId& node) const;
  bool HasAdmittedMember() const;

  // A hash of the nodes whose copies are gone: they were removed, or now only lend compute.
  uint64_t GetRetiredDigest() const { return retired_digest_; }

 private:
  const Catalog& catalog_;
  const ClusterView& view_;
  uint64_t catalog_digest_ = 0;
  std::map<NodeId, bool> members_;
  uint64_t retired_digest_ = 0;
};

// Returns the catalog entry with which `node` applies, or the one that supersedes it on admission.
wire::CatalogEntry BuildRosterEntry(const NodeId& node, bool is_admitted);

}  // namespace seqsplit
