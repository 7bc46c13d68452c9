#pragma once

#include <optional>

#include "cluster/types.h"

namespace seqsplit {

// A peer that has been silent for this long, while this node was running, is unreachable. One
// whose messages were recently delayed gets up to kMaxSilenceTimeout.
inline constexpr Duration kSilenceTimeout = std::chrono::milliseconds(800);
inline constexpr Duration kMaxSilenceTimeout = std::chrono::milliseconds(1400);
// After this long it is suspected. A heartbeat interval and a Wi-Fi delay spike together are less.
inline constexpr Duration kSuspicionTimeout = std::chrono::milliseconds(450);

// Judges peers by the time since their latest message, as of this node's latest tick, and does not
// count this node's own pauses against them. Not thread-safe.
class FailureDetector {
 public:
  // The state for one peer, which the caller stores. A new one counts as silent.
  struct PeerActivity {
    std::optional<Instant> last_message_time;  // Excludes this node's own pauses.
    Duration extended_timeout{0};              // Applies until extension_end_time.
    Instant extension_end_time;
  };

  // `now` is the core's clock, and must outlive the detector.
  explicit FailureDetector(const Instant& now) : now_(now) {}

  // At each tick, call ExcludeOwnPause for every peer, and then RecordTick.
  void ExcludeOwnPause(PeerActivity& peer) const;
  void RecordTick() { last_tick_time_ = now_; }

  void RecordMessage(PeerActivity& peer) const;

  bool IsAudible(const PeerActivity& peer) const;
  bool IsSuspected(const PeerActivity& peer) const;

 private:
  bool HasMessageWithin(const PeerActivity& peer, Duration timeout) const;

  const Instant& now_;
  std::optional<Instant> last_tick_time_;
};

}  // namespace seqsplit
