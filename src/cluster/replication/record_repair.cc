#include "cluster/replication/record_repair.h"

#include <xxhash.h>

#include <algorithm>

namespace seqsplit {
namespace {

using std::chrono::milliseconds;

// Bounds the time of one tick, which every heartbeat and token of this node waits for.
constexpr size_t kScanStepRecordCount = 1000;
constexpr int kMaxScheduledCountPerScan = 256;
constexpr size_t kMaxPendingCount = 8192;  // Above it, as while repairs fail, the backlog waits.
// Concurrent repairs share disk syncs. Their number grows while they take less than the target, so
// that large records and slow links or disks keep short queues. See journal/restore-and-merge.md.
constexpr size_t kMinRepairWindow = 4;
constexpr size_t kMaxRepairWindow = 64;
constexpr Duration kTargetRepairDuration = milliseconds(100);
// The size of a batch adapts likewise. Several overlap their reads, transfers and writes.
constexpr size_t kMinBatchSize = 4;
constexpr size_t kMaxBatchSize = 128;
constexpr size_t kMaxBatchCount = 3;
constexpr Duration kTargetBatchDuration = milliseconds(200);
// A record without locations has a writer, unless no token has arrived for this long.
constexpr Duration kWriterIdleTimeout = milliseconds(2000);
// A record that still has two replicas waits this long for a node that may be restarting.
constexpr Duration kRestartGracePeriod = milliseconds(3000);
// The same for a record of the backlog. It covers a reboot or an upgrade.
constexpr Duration kDeferralPeriod = std::chrono::minutes(5);
constexpr Duration kStartJitter = milliseconds(500);
constexpr Duration kRepairTimeout = milliseconds(30'000);
constexpr Duration kRetryDelay = milliseconds(2000);
constexpr Duration kSurplusRepairInterval = milliseconds(100);

}  // namespace

RecordRepair::RecordRepair(ReplicationContext& context, Replica& replica)
    : context_(context),
      replica_(replica),
      backlog_(context.core.now),
      window_(kMinRepairWindow),
      batch_size_(kMinBatchSize) {}

void RecordRepair::Poll() {
  // Each running repair awaits a reply, so this bounds the work for each input and stalls none.
  if (++unpolled_input_count_ < running_.size() / kMinRepairWindow) return;
  unpolled_input_count_ = 0;
  const Instant now = context_.core.now;
  std::erase_if(running_, [&](const auto& entry) { return PollRepair(entry.first, entry.second); });
  batches_.remove_if([&](RepairBatch& batch) { return PollBatch(batch); });
  StartDueRepairs();
  if (batches_.empty()) batch_size_ = kMinBatchSize;
  if (!running_.empty()) return;
  window_ = kMinRepairWindow;
  if (batches_.empty() && !surplus_ids_.empty() && now >= next_surplus_time_) StartSurplusRepair();
}

void RecordRepair::StartDueRepairs() {
  // Another holder can have started the repair since the last tick.
  if (!queue_.empty() && queue_.begin()->first <= context_.core.now) EvaluateChangedRecords();
  std::vector<std::string> batch_ids;
  while (running_.size() < window_ && batches_.size() < kMaxBatchCount) {
    const std::optional<std::string> response_id = TakeDueRepair();
    if (!response_id) break;
    const std::optional<wire::RecordSummary> summary = replica_.GetRecords().Find(*response_id);
    if (!summary || IsRunning(*response_id)) continue;
    if (pending_.at(*response_id).needs_lookup || !IsUnderReplicated(*summary) ||
        !RepairBatch::AcceptsRecord(context_, *summary)) {
      StartRepair(*response_id);
      continue;
    }
    batch_ids.push_back(*response_id);
    if (batch_ids.size() == batch_size_)
      batches_.emplace_back(context_, std::exchange(batch_ids, {}));
  }
  if (!batch_ids.empty()) batches_.emplace_back(context_, batch_ids);
}

bool RecordRepair::IsRunning(const std::string& response_id) const {
  return running_.contains(response_id) || std::ranges::any_of(batches_, [&](const auto& batch) {
           return batch.GetOutcomes().contains(response_id);
         });
}

bool RecordRepair::PollBatch(RepairBatch& batch) {
  using enum RepairBatch::Outcome;
  if (!batch.Poll()) return false;
  EvaluateChangedRecords();  // The batch's own writes must not postpone a retry.
  const Instant now = context_.core.now;
  const bool is_fast = now - batch.GetStartTime() < kTargetBatchDuration;
  size_t batch_size = is_fast ? batch_size_ + kMinBatchSize : batch_size_ * 3 / 4;
  for (const auto& [response_id, outcome] : batch.GetOutcomes()) {
    if (outcome == kUnread && batch_size > 0) --batch_size;
    const auto pending = pending_.find(response_id);
    if (pending == pending_.end()) continue;
    pending->second.needs_lookup = outcome != kUnread;
    if (outcome == kRepaired) {
      pending->second.detection_time = batch.GetStartTime();
      pending->second.is_awaited = false;
    }
    Schedule(response_id, outcome == kRepaired ? kRetryDelay : Duration(0), now);
  }
  batch_size_ = std::clamp(batch_size, kMinBatchSize, kMaxBatchSize);
  return true;
}

std::optional<std::string> RecordRepair::TakeDueRepair() {
  const bool is_due = !queue_.empty() && queue_.begin()->first <= context_.core.now;
  if ((!is_due && (backlog_.CountRecords() == 0 || pending_.size() >= kMaxPendingCount)) ||
      context_.directory.GetTargetReplicaCount() < kCommitMachineCount) {
    return std::nullopt;
  }
  if (is_due) return queue_.extract(queue_.begin()).value().second;
  wire::RecordSummary summary;
  const auto needs_repair = [&](SummarySlot slot) {
    if (!replica_.GetSummaries().IsUsed(slot)) return false;
    replica_.GetSummaries().UnpackTo(slot, summary);
    if (!IsUnderReplicated(summary)) return false;
    const auto pending = pending_.find(summary.metadata().response_id());
    // A write has scheduled it since the scan, with a later detection time.
    if (pending != pending_.end()) pending->second.detection_time = Instant::min();
    return pending == pending_.end();
  };
  if (!backlog_.TakeSlot(context_.core.now, needs_repair)) return std::nullopt;
  return pending_.emplace(summary.metadata().response_id(), PendingRepair{Instant::min()})
      .first->first;
}

void RecordRepair::StartRepair(const std::string& response_id) {
  const auto record = replica_.GetRecords().Find(response_id);
  if (!record) return;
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
  for (auto& [node, end_time] : deferral_end_times_) end_time = Instant::min();
  UpdatePendingRepairs();
  for (const std::string& response_id : std::set(awaiting_writer_)) {
    PendingRepair& pending = pending_.at(response_id);
    if (pending.detection_time > time) continue;
    pending.is_awaited = true;
    Schedule(response_id, Duration(0), time);
  }
  return !scan_cursor_ && backlog_.CountRecords() == 0 &&
         std::ranges::none_of(
             pending_, [&](const auto& entry) { return entry.second.detection_time <= time; });
}

int RecordRepair::CountRepairsUpTo(Instant time) const {
  return backlog_.CountRecords() +
         static_cast<int>(std::ranges::count_if(
             pending_, [&](const auto& entry) { return entry.second.detection_time <= time; }));
}

int RecordRepair::CountUnderReplicatedRecords() const {
  const auto written_count = std::ranges::count_if(awaiting_writer_, [&](const std::string& id) {
    return context_.core.now < pending_.at(id).due_time;
  });
  return backlog_.CountRecords() + static_cast<int>(std::ssize(pending_) - written_count);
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
  std::set<NodeId> awaited_nodes = UpdateAbsences();
  const bool has_deferral_ended = backlog_.HasDeferredRecords() && awaited_nodes != awaited_nodes_;
  awaited_nodes_ = std::move(awaited_nodes);
  if (live_disk_ids != live_disk_ids_ || has_deferral_ended) {
    live_disk_ids_ = std::move(live_disk_ids);
    StartScan();
  }
  if (scan_cursor_) ContinueScan();
  EvaluateChangedRecords();
}

std::set<NodeId> RecordRepair::UpdateAbsences() {
  const std::set<NodeId>& members = context_.storage_set.GetMembers();
  const auto is_absent = [&](const NodeId& node) {
    return members.contains(node) && !context_.directory.IsWritable(node);
  };
  std::erase_if(deferral_end_times_, [&](const auto& entry) { return !is_absent(entry.first); });
  std::set<NodeId> awaited_nodes;
  if (std::ranges::none_of(members, is_absent)) return awaited_nodes;
  const Instant now = context_.core.now;
  // After the loss of a store, no restart is awaited: the absent node can have lost its own too.
  const StoreDirectory& directory = context_.directory;
  if (!directory.ListReplacedMachines().empty() || directory.CountUnrepairedRemovals() > 0 ||
      std::ranges::any_of(members, std::bind_front(&StoreDirectory::HasFailedToLoad, &directory))) {
    return awaited_nodes;
  }
  for (const NodeId& node : members) {
    if (is_absent(node) &&
        now < deferral_end_times_.try_emplace(node, now + kDeferralPeriod).first->second) {
      awaited_nodes.insert(node);
    }
  }
  return awaited_nodes;
}

void RecordRepair::StartScan() {
  target_replica_count_ = std::max(kCommitMachineCount, context_.directory.GetTargetReplicaCount());
  scan_cursor_ = "";
  scan_repair_count_ = 0;
  backlog_ = RepairBacklog(context_.core.now);
}

void RecordRepair::ContinueScan() {
  const std::vector<SummarySlot> slots =
      replica_.GetRecords().ListNextSlots(scan_cursor_.value(), kScanStepRecordCount);
  wire::RecordSummary summary;
  for (const SummarySlot slot : slots) {
    replica_.GetSummaries().UnpackTo(slot, summary);
    if (IsUnderReplicated(summary) && ++scan_repair_count_ > kMaxScheduledCountPerScan) {
      backlog_.AddSlot(SelectPriority(summary), slot, context_.core.now);
    } else if (!summary.is_released()) {
      EvaluateSummary(summary, /*was_written=*/false);
    }
  }
  scan_cursor_ = summary.metadata().response_id();
  if (slots.size() < kScanStepRecordCount) scan_cursor_.reset();
}

bool RecordRepair::IsUnderReplicated(const wire::RecordSummary& summary) const {
  return !summary.is_released() && CountLiveReplicas(summary) < target_replica_count_;
}

RepairBacklog::Priority RecordRepair::SelectPriority(const wire::RecordSummary& summary) const {
  using enum RepairBacklog::Priority;
  const int live_count = CountLiveReplicas(summary);
  std::vector<std::string_view> holders;
  for (const wire::ReplicaLocation& location : summary.locations()) {
    if (live_count >= kCommitMachineCount && awaited_nodes_.contains(location.node()))
      return kDeferred;
    // Stores that have moved keep their copies under new disk IDs.
    if (live_count == 0 ? live_disk_ids_.contains(location.node()) : IsLive(location))
      holders.push_back(location.node());
  }
  const std::string& id = summary.metadata().response_id();
  if (!holders.empty() &&
      holders[XXH3_64bits(id.data(), id.size()) % holders.size()] != context_.view.self) {
    return kDelegated;
  }
  return live_count < kCommitMachineCount ? kLastCopy : kAssigned;
}

bool RecordRepair::IsLive(const wire::ReplicaLocation& location) const {
  const auto live = live_disk_ids_.find(location.node());
  return live != live_disk_ids_.end() && live->second == location.disk_id();
}

int RecordRepair::CountLiveReplicas(const wire::RecordSummary& summary) const {
  std::set<std::string_view> machines;
  for (const wire::ReplicaLocation& location : summary.locations()) {
    if (IsLive(location)) machines.insert(context_.view.nodes.at(location.node()).machine_id);
  }
  return static_cast<int>(machines.size());
}

void RecordRepair::EvaluateChangedRecords() {
  for (const std::string& response_id : replica_.TakeChangedRecords()) {
    if (const auto summary = replica_.GetRecords().Find(response_id)) {
      EvaluateSummary(*summary, /*was_written=*/true);
    } else {
      surplus_ids_.erase(response_id);
      Unschedule(response_id);
    }
  }
}

void RecordRepair::Unschedule(const std::string& response_id) {
  const auto pending = pending_.find(response_id);
  if (pending == pending_.end()) return;
  queue_.erase({pending->second.due_time, response_id});
  pending_.erase(pending);
  awaiting_writer_.erase(response_id);
}

void RecordRepair::EvaluateSummary(const wire::RecordSummary& summary, bool was_written) {
  const std::string& response_id = summary.metadata().response_id();
  const auto pending = pending_.find(response_id);
  // What a scan finds can be of any age.
  const Instant detection_time = was_written ? context_.core.now : Instant::min();
  const int live_count = CountLiveReplicas(summary);
  if (live_count >= kReplicaCount && (summary.locations_size() > kReplicaCount ||
                                      !IsListed(summary.locations(), context_.view.self))) {
    surplus_ids_.insert(response_id);
  } else {
    surplus_ids_.erase(response_id);
  }
  if (live_count >= kReplicaCount && live_disk_ids_.contains(context_.view.self) &&
      IsOldestCopy(summary, summary.locations())) {
    // The repair retains this copy and releases a newer one.
    Schedule(response_id, Duration(0), detection_time);
  } else if (live_count >= target_replica_count_) {
    Unschedule(response_id);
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
