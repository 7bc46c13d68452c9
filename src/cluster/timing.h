#pragma once

#include "cluster/failure_detector.h"
#include "cluster/types.h"

namespace seqsplit {

// The leases and timeouts between gateways, schedulers and workers. They depend on the network and
// the failure detector alone. A threshold that depends on the model is computed from predicted
// times; see gateway/recovery_policy.h. Only the simulator uses other values than these.
struct Timing {
  // Between two deliveries of a response's tokens. Each costs three synced writes and their
  // messages, which must not grow with the token rate.
  Duration delivery_interval = std::chrono::milliseconds(50);
  // Between the renewals that report a running prefill or transfer, and between retries.
  Duration progress_interval = std::chrono::milliseconds(200);
  // Between other renewals, and between the copies of an unanswered request.
  Duration renewal_interval = std::chrono::milliseconds(500);
  Duration lease_duration = std::chrono::seconds(3);
  // For the reply of a scheduler to a new request, unless its deadline is later.
  Duration scheduler_timeout = std::chrono::seconds(2);
  // For admitted work: its new plan, its first commit, or its next token from a reachable owner.
  Duration outage_timeout = std::chrono::seconds(15);
  // For a response that no reachable node can take, which waits for machines to restart.
  Duration placement_timeout = std::chrono::seconds(60);

  constexpr Duration GetSearchTimeout() const { return renewal_interval + progress_interval; }
  // A shorter delay cannot be told from the age of the reports.
  constexpr Duration GetMinLateness() const { return 3 * progress_interval; }
};

static_assert(kTickInterval < Timing().delivery_interval &&
              Timing().delivery_interval < Timing().progress_interval &&
              Timing().progress_interval <= Timing().renewal_interval);
static_assert(Timing().lease_duration > Timing().renewal_interval + kMaxSilenceTimeout,
              "a lease must outlast every silence that the failure detector tolerates");
static_assert(Timing().scheduler_timeout > kMaxSilenceTimeout + Timing().renewal_interval,
              "a request must outlast the replacement of a dead scheduler");
static_assert(Timing().GetSearchTimeout() > kSuspicionTimeout,
              "a search must wait for every node that is not suspected");
static_assert(Timing().outage_timeout > Timing().lease_duration + Timing().scheduler_timeout);

// Of a flex request without a deadline of its own.
inline constexpr std::chrono::hours kFlexDeadline(24);

// A stopping node exits after this time, also with sessions that have not moved.
inline constexpr Duration kMaxDrainTime = std::chrono::seconds(30);

// A node's lease on the catalog ends this long after the request of the exchange that renewed it.
// Safety needs the same value on every node.
inline constexpr Duration kCatalogLeaseDuration = std::chrono::seconds(4);
// How long a call waits for a missing lease.
inline constexpr Duration kCatalogLeaseWaitTimeout = std::chrono::milliseconds(1500);

}  // namespace seqsplit
