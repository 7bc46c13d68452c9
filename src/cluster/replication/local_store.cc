#include "cluster/replication/local_store.h"

#include <utility>

namespace seqsplit {
namespace {

constexpr size_t kMaxPendingCommandCount = 4096;
constexpr Duration kProbeInterval = std::chrono::seconds(5);
constexpr int64_t kIdleSaveIntervalMs = 60'000;
constexpr int64_t kBusySaveIntervalMs = 500;

}  // namespace

LocalStore::LocalStore(CoreContext& context, const ClusterClock& clock,
                       const StoreSnapshot& snapshot, bool stores_records, uint64_t random_id)
    : context_(context),
      clock_(clock),
      stores_records_(stores_records),
      is_loaded_(!snapshot.failure),
      is_replacement_(!snapshot.state.is_restored()),
      loaded_version_(snapshot.state.version()),
      submitted_version_(loaded_version_) {
  *status_.mutable_state() = snapshot.state;
  status_.set_process_id(random_id);
  status_.set_supports_generations(true);
  status_.set_accepts_writes(stores_records);
  if (snapshot.state.disk_id() == 0) status_.mutable_state()->set_disk_id(random_id);
  if (snapshot.failure) {
    SetFailure(snapshot.failure);
  } else {
    SaveState();
  }
}

void LocalStore::Submit(StoreOperation operation, Continuation continuation) {
  has_unversioned_write_ |= std::holds_alternative<WriteStoredRecord>(operation);
  pending_[next_command_id_] = std::move(continuation);
  context_.outbox.store_commands.push_back({next_command_id_++, std::move(operation)});
}

void LocalStore::HandleEvent(StoreEvent event) {
  const auto pending = pending_.extract(event.command_id);
  if (pending.empty()) return;
  if (!event.status) {
    const bool is_corrupt = event.status.error().code == ErrorCode::kDataCorrupt;
    if (!failure_ || (is_corrupt && failure_->code != ErrorCode::kDataCorrupt)) {
      SetFailure(event.status.error());
    }
  }
  if (pending.mapped()) pending.mapped()(std::move(event));
}

bool LocalStore::HandleTick() {
  if (!failure_) {
    const int64_t interval_ms = has_unversioned_write_ ? kBusySaveIntervalMs : kIdleSaveIntervalMs;
    if (clock_.GetTimeMs() - status_.state().cluster_time_ms() >= interval_ms) SaveState();
  } else if (is_loaded_ && failure_->code != ErrorCode::kDataCorrupt && pending_.empty() &&
             context_.now >= next_probe_time_) {
    next_probe_time_ = context_.now + kProbeInterval;
    Submit(ProbeStore{}, [this](const StoreEvent& event) {
      if (!event.status) return;
      SetFailure(std::nullopt);
      SaveState();
      has_recovered_ = true;
    });
  }
  return std::exchange(has_recovered_, false);
}

bool LocalStore::IsOverloaded() const { return pending_.size() >= kMaxPendingCommandCount; }

void LocalStore::DetectRollback(const wire::StoreState& state, uint64_t new_disk_id) {
  if (state.disk_id() != status_.state().disk_id() || state.version() <= loaded_version_) return;
  context_.outbox.log_entries.push_back(
      {LogEntry::Level::kWarning,
       fmt::format("The store has version {}, older than version {} that a peer saw; other nodes "
                   "restore the records that it lacks",
                   loaded_version_, state.version())});
  status_.mutable_state()->set_disk_id(new_disk_id);
  is_replacement_ = true;
  SetRestored(false);
}

void LocalStore::MarkRestored() {
  is_replacement_ = false;
  SetRestored(true);
}

void LocalStore::MarkUnrestored(uint64_t retired_digest) {
  status_.mutable_state()->set_retired_digest(retired_digest);
  SetRestored(false);
}

void LocalStore::SetRestored(bool is_restored) {
  status_.mutable_state()->set_is_restored(is_restored);
  status_.set_sequence(status_.sequence() + 1);
  if (!failure_) SaveState();
}

void LocalStore::SetFailure(std::optional<Error> failure) {
  failure_ = std::move(failure);
  status_.set_accepts_writes(stores_records_ && !failure_);
  status_.set_sequence(status_.sequence() + 1);
  next_probe_time_ = context_.now + kProbeInterval;
  if (!failure_) {
    context_.outbox.log_entries.push_back(
        {LogEntry::Level::kInfo, "The store accepts writes again; this node resumes storage duty"});
    return;
  }
  const char* remedy = failure_->code == ErrorCode::kDataCorrupt
                           ? "Check the disk, move records.db* aside and restart this node"
                       : is_loaded_ ? "Duty resumes when the disk accepts writes"
                                    : "Remove the cause and restart this node";
  context_.outbox.log_entries.push_back(
      {LogEntry::Level::kError,
       fmt::format("This node leaves storage duty, and other nodes restore its copies: {}. {}.",
                   failure_->message, remedy)});
}

void LocalStore::SaveState() {
  status_.mutable_state()->set_cluster_time_ms(clock_.GetTimeMs());
  has_unversioned_write_ = false;
  wire::StoreState state = status_.state();
  state.set_version(++submitted_version_);
  Submit(SaveStoreState{std::move(state)},
         [this, version = submitted_version_](const StoreEvent& event) {
           if (event.status) status_.mutable_state()->set_version(version);
         });
}

}  // namespace seqsplit
