#pragma once

#include <array>
#include <vector>

#include "plan/plan.h"
#include "selection/request_kind.h"
#include "selection/word_index.h"

namespace seqsplit {

class DecodedPrompt;
struct DocumentSentences;

// The clauses of a prompt's documents with their values, from which a digest of any size is chosen.
// Immutable and thread-safe. It keeps no reference to its arguments.
class Digest {
 public:
  // `values` has one element for each sentence. A digest for kChecklistReview also has the titles
  // of the sections that it omits.
  Digest(const DecodedPrompt& prompt, const DocumentSentences& documents,
         const SentenceScores& values, RequestKind kind, int gap_token_count);

  // Returns the tokens of the documents' openings and parties, with their gap markers.
  int CountRequiredTokens() const;

  // Returns ranges of the whole prompt: all that is no document, and at most `token_budget` tokens
  // of documents and gap markers. Returns no range if those openings, or the titles, do not fit.
  std::vector<TokenRange> SelectRanges(int token_budget) const;

 private:
  // The prompt is cut at both ends of each sentence and heading.
  struct Fragment {
    TokenRange range;
    double value = 0;
  };
  using FragmentIndices = std::vector<int>;
  class Choice;
  class Builder;

  std::vector<Fragment> fragments_;
  FragmentIndices outer_fragments_;     // They are in no document.
  FragmentIndices required_fragments_;  // Each document's opening and parties, and the user's text.
  // These have the context and the enclosing headings of each clause or title.
  std::vector<FragmentIndices> clauses_;
  std::array<FragmentIndices, 2> titles_by_depth_;  // Of sections and of subsections.
  int gap_token_count_;
};

}  // namespace seqsplit
