#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "comparison/document_outline.h"

namespace seqsplit {

inline constexpr size_t kMaxFindingCount = 5'000;

enum class FindingType : uint8_t {
  kMissingSection,
  kMissingAttachment,
  kUnusedTerm,
  kDuplicateTerm
};

struct DocumentFinding {
  FindingType type = FindingType::kMissingSection;
  std::string subject;  // A section's label or a term.
  std::string message;
  TextLocation location;
  std::string quote;  // The sentence with the reference or the definition.
};

// Checks the cross-references and defined terms of a converter's English `text`, with its tracked
// changes accepted. Returns the findings in text order. Fails with kLimitExceeded for more than
// kMaxFindingCount.
Result<std::vector<DocumentFinding>> CheckDocument(std::string_view text);

// Returns {"findings", "warnings"}.
nlohmann::json FormatFindingsJson(std::span<const DocumentFinding> findings,
                                  const std::vector<std::string>& conversion_warnings);

}  // namespace seqsplit
