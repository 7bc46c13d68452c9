#include "selection/sentence_choice.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace seqsplit {

SentenceChoice::SentenceChoice(const AnalyzedPrompt& prompt, const TurnSearch& search,
                               size_t first_new_index)
    : sentences_(prompt.sentences.data(), search.GetSentenceCount()),
      search_(search),
      first_new_index_(first_new_index),
      gap_token_count_(static_cast<int>(prompt.gap_tokens.size())),
      is_chosen_(sentences_.size()),
      is_heading_kept_(sentences_.size()) {
  for (size_t index = first_new_index; index < sentences_.size(); ++index) {
    is_chosen_[index] = sentences_[index].is_always_kept;
  }
}

void SentenceChoice::AddBestSentences(int token_budget, std::vector<bool>& is_read) {
  if (first_new_index_ > 0) token_budget -= gap_token_count_;
  const RequestRanking& ranking = search_.ranking;
  std::vector<size_t> order(sentences_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](size_t index) {
    return std::pair(
        ranking.is_in_named_section[index],
        ranking.pooled_relevances[index] / (GetRange(index).GetLength() + gap_token_count_));
  });
  for (const size_t index : order) {
    const int token_count = CountAddedTokens(index);
    if (!is_read[index] && !is_chosen_[index] && token_count <= token_budget) {
      token_budget -= token_count;
      is_chosen_[index] = true;
      is_heading_kept_[sentences_[index].section_start_index] = true;
      inserted_headings_.insert(GetInsertedHeading(index));
    }
    if (is_chosen_[index]) is_read[index] = true;
  }
}

void SentenceChoice::AppendRanges(TokenRange segment, std::vector<TokenRange>& ranges) const {
  const auto append_range = [&](TokenRange range) {
    if (!ranges.empty() && ranges.back().end == range.begin) {
      ranges.back().end = range.end;
    } else if (range.GetLength() > 0) {
      ranges.push_back(range);
    }
  };
  for (size_t index = first_new_index_; index < sentences_.size(); ++index) {
    append_range({std::exchange(segment.begin, GetRange(index).end), GetRange(index).begin});
    append_range(GetKeptRange(index));
  }
  append_range({segment.begin, search_.passage_position});
  TokenRange previous_heading;
  for (size_t index = 0; index < first_new_index_; ++index) {
    const TokenRange range = GetKeptRange(index);
    if (range.GetLength() == 0) continue;
    const TokenRange heading = GetInsertedHeading(index);
    if (std::exchange(previous_heading, heading) != heading)
      append_range({heading.begin, std::min(heading.end, range.begin)});
    append_range(range);
  }
  append_range({search_.passage_position, segment.end});
}

TokenRange SentenceChoice::GetKeptRange(size_t index) const {
  const TokenRange range = GetRange(index);
  if (is_chosen_[index]) return range;
  const TokenRange heading =
      is_heading_kept_[index] ? sentences_[index].section_heading : TokenRange();
  return {std::clamp(heading.begin, range.begin, range.end),
          std::clamp(heading.end, range.begin, range.end)};
}

TokenRange SentenceChoice::GetInsertedHeading(size_t index) const {
  const bool has_one_document =
      sentences_.front().document_heading == sentences_.back().document_heading;
  return index >= first_new_index_ || has_one_document ? TokenRange()
                                                       : sentences_[index].document_heading;
}

bool SentenceChoice::JoinsKeptText(size_t index, size_t neighbor_index) const {
  const auto [first_index, second_index] = std::minmax(index, neighbor_index);
  const bool is_adjacent =
      second_index < sentences_.size() && GetRange(first_index).end == GetRange(second_index).begin;
  return is_adjacent ? is_chosen_[neighbor_index] : index >= first_new_index_;
}

int SentenceChoice::CountAddedTokens(size_t index) const {
  const auto count_heading_tokens = [&](TokenRange heading) {
    return heading.GetLength() > 0 ? heading.GetLength() + gap_token_count_ : 0;
  };
  const int gap_count =
      1 - int{JoinsKeptText(index, index - 1)} - int{JoinsKeptText(index, index + 1)};
  int token_count = GetRange(index).GetLength() + gap_count * gap_token_count_;
  if (!inserted_headings_.contains(GetInsertedHeading(index)))
    token_count += count_heading_tokens(GetInsertedHeading(index));
  const size_t start_index = sentences_[index].section_start_index;
  const int heading_token_count = count_heading_tokens(sentences_[index].section_heading);
  if (index == start_index)
    return token_count - (is_heading_kept_[index] ? heading_token_count : 0);
  const bool has_heading = is_chosen_[start_index] || is_heading_kept_[start_index];
  return token_count + (has_heading ? 0 : heading_token_count);
}

}  // namespace seqsplit
