#include "net/transport.h"

#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>

#include "base/worker_id.h"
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
constexpr std::chrono::milliseconds kMinReversedRetryDelay(20);
constexpr std::chrono::seconds kWorkerSweepInterval(2);

class TlsTransport final : public Transport {
 public:
  TlsTransport(asio::io_context& event_loop, TransportHandlers handlers) : acceptor_(event_loop) {
    state_.executor = event_loop.get_executor();
    state_.handlers = std::move(handlers);
    state_.on_authentication = std::bind_front(&TlsTransport::RecordAuthentication, this);
  }

  Status Start(TransportSettings settings) {
    SEQSPLIT_RETURN_IF_ERROR(ConfigureTls(state_.credentials.tls, settings.private_key));
    state_.credentials.node_id = std::move(settings.node_id);
    state_.credentials.trust = std::move(settings.trust);
    state_.credentials.enrolment_id = std::move(settings.enrolment_id);
    if (IsWorker()) return {};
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
    state_.credentials.advertised_address = FormatHostPort(settings.advertised_address);
    SpawnCoroutine(state_.executor, RemoveUnusedWorkers());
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
    if (IsWorkerId(node)) return;
    // An address from a member list can be older than that of an open connection.
    if (!peer.IsConnected() && !peer.inbound[std::to_underlying(Channel::kControl)]) {
      peer.SetAddress(address);
    }
  }

  void AddSeed(const std::string& address) override {
    SpawnCoroutine(state_.executor, IdentifySeed(address));
  }

  void AddSource(const std::string& node, const std::string& address) override {
    const auto [entry, is_new] = peers_.try_emplace(node);
    if (!is_new) return;
    entry->second.is_source = true;
    StartSenders(node, entry->second);
    entry->second.SetAddress(address);
  }

  void OpenDataChannels(const std::string& node) override {
    const auto peer = peers_.find(node);
    if (peer == peers_.end() || !IsWorker() || std::exchange(peer->second.has_data_channels, true))
      return;
    for (const Channel channel : kDataChannels) StartReversedChannel(node, peer->second, channel);
    SynchronizeDataChannels(peer->second);
  }

  void RemovePeer(const std::string& node) override {
    const auto entry = peers_.extract(node);
    if (!entry) return;
    for (const auto& sender : entry.mapped().senders) sender->Stop();
    entry.mapped().CloseInboundConnections();
  }

  WorkerHandshake GetWorkerHandshake(const std::string& node) const override {
    const auto peer = peers_.find(node);
    if (peer == peers_.end() || !peer->second.latest_connection) return {};
    const wire::Hello& hello = peer->second.latest_connection->GetPeerHello();
    return {hello.enrolment_id(), hello.release()};
  }

  void Send(const std::string& node, Channel channel, Frame frame) override {
    if (IsWorkerId(node) && !peers_.contains(node)) AddPeer(node, {});
    const auto peer = peers_.find(node);
    if (peer != peers_.end()) peer->second.GetSender(channel).Enqueue(std::move(frame));
  }

  void CancelTransfer(uint64_t transfer_id) override {
    for (const auto& [node, peer] : peers_) {
      for (const auto& sender : peer.senders) sender->CancelTransfer(transfer_id);
    }
  }

  void AbortProbes(const std::string& node, bool is_sending) override {
    const auto peer = peers_.find(node);
    if (peer == peers_.end()) return;
    if (is_sending) return peer->second.GetSender(Channel::kProbe).DiscardFrames();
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

  std::set<std::string> ListUndialledPeers() const override {
    std::set<std::string> nodes;
    for (const auto& [node, peer] : peers_) {
      if (!peer.GetSender(Channel::kControl).HasFinishedFirstDial() && !IsWorkerId(node))
        nodes.insert(node);
    }
    return nodes;
  }

  std::vector<std::string> ListConnectedPeers() const override {
    std::vector<std::string> nodes;
    for (const auto& [node, peer] : peers_) {
      if (peer.IsConnected() && !IsWorkerId(node)) nodes.push_back(node);
    }
    return nodes;
  }

  std::map<std::string, PeerProof> ListPeerProofs() const override {
    std::map<std::string, PeerProof> proofs;
    for (const auto& [node, peer] : peers_) {
      if (peer.latest_connection && !IsWorkerId(node))
        proofs[node] = peer.latest_connection->GetPeerProof();
    }
    return proofs;
  }

  std::map<std::string, ProtocolOffer> ListProtocolOffers() const override {
    std::map<std::string, ProtocolOffer> offers;
    for (const auto& [node, peer] : peers_) {
      if (peer.offer.max_version > 0 && (!IsWorkerId(node) || peer.WasRecentlyRejected()))
        offers[node] = peer.offer;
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
      if (peer.IsConnected() && !IsWorkerId(node))
        hosts.insert(peer.GetSender(Channel::kControl).GetSourceHost());
    }
    return hosts;
  }

  std::map<std::string, PeerTraffic> GetTraffic() const override {
    std::map<std::string, PeerTraffic> totals;
    for (const auto& [node, traffic] : state_.traffic) {
      PeerTraffic& total = totals[IsWorkerId(node) ? "@workers" : node];
      for (size_t index = 0; index < kChannelCount; ++index) {
        total.sent_bytes[index] += traffic.sent_bytes[index];
        total.received_bytes[index] += traffic.received_bytes[index];
      }
    }
    return totals;
  }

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

    bool WasRecentlyRejected() const {
      return rejection_time > std::chrono::steady_clock::now() - std::chrono::minutes(1);
    }

    void CloseInboundConnections() const {
      for (const auto& connection : inbound) {
        if (connection) connection->Close();
      }
    }

    std::array<std::shared_ptr<ChannelSender>, kChannelCount> senders;
    std::array<std::shared_ptr<Connection>, kChannelCount> inbound;
    std::shared_ptr<Connection> latest_connection;  // Of any channel and direction.
    ProtocolOffer offer;
    std::optional<std::chrono::steady_clock::time_point> rejection_time;  // For its `offer`.
    bool has_data_channels = false;                                       // See OpenDataChannels.
    bool is_source = false;                                               // See AddSource.
  };

  bool IsWorker() const { return !state_.credentials.enrolment_id.empty(); }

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
    peer.rejection_time.reset();
    const PeerProof proof = connection->GetPeerProof();
    const auto previous = std::exchange(peer.latest_connection, connection);
    if (previous && previous->GetPeerProof() == proof) return;
    if (previous && previous->GetPeerProof().key_fingerprint != proof.key_fingerprint) {
      for (const auto& sender : peer.senders) sender->Reconnect();
      peer.CloseInboundConnections();
    }
    state_.handlers.on_peer_event(node, PeerEvent::kAuthenticated);
  }

  void RecordRejectedOffer(const Connection& connection) {
    const std::string& node = connection.GetPeerHello().node_id();
    if (IsWorkerId(node)) AddPeer(node, {});
    const auto peer = peers_.find(node);
    if (peer == peers_.end()) return;
    peer->second.offer = connection.GetPeerOffer();
    peer->second.rejection_time = std::chrono::steady_clock::now();
  }

  // Only the control channel always has data in flight, so the others follow its state.
  void SynchronizeDataChannels(const Peer& peer) const {
    if (IsWorker() && !peer.IsConnected()) peer.CloseInboundConnections();
    for (const Channel channel : kDataChannels) {
      peer.GetSender(channel).SetEnabled(peer.IsConnected() &&
                                         (!IsWorker() || peer.has_data_channels));
    }
  }

  void StartSenders(const std::string& node, Peer& peer) {
    for (size_t index = 0; index < kChannelCount; ++index) {
      peer.senders[index] =
          std::make_shared<ChannelSender>(state_, node, static_cast<Channel>(index));
    }
    if (peer.is_source) {
      StartReversedChannel(node, peer, Channel::kBulk);
      return StartReversedChannel(node, peer, Channel::kBackground);
    }
    if (IsWorkerId(node)) {
      for (const auto& sender : peer.senders) {
        sender->SetEnabled(true);
        sender->Start([] {});
      }
      return;
    }
    if (IsWorker()) StartReversedChannel(node, peer, Channel::kControl);
    peer.GetSender(Channel::kControl).SetEnabled(true);
    peer.GetSender(Channel::kControl).Start([this, &peer] { SynchronizeDataChannels(peer); });
    for (const Channel channel : kDataChannels) peer.GetSender(channel).Start([] {});
  }

  asio::awaitable<void> IdentifySeed(std::string address) {
    for (std::chrono::milliseconds delay = kSeedRetryDelay;;
         delay = state_.IncreaseRetryDelay(delay)) {
      const auto connection =
          std::make_shared<Connection>(tcp::socket(state_.executor), state_.credentials);
      std::chrono::milliseconds retry_delay = delay;
      try {
        co_await connection->Dial(address, {}, {});
        AddPeer(connection->GetPeerHello().node_id(), connection->GetPeerAddress());
        co_return;
      } catch (const RejectionError& rejection) {
        state_.last_dial_rejection = rejection.what();
        state_.LogRejection(rejection.what());
        retry_delay = std::max(delay, 8 * kSeedRetryDelay);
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
      if (rejection.what() == connection->FindProtocolMismatch()) RecordRejectedOffer(*connection);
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

    if (!hello.is_reversed() || !IsWorkerId(hello.node_id())) {
      co_await ReceiveChannel(connection, channel);
      co_return;
    }
    ConfigureSendingSocket(connection->GetDescriptor(), channel);
    ConfigureReceivingSocket(connection->GetDescriptor(), channel);  // For its keep-alive probes.
    peers_.at(hello.node_id()).GetSender(channel).AdoptConnection(connection);
  }

  // Returns when `connection`, whose peer must be known, has ended.
  asio::awaitable<void> ReceiveChannel(std::shared_ptr<Connection> connection, Channel channel) {
    const std::string& node = connection->GetPeerHello().node_id();
    const size_t index = std::to_underlying(channel);
    ConfigureReceivingSocket(connection->GetDescriptor(), channel);
    const auto replaced = std::exchange(peers_.at(node).inbound[index], connection);
    if (replaced) replaced->Close();
    if (replaced || connection->GetPeerHello().follows_loss()) ReportReset(node, channel);
    try {
      co_await ReceiveFrames(state_, *connection, channel);
    } catch (const std::runtime_error& failure) {
      spdlog::trace("channel {} from node {}: {}", index, node, failure.what());
    }
    connection->Close();
    const auto peer = peers_.find(node);
    if (peer != peers_.end() && peer->second.inbound[index] == connection) {
      peer->second.inbound[index].reset();
      ReportReset(node, channel);
    }
  }

  // On a worker node, keeps the connection open on which `node` sends `channel`. It ends with the
  // Peer that owns `sender`.
  asio::awaitable<void> MaintainReversedChannel(std::string node, Channel channel,
                                                std::shared_ptr<ChannelSender> sender) {
    const auto is_current = [&] {
      return peers_.contains(node) && &peers_.at(node).GetSender(channel) == sender.get();
    };
    wire::Hello hello;
    hello.set_channel(std::to_underlying(channel));
    hello.set_is_reversed(true);
    std::chrono::milliseconds retry_delay = kMinReversedRetryDelay;
    while (is_current()) {
      const auto previous_delay = std::exchange(retry_delay, kMinReversedRetryDelay);
      if (peers_.at(node).is_source || peers_.at(node).IsConnected()) {
        const auto connection =
            std::make_shared<Connection>(tcp::socket(state_.executor), state_.credentials);
        try {
          co_await connection->Dial(sender->GetAddress(), node, hello,
                                    state_.small_segment_peers.contains(node));
          if (is_current()) co_await ReceiveChannel(connection, channel);
        } catch (const std::runtime_error& failure) {
          spdlog::debug("reversed channel from node {}: {}", node, failure.what());
          retry_delay = state_.IncreaseRetryDelay(previous_delay);
          if (is_current() && peers_.at(node).is_source)
            state_.handlers.on_peer_event(node, PeerEvent::kSourceUnreachable);
        }
        connection->Close();
      }
      co_await SleepFor(retry_delay);
    }
  }

  void StartReversedChannel(const std::string& node, const Peer& peer, Channel channel) {
    SpawnCoroutine(state_.executor, MaintainReversedChannel(
                                        node, channel, peer.senders[std::to_underlying(channel)]));
  }

  asio::awaitable<void> RemoveUnusedWorkers() {
    while (true) {
      co_await SleepFor(kWorkerSweepInterval);
      for (auto next = peers_.begin(); next != peers_.end();) {
        const auto& [node, peer] = *next++;
        if (IsWorkerId(node) && !peer.WasRecentlyRejected() &&
            std::ranges::all_of(peer.senders, &ChannelSender::IsUnused) &&
            std::ranges::all_of(peer.inbound, std::logical_not())) {
          RemovePeer(node);
        }
      }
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
