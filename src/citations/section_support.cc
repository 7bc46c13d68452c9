#include "citations/section_support.h"

#include <algorithm>

#include "citations/claims.h"
#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxOtherLabelCount = 3;

struct Subject {
  std::string_view text;
  std::vector<DocumentIndex::Matches> matches;  // For each document.
};

struct SectionText {
  size_t document_index = 0;
  std::string_view text;
};

const char* GetBegin(const Citation& citation) { return citation.text.begin(); }

bool ContainsView(std::string_view outer, std::string_view inner) {
  return outer.begin() <= inner.begin() && inner.begin() < outer.end();
}

// A table's row is one statement, and a colon continues one with its quotation.
bool AreInOneStatement(std::string_view answer, const Citation& first, const Citation& second) {
  static const TextPattern kColonBeforeQuotation(R"(^[^\n.]*:[\s*>]*(?:"|“)?\z)");
  const std::string_view gap(first.text.end(), second.text.begin());
  const size_t line_offset = answer.rfind('\n', first.text.begin() - answer.begin()) + 1;
  if (answer[line_offset] == '|') return !gap.contains('\n');
  return AreInOneSentence(first, second) ||
         (second.kind == CitationKind::kQuotation && kColonBeforeQuotation.OccursIn(gap));
}

// Returns `citations` without pages and names, and with each further quantity as an amount.
std::vector<Citation> ListClaimParts(std::string_view answer, std::span<const Citation> citations) {
  std::vector<Citation> parts;
  std::ranges::copy_if(citations, std::back_inserter(parts), [](const Citation& citation) {
    return GetSubjectKind(citation) <= SubjectKind::kSection;
  });
  const char* previous_end = answer.begin();
  for (const auto& [text, key] : ListQuantities(answer)) {
    const bool overlaps = std::ranges::any_of(citations, [&](const Citation& citation) {
      return ContainsView(citation.text, text) || ContainsView(text, citation.text);
    });
    if (overlaps || text.begin() < previous_end) continue;
    previous_end = text.end();
    parts.push_back({.kind = CitationKind::kAmount,
                     .text = text,
                     .find_matches = [key](const DocumentIndex& document) {
                       return document.FindQuantity(key);
                     }});
  }
  std::ranges::sort(parts, {}, GetBegin);
  return parts;
}

class ClaimChecker {
 public:
  ClaimChecker(std::deque<CitedDocument>& documents, std::deque<CitedDocument>& questions)
      : documents_(documents), questions_(questions) {}

  void CheckClaim(const Claim& claim) {
    const std::vector<Subject> subjects = ListSubjects(claim);
    if (subjects.empty()) return;
    std::vector<bool> is_present(subjects.size());
    bool are_texts_whole = true;
    for (Citation& section : claim.references) {
      const std::vector<SectionText> texts = ListSectionTexts(section);
      are_texts_whole &= !texts.empty() && std::ranges::none_of(texts, [&](const auto& text) {
        return documents_[text.document_index].HasOnlyExcerpts();
      });
      for (size_t index = 0; index < subjects.size(); ++index) {
        if (!HasSubject(texts, subjects[index])) continue;
        is_present[index] = true;
        if (section.support.subject.empty())
          section.support = {SectionSupport::Verdict::kPresent, subjects[index].text};
      }
    }
    const auto present_count = std::ranges::count(is_present, true);
    if (present_count == std::ssize(subjects)) return;
    SectionSupport support;
    if (present_count == 0 && are_texts_whole) {
      support = {SectionSupport::Verdict::kAbsent, subjects.front().text,
                 ListEnclosingLabels(subjects.front())};
    }
    for (Citation& section : claim.references) section.support = support;
  }

 private:
  std::vector<Subject> ListSubjects(const Claim& claim) {
    std::vector<Subject> subjects;
    for (const Citation& citation : claim.subjects) {
      if (!citation.find_matches) continue;
      const auto find_matches = [&](CitedDocument& document) {
        return citation.find_matches(document.GetCurrentIndex());
      };
      Subject subject{citation.text};
      std::ranges::transform(documents_, std::back_inserter(subject.matches), find_matches);
      const bool is_only_in_question =
          std::ranges::all_of(subject.matches, &DocumentIndex::Matches::empty) &&
          std::ranges::any_of(questions_, [&](auto& text) { return !find_matches(text).empty(); });
      if (!is_only_in_question) subjects.push_back(std::move(subject));
    }
    return subjects;
  }

  std::vector<SectionText> ListSectionTexts(const Citation& section) {
    std::vector<SectionText> texts;
    for (size_t index = 0; index < documents_.size() && !section.section_label.empty(); ++index) {
      CitedDocument& document = documents_[index];
      for (const auto text : document.GetCurrentIndex().ListSectionTexts(section.section_label))
        texts.push_back({index, document.LimitToExcerpt(text)});
    }
    return texts;
  }

  static bool HasSubject(std::span<const SectionText> texts, const Subject& subject) {
    return std::ranges::any_of(texts, [&](const SectionText& section) {
      return std::ranges::any_of(subject.matches[section.document_index],
                                 [&](auto match) { return ContainsView(section.text, match); });
    });
  }

  std::vector<std::string> ListEnclosingLabels(const Subject& subject) {
    std::vector<std::string> labels;
    for (size_t index = 0; index < documents_.size(); ++index) {
      if (documents_[index].HasOnlyExcerpts()) continue;
      for (const std::string_view match : subject.matches[index]) {
        std::string label = documents_[index].GetCurrentIndex().FindEnclosingLabel(match);
        if (label.empty() || std::ranges::count(labels, label) > 0) continue;
        labels.push_back(std::move(label));
        if (labels.size() == kMaxOtherLabelCount) return labels;
      }
    }
    return labels;
  }

  std::deque<CitedDocument>& documents_;
  std::deque<CitedDocument>& questions_;
};

}  // namespace

void CheckSectionSupport(std::string_view answer, std::span<Citation> citations,
                         std::deque<CitedDocument>& documents,
                         std::deque<CitedDocument>& questions) {
  std::vector<Citation> parts = ListClaimParts(answer, citations);
  const auto are_separate = [&](const Citation& first, const Citation& second) {
    return !AreInOneStatement(answer, first, second);
  };
  ClaimChecker checker(documents, questions);
  for (const Claim& claim : ListClaims(parts, CitationKind::kSection, are_separate)) {
    checker.CheckClaim(claim);
    for (const Citation& section : claim.references)
      std::ranges::lower_bound(citations, GetBegin(section), {}, GetBegin)->support =
          section.support;
  }
}

}  // namespace seqsplit
