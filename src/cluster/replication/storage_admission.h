#pragma once

#include <optional>

#include "cluster/replication/broadcast.h"
#include "cluster/replication/catalog_sync.h"

namespace seqsplit {

// Adds this node to the StorageRoster. No record is written to a node before its admission.
//
// The node applies with a catalog entry, and is admitted once two admitted nodes have synced that
// entry. The replies of all but one node then include one that names it, so a lookup never
// overlooks a holder. While fewer than two nodes are admitted, every node of the roster has to
// reply instead.
//
// A new cluster has no admitted node, and needs the application of every storage node in the view.
// A node that has seed addresses applies to it only after it has the catalog of a seed, so an
// emptied node and a new one, cut off from the others, do not form a second cluster.
class StorageAdmission {
 public:
  StorageAdmission(ReplicationContext& context, const CatalogSync& sync)
      : context_(context), sync_(sync) {}

  void Poll();

 private:
  void MergeOwnEntry(bool is_admitted);
  bool HasEnoughReplies() const;

  ReplicationContext& context_;
  const CatalogSync& sync_;
  std::optional<Broadcast> application_;
  std::optional<Instant> warning_time_;
};

}  // namespace seqsplit
