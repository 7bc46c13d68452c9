#pragma once

#include <functional>
#include <optional>
#include <set>

#include "cluster/catalog/catalog_lease.h"
#include "cluster/catalog/quorum_round.h"

namespace seqsplit {

// What a change of the catalog works with. All of it must outlive the change.
struct CatalogServices {
  ReplicationContext& context;
  CatalogSync& sync;
  const CatalogLease& lease;
};

// A single-decree Paxos proposer for the slot after this node's configuration.
//
// Both phases are QuorumRounds, so a chosen decision also has every earlier confirmed change on a
// quorum. A joint configuration is first confirmed, so that no lease still rests on the old set
// alone when the new set takes over.
class PaxosProposer {
 public:
  // Runs after the first phase, unless a voter has already accepted a decision.
  using DecisionBuilder = std::function<Result<wire::Decision>()>;

  // `departing_nodes` is passed to each QuorumRound, and `is_starved` is as in QuorumRequest.
  PaxosProposer(const CatalogServices& services, std::set<NodeId> departing_nodes,
                DecisionBuilder build_decision, bool is_starved = false);

  // Returns nothing while it waits. Succeeds once this node has applied the slot's decision, which
  // can be another proposer's. Fails with kUnavailable or with the builder's error.
  std::optional<Status> Poll();

  // This node's exchanges wait behind such a decision, so its lease can end meanwhile.
  bool IsSendingLargeDecision() const { return round_ && round_->HasLargeDecision(); }

 private:
  enum class Phase : uint8_t { kConfirmJointConfiguration, kPrepare, kAccept };

  void StartRound();
  // Returns the proposal's result if it has ended.
  std::optional<Status> FinishPhase(const wire::AcceptorState& votes);

  CatalogServices services_;
  std::set<NodeId> departing_nodes_;
  DecisionBuilder build_decision_;
  bool is_starved_;
  uint64_t slot_;
  Phase phase_;
  wire::Ballot ballot_;
  wire::Decision decision_;
  std::optional<QuorumRound> round_;
  Instant next_round_time_;
  int preemption_count_ = 0;
};

}  // namespace seqsplit
