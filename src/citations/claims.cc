#include "citations/claims.h"

#include <algorithm>

#include "selection/text_pattern.h"

namespace seqsplit {

SubjectKind GetSubjectKind(const Citation& citation) {
  static const TextPattern kName(R"(^[A-Z][^\s\d]*+(?: (?:[A-Z][^\s\d]*+|of|and|the|&)){0,7}\z)");
  if (citation.kind == CitationKind::kAmount) return SubjectKind::kAmount;
  if (citation.kind == CitationKind::kSection) return SubjectKind::kSection;
  const bool is_name = kName.OccursIn(citation.text);
  const auto names_document = [&](const TextLocation& location) {
    return location.is_in_title &&
           (is_name || !IntersectViews(location.text, location.file_name).empty());
  };
  if (citation.kind == CitationKind::kPage ||
      std::ranges::any_of(citation.locations, names_document))
    return SubjectKind::kNone;
  return is_name ? SubjectKind::kName : SubjectKind::kWording;
}

bool AreInOneSentence(const Citation& first, const Citation& second) {
  static const TextPattern kSentenceEnd(
      R"(\n|(?<!\bNo|\bInc|\bLtd|\bCo)[.!?](?:["*)]|”)* +\**[A-Z])");
  // A quotation can have the full stop, and the second citation can start the next sentence.
  return !kSentenceEnd.OccursIn({first.text.end() - 1, second.text.begin() + 1});
}

std::vector<Claim> ListClaims(
    std::span<Citation> citations, CitationKind reference_kind,
    const std::function<bool(const Citation&, const Citation&)>& are_separate) {
  const auto is_reference = [&](const Citation& other) { return other.kind == reference_kind; };
  std::vector<Claim> claims;
  for (auto begin = citations.begin(), end = begin; begin != citations.end(); begin = end) {
    end = std::adjacent_find(begin, citations.end(), are_separate);
    if (end != citations.end()) ++end;
    for (auto previous_end = begin, run = begin;
         (run = std::find_if(previous_end, end, is_reference)) != end;) {
      const auto run_end = std::find_if_not(run, end, is_reference);
      const auto next_run = std::find_if(run_end, end, is_reference);
      const bool is_only_run = previous_end == begin && next_run == end;
      claims.push_back({{run, run_end},
                        is_only_run            ? std::span(begin, end)
                        : is_reference(*begin) ? std::span(run_end, next_run)
                                               : std::span(previous_end, run)});
      previous_end = run_end;
    }
  }
  return claims;
}

}  // namespace seqsplit
