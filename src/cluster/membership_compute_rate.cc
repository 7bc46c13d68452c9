#include "cluster/membership_compute_rate.h"

#include <vector>

namespace seqsplit {
namespace {

constexpr double kSampleWeight = 0.4;
constexpr size_t kRecentSampleCount = 8;
constexpr double kSlowRateRatio = 0.55;
// One wait for a processor can make a shorter prefill slow, and that makes no request late.
constexpr Duration kMinErraticComputeTime = std::chrono::milliseconds(300);

}  // namespace

void ComputeRateEstimate::AddSample(const PrefillSample& sample) {
  if (sample.operations_per_second <= 0 || sample == latest_sample_) return;
  latest_sample_ = sample;
  // The share is an estimate: it can explain a slow prefill, but never implies a faster machine.
  const double rate = std::min(sample.operations_per_second / cpu_share_,
                               std::max(sample.operations_per_second, mean_rate_));
  mean_rate_ += (recent_samples_.empty() ? 1 : kSampleWeight) * (rate - mean_rate_);
  if (recent_samples_.size() == kRecentSampleCount) recent_samples_.pop_front();
  recent_samples_.push_back({rate, sample.compute_time});

  double peak_rate = initial_rate_;
  std::vector<double> rates;
  for (const PrefillSample& recent : recent_samples_) {
    if (recent.compute_time < kMinErraticComputeTime) continue;
    rates.push_back(recent.operations_per_second);
    peak_rate = std::max(peak_rate, rates.back());
  }
  std::ranges::sort(rates);
  slow_prefill_count_ =
      static_cast<int>(std::ranges::lower_bound(rates, kSlowRateRatio * peak_rate) - rates.begin());
  // A request waits for its slowest task, so an erratic node counts with its lowest rate.
  unshared_rate_ = slow_prefill_count_ >= kErraticSlowPrefillCount
                       ? std::min(rates.front(), mean_rate_)
                       : mean_rate_;
  // Short prefills can also lower the mean so far that the node gets no work, and needs a trial.
  if (mean_rate_ < initial_rate_ / 2) slow_prefill_count_ = std::max(slow_prefill_count_, 1);
}

}  // namespace seqsplit
