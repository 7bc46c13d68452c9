#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "model/model.h"
#include "node/calibration/idle_task.h"

namespace seqsplit {

// Measures a model's perplexity on the sample contract once, in idle time. An implausible value
// reveals weights or a configuration that load, but that this program computes wrongly. A random:
// model is not measured. Not thread-safe.
class PerplexityCheck {
 public:
  // `model` must outlive the check.
  PerplexityCheck(const Model& model, int thread_count);

  void SetResources(const SpareResources& resources);

  // False until the perplexity has been measured.
  bool IsPlausible() const;

  // Returns null for a random: model, and otherwise {"state"}. The states after "preparing" add
  // "summary": "plausible" and "implausible" with "perplexity", and "failed".
  nlohmann::json DescribeCheck() const;

 private:
  double perplexity_ = 0;  // Written by the task, and read after its end.
  std::optional<IdleTask> task_;
};

}  // namespace seqsplit
