#include "net/transport.h"

#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>

#include "net/channel_receiver.h"
#include "net/channel_sender.h"
#include "net/peer_beacon.h"
#include "net/socket_options.h"

namespace seqsplit {
namespace {

using asio::ip::tcp;

constexpr int kMaxPendingHandshakeCount = 256;
constexpr std::chrono::milliseconds kSeedRetryDelay(250);
constexpr std::chrono::milliseconds kAcceptRetryDelay(100);
constexpr std::chrono::seconds kBeaconInterval(2);

class TlsTransport final : public Transport {
 public:
  TlsTransport(asio::io_context& event_loop, TransportHandlers handlers) : acceptor_(event_loop) {
    state_.executor = event_loop.get_executor();
    state_.handlers = std::move(handlers);
    state_.on_authentication = std::bind_front(&TlsTransport::RecordAuthentication, this);
  }

  Status Start(TransportSettings settings) {
    SEQSPLIT_RETURN_IF_ERROR(ConfigureTls(state_.credentials.tls, settings.private_key));
    try {
      const tcp::endpoint endpoint(asio::ip::make_address(settings.listen_address.host),
                                   settings.listen_address.port);
      acceptor_ = tcp::acceptor(state_.executor, endpoint);
    } catch (const boost::system::system_error& failure) {
      return MakeError(ErrorCode::kIoFailure, "cannot listen for peers on {}: {}",
                       FormatHostPort(settings.listen_address), failure.code().message());
    }
    if (settings.advertised_address.port == 0) {
      settings.advertised_address.port = acceptor_.local_endpoint().port();
    }
    state_.credentials.node_id = std::move(settings.node_id);
    state_.credentials.advertised_address = FormatHostPort(settings.advertised_address);
    state_.credentials.trust = std::move(settings.trust);
    SpawnCoroutine(state_.executor, AcceptConnections());
    state_.credentials.is_address_detected = settings.is_address_detected;
    if (settings.is_address_detected) StartBeacon();
    return {};
  }

  std::string GetAdvertisedAddress() const override {
    return state_.credentials.advertised_address;
  }

  void AddPeer(const std::string& node, const std::string& address) override {
    if (node == state_.credentials.node_id || IsRemoved(node)) return;
    const auto [entry, is_new] = peers_.try_emplace(node);
    Peer& peer = entry->second;
    if (is_new) StartSenders(node, peer);
    // An address from a member list can be older than that of an open connection.
    if (!peer.IsConnected() && !peer.inbound[std::to_underlying(Channel::kControl)]) {
      peer.SetAddress(address);
    }
  }

  void AddSeed(const std::string& address) override {
    SpawnCoroutine(state_.executor, IdentifySeed(address));
  }

  void Send(const std::string& node, Channel channel, Frame frame) override {
    const auto peer = peers_.find(node);
    if (peer != peers_.end()) peer->second.GetSender(channel).Enqueue(std::move(frame));
  }

  void CancelTransfer(uint64_t transfer_id) override {
    for (const auto& [node, peer] : peers_) {
      for (const auto& sender : peer.senders) sender->CancelTransfer(transfer_id);
    }
  }

  void AbortProbes(const std::string& node) override {
    const auto peer = peers_.find(node);
    if (peer == peers_.end()) return;
    peer->second.GetSender(Channel::kProbe).Reconnect();
    const auto& inbound = peer->second.inbound[std::to_underlying(Channel::kProbe)];
    if (inbound) inbound->Close();
  }

  void SetTrust(PeerTrust trust) override {
    if (trust == state_.credentials.trust) return;
    state_.credentials.trust = std::move(trust);
    std::erase_if(peers_, [&](const auto& entry) {
      const auto& [node, peer] = entry;
      const bool is_removed = IsRemoved(node);
      for (const auto& sender : peer.senders) is_removed ? sender->Stop() : sender->CheckTrust();
      for (const auto& connection : peer.inbound) {
        if (connection && (is_removed || !connection->FindRejection().empty())) connection->Close();
      }
      return is_removed;
    });
  }

  void SetLinkRates(double send_bits_per_second, double receive_bits_per_second) override {
    state_.send_gate.SetLinkRate(send_bits_per_second);
    state_.receive_gate.SetLinkRate(receive_bits_per_second);
  }

  void SetMinRoundTripTime(const std::string& node, std::chrono::microseconds time) override {
    const auto peer = peers_.find(node);
    if (peer == peers_.end()) return;
    for (const auto& sender : peer->second.senders) sender->SetMinRoundTripTime(time);
  }

  std::vector<std::string> ListConnectedPeers() const override {
    std::vector<std::string> nodes;
    for (const auto& [node, peer] : peers_) {
      if (peer.IsConnected()) nodes.push_back(node);
    }
    return nodes;
  }

  std::map<std::string, PeerProof> ListPeerProofs() const override {
    std::map<std::string, PeerProof> proofs;
    for (const auto& [node, peer] : peers_) {
      if (peer.latest_connection) proofs[node] = peer.latest_connection->GetPeerProof();
    }
    return proofs;
  }

  std::map<std::string, ProtocolOffer> ListProtocolOffers() const override {
    std::map<std::string, ProtocolOffer> offers;
    for (const auto& [node, peer] : peers_) {
      if (peer.offer.max_version > 0) offers[node] = peer.offer;
    }
    return offers;
  }

  uint32_t GetProtocolVersion(const std::string& node) const override {
    const auto peer = peers_.find(node);
    return std::max(
        BuildProtocolOffer(state_.credentials.trust.activated_protocol_version).min_version,
        peer == peers_.end() ? 0 : peer->second.offer.min_version);
  }

  std::set<std::string> ListSourceHosts() const override {
    std::set<std::string> hosts;
    for (const auto& [node, peer] : peers_) {
      if (peer.IsConnected()) hosts.insert(peer.GetSender(Channel::kControl).GetSourceHost());
    }
    return hosts;
  }

  std::map<std::string, PeerTraffic> GetTraffic() const override { return state_.traffic; }

  int64_t CountDeliveredBytes() override {
    for (const auto& [node, peer] : peers_) {
      for (const Channel channel : kDataChannels) {
        delivered_bytes_ += peer.GetSender(channel).TakeDeliveredByteCount();
      }
    }
    return delivered_bytes_;
  }

  int64_t CountReceivedBytes() const override { return state_.received_bytes; }
  std::string GetLastRejection() const override { return state_.last_dial_rejection; }

 private:
  static constexpr std::array kDataChannels{Channel::kBulk, Channel::kBackground, Channel::kRepair,
                                            Channel::kProbe};

  struct Peer {
    ChannelSender& GetSender(Channel channel) const {
      return *senders[std::to_underlying(channel)];
    }

    bool IsConnected() const { return GetSender(Channel::kControl).IsConnected(); }

    void SetAddress(const std::string& address) const {
      for (const auto& sender : senders) sender->SetAddress(address);
      if (!IsConnected()) GetSender(Channel::kControl).RetryNow();
    }

    std::array<std::shared_ptr<ChannelSender>, kChannelCount> senders;
    std::array<std::shared_ptr<Connection>, kChannelCount> inbound;
    std::shared_ptr<Connection> latest_connection;  // Of any channel and direction.
    ProtocolOffer offer;
  };

  bool IsRemoved(const std::string& node) const {
    return state_.credentials.trust.removed_nodes.contains(node);
  }

  // No frame that was queued for one key is sent to another, or is attributed to another.
  void RecordAuthentication(const std::shared_ptr<Connection>& connection) {
    const std::string node = connection->GetPeerHello().node_id();
    const auto entry = peers_.find(node);
    if (entry == peers_.end()) return;
    Peer& peer = entry->second;
    peer.offer = connection->GetPeerOffer();
    const PeerProof proof = connection->GetPeerProof();
    const auto previous = std::exchange(peer.latest_connection, connection);
    if (previous && previous->GetPeerProof() == proof) return;
    if (previous && previous->GetPeerProof().key_fingerprint != proof.key_fingerprint) {
      for (const auto& sender : peer.senders) sender->Reconnect();
      for (const auto& inbound : peer.inbound) {
        if (inbound) inbound->Close();
      }
    }
    state_.handlers.on_peer_event(node, PeerEvent::kAuthenticated);
  }

  // Only the control channel always has data in flight, so the others follow its state.
  static void SynchronizeDataChannels(const Peer& peer) {
    for (const Channel channel : kDataChannels) {
      peer.GetSender(channel).SetEnabled(peer.IsConnected());
    }
  }

  void StartSenders(const std::string& node, Peer& peer) {
    for (size_t index = 0; index < kChannelCount; ++index) {
      peer.senders[index] =
          std::make_shared<ChannelSender>(state_, node, static_cast<Channel>(index));
    }
    peer.GetSender(Channel::kControl).SetEnabled(true);
    peer.GetSender(Channel::kControl).Start([&peer] { SynchronizeDataChannels(peer); });
    for (const Channel channel : kDataChannels) peer.GetSender(channel).Start([] {});
  }

  asio::awaitable<void> IdentifySeed(std::string address) {
    while (true) {
      const auto connection =
          std::make_shared<Connection>(tcp::socket(state_.executor), state_.credentials);
      std::chrono::milliseconds retry_delay = kSeedRetryDelay;
      try {
        co_await connection->Dial(address, {}, {});
        AddPeer(connection->GetPeerHello().node_id(), connection->GetPeerAddress());
        co_return;
      } catch (const RejectionError& rejection) {
        state_.last_dial_rejection = rejection.what();
        state_.LogRejection(rejection.what());
        retry_delay *= 8;
      } catch (const std::runtime_error& failure) {
        spdlog::trace("seed {}: {}", address, failure.what());
      }
      co_await SleepFor(retry_delay);
    }
  }

  void AdoptPeerAddress(const Connection& connection) {
    const std::string& node = connection.GetPeerHello().node_id();
    AddPeer(node, connection.GetPeerAddress());
    // The outgoing connection can still appear open although the peer has left its address.
    if (peers_.contains(node)) peers_.at(node).SetAddress(connection.GetPeerAddress());
  }

  void StartBeacon() {
    try {
      beacon_ = std::make_unique<PeerBeacon>(state_.executor, acceptor_.local_endpoint().port());
      SpawnCoroutine(state_.executor, SendAnnouncements());
      SpawnCoroutine(state_.executor, ReceiveAnnouncements());
    } catch (const boost::system::system_error& failure) {
      spdlog::warn("peers with new addresses cannot be found over UDP: {}", failure.what());
    }
  }

  asio::awaitable<void> SendAnnouncements() {
    while (true) {
      co_await SleepFor(kBeaconInterval);
      std::set<uint16_t> ports;
      for (const auto& [node, peer] : peers_) {
        const auto address = ParseHostPort(peer.GetSender(Channel::kControl).GetAddress());
        if (!peer.IsConnected() && address && !IsLoopbackHost(address->host)) {
          ports.insert(address->port);
        }
      }
      if (!ports.empty()) beacon_->BroadcastNodeId(state_.credentials.node_id, ports);
    }
  }

  // Dials one address at a time, which bounds the work that datagrams can cause.
  asio::awaitable<void> ReceiveAnnouncements() {
    while (true) {
      const PeerBeacon::Announcement announcement = co_await beacon_->ReceiveAnnouncement();
      const auto peer = std::ranges::find_if(peers_, [&](const auto& entry) {
        return !entry.second.IsConnected() &&
               PeerBeacon::ComputeNodeTag(entry.first) == announcement.node_tag;
      });
      if (peer == peers_.end()) continue;
      const auto connection =
          std::make_shared<Connection>(tcp::socket(state_.executor), state_.credentials);
      try {
        co_await connection->Dial(announcement.address, peer->first, {});
        AdoptPeerAddress(*connection);
      } catch (const std::runtime_error& failure) {
        spdlog::debug("announced address {}: {}", announcement.address, failure.what());
      }
    }
  }

  asio::awaitable<void> AcceptConnections() {
    while (true) {
      boost::system::error_code error;
      tcp::socket socket =
          co_await acceptor_.async_accept(asio::redirect_error(asio::use_awaitable, error));
      if (error) {
        state_.LogRejection("cannot accept a peer connection: " + error.message());
        co_await SleepFor(kAcceptRetryDelay);
      } else if (pending_handshake_count_ < kMaxPendingHandshakeCount) {
        ++pending_handshake_count_;
        SpawnCoroutine(state_.executor, ServeConnection(std::move(socket)));
      }
    }
  }

  asio::awaitable<void> ServeConnection(tcp::socket socket) {
    boost::system::error_code ignored;
    const std::string remote_host = socket.remote_endpoint(ignored).address().to_string();
    const auto connection = std::make_shared<Connection>(std::move(socket), state_.credentials);
    bool is_authenticated = false;
    try {
      co_await connection->Accept();
      is_authenticated = connection->FindRejection().empty();
    } catch (const RejectionError& rejection) {
      state_.LogRejection(fmt::format("rejected a node at {}: {}", remote_host, rejection.what()));
      const auto peer = peers_.find(connection->GetPeerHello().node_id());
      if (peer != peers_.end() && rejection.what() == connection->FindProtocolMismatch())
        peer->second.offer = connection->GetPeerOffer();
    } catch (const std::runtime_error& failure) {
      spdlog::debug("handshake with {}: {}", remote_host, failure.what());
    }
    --pending_handshake_count_;
    const wire::Hello& hello = connection->GetPeerHello();
    if (!is_authenticated || !hello.has_channel() || hello.channel() >= kChannelCount) co_return;
    const auto channel = static_cast<Channel>(hello.channel());
    if (channel == Channel::kControl || !peers_.contains(hello.node_id())) {
      AdoptPeerAddress(*connection);
    }
    RecordAuthentication(connection);
    if (!peers_.contains(hello.node_id())) co_return;

    ConfigureReceivingSocket(connection->GetDescriptor(), channel);
    const auto replaced =
        std::exchange(peers_.at(hello.node_id()).inbound[hello.channel()], connection);
    if (replaced) replaced->Close();
    if (replaced || hello.follows_loss()) ReportReset(hello.node_id(), channel);
    try {
      co_await ReceiveFrames(state_, *connection, channel);
    } catch (const std::runtime_error& failure) {
      spdlog::trace("channel {} from node {}: {}", hello.channel(), hello.node_id(),
                    failure.what());
    }
    connection->Close();
    const auto peer = peers_.find(hello.node_id());
    if (peer != peers_.end() && peer->second.inbound[hello.channel()] == connection) {
      peer->second.inbound[hello.channel()].reset();
      ReportReset(hello.node_id(), channel);
    }
  }

  void ReportReset(const std::string& node, Channel channel) const {
    if (channel != Channel::kProbe) state_.handlers.on_peer_event(node, PeerEvent::kReset);
  }

  TransportState state_;
  tcp::acceptor acceptor_;
  std::unique_ptr<PeerBeacon> beacon_;
  std::map<std::string, Peer> peers_;
  int pending_handshake_count_ = 0;
  int64_t delivered_bytes_ = 0;
};

}  // namespace

Result<std::unique_ptr<Transport>> Transport::Listen(asio::io_context& event_loop,
                                                     TransportSettings settings,
                                                     TransportHandlers handlers) {
  auto transport = std::make_unique<TlsTransport>(event_loop, std::move(handlers));
  SEQSPLIT_RETURN_IF_ERROR(transport->Start(std::move(settings)));
  return transport;
}

}  // namespace seqsplit
