#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace seqsplit {

// What a request asks for. Selection steps are scored and sized for each kind.
enum class RequestKind : uint8_t {
  // These are answered from passages.
  kQuestion,
  kScenario,  // It states facts and asks for their consequences, which several clauses decide.
  kDrafting,
  kLetter,
  // These are answered from a digest.
  kSummary,  // Also a memo or a letter about the whole document.
  kRiskReview,
  kChronology,
  kExtraction,          // A table of key terms or of amounts.
  kChecklistReview,     // It asks which clauses are present, absent or acceptable.
  kExhaustiveQuestion,  // A question whose answers can be anywhere.
  // A translation, proofreading, rewriting, comparison or count. It is never selected.
  kEveryWord,
};

constexpr bool NeedsDigest(RequestKind kind) {
  return RequestKind::kSummary <= kind && kind < RequestKind::kEveryWord;
}

// Returns the TaskScore::task of `kind`. It is empty for kQuestion, which has several tasks.
constexpr std::string_view GetScoredTaskName(RequestKind kind) {
  constexpr std::string_view kNames[] = {"",
                                         "scenario",
                                         "drafting",
                                         "letter",
                                         "summary",
                                         "risk review",
                                         "chronology",
                                         "extraction",
                                         "checklist review",
                                         "exhaustive question",
                                         "every word"};
  return kNames[static_cast<size_t>(kind)];
}

// How a request differs from a first question in English that is answered in free text. A selection
// step has a score for each.
enum class RequestCondition : uint8_t { kFollowUp, kTranslated, kSchema };

inline constexpr std::array kRequestConditions = {
    RequestCondition::kFollowUp, RequestCondition::kTranslated, RequestCondition::kSchema};

// Returns the key of `condition` in SelectionStep::condition_scores.
constexpr std::string_view GetConditionName(RequestCondition condition) {
  constexpr std::string_view kNames[] = {"follow-up", "translated", "schema"};
  return kNames[static_cast<size_t>(condition)];
}

}  // namespace seqsplit
