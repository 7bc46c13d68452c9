#pragma once

#include <algorithm>
#include <numeric>
#include <span>
#include <vector>

namespace seqsplit {

// How a task's predicted operations are distributed over its layers. Immutable.
class OperationShares {
 public:
  // `layer_operations` has a positive value for each layer.
  explicit OperationShares(std::span<const double> layer_operations)
      : cumulative_operations_(layer_operations.size() + 1) {
    std::partial_sum(layer_operations.begin(), layer_operations.end(),
                     cumulative_operations_.begin() + 1);
  }

  // Returns the share of the first `layer_count` layers, from 0 to 1. `layer_count` is clamped.
  double GetCompletedShare(int layer_count) const {
    const int last_index = static_cast<int>(cumulative_operations_.size()) - 1;
    return cumulative_operations_[std::clamp(layer_count, 0, last_index)] /
           cumulative_operations_.back();
  }

  double GetLayerShare(int layer) const {
    return GetCompletedShare(layer + 1) - GetCompletedShare(layer);
  }

 private:
  std::vector<double> cumulative_operations_;
};

}  // namespace seqsplit
