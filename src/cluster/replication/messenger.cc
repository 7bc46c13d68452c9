#include "cluster/replication/messenger.h"

namespace seqsplit {
namespace {

// A responder drops a request that it cannot answer in time.
constexpr Duration kLargeChangeTimeout = std::chrono::seconds(20);

bool IsCatalogMessage(const wire::ReplicationMessage& message) {
  return message.has_quorum_request() || message.has_quorum_reply() || message.has_sync_request() ||
         message.has_sync_reply();
}

}  // namespace

Lane SelectLane(const wire::ReplicationMessage& message) {
  return message.is_repair() ? Lane::kRepair : SelectLaneBySize(message);
}

Messenger::Subscription Messenger::Subscribe(ReplyHandler handler) {
  Subscription subscription{AllocateRequestId(),
                            std::make_shared<ReplyHandler>(std::move(handler))};
  handlers_[subscription.request_id] = subscription.handler;
  return subscription;
}

void Messenger::DispatchReply(const NodeId& sender, const wire::ReplicationMessage& message) {
  if (const auto change = large_changes_.find(sender);
      change != large_changes_.end() && change->second.request_id == message.request_id())
    large_changes_.erase(change);
  const auto found = handlers_.find(message.request_id());
  if (found == handlers_.end()) return;
  if (const auto handler = found->second.lock()) (*handler)(sender, message);
}

void Messenger::RemoveEndedSubscriptions() {
  std::erase_if(handlers_, [](const auto& entry) { return entry.second.expired(); });
}

void Messenger::Send(const NodeId& destination, wire::ReplicationMessage message) {
  if (catalog_.IsRemoved(destination)) return;
  OutgoingMessage& outgoing = context_.outbox.messages.emplace_back();
  outgoing.destination = destination;
  outgoing.lane = SelectLane(message);
  if (message.has_quorum_request() && outgoing.lane == Lane::kRepair) {
    large_changes_[destination] = {message.request_id(), GetEpoch(destination),
                                   context_.now + kLargeChangeTimeout};
  }
  // Exchanges that overtook a large change would fetch its entries again.
  if (IsCatalogMessage(message) && HasLargeChangeInTransit(destination))
    outgoing.lane = Lane::kRepair;
  *outgoing.envelope.mutable_replication() = std::move(message);
}

bool Messenger::HasLargeChangeInTransit(const NodeId& peer) const {
  const auto change = large_changes_.find(peer);
  return change != large_changes_.end() && change->second.epoch == GetEpoch(peer) &&
         context_.now < change->second.timeout_time;
}

void Messenger::Reply(const ReplyAddress& address, wire::ReplicationMessage message) {
  message.set_request_id(address.request_id);
  message.set_is_repair(address.is_repair);
  Send(address.node, std::move(message));
}

ConnectionEpoch Messenger::GetEpoch(const NodeId& peer) const {
  const auto member = view_.nodes.find(peer);
  const auto resets = reset_counts_.find(peer);
  return {.incarnation = member == view_.nodes.end() ? 0 : member->second.incarnation,
          .reset_count = resets == reset_counts_.end() ? 0 : resets->second};
}

void Messenger::UpdateReachability() {
  for (const auto& [node, member] : view_.nodes) {
    if (member.is_reachable) {
      unreachable_times_.erase(node);
    } else {
      unreachable_times_.try_emplace(node, context_.now);
    }
  }
}

Duration Messenger::GetUnreachableDuration(const NodeId& peer) const {
  if (!view_.nodes.contains(peer)) return Duration::max();
  const auto time = unreachable_times_.find(peer);
  if (view_.IsReachable(peer) || time == unreachable_times_.end()) return Duration(0);
  return context_.now - time->second;
}

}  // namespace seqsplit
