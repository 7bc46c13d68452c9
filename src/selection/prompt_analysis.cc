#include "selection/prompt_analysis.h"

#include <algorithm>
#include <numeric>
#include <set>
#include <span>
#include <utility>

#include "selection/analyzed_prompt.h"

namespace seqsplit {
namespace {

constexpr double kRepeatedShare = 0.06;
// Bounds the first-token time of a question on a long cached document.
constexpr int kMaxRepeatedTokenCount = 720;
// The least that is reserved for the template's text after the last question. It hides differences
// between turns, as from the thinking switch, which would otherwise change earlier passages.
constexpr int kMinSuffixTokenCount = 16;

// Chooses the sentences of one search. Those from `first_new_index` on stay where they are. Earlier
// ones are inserted at the search's passage position. With several documents, those of each follow
// its heading, because they would otherwise read as a part of the document that precedes them.
class SentenceChoice {
 public:
  SentenceChoice(const AnalyzedPrompt& prompt, const TurnSearch& search, size_t first_new_index)
      : sentences_(prompt.sentences.data(), search.relevances.size()),
        search_(search),
        first_new_index_(first_new_index),
        gap_token_count_(static_cast<int>(prompt.gap_tokens.size())),
        is_chosen_(sentences_.size()) {
    for (size_t index = first_new_index; index < sentences_.size(); ++index) {
      is_chosen_[index] = sentences_[index].is_always_kept;
    }
  }

  // Adds the sentences with the most relevance a token, until they and their gap markers take
  // `token_budget`. Skips those that `is_read` marks, and marks all that are chosen.
  void AddBestSentences(int token_budget, std::vector<bool>& is_read) {
    if (first_new_index_ > 0) token_budget -= gap_token_count_;
    std::vector<size_t> order(sentences_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, std::greater(), [&](size_t index) {
      return search_.relevances[index] / (GetRange(index).GetLength() + gap_token_count_);
    });
    std::set<TokenRange> counted_headings;
    for (const size_t index : order) {
      const int gap_count =
          1 - int{JoinsKeptText(index, index - 1)} - int{JoinsKeptText(index, index + 1)};
      int token_count = GetRange(index).GetLength() + gap_count * gap_token_count_;
      const TokenRange heading = GetInsertedHeading(index);
      if (heading.GetLength() > 0 && !counted_headings.contains(heading))
        token_count += heading.GetLength() + gap_token_count_;
      if (!is_read[index] && !is_chosen_[index] && token_count <= token_budget) {
        token_budget -= token_count;
        is_chosen_[index] = true;
        counted_headings.insert(heading);
      }
      if (is_chosen_[index]) is_read[index] = true;
    }
  }

  // Appends `segment`, which holds the new sentences and the passage position, with this choice.
  void AppendRanges(TokenRange segment, std::vector<TokenRange>& ranges) const {
    const auto append_range = [&](TokenRange range) {
      if (!ranges.empty() && ranges.back().end == range.begin) {
        ranges.back().end = range.end;
      } else if (range.GetLength() > 0) {
        ranges.push_back(range);
      }
    };
    for (size_t index = first_new_index_; index < sentences_.size(); ++index) {
      if (is_chosen_[index]) continue;
      append_range({std::exchange(segment.begin, GetRange(index).end), GetRange(index).begin});
    }
    append_range({segment.begin, search_.passage_position});
    TokenRange previous_heading;
    for (size_t index = 0; index < first_new_index_; ++index) {
      if (!is_chosen_[index]) continue;
      const TokenRange heading = GetInsertedHeading(index);
      if (std::exchange(previous_heading, heading) != heading)
        append_range({heading.begin, std::min(heading.end, GetRange(index).begin)});
      append_range(GetRange(index));
    }
    append_range({search_.passage_position, segment.end});
  }

 private:
  TokenRange GetRange(size_t index) const { return sentences_[index].passage.range; }

  // Returns an empty range if the sentence stays where it is, or if there is only one document.
  TokenRange GetInsertedHeading(size_t index) const {
    const bool has_one_document =
        sentences_.front().document_heading == sentences_.back().document_heading;
    return index >= first_new_index_ || has_one_document ? TokenRange()
                                                         : sentences_[index].document_heading;
  }

  // Returns whether the sentence needs no gap marker on the side of `neighbor_index`, which can be
  // out of range. The text around a new document is kept.
  bool JoinsKeptText(size_t index, size_t neighbor_index) const {
    const auto [first_index, second_index] = std::minmax(index, neighbor_index);
    const bool is_adjacent = second_index < sentences_.size() &&
                             GetRange(first_index).end == GetRange(second_index).begin;
    return is_adjacent ? is_chosen_[neighbor_index] : index >= first_new_index_;
  }

  std::span<const PromptSentence> sentences_;
  const TurnSearch& search_;
  size_t first_new_index_;
  int gap_token_count_;
  std::vector<bool> is_chosen_;
};

int CountSuffixTokens(const AnalyzedPrompt& prompt) {
  return std::max(prompt.token_count - prompt.searches.back().end_position, kMinSuffixTokenCount);
}

// The segments of all searches cover the prompt.
TokenRange GetSegment(const AnalyzedPrompt& prompt, size_t search_index) {
  return {search_index == 0 ? 0 : prompt.searches[search_index - 1].end_position,
          search_index + 1 == prompt.searches.size() ? prompt.token_count
                                                     : prompt.searches[search_index].end_position};
}

// Returns the length of the first turn's prompt without any optional sentence.
int CountRequiredTokens(const AnalyzedPrompt& prompt) {
  const TurnSearch& search = prompt.searches.front();
  std::vector<TokenRange> ranges;
  SentenceChoice(prompt, search, 0)
      .AppendRanges({0, search.end_position + CountSuffixTokens(prompt)}, ranges);
  auto token_count = static_cast<int>((ranges.size() - 1) * prompt.gap_tokens.size());
  for (const TokenRange range : ranges) token_count += range.GetLength();
  return token_count;
}

}  // namespace

std::string_view DescribeSelectability(Selectability selectability) {
  switch (selectability) {
    case Selectability::kSelectable:
      return "the question is about clauses of the document";
    case Selectability::kNoDocument:
      return "no user message holds a document";
    case Selectability::kNoQuestion:
      return "no question was found before or after the document";
    case Selectability::kUnfamiliarText:
      return "the document or the question is not English prose";
    case Selectability::kWholeDocumentRequest:
      return "the request is about the whole document";
    case Selectability::kUncertainQuestion:
      return "text besides the question, such as the system message, can ask for more";
    case Selectability::kUncertainScope:
      return R"(the question may be about the whole document; name its clause, or send "scope": "passages")";
    case Selectability::kNoProbe:
      return R"(the model has no routing probe, so selection needs "scope": "passages")";
    case Selectability::kTooLarge:
      return "the prompt has over 1 MiB of documents or over 64 turns";
  }
  std::unreachable();
}

Selectability PromptAnalysis::GetSelectability() const { return prompt_->selectability; }

const std::vector<TokenId>& PromptAnalysis::GetGapTokens() const { return prompt_->gap_tokens; }

int PromptAnalysis::CountTurns() const { return std::ssize(prompt_->searches); }

int PromptAnalysis::GetFirstTurnTokenCount() const {
  if (prompt_->searches.empty()) return prompt_->token_count;
  return prompt_->token_count - prompt_->searches.back().end_position +
         prompt_->searches.front().end_position;
}

std::vector<TokenRange> PromptAnalysis::SelectRanges(int token_budget, int first_turn) const {
  if (GetSelectability() != Selectability::kSelectable) return {};
  const int required_token_count = CountRequiredTokens(*prompt_);
  if (required_token_count > token_budget / 2) return {};
  std::vector<TokenRange> ranges;
  std::vector<bool> is_read(prompt_->sentences.size());
  size_t first_new_index = 0;
  for (size_t index = 0; index < prompt_->searches.size(); ++index) {
    const TurnSearch& search = prompt_->searches[index];
    const bool has_new_document = search.relevances.size() > first_new_index;
    SentenceChoice choice(*prompt_, search,
                          std::exchange(first_new_index, search.relevances.size()));
    choice.AddBestSentences(index < static_cast<size_t>(first_turn) ? 0
                            : index == static_cast<size_t>(first_turn)
                                ? token_budget - required_token_count
                            : has_new_document ? token_budget
                                               : token_budget / 2,
                            is_read);
    choice.AppendRanges(GetSegment(*prompt_, index), ranges);
  }
  return ranges.size() > 1 ? ranges : std::vector<TokenRange>();
}

std::vector<TokenRange> PromptAnalysis::RepeatBestPassages() const {
  std::vector<TokenRange> ranges;
  for (size_t index = 0; index < prompt_->searches.size(); ++index) {
    const TurnSearch& search = prompt_->searches[index];
    const size_t sentence_count = search.relevances.size();
    int document_token_count = 0;
    for (const PromptSentence& sentence : std::span(prompt_->sentences).first(sentence_count)) {
      document_token_count += sentence.passage.range.GetLength();
    }
    SentenceChoice choice(*prompt_, search, sentence_count);
    std::vector<bool> is_read(sentence_count);
    choice.AddBestSentences(
        std::min(static_cast<int>(kRepeatedShare * document_token_count), kMaxRepeatedTokenCount),
        is_read);
    choice.AppendRanges(GetSegment(*prompt_, index), ranges);
  }
  return ranges.size() > 1 ? ranges : std::vector<TokenRange>();
}

std::vector<SourcePassage> PromptAnalysis::ListSources(int max_count) const {
  std::vector<SourcePassage> sources;
  if (GetSelectability() != Selectability::kSelectable &&
      GetSelectability() != Selectability::kUncertainQuestion &&
      GetSelectability() != Selectability::kUncertainScope &&
      GetSelectability() != Selectability::kNoProbe) {
    return sources;
  }
  if (prompt_->searches.empty()) return sources;
  std::vector<double> relevances = prompt_->searches.back().relevances;
  while (std::ssize(sources) < max_count && sources.size() < relevances.size()) {
    const auto best = std::ranges::max_element(relevances);
    sources.push_back(prompt_->sentences[best - relevances.begin()].passage);
    *best = -1;
  }
  return sources;
}

}  // namespace seqsplit
