#include "cluster/replication/record_handover.h"

namespace seqsplit {
namespace {

// Covers the pause between two attempts of one removal.
constexpr Duration kLeavingTimeout = std::chrono::seconds(10);

}  // namespace

void RecordHandover::HandleRequest(const ReplyAddress& address,
                                   const wire::HandoverRequest& request) {
  const uint64_t retired_digest = context_.storage_set.GetRetiredDigest();
  // A node that has retired since `start_time_` can have handed its copies to this one.
  if (!context_.store.GetStatus().is_leaving() || retired_digest != retired_digest_) {
    context_.store.SetLeaving(true);
    start_time_ = context_.core.now;
    retired_digest_ = retired_digest;
    absent_nodes_ = context_.storage_set.GetMembers();
  }
  UpdateAbsentNodes();
  end_time_ = context_.core.now + kLeavingTimeout;
  wire::ReplicationMessage message;
  wire::HandoverReply& reply = *message.mutable_handover_reply();
  reply.set_is_complete(repair_.IsRepairedUpTo(start_time_) &&
                        request.retired_digest() == retired_digest &&
                        context_.store.GetStatus().is_loaded());
  reply.set_remaining_record_count(repair_.CountRepairsUpTo(start_time_));
  reply.mutable_absent_nodes()->Assign(absent_nodes_.begin(), absent_nodes_.end());
  context_.messenger.Reply(address, std::move(message));
}

void RecordHandover::UpdateAbsentNodes() {
  std::erase_if(absent_nodes_, [&](const NodeId& node) { return context_.view.IsReachable(node); });
}

void RecordHandover::HandleTick() {
  UpdateAbsentNodes();
  if (context_.store.GetStatus().is_leaving() && context_.core.now >= end_time_)
    context_.store.SetLeaving(false);
}

}  // namespace seqsplit
