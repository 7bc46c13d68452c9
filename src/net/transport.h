#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/enrolment_keys.h"
#include "base/error.h"
#include "base/send_order.h"
#include "net/address.h"
#include "net/protocol_version.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}  // namespace boost::asio

namespace seqsplit {

// Each channel to a peer is a TCP connection of its own. The sender opens it, except that a worker
// node opens those of both directions.
enum class Channel : uint8_t {
  kControl,
  kBulk,
  kBackground,  // Yields to kBulk, on the sender's link and on the receiver's.
  kRepair,      // Yields to nothing, and competes with the others as any TCP connection does.
  kProbe,       // For link measurements. Its losses are not reported.
};
inline constexpr size_t kChannelCount = 5;

inline constexpr size_t kMaxFrameHeaderBytes = size_t{32} << 20;
inline constexpr size_t kMaxFrameAttachmentBytes = size_t{256} << 20;

struct Frame {
  std::string header;
  SharedBytes attachment;    // Optional. Null and empty are distinct at the receiver too.
  uint64_t transfer_id = 0;  // Optional, for CancelTransfer. Not sent.
  SendOrder order;           // Optional. Not sent.
};

// Decides which peers are accepted, in both directions: one that is not removed, and that proves
// knowledge of the newest secret or has a key that is listed here for its node ID.
struct PeerTrust {
  std::vector<std::string> secrets;                 // Oldest first. Empty only on a worker.
  std::map<std::string, std::string> trusted_keys;  // Each counts as the newest secret.
  std::set<std::string> removed_nodes;
  // Only these can tell this node that it was removed. See ComputeKeyFingerprint.
  std::map<std::string, std::string> member_keys;
  // The `removed_nodes` whose rejection says so, which stops them for good.
  std::set<std::string> reported_removals;
  uint64_t cluster_id = 0;
  // A cluster that was restored from this one proves one of these. In the order of `secrets`.
  std::vector<std::string> successor_tokens;
  // By cluster ID, the `successor_tokens` of the clusters that this one was restored from. Their
  // nodes are rejected. Those under ID 0 are proved to every peer that has a wrong secret.
  std::map<uint64_t, std::vector<std::string>> predecessor_tokens;
  // Release 0.3.0 listed a cluster as its own predecessor in a merge of its own data, and a joining
  // node of that release proves the token until it has learned the cluster's ID. Such a cluster has
  // each member here, with its announced key if it runs that release, and otherwise an empty one.
  std::map<std::string, std::string> earlier_release_keys;
  bool has_lease = false;                   // The secrets and keys are then those of a majority.
  uint32_t activated_protocol_version = 0;  // A peer with only earlier ones is rejected.
  // Of this node's role, by enrolment ID. Only they authenticate a worker node's connections.
  std::map<std::string, EnrolmentKeys> enrolment_keys;

  bool operator==(const PeerTrust&) const = default;
};

// What the latest connection with a peer has proved. All its open connections have the same key.
struct PeerProof {
  std::string key_fingerprint;
  bool knows_secret = false;  // The newest one of the current PeerTrust.

  bool operator==(const PeerProof&) const = default;
};

// From the latest connection of a worker node.
struct WorkerHandshake {
  std::string enrolment_id;
  std::string release;
};

struct TransportSettings {
  std::string node_id;
  HostPort listen_address;
  HostPort advertised_address;  // Port 0 stands for the port that is listened on.
  std::string private_key;      // PEM.
  PeerTrust trust;
  // The advertised host is one interface's address, which can change. Peers then dial the address
  // that this node's connections come from, and a PeerBeacon announces it to disconnected ones.
  bool is_address_detected = false;
  // Set for a worker node, which listens on no address. `trust` has only that enrolment's keys.
  std::string enrolment_id;
};

enum class PeerEvent : uint8_t {
  kConnected,          // The control channel to the peer is up.
  kReset,              // Frames to or from the peer may have been lost. Precedes every later frame.
  kRefused,            // The peer's host has no listener on the peer's port.
  kActive,             // A large frame from the peer is still arriving.
  kAuthenticated,      // The peer's PeerProof is new. Precedes every frame of that connection.
  kRemovalReported,    // The peer, a member, rejects this node as removed.
  kExclusionReported,  // The peer, a member with a lease, knows neither this node's key nor secret.
  // The node at the peer's address has proved the successor token of the newest secret.
  kSuccessorProved,
  // The same for a replaced secret, which a removed machine knows too.
  kSuccessorClaimed,
  kSourceUnreachable,  // A connection to a peer of AddSource could not be opened.
};

// Called on the event loop, never from inside a Transport method. They may call any method.
struct TransportHandlers {
  std::function<void(const std::string& peer, Frame frame)> on_frame;
  std::function<void(const std::string& peer, PeerEvent event)> on_peer_event;
};

// Payload bytes since the start, by channel.
struct PeerTraffic {
  std::array<uint64_t, kChannelCount> sent_bytes{};
  std::array<uint64_t, kChannelCount> received_bytes{};
};

// Frames between nodes over TLS 1.3. Each channel is first in, first out among frames of equal
// `order`, and drops frames only together with a kReset at both ends: when its connection fails or
// its queue is full. Connections are reopened for as long as the peer is not removed.
//
// Not thread-safe: every call is made on the thread that runs the event loop, or while no thread
// runs it. Once the transport is destroyed, the event loop must not run again.
class Transport {
 public:
  // Fails with kIoFailure if the address cannot be listened on.
  static Result<std::unique_ptr<Transport>> Listen(boost::asio::io_context& event_loop,
                                                   TransportSettings settings,
                                                   TransportHandlers handlers);
  virtual ~Transport() = default;

  virtual std::string GetAdvertisedAddress() const = 0;

  // Connects to `peer` at `address`, unless there is a connection in either direction.
  virtual void AddPeer(const std::string& peer, const std::string& address) = 0;

  // Adds whichever node listens on `address`, and retries until one has answered.
  virtual void AddSeed(const std::string& address) = 0;

  // For a worker node: opens only the channels on which `peer` sends chunks to this node.
  virtual void AddSource(const std::string& peer, const std::string& address) = 0;

  // For a worker node, to which AddPeer gives only the control channel: opens the other channels.
  virtual void OpenDataChannels(const std::string& peer) = 0;

  // Closes the connections with `peer` and drops its frames, without an event.
  virtual void RemovePeer(const std::string& peer) = 0;

  virtual WorkerHandshake GetWorkerHandshake(const std::string& peer) const = 0;

  // Queues `frame`. It is dropped if `peer` is unknown or removed. A frame for a worker node
  // waits a few seconds for that node's connection.
  virtual void Send(const std::string& peer, Channel channel, Frame frame) = 0;

  // Drops the queued frames that have this ID. A frame that is being written is completed.
  virtual void CancelTransfer(uint64_t transfer_id) = 0;

  // Discards the probe frames to `peer` if `is_sending`, and else those from it, including one that
  // is being written. That costs both nodes a TLS handshake.
  virtual void AbortProbes(const std::string& peer, bool is_sending) = 0;

  // Applies to open connections too.
  virtual void SetTrust(PeerTrust trust) = 0;

  // Tells the background channel how much bulk traffic makes this node's link busy.
  virtual void SetLinkRates(double send_bits_per_second, double receive_bits_per_second) = 0;

  // Tells the data channels to `peer` the minimum of its recent round trips, from which they detect
  // that their sockets' own minimum is outdated. An unknown `peer` is ignored.
  virtual void SetMinRoundTripTime(const std::string& peer, std::chrono::microseconds time) = 0;

  // Returns the peers that have been added, and whose first dial has neither succeeded nor failed.
  virtual std::set<std::string> ListUndialledPeers() const = 0;
  // These two, like ListSourceHosts, omit worker nodes.
  virtual std::vector<std::string> ListConnectedPeers() const = 0;
  virtual std::map<std::string, PeerProof> ListPeerProofs() const = 0;
  // Returns the latest offer of each peer, also of one that was rejected for it. A worker node is
  // listed only if it was recently rejected.
  virtual std::map<std::string, ProtocolOffer> ListProtocolOffers() const = 0;
  // Returns the protocol version in which to send to `peer`: the lowest that both nodes offer.
  virtual uint32_t GetProtocolVersion(const std::string& peer) const = 0;
  // Returns the source addresses of the control connections to the peers.
  virtual std::set<std::string> ListSourceHosts() const = 0;
  // All worker nodes are summed under the key "@workers".
  virtual std::map<std::string, PeerTraffic> GetTraffic() const = 0;

  // Return totals over all peers and channels but kControl. Delivered bytes are those that the
  // peers' kernels have acknowledged.
  virtual int64_t CountDeliveredBytes() = 0;
  virtual int64_t CountReceivedBytes() const = 0;

  // Returns the latest reason why a peer rejected this node or was not accepted when dialled. It is
  // empty if a connection has succeeded since.
  virtual std::string GetLastRejection() const = 0;
};

}  // namespace seqsplit
