#include "plan/stream_schedule.h"

#include <algorithm>
#include <limits>

namespace seqsplit {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr double kBackgroundStreamShare = 0.04;
// A gateway replaces an owner that produces no token for 15 s.
constexpr double kMaxBackgroundGapSeconds = 8;

StreamSchedule::TimePoint AddSeconds(StreamSchedule::TimePoint time, double seconds) {
  return time + std::chrono::round<StreamSchedule::TimePoint::duration>(Seconds(seconds));
}

}  // namespace

void StreamSchedule::AddStream(StreamId stream_id, TimePoint now) {
  streams_[stream_id] = {now, AddSeconds(now, kReaderSecondsPerToken)};
}

// A reader who had to wait does not read faster afterwards, so a late token leaves no debt.
void StreamSchedule::RecordTokens(StreamId stream_id, int token_count, TimePoint now) {
  const auto found = streams_.find(stream_id);
  if (found == streams_.end()) return;
  Stream& stream = found->second;
  stream = {
      now, AddSeconds(std::max(stream.reader_end_time, now), token_count * kReaderSecondsPerToken)};
}

void StreamSchedule::RecordStep(double compute_seconds, bool includes_background, TimePoint now) {
  if (!HasReaders()) {
    foreground_step_seconds_ = 0;
  } else if (!includes_background) {
    foreground_step_seconds_ = compute_seconds;
  } else {
    // The next step has none of them in any case, so that the comparison stays current.
    const double added_seconds = compute_seconds - foreground_step_seconds_;
    background_join_time_ = AddSeconds(
        now, std::min(std::max(added_seconds / kBackgroundStreamShare, compute_seconds / 2),
                      kMaxBackgroundGapSeconds));
  }
}

bool StreamSchedule::JoinsStep(StreamId stream_id, TimePoint now) const {
  return HasReader(stream_id) || !HasReaders() ||
         (foreground_step_seconds_ > 0 && now >= background_join_time_);
}

PrefillUrgency StreamSchedule::AdjustUrgency(PrefillUrgency urgency) const {
  return urgency == PrefillUrgency::kBackground && !HasReaders() ? PrefillUrgency::kOrdinary
                                                                 : urgency;
}

StepDemand StreamSchedule::AddDueTimes(StepDemand demand, TimePoint now) const {
  if (!HasReaders()) return demand;
  demand.reader_seconds = demand.gap_seconds = std::numeric_limits<double>::infinity();
  for (const auto& [stream_id, stream] : streams_) {
    demand.reader_seconds =
        std::min(demand.reader_seconds, Seconds(stream.reader_end_time - now).count());
    demand.gap_seconds = std::min(
        demand.gap_seconds, kMaxStreamGapSeconds - Seconds(now - stream.last_token_time).count());
  }
  return demand;
}

}  // namespace seqsplit
