#include "plan/decode_share.h"

#include <algorithm>

namespace seqsplit {
namespace {

// A longer gap would gain a prefill too little.
constexpr double kMinShare = 1.0 / 8;
constexpr double kMaxReaderShare = 0.5;
constexpr double kMaxGapShare = 0.8;
constexpr double kShareBesideBackground = 0.93;

// The thread time of reading the weights on a few threads, relative to all threads, which share the
// memory bandwidth; see journal/decode-beside-prefill.md.
constexpr double kFewThreadsTimeFactor = 0.5;

}  // namespace

double ComputeDecodeShare(const StepDemand& demand, PrefillUrgency urgency) {
  if (demand.step_seconds <= 0) return 0;
  if (urgency == PrefillUrgency::kBackground) return kShareBesideBackground;
  const double remaining_seconds = demand.step_seconds * (1 - demand.progress);
  const auto compute_share = [&](double due_seconds, double max_share) {
    return remaining_seconds < max_share * due_seconds ? remaining_seconds / due_seconds
                                                       : max_share;
  };
  const double min_share = kMinShare * (demand.is_interleaved ? kInterleavedShareFactor : 1);
  const double reader_share = urgency == PrefillUrgency::kUrgent
                                  ? 0
                                  : compute_share(demand.reader_seconds, kMaxReaderShare);
  return std::max({std::min(min_share, demand.step_seconds / kTargetStepSeconds), reader_share,
                   compute_share(demand.gap_seconds, kMaxGapShare)});
}

double EstimateSharedStepSeconds(double step_seconds, double weight_read_seconds) {
  return step_seconds - (1 - kFewThreadsTimeFactor) * std::min(step_seconds, weight_read_seconds);
}

}  // namespace seqsplit
