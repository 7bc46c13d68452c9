#include "selection/tracked_changes.h"

#include <algorithm>

#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

// A change is on one line. If its own brackets are unbalanced, it ends at the next closing one.
// `nested_guard` precedes the text of an inner pair. (*SKIP) omits the rest of a line that has no
// closing bracket, so the time is linear.
std::string BuildNotationPattern(const std::string& label, const std::string& nested_guard) {
  return R"(\[)" + label + R"(: (?|((?:[^][\n]++|\[)" + nested_guard +
         R"([^][\n]*+\])*+)\]|([^]\n]*+)(*SKIP)\]))";
}

TextPattern CompileChangePattern(const std::string& label) {
  return TextPattern(BuildNotationPattern(label, "(?!deleted: |inserted: )"));
}

const TextPattern& GetDeletionPattern() {
  static const TextPattern kDeletion = CompileChangePattern("deleted");
  return kDeletion;
}

const TextPattern& GetInsertionPattern() {
  static const TextPattern kInsertion = CompileChangePattern("inserted");
  return kInsertion;
}

std::vector<std::string_view> ListMatches(const TextPattern& pattern, std::string_view text) {
  std::vector<std::string_view> matches;
  for (const TextPattern::Match& match : pattern.FindAllMatches(text)) matches.push_back(match[0]);
  return matches;
}

// Blanks each match of `removed_pattern`, and the brackets and label of each of `kept_pattern`.
std::string ResolveChanges(std::string_view text, const TextPattern& kept_pattern,
                           const TextPattern& removed_pattern) {
  std::string result(text);
  const auto blank_range = [&](const char* begin, const char* end) {
    std::fill_n(result.begin() + (begin - text.begin()), end - begin, ' ');
  };
  for (const TextPattern::Match& change : removed_pattern.FindAllMatches(text))
    blank_range(change[0].begin(), change[0].end());
  for (const TextPattern::Match& change : kept_pattern.FindAllMatches(text)) {
    if (change[1].empty()) continue;
    blank_range(change[0].begin(), change[1].begin());
    blank_range(change[1].end(), change[0].end());
  }
  return result;
}

}  // namespace

std::vector<std::string_view> ListDeletions(std::string_view text) {
  return ListMatches(GetDeletionPattern(), text);
}

std::vector<std::string_view> ListInsertions(std::string_view text) {
  return ListMatches(GetInsertionPattern(), text);
}

std::vector<std::string_view> ListComments(std::string_view text) {
  // Release 0.3.0 wrote a name's brackets unescaped. Inside a change, it wrote those of a comment
  // as fullwidth ones if the comment had a bracket.
  static const TextPattern kComment(
      BuildNotationPattern(R"(comment(?: by (?:[^][:\n]++|:(?! )|\[[^][\n]*+\])++)?)", "") +
      R"(|［comment(?:: | by )(?:(?:(?!［comment|］)[^\n])*+］)++)");
  return ListMatches(kComment, text);
}

std::vector<std::string_view> ListDeletionsAndComments(std::string_view text) {
  std::vector<std::string_view> ranges, outer_ranges;
  std::ranges::merge(ListDeletions(text), ListComments(text), std::back_inserter(ranges), {},
                     std::ranges::begin, std::ranges::begin);
  for (const std::string_view range : ranges) {
    if (outer_ranges.empty() || outer_ranges.back().end() <= range.begin())
      outer_ranges.push_back(range);
  }
  return outer_ranges;
}

bool HasChangesOrComments(std::string_view text) {
  return GetDeletionPattern().OccursIn(text) || GetInsertionPattern().OccursIn(text) ||
         !ListComments(text).empty();
}

std::string AcceptChanges(std::string_view text) {
  return ResolveChanges(text, GetInsertionPattern(), GetDeletionPattern());
}

std::string RejectChanges(std::string_view text) {
  static const TextPattern kNumber(R"(^ ?\d)");
  std::string result = ResolveChanges(text, GetDeletionPattern(), GetInsertionPattern());
  // A number directly after a deletion can be its unmarked replacement, so it stays separate.
  for (const std::string_view deletion : ListDeletions(text)) {
    if (kNumber.OccursIn({deletion.end(), text.end()}))
      result[deletion.end() - text.begin() - 1] = ']';
  }
  return result;
}

CompactText RemovePadding(std::string_view padded_text, std::string_view original_text) {
  static constexpr std::string_view kSeparators[] = {"\u00A0", "\u2009", "\u202F", "'", "’"};
  CompactText result;
  for (size_t begin = 0, end = 0; begin < padded_text.size(); begin = end) {
    end = std::clamp(padded_text.find_first_not_of(' ', begin), begin + 1, padded_text.size());
    const std::string_view range = padded_text.substr(begin, end - begin);
    const std::string_view original_range = original_text.substr(begin, range.size());
    if (range == original_range) {
      result.text += range;
      continue;
    }
    const auto is_adjacent = [&](std::string_view separator) {
      return result.text.ends_with(separator) || padded_text.substr(end).starts_with(separator);
    };
    const bool has_space = original_range.starts_with(' ') || original_range.contains("] ") ||
                           original_range.contains("］ ") || original_range.contains('\f') ||
                           original_range.ends_with("  ");
    if (has_space && std::ranges::none_of(kSeparators, is_adjacent)) result.text += ' ';
    result.source_offsets[result.text.size()] = end;
  }
  return result;
}

size_t CompactText::GetSourceOffset(size_t offset) const {
  const auto& [begin, source_begin] = *std::prev(source_offsets.upper_bound(offset));
  return source_begin + offset - begin;
}

std::string_view CompactText::GetSourceView(std::string_view part, std::string_view source) const {
  const size_t offset = part.data() - text.data();
  const size_t begin = GetSourceOffset(offset);
  return source.substr(begin, GetSourceOffset(offset + part.size() - 1) + 1 - begin);
}

std::string ExtractComments(std::string& text) {
  std::string comments;
  for (const std::string_view comment : ListComments(text)) {
    const size_t offset = comment.data() - text.data();
    comments.resize(offset, ' ');
    comments += comment;
    std::fill_n(&text[offset], comment.size(), ' ');
  }
  return comments;
}

}  // namespace seqsplit
