#pragma once

#include <chrono>
#include <functional>
#include <random>
#include <vector>

#include "cluster/membership.h"
#include "cluster/zones/probe_budget.h"
#include "net/coroutine.h"
#include "node/peers/peer_network.h"
#include "node/peers/probe_exchange.h"

namespace seqsplit {

inline constexpr std::chrono::seconds kMeasurementDeferral(4);

// Measures the send and receive rates of this node's own link; journal/link-measurement.md gives
// the reasons. A transfer is limited by the slower end, so a rate is the maximum over several of
// the fastest peers. It counts all of this node's traffic during a probe, so it holds under load.
// Real transfers near the estimate replace the probes, which stay within a ProbeBudget. Used on the
// event loop's thread only.
class LinkProber {
 public:
  // `network` and `view` must outlive the prober. `on_rates` runs whenever an estimate changes.
  LinkProber(const asio::any_io_executor& executor, PeerNetwork& network, const ClusterView& view,
             std::function<void(LinkRatesMeasured)> on_rates);

  void SetSharingNodeCount(int count);
  // For kMeasurementDeferral, only a large change is measured, so that a survey is not disturbed.
  void DeferMeasurements() { deferral_end_time_ = Clock::now() + kMeasurementDeferral; }
  // As ProbeExchange::RunFlow. The estimate rises to the result.
  asio::awaitable<double> MeasureFlow(bool is_sending, NodeId partner);

 private:
  using Clock = std::chrono::steady_clock;
  using Sample = ProbeExchange::Sample;
  using Seconds = std::chrono::duration<double>;

  // The state of one direction of the link.
  struct Direction {
    bool IsMeasured() const { return measurement_interval.count() > 0; }

    bool is_sending = false;
    double bits_per_second = 0;
    asio::steady_timer check_timer;
    Clock::time_point measurement_time;
    Clock::duration measurement_interval{0};
    double unconfirmed_low_rate = 0;
    // The highest rates of the latest two checks.
    double check_rate = 0;
    double previous_check_rate = 0;
    // The estimate before its last large decrease, or else the current one.
    double peak_bits_per_second = 0;
    Clock::time_point peak_time;
  };

  // How the rate compares with the estimate.
  enum class Verdict : uint8_t { kUnknown, kUnchanged, kFaster, kSlower };

  asio::awaitable<void> MonitorDirection(Direction& direction);
  bool IsMeasurementDue(const Direction& direction) const;
  Clock::duration GetCheckInterval() const;
  // Returns true if the traffic confirms the estimate.
  asio::awaitable<bool> ObserveTraffic(Direction& direction);
  asio::awaitable<Verdict> CheckEstimate(Direction& direction, const std::vector<NodeId>& partners);
  asio::awaitable<void> MeasureRate(Direction& direction, const std::vector<NodeId>& partners,
                                    Verdict verdict);
  // Returns 0 without a usable sample, and stops early at `sufficient_rate`.
  asio::awaitable<double> MeasurePath(Direction& direction, const NodeId& partner,
                                      double sufficient_rate);
  void ApplyCheckAlone(Direction& direction, Verdict verdict);
  std::vector<NodeId> SelectPartners(const Direction& direction);
  void SetEstimate(Direction& direction, double bits_per_second);

  PeerNetwork& network_;
  const ClusterView& view_;
  const std::function<void(LinkRatesMeasured)> on_rates_;
  ProbeExchange probes_;
  ProbeBudget budget_;
  Clock::time_point deferral_end_time_;
  Direction send_;
  Direction receive_;
  std::minstd_rand random_{std::random_device()()};
  const double phase_;  // A share of the check interval.
};

}  // namespace seqsplit
