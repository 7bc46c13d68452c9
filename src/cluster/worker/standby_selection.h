#pragma once

#include <cstdint>
#include <span>

#include "cluster/worker/standby_set.h"

namespace seqsplit {

// One session of the owner, `view.self`.
struct OwnedSession {
  StandbySet* standbys = nullptr;
  int64_t memory_bytes = 0;
  int token_count = 0;  // Of its answer so far.
};

// Replaces the lost standbys of all of an owner's sessions, adds spares, and divides the takeovers
// among the ready standbys. See journal/spare-standbys.md.
void AssignStandbys(const ClusterView& view, std::span<const OwnedSession> sessions);

}  // namespace seqsplit
