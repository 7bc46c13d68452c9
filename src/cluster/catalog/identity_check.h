#pragma once

#include <optional>
#include <set>

#include "cluster/replication/replication_context.h"

namespace seqsplit {

// Keeps this node from exchanging messages with another cluster or epoch. A node without a cluster
// takes that of the first member that it hears. A node that meets a later epoch stops for good if a
// recovery named it as lost, and otherwise enters it.
class IdentityCheck {
 public:
  explicit IdentityCheck(ReplicationContext& context) : context_(context) {}

  // Returns false if the message of `sender`, which has `identity`, must be dropped.
  bool AdmitSender(const NodeId& sender, const wire::ClusterIdentity& identity);

  void StampOutgoingMessages();

  // Returns why the process has to exit, once that is synced.
  std::optional<Error> GetStopReason() const;

 private:
  bool AdmitLaterEpoch(const wire::ClusterIdentity& identity);

  ReplicationContext& context_;
  std::set<NodeId> reported_nodes_;
  bool is_saving_stop_ = false;
};

}  // namespace seqsplit
