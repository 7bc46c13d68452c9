#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "selection/sentence_ranker.h"

namespace seqsplit {

// Each member has one element for each sentence.
struct RequestRanking {
  SentenceScores relevances;
  // Mixed with the relevances of the rest of the clause, so that a choice keeps whole clauses.
  SentenceScores pooled_relevances;
  std::vector<bool> is_in_named_section;
  bool uses_only_headings = false;  // The request is not English, and names no section.
};

// Ranks `sentences`, which `ranker` indexes, for one turn. `queries` is not empty, and `headings`
// is the request's expansion or empty. Returns nothing if neither is English and the request
// names no section.
// journal/ranking-whole-clauses.md has the gain of each part.
std::optional<RequestRanking> RankSentences(const SentenceEncoder& encoder,
                                            const SentenceRanker& ranker,
                                            std::span<const Sentence> sentences,
                                            std::span<const Query> queries,
                                            std::span<const std::string> headings);

// Returns the query with the largest weight: for a follow-up that lacks a subject, the one that
// includes the earlier question. `queries` is not empty.
const Query& GetMainQuery(std::span<const Query> queries);

}  // namespace seqsplit
