#include "cluster/planner/admission_margin.h"

#include <algorithm>
#include <vector>

namespace seqsplit {
namespace {

constexpr Duration kOutcomeLifetime = std::chrono::seconds(30);
constexpr size_t kMaxOutcomeCount = 256;
constexpr size_t kIgnoredOutlierCount = 2;
constexpr double kMaxErrorFactor = 1.6;

}  // namespace

void PredictionErrors::RecordOutcome(Instant now, const NodeId& gateway, uint64_t request_number,
                                     double time_ratio) {
  if (std::ranges::any_of(outcomes_, [&](const Outcome& outcome) {
        return outcome.request_number == request_number && outcome.gateway == gateway;
      })) {
    return;
  }
  if (outcomes_.size() == kMaxOutcomeCount) outcomes_.pop_front();
  outcomes_.push_back({now, gateway, request_number, time_ratio});
}

double PredictionErrors::GetErrorFactor(Instant now) const {
  std::vector<double> ratios;
  for (const Outcome& outcome : outcomes_) {
    if (now - outcome.time <= kOutcomeLifetime) ratios.push_back(outcome.time_ratio);
  }
  if (ratios.size() <= kIgnoredOutlierCount) return 1;
  std::ranges::sort(ratios, std::greater{});
  return std::clamp(ratios[kIgnoredOutlierCount], 1.0, kMaxErrorFactor);
}

}  // namespace seqsplit
