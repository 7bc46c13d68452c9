#include "cluster/selection_floor.h"

#include <algorithm>
#include <cmath>

#include "cluster/planner.h"

namespace seqsplit {

std::optional<double> SuggestSelectionFloor(const CalibrationTable& table) {
  std::optional<double> best_floor;
  for (const SelectionStep& step : table.selection_steps) {
    const double floor = std::min(std::floor(100 * step.score) / 100, kDefaultSelectionFloor);
    if (!step.is_digest && IsStepPermitted(step, floor))
      best_floor = std::max(best_floor.value_or(0), floor);
  }
  return best_floor;
}

}  // namespace seqsplit
