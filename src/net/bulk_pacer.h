#pragma once

#include <chrono>
#include <cstddef>
#include <map>
#include <string>

#include "base/send_order.h"

namespace seqsplit {

// Releases the bulk frames of all peers one at a time, in SendOrder, at somewhat over the link's
// rate. Frames that are written together would share the link, and all arrive as late as the last.
// A sender that its peer blocks is not waiting here, so it delays no other. Not thread-safe.
class BulkPacer {
 public:
  using Clock = std::chrono::steady_clock;

  // 0 means unknown, and releases frames without a pause.
  void SetLinkRate(double bits_per_second) { bits_per_second_ = bits_per_second; }

  // Adds or replaces the frame that the sender to `peer` waits to write.
  void SetWaitingFrame(const std::string& peer, const SendOrder& order) { waiting_[peer] = order; }
  void RemoveWaitingFrame(const std::string& peer) { waiting_.erase(peer); }

  Clock::time_point GetReleaseTime() const { return release_time_; }

  // Returns whether the release time has come and no waiting frame precedes `order`.
  bool CanRelease(const SendOrder& order, Clock::time_point now) const;

  void RecordRelease(size_t byte_count, Clock::time_point now);

 private:
  double bits_per_second_ = 0;
  Clock::time_point release_time_;
  std::map<std::string, SendOrder> waiting_;
};

}  // namespace seqsplit
