#pragma once

#include <functional>
#include <map>
#include <optional>

#include "cluster/outbox.h"
#include "cluster/replication/cluster_clock.h"

namespace seqsplit {

// The core's side of this node's store: pending commands, the store's identity and storage duty.
// Any failed command ends storage duty. After an I/O failure, duty resumes when a probe succeeds;
// after corruption, or if the store could not be loaded, it does not.
class LocalStore {
 public:
  using Continuation = std::function<void(StoreEvent)>;

  // `random_id` identifies this process, and the store too if that is new.
  LocalStore(CoreContext& context, const ClusterClock& clock, const StoreSnapshot& snapshot,
             bool stores_records, uint64_t random_id);

  // `continuation`, if any, runs with the command's event.
  void Submit(StoreOperation operation, Continuation continuation = nullptr);
  void HandleEvent(StoreEvent event);

  // Returns true once after a failed store has recovered. Its lost writes should then be repeated.
  [[nodiscard]] bool HandleTick();

  // True if so many commands are pending that requests from peers should be rejected.
  bool IsOverloaded() const;

  // `state` is what an earlier process of this node reported. If the store was loaded at an older
  // version, it has lost writes, and takes `new_disk_id` as an emptied store would.
  void DetectRollback(const wire::StoreState& state, uint64_t new_disk_id);

  void MarkRestored();
  void MarkUnrestored(uint64_t retired_digest);

  // True if this store was not restored when it was loaded, or was rolled back, until it is.
  bool IsReplacement() const { return is_replacement_; }

  const wire::StoreStatus& GetStatus() const { return status_; }
  const std::optional<Error>& GetFailure() const { return failure_; }

 private:
  void SetFailure(std::optional<Error> failure);
  void SetRestored(bool is_restored);
  void SaveState();

  CoreContext& context_;
  const ClusterClock& clock_;
  bool stores_records_;
  bool is_loaded_;
  bool is_replacement_;
  wire::StoreStatus status_;
  std::optional<Error> failure_;
  std::map<uint64_t, Continuation> pending_;
  uint64_t next_command_id_ = 1;
  Instant next_probe_time_;
  uint64_t loaded_version_;
  uint64_t submitted_version_;  // `status_` has the latest synced one.
  bool has_unversioned_write_ = false;
  bool has_recovered_ = false;
};

}  // namespace seqsplit
