#include "comparison/document_outline.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <span>
#include <utility>

#include "documents/document.h"
#include "documents/notation_escape.h"
#include "selection/known_pages.h"
#include "selection/section_index.h"
#include "selection/text_pattern.h"
#include "selection/tracked_changes.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

constexpr size_t kEscapedBracketByteCount = std::string_view("［").size();

// `heading.text` is a sentence or a line, which can hold several headings.
SectionStart LocateHeading(std::string_view text, const SectionReference& heading) {
  static const TextPattern kNumber(
      R"((?<![\w.])(?:(?:[A-Za-z]{5,10}|Sec\.)(?:\s|\xC2\xA0)+(?:"|“)?)?(\d+(?:\.\d+)*[A-Z]?|[IVX]+\b|[A-Z]\b))");
  for (size_t offset = 0; const auto match = kNumber.FindFirstMatch(heading.text, offset);) {
    const char* begin = (*match)[0].begin();
    if (ParseHeading({begin, text.end()}) == heading.label)
      return {heading.label, begin, (*match)[1]};
    offset = begin - heading.text.begin() + 1;
  }
  const auto match = kNumber.FindFirstMatch(heading.text);
  return {heading.label, heading.text.begin(), match ? (*match)[1] : heading.text};
}

// A comment follows a space. Release 0.3.0 also put one beside each tracked change, as in "(60)"
// and before a comma. Removes such spaces from the end of `prefix`, which precedes `suffix`.
void RemoveNotationSpaces(std::string& prefix, std::string_view suffix) {
  static const TextPattern kAttachedSuffix(R"(^(?:[]),;:]|］|\.(?!\d)|(?:'|’)s\b))");
  static const TextPattern kPossessiveLetter(R"(^s\b)");
  constexpr size_t kMaxSuffixByteCount = 8;
  suffix = suffix.substr(0, kMaxSuffixByteCount);
  suffix.remove_suffix(MeasurePartialCharacter(suffix));
  const std::string_view trimmed(prefix.data(), prefix.find_last_not_of(' ') + 1);
  const bool follows_apostrophe = trimmed.ends_with('\'') || trimmed.ends_with("’");
  if (trimmed.ends_with('(') || trimmed.ends_with('[') || kAttachedSuffix.OccursIn(suffix) ||
      (follows_apostrophe && kPossessiveLetter.OccursIn(suffix)))
    prefix.resize(trimmed.size());
}

// Replaces the line end of "in Section\n4.2" with a space, so that the number is no heading.
std::string JoinWrappedReferences(std::string text) {
  static const TextPattern kWrappedReference(
      R"((?:(?:\b(?i:in|under|to|of|with|by|on|from|and|or|see|per|notwithstanding)|,) |\())"
      R"((?i:(?:sub-?)?(?:section|clause|paragraph)|article|exhibit|schedule|annex|appendix)"
      R"(|attachment|(?:§)++)s? ?([^\S\n]*+\n\s*+)(?=\d|(?:[IVX]++|[A-Z])\b))");
  for (const TextPattern::Match& match : kWrappedReference.FindAllMatches(text)) {
    const std::span gap(&text[match[1].data() - text.data()], match[1].size());
    // A blank line ends a paragraph, unless a page ends there.
    if (match[1].contains(kPageBreak) || std::ranges::count(gap, '\n') == 1)
      std::ranges::replace_if(gap, [](char byte) { return byte != kPageBreak; }, ' ');
  }
  return text;
}

}  // namespace

std::string ExtractCurrentText(std::string_view text) {
  std::string padded_text = AcceptChanges(text);
  ExtractComments(padded_text);
  std::string current_text;
  const std::vector<std::string_view> insertions = ListInsertions(text);
  const auto is_inserted = [&](const char* position) {
    const auto insertion = std::ranges::upper_bound(insertions, position, {}, std::ranges::end);
    return insertion != insertions.end() && insertion->begin() <= position;
  };
  bool is_in_notation = false;
  bool follows_notation = false;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const char byte = text[offset];
    const bool is_removed = padded_text[offset] != byte || (is_in_notation && byte == ' ');
    is_in_notation = is_removed && byte != ']' && !text.substr(0, offset + 1).ends_with("］");
    if (is_removed && byte != kPageBreak) {
      follows_notation = true;
      continue;
    }
    const std::string_view suffix = text.substr(offset);
    if (byte != ' ' && std::exchange(follows_notation, false))
      RemoveNotationSpaces(current_text, suffix);
    if ((suffix.starts_with("［") || suffix.starts_with("］")) && is_inserted(suffix.begin())) {
      current_text += suffix.starts_with("［") ? '[' : ']';
      offset += kEscapedBracketByteCount - 1;
    } else {
      current_text += byte;
    }
  }
  return JoinWrappedReferences(UnescapeNotation(current_text));
}

std::string FormatLocation(const TextLocation& location) {
  const std::string page = location.page > 0 ? fmt::format("page {}", location.page) : "";
  if (location.section.empty()) return page.empty() ? "page unknown" : page;
  return fmt::format("{}{}{}{}", location.section[0] <= '9' ? "section " : "", location.section,
                     page.empty() ? "" : ", ", page);
}

nlohmann::json FormatPageJson(const TextLocation& location) {
  return location.page > 0 ? nlohmann::json(location.page) : nlohmann::json();
}

DocumentOutline::DocumentOutline(std::string_view text)
    : has_pages_(HasKnownPages(text, kOrdinaryPage)) {
  for (const SectionReference& heading : ListSectionHeadings(text))
    sections_.push_back(LocateHeading(text, heading));
  std::ranges::stable_sort(sections_, {}, &SectionStart::begin);
  sections_.erase(std::ranges::unique(sections_, {}, &SectionStart::begin).begin(),
                  sections_.end());
  for (SectionStart& section : sections_) {
    section.is_list_item = (section.label.size() == 1 && section.label[0] >= 'A') ||
                           std::string_view(section.number.end(), text.end()).starts_with(')');
    if (!section.is_list_item) located_sections_.push_back(section);
  }
  for (const char& byte : text) {
    if (byte == kPageBreak) page_breaks_.push_back(&byte);
  }
}

TextLocation DocumentOutline::GetLocation(const char* position) const {
  const auto next = std::ranges::upper_bound(located_sections_, position, {}, &SectionStart::begin);
  const auto break_count = std::ranges::lower_bound(page_breaks_, position) - page_breaks_.begin();
  return {next == located_sections_.begin() ? "" : std::prev(next)->label,
          has_pages_ ? static_cast<int>(break_count) + 1 : 0};
}

}  // namespace seqsplit
