#include "selection/section_labels.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <charconv>
#include <ranges>

#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

// "SEC." can end a sentence about the commission, and "sec." one about seconds.
constexpr char kSectionWord[] =
    R"((?:(?i:(?:sub-?)?(?:sections?|clauses?|paragraphs?)|articles?|§)|\bSecs?\.))";
constexpr char kAttachmentWord[] = "(?i:exhibit|schedule|annex|appendix|attachment)";

// `attachment_word` is empty for a section.
std::string FormatLabel(std::string_view attachment_word, std::string_view number) {
  if (number.ends_with('.')) number.remove_suffix(1);
  if (number.ends_with(".0")) number.remove_suffix(2);
  std::string label = boost::algorithm::to_lower_copy(std::string(attachment_word));
  if (!label.empty()) label += ' ';
  const bool is_roman = number.find_first_not_of("IVX") == std::string_view::npos;
  return label + (is_roman ? std::to_string(ParseRomanNumeral(number)) : std::string(number));
}

// The first group of `pattern` is a section's number.
std::vector<SectionReference> ListMatchedNumbers(const TextPattern& pattern,
                                                 std::string_view text) {
  std::vector<SectionReference> references;
  for (const TextPattern::Match& match : pattern.FindAllMatches(text)) {
    references.push_back({FormatLabel("", match[1]), match[1]});
  }
  return references;
}

}  // namespace

std::vector<int> ParseLabelComponents(std::string_view label) {
  std::vector<int> components;
  for (const auto component : std::views::split(label, '.')) {
    std::from_chars(component.begin(), component.end(), components.emplace_back());
  }
  return components;
}

int ParseRomanNumeral(std::string_view numeral) {
  int total = 0;
  int previous_value = 0;
  for (const char letter : numeral) {
    const int value = letter == 'I' ? 1 : letter == 'V' ? 5 : 10;
    total += value > previous_value ? value - 2 * previous_value : value;
    previous_value = value;
  }
  return total;
}

std::optional<std::string> ParseHeading(std::string_view text) {
  static const TextPattern kHeading(
      std::string(
          R"(^(?|()(?:(?:Section|SECTION|Sec\.|Clause|CLAUSE)\s+)?)"
          R"((\d{1,2}(?:\.\d{1,2}){1,3}(?:[A-Z]\b)?\.?|\d{1,2}\.|\d{1,2}(?=[ \t]+[A-Z]{3})))"
          R"((?!\s+(?:USD|EUR|GBP|CAD|AUD|CHF|DAYS?|WEEKS?|MONTHS?|YEARS?|[A-Z]{3,9},? (?:19|20)\d\d)\b))"
          R"((?:\s|\xC2\xA0)*(?=(?:["(]|“)?[A-Z]|\([a-z]\)))"
          R"(|()(?:ARTICLE|Article)\s+([IVX]+|\d{1,2})\b|()") +
      kAttachmentWord + R"()\s+(?:"|“)?([A-Z]|[IVX]+|\d{1,2}(?:\.\d+)?)\b(?!(?:"|”)?,? +[a-z])))");
  // A sentence can start with a reference, as in "Article 3 shall survive".
  static const TextPattern kReference(
      R"re(^(?:Article|Section|Sec\.|Clause|Exhibit|Schedule|Annex|Appendix|Attachment) (?:"|“)?[\w.]++(?:-\d++)?(?:"|”)?)re"
      R"((?:\(\w{1,4}\))*+(?: \([A-Z][^()\n]{1,80}+\))?+,? [a-z]{2})");
  const auto match = kHeading.FindFirstMatch(text);
  if (!match || kReference.OccursIn(text)) return std::nullopt;
  return FormatLabel((*match)[1], (*match)[2]);
}

bool ContinuesCitation(std::string_view word) {
  static const TextPattern kWord(
      std::string("(?:") + kSectionWord + '|' + kAttachmentWord +
      R"(|(?i:\b(?:and|or|in|of|to|on|as|under|through|this|with|the))|,)$)");
  return kWord.OccursIn(word);
}

std::set<std::string> ListCitedLabels(std::string_view text) {
  static const TextPattern kCitation(std::string("(?:") + kSectionWord + "|(" + kAttachmentWord +
                                     R"()s?)\s*"?(\d{1,2}(?:\.\d{1,2})*|[IVX]+\b|[A-Z]\b))");
  std::set<std::string> labels;
  for (const TextPattern::Match& match : kCitation.FindAllMatches(text)) {
    labels.insert(FormatLabel(match[1], match[2]));
  }
  return labels;
}

std::vector<SectionReference> ListSectionReferences(std::string_view text) {
  static const std::string kNumber = R"((\d+(?:\.\d+)*|(?!I [a-z])(?:[IVX]+|[A-Z])\b))";
  static const std::string kQuotedLetter =
      R"re((?:(?:"|“|'|‘)(?=\w{1,4}(?:-\d++)?[.,]?(?:"|”|'|’)))?)re";
  static const TextPattern kFirst(
      std::string("(?<![A-Za-z])(?:(?:§)?(") + kSectionWord + ")|(" + kAttachmentWord +
      R"()(s)?)(?:(?<=§)|(?<=\.)(?=(?: |\xC2\xA0)?\d)|\b)(?:[ \f]|\xC2\xA0)*)" + kQuotedLetter +
      kNumber);
  // A number can have list items and a title, as in "Sections 3(a) and (b) (Fees) and 19".
  static const TextPattern kNext(
      R"re(^(?:"|”|'|’)?(?:(?:,? (?:and|or) |, | )?\(\w{1,4}\))*+(?: \([A-Z][^()]{1,80}+\))?+)re"
      R"((?:,?\s++((?i:and/or|and|or|through)|to|&)\s++|,\s))" +
      kQuotedLetter + kNumber);
  static const TextPattern kReferenceEnd(
      R"(^(?:[.,;:)](?!\d)|\(\w{1,4}\)|\s*+\z|\s++(?:\([A-Z]|of this\b)"
      R"(|(?:here(?:of|in|to)|above|below|shall|will|applies|apply|and|or)\b)))");
  std::vector<SectionReference> references;
  for (const auto& [whole, section_word, attachment_word, plural, number] :
       kFirst.FindAllMatches(text)) {
    references.push_back({FormatLabel(attachment_word, number), whole});
    const bool is_plural = section_word.ends_with('s') || section_word.ends_with('S') ||
                           section_word == "Secs." || !plural.empty() || whole.starts_with("§§");
    while (const auto next = kNext.FindFirstMatch({references.back().text.end(), text.end()})) {
      const std::string_view conjunction = (*next)[1];
      const std::string_view next_number = (*next)[2];
      // A quantity or an initial can follow a singular, as in "under Section 4.1, 30 days".
      const bool has_same_form =
          (next_number[0] <= '9') == (number[0] <= '9') &&
          std::ranges::count(next_number, '.') == std::ranges::count(number, '.');
      if (!is_plural && (!has_same_form || (conjunction.empty() && !number.contains('.')) ||
                         !kReferenceEnd.OccursIn({next_number.end(), text.end()})))
        break;
      references.push_back({FormatLabel(attachment_word, next_number), next_number});
      if (!conjunction.empty()) break;
    }
  }
  return references;
}

std::set<std::string> ListNamedLabels(std::string_view request) {
  static const TextPattern kInformalReference(
      std::string(R"((?|()(?<![\w$.,])(\d{1,2}(?:\.\d{1,2})++)(?![\w%]))"
                  R"(|()\b(?i:sec|art|cl|para)\.? ?(\d{1,2}(?:\.\d{1,2})*+)\b|\b()") +
      kAttachmentWord + R"() ([a-z])\b))");
  std::set<std::string> labels;
  for (const auto& reference : ListSectionReferences(request)) labels.insert(reference.label);
  for (const TextPattern::Match& match : kInformalReference.FindAllMatches(request)) {
    labels.insert(FormatLabel(match[1], boost::algorithm::to_upper_copy(std::string(match[2]))));
  }
  return labels;
}

std::vector<SectionReference> ListLineNumbers(std::string_view text) {
  static const TextPattern kLineNumber(
      R"((?m)^[ \t\f|(]*(\d+(?:\.\d+)++|\d+(?=[.)]|[ \t|]+[A-Z])|(?:[IVX]+|[A-Z])(?=[.)])))");
  return ListMatchedNumbers(kLineNumber, text);
}

std::vector<SectionReference> ListBareSectionNumbers(std::string_view text) {
  static const TextPattern kNextNumber(R"(\G(?:\(\w+\)|and|[-*,;& ])*+(\d+(?:\.\d+)*))");
  return ListMatchedNumbers(kNextNumber, text);
}

bool IsAttachmentLabel(std::string_view label) { return label.contains(' '); }

std::vector<std::string> ListLabelAndParents(const std::string& label) {
  constexpr size_t kMaxLabelByteCount = 40;  // It bounds the memory for the parents.
  std::vector<std::string> labels;
  for (size_t size = label.size(); size <= kMaxLabelByteCount; size = labels.back().rfind('.'))
    labels.push_back(label.substr(0, size));
  return labels;
}

bool HasSibling(const std::string& label, const std::set<std::string>& labels) {
  const std::string parent = label.substr(0, label.rfind('.') + 1);
  int index = 0;
  std::from_chars(label.data() + parent.size(), label.data() + label.size(), index);
  return index > 0 && std::ranges::any_of(std::array{index - 1, index + 1}, [&](int sibling) {
           return labels.contains(parent + std::to_string(sibling));
         });
}

bool IsNextSubsection(std::string_view label, std::string_view next_label) {
  const std::vector<int> next_components = ParseLabelComponents(next_label);
  std::vector<int> components = ParseLabelComponents(label);
  components.resize(next_components.size());
  const auto [component, next_component] = std::ranges::mismatch(components, next_components);
  return components.size() > 1 && component != components.end() &&
         *next_component - 1 == *component &&
         std::all_of(next_component + 1, next_components.end(),
                     [](int value) { return value == 1; });
}

bool ContinuesSection(const std::string& label, const std::string& next_label) {
  if (IsAttachmentLabel(next_label)) return next_label == label;
  return IsAttachmentLabel(label) || next_label.starts_with(label + '.');
}

}  // namespace seqsplit
