#pragma once

#include <functional>
#include <map>
#include <optional>

#include "cluster/outbox.h"
#include "cluster/replication/cluster_clock.h"

namespace seqsplit {

// True if the store has every change that its node ever acknowledged, so that it counts in quorums.
inline bool IsVoting(const wire::StoreStatus& status) {
  return status.is_loaded() && status.is_verified() && !status.needs_catch_up();
}

// The core's side of this node's store: pending commands, the store's identity and its voter state.
// After any failed command, or while the disk hangs, the store accepts no writes. After an I/O
// failure, it accepts them again when a probe succeeds; after corruption, or if it could not be
// loaded, it does not.
class LocalStore {
 public:
  using Continuation = std::function<void(StoreEvent)>;
  using FlushHandler = std::function<void(bool is_stored)>;

  // `random_id` identifies this process, and the store too if that is new.
  LocalStore(CoreContext& context, const ClusterClock& clock, const StoreSnapshot& snapshot,
             uint64_t random_id);

  // `continuation`, if any, runs with the command's event.
  void Submit(StoreOperation operation, Continuation continuation = nullptr);
  // Calls `handler` once the voter state and every earlier command are synced, or have failed.
  void FlushWrites(FlushHandler handler);
  void HandleEvent(StoreEvent event);

  // `repeat_lost_writes` runs when a failed store has recovered, before it accepts writes.
  void HandleTick(const std::function<void()>& repeat_lost_writes);

  // True if the disk hangs, or so many commands are pending, that requests from peers should be
  // rejected.
  bool IsOverloaded() const;

  // `position` is how far a peer saw this node's store get. If the store was never there, it has
  // lost writes, and takes `new_disk_id` as an emptied store would. A copy becomes outdated.
  void DetectRollback(const wire::DiskPosition& position, uint64_t new_disk_id);
  void RecordPeerPosition(const NodeId& node, const wire::StoreStatus& status);

  void SetLeaving(bool is_leaving);
  // Makes the store catch up, and get its copies, under `new_disk_id`.
  void MarkRolledBack(uint64_t new_disk_id);
  void SetVerified(bool is_verified);
  void MarkCaughtUp();
  void MarkKeyVotesRestored();
  void MarkKeyVotesPresent();
  void MarkRestored();
  // `handover` is that of the node that has retired, or null. `blob_commit_machine_count` is that
  // of the configuration before it.
  void MarkUnrestored(uint64_t retired_digest, const wire::Handover* handover,
                      int blob_commit_machine_count);

  // Also clears the acceptor state.
  void SetConfiguration(const wire::Configuration& configuration);
  // The next FlushWrites saves the changes that are made through the result.
  wire::VoterState& EditVoterState();
  const wire::VoterState& GetVoterState() const { return voter_; }

  // True if this store was not restored when it was loaded, or was rolled back, until it is.
  bool IsReplacement() const { return is_replacement_; }

  const wire::StoreStatus& GetStatus() const { return status_; }
  const std::optional<Error>& GetFailure() const { return failure_; }

 private:
  bool HasReached(const wire::DiskPosition& position) const;
  bool IsCopyOlderThan(const wire::DiskPosition& position) const;
  void SetFailure(std::optional<Error> failure);
  void PublishStatus();
  void SaveState(Continuation continuation = nullptr);

  CoreContext& context_;
  const ClusterClock& clock_;
  bool is_replacement_;
  bool has_drawn_disk_id_;  // In this process, so every other store of this node is an earlier one.
  wire::StoreStatus status_;
  wire::VoterState voter_;
  std::optional<Error> failure_;
  std::map<uint64_t, Continuation> pending_;
  uint64_t next_command_id_ = 1;
  Instant next_probe_time_;
  // The ticks since the last event while commands were pending. A paused process has no ticks.
  int waiting_tick_count_ = 0;
  uint64_t submitted_version_;  // `status_` has the latest synced one.
  bool has_unversioned_write_ = true;
  // Saving a position raises no version, or idle nodes would keep each other saving.
  bool has_unsaved_position_ = false;
};

}  // namespace seqsplit
