#pragma once

#include <optional>
#include <set>

#include "cluster/catalog/paxos_proposer.h"

namespace seqsplit {

// Proposes the ordered changes that no client asks for. It chooses the first configuration of an
// upgrade, adds the storage nodes that join, retires those that now only lend compute, and
// completes what a failed proposer left unfinished.
//
// The first reachable voter acts at once. Each other one waits a little longer than the one before.
class Reconfiguration {
 public:
  explicit Reconfiguration(const CatalogServices& services)
      : services_(services), context_(services.context) {}

  void HandleTick();
  void Poll();

 private:
  std::set<NodeId> ListDepartingNodes() const;
  // Returns nothing if the configuration has the right nodes.
  std::optional<StorageNodes> FindMembershipChange() const;
  // Returns the number of reachable voting nodes that precede this one.
  int ComputeRank() const;
  Result<wire::Decision> BuildDecision();

  CatalogServices services_;
  ReplicationContext& context_;
  std::optional<PaxosProposer> proposer_;
  uint64_t slot_ = 0;
  Instant wait_start_time_;  // The latest time with no work, a new slot or a failed proposal.
  bool has_failed_ = false;
};

}  // namespace seqsplit
