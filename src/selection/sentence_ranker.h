#pragma once

#include <span>
#include <string>
#include <vector>

#include "selection/sentence_links.h"
#include "selection/text_embedding.h"

namespace seqsplit {

struct Query {
  std::string text;
  double weight = 1;
  // That of `text` and then, if it has several sentences, that of each.
  std::vector<QueryEmbedding> embeddings;
  bool is_known_english = false;  // Otherwise, SentenceRanker::IsEnglishQuery decides.
};

// Adds weight * scores to `sums`, which is resized to match.
void AddScores(double weight, const SentenceScores& scores, SentenceScores& sums);

// Estimates how likely each sentence is to be evidence for a question: first from its own match
// with the question, and then from its links with the best matches. journal/passage-ranking.md says
// how the weights were fitted. Its const functions are thread-safe.
class SentenceRanker {
 public:
  // `sentences` is not empty and must outlive this object.
  explicit SentenceRanker(std::span<const Sentence> sentences);
  SentenceRanker(const SentenceRanker&) = delete;
  SentenceRanker& operator=(const SentenceRanker&) = delete;

  // Call it once, before ComputeRelevances. `embeddings` has one element for each sentence, and
  // must outlive this object.
  void SetEmbeddings(PassageEmbeddingSpan embeddings);

  // Returns the weighted geometric mean over `queries`, scaled to a sum of 1.
  SentenceScores ComputeRelevances(std::span<const Query> queries) const;

  bool IsEnglishQuery(const SentenceEncoder& encoder, std::string_view query) const;
  std::vector<int> ListSectionSentences(const std::string& label) const {
    return links_.ListSectionSentences(label);
  }

 private:
  struct Logits {
    SentenceScores direct;
    SentenceScores linked;  // The logarithm of a factor for what a sentence receives over links.
  };

  SentenceScores ScoreQuery(const Query& query) const;
  Logits ComputeLogits(const Query& query) const;
  SentenceScores MatchAnswerTypes(std::string_view question) const;
  SentenceScores FollowLinks(const SentenceScores& probabilities, const SentenceScores& factors,
                             int hop_index) const;

  std::span<const Sentence> sentences_;
  PassageEmbeddingSpan embeddings_;
  WordIndex words_;
  SentenceLinks links_;
  SentenceScores start_proximities_;
  Logits priors_;                            // The terms that no question changes.
  std::vector<unsigned> answer_type_masks_;  // For each sentence, a bit for each type that it has.
};

}  // namespace seqsplit
