#include "cluster/replication/cancellation_finalizer.h"

namespace seqsplit {

void CancellationFinalizer::Poll() {
  auto& proposals = context_.proposed_cancellations;
  if (change_ && change_->Poll()) {
    // A session that still waits proposes again.
    proposals.clear();
    change_.reset();
  }
  // A decided length needs no confirmation: a node that lacks it learns it from its own proposal.
  const size_t decided_count = std::erase_if(proposals, [&](const auto& entry) {
    return context_.catalog.FindFinalLength(entry.first).has_value();
  });
  if (decided_count > 0) change_.reset();
  if (!change_ && !proposals.empty()) change_.emplace(services_, [this] { return BuildChange(); });
}

Result<PreparedChange> CancellationFinalizer::BuildChange() const {
  PreparedChange change{.is_ordered = true};
  for (const auto& [response_id, marker] : context_.proposed_cancellations) {
    if (!context_.catalog.FindFinalLength(response_id)) *change.entries.Add() = marker;
  }
  if (!change.entries.empty()) return change;
  return MakeError(ErrorCode::kConflict, "Every proposed cancellation has its final length.");
}

}  // namespace seqsplit
