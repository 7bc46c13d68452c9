#include "selection/routing/text_end_scan.h"

#include <algorithm>

#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

// These bound the time of a scan.
constexpr size_t kMaxScanLineCount = 48;
constexpr size_t kBatchLineCount = 4;
constexpr size_t kMaxIntroductionCount = 8;
constexpr size_t kMaxIntroductionByteCount = 200;

// A user's text can quote the document, so one line of the document does not end a scan.
constexpr size_t kMinDocumentRunLineCount = 4;
constexpr size_t kMinDocumentRunByteCount = 200;
constexpr size_t kSufficientDocumentRunLineCount = 8;

constexpr size_t kUnclassifiedByteCount = 600;

size_t MeasureExtent(std::string_view text, std::string_view part, TextEnd text_end) {
  return text_end == TextEnd::kBack ? text.end() - part.begin() : part.end() - text.begin();
}

// Returns the lines that a scan can reach, outermost first.
std::vector<std::string_view> ListOuterLines(std::string_view text, TextEnd text_end) {
  const size_t byte_count = std::min(text.size(), kMaxScanByteCount);
  std::vector<std::string_view> lines = SplitIntoProbeLines(
      text.substr(text_end == TextEnd::kBack ? text.size() - byte_count : 0, byte_count));
  if (text_end == TextEnd::kBack) std::ranges::reverse(lines);
  return lines;
}

bool AreInOneParagraph(std::string_view line, std::string_view adjacent_line) {
  const std::string_view separator(std::min(line.end(), adjacent_line.end()),
                                   std::max(line.begin(), adjacent_line.begin()));
  return std::ranges::count(separator, '\n') < 2;
}

// Appends the roles of the first `lines` to `roles`. Returns whether they end inside the document.
bool ClassifyUntilDocument(std::span<const std::string_view> lines,
                           const LineClassifier& classify_lines, std::vector<LineRole>& roles) {
  lines = lines.first(std::min(lines.size(), kMaxScanLineCount));
  size_t run_line_count = 0;
  size_t run_byte_count = 0;
  while (roles.size() < lines.size()) {
    const auto rest = lines.subspan(roles.size());
    for (const LineRole role : classify_lines(rest.first(std::min(rest.size(), kBatchLineCount)))) {
      const bool is_document = role == LineRole::kDocument;
      run_line_count = is_document ? run_line_count + 1 : 0;
      run_byte_count = is_document ? run_byte_count + lines[roles.size()].size() : 0;
      roles.push_back(role);
    }
    if (run_line_count >= (run_byte_count >= kMinDocumentRunByteCount
                               ? kMinDocumentRunLineCount
                               : kSufficientDocumentRunLineCount)) {
      return true;
    }
  }
  return false;
}

// Extends `roles` to the innermost line such as "Their lawyer proposes:" or "Here is the contract."
// The pattern only limits the classifier's work.
void ClassifyIntroductions(std::span<const std::string_view> lines,
                           const LineClassifier& classify_lines, std::vector<LineRole>& roles) {
  static const TextPattern kIntroduction(
      R"((?i)^(?!\W*\d|\(\w+\)|\W*q(?:uestion)?:)(?:.*[:?]\W*$)"
      R"(|.*\b(?:i|we|my|our|here|they)\b|\W*(?:their|this is|below|above)\b))");
  std::vector<size_t> indices;
  std::vector<std::string_view> candidates;
  for (size_t index = roles.size(); index < lines.size() && indices.size() < kMaxIntroductionCount;
       ++index) {
    if (lines[index].size() > kMaxIntroductionByteCount || !kIntroduction.OccursIn(lines[index]))
      continue;
    indices.push_back(index);
    candidates.push_back(lines[index]);
  }
  if (candidates.empty()) return;
  const std::vector<LineRole> candidate_roles = classify_lines(candidates);
  for (size_t index = 0; index < indices.size(); ++index) {
    const LineRole role = candidate_roles[index];
    if (role != LineRole::kUserStatement && role != LineRole::kRequest) continue;
    roles.resize(indices[index], LineRole::kDocument);
    roles.push_back(role);
  }
}

}  // namespace

std::vector<std::string_view> SplitIntoProbeLines(std::string_view text) {
  static const TextPattern kLine(R"(\S.*?(?:[a-z]{3}[.!](?=\s)|\?(?=\s)|(?=\r?\n|\z)))");
  std::vector<std::string_view> lines;
  for (const TextPattern::Match& line : kLine.FindAllMatches(text)) lines.push_back(line[0]);
  return lines;
}

TextEndScan ScanTextEnd(std::string_view text, TextEnd text_end,
                        const LineClassifier& classify_lines) {
  const std::vector<std::string_view> lines = ListOuterLines(text, text_end);
  TextEndScan scan;
  std::vector<LineRole> roles;
  if (classify_lines) {
    scan.is_complete = ClassifyUntilDocument(lines, classify_lines, roles);
    ClassifyIntroductions(lines, classify_lines, roles);
  } else {
    for (const std::string_view line : lines) {
      if (MeasureExtent(text, line, text_end) > kUnclassifiedByteCount) break;
      roles.push_back(line.ends_with('?') ? LineRole::kRequest : LineRole::kUncertain);
    }
  }

  bool is_in_document = false;
  bool is_in_request = false;
  for (size_t index = 0; index < roles.size(); ++index) {
    const size_t extent = MeasureExtent(text, lines[index], text_end);
    const size_t offset = text_end == TextEnd::kBack ? text.size() - extent : 0;
    // Only a document has page breaks.
    is_in_document |=
        roles[index] == LineRole::kDocument || text.substr(offset, extent).contains('\f');
    is_in_request =
        roles[index] == LineRole::kRequest ||
        (is_in_request && classify_lines && AreInOneParagraph(lines[index], lines[index - 1]));
    if (roles[index] != LineRole::kDocument) scan.uncertain_byte_count = extent;
    if (is_in_request && !is_in_document) {
      scan.request_byte_count = extent;
    } else if (roles[index] == LineRole::kRequest) {
      scan.inner_requests.push_back(lines[index]);
    }
  }
  return scan;
}

std::string_view GetOutermostBlock(std::string_view text, TextEnd text_end) {
  const std::vector<std::string_view> lines = ListOuterLines(text, text_end);
  if (lines.empty()) return {};
  const auto last_line = std::ranges::adjacent_find(lines, std::not_fn(AreInOneParagraph));
  if (last_line == lines.end() ||
      MeasureExtent(text, *last_line, text_end) > kUnclassifiedByteCount) {
    return lines.front();
  }
  return {std::min(lines.front().begin(), last_line->begin()),
          std::max(lines.front().end(), last_line->end())};
}

}  // namespace seqsplit
