#include "citations/page_references.h"

#include <algorithm>
#include <string>

#include "citations/number_words.h"
#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxSubjectLocationCount = 48;

bool IsPage(const Citation& citation) { return citation.kind == CitationKind::kPage; }

bool AreInOneSentence(const Citation& first, const Citation& second) {
  static const TextPattern kSentenceEnd(
      R"(\n|(?<!\bNo|\bInc|\bLtd|\bCo)[.!?](?:["*)]|”)* +\**[A-Z])");
  // A quotation can have the full stop, and the second citation can start the next sentence.
  return !kSentenceEnd.OccursIn({first.text.end() - 1, second.text.begin() + 1});
}

// Returns whether `second` is a line such as "Page: 4" in the list item or paragraph of `first`.
bool IsPageFieldOfItem(const Citation& first, const Citation& second) {
  static const TextPattern kItemStart(R"(\n(?: *\n|[*#]*\d+[.)] |#))");
  static const TextPattern kLineStart(R"(\n[-* ]*\z)");
  const std::string_view gap(first.text.end(), second.text.begin());
  return !IsPage(first) && IsPage(second) && second.text.contains(':') &&
         kLineStart.OccursIn(gap) && !kItemStart.OccursIn(gap);
}

// From the most specific. A name is a quoted heading, party or defined term.
enum class SubjectKind : uint8_t { kWording, kAmount, kSection, kName, kNone };

SubjectKind GetSubjectKind(const Citation& citation) {
  static const TextPattern kName(R"(^[A-Z][^\s\d]*+(?: (?:[A-Z][^\s\d]*+|of|and|the|&)){0,7}\z)");
  if (citation.kind == CitationKind::kAmount) return SubjectKind::kAmount;
  if (citation.kind == CitationKind::kSection) return SubjectKind::kSection;
  const bool is_name = kName.OccursIn(citation.text);
  const auto names_document = [&](const TextLocation& location) {
    return location.is_in_title &&
           (is_name || !IntersectViews(location.text, location.file_name).empty());
  };
  if (IsPage(citation) || std::ranges::any_of(citation.locations, names_document))
    return SubjectKind::kNone;
  return is_name ? SubjectKind::kName : SubjectKind::kWording;
}

// Returns the locations of the most specific kind among `citations`.
std::vector<TextLocation> ListSubjectLocations(std::span<const Citation> citations) {
  std::vector<TextLocation> locations;
  for (const SubjectKind kind :
       {SubjectKind::kWording, SubjectKind::kAmount, SubjectKind::kSection, SubjectKind::kName}) {
    for (const Citation& citation : citations) {
      if (GetSubjectKind(citation) != kind) continue;
      for (const TextLocation& location : citation.locations) {
        if (location.origin != TextOrigin::kQuestion &&
            locations.size() < kMaxSubjectLocationCount) {
          locations.push_back(location);
        }
      }
    }
    if (!locations.empty()) break;
  }
  return locations;
}

void SetSubject(Citation& page, const std::vector<TextLocation>& locations) {
  std::vector<int> numbers;
  for (const TextWord& word : ListNormalizedWords(page.text)) {
    if (IsNumber(word)) numbers.push_back(std::stoi(std::string(word.key.begin(), word.key.end())));
  }
  const auto match = std::ranges::find_if(locations, [&](const TextLocation& location) {
    return !numbers.empty() && location.first_page > 0 && location.first_page <= numbers.back() &&
           numbers.front() <= location.last_page;
  });
  page.locations = match == locations.end() ? locations : std::vector{*match};
  if (match != locations.end()) page.match = match->text;
}

}  // namespace

std::vector<std::string_view> ListPageReferences(std::string_view text, bool is_bare) {
  static const std::string kRange =
      R"(\d{1,5}(?:(?: ?(?:-|–) ?| to | through )\d{1,5})?\b(?![.,]\d))";
  static const TextPattern kReference(
      R"((?i)(?<![\w-])(?<!per |a |each )(?:page(s)?(?: numbers?| no\.)?(?: is| are)?[*:]*|(?-i:p(p)?\.|[Pp]g\.))[ *#]*)" +
      kRange + R"(|\bpage (?:)" + BuildNumberWordPattern(false) + R"()\b|\b(?:)" +
      BuildNumberWordPattern(true) + R"() page\b)");
  static const TextPattern kBareReference(R"(^\**\K()" + kRange + ")");
  static const TextPattern kNextItem("^(?:,? (?:and|or|&) |, )(" + kRange + ")");
  std::vector<std::string_view> references;
  for (const TextPattern::Match& match :
       (is_bare ? kBareReference : kReference).FindAllMatches(text)) {
    references.push_back(match[0]);
    if (match[1].empty() && match[2].empty()) continue;
    while (const auto item = kNextItem.FindFirstMatch({references.back().end(), text.end()}))
      references.push_back((*item)[1]);
  }
  return references;
}

void CheckPageReferences(std::span<Citation> citations,
                         const std::optional<TextLocation>& best_passage) {
  using Iterator = std::span<Citation>::iterator;
  // If the answer starts with a page, its page fields can precede their subjects.
  const auto are_separate = [&](const Citation& first, const Citation& second) {
    return !AreInOneSentence(first, second) &&
           (IsPage(citations[0]) || !IsPageFieldOfItem(first, second));
  };
  const auto find_sentence_end = [&](Iterator begin) {
    const auto last = std::adjacent_find(begin, citations.end(), are_separate);
    return last == citations.end() ? last : last + 1;
  };
  const auto first_page = std::ranges::find_if(citations, IsPage);
  for (auto begin = citations.begin(), end = begin; begin != citations.end(); begin = end) {
    end = find_sentence_end(begin);
    // A run of pages is one claim. In a sentence with several, each precedes or each follows its
    // subjects.
    for (Iterator previous_end = begin, run;
         (run = std::find_if(previous_end, end, IsPage)) != end;) {
      const auto run_end = std::find_if_not(run, end, IsPage);
      const auto next_run = std::find_if(run_end, end, IsPage);
      const bool is_only_run = previous_end == begin && next_run == end;
      std::vector<TextLocation> locations =
          ListSubjectLocations(is_only_run      ? std::span(begin, end)
                               : IsPage(*begin) ? std::span(run_end, next_run)
                                                : std::span(previous_end, run));
      if (locations.empty() && run == first_page) {
        if (std::none_of(run_end, citations.end(), IsPage))
          locations = ListSubjectLocations(citations);
        if (locations.empty() && best_passage) locations = {*best_passage};
      }
      for (Citation& page : std::span(run, run_end)) SetSubject(page, locations);
      previous_end = run_end;
    }
  }
}

}  // namespace seqsplit
