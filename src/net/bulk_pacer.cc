#include "net/bulk_pacer.h"

#include <algorithm>
#include <ranges>

namespace seqsplit {
namespace {

// A measured rate can be too low, and the pacer must not leave the link idle then.
constexpr double kPacingRateFactor = 1.5;
// Bounds the cost of a rate that is far too low, as just after a link has recovered.
constexpr std::chrono::duration<double> kMaxPause = std::chrono::milliseconds(100);
// The event loop wakes late on a busy machine. This much lateness is made up by the next frames.
constexpr std::chrono::milliseconds kMaxCredit(1);

}  // namespace

bool BulkPacer::CanRelease(const SendOrder& order, Clock::time_point now) const {
  return now >= release_time_ &&
         std::ranges::none_of(std::views::values(waiting_),
                              [&](const SendOrder& other) { return other < order; });
}

void BulkPacer::RecordRelease(size_t byte_count, Clock::time_point now) {
  if (bits_per_second_ <= 0) return;
  const std::chrono::duration<double> pause(8.0 * static_cast<double>(byte_count) /
                                            (kPacingRateFactor * bits_per_second_));
  release_time_ = std::max(release_time_, now - kMaxCredit) +
                  duration_cast<Clock::duration>(std::min(pause, kMaxPause));
}

}  // namespace seqsplit
