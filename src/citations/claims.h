#pragma once

// A claim is a run of references, such as "pages 2 and 7", with the citations that it locates.

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "citations/citation_check.h"

namespace seqsplit {

// From the most specific. A name is a quoted heading, party or defined term.
enum class SubjectKind : uint8_t { kWording, kAmount, kSection, kName, kNone };

SubjectKind GetSubjectKind(const Citation& citation);

struct Claim {
  std::span<Citation> references;
  std::span<const Citation> subjects;  // Can include `references`.
};

bool AreInOneSentence(const Citation& first, const Citation& second);

// Returns the claims whose references have `reference_kind`. `citations` are in the order of the
// answer, and `are_separate` tells whether two adjacent ones are in different statements. In a
// statement with several runs, each precedes or each follows its subjects.
std::vector<Claim> ListClaims(
    std::span<Citation> citations, CitationKind reference_kind,
    const std::function<bool(const Citation&, const Citation&)>& are_separate);

}  // namespace seqsplit
