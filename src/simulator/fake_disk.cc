#include "simulator/fake_disk.h"

namespace seqsplit::simulator {
namespace {

using namespace std::chrono_literals;

Error MakeCorruptionError() { return {ErrorCode::kDataCorrupt, "injected disk corruption"}; }

}  // namespace

StoreSnapshot FakeDisk::Attach(Process& process, EventHandler handler) {
  process_ = &process;
  handler_ = std::move(handler);
  if (is_syncing_) environment_.Count("disk: unsynced writes dropped");
  queue_.clear();
  is_syncing_ = false;
  return LoadSnapshot();
}

StoreSnapshot FakeDisk::LoadSnapshot() {
  return is_corrupt_ ? StoreSnapshot{.failure = MakeCorruptionError()} : store_->LoadSnapshot();
}

std::unique_ptr<FakeDisk> FakeDisk::CreateBackup() {
  auto backup = std::make_unique<FakeDisk>(environment_, node_index_);
  backup->store_ = store_->CopyToMemory().value();
  backup->written_counts_ = written_counts_;
  backup->span_store_.CopyFiles(span_store_);
  return backup;
}

void FakeDisk::Submit(StoreCommand command) {
  queue_.push_back(std::move(command));
  if (!is_syncing_) StartSync();
}

void FakeDisk::SetSlow(bool is_slow) {
  is_slow_ = is_slow;
  span_store_.SetSlow(is_slow);
}

void FakeDisk::SetFull(bool is_full) {
  span_store_.SetFull(is_full);
  if (const Status status = store_->SetSizeLimit(is_full ? 1 : 1 << 30); !status) {
    environment_.ReportViolation("store", "{}", status.error().message);
  }
}

void FakeDisk::StartSync() {
  is_syncing_ = true;
  const Duration sync_time = environment_.DrawLatency(
      is_slow_ ? 50ms : 500us, is_slow_ ? 900ms : 12ms, RandomPurpose::kDiskSync, node_index_);
  process_->Schedule(sync_time, [this, batch = std::exchange(queue_, {})] {
    // A crash between the sync and its events leaves writes that no node knows of.
    process_->Schedule(100us, [this, events = ExecuteBatch(batch)]() mutable {
      for (StoreEvent& event : events) handler_(std::move(event));
      is_syncing_ = false;
      if (!queue_.empty()) StartSync();
    });
  });
}

std::vector<StoreEvent> FakeDisk::ExecuteBatch(const std::vector<StoreCommand>& batch) {
  std::vector<StoreEvent> events;
  if (is_corrupt_) {
    for (const StoreCommand& command : batch) {
      events.push_back({command.command_id, std::unexpected(MakeCorruptionError())});
    }
    return events;
  }
  events = store_->ExecuteBatch(batch);
  for (const StoreEvent& event : events) {
    if (!event.status) environment_.Count("disk: write failed for lack of space");
    if (event.outcome == wire::WriteReply::CONFLICT) {
      environment_.ReportViolation("reference", "two gateways wrote different tokens at one index");
    }
    if (!event.summary) continue;
    if (event.summary->is_released()) {
      if (written_counts_.erase(event.summary->metadata().response_id()) > 0) {
        environment_.Count("replication: surplus copy released");
      }
      continue;
    }
    int& count = written_counts_[event.summary->metadata().response_id()];
    count = std::max(count, event.summary->token_count());
  }
  return events;
}

}  // namespace seqsplit::simulator
