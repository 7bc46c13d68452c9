#pragma once

#include <span>
#include <string>
#include <vector>

#include "calibration/evaluation.h"
#include "calibration/statistics.h"

namespace seqsplit {

// A plan beside exact attention, on one group of answers.
struct EvaluationRow {
  std::string group;  // "all", a task, or a range of evidence positions.
  int answer_count = 0;
  double exact_score_sum = 0;
  double score_sum = 0;
  Estimate difference;  // The plan's mean score minus exact attention's.
};

// Compares scores of the same questions. "all" is first, and groups without answers are left out.
std::vector<EvaluationRow> CompareScores(std::span<const DocumentScores> exact,
                                         std::span<const DocumentScores> plan);

}  // namespace seqsplit
