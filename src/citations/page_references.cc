#include "citations/page_references.h"

#include <algorithm>
#include <string>

#include "citations/claims.h"
#include "citations/number_words.h"
#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxSubjectLocationCount = 48;

bool IsPage(const Citation& citation) { return citation.kind == CitationKind::kPage; }

// Returns whether `second` is a line such as "Page: 4" in the list item or paragraph of `first`.
bool IsPageFieldOfItem(const Citation& first, const Citation& second) {
  static const TextPattern kItemStart(R"(\n(?: *\n|[*#]*\d+[.)] |#))");
  static const TextPattern kLineStart(R"(\n[-* ]*\z)");
  const std::string_view gap(first.text.end(), second.text.begin());
  return !IsPage(first) && IsPage(second) && second.text.contains(':') &&
         kLineStart.OccursIn(gap) && !kItemStart.OccursIn(gap);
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
  // If the answer starts with a page, its page fields can precede their subjects.
  const auto are_separate = [&](const Citation& first, const Citation& second) {
    return !AreInOneSentence(first, second) &&
           (IsPage(citations[0]) || !IsPageFieldOfItem(first, second));
  };
  const std::vector<Claim> claims = ListClaims(citations, CitationKind::kPage, are_separate);
  for (const Claim& claim : claims) {
    std::vector<TextLocation> locations = ListSubjectLocations(claim.subjects);
    if (locations.empty() && &claim == &claims.front()) {
      if (claims.size() == 1) locations = ListSubjectLocations(citations);
      if (locations.empty() && best_passage) locations = {*best_passage};
    }
    for (Citation& page : claim.references) SetSubject(page, locations);
  }
}

}  // namespace seqsplit
