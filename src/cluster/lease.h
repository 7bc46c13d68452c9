#pragma once

#include "cluster/session_context.h"

namespace seqsplit {

// Soft state that one node keeps for as long as another renews it: a job, a standby copy, a span
// subscription, a head delegation or a request. Each end has one. It starts as just renewed.
class Lease {
 public:
  explicit Lease(const SessionContext& context)
      : context_(&context), renewal_time_(context.GetTime()) {}

  void Renew() { renewal_time_ = context_->GetTime(); }

  // For the end that keeps the state.
  bool HasExpired() const { return GetAge() > context_->timing.lease_duration; }

  // For the end that sends renewals, which must send one if the result is true.
  [[nodiscard]] bool RenewIfDue(bool reports_progress) {
    const Timing& timing = context_->timing;
    if (GetAge() < (reports_progress ? timing.progress_interval : timing.renewal_interval))
      return false;
    Renew();
    return true;
  }

 private:
  Duration GetAge() const { return context_->GetTime() - renewal_time_; }

  const SessionContext* context_;
  Instant renewal_time_;
};

}  // namespace seqsplit
