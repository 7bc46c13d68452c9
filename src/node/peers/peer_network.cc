#include "node/peers/peer_network.h"

#include <spdlog/spdlog.h>

#include "node/administration.h"

namespace seqsplit {

Result<std::unique_ptr<PeerNetwork>> PeerNetwork::Start(boost::asio::io_context& event_loop,
                                                        const NodeSettings& settings,
                                                        const std::string& private_key,
                                                        const wire::NodeState& state) {
  auto network = std::make_unique<PeerNetwork>();
  TransportHandlers handlers{
      .on_frame = std::bind_front(&PeerNetwork::DispatchFrame, network.get()),
      .on_peer_event = std::bind_front(&PeerNetwork::DispatchEvent, network.get())};
  SEQSPLIT_ASSIGN_OR_RETURN(
      network->transport_,
      Transport::Listen(event_loop,
                        {.node_id = settings.node_id,
                         .listen_address = settings.peer_listen_address,
                         .advertised_address = settings.peer_address,
                         .private_key = private_key,
                         .trust = BuildPeerTrust(settings.secret, state),
                         .is_address_detected = settings.is_peer_address_detected},
                        std::move(handlers)));
  for (const wire::Member& member : state.members()) {
    network->transport_->AddPeer(member.node_id(), member.peer_address());
  }
  for (const std::string& address : settings.seed_addresses) network->transport_->AddSeed(address);
  return network;
}

void PeerNetwork::Send(const NodeId& peer, Channel channel, const wire::PeerMessage& message,
                       SharedBytes attachment, uint64_t transfer_id, const SendOrder& order) {
  transport_->Send(peer, channel,
                   {message.SerializeAsString(), std::move(attachment), transfer_id, order});
}

void PeerNetwork::DispatchEvent(const NodeId& peer, PeerEvent event) {
  for (const EventHandler& handler : event_handlers_) handler(peer, event);
}

void PeerNetwork::DispatchFrame(const NodeId& sender, const Frame& frame) {
  wire::PeerMessage message;
  if (!message.ParseFromString(frame.header)) {
    spdlog::error("node {} sent a malformed message of {} bytes", sender, frame.header.size());
    return DispatchEvent(sender, PeerEvent::kReset);
  }
  for (const MessageHandler& handler : message_handlers_)
    handler(sender, message, frame.attachment);
}

}  // namespace seqsplit
