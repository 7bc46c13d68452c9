#include "node/peers/memory_limit_exchange.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace seqsplit {

MemoryLimitExchange::MemoryLimitExchange(PeerNetwork& network) : network_(network) {
  network.SubscribeToEvents([this](const NodeId& peer, PeerEvent event) {
    if (event == PeerEvent::kConnected) SendOwnLimit(peer);
  });
  network.SubscribeToMessages([this](const NodeId& sender, const wire::PeerMessage& message,
                                     const SharedBytes&) {
    if (!message.has_memory_limit()) return;
    peer_limits_[sender] = {message.memory_limit().byte_count(), message.memory_limit().pool_id()};
  });
}

void MemoryLimitExchange::UpdateOwnLimit() {
  const MemoryLimit limit = ReadMemoryLimit();
  if (std::exchange(own_limit_, limit) == limit) return;
  for (const NodeId& peer : network_.GetTransport().ListConnectedPeers()) SendOwnLimit(peer);
}

MemoryLimits MemoryLimitExchange::ListLimits(const ClusterView& view) const {
  std::map<NodeId, MemoryLimit> limits = peer_limits_;
  std::erase_if(limits, [&](const auto& entry) { return !view.IsReachable(entry.first); });
  limits[view.self] = own_limit_;
  MemoryLimits shares;
  for (const auto& [node, limit] : limits) {
    shares[node] = limit.byte_count / std::ranges::count(std::views::values(limits), limit.pool_id,
                                                         &MemoryLimit::pool_id);
  }
  return shares;
}

void MemoryLimitExchange::SendOwnLimit(const NodeId& peer) {
  wire::PeerMessage message;
  message.mutable_memory_limit()->set_byte_count(own_limit_.byte_count);
  message.mutable_memory_limit()->set_pool_id(own_limit_.pool_id);
  network_.Send(peer, Channel::kControl, message);
}

}  // namespace seqsplit
