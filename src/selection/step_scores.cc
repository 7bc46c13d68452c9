// Decides which scores of a calibration table apply to a prompt.
// journal/selection-score-conditions.md has the reasons.

#include <fmt/ranges.h>

#include <algorithm>

#include "selection/analyzed_prompt.h"
#include "selection/prompt_analysis.h"
#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

// The documents together exceed GetMainScoreTokenLimit.
constexpr std::string_view kLongDocumentName = "long-document";
constexpr std::string_view kSeveralDocumentsName = "multi-document";
// Only for digests, whose ranking was fitted to contracts. See journal/scoring-digests.md.
constexpr std::string_view kNonContractName = "non-contract";
constexpr size_t kMaxBytesPerContractPhrase = 10'000;

int CountDocumentTokens(const AnalyzedPrompt& prompt) {
  int token_count = 0;
  for (const PromptSentence& sentence : prompt.sentences)
    token_count += sentence.passage.range.GetLength();
  return token_count;
}

bool HasSeveralDocuments(const AnalyzedPrompt& prompt) {
  return prompt.sentences.front().document_heading != prompt.sentences.back().document_heading;
}

// Returns true if the documents often refer to an agreement or its parties.
bool HasContractPhrases(const AnalyzedPrompt& prompt) {
  static const TextPattern kContractPhrase(
      R"((?i)\b(?:(?:this|the)\s+(?:agreement|lease|contract)|these\s+terms)"
      R"(|(?:the|either|neither|each|other)\s+part(?:y|ies))\b)");
  size_t byte_count = 0;
  size_t phrase_count = 0;
  for (const PromptSentence& sentence : prompt.sentences) {
    byte_count += sentence.passage.text.size();
    phrase_count += kContractPhrase.FindAllMatches(sentence.passage.text).size();
  }
  return phrase_count * kMaxBytesPerContractPhrase >= byte_count;
}

std::unexpected<Error> MakeMissingScoreError(const SelectionStep& step, std::string_view name) {
  return MakeError(ErrorCode::kUnsupported,
                   "answers to {} requests from {} have no score that reaches the selection floor",
                   name, step.is_digest ? "a digest" : "passages");
}

}  // namespace

// Each combination of conditions has a score of its own. For passages, that is a score of questions
// unless its name ends with another kind. For a digest, it is of all kinds together, so the kind's
// own score is needed too.
RequiredScores PromptAnalysis::ListRequiredScores(const SelectionStep& step,
                                                  bool has_schema) const {
  const TurnSearch& search = prompt_->GetLastSearch();
  const std::string task(GetScoredTaskName(search.kind));
  std::vector<std::string_view> names;
  if (CountDocumentTokens(*prompt_) > GetMainScoreTokenLimit(step))
    names.push_back(HasSeveralDocuments(*prompt_) ? kSeveralDocumentsName : kLongDocumentName);
  if (step.is_digest && !HasContractPhrases(*prompt_)) names.push_back(kNonContractName);
  std::ranges::transform(search.conditions, std::back_inserter(names), GetConditionName);
  if (has_schema) names.push_back(GetConditionName(RequestCondition::kSchema));
  if (names.empty()) return {.task = task};
  if (!step.is_digest && !task.empty()) names.push_back(task);
  return {.task = step.is_digest ? task : "", .conditions = fmt::to_string(fmt::join(names, " "))};
}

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
  if (const int token_count = CountDocumentTokens(*prompt_);
      token_count > GetDocumentTokenLimit(step)) {
    return MakeError(kCode, "the documents have {} tokens, and the score of {} covers at most {}",
                     token_count, step.name, GetDocumentTokenLimit(step));
  }
  if (!IsScoredWithRanking(step, search.ranking_identity)) {
    return MakeError(kCode,
                     "{} was not scored with this node's sentence encoder and {} draft model",
                     step.name, search.ranking_identity.uses_draft_model ? "its" : "no");
  }
  // A borrowed step has no measurement that a condition could void.
  const RequiredScores required =
      step.ranking ? ListRequiredScores(step, has_schema)
                   : RequiredScores{.task = std::string(GetScoredTaskName(search.kind))};
  double max_score = 1;
  if (!required.task.empty()) {
    const auto task = std::ranges::find(step.tasks, required.task, &TaskScore::task);
    if (task == step.tasks.end() || ComputeKeptScore(*task) < selection_floor)
      return MakeMissingScoreError(step, required.task);
    // A digest's step.score is of all kinds together, so a gain can hide this kind's loss.
    if (step.is_digest) max_score = ComputeKeptScore(*task);
  }
  if (required.conditions.empty()) return max_score;
  const auto score = step.condition_scores.find(required.conditions);
  if (score == step.condition_scores.end() || score->second < selection_floor)
    return MakeMissingScoreError(step, required.conditions);
  return std::min(max_score, score->second);
}

}  // namespace seqsplit
