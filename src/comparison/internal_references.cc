#include "comparison/internal_references.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <set>
#include <string>

#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

constexpr size_t kContextByteCount = 240;

constexpr char kSpace[] = R"((?:\s|\xC2\xA0))";
constexpr char kConjunction[] = "(?i:and/or|and|or|to|through|&)";
constexpr char kListItem[] = R"(\((?:\d{1,3}|[a-z]{1,2}|[ivxl]{3,6}|[A-Z])\))";
constexpr char kStatute[] =
    R"(\b(?:Act|Code|Regulations?|Directive|Ordinance|Convention|Treaty|Statutes?|GDPR)\b)";
constexpr char kInSentence[] = R"((?:[^.;\n]|\.\d|\n(?!\n)))";
// These start no name. "of", "in", "to" and "under" can introduce one.
constexpr char kFunctionWord[] =
    "(?i:shall|will|may|must|can|do|does|is|are|was|were|has|have|apply|survive|remain|continue|"
    "and|or|nor|but|if|unless|until|when|where|which|that|as|at|by|for|from|on|with|within|without|"
    "only|then|also|an?|any|all|each|either|neither|no(?!\\.)|not|such|this|it|except|upon|before|"
    "after|prior|due|see|per|notwithstanding)";

// Returns the letters and digits of `text` in lower case.
std::string NormalizeTitle(std::string_view text) {
  std::string title;
  for (const unsigned char byte : text) {
    if (std::isalnum(byte) != 0) title += static_cast<char>(std::tolower(byte));
  }
  return title;
}

class ReferenceClassifier {
 public:
  ReferenceClassifier(std::string_view text, const DocumentOutline& outline) : text_(text) {
    constexpr size_t kMaxTitleByteCount = 100;
    for (const SectionStart& section : outline.GetSections())
      headings_.insert(
          NormalizeTitle(GetTextAfter(section.number.end()).substr(0, kMaxTitleByteCount)));
  }

  // Returns the text after `reference` without its list items and its heading's title.
  std::string_view SkipDetails(std::string_view reference) const {
    static const TextPattern kItems(
        fmt::format(R"re(^(?:-\d++)?(?:"|”)?(?:(?:,?{0}{1}{0}|,{0}|{0}|-)?{2})*+)re", kSpace,
                    kConjunction, kListItem));
    static const TextPattern kParentheses(fmt::format(R"(^{}?[(\[]([^()\[\]]++)[)\]])", kSpace));
    std::string_view rest = GetTextAfter(reference.end());
    rest.remove_prefix(kItems.FindFirstMatch(rest).value_or(TextPattern::Match())[0].size());
    if (const auto match = kParentheses.FindFirstMatch(rest)) {
      const std::string title = NormalizeTitle((*match)[1]);
      const auto heading = headings_.lower_bound(title);
      if (!title.empty() && heading != headings_.end() && heading->starts_with(title))
        rest.remove_prefix((*match)[0].size());
    }
    return rest;
  }

  // `list` has one or more references, and `after` is the result of SkipDetails for the last.
  bool IsInternal(std::string_view list, std::string_view after) const {
    static const TextPattern kSelfAfter(fmt::format(
        R"((?i)^,?{0}++(?:(?:of|to|in){0}++(?:this|these|the{0}Agreement(?!,?{0}(?:dated|of)\b)))"
        R"(|(?:attached{0})?here(?:of|in|to|under)|above|below)\b)",
        kSpace));
    static const TextPattern kSelfBefore(fmt::format(R"((?i)\b(?:this|these){}++\z)", kSpace));
    // The end of a clause, a function word, a verb, or a party's name before its verb.
    static const TextPattern kNoNameAfter(fmt::format(
        R"(^(?:[.;:)\]]| ?\||\s*+\z| *+\r?\n\s*\n|,{0}++(?i:the|in no)\b)"
        R"(|,{0}++(?:[A-Za-z.-]*[a-z] )(?:[a-z]++ )?(?:shall|will|may|must|has|hereby|agrees)\b)"
        R"(|,?{0}++(?:(?:{1}|[a-z]{{3,}}(?:s|ed|ly|ing))\b|(?:the|to|in|under){0}++(?!the{0}[A-Z])[a-z])))",
        kSpace, kFunctionWord));
    // The start of a paragraph, or a word that is no name and no abbreviation, as "Stat." is.
    static const TextPattern kNoNameBefore(fmt::format(
        R"((?:\A|\n\s*\n|\||{2}|(?<![\w'])(?:[a-z]++[.,;:]?|{1},?|(?i:of|in|to|under|the)))"
        R"(|[A-Za-z][a-z]{{4}}[.;]|(?<![\w.])\d{{1,2}}[.\d]*\.|[.;:] *+\r?\n)(?:{0}|[(\[])*+\z)",
        kSpace, kFunctionWord, kListItem));
    static const TextPattern kStatuteBefore(fmt::format(R"({}{}*+\z)", kStatute, kInSentence));
    // As in "Section 2, as amended, of the Loan Agreement".
    static const TextPattern kSourceAfter(fmt::format(
        R"(^{0}*?(?:{1}|\bof\s(?:the|that)\s(?!Agreement)(?:[A-Z]\w*+\s){{0,4}}(?:Agreement|Contract|Lease)\b))",
        kInSentence, kStatute));
    const size_t offset = list.begin() - text_.begin();
    const std::string_view before =
        text_.substr(0, offset).substr(offset - std::min(offset, kContextByteCount));
    return kSelfAfter.OccursIn(after) || kSelfBefore.OccursIn(before) ||
           (kNoNameAfter.OccursIn(after) && kNoNameBefore.OccursIn(before) &&
            !kStatuteBefore.OccursIn(before) && !kSourceAfter.OccursIn(after));
  }

 private:
  std::string_view GetTextAfter(const char* position) const {
    return text_.substr(position - text_.begin(), kContextByteCount);
  }

  std::string_view text_;
  std::set<std::string> headings_;  // The text after each number, from NormalizeTitle.
};

}  // namespace

std::vector<SectionReference> ListInternalReferences(std::string_view text,
                                                     const DocumentOutline& outline) {
  // The parentheses have a title that no heading has.
  static const TextPattern kListSeparator(
      fmt::format(R"re(^(?: [(\[][^()\[\]]++[)\]])?(?:,?{0}++{1}{0}++|,{0}++|-|–)(?:"|“)?\z)re",
                  kSpace, kConjunction));
  const ReferenceClassifier classifier(text, outline);
  const std::vector<SectionReference> references = ListSectionReferences(text);
  std::vector<SectionReference> internal_references;
  auto first = references.begin();
  bool has_unknown_title = false;
  for (auto last = first; last != references.end(); ++last) {
    const std::string_view after = classifier.SkipDetails(last->text);
    const auto next = last + 1;
    if (next != references.end() && next->text.begin() >= after.begin() &&
        next->text.begin() <= after.end() &&
        kListSeparator.OccursIn({after.begin(), next->text.begin()})) {
      has_unknown_title |= after.starts_with(" (") || after.starts_with(" [");
      continue;
    }
    if (!has_unknown_title && classifier.IsInternal({first->text.begin(), last->text.end()}, after))
      internal_references.insert(internal_references.end(), first, next);
    first = next;
    has_unknown_title = false;
  }
  return internal_references;
}

}  // namespace seqsplit
