#include "net/connection.h"

#include <fmt/format.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "base/worker_id.h"
#include "net/certificate.h"
#include "net/secret_check.h"
#include "net/socket_options.h"

namespace seqsplit {
namespace {

using asio::use_awaitable;
using asio::ip::tcp;

constexpr uint32_t kMaxHelloBytes = 64 << 10;
// Below TCP's first retransmission of a SYN, so that a healed link is used sooner.
constexpr std::chrono::milliseconds kConnectTimeout(700);
constexpr std::chrono::milliseconds kHandshakeTimeout(3000);

}  // namespace

Status ConfigureTls(asio::ssl::context& tls, const std::string& private_key) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string certificate,
                            CreateAuthorityCertificate(private_key, "seqsplit peer"));
  tls.use_certificate(asio::buffer(certificate), asio::ssl::context::pem);
  tls.use_private_key(asio::buffer(private_key), asio::ssl::context::pem);
  SSL_CTX* context = tls.native_handle();
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(context, [](X509_STORE_CTX*, void*) { return 1; }, nullptr);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(context, 0);
  return {};
}

Connection::Connection(tcp::socket socket, Credentials& credentials)
    : credentials_(credentials),
      stream_(std::move(socket), credentials.tls),
      timeout_timer_(stream_.get_executor()) {
  SSL_clear_mode(stream_.native_handle(), SSL_MODE_RELEASE_BUFFERS);
}

asio::awaitable<void> Connection::Dial(std::string address, std::string expected_peer,
                                       wire::Hello hello, bool uses_small_segments) {
  is_server_ = false;
  const Result<HostPort> target = ParseHostPort(address);
  if (!target) throw RejectionError(target.error().message);
  tcp::endpoint endpoint;
  if (IsIpAddress(target->host)) {
    endpoint = tcp::endpoint(asio::ip::make_address(target->host), target->port);
  } else {
    tcp::resolver resolver(stream_.get_executor());
    const std::string port = std::to_string(target->port);
    const auto entries =
        co_await resolver.async_resolve(tcp::v4(), target->host, port, use_awaitable);
    endpoint = *entries.begin();
  }
  if (is_closed_) throw std::runtime_error("the connection was closed");
  stream_.next_layer().open(endpoint.protocol());
  ConfigureSendingSocket(GetDescriptor(), static_cast<Channel>(hello.channel()));
  if (uses_small_segments) UseSmallSegments(GetDescriptor());
  CloseAfter(kConnectTimeout);
  co_await stream_.next_layer().async_connect(endpoint, use_awaitable);
  co_await ShakeHands();
  AddIdentity(hello);
  co_await WriteHello(hello);
  co_await ReadHello();
  timeout_timer_.cancel();

  if (!peer_hello_.rejection().empty()) ThrowRejection(address, expected_peer);
  if (const std::string rejection = FindRejection(); !rejection.empty()) {
    throw RejectionError(fmt::format("{} is not accepted: {}", address, rejection));
  }
  if (!expected_peer.empty() && peer_hello_.node_id() != expected_peer) {
    throw RejectionError(fmt::format("{} is node {}, but node {} was expected", address,
                                     peer_hello_.node_id(), expected_peer));
  }
}

void Connection::ThrowRejection(const std::string& address, const std::string& peer) const {
  const PeerTrust& trust = credentials_.trust;
  const std::string message =
      fmt::format("{} rejects this node: {:?}", address, peer_hello_.rejection());
  const auto is_proved = [&](const std::string& token) {
    return HasPeerProof(peer_hello_.successor_proofs(), token);
  };
  // A restore creates a new key, and a successor can only be at the address of a known member.
  const bool can_be_joining =
      !trust.earlier_release_keys.empty() && (!trust.earlier_release_keys.contains(peer) ||
                                              HasListedKey(trust.earlier_release_keys, peer));
  if (!can_be_joining && std::ranges::any_of(trust.successor_tokens, is_proved)) {
    throw ReportedRejectionError(message, is_proved(trust.successor_tokens.back())
                                              ? PeerEvent::kSuccessorProved
                                              : PeerEvent::kSuccessorClaimed);
  }
  if (HasListedKey(trust.member_keys, peer) && !trust.removed_nodes.contains(peer)) {
    if (peer_hello_.is_removal())
      throw ReportedRejectionError(message, PeerEvent::kRemovalReported);
    if (peer_hello_.is_exclusion())
      throw ReportedRejectionError(message, PeerEvent::kExclusionReported);
  }
  if (peer_hello_.is_exclusion() && trust.member_keys.empty()) {
    throw RejectionError(message + ". " + kRejoinAdvice);
  }
  throw RejectionError(message);
}

void Connection::AddSuccessorProofs(wire::Hello& hello) const {
  const PeerTrust& trust = credentials_.trust;
  if (peer_hello_.cluster_id() == trust.cluster_id) return;
  for (const auto& [cluster_id, tokens] : trust.predecessor_tokens) {
    if (cluster_id == 0 ? hello.rejection() != kSecretRejection
                        : cluster_id != peer_hello_.cluster_id())
      continue;
    for (const std::string& token : tokens)
      hello.add_successor_proofs(ComputeProof(token, is_server_));
  }
}

asio::awaitable<void> Connection::Accept() {
  co_await ShakeHands();
  co_await ReadHello();
  wire::Hello hello;
  hello.set_rejection(FindRejection());
  hello.set_is_removal(credentials_.trust.reported_removals.contains(peer_hello_.node_id()));
  hello.set_is_exclusion(credentials_.trust.has_lease && hello.rejection() == kSecretRejection);
  hello.rejection().empty() ? AddIdentity(hello) : AddSuccessorProofs(hello);
  co_await WriteHello(hello);
  timeout_timer_.cancel();
  if (!hello.rejection().empty()) throw RejectionError(hello.rejection());
}

void Connection::Close() {
  is_closed_ = true;
  if (IsOpen()) has_stalled_ = HasEndedInRetransmission(GetDescriptor());
  boost::system::error_code ignored;
  std::ignore = stream_.next_layer().set_option(asio::socket_base::linger(true, 0), ignored);
  std::ignore = stream_.next_layer().close(ignored);
}

bool Connection::HasListedKey(const std::map<std::string, std::string>& keys,
                              const std::string& peer) const {
  const auto listed = keys.find(peer);
  return listed != keys.end() && listed->second == peer_key_fingerprint_;
}

bool Connection::HasPeerProof(const google::protobuf::RepeatedPtrField<std::string>& proofs,
                              const std::string& secret) const {
  const std::string expected_proof = ComputeProof(secret, !is_server_);
  return std::ranges::any_of(proofs, [&](const std::string& proof) {
    return proof.size() == expected_proof.size() &&
           CRYPTO_memcmp(proof.data(), expected_proof.data(), proof.size()) == 0;
  });
}

PeerProof Connection::GetPeerProof() const {
  const PeerTrust& trust = credentials_.trust;
  if (trust.secrets.empty()) return {.key_fingerprint = peer_key_fingerprint_};
  return {peer_key_fingerprint_, HasPeerProof(peer_hello_.secret_proofs(), trust.secrets.back()) ||
                                     HasListedKey(trust.trusted_keys, peer_hello_.node_id())};
}

bool Connection::HasEnrolmentSignature(const std::string& enrolment_id) const {
  const auto entry = credentials_.trust.enrolment_keys.find(enrolment_id);
  if (entry == credentials_.trust.enrolment_keys.end()) return false;
  const EnrolmentKeys& keys = entry->second;
  if (verified_public_key_ != keys.peer_public_key &&
      keys.VerifyPeerSignature(BuildProofMessage(!is_server_), peer_hello_.enrolment_signature()))
    verified_public_key_ = keys.peer_public_key;
  return verified_public_key_ == keys.peer_public_key;
}

std::string Connection::FindWorkerRejection() const {
  if (!is_server_ || !HasEnrolmentSignature(peer_hello_.enrolment_id()))
    return "the enrolment token is wrong, has expired or was revoked";
  const std::string& worker = peer_hello_.node_id();
  if (worker != BuildWorkerId(worker, peer_key_fingerprint_) ||
      !IsNodeName(worker.substr(0, worker.find('@'))))
    return "the worker ID is malformed, or does not match the node's key";
  return FindProtocolMismatch();
}

std::string Connection::FindRejection() const {
  if (IsWorkerId(peer_hello_.node_id())) return FindWorkerRejection();
  if (!credentials_.enrolment_id.empty()) {
    return HasEnrolmentSignature(credentials_.enrolment_id)
               ? FindProtocolMismatch()
               : "it is not a storage node of the cluster that issued the enrolment token";
  }
  const PeerTrust& trust = credentials_.trust;
  const std::string& peer = peer_hello_.node_id();
  if (const uint64_t cluster_id = peer_hello_.cluster_id();
      cluster_id != 0 && cluster_id != trust.cluster_id &&
      trust.predecessor_tokens.contains(cluster_id)) {
    return fmt::format(
        "node {:?} belongs to cluster {:016x}, which a restore has replaced; stop it, and run "
        "`seqsplit merge` with its data directory",
        peer, cluster_id);
  }
  if (trust.removed_nodes.contains(peer)) {
    return fmt::format(
        "node {} was removed; to join again, erase its data directory and configuration file "
        "once `seqsplit doctor` passes on a member",
        peer);
  }
  if (!GetPeerProof().knows_secret && !HasListedKey(trust.member_keys, peer)) {
    return kSecretRejection;
  }
  if (std::string mismatch = FindProtocolMismatch(); !mismatch.empty()) return mismatch;
  if (peer.empty() || (peer == credentials_.node_id &&
                       peer_hello_.peer_address() != credentials_.advertised_address)) {
    return fmt::format("node ID \"{}\" is empty or in use", peer);
  }
  return "";
}

ProtocolOffer Connection::GetPeerOffer() const {
  const uint32_t min_version = peer_hello_.min_protocol_version();
  return {min_version, std::max(min_version, peer_hello_.max_protocol_version()),
          peer_hello_.release()};
}

std::string Connection::FindProtocolMismatch() const {
  return DescribeProtocolMismatch(credentials_.node_id,
                                  BuildProtocolOffer(credentials_.trust.activated_protocol_version),
                                  peer_hello_.node_id(), GetPeerOffer());
}

std::string Connection::GetPeerAddress() const {
  boost::system::error_code error;
  const tcp::endpoint endpoint = stream_.next_layer().remote_endpoint(error);
  const Result<HostPort> advertised = ParseHostPort(peer_hello_.peer_address());
  return peer_hello_.is_address_detected() && advertised && !error
             ? FormatHostPort({endpoint.address().to_string(), advertised->port})
             : peer_hello_.peer_address();
}

void Connection::CloseAfter(std::chrono::milliseconds timeout) {
  timeout_timer_.expires_after(timeout);
  timeout_timer_.async_wait([weak = weak_from_this()](boost::system::error_code error) {
    if (const auto connection = weak.lock(); connection && !error) connection->Close();
  });
}

std::string Connection::BuildProofMessage(bool is_from_server) const {
  return (is_from_server ? "server" : "client") + channel_binding_;
}

std::string Connection::ComputeProof(const std::string& secret, bool is_from_server) const {
  const std::string message = BuildProofMessage(is_from_server);
  std::string proof(SHA256_DIGEST_LENGTH, '\0');
  if (HMAC(EVP_sha256(), secret.data(), secret.size(),
           reinterpret_cast<const unsigned char*>(message.data()), message.size(),
           reinterpret_cast<unsigned char*>(proof.data()), nullptr) == nullptr) {
    throw std::runtime_error("HMAC-SHA-256 failed");
  }
  return proof;
}

void Connection::AddIdentity(wire::Hello& hello) const {
  const ProtocolOffer offer = BuildProtocolOffer(credentials_.trust.activated_protocol_version);
  hello.set_min_protocol_version(offer.min_version);
  hello.set_max_protocol_version(offer.max_version);
  hello.set_release(offer.release);
  hello.set_node_id(credentials_.node_id);
  hello.set_peer_address(credentials_.advertised_address);
  hello.set_is_address_detected(credentials_.is_address_detected);
  hello.set_cluster_id(credentials_.trust.cluster_id);
  hello.set_enrolment_id(credentials_.enrolment_id);
  const bool is_worker = !credentials_.enrolment_id.empty();
  if (is_worker || IsWorkerId(peer_hello_.node_id())) {
    const EnrolmentKeys& keys = credentials_.trust.enrolment_keys.at(
        is_worker ? credentials_.enrolment_id : peer_hello_.enrolment_id());
    return hello.set_enrolment_signature(keys.SignMessage(BuildProofMessage(is_server_)));
  }
  for (const std::string& secret : credentials_.trust.secrets) {
    hello.add_secret_proofs(ComputeProof(secret, is_server_));
  }
}

asio::awaitable<void> Connection::ShakeHands() {
  CloseAfter(kHandshakeTimeout);
  stream_.next_layer().set_option(tcp::no_delay(true));
  co_await stream_.async_handshake(
      is_server_ ? asio::ssl::stream_base::server : asio::ssl::stream_base::client, use_awaitable);
  // The tls-exporter channel binding of RFC 9266: a proof is worthless on any other connection.
  constexpr std::string_view kLabel = "EXPORTER-Channel-Binding";
  channel_binding_.resize(32);
  const X509* certificate = SSL_get0_peer_certificate(stream_.native_handle());
  if (certificate == nullptr ||
      SSL_export_keying_material(
          stream_.native_handle(), reinterpret_cast<unsigned char*>(channel_binding_.data()),
          channel_binding_.size(), kLabel.data(), kLabel.size(), nullptr, 0, 0) != 1) {
    throw std::runtime_error("the TLS session has no peer certificate or channel binding");
  }
  peer_key_fingerprint_ = ComputeKeyFingerprint(*X509_get0_pubkey(certificate));
}

asio::awaitable<void> Connection::WriteHello(const wire::Hello& hello) {
  const uint32_t size = hello.ByteSizeLong();
  std::string bytes(ViewAsBytes(std::span(&size, 1)));
  hello.AppendToString(&bytes);
  co_await asio::async_write(stream_, asio::buffer(bytes), use_awaitable);
}

asio::awaitable<void> Connection::ReadHello() {
  uint32_t size = 0;
  co_await asio::async_read(stream_, asio::buffer(&size, sizeof(size)), use_awaitable);
  if (size > kMaxHelloBytes) throw std::runtime_error("the hello message is too large");
  std::string bytes(size, '\0');
  co_await asio::async_read(stream_, asio::buffer(bytes), use_awaitable);
  if (!peer_hello_.ParseFromString(bytes)) throw std::runtime_error("malformed hello message");
}

}  // namespace seqsplit
