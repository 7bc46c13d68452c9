#pragma once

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

}  // namespace seqsplit
