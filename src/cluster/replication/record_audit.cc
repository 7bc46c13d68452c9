#include "cluster/replication/record_audit.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace seqsplit {
namespace {

constexpr int kBatchRecordCount = 500;
constexpr Duration kBatchTimeout = std::chrono::seconds(10);
// Lost records are counted again, because a merge can bring them back.
constexpr Duration kRecountInterval = std::chrono::minutes(1);

// True if `lost_count` of `machine_count` machines can have had every copy of a record.
bool CanHoldAllCopies(int64_t lost_count, int64_t machine_count) {
  // Among three machines, a record has two copies while one machine is off.
  return lost_count >= std::clamp<int64_t>(machine_count - 1, kCommitMachineCount, kReplicaCount);
}

}  // namespace

void RecordAudit::HandleRequest(const ReplyAddress& address, const wire::RecordIdList& request) {
  wire::ReplicationMessage message;
  wire::RecordIdList& reply = *message.mutable_audit_reply();
  for (const std::string& response_id : request.response_ids()) {
    if (replica_.GetRecords().Contains(response_id)) reply.add_response_ids(response_id);
  }
  context_.messenger.Reply(address, std::move(message));
}

bool RecordAudit::IsRunning() const {
  const std::map<NodeId, uint64_t> disk_ids = ListRestoredDisks();
  return !disk_ids.empty() && (disk_ids != disk_ids_ || !is_count_final_);
}

int RecordAudit::CountLostRecords() const {
  // A deletion or an expiry erases the summary.
  return static_cast<int>(std::ranges::count_if(lost_ids_, [&](const std::string& response_id) {
    return replica_.GetReleasedSummaries().Contains(response_id);
  }));
}

void RecordAudit::AcceptLoss(CallId call_id) {
  for (const std::string& response_id : lost_ids_) previous_missing_ids_.erase(response_id);
  replica_.EraseReleasedSummaries(std::exchange(lost_ids_, {}));
  context_.store.EditVoterState().clear_may_have_lost_records();
  context_.store.FlushWrites([this, call_id](bool is_stored) {
    ClientEvent event = ChangeApplied{};
    if (!is_stored) event = CallFailed{{ErrorCode::kUnavailable, "This node's store has failed."}};
    context_.core.outbox.client_events.emplace_back(call_id, std::move(event));
  });
}

void RecordAudit::DetectEmptiedStores() {
  if (!context_.store.GetStatus().is_loaded()) return;
  const StoreDirectory& directory = context_.directory;
  const int64_t replaced_count = std::ssize(directory.ListReplacedMachines());
  if (MayHaveLostRecords() || replaced_count == 0) return;
  // A removal without a handover relied on every other store, as RemovalCheck explains.
  const int removal_count = directory.CountUnrepairedRemovals();
  const StorageNodes& nodes = context_.storage_set.GetConfiguration().nodes();
  if (removal_count == 0 && !CanHoldAllCopies(replaced_count, std::ssize(ListVoters(nodes))))
    return;
  context_.store.EditVoterState().set_may_have_lost_records(true);
  context_.core.outbox.log_entries.push_back(
      {LogEntry::Level::kError,
       fmt::format("The stores of {} machines were emptied at once, removed without a handover or "
                   "replaced by backups. Records that only the previous stores held are lost",
                   replaced_count + removal_count)});
}

void RecordAudit::HandleTick() {
  DetectEmptiedStores();
  std::map<NodeId, uint64_t> disk_ids = ListRestoredDisks();
  if (disk_ids.empty()) {
    if (cursor_) disk_ids_.clear();
    return;
  }
  if (disk_ids != disk_ids_ || context_.core.now >= next_pass_time_ ||
      (broadcast_ && broadcast_->GetElapsedTime() >= kBatchTimeout)) {
    if (disk_ids != disk_ids_) is_count_final_ = false;
    disk_ids_ = std::move(disk_ids);
    next_pass_time_ = Instant::max();
    cursor_ = "";
    missing_ids_.clear();
    broadcast_.reset();
  }
  if (broadcast_) CollectReplies();
  if (cursor_ && !broadcast_) StartBatch();
}

std::map<NodeId, uint64_t> RecordAudit::ListRestoredDisks() const {
  std::map<NodeId, uint64_t> disk_ids;
  for (const NodeId& node : context_.storage_set.GetMembers()) {
    if (!context_.view.IsReachable(node) || !context_.directory.IsRestored(node)) return {};
    // Votes that are still being sent can be on lost records.
    if (context_.directory.GetStatus(node).lacks_key_votes()) return {};
    disk_ids[node] = context_.directory.GetStatus(node).state().disk_id();
  }
  return disk_ids;
}

void RecordAudit::CollectReplies() {
  if (!broadcast_->Poll()) return;
  for (const auto& [node, message] : broadcast_->GetReplies()) {
    for (const std::string& response_id : message.audit_reply().response_ids())
      missing_ids_.erase(response_id);
  }
  broadcast_.reset();
}

void RecordAudit::StartBatch() {
  const auto& summaries = replica_.GetReleasedSummaries();
  wire::ReplicationMessage request;
  request.set_is_repair(true);
  wire::RecordIdList& ids = *request.mutable_audit_request();
  std::optional<wire::RecordSummary> summary = summaries.FindNext(*cursor_);
  if (!summary) return FinishPass();
  for (int count = 0; summary && count < kBatchRecordCount; ++count) {
    const std::string& response_id = cursor_.emplace(summary->metadata().response_id());
    if (ProvesCommit(*summary) && !summary->metadata().is_temporary()) {
      ids.add_response_ids(response_id);
      missing_ids_.insert(response_id);
    }
    summary = summaries.FindNext(response_id);
  }
  broadcast_.emplace(context_, Broadcast::Audience::kStorageSet, std::move(request));
}

void RecordAudit::FinishPass() {
  const auto& summaries = replica_.GetReleasedSummaries();
  std::erase_if(missing_ids_, [&](const std::string& response_id) {
    const auto summary = summaries.Find(response_id);
    return !summary || context_.clock.IsExpired(summary->metadata());
  });
  lost_ids_.clear();
  std::ranges::set_intersection(missing_ids_, previous_missing_ids_,
                                std::inserter(lost_ids_, lost_ids_.end()));
  is_count_final_ = lost_ids_.size() == missing_ids_.size();
  if (!missing_ids_.empty())
    next_pass_time_ = context_.core.now + (is_count_final_ ? kRecountInterval : Duration(0));
  previous_missing_ids_ = std::exchange(missing_ids_, {});
  cursor_.reset();
}

}  // namespace seqsplit
