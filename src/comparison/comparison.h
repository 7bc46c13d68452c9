#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "comparison/alignment.h"

namespace seqsplit {

inline constexpr size_t kMaxChangeCount = 20'000;

enum class ChangeType : uint8_t {
  kInserted,
  kDeleted,
  kReplaced,
  kMoved,  // Each edit inside the moved text follows as a change of its own.
  kRenumbered,
  kReferenceRenumbered,  // A reference follows its section's renumbering.
};

// One contiguous edit.
struct DocumentChange {
  ChangeType type = ChangeType::kReplaced;
  std::string old_text;
  std::string new_text;
  TextLocation old_location;
  TextLocation new_location;
  // The rest of the new version's sentence, with the spaces that separate it from the change.
  std::string text_before;
  std::string text_after;
  // The same of the old version, whose sentence differs if it has further changes.
  std::string old_text_before;
  std::string old_text_after;
};

struct ComparisonReport {
  std::vector<DocumentChange> changes;  // In the order of the new version.
  std::vector<std::string> warnings;

  // What a conversion left out was not compared.
  void AddConversionWarnings(std::span<const std::string> old_warnings,
                             std::span<const std::string> new_warnings);
};

// The alignment of two converted texts. The result depends only on them, and the time is bounded by
// their size.
class Comparison {
 public:
  Comparison(std::string_view old_text, std::string_view new_text);

  // Both fail with kLimitExceeded for more than kMaxChangeCount changes.
  Result<ComparisonReport> BuildReport() const;
  // Returns a DOCX that has the new text if its tracked changes are accepted, and otherwise the
  // old.
  Result<std::string> FormatTrackedChanges() const;

 private:
  Status CheckChangeCount() const;

  WordKeys keys_;
  ComparedDocument old_document_;
  ComparedDocument new_document_;
  Alignment alignment_;
  std::vector<std::string> warnings_;
};

std::string_view GetChangeTypeName(ChangeType type);

// Returns {"changes", "warnings"}.
nlohmann::json FormatComparisonJson(const ComparisonReport& report);

}  // namespace seqsplit
