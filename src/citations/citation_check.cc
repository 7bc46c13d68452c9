#include "citations/citation_check.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <string>

#include "citations/page_references.h"
#include "citations/section_support.h"
#include "selection/section_labels.h"
#include "selection/text_pattern.h"
#include "selection/tracked_changes.h"

namespace seqsplit {
namespace {

// A shorter table cell would match unrelated text.
constexpr size_t kMinCopiedWordCount = 3;
// After this many locations of one citation, a further document adds only a first match.
constexpr size_t kMaxLocationCount = 48;

class CitationLookup {
 public:
  CitationLookup(std::span<const std::string_view> documents, const CitationContext& context) {
    for (const std::string_view text : documents) {
      const bool has_excerpts =
          text.begin() >= context.excerpts.begin() && text.begin() < context.excerpts.end();
      documents_.emplace_back(text, TextOrigin::kDocument,
                              has_excerpts ? context.excerpt_pages : std::span<const PageStart>());
    }
    for (const std::string_view text : context.questions)
      questions_.emplace_back(text, TextOrigin::kQuestion);
  }

  Citation FindCitation(CitationKind kind, std::string_view text, const MatchFinder& find_matches) {
    Citation citation{kind, text};
    if (kind != CitationKind::kSection) citation.find_matches = find_matches;
    for (CitedDocument& document : documents_) {
      const std::vector<TextLocation> locations = document.FindLocations(text, find_matches);
      const bool is_match = !locations.empty() && locations[0].origin == TextOrigin::kDocument;
      const bool is_first_match = is_match && citation.match.empty();
      if (is_first_match) citation.match = locations[0].text;
      citation.is_ambiguous |= is_match && !is_first_match;
      if (is_first_match || citation.locations.size() < kMaxLocationCount)
        citation.locations.insert(citation.locations.end(), locations.begin(), locations.end());
    }
    for (auto question = questions_.rbegin();
         question != questions_.rend() && citation.locations.empty(); ++question) {
      citation.locations = question->FindLocations(text, find_matches);
      // A question can state the user's own amount, but no section or wording of a document.
      if (kind == CitationKind::kAmount && !citation.locations.empty())
        citation.match = citation.locations[0].text;
    }
    return citation;
  }

  Citation FindQuotation(std::string_view text) {
    // The brackets of a tracked change mark no omission, so its label and text are compared.
    std::string literal_text(text);
    const std::vector<std::string_view> deletions = ListDeletions(text);
    for (const auto& changes : {deletions, ListInsertions(text)}) {
      for (const std::string_view change : changes) {
        const size_t offset = change.begin() - text.begin();
        literal_text[offset] = literal_text[offset + change.size() - 1] = ' ';
      }
    }
    return FindCitation(CitationKind::kQuotation, text, [=](const DocumentIndex& document) {
      DocumentIndex::Matches matches = document.FindQuotation(literal_text);
      if (!matches.empty() || !deletions.empty() || literal_text == text) return matches;
      return document.FindQuotation(RemovePadding(AcceptChanges(text), text).text);
    });
  }

  std::optional<TextLocation> LocatePassage(std::string_view passage) const {
    for (const CitedDocument& document : documents_) {
      if (auto location = document.LocatePassage(passage)) return location;
    }
    return std::nullopt;
  }

  void CheckSections(std::string_view answer, std::span<Citation> citations) {
    CheckSectionSupport(answer, citations, documents_, questions_);
  }

 private:
  std::deque<CitedDocument> documents_;
  std::deque<CitedDocument> questions_;
};

struct Statute {
  std::string_view title;
  std::vector<std::string> phrases;  // How a document can cite the section.
};

// Returns the statute that `answer` names directly after or before its section `reference`.
std::optional<Statute> FindStatute(std::string_view answer, std::string_view reference) {
  constexpr size_t kMaxContextByteCount = 200;
  static const TextPattern kAfter(
      R"(^(?:\(\w+\)|(?:,? (?:and|or|to|through|&) |, )\d[\d.]*+)*\** of (?:the )?\**)"
      R"(((?:\(?[A-Z\d](?:[\w.'-]|’)*+\)? (?:(?:and|of|with|for|on) )?){0,8})"
      R"((?:Act|Code|Regulations?|Statutes?|Law|GDPR|UCC))\b)");
  static const TextPattern kBefore(
      R"(\b((?:[A-Z]\w+ )?(?:Act|Code)|U\.?S\.?C\.?|C\.?F\.?R\.?|GDPR|UCC) \z)");
  const std::string_view rest(reference.end(), answer.end());
  if (const auto after = kAfter.FindFirstMatch(rest.substr(0, kMaxContextByteCount)))
    return Statute{(*after)[1], {std::string(reference.begin(), (*after)[0].end())}};
  const size_t byte_count =
      std::min<size_t>(reference.begin() - answer.begin(), kMaxContextByteCount);
  const auto before = kBefore.FindFirstMatch({reference.begin() - byte_count, reference.begin()});
  if (!before) return std::nullopt;
  const std::string title((*before)[1]);
  const std::string number(reference.substr(reference.find_last_of(' ') + 1));
  return Statute{(*before)[1], {title + " " + number, title + " Section " + number}};
}

struct TableCell {
  std::string_view heading;  // Of its column.
  std::string_view text;
};

// Returns the cells below the headings of the Markdown tables in `answer`.
std::vector<TableCell> ListTableCells(std::string_view answer) {
  static const TextPattern kTable(R"((?m)^(\|.*)\n\|[-:| ]+\n((?:\|.*\n?)++))");
  static const TextPattern kLineEnd(R"(\n)");
  static const TextPattern kCell(R"(\| *+([^|]*?) *(?=\|))");
  std::vector<TableCell> cells;
  for (const TextPattern::Match& table : kTable.FindAllMatches(answer)) {
    const std::vector<TextPattern::Match> headings = kCell.FindAllMatches(table[1]);
    for (const std::string_view line : kLineEnd.SplitText(table[2])) {
      const std::vector<TextPattern::Match> row = kCell.FindAllMatches(line);
      for (size_t index = 0; index < std::min(row.size(), headings.size()); ++index) {
        cells.push_back({headings[index][1], row[index][1]});
      }
    }
  }
  return cells;
}

}  // namespace

std::vector<Citation> CheckCitations(std::string_view answer,
                                     std::span<const std::string_view> documents,
                                     const CitationContext& context) {
  // The last alternative is a Markdown block quotation without quotation marks.
  static const TextPattern kQuotation(
      R"re((?m)(?|(?<![A-Za-z0-9])"((?!\s)(?:[^"\n]|\n(?!\n))+)"|“((?:(?!”|“|\n\n)[\s\S])+)”)re"
      R"re(|(?<![^\s(*])(?:'|‘)([A-Za-z].*?)(?:'|’)(?![A-Za-z])|^> +((?:(?!"|“).)+)$))re");
  static const TextPattern kSectionColumn(
      R"((?i)^\W*(?:section|clause|article|§)(?:\(?s\)?|\W|number|no\b|ref\w*|clause|article)*$)");
  static const TextPattern kPageColumn(R"((?i)^\W*page(?:\(?s\)?|\W|number|no\b)*$)");
  std::vector<Citation> citations;
  const auto add_citation = [&](const Citation& citation) {
    const bool overlaps = std::ranges::any_of(citations, [&](const Citation& other) {
      return citation.text.begin() < other.text.end() && other.text.begin() < citation.text.end();
    });
    if (!overlaps) citations.push_back(citation);
  };
  CitationLookup lookup(documents, context);
  for (const TextPattern::Match& quotation : kQuotation.FindAllMatches(answer)) {
    if (!ListFragments(quotation[1]).empty()) add_citation(lookup.FindQuotation(quotation[1]));
  }
  for (const std::string_view page : ListPageReferences(answer))
    add_citation({CitationKind::kPage, page});
  const auto add_sections = [&](const std::vector<SectionReference>& references) {
    for (const SectionReference& reference : references) {
      const std::optional<Statute> statute = FindStatute(answer, reference.text);
      Citation citation = lookup.FindCitation(
          CitationKind::kSection, reference.text, [&](const DocumentIndex& document) {
            // The statute is either this document, or one that it cites.
            if (!statute || document.HasTitle(statute->title))
              return document.FindSection(reference.label);
            for (const std::string& phrase : statute->phrases) {
              if (auto mentions = document.FindQuotation(phrase); !mentions.empty())
                return mentions;
            }
            return DocumentIndex::Matches();
          });
      if (!statute) citation.section_label = reference.label;
      add_citation(citation);
    }
  };
  add_sections(ListSectionReferences(answer));
  for (const auto& [heading, text] : ListTableCells(answer)) {
    if (kSectionColumn.OccursIn(heading)) add_sections(ListBareSectionNumbers(text));
    if (kPageColumn.OccursIn(heading)) {
      for (const std::string_view page : ListPageReferences(text, /*is_bare=*/true))
        add_citation({CitationKind::kPage, page});
    }
    if (ListTextWords(text).size() < kMinCopiedWordCount) continue;
    if (const Citation citation = lookup.FindQuotation(text); !citation.match.empty())
      add_citation(citation);
  }
  for (const Amount& amount : ListAmounts(answer)) {
    if (!amount.has_leading_symbol) continue;
    add_citation(lookup.FindCitation(
        CitationKind::kAmount, amount.text,
        [amount](const DocumentIndex& document) { return document.FindAmount(amount); }));
  }
  std::ranges::sort(citations, {}, [](const Citation& citation) { return citation.text.begin(); });
  CheckPageReferences(citations, lookup.LocatePassage(context.best_passage));
  lookup.CheckSections(answer, citations);
  return citations;
}

}  // namespace seqsplit
