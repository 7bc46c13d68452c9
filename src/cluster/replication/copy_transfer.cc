#include "cluster/replication/copy_transfer.h"

#include <tuple>

namespace seqsplit {
namespace {

// After this long without a reply, the part is also requested from the next holder.
constexpr Duration kPartTimeout = std::chrono::seconds(1);
constexpr Duration kProgressTimeout = std::chrono::seconds(5);

}  // namespace

CopyTransfer::CopyTransfer(ReplicationContext& context, wire::RecordCopy first_part,
                           wire::CopyExtent extent, std::map<NodeId, wire::CopyExtent> holders,
                           bool is_queued)
    : context_(context),
      copy_(std::move(first_part)),
      extent_(std::move(extent)),
      holders_(std::move(holders)),
      start_time_(context.core.now),
      progress_time_(context.core.now) {
  if (IsComplete()) return;
  if (is_queued) queue_entry_.emplace(context.transfers, copy_.metadata().principal());
  subscription_ = context.messenger.Subscribe(
      [this](const NodeId& sender, const wire::ReplicationMessage& message) {
        HandleReply(sender, message.lookup_reply());
      });
}

bool CopyTransfer::IsComplete() const {
  return copy_.header().size() >= extent_.header_byte_count() &&
         copy_.tokens_size() >= extent_.token_count();
}

void CopyTransfer::HandleReply(const NodeId& sender, const wire::LookupReply& reply) {
  if (reply.range().header_offset() != copy_.header().size() ||
      reply.range().first_index() != copy_.tokens_size()) {
    return;  // Another holder has sent this part.
  }
  if (reply.copy().header().empty() && reply.copy().tokens().empty()) {
    holders_.erase(sender);
    if (pending_ && pending_->holder == sender) pending_.reset();
    return;
  }
  copy_.mutable_header()->append(reply.copy().header());
  for (const wire::Token& token : reply.copy().tokens()) {
    if (copy_.tokens_size() < extent_.token_count()) *copy_.add_tokens() = token;
  }
  pending_.reset();
  progress_time_ = context_.core.now;
}

std::optional<Result<wire::RecordCopy>> CopyTransfer::Poll() {
  if (IsComplete()) return std::move(copy_);
  const Instant now = context_.core.now;
  if (IsQueued()) {
    progress_time_ = now;
    if (now < start_time_ + TransferQueue::kWaitTimeout) return std::nullopt;
    return MakeError(ErrorCode::kUnavailable,
                     "Earlier lists and reads of this person's records are still running.");
  }
  if (pending_ &&
      (now >= pending_->send_time + kPartTimeout || !context_.view.IsReachable(pending_->holder) ||
       context_.messenger.GetEpoch(pending_->holder) != pending_->epoch)) {
    ++failure_counts_[pending_->holder];
    pending_.reset();
  }
  if (!pending_) {
    if (const std::optional<NodeId> holder = SelectHolder()) RequestPart(*holder);
  }
  if (pending_ && now < progress_time_ + kProgressTimeout) return std::nullopt;
  return MakeError(ErrorCode::kUnavailable, "No storage node sent the rest of response {}.",
                   copy_.metadata().response_id());
}

std::optional<NodeId> CopyTransfer::SelectHolder() const {
  std::optional<std::tuple<int, bool, double, NodeId>> best_rank;
  for (const auto& [node, extent] : holders_) {
    const bool has_next_part = copy_.header().size() < extent.header_byte_count() ||
                               copy_.tokens_size() < extent.token_count();
    if (!has_next_part || !context_.view.IsReachable(node)) continue;
    const auto failures = failure_counts_.find(node);
    const std::tuple rank(failures == failure_counts_.end() ? 0 : failures->second,
                          node != context_.view.self,
                          -context_.view.nodes.at(node).send_bits_per_second, node);
    if (!best_rank || rank < *best_rank) best_rank = rank;
  }
  if (!best_rank) return std::nullopt;
  return std::get<NodeId>(*best_rank);
}

void CopyTransfer::RequestPart(const NodeId& holder) {
  wire::ReplicationMessage message;
  message.set_request_id(subscription_.request_id);
  message.set_is_repair(true);
  wire::LookupRequest& request = *message.mutable_lookup_request();
  request.set_response_id(copy_.metadata().response_id());
  request.mutable_range()->set_header_offset(copy_.header().size());
  request.mutable_range()->set_first_index(copy_.tokens_size());
  request.mutable_range()->set_max_byte_count(kMaxCopyPartByteCount);
  context_.messenger.Send(holder, std::move(message));
  pending_ = {holder, context_.messenger.GetEpoch(holder), context_.core.now};
}

}  // namespace seqsplit
