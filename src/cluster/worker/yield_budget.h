#pragma once

#include <algorithm>

#include "cluster/types.h"

namespace seqsplit {

// Limits how long streams yield to new requests: for `burst_time`, and beyond that for one part in
// `share_divisor` of the time.
class YieldBudget {
 public:
  explicit YieldBudget(int share_divisor) : share_divisor_(share_divisor) {}

  void HandleTick(bool is_yielding) {
    if (is_yielding) excess_time_ += kTickInterval;
    excess_time_ -= std::min(excess_time_, kTickInterval / share_divisor_);
  }

  bool IsExhausted(Duration burst_time) const { return excess_time_ > burst_time; }

 private:
  int share_divisor_;
  Duration excess_time_{0};
};

}  // namespace seqsplit
