#pragma once

#include <set>
#include <span>
#include <vector>

#include "selection/analyzed_prompt.h"

namespace seqsplit {

// Chooses the sentences of one search. Those from `first_new_index` on stay where they are. Earlier
// ones are inserted at the search's passage position. With several documents, those of each follow
// its heading, because they would otherwise read as a part of the document that precedes them. A
// sentence inside a section follows that section's number for the same reason.
class SentenceChoice {
 public:
  // `prompt` and `search` must outlive this object.
  SentenceChoice(const AnalyzedPrompt& prompt, const TurnSearch& search, size_t first_new_index);

  // Adds the named sections, and then the sentences with the most pooled relevance a token, until
  // they, their headings and their gap markers take `token_budget`. Skips those that `is_read`
  // marks, and marks all that are chosen.
  void AddBestSentences(int token_budget, std::vector<bool>& is_read);

  // Appends `segment`, which holds the new sentences and the passage position, with this choice.
  void AppendRanges(TokenRange segment, std::vector<TokenRange>& ranges) const;

 private:
  TokenRange GetRange(size_t index) const { return sentences_[index].passage.range; }
  // Returns the whole sentence, only its heading, or an empty range at its start.
  TokenRange GetKeptRange(size_t index) const;
  // Returns an empty range if the sentence stays where it is, or if there is only one document.
  TokenRange GetInsertedHeading(size_t index) const;
  // Returns whether the sentence needs no gap marker on the side of `neighbor_index`, which can be
  // out of range. The text around a new document is kept.
  bool JoinsKeptText(size_t index, size_t neighbor_index) const;
  // Returns an upper bound of the tokens that choosing the sentence adds.
  int CountAddedTokens(size_t index) const;

  std::span<const PromptSentence> sentences_;
  const TurnSearch& search_;
  size_t first_new_index_;
  int gap_token_count_;
  std::vector<bool> is_chosen_;
  std::vector<bool> is_heading_kept_;  // Indexed by PromptSentence::section_start_index.
  std::set<TokenRange> inserted_headings_;
};

}  // namespace seqsplit
