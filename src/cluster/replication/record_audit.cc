#include "cluster/replication/record_audit.h"

#include <algorithm>

namespace seqsplit {
namespace {

constexpr int kBatchRecordCount = 500;
constexpr Duration kBatchTimeout = std::chrono::seconds(10);
// Lost records are counted again, because they expire.
constexpr Duration kRecountInterval = std::chrono::minutes(1);

}  // namespace

void RecordAudit::HandleRequest(const ReplyAddress& address, const wire::RecordIdList& request) {
  wire::ReplicationMessage message;
  wire::RecordIdList& reply = *message.mutable_audit_reply();
  for (const std::string& response_id : request.response_ids()) {
    if (replica_.GetRecords().contains(response_id)) reply.add_response_ids(response_id);
  }
  context_.messenger.Reply(address, std::move(message));
}

bool RecordAudit::IsRunning() const {
  const std::map<NodeId, uint64_t> disk_ids = ListRestoredDisks();
  return !disk_ids.empty() && (disk_ids != disk_ids_ || !is_count_final_);
}

void RecordAudit::HandleTick() {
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
  for (auto entry = summaries.upper_bound(*cursor_);
       entry != summaries.end() && ids.response_ids_size() < kBatchRecordCount; ++entry) {
    ids.add_response_ids(entry->first);
    missing_ids_.insert(entry->first);
    cursor_ = entry->first;
  }
  if (ids.response_ids().empty()) return FinishPass();
  broadcast_.emplace(context_, Broadcast::Audience::kStorageSet, std::move(request));
}

void RecordAudit::FinishPass() {
  const auto& summaries = replica_.GetReleasedSummaries();
  std::erase_if(missing_ids_, [&](const std::string& response_id) {
    const auto summary = summaries.find(response_id);
    return summary == summaries.end() ||
           context_.clock.IsExpired(summary->second.Unpack().metadata());
  });
  lost_record_count_ = static_cast<int>(std::ranges::count_if(
      missing_ids_, [&](const std::string& id) { return previous_missing_ids_.contains(id); }));
  is_count_final_ = lost_record_count_ == std::ssize(missing_ids_);
  if (!missing_ids_.empty())
    next_pass_time_ = context_.core.now + (is_count_final_ ? kRecountInterval : Duration(0));
  previous_missing_ids_ = std::exchange(missing_ids_, {});
  cursor_.reset();
}

}  // namespace seqsplit
