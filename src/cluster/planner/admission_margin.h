#pragma once

#include <cstdint>
#include <deque>

#include "cluster/types.h"

namespace seqsplit {

// Recent ratios of measured to predicted first-token times. They widen the admission margin while
// the cluster is overloaded and its nodes' speeds vary. Not thread-safe.
class PredictionErrors {
 public:
  // A repeated call for the same gateway and request number has no effect.
  void RecordOutcome(Instant now, const NodeId& gateway, uint64_t request_number,
                     double time_ratio);

  // Returns the value for NewRequest::prediction_error_factor: the third largest recent ratio, so
  // that one fault or a light load does not raise it.
  double GetErrorFactor(Instant now) const;

 private:
  struct Outcome {
    Instant time;
    NodeId gateway;
    uint64_t request_number = 0;
    double time_ratio = 0;
  };

  std::deque<Outcome> outcomes_;  // Oldest first.
};

}  // namespace seqsplit
