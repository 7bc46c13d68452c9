#include "node/peers/peer_client.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

namespace seqsplit {
namespace {

constexpr size_t kMaxQueuedReplyCount = 256;

}  // namespace

PeerClient::PeerClient(boost::asio::io_context& event_loop, PeerNetwork& network)
    : event_loop_(event_loop), network_(network) {
  network.SubscribeToMessages([this](const NodeId& sender, const wire::PeerMessage& message,
                                     const SharedBytes& attachment) {
    if (!message.has_model_offer() && !message.has_encoder_offer() &&
        !message.has_draft_model_offer() && !message.has_model_block() &&
        !message.has_certificate_reply() && !message.has_member_list()) {
      return;
    }
    const std::lock_guard lock(mutex_);
    if (message.has_model_block() && message.model_block().sha256() != requested_sha256_) return;
    if (replies_.size() == kMaxQueuedReplyCount) replies_.pop_front();
    replies_.push_back({sender, message, attachment});
    has_reply_.notify_one();
  });
}

void PeerClient::SendRequest(NodeId peer, wire::PeerMessage request) {
  boost::asio::post(event_loop_, [this, peer = std::move(peer), request = std::move(request)] {
    requested_sha256_ = request.model_block_request().sha256();
    network_.Send(peer, Channel::kControl, request);
  });
}

std::vector<PeerClient::Reply> PeerClient::QueryPeers(wire::PeerMessage request,
                                                      std::chrono::milliseconds period,
                                                      const std::stop_token& stop) {
  boost::asio::post(event_loop_, [this, request = std::move(request)] {
    const std::vector<NodeId> peers = network_.GetTransport().ListConnectedPeers();
    for (const NodeId& peer : peers) network_.Send(peer, Channel::kControl, request);
    const std::lock_guard lock(mutex_);
    rejection_ = peers.empty() ? network_.GetTransport().GetLastRejection() : "";
  });
  std::vector<Reply> replies;
  const auto deadline = std::chrono::steady_clock::now() + period;
  while (std::optional<Reply> reply = WaitForReply(deadline, stop)) {
    replies.push_back(*std::move(reply));
  }
  return replies;
}

std::optional<PeerClient::Reply> PeerClient::WaitForReply(
    std::chrono::steady_clock::time_point deadline, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  if (stop.stop_requested() ||
      !has_reply_.wait_until(lock, stop, deadline, [&] { return !replies_.empty(); })) {
    return std::nullopt;
  }
  Reply reply = std::move(replies_.front());
  replies_.pop_front();
  return reply;
}

Status PeerClient::CheckAdmission() {
  const std::lock_guard lock(mutex_);
  if (rejection_.empty()) return {};
  return MakeError(ErrorCode::kUnauthenticated, "{}", rejection_);
}

}  // namespace seqsplit
