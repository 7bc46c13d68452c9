#pragma once

// What Selector computes and PromptAnalysis reads. Internal to this module.

#include <optional>
#include <string>
#include <vector>

#include "selection/digest/digest.h"
#include "selection/prompt_analysis.h"
#include "selection/request_kind.h"
#include "selection/request_ranking.h"

namespace seqsplit {

struct PromptSentence {
  // Includes the white space after the sentence, so a document's sentences cover it exactly.
  SourcePassage passage;
  bool is_always_kept = false;
  TokenRange document_heading;  // The first line of its document, which has the name or the title.
  // The last numbered heading of its document up to here, and the index of the sentence with it.
  TokenRange section_heading;
  size_t section_start_index = 0;
};

// The result for one turn that asks about clauses.
struct TurnSearch {
  RequestRanking ranking;    // Of the sentences of this turn and the earlier ones.
  int passage_position = 0;  // See UserTurn.
  int end_position = 0;
  RequestKind kind = RequestKind::kQuestion;
  RankingIdentity ranking_identity;
  std::vector<RequestCondition> conditions;  // Without kSchema, which the prompt does not show.

  size_t GetSentenceCount() const { return ranking.relevances.size(); }
};

struct DigestSearch {
  Digest digest;
  // Its ranking is empty, and its positions are those of the last turn with a document.
  TurnSearch search;
  int suffix_token_count = 0;  // Of the template, after the last message.
  bool has_sources = false;    // The last turn was also searched for passages.
};

struct AnalyzedPrompt {
  Selectability selectability = Selectability::kNoDocument;
  int token_count = 0;
  std::vector<TokenId> gap_tokens;
  std::vector<TokenId> note_tokens;
  // These two are empty if no turn was searched. If the prompt is kSelectable and has no digest,
  // its last turn was searched for passages.
  std::vector<PromptSentence> sentences;
  std::vector<TurnSearch> searches;
  std::optional<DigestSearch> digest_search;  // Only if the prompt is kSelectable.

  // Returns the search whose kind, conditions and ranking a step must have been scored with. The
  // prompt is kSelectable.
  const TurnSearch& GetLastSearch() const {
    return digest_search ? digest_search->search : searches.back();
  }
};

}  // namespace seqsplit
