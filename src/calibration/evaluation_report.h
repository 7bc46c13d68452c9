#pragma once

#include <span>
#include <string>
#include <vector>

#include "calibration/evaluation.h"
#include "calibration/statistics.h"

namespace seqsplit {

using DocumentScores = std::vector<ScoredAnswer>;

// A plan beside exact attention, on one group of answers.
struct EvaluationRow {
  std::string group;  // "all", a task, or a range of evidence positions.
  int answer_count = 0;
  int exact_correct_count = 0;
  int correct_count = 0;
  Estimate difference;  // The plan's share of correct answers minus exact attention's.
};

// Compares results of EvaluateDocument on the same documents. Groups without answers are left out.
std::vector<EvaluationRow> CompareScores(std::span<const DocumentScores> exact,
                                         std::span<const DocumentScores> plan);

}  // namespace seqsplit
