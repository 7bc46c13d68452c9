#include "calibration/evaluation_report.h"

#include <algorithm>
#include <map>

namespace seqsplit {
namespace {

std::string GetPositionGroup(double position) {
  if (position < 0.1) return "position 0-10%";
  if (position < 0.4) return "position 10-40%";
  return position < 0.7 ? "position 40-70%" : "position 70-100%";
}

}  // namespace

std::vector<EvaluationRow> CompareScores(std::span<const DocumentScores> exact,
                                         std::span<const DocumentScores> plan) {
  std::map<std::string, std::pair<EvaluationRow, std::vector<DocumentTotals>>> groups;
  for (size_t document = 0; document < exact.size(); ++document) {
    for (size_t index = 0; index < exact[document].size(); ++index) {
      const ScoredAnswer& expected = exact[document][index];
      const double exact_score = expected.score;
      const double score = plan[document][index].score;
      std::vector<std::string> group_names = {"all", expected.task};
      if (expected.evidence_position)
        group_names.push_back(GetPositionGroup(*expected.evidence_position));
      for (const std::string& group : group_names) {
        auto& [row, differences] = groups[group];
        ++row.answer_count;
        row.exact_score_sum += exact_score;
        row.score_sum += score;
        differences.resize(exact.size());
        differences[document].sum += score - exact_score;
        ++differences[document].count;
      }
    }
  }
  std::vector<EvaluationRow> rows;
  for (auto& [group, entry] : groups) {
    auto& [row, differences] = entry;
    row.group = group;
    row.difference = EstimateMean(differences);
    rows.push_back(row);
  }
  std::ranges::stable_partition(
      rows, [](const EvaluationRow& row) { return !row.group.starts_with("position"); });
  return rows;
}

}  // namespace seqsplit
