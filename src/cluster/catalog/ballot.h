#pragma once

#include <utility>

#include "cluster/replication.pb.h"

namespace seqsplit {

// Returns the value by which ballots are compared.
inline std::pair<uint64_t, uint64_t> GetRank(const wire::Ballot& ballot) {
  return {ballot.number(), ballot.proposer_id()};
}

// Keeps the greater promise, and the greater accepted ballot with its decision.
inline void MergeAcceptorState(const wire::AcceptorState& source, wire::AcceptorState& target) {
  if (GetRank(source.promised()) > GetRank(target.promised()))
    *target.mutable_promised() = source.promised();
  if (GetRank(source.accepted()) > GetRank(target.accepted())) {
    *target.mutable_accepted() = source.accepted();
    *target.mutable_decision() = source.decision();
  }
}

}  // namespace seqsplit
