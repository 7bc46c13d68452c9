#pragma once

#include "base/error.h"
#include "cluster/planner.h"
#include "cluster/synthetic_task.h"
#include "model/model.h"
#include "plan/record.h"

namespace seqsplit {

struct ComputeRates {
  double operations_per_second = 0;  // In the unit of Planner::CountOperations.
  double memory_bytes_per_second = 0;
  bool has_plain_seven_bit_kernel = false;
};

// Times a short prefill and a memory scan, and blocks meanwhile. The prefill rate is corrected to
// what it would be without other programs. Also selects the process's 7-bit kernel.
Result<ComputeRates> MeasureComputeRates(const Model& model, const Planner& planner,
                                         int thread_count);

}  // namespace seqsplit
