#pragma once

// What Selector computes and PromptAnalysis reads. Internal to this module.

#include <string>
#include <vector>

#include "selection/prompt_analysis.h"

namespace seqsplit {

struct PromptSentence {
  // Includes the white space after the sentence, so a document's sentences cover it exactly.
  SourcePassage passage;
  bool is_always_kept = false;
  TokenRange document_heading;  // The first line of its document, which has the name or the title.
};

// The result for one turn that asks about clauses.
struct TurnSearch {
  // One value for each sentence of this turn and the earlier ones.
  std::vector<double> relevances;
  int passage_position = 0;  // See UserTurn.
  int end_position = 0;
};

struct AnalyzedPrompt {
  Selectability selectability = Selectability::kNoDocument;
  int token_count = 0;
  std::vector<TokenId> gap_tokens;
  // These two are empty if no turn was searched. If the prompt is kSelectable, its last turn was.
  std::vector<PromptSentence> sentences;
  std::vector<TurnSearch> searches;
};

}  // namespace seqsplit
