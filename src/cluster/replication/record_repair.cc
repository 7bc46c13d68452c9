#include "cluster/replication/record_repair.h"

#include <algorithm>

namespace seqsplit {
namespace {

using std::chrono::milliseconds;

// Bounds the time of one tick, which every heartbeat and token of this node waits for.
constexpr int kScanStepRecordCount = 1000;
// Concurrent repairs share disk syncs. Their number grows while they take less than the target, so
// that large records and slow links or disks keep short queues. See journal/restore-and-merge.md.
constexpr size_t kMinRepairWindow = 4;
constexpr size_t kMaxRepairWindow = 64;
constexpr Duration kTargetRepairDuration = milliseconds(100);
// A record without locations has a writer, unless no token has arrived for this long.
constexpr Duration kWriterIdleTimeout = milliseconds(2000);
// A record that still has two replicas waits this long for a node that may be restarting.
constexpr Duration kRestartGracePeriod = milliseconds(3000);
constexpr Duration kStartJitter = milliseconds(500);
constexpr Duration kRepairTimeout = milliseconds(30'000);
constexpr Duration kRetryDelay = milliseconds(2000);
constexpr Duration kSurplusRepairInterval = milliseconds(100);

}  // namespace

RecordRepair::RecordRepair(ReplicationContext& context, Replica& replica)
    : context_(context), replica_(replica), window_(kMinRepairWindow) {}

void RecordRepair::Poll() {
  // Each running repair awaits a reply, so this bounds the work for each input and stalls none.
  if (++unpolled_input_count_ < running_.size() / kMinRepairWindow) return;
  unpolled_input_count_ = 0;
  const Instant now = context_.core.now;
  std::erase_if(running_, [&](const auto& entry) { return PollRepair(entry.first, entry.second); });
  while (running_.size() < window_ && !queue_.empty() && queue_.begin()->first <= now &&
         context_.directory.GetTargetReplicaCount() >= kCommitMachineCount) {
    StartRepair(queue_.extract(queue_.begin()).value().second);
  }
  if (running_.empty()) window_ = kMinRepairWindow;
  if (running_.empty() && !surplus_ids_.empty() && now >= next_surplus_time_) StartSurplusRepair();
}

void RecordRepair::StartRepair(const std::string& response_id) {
  const auto record = replica_.GetRecords().Find(response_id);
  if (running_.contains(response_id) || !record) return;
  running_[response_id] = {
      std::make_unique<RecordSession>(context_, response_id, RecordPurpose::kRepair),
      context_.core.now, record->token_count()};
}

void RecordRepair::StartSurplusRepair() {
  const auto next = surplus_ids_.upper_bound(surplus_cursor_);
  if (next == surplus_ids_.end() || !context_.directory.IsWritable(context_.view.self) ||
      !context_.directory.CanReleaseCopies()) {
    surplus_cursor_.clear();
    next_surplus_time_ = context_.core.now + kRetryDelay;
    return;
  }
  surplus_cursor_ = *next;
  next_surplus_time_ = context_.core.now + kSurplusRepairInterval;
  StartRepair(*next);
}

bool RecordRepair::PollRepair(const std::string& response_id, const RunningRepair& repair) {
  const Instant now = context_.core.now;
  repair.session->Poll();
  RecordWriter* writer = repair.session->GetWriter();
  const bool has_succeeded = writer != nullptr && writer->PublishLocations();
  if (!has_succeeded && !repair.session->GetFailure() && now < repair.start_time + kRepairTimeout) {
    return false;
  }
  const bool is_fast = has_succeeded && now - repair.start_time < kTargetRepairDuration;
  window_ = std::clamp(is_fast ? window_ + 1 : window_ - 1, kMinRepairWindow, kMaxRepairWindow);
  const auto pending = pending_.find(response_id);
  if (pending == pending_.end()) return true;
  if (has_succeeded && writer->GetCommittedCount() >= repair.held_token_count) {
    pending->second.detection_time = repair.start_time;
    pending->second.is_awaited = false;
  }
  // After a success, this node's own LocationUpdate cancels the retry, unless tokens were added.
  Schedule(response_id, kRetryDelay, now);
  return true;
}

bool RecordRepair::IsRepairedUpTo(Instant time) {
  UpdatePendingRepairs();
  for (const std::string& response_id : std::set(awaiting_writer_)) {
    PendingRepair& pending = pending_.at(response_id);
    if (pending.detection_time > time) continue;
    pending.is_awaited = true;
    Schedule(response_id, Duration(0), time);
  }
  return !scan_cursor_ && std::ranges::none_of(pending_, [&](const auto& entry) {
    return entry.second.detection_time <= time;
  });
}

int RecordRepair::CountRepairsUpTo(Instant time) const {
  return static_cast<int>(std::ranges::count_if(
      pending_, [&](const auto& entry) { return entry.second.detection_time <= time; }));
}

int RecordRepair::CountUnderReplicatedRecords() const {
  const auto written_count = std::ranges::count_if(awaiting_writer_, [&](const std::string& id) {
    return context_.core.now < pending_.at(id).due_time;
  });
  return static_cast<int>(std::ssize(pending_) - written_count);
}

bool RecordRepair::HasPendingRepairs(const NodeId& node, uint64_t disk_id) const {
  if (replica_.GetRecords().size() == 0) return false;
  const auto live = live_disk_ids_.find(node);
  if (live == live_disk_ids_.end() || live->second != disk_id || scan_cursor_) return true;
  return context_.directory.GetTargetReplicaCount() >= kCommitMachineCount &&
         CountUnderReplicatedRecords() > 0;
}

void RecordRepair::UpdatePendingRepairs() {
  std::map<NodeId, uint64_t> live_disk_ids;
  for (const auto& [node, member] : context_.view.nodes) {
    if (!context_.directory.IsLongTermReplica(node)) continue;
    live_disk_ids[node] = context_.directory.GetStatus(node).state().disk_id();
  }
  if (live_disk_ids != live_disk_ids_) {
    live_disk_ids_ = std::move(live_disk_ids);
    target_replica_count_ =
        std::max(kCommitMachineCount, context_.directory.GetTargetReplicaCount());
    scan_cursor_ = "";
  }
  if (scan_cursor_) ContinueScan();
  for (const std::string& response_id : replica_.TakeChangedRecords()) {
    EvaluateRecord(response_id, /*was_written=*/true);
  }
}

void RecordRepair::ContinueScan() {
  for (int count = 0; count < kScanStepRecordCount && scan_cursor_; ++count) {
    const auto record = replica_.GetRecords().FindNext(*scan_cursor_);
    if (!record) return scan_cursor_.reset();
    scan_cursor_ = record->metadata().response_id();
    EvaluateRecord(*scan_cursor_, /*was_written=*/false);
  }
}

int RecordRepair::CountLiveReplicas(const wire::RecordSummary& summary) const {
  std::set<std::string_view> machines;
  for (const wire::ReplicaLocation& location : summary.locations()) {
    const auto live = live_disk_ids_.find(location.node());
    if (live != live_disk_ids_.end() && live->second == location.disk_id()) {
      machines.insert(context_.view.nodes.at(location.node()).machine_id);
    }
  }
  return static_cast<int>(machines.size());
}

void RecordRepair::EvaluateRecord(const std::string& response_id, bool was_written) {
  const auto record = replica_.GetRecords().Find(response_id);
  const wire::RecordSummary summary = record.value_or(wire::RecordSummary());
  const auto pending = pending_.find(response_id);
  // What a scan finds can be of any age.
  const Instant detection_time = was_written ? context_.core.now : Instant::min();
  const int live_count = !record ? kReplicaCount : CountLiveReplicas(summary);
  if (record && live_count >= kReplicaCount &&
      (summary.locations_size() > kReplicaCount ||
       !IsListed(summary.locations(), context_.view.self))) {
    surplus_ids_.insert(response_id);
  } else {
    surplus_ids_.erase(response_id);
  }
  if (record && live_count >= kReplicaCount && live_disk_ids_.contains(context_.view.self) &&
      IsOldestCopy(summary, summary.locations())) {
    // The repair retains this copy and releases a newer one.
    Schedule(response_id, Duration(0), detection_time);
  } else if (live_count >= target_replica_count_) {
    if (pending == pending_.end()) return;
    queue_.erase({pending->second.due_time, response_id});
    pending_.erase(pending);
    awaiting_writer_.erase(response_id);
  } else if (summary.locations().empty()) {
    if (pending != pending_.end() && (!was_written || pending->second.is_awaited)) return;
    Schedule(response_id, kWriterIdleTimeout, detection_time);
    awaiting_writer_.insert(response_id);
  } else {
    const bool awaits_restart = live_count >= kCommitMachineCount &&
                                std::ranges::any_of(summary.locations(), [&](const auto& location) {
                                  return context_.view.nodes.contains(location.node()) &&
                                         !context_.directory.IsWritable(location.node());
                                });
    Schedule(response_id, awaits_restart ? kRestartGracePeriod : Duration(0), detection_time);
  }
}

void RecordRepair::Schedule(const std::string& response_id, Duration delay,
                            Instant detection_time) {
  awaiting_writer_.erase(response_id);
  PendingRepair& pending =
      pending_.try_emplace(response_id, PendingRepair{detection_time}).first->second;
  queue_.erase({pending.due_time, response_id});
  pending.due_time = context_.core.now + delay + context_.DrawDuration(kStartJitter);
  queue_.emplace(pending.due_time, response_id);
}

}  // namespace seqsplit
