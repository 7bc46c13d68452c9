#include "cluster/replication/local_store.h"

#include <utility>

namespace seqsplit {
namespace {

constexpr size_t kMaxPendingCommandCount = 4096;
constexpr Duration kProbeInterval = std::chrono::seconds(5);
constexpr int64_t kClockSaveIntervalMs = 60'000;

}  // namespace

LocalStore::LocalStore(CoreContext& context, const ClusterClock& clock,
                       const StoreSnapshot& snapshot, bool stores_records, uint64_t random_id)
    : context_(context),
      clock_(clock),
      stores_records_(stores_records),
      is_loaded_(!snapshot.failure) {
  *status_.mutable_state() = snapshot.state;
  status_.set_process_id(random_id);
  status_.set_accepts_writes(stores_records);
  if (snapshot.state.disk_id() == 0) status_.mutable_state()->set_disk_id(random_id);
  if (snapshot.failure) {
    SetFailure(snapshot.failure);
  } else if (snapshot.state.disk_id() == 0) {
    SaveState();
  }
}

void LocalStore::Submit(StoreOperation operation, Continuation continuation) {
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
    if (clock_.GetTimeMs() - status_.state().cluster_time_ms() >= kClockSaveIntervalMs) SaveState();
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
  Submit(SaveStoreState{status_.state()});
}

}  // namespace seqsplit
