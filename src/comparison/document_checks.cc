#include "comparison/document_checks.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "comparison/checked_document.h"

namespace seqsplit {

Result<std::vector<DocumentFinding>> CheckDocument(std::string_view text) {
  const std::string current_text = ExtractCurrentText(text);
  const CheckedDocument document{current_text};
  std::vector<UnlocatedFinding> unlocated_findings = CheckReferences(document);
  std::ranges::move(CheckTerms(document), std::back_inserter(unlocated_findings));
  if (unlocated_findings.size() > kMaxFindingCount) {
    return MakeError(ErrorCode::kLimitExceeded,
                     "The document has {} findings, and the limit is {}.",
                     unlocated_findings.size(), kMaxFindingCount);
  }
  std::ranges::stable_sort(unlocated_findings, {}, &UnlocatedFinding::position);
  std::vector<DocumentFinding> findings;
  for (auto& [type, subject, message, position] : unlocated_findings) {
    const auto sentence = std::ranges::upper_bound(
        document.sentences, position, {}, [](const Sentence& other) { return other.source.end(); });
    findings.push_back({type, std::move(subject), std::move(message),
                        document.outline.GetLocation(position), sentence->text});
  }
  return findings;
}

nlohmann::json FormatFindingsJson(std::span<const DocumentFinding> findings,
                                  const std::vector<std::string>& conversion_warnings) {
  constexpr const char* kTypeNames[] = {"missing_section", "missing_attachment", "unused_term",
                                        "duplicate_term"};
  nlohmann::json entries = nlohmann::json::array();
  for (const DocumentFinding& finding : findings) {
    entries.push_back({{"type", kTypeNames[std::to_underlying(finding.type)]},
                       {"subject", finding.subject},
                       {"message", finding.message},
                       {"section", finding.location.section},
                       {"page", FormatPageJson(finding.location)},
                       {"quote", finding.quote}});
  }
  return {{"findings", std::move(entries)}, {"warnings", conversion_warnings}};
}

}  // namespace seqsplit
