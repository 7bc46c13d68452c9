#include "cluster/catalog/restore_check.h"

namespace seqsplit {

void RestoreCheck::CheckPeerStatus(const NodeId& node, const wire::StoreStatus& status) {
  if (context_.view.nodes.at(context_.view.self).stores_records) return;
  has_held_lease_ |= lease_.IsHeld();
  if (!has_held_lease_ || lease_.IsHeld() || context_.catalog.GetRemovedNodes().empty() ||
      !MayBeFromAnotherHistory(node, status)) {
    return;
  }
  has_held_lease_ = false;
  context_.catalog.DropRemovalsAndSecrets();
  context_.storage_set.AdoptIdentity(context_.storage_set.GetConfiguration().identity());
  sync_.DropExchanges();
  lease_.UpdateState();
}

bool RestoreCheck::MayBeFromAnotherHistory(const NodeId& node,
                                           const wire::StoreStatus& status) const {
  // Another node without a store would pass the removals on to the restored nodes.
  if (!status.is_loaded()) return status.slot() != context_.storage_set.GetSlot();
  const CatalogExchange* exchange = sync_.FindExchange(node);
  return exchange == nullptr || exchange->status.state().disk_id() != status.state().disk_id();
}

}  // namespace seqsplit
