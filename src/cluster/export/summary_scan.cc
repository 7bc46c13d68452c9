#include "cluster/export/summary_scan.h"

#include <fmt/format.h>

#include <algorithm>

namespace seqsplit {
namespace {

constexpr int kMaxReplySummaryCount = 256;
// A single late reply can only add tokens and records that are not committed.
constexpr Duration kStragglerTimeout = std::chrono::milliseconds(100);
constexpr Duration kReplyTimeout = std::chrono::seconds(3);

wire::ReplicationMessage BuildScanRequest(const std::string& after_response_id) {
  wire::ReplicationMessage message;
  message.set_is_repair(true);
  message.mutable_scan_request()->set_after_response_id(after_response_id);
  return message;
}

// A cluster's only store is never marked as restored, because no peer can send it copies.
bool HasAllCopies(const ReplicationContext& context, const NodeId& node) {
  return context.storage_set.GetMembers().size() == 1 ? IsVoting(context.directory.GetStatus(node))
                                                      : context.directory.IsRestored(node);
}

struct MergedSummaries {
  void AddSummary(const NodeId& node, const wire::RecordSummary& summary) {
    wire::RecordMetadata other = summary.metadata();
    // A released summary can lack the private fields.
    if (record.holders.empty()) record.metadata.Swap(&other);
    MergeKeyVote(other, record.metadata);
    MergeActivityTime(other, record.metadata);
    if (summary.released_length() > 0) {
      released_length = std::max(released_length, summary.released_length());
      released_generation = std::max(released_generation, summary.generation());
    }
    if (summary.is_released() || summary.token_count() < record.token_count) return;
    if (summary.token_count() > record.token_count) record.holders.clear();
    record.token_count = summary.token_count();
    record.holders.push_back(node);
  }

  bool LacksReleasedTokens() const {
    return released_length > (record.holders.empty() ? 0 : record.token_count + 1);
  }

  ScannedRecord record;
  int released_length = 0;
  uint64_t released_generation = 0;
};

}  // namespace

void HandleScanRequest(ReplicationContext& context, const Replica& replica,
                       const ReplyAddress& address, const wire::ScanRequest& request) {
  wire::ReplicationMessage message;
  wire::ScanReply& reply = *message.mutable_scan_reply();
  reply.set_is_restored(HasAllCopies(context, context.view.self));
  reply.set_slot(context.storage_set.GetSlot());
  auto summary = replica.FindNextSummary(request.after_response_id());
  while (summary && reply.summaries_size() < kMaxReplySummaryCount) {
    summary->clear_locations();
    const wire::RecordSummary& added = *reply.add_summaries() = *std::move(summary);
    summary = replica.FindNextSummary(added.metadata().response_id());
  }
  reply.set_is_truncated(summary.has_value());
  context.messenger.Reply(address, std::move(message));
}

SummaryScan::SummaryScan(ReplicationContext& context, std::string after_response_id,
                         std::set<NodeId> excluded_nodes)
    : context_(context),
      after_response_id_(std::move(after_response_id)),
      excluded_nodes_(std::move(excluded_nodes)),
      broadcast_(context, Broadcast::Audience::kStorageSet, BuildScanRequest(after_response_id_)) {}

std::optional<Result<ScannedRange>> SummaryScan::Poll(ReleasedGenerations& released_generations) {
  const bool has_all_replies = broadcast_.Poll();
  if (!has_all_replies && broadcast_.GetElapsedTime() < kStragglerTimeout) return std::nullopt;
  std::set<NodeId> missing_nodes = context_.storage_set.GetMembers();
  const size_t reply_count =
      std::erase_if(missing_nodes, [&](const NodeId& node) { return FindCompleteReply(node); });
  if (reply_count > 0 && std::ssize(missing_nodes) < kCommitMachineCount)
    return MergeReplies(released_generations);
  if (!has_all_replies && broadcast_.GetElapsedTime() < kReplyTimeout) return std::nullopt;
  return MakeError(ErrorCode::kUnavailable,
                   "A backup needs the records of all storage nodes but one. These are off, cannot "
                   "read their disks or are still being restored: {}.",
                   fmt::join(missing_nodes, ", "));
}

const wire::ScanReply* SummaryScan::FindCompleteReply(const NodeId& node) const {
  const auto message = broadcast_.GetReplies().find(node);
  if (message == broadcast_.GetReplies().end() || excluded_nodes_.contains(node)) return nullptr;
  const wire::ScanReply& reply = message->second.scan_reply();
  // Under another configuration, the members differ, or `is_restored` covers other retirements.
  const bool is_complete = reply.is_restored() && HasAllCopies(context_, node) &&
                           reply.slot() == context_.storage_set.GetSlot();
  return is_complete ? &reply : nullptr;
}

ScannedRange SummaryScan::MergeReplies(ReleasedGenerations& released_generations) const {
  ScannedRange range;
  std::map<std::string, MergedSummaries> records;
  for (const NodeId& node : context_.storage_set.GetMembers()) {
    const wire::ScanReply* reply = FindCompleteReply(node);
    if (reply == nullptr || reply->summaries().empty()) continue;
    for (const wire::RecordSummary& summary : reply->summaries())
      records[summary.metadata().response_id()].AddSummary(node, summary);
    const std::string& last_id = reply->summaries().rbegin()->metadata().response_id();
    if (reply->is_truncated() && (!range.last_response_id || last_id < *range.last_response_id))
      range.last_response_id = last_id;
  }
  if (range.last_response_id)
    records.erase(records.upper_bound(*range.last_response_id), records.end());

  const ReleasedGenerations previous_generations = std::exchange(released_generations, {});
  const std::string* previous_id = &after_response_id_;
  bool has_range_ended = false;
  for (auto& [response_id, merged] : records) {
    const wire::RecordMetadata& metadata = merged.record.metadata;
    const bool is_needed = !metadata.is_temporary() && !context_.catalog.IsErased(metadata) &&
                           !context_.clock.IsExpired(metadata);
    if (is_needed && merged.LacksReleasedTokens()) {
      released_generations[response_id] = merged.released_generation;
      const auto previous = previous_generations.find(response_id);
      const bool may_have_moved =
          previous == previous_generations.end() || previous->second < merged.released_generation;
      if (may_have_moved && !has_range_ended) range.last_response_id = *previous_id;
      has_range_ended |= may_have_moved;
    }
    if (is_needed && !has_range_ended && !merged.record.holders.empty())
      range.records.push_back(std::move(merged.record));
    previous_id = &response_id;
  }
  return range;
}

}  // namespace seqsplit
