#pragma once

// Internal to the transport: what its senders and receivers share.

#include <chrono>
#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "net/connection.h"

namespace seqsplit {

// The first bytes of each frame, little-endian.
struct FramePrefix {
  static constexpr uint32_t kNoAttachment = UINT32_MAX;

  uint32_t header_size = 0;
  uint32_t attachment_size = kNoAttachment;
};

// Attachments move in pieces of this size, between which the background channel can yield.
inline constexpr size_t kPieceBytes = 32 << 10;

// Holds background traffic back while bulk traffic uses over a third of one direction of the link.
class BackgroundGate {
 public:
  void SetLinkRate(double bits_per_second) { bits_per_second_ = bits_per_second; }
  void NoteBulkBytes(size_t byte_count);

  // Returns when the link is free, or after a bounded time, so that the background never starves.
  asio::awaitable<void> WaitForTurn() const;

 private:
  double bits_per_second_ = 100e6;
  std::chrono::steady_clock::time_point busy_until_;
};

struct TransportState {
  // Returns the delay after another failed dial. Hundreds of worker nodes can be dialling one
  // storage node, whose handshakes then time out, so their delays are longer and random.
  std::chrono::milliseconds IncreaseRetryDelay(std::chrono::milliseconds delay) const;

  // Logs `reason` unless it was logged recently.
  void LogRejection(const std::string& reason);

  asio::any_io_executor executor;
  Credentials credentials;
  TransportHandlers handlers;
  // Runs before the first frame of each connection, and can close that.
  std::function<void(const std::shared_ptr<Connection>&)> on_authentication;
  BackgroundGate send_gate;
  BackgroundGate receive_gate;
  std::map<std::string, PeerTraffic> traffic;  // Entries are never erased.
  int64_t received_bytes = 0;                  // On all channels but kControl.
  // The peers that are dialled with small segments. A path whose MTU is below the interface's, and
  // that sends no ICMP error, stalls a connection but admits the next one at once. An outage does
  // not, so a failed dial of the control channel removes its peer.
  std::set<std::string> small_segment_peers;
  std::string last_dial_rejection;
  std::map<std::string, std::chrono::steady_clock::time_point> rejection_log_times;
};

}  // namespace seqsplit
