#include "selection/digest/digest.h"

#include <algorithm>
#include <set>

#include "plan/token_ranges.h"
#include "selection/digest/clauses.h"
#include "selection/digest/outline.h"
#include "selection/document_sentences.h"
#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

// Of the tokens that the required text leaves. Above the first, no digest is built. Above the
// second, which includes the sections' titles, those of subsections are omitted.
constexpr double kMaxSectionTitleShare = 0.6;
constexpr double kMaxSubsectionTitleShare = 0.35;
// It bounds a chain of sentences that each refer to the one before.
constexpr size_t kMaxContextClauseCount = 8;
// Without it, page numbers and other short lines would have the most value a token.
constexpr int kClauseOverheadTokenCount = 10;
constexpr double kItemValueShare = 0.5;

// The lead-in of "A party may terminate if: (a) ..." matches a request, and its items answer it. A
// question that asks for every case also needs the other items of a list with one match.
void ShareListValues(std::span<const Clause> clauses, RequestKind kind, std::span<double> values) {
  std::vector<double> list_values;  // By the index of the lead-in.
  for (const Clause& clause : clauses) {
    list_values.push_back(values[clause.end_index - 1]);
    if (clause.lead_in_index && kind == RequestKind::kExhaustiveQuestion) {
      double& list_value = list_values[*clause.lead_in_index];
      list_value = std::max(list_value, values[clause.begin_index]);
    }
  }
  for (const Clause& clause : clauses) {
    if (!clause.lead_in_index) continue;
    double& value = values[clause.begin_index];
    value = std::max(value, kItemValueShare * list_values[*clause.lead_in_index]);
  }
}

}  // namespace

class Digest::Builder {
 public:
  Builder(const DecodedPrompt& prompt, const DocumentSentences& documents, Digest& digest)
      : prompt_(prompt), documents_(documents), digest_(digest) {}

  void Build(SentenceScores values, RequestKind kind) {
    std::vector<Document> documents;
    std::set<int> cuts = {0, prompt_.GetTokenCount()};
    for (size_t index = 0; index < values.size(); ++index) {
      cuts.insert({GetSentenceRange(index).begin, GetSentenceRange(index).end});
      if (documents_.sentences[index].text_offset == 0) documents.push_back({.first_index = index});
      ++documents.back().sentence_count;
    }
    for (Document& document : documents) {
      document.outline = BuildOutline(GetSentences(document));
      document.clauses = ListClauses(GetSentences(document));
      for (const Clause& clause : document.clauses) {
        const TokenRange range = LocateClause(document, clause).second;
        cuts.insert({range.begin, range.end});
      }
      ShareListValues(document.clauses, kind, std::span(values).subspan(document.first_index));
      for (const OutlineHeading& heading : document.outline)
        cuts.insert({LocateText(heading.source).begin, LocateText(heading.source).end});
    }
    for (auto cut = cuts.begin(); std::next(cut) != cuts.end(); ++cut)
      digest_.fragments_.push_back({{*cut, *std::next(cut)}});
    AssignValues(values);
    for (const Document& document : documents) {
      AddClauses(document);
      if (kind == RequestKind::kChecklistReview) AddTitles(document);
    }
  }

 private:
  struct Document {
    size_t first_index = 0;
    size_t sentence_count = 0;
    std::vector<OutlineHeading> outline;
    std::vector<Clause> clauses;
  };

  std::span<const Sentence> GetSentences(const Document& document) const {
    return std::span(documents_.sentences).subspan(document.first_index, document.sentence_count);
  }

  TokenRange GetSentenceRange(size_t index) const {
    return documents_.prompt_sentences[index].passage.range;
  }

  TokenRange LocateText(std::string_view text) const {
    return {prompt_.FindPosition(text.begin()), prompt_.FindPosition(&text.back()) + 1};
  }

  void AppendFragments(TokenRange range, FragmentIndices& indices) const {
    const std::vector<Fragment>& fragments = digest_.fragments_;
    auto fragment = std::ranges::lower_bound(fragments, range.begin, {},
                                             [](const Fragment& item) { return item.range.begin; });
    for (; fragment != fragments.end() && fragment->range.end <= range.end; ++fragment)
      indices.push_back(static_cast<int>(fragment - fragments.begin()));
  }

  void AppendHeadings(const Document& document, std::optional<size_t> heading_index,
                      FragmentIndices& indices) const {
    for (; heading_index; heading_index = document.outline[*heading_index].parent_index)
      AppendFragments(LocateText(document.outline[*heading_index].source), indices);
  }

  // Leaves out a page's number at either end, which would read as the number of a section.
  std::pair<std::string_view, TokenRange> LocateClause(const Document& document,
                                                       const Clause& clause) const {
    static const TextPattern kLeadingNumber(
        R"(^(?:(?:-? ?\d{1,3} ?-?|<PAGE>)(?:[ \t\r]|\xC2\xA0)*(?:[\n\f](?:\s|\xC2\xA0)*|\z))+)");
    static const TextPattern kTrailingNumber(
        R"(\n(?:\s|\xC2\xA0)*+(?:-? ?\d{1,3} ?-?(?:\s*<PAGE>)?|<PAGE>)\z)");
    const std::string_view text(GetSentences(document)[clause.begin_index].source.begin(),
                                GetSentences(document)[clause.end_index - 1].source.end());
    TokenRange range{GetSentenceRange(document.first_index + clause.begin_index).begin,
                     GetSentenceRange(document.first_index + clause.end_index - 1).end};
    std::string_view body = text;
    if (const auto number = kLeadingNumber.FindFirstMatch(body)) {
      body.remove_prefix((*number)[0].size());
      if (body.empty()) return {body, range};
      range.begin = LocateText(body).begin;
    }
    if (const auto number = kTrailingNumber.FindFirstMatch(body)) {
      body.remove_suffix((*number)[0].size());
      range.end = LocateText(body).end;
    }
    return {body, range};
  }

  // Appends the text of `clause`, and the headings that give the citation of each part of it.
  void AppendClause(const Document& document, const Clause& clause,
                    FragmentIndices& indices) const {
    const auto count_headings = [&](const char* last_byte) -> size_t {
      return std::ranges::upper_bound(document.outline, last_byte, {},
                                      [](const auto& heading) { return heading.source.begin(); }) -
             document.outline.begin();
    };
    const auto [text, whole_range] = LocateClause(document, clause);
    if (text.empty()) return;
    TokenRange range = whole_range;
    const size_t first_count = count_headings(text.begin());
    size_t last_count = count_headings(&text.back());
    // A heading at the end belongs to the next clause, and would seem to number the next kept one.
    if (last_count > first_count && document.outline[last_count - 1].source.end() + 1 >= text.end())
      range.end = LocateText(document.outline[--last_count].source).begin;
    AppendFragments(range, indices);
    for (size_t count = std::max(first_count, size_t{1}); count <= last_count; ++count)
      AppendHeadings(document, count - 1, indices);
  }

  // A sentence's value is in its longest fragment, so that its heading alone has none.
  void AssignValues(const SentenceScores& values) {
    int position = 0;
    for (size_t index = 0; index < values.size(); ++index) {
      const TokenRange range = GetSentenceRange(index);
      AppendFragments({std::exchange(position, range.end), range.begin}, digest_.outer_fragments_);
      if (documents_.prompt_sentences[index].is_always_kept)
        AppendFragments(range, digest_.required_fragments_);
      FragmentIndices indices;
      AppendFragments(range, indices);
      if (indices.empty()) continue;
      const auto get_length = [&](int item) { return digest_.fragments_[item].range.GetLength(); };
      digest_.fragments_[std::ranges::max(indices, {}, get_length)].value = values[index];
    }
    AppendFragments({position, prompt_.GetTokenCount()}, digest_.outer_fragments_);
  }

  void AddClauses(const Document& document) {
    const std::vector<Clause>& clauses = document.clauses;
    for (size_t index = 0; index < clauses.size(); ++index) {
      std::vector<size_t> members = {index};
      for (size_t next = 0; next < members.size() && members.size() < kMaxContextClauseCount;
           ++next) {
        for (const size_t context_index : clauses[members[next]].context_indices) {
          if (std::ranges::count(members, context_index) == 0) members.push_back(context_index);
        }
      }
      // A lead-in that is here for no item of its own gets the first.
      for (size_t next = 0; next < members.size() && next < kMaxContextClauseCount; ++next) {
        const size_t member = members[next];
        const auto is_item = [&](size_t other) {
          return other == member + 1 || clauses[other].lead_in_index == member;
        };
        if (clauses[member].is_lead_in && std::ranges::none_of(members, is_item))
          members.push_back(member + 1);
      }
      FragmentIndices& indices = digest_.clauses_.emplace_back();
      for (const size_t member : members) AppendClause(document, clauses[member], indices);
      if (clauses[index].names_parties)
        AppendClause(document, clauses[index], digest_.required_fragments_);
    }
  }

  void AddTitles(const Document& document) {
    for (size_t index = 0; index < document.outline.size(); ++index) {
      const auto depth = static_cast<size_t>(document.outline[index].depth);
      if (document.outline[index].has_title && depth < digest_.titles_by_depth_.size())
        AppendHeadings(document, index, digest_.titles_by_depth_[depth]);
    }
  }

  const DecodedPrompt& prompt_;
  const DocumentSentences& documents_;
  Digest& digest_;
};

// A set of kept fragments.
class Digest::Choice {
 public:
  struct Gain {
    double value = 0;
    int token_count = 0;  // With the change in gap markers, so it can be negative.
  };

  explicit Choice(const Digest& digest) : digest_(digest), is_kept_(digest.fragments_.size()) {
    // With no fragment kept, the prompt is one gap.
    token_count_ = digest.gap_token_count_;
    AddFragments(digest.outer_fragments_);
    for (const int index : digest.outer_fragments_)
      token_count_ -= digest.fragments_[index].range.GetLength();
    AddFragments(digest.required_fragments_);
  }

  int GetTokenCount() const { return token_count_; }

  Gain AddFragments(const FragmentIndices& indices) {
    Gain gain;
    added_indices_.clear();
    for (const int index : indices) {
      if (is_kept_[index]) continue;
      const Fragment& fragment = digest_.fragments_[index];
      const int gap_count = int{IsOmitted(index - 1)} + int{IsOmitted(index + 1)} - 1;
      gain.value += fragment.value;
      gain.token_count += fragment.range.GetLength() + gap_count * digest_.gap_token_count_;
      is_kept_[index] = true;
      added_indices_.push_back(index);
    }
    token_count_ += gain.token_count;
    return gain;
  }

  // Returns what AddFragments would, and leaves the choice unchanged.
  Gain MeasureFragments(const FragmentIndices& indices) {
    const Gain gain = AddFragments(indices);
    for (const int index : added_indices_) is_kept_[index] = false;
    token_count_ -= gain.token_count;
    return gain;
  }

  std::vector<TokenRange> ListRanges() const {
    std::vector<TokenRange> ranges;
    for (size_t index = 0; index < is_kept_.size(); ++index) {
      if (is_kept_[index]) AppendPositions(digest_.fragments_[index].range, ranges);
    }
    return ranges;
  }

 private:
  bool IsOmitted(int index) const {
    return index >= 0 && index < std::ssize(is_kept_) && !is_kept_[index];
  }

  const Digest& digest_;
  std::vector<bool> is_kept_;
  FragmentIndices added_indices_;  // By the last AddFragments.
  int token_count_;                // Of documents and gap markers.
};

Digest::Digest(const DecodedPrompt& prompt, const DocumentSentences& documents,
               const SentenceScores& values, RequestKind kind, int gap_token_count)
    : gap_token_count_(gap_token_count) {
  Builder(prompt, documents, *this).Build(values, kind);
}

int Digest::CountRequiredTokens() const { return Choice(*this).GetTokenCount(); }

std::vector<TokenRange> Digest::SelectRanges(int token_budget) const {
  Choice choice(*this);
  if (choice.GetTokenCount() > token_budget) return {};
  const int free_token_count = token_budget - choice.GetTokenCount();
  const int section_token_count = choice.AddFragments(titles_by_depth_[0]).token_count;
  if (section_token_count > kMaxSectionTitleShare * free_token_count) return {};
  if (section_token_count + choice.MeasureFragments(titles_by_depth_[1]).token_count <=
      kMaxSubsectionTitleShare * free_token_count) {
    choice.AddFragments(titles_by_depth_[1]);
  }
  // A choice lowers the cost of the clauses that share its headings or context, so each round
  // measures all of them again.
  while (true) {
    const FragmentIndices* best_clause = nullptr;
    double best_density = 0;
    for (const FragmentIndices& clause : clauses_) {
      const auto [value, token_count] = choice.MeasureFragments(clause);
      const double density = value / (std::max(token_count, 0) + kClauseOverheadTokenCount);
      if (density <= best_density || choice.GetTokenCount() + token_count > token_budget) continue;
      best_clause = &clause;
      best_density = density;
    }
    if (best_clause == nullptr) return choice.ListRanges();
    choice.AddFragments(*best_clause);
  }
}

}  // namespace seqsplit
