#include "cluster/replication/record_lookup.h"

#include <algorithm>

#include "cluster/library_keys.h"

namespace seqsplit {
namespace {

// How long a usable copy waits for longer ones.
constexpr Duration kStragglerTimeout = std::chrono::milliseconds(150);
constexpr Duration kResumeQuorumTimeout = std::chrono::seconds(1);
constexpr Duration kLookupTimeout = std::chrono::seconds(2);
constexpr Duration kRestorationTimeout = std::chrono::seconds(3);
constexpr Duration kRepairLookupTimeout = std::chrono::seconds(5);
// A lookup is repeated after a failed transfer, once for each other holder of a record.
constexpr int kMaxRetryCount = kReplicaCount - 1;
// Every holder sends this much of its copy, on the control lane unless it is for a repair.
constexpr uint32_t kFirstPartByteCount = 16 << 10;

bool IsFinished(const wire::CopyExtent& extent) {
  return extent.last_token().finish_reason() != wire::FINISH_REASON_NONE;
}

// Returns the first index at which a token of `reply` differs from that of `longest_copy`. A
// token's logits hash depends on all earlier tokens, so the last one stands for those between.
std::optional<int> FindConflict(const wire::LookupReply& reply,
                                const wire::RecordCopy& longest_copy) {
  const auto differs = [&](const wire::Token& token, int index) {
    return index >= 0 && index < longest_copy.tokens_size() &&
           token.SerializeAsString() != longest_copy.tokens(index).SerializeAsString();
  };
  for (int index = 0; index < reply.copy().tokens_size(); ++index) {
    if (differs(reply.copy().tokens(index), index)) return index;
  }
  const int last_index = reply.extent().token_count() - 1;
  return differs(reply.extent().last_token(), last_index) ? std::optional(last_index)
                                                          : std::nullopt;
}

}  // namespace

bool IsFinished(const wire::RecordCopy& copy) {
  return !copy.tokens().empty() &&
         copy.tokens().rbegin()->finish_reason() != wire::FINISH_REASON_NONE;
}

RecordLookup::RecordLookup(ReplicationContext& context, std::string response_id,
                           RecordPurpose purpose)
    : context_(context),
      response_id_(std::move(response_id)),
      purpose_(purpose),
      start_time_(context.core.now) {
  SendRequest();
}

void RecordLookup::SendRequest() {
  transfer_.reset();
  is_cancelled_ = context_.catalog.IsCancelled(response_id_);
  retired_digest_ = context_.storage_set.GetRetiredDigest();
  restored_disk_ids_.clear();
  for (const NodeId& node : context_.storage_set.GetMembers()) {
    if (!context_.directory.IsRestored(node)) continue;
    restored_disk_ids_[node] = context_.directory.GetStatus(node).state().disk_id();
  }
  wire::ReplicationMessage request;
  request.set_is_repair(purpose_ == RecordPurpose::kRepair);
  request.mutable_lookup_request()->set_response_id(response_id_);
  request.mutable_lookup_request()->mutable_range()->set_max_byte_count(kFirstPartByteCount);
  // A replica that has the cancellation marker accepts no new token after its reply.
  context_.catalog.AppendMarkers(response_id_, *request.mutable_catalog_entries());
  broadcast_.emplace(context_, Broadcast::Audience::kStorageNodes, std::move(request));
}

std::optional<Result<FoundRecord>> RecordLookup::Poll() {
  const auto not_found = [&] { return std::unexpected(MakeNotFoundError(response_id_)); };
  if (context_.catalog.IsDeleted(response_id_)) return not_found();
  if (!is_cancelled_ && context_.catalog.IsCancelled(response_id_)) SendRequest();
  if (transfer_) return PollTransfer();

  const bool is_repair = purpose_ == RecordPurpose::kRepair;
  const bool has_all_replies = broadcast_->Poll();
  const Duration elapsed_time = broadcast_->GetElapsedTime();
  const Duration straggler_timeout = is_repair         ? kRepairLookupTimeout
                                     : transfer_error_ ? kLookupTimeout
                                                       : kStragglerTimeout;
  if (!has_all_replies && elapsed_time < straggler_timeout) return std::nullopt;
  had_all_replies_ = has_all_replies;
  const wire::LookupReply* longest = FindLongestCopy();
  if (longest != nullptr) {
    if (purpose_ == RecordPurpose::kDeletion) {
      StartTransfer(*longest, /*token_count=*/0);
      return PollTransfer();
    }
    const std::optional<int> token_count = is_cancelled_ && !is_repair
                                               ? DetermineFinalLength(*longest)
                                               : longest->extent().token_count();
    // A blob's record has no tokens, so every copy is whole.
    const bool may_lack_commits = purpose_ == RecordPurpose::kRead && !is_cancelled_ &&
                                  !IsBlobPrincipal(longest->copy().metadata().principal()) &&
                                  !IsFinished(longest->extent()) && !HasQuorum();
    // A resume from a lagging copy is right, but it generates delivered tokens again.
    const bool awaits_quorum = purpose_ == RecordPurpose::kClient && !has_all_replies &&
                               elapsed_time < kResumeQuorumTimeout && !HasQuorum();
    if (token_count && !may_lack_commits && !awaits_quorum) {
      StartTransfer(*longest, *token_count);
      return PollTransfer();
    }
  } else if (HasQuorum()) {
    // An earlier reply had a copy, and kNotFound would be final for the client.
    if (transfer_error_) return std::unexpected(*transfer_error_);
    return not_found();
  }
  if ((!has_all_replies || IsConfigurationStale()) && elapsed_time < kLookupTimeout)
    return std::nullopt;
  // Every store answers, so some only lack their restoration, which takes a moment in a new
  // cluster.
  if (!is_repair && HasEveryMemberReplied() &&
      context_.core.now - start_time_ < kRestorationTimeout) {
    if (elapsed_time >= kStragglerTimeout) SendRequest();
    return std::nullopt;
  }
  return MakeError(ErrorCode::kUnavailable,
                   "Too few storage nodes are reachable to read response {}.", response_id_);
}

std::optional<int> RecordLookup::DetermineFinalLength(const wire::LookupReply& longest) {
  const int longest_count = longest.extent().token_count();
  const std::optional<int> final_count = context_.catalog.FindFinalLength(response_id_);
  if (final_count && *final_count <= longest_count) return final_count;
  if (!final_count && !IsFinished(longest.extent()) && !AreWritersFenced()) return std::nullopt;
  // A quorum lacks tokens of a final length only if every disk that had them is gone.
  return HasQuorum() ? std::optional(longest_count) : std::nullopt;
}

bool RecordLookup::HasQuorum() const {
  return !IsConfigurationStale() &&
         CountMissingReplies() <
             std::min<int64_t>(kCommitMachineCount, std::ssize(context_.storage_set.GetMembers()));
}

bool RecordLookup::AreWritersFenced() const {
  const auto& replies = broadcast_->GetReplies();
  std::set<NodeId> fenced_nodes = context_.storage_set.GetMembers();
  const size_t unfenced_count = std::erase_if(fenced_nodes, [&](const NodeId& node) {
    const auto reply = replies.find(node);
    return reply == replies.end() || reply->second.lookup_reply().disk_id() == 0 ||
           reply->second.lookup_reply().has_unsaved_markers();
  });
  if (unfenced_count < kCommitMachineCount) return true;
  // Every running gateway has the marker, and one that restarts gets it with its lease.
  return context_.storage_set.HasQuorum(fenced_nodes) &&
         std::ranges::all_of(context_.view.nodes,
                             [&](const auto& entry) { return replies.contains(entry.first); });
}

bool RecordLookup::IsConfigurationStale() const {
  return std::ranges::any_of(broadcast_->GetReplies(), [&](const auto& entry) {
    return entry.second.lookup_reply().slot() > context_.storage_set.GetSlot();
  });
}

bool RecordLookup::HasEveryMemberReplied() const {
  return std::ranges::all_of(context_.storage_set.GetMembers(), [&](const NodeId& node) {
    return broadcast_->GetReplies().contains(node);
  });
}

int RecordLookup::CountMissingReplies() const {
  const wire::LookupReply* longest = FindLongestCopy();
  const int found_length = longest == nullptr ? 0 : longest->extent().token_count() + 1;
  int missing_count = 0;
  for (const NodeId& node : context_.storage_set.GetMembers()) {
    const auto reply = broadcast_->GetReplies().find(node);
    const auto restored = restored_disk_ids_.find(node);
    const bool counts = reply != broadcast_->GetReplies().end() &&
                        restored != restored_disk_ids_.end() &&
                        context_.directory.IsRestored(node) &&
                        context_.storage_set.GetRetiredDigest() == retired_digest_ &&
                        reply->second.lookup_reply().disk_id() == restored->second &&
                        reply->second.lookup_reply().released_length() <= found_length;
    if (!counts) ++missing_count;
  }
  return missing_count;
}

const wire::LookupReply* RecordLookup::FindLongestCopy() const {
  const wire::LookupReply* longest = nullptr;
  bool is_expired = true;
  for (const auto& [node, message] : broadcast_->GetReplies()) {
    const wire::LookupReply& reply = message.lookup_reply();
    if (!reply.has_copy() || context_.catalog.IsErased(reply.copy().metadata())) continue;
    is_expired &= context_.clock.IsExpired(reply.copy().metadata());
    if (!longest || reply.extent().token_count() > longest->extent().token_count())
      longest = &reply;
  }
  return is_expired ? nullptr : longest;
}

void RecordLookup::StartTransfer(const wire::LookupReply& longest, int token_count) {
  replies_ = broadcast_->GetReplies();
  token_count_ = token_count;
  std::map<NodeId, wire::CopyExtent> holders;
  for (const auto& [node, message] : replies_) {
    if (message.lookup_reply().has_copy()) holders[node] = message.lookup_reply().extent();
  }
  wire::CopyExtent extent = longest.extent();
  if (purpose_ == RecordPurpose::kDeletion) extent.clear_token_count();
  transfer_.emplace(context_, longest.copy(), std::move(extent), std::move(holders),
                    /*is_queued=*/purpose_ == RecordPurpose::kRead);
}

// RecordRepair has its own retries.
bool RecordLookup::CanRetryTransfer() const {
  return purpose_ != RecordPurpose::kRepair && retry_count_ < kMaxRetryCount &&
         !transfer_->IsQueued() && (!had_all_replies_ || !transfer_->HasReachableHolder());
}

std::optional<Result<FoundRecord>> RecordLookup::PollTransfer() {
  std::optional<Result<wire::RecordCopy>> copy = transfer_->Poll();
  if (!copy) return std::nullopt;
  if (!*copy && CanRetryTransfer()) {
    ++retry_count_;
    transfer_error_ = copy->error();
    SendRequest();
    return std::nullopt;
  }
  transfer_.reset();
  if (!*copy) return std::unexpected(copy->error());
  if (purpose_ == RecordPurpose::kDeletion) return FoundRecord{.longest_copy = **std::move(copy)};
  return CollectCopies(**std::move(copy));
}

Result<FoundRecord> RecordLookup::CollectCopies(wire::RecordCopy longest_copy) const {
  FoundRecord found{.longest_copy = std::move(longest_copy), .is_cancelled = is_cancelled_};
  for (const auto& [node, message] : replies_) {
    const wire::LookupReply& reply = message.lookup_reply();
    found.generation = std::max(found.generation, reply.generation());
    if (!reply.has_copy()) continue;
    if (const std::optional<int> index = FindConflict(reply, found.longest_copy)) {
      return MakeError(ErrorCode::kConflict, "The replicas of response {} differ at token {}.",
                       response_id_, *index);
    }
    MergeActivityTime(reply.copy().metadata(), *found.longest_copy.mutable_metadata());
    if (reply.copy().metadata().key_vote().is_decided())
      MergeKeyVote(reply.copy().metadata(), *found.longest_copy.mutable_metadata());
    // A holder that has restarted since its reply can have another disk.
    if (!broadcast_->IsCurrent(node)) continue;
    found.copies[node] = {reply.disk_id(), std::min(token_count_, reply.extent().token_count()),
                          reply.copy().metadata().activity().cluster_time_ms(),
                          reply.copy().metadata().copy_delay_s()};
  }
  found.longest_copy.mutable_tokens()->DeleteSubrange(
      token_count_, found.longest_copy.tokens_size() - token_count_);
  return found;
}

}  // namespace seqsplit
