#include "node/peers/peer_network.h"

#include <spdlog/spdlog.h>

#include "base/worker_id.h"
#include "cluster/worker_nodes/worker_registry.h"
#include "net/certificate.h"
#include "node/administration.h"

namespace seqsplit {
namespace {

bool IsAllowedWithWorker(const wire::PeerMessage& message, bool is_from_worker) {
  using Message = wire::PeerMessage;
  switch (message.body_case()) {
    case Message::kEnvelope:  // WorkerRelay filters its body.
    case Message::kProbeRequest:
    case Message::kProbeData:
    case Message::kAcknowledgedProbeId:
    case Message::kLinkSurvey:  // ZoneSurveyor accepts only rates from a worker.
    case Message::BODY_NOT_SET:
      return true;
    case Message::kModelOfferRequest:
    case Message::kModelBlockRequest:
      return is_from_worker;
    case Message::kModelOffer:
    case Message::kModelBlock:
      return !is_from_worker;
    default:
      return false;
  }
}

}  // namespace

Result<std::unique_ptr<PeerNetwork>> PeerNetwork::Start(boost::asio::io_context& event_loop,
                                                        const NodeSettings& settings,
                                                        const std::string& private_key,
                                                        const wire::NodeState& state) {
  auto network = std::make_unique<PeerNetwork>();
  TransportHandlers handlers{
      .on_frame = std::bind_front(&PeerNetwork::DispatchFrame, network.get()),
      .on_peer_event = std::bind_front(&PeerNetwork::DispatchEvent, network.get())};
  TransportSettings transport_settings{.node_id = settings.node_id,
                                       .listen_address = settings.peer_listen_address,
                                       .advertised_address = settings.peer_address,
                                       .private_key = private_key,
                                       .trust = BuildPeerTrust(settings.secret, state),
                                       .is_address_detected = settings.is_peer_address_detected};
  if (const std::optional<EnrolmentToken> token = ParseEnrolmentToken(settings.secret)) {
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string fingerprint, ComputeKeyFingerprint(private_key));
    transport_settings.node_id = BuildWorkerId(settings.node_id, fingerprint);
    transport_settings.trust = {.enrolment_keys = {{token->enrolment_id, token->keys}}};
    transport_settings.enrolment_id = token->enrolment_id;
  }
  SEQSPLIT_ASSIGN_OR_RETURN(
      network->transport_,
      Transport::Listen(event_loop, std::move(transport_settings), std::move(handlers)));
  for (const wire::Member& member : state.members()) {
    network->transport_->AddPeer(member.node_id(), member.peer_address());
  }
  for (const std::string& address : settings.seed_addresses) network->transport_->AddSeed(address);
  return network;
}

void PeerNetwork::Send(const NodeId& peer, Channel channel, const wire::PeerMessage& message,
                       SharedBytes attachment, uint64_t transfer_id, const SendOrder& order) {
  if (IsWorkerId(peer) && !IsAllowedWithWorker(message, /*is_from_worker=*/false)) return;
  if (message.has_model_block_request()) transport_->OpenDataChannels(peer);
  transport_->Send(peer, channel,
                   {message.SerializeAsString(), std::move(attachment), transfer_id, order});
}

void PeerNetwork::DispatchEvent(const NodeId& peer, PeerEvent event) {
  if (IsWorkerId(peer)) return worker_event_handler_(peer, event);
  for (const EventHandler& handler : event_handlers_) handler(peer, event);
}

void PeerNetwork::DispatchFrame(const NodeId& sender, const Frame& frame) {
  wire::PeerMessage message;
  if (!message.ParseFromString(frame.header)) {
    spdlog::error("node {} sent a malformed message of {} bytes", sender, frame.header.size());
    return DispatchEvent(sender, PeerEvent::kReset);
  }
  if (IsWorkerId(sender) && !IsAllowedWithWorker(message, /*is_from_worker=*/true)) return;
  if (message.envelope().has_worker_heartbeat()) {
    const WorkerHandshake handshake = transport_->GetWorkerHandshake(sender);
    wire::WorkerHeartbeat& heartbeat = *message.mutable_envelope()->mutable_worker_heartbeat();
    heartbeat.set_enrolment_id(handshake.enrolment_id);
    heartbeat.set_release(handshake.release);
  }
  for (const MessageHandler& handler : message_handlers_)
    handler(sender, message, frame.attachment);
}

}  // namespace seqsplit
