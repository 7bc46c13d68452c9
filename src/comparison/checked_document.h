#pragma once

// What the individual checks share.

#include <string>
#include <vector>

#include "comparison/document_checks.h"
#include "selection/sentence_splitter.h"

namespace seqsplit {

struct CheckedDocument {
  std::string_view text;
  DocumentOutline outline{text};
  std::vector<Sentence> sentences = SplitIntoSentences(text);
};

struct UnlocatedFinding {
  FindingType type = FindingType::kMissingSection;
  std::string subject;
  std::string message;
  const char* position = nullptr;  // In CheckedDocument::text.
};

// Each is defined in the file with its name.
std::vector<UnlocatedFinding> CheckReferences(const CheckedDocument& document);
std::vector<UnlocatedFinding> CheckTerms(const CheckedDocument& document);

}  // namespace seqsplit
