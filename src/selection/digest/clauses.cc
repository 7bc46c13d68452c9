#include "selection/digest/clauses.h"

#include <algorithm>
#include <optional>
#include <string>

#include "selection/term_definitions.h"
#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

// A table or a text without punctuation is cut after this many sentences.
constexpr size_t kMaxClauseSentenceCount = 4;
constexpr size_t kMaxLeadInDistance = 24;  // In clauses.
constexpr int kMaxPreambleByteOffset = 4000;
constexpr size_t kMaxPartyClauseCount = 4;

class ClauseLinker {
 public:
  ClauseLinker(std::span<const Sentence> sentences, std::span<Clause> clauses)
      : sentences_(sentences), clauses_(clauses) {}

  void LinkContext() {
    static const TextPattern kException(
        R"((?i)^(?:and |\(\w+\) )?(?:(?:further )?provided|except|unless|save|but|however|excluding)\b)"
        R"(|^(?:\(\w+\) )?(?:notwithstanding the (?:foregoing|above|preceding)|(?:the foregoing|this|these|such) [\w ]{0,40}\b(?:shall|will|does|do) not apply))");
    static const TextPattern kBackReference(
        R"(^(?:Such|These|Those|Thereafter|Otherwise|It|They|Any such|If such|The foregoing|In (?:such|that|either)|This(?! [A-Z]| agreement))\b)");
    for (size_t index = 1; index < clauses_.size(); ++index) {
      const Sentence& first = GetFirstSentence(index);
      // The items of a list can be numbered as sections are.
      const bool follows_colon = GetLastText(index - 1).ends_with(':');
      clauses_[index - 1].is_lead_in |= follows_colon;
      if (first.boundary == Boundary::kHeading) continue;
      const bool is_exception = kException.OccursIn(first.text);
      if (is_exception) clauses_[index - 1].context_indices.push_back(index);
      if (is_exception || kBackReference.OccursIn(first.text))
        clauses_[index].context_indices.push_back(index - 1);
      if (const auto lead_in_index = FindLeadIn(index)) {
        clauses_[index].context_indices.push_back(*lead_in_index);
        clauses_[index].lead_in_index = lead_in_index;
        clauses_[*lead_in_index].is_lead_in = true;
      }
    }
  }

  void MarkParties() {
    static const TextPattern kStart(R"((?i)\b(?:between|among)\b|b e t w e e n)");
    static const TextPattern kRecital(
        R"(^(?i:whereas|recitals?|background|witnesseth|now,? therefore)\b)");
    size_t count = 0;
    for (size_t index = 0; index < clauses_.size() && count < kMaxPartyClauseCount; ++index) {
      const Sentence& first = GetFirstSentence(index);
      const auto members =
          sentences_.first(clauses_[index].end_index).subspan(clauses_[index].begin_index);
      const bool defines_term = std::ranges::any_of(members, [](const Sentence& sentence) {
        return !ListTermDefinitions(sentence.text).empty();
      });
      const bool starts_list = std::ranges::any_of(
          members, [](const Sentence& sentence) { return kStart.OccursIn(sentence.text); });
      if (first.text_offset > kMaxPreambleByteOffset ||
          (count > 0 && (!defines_term || first.boundary == Boundary::kHeading ||
                         kRecital.OccursIn(first.text))))
        return;
      clauses_[index].names_parties = defines_term && (count > 0 || starts_list);
      count += size_t{clauses_[index].names_parties};
    }
  }

 private:
  const Sentence& GetFirstSentence(size_t index) const {
    return sentences_[clauses_[index].begin_index];
  }
  const std::string& GetLastText(size_t index) const {
    return sentences_[clauses_[index].end_index - 1].text;
  }

  bool ContinuesSentence(size_t index) const {
    static const TextPattern kOpenEnd(R"((?:[;:,]|\b(?:and|or))$)");
    const Boundary boundary = GetFirstSentence(index).boundary;
    return index > 0 && boundary != Boundary::kHeading &&
           (boundary < Boundary::kSentence || kOpenEnd.OccursIn(GetLastText(index - 1)));
  }

  // Returns '|' for a table's row, 'a' for "(c)", and so on. Returns 0 for other text.
  char GetItemStyle(size_t index) const {
    static const TextPattern kItem(R"(^(?|\(?(\w{1,4})\) |([A-Za-z]|\d\d?)\. |()(\||-|\*|•) ))");
    const auto item = kItem.FindFirstMatch(GetFirstSentence(index).text);
    if (!item) return 0;
    if ((*item)[1].empty()) return (*item)[2][0];
    const char first = (*item)[1][0];
    return first >= 'a' ? 'a' : first >= 'A' ? 'A' : '1';
  }

  // Returns the clause that introduces a list's item, or a table's first row.
  std::optional<size_t> FindLeadIn(size_t index) const {
    const char style = GetItemStyle(index);
    const bool continues_sentence = ContinuesSentence(index);
    if (!continues_sentence && style == 0) return std::nullopt;
    for (size_t next = index; next > 0 && index - next < kMaxLeadInDistance; --next) {
      if (style == '|' && GetItemStyle(next - 1) != '|')
        return next < index ? std::optional(next) : std::nullopt;
      const bool ends_with_colon = GetLastText(next - 1).ends_with(':');
      if (continues_sentence ? ends_with_colon || !ContinuesSentence(next - 1)
                             : ends_with_colon && GetItemStyle(next) == style)
        return next - 1;
      if (GetFirstSentence(next - 1).boundary == Boundary::kHeading) break;
    }
    return std::nullopt;
  }

  std::span<const Sentence> sentences_;
  std::span<Clause> clauses_;
};

}  // namespace

std::vector<Clause> ListClauses(std::span<const Sentence> sentences) {
  std::vector<Clause> clauses;
  for (size_t index = 0; index < sentences.size(); ++index) {
    const auto starts_sentence = [&](size_t other_index) {
      return other_index == 0 || other_index == sentences.size() ||
             sentences[other_index].boundary >= Boundary::kSentence;
    };
    // A sentence of two parts stays whole.
    if (starts_sentence(index) ||
        (sentences[index].boundary >= Boundary::kListItem &&
         !(starts_sentence(index - 1) && starts_sentence(index + 1))) ||
        index - clauses.back().begin_index == kMaxClauseSentenceCount) {
      clauses.push_back({.begin_index = index});
    }
    clauses.back().end_index = index + 1;
  }
  ClauseLinker linker(sentences, clauses);
  linker.LinkContext();
  linker.MarkParties();
  return clauses;
}

}  // namespace seqsplit
