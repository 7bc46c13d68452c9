#pragma once

#include <cstdint>
#include <span>

#include "cluster/worker/standby_set.h"
#include "cluster/worker/takeover_loads.h"

namespace seqsplit {

// One session of the owner, `view.self`.
struct OwnedSession {
  StandbySet* standbys = nullptr;
  int64_t memory_bytes = 0;  // Of one copy.
  int token_count = 0;       // Of its answer so far.
  TakeoverCost takeover;
  bool is_saved = false;
  bool can_be_copied = true;
  bool has_long_rebuild = false;
};

// Replaces the standbys of an owner's sessions that are lost or whose node is full, adds spares,
// and divides the takeovers among the ready standbys. See journal/spare-standbys.md.
void AssignStandbys(const ClusterView& view, std::span<const OwnedSession> sessions,
                    bool keeps_spares = true);

}  // namespace seqsplit
