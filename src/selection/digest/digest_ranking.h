#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "selection/request_kind.h"
#include "selection/request_ranking.h"

namespace seqsplit {

// Returns the entries of a checklist or a form in `request`, or nothing if it has under three.
std::vector<std::string> ListRequestItems(std::string_view request);

struct DigestRequest {
  RequestKind kind = RequestKind::kSummary;  // NeedsDigest is true for it.
  std::string_view text;
  const RequestRanking* ranking = nullptr;  // Of the whole text. Null if that is not English.
};

// Returns each sentence's value: the expected number of facts of a complete answer that it holds.
// `ranker` indexes `sentences`, and has `embeddings`.
SentenceScores RankDigestSentences(const SentenceEncoder& encoder, const SentenceRanker& ranker,
                                   std::span<const Sentence> sentences,
                                   PassageEmbeddingSpan embeddings, const DigestRequest& request);

}  // namespace seqsplit
