#pragma once

#include <optional>
#include <set>

#include "cluster/catalog/paxos_proposer.h"
#include "cluster/catalog/peer_admission.h"

namespace seqsplit {

// Proposes the ordered changes that no client asks for. It chooses the first configuration of an
// upgrade, records members' keys, adds the storage nodes that join, retires removed ones, and
// completes what a failed proposer left unfinished.
//
// The first reachable voter acts at once. Each other one waits a little longer than the one before.
class Reconfiguration {
 public:
  Reconfiguration(const CatalogServices& services, const PeerAdmission& admission)
      : services_(services), context_(services.context), admission_(admission) {}

  // Schemas 1 and 2 name no founder, but only the node that ran `seqsplit init` has no seed. Makes
  // the upgrade prefer this node. Has no effect after the upgrade.
  void ClaimFounderRole();

  void HandleTick();
  void Poll();

 private:
  std::set<NodeId> ListDepartingNodes() const;
  // Returns nothing if the configuration has the right nodes.
  std::optional<StorageNodes> FindMembershipChange() const;
  // Returns the number of reachable voting nodes that precede this one.
  int ComputeRank() const;
  Result<wire::Decision> BuildDecision();
  void RecordKeys(wire::Configuration& configuration) const;

  CatalogServices services_;
  ReplicationContext& context_;
  const PeerAdmission& admission_;
  std::optional<PaxosProposer> proposer_;
  uint64_t slot_ = 0;
  Instant wait_start_time_;  // The latest time with no work, a new slot or a failed proposal.
  bool has_failed_ = false;
};

}  // namespace seqsplit
