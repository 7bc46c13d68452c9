#include "cluster/replication/record_lookup.h"

#include <algorithm>
#include <charconv>

namespace seqsplit {
namespace {

// How long a usable copy waits for longer ones.
constexpr Duration kStragglerTimeout = std::chrono::milliseconds(150);
constexpr Duration kResumeQuorumTimeout = std::chrono::seconds(1);
constexpr Duration kLookupTimeout = std::chrono::seconds(2);
constexpr Duration kRestorationTimeout = std::chrono::seconds(3);
constexpr Duration kRepairLookupTimeout = std::chrono::seconds(5);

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
  // A replica that has the cancellation marker accepts no new token after its reply.
  context_.catalog.AppendMarkers(response_id_, *request.mutable_catalog_entries());
  broadcast_.emplace(context_, Broadcast::Audience::kStorageNodes, std::move(request));
}

std::optional<Result<FoundRecord>> RecordLookup::Poll() {
  const auto not_found = [&] { return std::unexpected(MakeNotFoundError(response_id_)); };
  if (context_.catalog.IsDeleted(response_id_)) return not_found();
  if (!is_cancelled_ && context_.catalog.IsCancelled(response_id_)) SendRequest();

  const bool is_repair = purpose_ == RecordPurpose::kRepair;
  const bool has_all_replies = broadcast_->Poll();
  const Duration elapsed_time = broadcast_->GetElapsedTime();
  if (!has_all_replies && elapsed_time < (is_repair ? kRepairLookupTimeout : kStragglerTimeout)) {
    return std::nullopt;
  }
  const wire::RecordCopy* longest_copy = FindLongestCopy();
  if (longest_copy != nullptr) {
    if (purpose_ == RecordPurpose::kDeletion) return FoundRecord{.longest_copy = *longest_copy};
    const std::optional<int> token_count = is_cancelled_ && !is_repair
                                               ? DetermineFinalLength(*longest_copy)
                                               : longest_copy->tokens_size();
    const bool may_lack_commits = purpose_ == RecordPurpose::kRead && !is_cancelled_ &&
                                  !IsFinished(*longest_copy) && !HasQuorum();
    // A resume from a lagging copy is right, but it generates delivered tokens again.
    const bool awaits_quorum = purpose_ == RecordPurpose::kClient && !has_all_replies &&
                               elapsed_time < kResumeQuorumTimeout && !HasQuorum();
    if (token_count && !may_lack_commits && !awaits_quorum)
      return CollectCopies(*longest_copy, *token_count);
  } else if (HasQuorum()) {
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

std::optional<int> RecordLookup::DetermineFinalLength(const wire::RecordCopy& longest_copy) {
  const int longest_count = longest_copy.tokens_size();
  const wire::CatalogEntry* marker =
      context_.catalog.Find(wire::CatalogEntry::CANCELLATION, response_id_);
  if (marker != nullptr && !marker->value().empty()) {
    int final_count = 0;
    std::from_chars(marker->value().data(), marker->value().data() + marker->value().size(),
                    final_count);
    if (final_count >= 0 && final_count <= longest_count) return final_count;
    // The last tokens may have been on one disk only, which is gone. They were never delivered.
  } else if (HasQuorum() && CountMissingReplies() == 0) {
    context_.catalog.MergeEntry(context_.catalog.BuildMarker(
        wire::CatalogEntry::CANCELLATION, longest_copy.metadata(), std::to_string(longest_count)));
  }
  if (HasQuorum() || IsFinished(longest_copy)) return longest_count;
  return std::nullopt;
}

bool RecordLookup::HasQuorum() const {
  return !IsConfigurationStale() &&
         CountMissingReplies() <
             std::min<int64_t>(kCommitMachineCount, std::ssize(context_.storage_set.GetMembers()));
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
  const wire::RecordCopy* longest_copy = FindLongestCopy();
  const int found_length = longest_copy == nullptr ? 0 : longest_copy->tokens_size() + 1;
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

const wire::RecordCopy* RecordLookup::FindLongestCopy() const {
  const wire::RecordCopy* longest = nullptr;
  bool is_expired = true;
  for (const auto& [node, message] : broadcast_->GetReplies()) {
    const wire::LookupReply& reply = message.lookup_reply();
    if (!reply.has_copy() || context_.catalog.IsPurged(reply.copy().metadata().principal()))
      continue;
    is_expired &= context_.clock.IsExpired(reply.copy().metadata());
    if (!longest || reply.copy().tokens_size() > longest->tokens_size()) longest = &reply.copy();
  }
  return is_expired ? nullptr : longest;
}

Result<FoundRecord> RecordLookup::CollectCopies(const wire::RecordCopy& longest_copy,
                                                int token_count) const {
  FoundRecord found{.longest_copy = longest_copy, .is_cancelled = is_cancelled_};
  found.longest_copy.mutable_tokens()->DeleteSubrange(token_count,
                                                      longest_copy.tokens_size() - token_count);
  for (const auto& [node, message] : broadcast_->GetReplies()) {
    const wire::LookupReply& reply = message.lookup_reply();
    found.generation = std::max(found.generation, reply.generation());
    if (!reply.has_copy()) continue;
    for (int index = 0; index < reply.copy().tokens_size(); ++index) {
      if (reply.copy().tokens(index).SerializeAsString() !=
          longest_copy.tokens(index).SerializeAsString()) {
        return MakeError(ErrorCode::kConflict, "The replicas of response {} differ at token {}.",
                         response_id_, index);
      }
    }
    MergeActivityTime(reply.copy().metadata(), *found.longest_copy.mutable_metadata());
    found.copies[node] = {reply.disk_id(), std::min(token_count, reply.copy().tokens_size()),
                          reply.copy().metadata().activity().cluster_time_ms()};
  }
  return found;
}

}  // namespace seqsplit
