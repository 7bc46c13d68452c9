#pragma once

#include <chrono>
#include <map>

#include "cluster/view.h"
#include "net/coroutine.h"
#include "node/peers/peer_network.h"

namespace seqsplit {

inline constexpr size_t kMinProbeBytes = 128 << 10;
inline constexpr size_t kMaxProbeBytes = 6 << 20;
inline constexpr std::chrono::milliseconds kProbeTimeout(500);

inline Instant ReadProbeClock() {
  return Instant(
      std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch()));
}

// The probe protocol: times one transfer to or from a peer, and serves the peers' probes. Used on
// the event loop's thread only.
class ProbeExchange {
 public:
  struct Sample {
    double bit_count = 0;  // All of this node's traffic in the probe's direction.
    std::chrono::duration<double> elapsed{0};
    std::chrono::duration<double> round_trip_time{0};
  };

  // `network` and `view` must outlive the exchange.
  ProbeExchange(const asio::any_io_executor& executor, PeerNetwork& network,
                const ClusterView& view);

  // Ends within kProbeTimeout. An unreachable `partner` gives an empty sample.
  asio::awaitable<Sample> RunProbe(bool is_sending, const NodeId& partner, size_t byte_count);

  // Keeps the path full for a quarter of a second, and returns this node's bits per second in that
  // direction after TCP's slow start. Returns 0 if `partner` is unreachable.
  asio::awaitable<double> RunFlow(bool is_sending, NodeId partner);

  // Returns the bits of all traffic that this node has delivered, or received, since its start.
  double CountBits(bool is_sending);

 private:
  // The probe's last byte or its acknowledgement cancels `timer`, and removes it from
  // reply_timers_.
  uint64_t StartProbe(bool is_sending, const NodeId& partner, size_t byte_count,
                      asio::steady_timer& timer);
  void HandleMessage(const NodeId& sender, const wire::PeerMessage& message);
  void SendProbeData(const NodeId& peer, uint64_t probe_id, size_t byte_count, bool is_requested);

  PeerNetwork& network_;
  const ClusterView& view_;
  asio::any_io_executor executor_;
  std::map<uint64_t, asio::steady_timer*> reply_timers_;  // By probe ID.
  uint64_t last_probe_id_ = 0;
};

}  // namespace seqsplit
