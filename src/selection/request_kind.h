#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace seqsplit {

// What a request about passages asks for. Selection steps are scored and sized for each kind.
enum class RequestKind : uint8_t {
  kQuestion,
  kScenario,  // It states facts and asks for their consequences, which several clauses decide.
  kDrafting,
  kLetter,
};

// Returns the TaskScore::task of `kind`. It is empty for kQuestion, which has several tasks.
constexpr std::string_view GetScoredTaskName(RequestKind kind) {
  constexpr std::string_view kNames[] = {"", "scenario", "drafting", "letter"};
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
