#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/catalog/ballot.h"
#include "cluster/outbox.h"
#include "simulator/environment.h"

namespace seqsplit::simulator {

// Checks each message that a node sends. A violation names its checker:
//   agreement  once a quorum has accepted a decision, no other is proposed or learned for its slot
//   secret     no node is sent the entry that removes it
class CatalogChecker {
 public:
  explicit CatalogChecker(Environment& environment) : environment_(environment) {}

  void CheckMessage(int sender, const OutgoingMessage& message);

 private:
  struct ProposedDecision {
    std::string bytes;
    Duration request_time{0};
    std::set<NodeId> acceptors;
  };
  using BallotRank = decltype(GetRank({}));

  void CheckProposal(int sender, const wire::QuorumRequest& request);

  Environment& environment_;
  std::map<uint64_t, std::map<BallotRank, ProposedDecision>> proposals_;  // By slot.
  std::map<uint64_t, std::string> configurations_;                        // Serialized, by slot.
};

}  // namespace seqsplit::simulator
