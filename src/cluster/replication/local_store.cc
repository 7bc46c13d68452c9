#include "cluster/replication/local_store.h"

#include <algorithm>
#include <utility>

namespace seqsplit {
namespace {

constexpr size_t kMaxPendingCommandCount = 4096;
constexpr Duration kProbeInterval = std::chrono::seconds(5);
constexpr std::chrono::seconds kCommandTimeout(5);
constexpr int kCommandTimeoutTickCount = kCommandTimeout / kTickInterval;
constexpr int64_t kIdleSaveIntervalMs = 60'000;
constexpr int64_t kBusySaveIntervalMs = 500;
constexpr int kMaxEarlierRunCount = 32;

wire::DiskPosition GetPosition(const wire::StoreState& state) {
  wire::DiskPosition position;
  position.set_disk_id(state.disk_id());
  position.set_run_id(state.run_id());
  position.set_version(state.version());
  return position;
}

}  // namespace

LocalStore::LocalStore(CoreContext& context, const ClusterClock& clock,
                       const StoreSnapshot& snapshot, uint64_t random_id)
    : context_(context),
      clock_(clock),
      is_replacement_(!snapshot.state.is_restored()),
      has_drawn_disk_id_(snapshot.state.disk_id() == 0),
      voter_(snapshot.state.voter()),
      submitted_version_(snapshot.state.version()) {
  *status_.mutable_state() = snapshot.state;
  status_.mutable_state()->clear_voter();
  if (snapshot.state.disk_id() == 0) {
    status_.mutable_state()->set_disk_id(random_id);
    voter_.set_needs_catch_up(true);
  }
  if (voter_.needs_catch_up()) voter_.set_lacks_key_votes(true);
  status_.set_lacks_key_votes(voter_.lacks_key_votes());
  status_.set_process_id(random_id);
  status_.set_accepts_writes(true);
  status_.set_is_loaded(!snapshot.failure);
  status_.set_needs_catch_up(voter_.needs_catch_up());
  status_.set_slot(voter_.configuration().slot());
  *voter_.add_earlier_runs() = GetPosition(snapshot.state);
  if (voter_.earlier_runs_size() > kMaxEarlierRunCount)
    voter_.mutable_earlier_runs()->DeleteSubrange(0, 1);
  if (snapshot.failure) {
    SetFailure(snapshot.failure);
  } else {
    SaveState();
  }
}

void LocalStore::Submit(StoreOperation operation, Continuation continuation) {
  const auto* save = std::get_if<SaveCatalogEntries>(&operation);
  has_unversioned_write_ |= std::holds_alternative<WriteStoredRecord>(operation) ||
                            std::holds_alternative<SaveKeyVote>(operation) ||
                            (save != nullptr && !save->entries.empty());
  // The times at which something expired must not be lost, or it could return from a peer.
  has_unsaved_position_ |= std::holds_alternative<EraseStoredRecord>(operation) ||
                           std::holds_alternative<EraseCatalogEntries>(operation);
  pending_[next_command_id_] = std::move(continuation);
  context_.outbox.store_commands.push_back({next_command_id_++, std::move(operation)});
}

void LocalStore::FlushWrites(FlushHandler handler) {
  if (failure_) return handler(false);
  Continuation continuation = [this, handler = std::move(handler)](const StoreEvent&) {
    handler(!failure_);
  };
  if (has_unversioned_write_ || has_unsaved_position_) {
    SaveState(std::move(continuation));
  } else {
    Submit(SaveCatalogEntries{}, std::move(continuation));
  }
}

void LocalStore::HandleEvent(StoreEvent event) {
  const auto pending = pending_.extract(event.command_id);
  if (pending.empty()) return;
  waiting_tick_count_ = 0;
  if (!event.status) {
    const bool is_corrupt = event.status.error().code == ErrorCode::kDataCorrupt;
    if (!failure_ || (is_corrupt && failure_->code != ErrorCode::kDataCorrupt)) {
      SetFailure(event.status.error());
    }
  }
  if (pending.mapped()) pending.mapped()(std::move(event));
}

void LocalStore::HandleTick(const std::function<void()>& repeat_lost_writes) {
  if (!pending_.empty() && waiting_tick_count_ < kCommandTimeoutTickCount) ++waiting_tick_count_;
  if (waiting_tick_count_ == kCommandTimeoutTickCount && !failure_) {
    SetFailure(Error{
        ErrorCode::kIoFailure,
        fmt::format("the disk has completed no operation for {} s", kCommandTimeout.count())});
    next_probe_time_ = context_.now;
  }
  if (!failure_) {
    const int64_t interval_ms =
        has_unversioned_write_ || has_unsaved_position_ ? kBusySaveIntervalMs : kIdleSaveIntervalMs;
    if (clock_.GetTimeMs() - status_.state().cluster_time_ms() >= interval_ms) SaveState();
  } else if (status_.is_loaded() && failure_->code != ErrorCode::kDataCorrupt && pending_.empty() &&
             context_.now >= next_probe_time_) {
    next_probe_time_ = context_.now + kProbeInterval;
    Submit(ProbeStore{}, [this, repeat_lost_writes](const StoreEvent& event) {
      if (!event.status) return;
      SetFailure(std::nullopt);
      repeat_lost_writes();
      SaveState();
    });
  }
}

bool LocalStore::IsOverloaded() const {
  return pending_.size() >= kMaxPendingCommandCount ||
         waiting_tick_count_ == kCommandTimeoutTickCount;
}

bool LocalStore::HasReached(const wire::DiskPosition& position) const {
  if (position.disk_id() != status_.state().disk_id()) {
    return std::ranges::count(voter_.replaced_disk_ids(), position.disk_id()) > 0;
  }
  if (position.run_id() == status_.process_id()) return true;
  // Versions alone do not tell: a backup that was put back can since have passed the lost version.
  const auto& runs = voter_.earlier_runs();
  const auto run = std::ranges::find(runs, position.run_id(), &wire::DiskPosition::run_id);
  return position.version() <= (run == runs.end() ? runs.begin() : run)->version();
}

bool LocalStore::IsCopyOlderThan(const wire::DiskPosition& position) const {
  if (!voter_.has_copied_position()) return false;
  const wire::DiskPosition& copied = voter_.copied_position();
  return position.disk_id() == copied.disk_id() ? position.version() > copied.version()
                                                : !HasReached(position);
}

void LocalStore::DetectRollback(const wire::DiskPosition& position, uint64_t new_disk_id) {
  if (IsCopyOlderThan(position)) {
    status_.mutable_state()->set_is_outdated_copy(true);
    return PublishStatus();
  }
  if (!status_.is_loaded() || HasReached(position)) return;
  if (position.disk_id() != status_.state().disk_id()) {
    const bool is_new = voter_.needs_catch_up() && voter_.replaced_disk_ids().empty();
    EditVoterState().add_replaced_disk_ids(position.disk_id());
    if (is_new) {
      status_.mutable_state()->set_has_lost_writes(true);
      PublishStatus();
    }
    if (voter_.needs_catch_up() || has_drawn_disk_id_) return;
  }
  MarkRolledBack(new_disk_id);
}

void LocalStore::MarkRolledBack(uint64_t new_disk_id) {
  voter_.add_replaced_disk_ids(status_.state().disk_id());
  context_.outbox.log_entries.push_back(
      {LogEntry::Level::kWarning,
       "The store is older than a version that a peer saw. It catches up before it votes, and "
       "other nodes restore the records that it lacks"});
  status_.mutable_state()->set_disk_id(new_disk_id);
  status_.mutable_state()->set_has_lost_writes(true);
  status_.mutable_state()->set_is_restored(false);
  voter_.clear_was_restored_before_handover();
  voter_.clear_last_restored_state();
  voter_.set_needs_catch_up(true);
  voter_.set_lacks_key_votes(true);
  is_replacement_ = true;
  has_drawn_disk_id_ = true;
  PublishStatus();
}

void LocalStore::RecordPeerPosition(const NodeId& node, const wire::StoreStatus& status) {
  const wire::StoreState& state = status.state();
  wire::DiskPosition& known = (*voter_.mutable_peer_positions())[node];
  if (known.disk_id() == state.disk_id() && known.version() >= state.version()) return;
  known = GetPosition(state);
  has_unsaved_position_ = true;
}

void LocalStore::SetLeaving(bool is_leaving) {
  status_.set_is_leaving(is_leaving);
  status_.set_sequence(status_.sequence() + 1);
}

void LocalStore::SetVerified(bool is_verified) {
  status_.set_is_verified(is_verified);
  status_.set_sequence(status_.sequence() + 1);
}

void LocalStore::MarkCaughtUp() {
  voter_.set_needs_catch_up(false);
  voter_.clear_copied_position();
  PublishStatus();
}

void LocalStore::MarkKeyVotesRestored() {
  voter_.set_lacks_key_votes(false);
  PublishStatus();
}

void LocalStore::MarkKeyVotesPresent() {
  if (status_.has_key_votes()) return;
  status_.set_has_key_votes(true);
  status_.set_sequence(status_.sequence() + 1);
}

void LocalStore::MarkRestored() {
  is_replacement_ = false;
  status_.mutable_state()->set_is_restored(true);
  voter_.clear_unrepaired_removal_count();
  voter_.clear_last_restored_state();
  voter_.clear_was_restored_before_handover();
  PublishStatus();
}

void LocalStore::MarkUnrestored(uint64_t retired_digest, const wire::Handover* handover,
                                int blob_commit_machine_count) {
  const wire::StoreState& state = status_.state();
  if (state.is_restored()) {
    voter_.mutable_last_restored_state()->set_retired_digest(state.retired_digest());
    voter_.mutable_last_restored_state()->set_blob_commit_machine_count(blob_commit_machine_count);
  }
  voter_.set_was_restored_before_handover(handover != nullptr && state.is_restored() &&
                                          state.retired_digest() ==
                                              handover->previous_retired_digest());
  // A new store also learns of removals that were repaired long ago.
  if (handover == nullptr && !voter_.needs_catch_up())
    voter_.set_unrepaired_removal_count(voter_.unrepaired_removal_count() + 1);
  status_.mutable_state()->set_retired_digest(retired_digest);
  status_.mutable_state()->set_is_restored(false);
  PublishStatus();
}

void LocalStore::SetConfiguration(const wire::Configuration& configuration) {
  *voter_.mutable_configuration() = configuration;
  voter_.clear_acceptor();
  PublishStatus();
}

wire::VoterState& LocalStore::EditVoterState() {
  has_unversioned_write_ = true;
  return voter_;
}

void LocalStore::PublishStatus() {
  if (status_.state().is_restored() && !voter_.needs_catch_up()) {
    status_.mutable_state()->clear_has_lost_writes();
    status_.mutable_state()->clear_is_copy();
  }
  status_.set_slot(voter_.configuration().slot());
  status_.set_needs_catch_up(voter_.needs_catch_up());
  status_.set_lacks_key_votes(voter_.lacks_key_votes());
  status_.set_sequence(status_.sequence() + 1);
  has_unversioned_write_ = true;
  if (!failure_) SaveState();
}

void LocalStore::SetFailure(std::optional<Error> failure) {
  failure_ = std::move(failure);
  status_.set_accepts_writes(!failure_);
  status_.set_sequence(status_.sequence() + 1);
  next_probe_time_ = context_.now + kProbeInterval;
  if (!failure_) {
    context_.outbox.log_entries.push_back(
        {LogEntry::Level::kInfo, "The store accepts writes again"});
    return;
  }
  const char* remedy = failure_->code == ErrorCode::kDataCorrupt
                           ? "Check the disk. The store is set aside and replaced once a majority "
                             "of other nodes runs. If that is lost, use `seqsplit init --restore`"
                       : status_.is_loaded() ? "It stores again when the disk accepts writes"
                                             : "Remove the cause and restart this node";
  context_.outbox.log_entries.push_back(
      {LogEntry::Level::kError,
       fmt::format("This node stops storing, and other nodes restore its copies: {}. {}.",
                   failure_->message, remedy)});
}

void LocalStore::SaveState(Continuation continuation) {
  status_.mutable_state()->set_cluster_time_ms(clock_.GetTimeMs());
  status_.mutable_state()->set_latest_unix_ms(clock_.GetLatestUnixMs());
  has_unsaved_position_ = false;
  if (std::exchange(has_unversioned_write_, false)) ++submitted_version_;
  wire::StoreState state = status_.state();
  state.set_version(submitted_version_);
  state.set_run_id(status_.process_id());
  *state.mutable_voter() = voter_;
  Submit(SaveStoreState{std::move(state)},
         [this, version = submitted_version_,
          continuation = std::move(continuation)](StoreEvent event) {
           if (event.status) {
             status_.mutable_state()->set_version(version);
             status_.mutable_state()->set_run_id(status_.process_id());
           }
           if (continuation) continuation(std::move(event));
         });
}

}  // namespace seqsplit
