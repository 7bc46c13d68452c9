#include "cluster/replication/broadcast.h"

namespace seqsplit {

Broadcast::Broadcast(ReplicationContext& context, Audience audience,
                     wire::ReplicationMessage request)
    : context_(context),
      audience_(audience),
      request_(std::move(request)),
      start_time_(context.core.now) {
  Poll();
}

bool Broadcast::Poll() {
  std::erase_if(recipients_, [&](const auto& entry) {
    if (IsCurrent(entry.first)) return false;
    replies_.erase(entry.first);
    return true;
  });
  for (const auto& [node, member] : context_.view.nodes) {
    if (!member.is_reachable || recipients_.contains(node)) continue;
    if (audience_ == Audience::kStorageSet && !context_.storage_set.GetMembers().contains(node))
      continue;
    Messenger::Subscription subscription = context_.messenger.Subscribe(
        [this, recipient = node](const NodeId& sender, const wire::ReplicationMessage& reply) {
          if (sender == recipient) replies_[sender] = reply;
        });
    request_.set_request_id(subscription.request_id);
    context_.messenger.Send(node, request_);
    recipients_[node] = {context_.messenger.GetEpoch(node), std::move(subscription)};
  }
  return replies_.size() == recipients_.size();
}

bool Broadcast::IsCurrent(const NodeId& node) const {
  const auto recipient = recipients_.find(node);
  return recipient != recipients_.end() && context_.view.IsReachable(node) &&
         context_.messenger.GetEpoch(node) == recipient->second.epoch;
}

}  // namespace seqsplit
