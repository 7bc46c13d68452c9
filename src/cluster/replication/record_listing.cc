#include "cluster/replication/record_listing.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "cluster/catalog/configuration_change.h"
#include "cluster/earlier_release.h"
#include "cluster/library_keys.h"
#include "cluster/listed_metadata.h"

namespace seqsplit {
namespace {

// A single late reply can only add a longer copy or a record that is not committed.
constexpr Duration kSingleStragglerTimeout = std::chrono::milliseconds(30);
constexpr Duration kListingTimeout = std::chrono::seconds(5);
// A node that resumes after a pause counts its peers as unreachable for a few heartbeats.
constexpr Duration kMinAbsenceDuration = std::chrono::seconds(1);
constexpr Duration kRetryInterval = std::chrono::milliseconds(300);

using ListPosition = std::pair<int64_t, std::string_view>;

// `value` is a ListCursor or a RecordMetadata.
ListPosition GetPosition(const auto& value) {
  return {value.created_unix_ms(), value.response_id()};
}

}  // namespace

RecordListing::RecordListing(ReplicationContext& context, const ListRecordsCall& call,
                             const std::string& idempotency_key)
    : context_(context),
      needs_one_record_(!call.prompt_key.empty()),
      deadline_(context.core.now + TransferQueue::kWaitTimeout) {
  request_.set_principal(call.principal);
  request_.set_idempotency_key(idempotency_key);
  request_.set_prompt_key_hash(
      HashPromptKey(needs_one_record_ ? call.prompt_key : call.first_message_key));
  request_.set_includes_temporary(!call.first_message_key.empty());
  request_.set_limit(call.limit);
  if (!call.cursor_created_unix_ms) {
    request_.set_position_response_id(call.cursor_response_id);
  } else if (!call.cursor_response_id.empty()) {
    request_.mutable_cursor()->set_response_id(call.cursor_response_id);
    request_.mutable_cursor()->set_created_unix_ms(*call.cursor_created_unix_ms);
  }
  if (IsSearch()) {
    deadline_ = context.core.now + kListingTimeout;
    SendRequest();
  } else {
    queue_entry_.emplace(context.transfers, call.principal);
  }
}

bool RecordListing::IsSearch() const {
  return !request_.idempotency_key().empty() || request_.prompt_key_hash() != 0;
}

void RecordListing::SendRequest() {
  wire::ReplicationMessage message;
  message.set_is_repair(request_.idempotency_key().empty());
  *message.mutable_list_request() = request_;
  broadcast_.emplace(context_, Broadcast::Audience::kStorageNodes, std::move(message));
}

bool RecordListing::ApplyCursorPosition() {
  for (const auto& [node, message] : broadcast_->GetReplies()) {
    if (!message.list_reply().has_next_cursor()) continue;
    *request_.mutable_cursor() = message.list_reply().next_cursor();
    request_.clear_position_response_id();
    deadline_ = context_.core.now + kListingTimeout;
    SendRequest();
    return true;
  }
  return false;
}

std::optional<Result<RecordPage>> RecordListing::Poll() {
  const Instant now = context_.core.now;
  if (!broadcast_) {
    if (!queue_entry_->IsActive()) {
      if (now < deadline_) return std::nullopt;
      return MakeError(ErrorCode::kUnavailable,
                       "Earlier lists and reads of this person's records are still running.");
    }
    deadline_ = now + kListingTimeout;
    SendRequest();
  }
  const bool has_all_replies = broadcast_->Poll();
  const Duration elapsed_time = broadcast_->GetElapsedTime();
  const std::string& position_id = request_.position_response_id();
  // The slowest store can be the only one that has not restarted since an erasure.
  if (!position_id.empty() && (ApplyCursorPosition() || (!has_all_replies && now < deadline_)))
    return std::nullopt;
  if (!has_all_replies && elapsed_time < kSingleStragglerTimeout) return std::nullopt;

  std::vector<NodeId> missing_nodes = ListMissingNodes();
  const bool is_complete = IsComplete(missing_nodes);
  // Release 0.3.0 confirms a file before its third copy, so two late stores can be its only
  // holders.
  if (is_complete && !has_all_replies && now < deadline_ &&
      std::ssize(missing_nodes) >= kCommitMachineCount && HasEarlierStorageNode(context_.view))
    return std::nullopt;
  const bool has_required_replies = is_complete || HasRequiredReplies(missing_nodes);
  if (!position_id.empty() && has_required_replies) {
    if (is_complete) return std::unexpected(MakeNotFoundError(position_id));
    return MakeError(ErrorCode::kUnavailable, "Only these storage nodes can know response {}: {}.",
                     position_id, fmt::join(missing_nodes, ", "));
  }
  // Any record will do for a prompt key. For an idempotency key, a late reply can have a later one.
  const bool accepts_any_record =
      needs_one_record_ || (!request_.idempotency_key().empty() && now >= deadline_);
  if (has_required_replies || accepts_any_record) {
    std::optional<wire::ListCursor> next_cursor;
    RecordPage page = MergeReplies(next_cursor);
    if (has_required_replies && page.records.empty() && next_cursor) {
      // Every record up to the cursor was deleted or has expired.
      *request_.mutable_cursor() = *std::move(next_cursor);
      request_.set_limit(kMaxListedRecordCount);
      deadline_ = now + kListingTimeout;
      SendRequest();
      return std::nullopt;
    }
    if (!is_complete) page.missing_nodes = missing_nodes;
    if (has_required_replies || !page.records.empty()) return page;
  }
  if (now >= deadline_) {
    return MakeError(ErrorCode::kUnavailable,
                     "These storage nodes did not list their records in time: {}.",
                     fmt::join(missing_nodes, ", "));
  }
  // The nodes that the replies name as reachable can have failed since.
  if (has_all_replies && elapsed_time >= kRetryInterval) SendRequest();
  return std::nullopt;
}

std::vector<NodeId> RecordListing::ListMissingNodes() const {
  std::vector<NodeId> missing_nodes;
  for (const NodeId& node : context_.storage_set.GetMembers()) {
    const auto reply = broadcast_->GetReplies().find(node);
    if (reply == broadcast_->GetReplies().end() || !reply->second.list_reply().is_complete() ||
        !context_.directory.IsRestored(node)) {
      missing_nodes.push_back(node);
    }
  }
  return missing_nodes;
}

bool RecordListing::IsComplete(const std::vector<NodeId>& missing_nodes) const {
  const StorageSet& storage_set = context_.storage_set;
  const bool is_blob_list = IsBlobPrincipal(request_.principal());
  const int64_t copy_count = std::min<int64_t>(
      is_blob_list ? storage_set.GetBlobCommitMachineCount() : kCommitMachineCount,
      std::ssize(storage_set.GetMembers()));
  int64_t missing_count = std::ssize(missing_nodes);
  if (missing_count < copy_count || !is_blob_list) return missing_count < copy_count;
  // After a removal, no store is restored until every member has reported. Each still has all its
  // own copies, so only the removed nodes are missing in its place.
  std::optional<int64_t> remaining_copy_count;
  for (const NodeId& node : missing_nodes) {
    const auto reply = broadcast_->GetReplies().find(node);
    if (reply == broadcast_->GetReplies().end() ||
        !reply->second.list_reply().has_last_restored_state() ||
        !context_.directory.GetStatus(node).is_verified())
      continue;
    const wire::RestoredState& state = reply->second.list_reply().last_restored_state();
    const std::optional<int> retirement_count =
        CountRetirements(storage_set.GetConfiguration(), state.retired_digest(), kReplicaCount - 1);
    if (!retirement_count) continue;
    --missing_count;
    if (*retirement_count == 0) continue;  // It has joined since, and knows of no removal.
    remaining_copy_count = std::min<int64_t>(remaining_copy_count.value_or(copy_count),
                                             state.blob_commit_machine_count() - *retirement_count);
  }
  return missing_count < remaining_copy_count.value_or(0);
}

bool RecordListing::IsAwaited(const NodeId& node) const {
  const auto& replies = broadcast_->GetReplies();
  if (replies.contains(node)) return false;
  const auto member = context_.view.nodes.find(node);
  // A `--lend-only` member of a release up to 0.2.4 stays in the view until it is removed.
  if (member != context_.view.nodes.end() && !member->second.stores_records) return false;
  return context_.messenger.GetUnreachableDuration(node) < kMinAbsenceDuration ||
         std::ranges::any_of(
             replies,
             [&](const auto& entry) {
               return std::ranges::count(entry.second.list_reply().reachable_nodes(), node) > 0;
             });
}

bool RecordListing::HasRequiredReplies(const std::vector<NodeId>& missing_nodes) const {
  std::set<NodeId> senders;
  for (const auto& [node, message] : broadcast_->GetReplies()) senders.insert(node);
  return context_.storage_set.HasQuorum(senders) &&
         std::ranges::none_of(missing_nodes, [&](const NodeId& node) { return IsAwaited(node); });
}

RecordPage RecordListing::MergeReplies(std::optional<wire::ListCursor>& next_cursor) const {
  std::map<ListPosition, wire::ListedRecord, std::greater<>> records;
  for (const auto& [node, message] : broadcast_->GetReplies()) {
    const wire::ListReply& reply = message.list_reply();
    if (reply.has_next_cursor() &&
        (!next_cursor || GetPosition(reply.next_cursor()) > GetPosition(*next_cursor))) {
      next_cursor = reply.next_cursor();
    }
    for (const wire::ListedRecord& record : reply.records()) {
      const wire::RecordMetadata& metadata = record.metadata();
      if (context_.catalog.IsErased(metadata) || context_.clock.IsExpired(metadata)) {
        continue;
      }
      wire::ListedRecord& merged = records.try_emplace(GetPosition(metadata), record).first->second;
      merged.set_token_count(std::max(merged.token_count(), record.token_count()));
      MergeKeyVote(metadata, *merged.mutable_metadata());
      MergeActivityTime(metadata, *merged.mutable_metadata());
    }
  }
  RecordPage page{.is_truncated = next_cursor.has_value()};
  for (const auto& [position, record] : records) {
    if (next_cursor && position < GetPosition(*next_cursor)) break;
    if (std::ssize(page.records) >= std::clamp(request_.limit(), 1, kMaxListedRecordCount)) {
      page.is_truncated = true;
      break;
    }
    page.records.push_back(record);
  }
  return page;
}

}  // namespace seqsplit
