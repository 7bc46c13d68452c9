#include "selection/tracked_changes.h"

#include <algorithm>

#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

// A change is on one line. If its own brackets are unbalanced, it ends at the next closing one.
TextPattern CompileChangePattern(const std::string& label) {
  return TextPattern(
      R"(\[)" + label +
      R"(: (?|((?:[^][\n]++|\[(?!deleted: |inserted: )[^][\n]*+\])*+)|([^]\n]*+))\])");
}

}  // namespace

std::vector<std::string_view> ListDeletions(std::string_view text) {
  static const TextPattern kDeletion = CompileChangePattern("deleted");
  std::vector<std::string_view> deletions;
  for (const TextPattern::Match& match : kDeletion.FindAllMatches(text))
    deletions.push_back(match[0]);
  return deletions;
}

std::string AcceptChanges(std::string_view text) {
  static const TextPattern kInsertion = CompileChangePattern("inserted");
  std::string result(text);
  const auto blank_range = [&](const char* begin, const char* end) {
    std::fill_n(result.begin() + (begin - text.begin()), end - begin, ' ');
  };
  for (const std::string_view deletion : ListDeletions(text))
    blank_range(deletion.begin(), deletion.end());
  for (const TextPattern::Match& insertion : kInsertion.FindAllMatches(text)) {
    if (insertion[1].empty()) continue;
    blank_range(insertion[0].begin(), insertion[1].begin());
    blank_range(insertion[1].end(), insertion[0].end());
  }
  return result;
}

std::string ExtractComments(std::string& text) {
  static const TextPattern kComment = CompileChangePattern(R"(comment(?: by [^]:\n]{1,200}+)?)");
  std::string comments;
  for (const TextPattern::Match& comment : kComment.FindAllMatches(text)) {
    const size_t offset = comment[0].data() - text.data();
    comments.resize(offset, ' ');
    comments += comment[0];
    std::fill_n(&text[offset], comment[0].size(), ' ');
  }
  return comments;
}

}  // namespace seqsplit
