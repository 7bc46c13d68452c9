// PromptAnalysis::CheckStepScore: which scores of a calibration table apply to a prompt.

#include <algorithm>
#include <span>

#include "selection/analyzed_prompt.h"
#include "selection/prompt_analysis.h"

namespace seqsplit {
namespace {

// Each condition was scored alone, on questions. `conditions` is not empty.
Result<double> GetConditionScore(const SelectionStep& step, double selection_floor,
                                 RequestKind kind, std::span<const RequestCondition> conditions) {
  const std::string name(GetConditionName(conditions.front()));
  if (conditions.size() > 1 || kind != RequestKind::kQuestion) {
    return MakeError(
        ErrorCode::kUnsupported, "no selection step was scored on {} {} requests", name,
        conditions.size() > 1 ? GetConditionName(conditions[1]) : GetScoredTaskName(kind));
  }
  const auto score = step.condition_scores.find(name);
  if (score == step.condition_scores.end() || score->second < selection_floor) {
    return MakeError(ErrorCode::kUnsupported,
                     "{} has no score for {} requests that reaches the selection floor", step.name,
                     name);
  }
  return score->second;
}

}  // namespace

Result<double> PromptAnalysis::CheckStepScore(const SelectionStep& step, double selection_floor,
                                              bool has_schema) const {
  constexpr ErrorCode kCode = ErrorCode::kUnsupported;
  if (GetSelectability() != Selectability::kSelectable)
    return MakeError(kCode, "{}", DescribeSelectability(GetSelectability()));
  const TurnSearch& search = prompt_->GetLastSearch();
  if (step.is_digest != NeedsDigest(search.kind)) {
    return MakeError(kCode, "{}",
                     step.is_digest ? "no selection step for passages reaches the selection floor"
                                    : DescribeSelectability(Selectability::kWholeDocumentRequest));
  }
  int document_token_count = 0;
  for (const PromptSentence& sentence : prompt_->sentences)
    document_token_count += sentence.passage.range.GetLength();
  if (document_token_count > GetDocumentTokenLimit(step)) {
    return MakeError(kCode, "the documents have {} tokens, and the score of {} covers at most {}",
                     document_token_count, step.name, GetDocumentTokenLimit(step));
  }
  if (!IsScoredWithRanking(step, search.ranking_identity)) {
    return MakeError(kCode,
                     "{} was not scored with this node's sentence encoder and {} draft model",
                     step.name, search.ranking_identity.uses_draft_model ? "its" : "no");
  }
  std::vector<RequestCondition> conditions = search.conditions;
  if (has_schema) conditions.push_back(RequestCondition::kSchema);
  // A borrowed step has no measurement that a condition could void.
  if (step.ranking && !conditions.empty())
    return GetConditionScore(step, selection_floor, search.kind, conditions);
  if (search.kind == RequestKind::kQuestion) return 1;
  const std::string_view task_name = GetScoredTaskName(search.kind);
  const auto task = std::ranges::find(step.tasks, task_name, &TaskScore::task);
  if (task == step.tasks.end() || ComputeKeptScore(*task) < selection_floor) {
    return MakeError(kCode, "{} has no {} score that reaches the selection floor", step.name,
                     task_name);
  }
  return 1;
}

}  // namespace seqsplit
