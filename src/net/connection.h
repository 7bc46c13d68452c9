#pragma once

// Internal to the transport. Coroutines report failures by throwing std::runtime_error.

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <chrono>
#include <memory>
#include <optional>
#include <string>

#include "net/coroutine.h"
#include "net/hello.pb.h"
#include "net/transport.h"

namespace seqsplit {

inline constexpr const char* kSecretRejection = "the cluster secret is wrong or has been replaced";

// A failed authentication, as opposed to a failed network.
struct RejectionError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// An authenticated rejection, which the transport reports as `event`.
struct ReportedRejectionError : RejectionError {
  ReportedRejectionError(const std::string& message, PeerEvent reported_event)
      : RejectionError(message), event(reported_event) {}

  PeerEvent event;
};

// What authenticates this node and its peers.
struct Credentials {
  asio::ssl::context tls{asio::ssl::context::tlsv13};
  std::string node_id;
  std::string advertised_address;
  bool is_address_detected = false;
  PeerTrust trust;
  std::string enrolment_id;  // As in TransportSettings.
};

// Sets up `tls` for both roles. Certificates only carry keys: PeerTrust decides who is accepted.
Status ConfigureTls(asio::ssl::context& tls, const std::string& private_key);

// One TLS connection between two nodes. Always owned by a shared_ptr.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(asio::ip::tcp::socket socket, Credentials& credentials);

  // Connects and authenticates. `hello` has the channel's fields. An empty `expected_peer` matches
  // any node.
  asio::awaitable<void> Dial(std::string address, std::string expected_peer, wire::Hello hello,
                             bool uses_small_segments = false);

  // Authenticates an accepted socket.
  asio::awaitable<void> Accept();

  // Fails every pending and later operation. Unsent bytes are discarded.
  void Close();
  bool IsOpen() const { return stream_.next_layer().is_open(); }

  // After Close: true if the peer had stopped acknowledging segments.
  bool HasStalled() const { return has_stalled_; }

  // Returns why the current trust rejects the authenticated peer, or an empty string.
  std::string FindRejection() const;
  // Also valid after Close.
  PeerProof GetPeerProof() const;

  ProtocolOffer GetPeerOffer() const;
  // FindRejection returns this for a peer that is authenticated and shares no protocol version.
  std::string FindProtocolMismatch() const;

  // Returns the HOST:PORT at which this node can dial the authenticated peer.
  std::string GetPeerAddress() const;

  const wire::Hello& GetPeerHello() const { return peer_hello_; }
  asio::ssl::stream<asio::ip::tcp::socket>& GetStream() { return stream_; }
  int GetDescriptor() { return stream_.next_layer().native_handle(); }

 private:
  void CloseAfter(std::chrono::milliseconds timeout);
  std::string BuildProofMessage(bool is_from_server) const;
  std::string ComputeProof(const std::string& secret, bool is_from_server) const;
  bool HasListedKey(const std::map<std::string, std::string>& keys, const std::string& peer) const;
  bool HasPeerProof(const google::protobuf::RepeatedPtrField<std::string>& proofs,
                    const std::string& secret) const;
  bool HasEnrolmentSignature(const std::string& enrolment_id) const;
  std::string FindWorkerRejection() const;
  void AddSuccessorProofs(wire::Hello& hello) const;
  [[noreturn]] void ThrowRejection(const std::string& address, const std::string& peer) const;
  void AddIdentity(wire::Hello& hello) const;
  asio::awaitable<void> ShakeHands();
  asio::awaitable<void> WriteHello(const wire::Hello& hello);
  asio::awaitable<void> ReadHello();

  Credentials& credentials_;
  asio::ssl::stream<asio::ip::tcp::socket> stream_;
  asio::steady_timer timeout_timer_;
  bool is_server_ = true;
  bool is_closed_ = false;
  bool has_stalled_ = false;
  std::string channel_binding_;
  std::string peer_key_fingerprint_;
  wire::Hello peer_hello_;
  // The key that has verified `peer_hello_`. Each change of the trust checks all connections.
  mutable std::optional<std::string> verified_public_key_;
};

}  // namespace seqsplit
