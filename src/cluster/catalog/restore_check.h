#pragma once

#include "cluster/catalog/catalog_lease.h"

namespace seqsplit {

// A node without a store can outlive a restore of all storage nodes. Its removals would then expel
// restored nodes without a handover, and its configuration would exclude them. So it drops both, as
// a restart does, if it has lost its lease and meets a store that it does not know. Its state file
// refuses the removed nodes until it has a lease again.
class RestoreCheck {
 public:
  RestoreCheck(ReplicationContext& context, CatalogSync& sync, CatalogLease& lease)
      : context_(context), sync_(sync), lease_(lease) {}

  // Has to run before CatalogSync handles the request or reply that carries `status`.
  void CheckPeerStatus(const NodeId& node, const wire::StoreStatus& status);

 private:
  bool MayBeFromAnotherHistory(const NodeId& node, const wire::StoreStatus& status) const;

  ReplicationContext& context_;
  CatalogSync& sync_;
  CatalogLease& lease_;
  bool has_held_lease_ = false;  // Since the last drop, after which every store is unknown.
};

}  // namespace seqsplit
