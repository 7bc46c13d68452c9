#include "selection/turn_questions.h"

#include <fmt/ranges.h>

#include "selection/message_parts.h"
#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

// The share of a follow-up's search that includes the earlier question.
constexpr double kDependentContextWeight = 0.7;
constexpr double kIndependentContextWeight = 0.15;
constexpr size_t kMaxSentenceEmbeddingCount = 8;

bool ContinuesEarlierQuestion(std::string_view question) {
  static const TextPattern kContinuation(
      R"((?i)^\W*(?:(?:and|or|same|(?:what|how) about|what if)\b(?:\W+\w++){0,5})"
      R"(|(?:(?:by|to|for) )?(?:whom?|when|where|why|how (?:long|much|many|often|soon))\b)"
      R"((?:(?:\W+\w++){0,3}\W+(?:it|that|they|them|those))?)\W*$)");
  return kContinuation.OccursIn(question);
}

bool DependsOnEarlierQuestion(std::string_view question) {
  static const TextPattern kReference(
      R"((?i)^\W*(?:and|but|so|what if)\b|\b(?:they|them|those|such|else)\b)"
      R"(|\b(?:it|that|this|one|then|so)\W*$)");
  return ContinuesEarlierQuestion(question) || kReference.OccursIn(question);
}

// "And for the tenant?" asks for a list if the question before it did, and says nothing by itself.
bool NeedsWholeDocument(const RequestClassifier& classifier, std::span<const Query> queries) {
  const auto classify_query = [&](const Query& query) {
    return classifier.NeedsWholeDocument(query.text, query.embeddings.front());
  };
  const std::string& question = queries.front().text;
  return (!ContinuesEarlierQuestion(question) && classify_query(queries.front())) ||
         (DependsOnEarlierQuestion(question) && classify_query(queries.back()));
}

Query BuildQuery(std::span<const std::string> sentences, double weight,
                 std::vector<std::string>& texts_to_embed) {
  Query query{.text = fmt::to_string(fmt::join(sentences, " ")), .weight = weight};
  const size_t part_count =
      sentences.size() == 1 ? 0 : std::min(sentences.size(), kMaxSentenceEmbeddingCount);
  texts_to_embed.push_back(query.text);
  std::ranges::copy(sentences.last(part_count), std::back_inserter(texts_to_embed));
  query.embeddings.resize(1 + part_count);
  return query;
}

}  // namespace

std::vector<TurnQuestion> ReadTurnQuestions(const SentenceEncoder& encoder,
                                            const RequestClassifier& classifier,
                                            std::span<const UserTurn> turns) {
  std::vector<TurnQuestion> questions;
  std::vector<std::string> texts;
  std::vector<std::string> context;  // The last question that depends on no other.
  for (const UserTurn& turn : turns) {
    std::vector<Query>& queries = questions.emplace_back().queries;
    const std::vector<std::string> sentences = ListQuestionSentences(turn.request);
    if (sentences.empty()) continue;
    queries.push_back(BuildQuery(sentences, 1, texts));
    const bool is_dependent = !context.empty() && DependsOnEarlierQuestion(queries.front().text);
    if (!context.empty()) {
      std::vector<std::string> joined_sentences = context;
      std::ranges::copy(sentences, std::back_inserter(joined_sentences));
      queries.push_back(
          BuildQuery(joined_sentences,
                     is_dependent ? kDependentContextWeight : kIndependentContextWeight, texts));
      queries.front().weight -= queries.back().weight;
    }
    if (!is_dependent) context = sentences;
  }

  // A question that occupied the selector's pool would leave another call's document one thread.
  ThreadPool calling_thread(1);
  std::vector<QueryEmbedding> embeddings = EmbedQueries(calling_thread, encoder, texts);
  auto next_embedding = std::make_move_iterator(embeddings.begin());
  for (size_t index = 0; index < turns.size(); ++index) {
    TurnQuestion& question = questions[index];
    for (Query& query : question.queries) {
      for (QueryEmbedding& embedding : query.embeddings) embedding = *next_embedding++;
    }
    question.needs_whole_document =
        !question.queries.empty() && (NamesWholeDocumentTask(turns[index].request) ||
                                      NeedsWholeDocument(classifier, question.queries));
  }
  return questions;
}

}  // namespace seqsplit
