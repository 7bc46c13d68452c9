#include "node/peers/link_prober.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

namespace seqsplit {
namespace {

using std::chrono::milliseconds;

// A check is one small probe, which shows whether the rate is still near the estimate. A
// measurement sends probes of growing size until one lasts long enough to time.
constexpr milliseconds kCheckInterval(1600);
constexpr milliseconds kFirstMeasurementDelay(50);
constexpr size_t kCheckBytes = kMinProbeBytes;
constexpr milliseconds kMinProbeDuration(40);

constexpr milliseconds kSchedulingAllowance(4);
constexpr std::chrono::minutes kMaxMeasurementInterval(5);
// Acknowledgements come in bursts after a loss, so shorter observations overestimate the rate.
constexpr std::chrono::seconds kMinObservationTime(1);
// An estimate well below the highest recent one is measured this often, even during prefills.
constexpr std::chrono::seconds kBelowPeakInterval(5);
constexpr std::chrono::minutes kPeakLifetime(10);
// Up to this rate, a check lasts long enough to show a recovery by itself.
constexpr double kMaxCheckedBitsPerSecond = 50e6;
// Other traffic and busy processors can explain a measurement down to this share of the estimate.
constexpr double kInterferenceRatio = 0.3;
// Until the scheduler states the count.
constexpr int kAssumedSharingNodeCount = 64;
// A slower link of its own is still checked as often as a channel of this rate.
constexpr double kMinBudgetedBitsPerSecond = 350e6;
// A check shows rates up to this one even over a Wi-Fi round trip.
constexpr double kMaxCheckOnlyBitsPerSecond = 25e6;
constexpr size_t kPartnerCount = 3;
constexpr double kMinSampleBitCount = 8 * 16384;
// Two rates agree if the lower is at least this share of the higher.
constexpr double kAgreementRatio = 0.8;

bool IsAnyPrefillRunning(const ClusterView& view) {
  return std::ranges::any_of(view.nodes, [](const auto& entry) {
    return entry.second.is_reachable && entry.second.GetTotalBacklog().count() > 0;
  });
}

bool AreRatesClose(double first, double second) {
  return std::min(first, second) >= kAgreementRatio * std::max(first, second);
}

}  // namespace

LinkProber::LinkProber(const asio::any_io_executor& executor, PeerNetwork& network,
                       const ClusterView& view, std::function<void(LinkRatesMeasured)> on_rates)
    : network_(network),
      view_(view),
      on_rates_(std::move(on_rates)),
      probes_(executor, network, view),
      send_{true, view.nodes.at(view.self).send_bits_per_second, asio::steady_timer(executor)},
      receive_{false, view.nodes.at(view.self).receive_bits_per_second,
               asio::steady_timer(executor)},
      phase_(std::uniform_real_distribution()(random_)) {
  const NodeView& self = view.nodes.at(view.self);
  if (!self.stores_records) budget_.SetSharingNodeCount(kAssumedSharingNodeCount);
  SpawnCoroutine(executor, MonitorDirection(send_));
  SpawnCoroutine(executor, MonitorDirection(receive_));
}

void LinkProber::SetSharingNodeCount(int count) {
  const Clock::duration interval = GetCheckInterval();
  budget_.SetSharingNodeCount(count);
  if (2 * GetCheckInterval() > interval) return;
  send_.check_timer.cancel();
  receive_.check_timer.cancel();
}

asio::awaitable<double> LinkProber::MeasureFlow(bool is_sending, NodeId partner) {
  const double rate = co_await probes_.RunFlow(is_sending, std::move(partner));
  Direction& direction = is_sending ? send_ : receive_;
  if (rate > 1.1 * direction.bits_per_second) SetEstimate(direction, rate);
  co_return rate;
}

LinkProber::Clock::duration LinkProber::GetCheckInterval() const {
  const NodeTopology& topology = view_.nodes.at(view_.self).topology;
  double rate = std::max(send_.peak_bits_per_second, kMinBudgetedBitsPerSecond);
  for (const Zone* zone : {&topology.channel, &topology.site}) {
    if (zone->bits_per_second > 0) rate = std::min(rate, zone->bits_per_second);
  }
  return std::max<Clock::duration>(kCheckInterval,
                                   budget_.ComputeCheckInterval(2 * 8 * kCheckBytes, rate));
}

asio::awaitable<void> LinkProber::MonitorDirection(Direction& direction) {
  Clock::duration retry_delay = kCheckInterval;
  while (true) {
    const bool is_confirmed = co_await ObserveTraffic(direction);
    if (is_confirmed && !IsMeasurementDue(direction)) continue;
    const std::vector<NodeId> partners = SelectPartners(direction);
    if (partners.empty()) continue;
    Verdict verdict = Verdict::kUnknown;
    if (!IsMeasurementDue(direction)) {
      verdict = co_await CheckEstimate(direction, partners);
    }
    const bool is_slowed_by_survey = verdict == Verdict::kSlower &&
                                     Clock::now() < deferral_end_time_ &&
                                     direction.check_rate > std::min(2 * kMaxCheckOnlyBitsPerSecond,
                                                                     direction.bits_per_second / 4);
    if (verdict == Verdict::kUnchanged || is_slowed_by_survey) continue;
    const Instant start_time = ReadProbeClock();
    if (direction.IsMeasured() && !budget_.AllowsMeasurement(start_time)) {
      ApplyCheckAlone(direction, verdict);
      continue;
    }
    co_await MeasureRate(direction, partners, verdict);
    budget_.ChargeMeasurement(ReadProbeClock() - start_time, ReadProbeClock());
    if (direction.IsMeasured() || view_.nodes.at(view_.self).stores_records) continue;
    // The first measurements of many worker nodes fail while they saturate their parent's link.
    retry_delay = std::min<Clock::duration>(3 * retry_delay, kMaxMeasurementInterval);
    co_await SleepFor(retry_delay);
  }
}

// Without the budget for a measurement, checks still show a collapse of the link and its end.
void LinkProber::ApplyCheckAlone(Direction& direction, Verdict verdict) {
  const double check_rate = std::max(direction.check_rate, direction.previous_check_rate);
  if (verdict == Verdict::kSlower && direction.previous_check_rate > 0 &&
      check_rate < std::min(kMaxCheckOnlyBitsPerSecond, direction.bits_per_second)) {
    direction.peak_time = Clock::now();
    SetEstimate(direction, check_rate);
  } else if (verdict == Verdict::kFaster) {
    SetEstimate(direction, std::max(direction.check_rate, direction.peak_bits_per_second));
  }
}

bool LinkProber::IsMeasurementDue(const Direction& direction) const {
  if (!direction.IsMeasured()) return true;
  if (Clock::now() < deferral_end_time_ || !budget_.AllowsMeasurement(ReadProbeClock()))
    return false;
  const Clock::duration age = Clock::now() - direction.measurement_time;
  const bool is_below_peak =
      direction.bits_per_second > kMaxCheckedBitsPerSecond &&
      Clock::now() - direction.peak_time < kPeakLifetime &&
      !AreRatesClose(direction.bits_per_second, direction.peak_bits_per_second);
  // A routine measurement would take the link from a prefill.
  return (is_below_peak && age >= kBelowPeakInterval) ||
         (age >= direction.measurement_interval && !IsAnyPrefillRunning(view_));
}

asio::awaitable<bool> LinkProber::ObserveTraffic(Direction& direction) {
  const double start_bit_count = probes_.CountBits(direction.is_sending);
  const Clock::time_point start_time = Clock::now();
  // The two directions take turns, with an offset that keeps the nodes from probing in step.
  const Clock::duration interval = direction.IsMeasured() ? GetCheckInterval() : kCheckInterval;
  const auto phase = std::chrono::duration_cast<Clock::duration>(
      interval * (direction.is_sending ? phase_ : phase_ + 0.5));
  co_await WaitOnTimer(direction.check_timer,
                       direction.IsMeasured()
                           ? interval - (start_time.time_since_epoch() + phase) % interval
                           : kFirstMeasurementDelay + phase / 4);
  const Seconds elapsed = Clock::now() - start_time;
  const double rate = (probes_.CountBits(direction.is_sending) - start_bit_count) / elapsed.count();
  if (elapsed >= kMinObservationTime && rate > 1.1 * direction.bits_per_second)
    SetEstimate(direction, rate);
  co_return elapsed >= kMinObservationTime&& AreRatesClose(rate, direction.bits_per_second);
}

asio::awaitable<LinkProber::Verdict> LinkProber::CheckEstimate(
    Direction& direction, const std::vector<NodeId>& partners) {
  Verdict verdict = Verdict::kUnchanged;
  direction.previous_check_rate = std::exchange(direction.check_rate, 0);
  for (const NodeId& partner : partners) {
    const Sample sample = co_await probes_.RunProbe(direction.is_sending, partner, kCheckBytes);
    if (!view_.IsReachable(partner)) continue;
    direction.check_rate =
        std::max(direction.check_rate, sample.bit_count / sample.elapsed.count());
    const Seconds expected(sample.bit_count / direction.bits_per_second);
    if (1.5 * std::max(sample.elapsed - sample.round_trip_time, sample.elapsed / 2) +
            kSchedulingAllowance <
        expected) {
      co_return Verdict::kFaster;
    }
    if (sample.elapsed < 1.5 * expected + 2 * sample.round_trip_time + kSchedulingAllowance) {
      co_return Verdict::kUnchanged;
    }
    verdict = Verdict::kSlower;
    if (!budget_.AllowsMeasurement(ReadProbeClock())) break;
  }
  co_return verdict;
}

asio::awaitable<double> LinkProber::MeasurePath(Direction& direction, const NodeId& partner,
                                                double sufficient_rate) {
  double best_rate = 0;
  // After slow checks, the path has had its first probe, which opened the congestion window.
  const bool follows_check = std::isfinite(sufficient_rate);
  for (size_t byte_count = follows_check ? 2 * kCheckBytes : kCheckBytes;;) {
    const Sample sample = co_await probes_.RunProbe(direction.is_sending, partner, byte_count);
    if (!view_.IsReachable(partner) || sample.bit_count < kMinSampleBitCount) co_return best_rate;
    // Only a probe that has the link to itself leaves it idle for a round trip.
    const bool is_alone = sample.bit_count < 8.0 * (byte_count + kCheckBytes);
    const Seconds idle_time =
        is_alone ? std::min(sample.round_trip_time, sample.elapsed / 6) : Seconds(0);
    const double rate = sample.bit_count / (sample.elapsed - idle_time).count();
    if (byte_count > kCheckBytes && rate >= sufficient_rate) co_return rate;
    // TCP takes several round trips to reach the link's rate.
    const Seconds min_duration = std::clamp<Seconds>(
        (follows_check ? 3 : 7) * sample.round_trip_time, kMinProbeDuration, kProbeTimeout / 3);
    if (sample.elapsed >= min_duration || byte_count == kMaxProbeBytes) {
      best_rate = std::max(best_rate, rate);
      // The first probe can be slow from one delay spike.
      if (byte_count > kCheckBytes || sample.elapsed >= 2 * min_duration) co_return best_rate;
    }
    byte_count = std::min<size_t>(
        std::clamp(rate / 8 * 1.6 * min_duration.count(), 1.5 * byte_count, 6.0 * byte_count),
        kMaxProbeBytes);
  }
}

asio::awaitable<void> LinkProber::MeasureRate(Direction& direction,
                                              const std::vector<NodeId>& partners,
                                              Verdict verdict) {
  const double old_rate = direction.bits_per_second;
  // Slow checks mostly come from busy processors, which one modest probe shows.
  const double sufficient_rate = verdict == Verdict::kSlower ? old_rate / 2 : INFINITY;
  const bool was_measured = direction.IsMeasured();
  bool has_seen_prefill = false;
  double best_rate = 0;
  for (const NodeId& partner : partners) {
    has_seen_prefill |= IsAnyPrefillRunning(view_);
    const double rate = co_await MeasurePath(direction, partner, sufficient_rate);
    if (rate >= sufficient_rate) co_return;
    best_rate = std::max(best_rate, rate);
    // Every sample is a lower bound, so only a decrease needs all partners.
    if (best_rate > direction.bits_per_second) SetEstimate(direction, best_rate);
    if (was_measured && AreRatesClose(best_rate, old_rate)) break;
  }
  if (best_rate == 0) co_return;
  const bool is_stable = was_measured && AreRatesClose(best_rate, old_rate);
  direction.measurement_interval = std::clamp<Clock::duration>(
      is_stable ? 8 * direction.measurement_interval : Clock::duration(0), kCheckInterval / 2,
      kMaxMeasurementInterval);
  direction.measurement_time = Clock::now();
  // A moderate decrease counts only when two successive measurements without prefills show it.
  const double earlier_low_rate = std::exchange(direction.unconfirmed_low_rate, 0);
  if (was_measured && !is_stable && best_rate < old_rate &&
      best_rate > kInterferenceRatio * old_rate) {
    if (has_seen_prefill) co_return;
    if (earlier_low_rate == 0) {
      direction.unconfirmed_low_rate = best_rate;
      co_return;
    }
    best_rate = std::max(best_rate, earlier_low_rate);
  }
  // Interference only ever lowers a sample, so a slightly lower one moves the estimate less.
  SetEstimate(direction, is_stable && best_rate < direction.bits_per_second
                             ? (best_rate + 2 * direction.bits_per_second) / 3
                             : best_rate);
}

std::vector<NodeId> LinkProber::SelectPartners(const Direction& direction) {
  std::vector<std::pair<double, NodeId>> candidates;
  for (const auto& [node, view] : view_.nodes) {
    if (node == view_.self || !view.is_reachable) continue;
    // The noise spreads the probes over peers whose rates are about equal.
    const double rate =
        direction.is_sending ? view.receive_bits_per_second : view.send_bits_per_second;
    candidates.emplace_back(rate * std::uniform_real_distribution(kAgreementRatio, 1.0)(random_),
                            node);
  }
  std::ranges::sort(candidates, std::greater());
  candidates.resize(std::min(candidates.size(), kPartnerCount));
  std::vector<NodeId> partners;
  partners.reserve(candidates.size());
  for (auto& [rate, node] : candidates) partners.push_back(std::move(node));
  return partners;
}

void LinkProber::SetEstimate(Direction& direction, double bits_per_second) {
  const bool is_large_change = std::max(bits_per_second / direction.bits_per_second,
                                        direction.bits_per_second / bits_per_second) > 3;
  spdlog::log(is_large_change ? spdlog::level::info : spdlog::level::debug,
              "this node's link {} {:.0f} Mbit/s", direction.is_sending ? "sends" : "receives",
              bits_per_second / 1e6);
  direction.bits_per_second = bits_per_second;
  if (bits_per_second >= kAgreementRatio * direction.peak_bits_per_second ||
      Clock::now() - direction.peak_time >= kPeakLifetime) {
    direction.peak_bits_per_second = bits_per_second;
    direction.peak_time = Clock::now();
  }
  // Most changes affect both directions.
  if (is_large_change) (direction.is_sending ? receive_ : send_).check_timer.cancel();
  network_.GetTransport().SetLinkRates(send_.bits_per_second, receive_.bits_per_second);
  on_rates_({send_.bits_per_second, receive_.bits_per_second});
}

}  // namespace seqsplit
