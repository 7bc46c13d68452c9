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

// After a summary or a list, an instruction such as "Keep going from Article 9" continues that
// task.
bool MayContinueTask(std::string_view request) {
  static const TextPattern kQuestion(
      R"((?i)\?|^\W*(?:wh(?:o|om|ose|at|ich|en|ere|y)|how|is|are|does|can|may|must)\b)");
  static const TextPattern kContinuation(
      R"((?i)\b(?:keep (?:going|on)|(?:go|carry|move) on|pick (?:it )?up|onwards?|the (?:rest|same))"
      R"(|(?:you|please) (?:continue|resume|proceed|finish|do)|(?:next|remaining|other|later) (?:\w+ )?(?:sections|articles|clauses|ones))\b)"
      R"(|^\W*(?:continue|resume|proceed|finish|next|now)\b)");
  return !kQuestion.OccursIn(request) || kContinuation.OccursIn(request);
}

// `sentences` are those of the first query. `previous_scope` is that of the question before it.
RequestScope ClassifyTurn(const RequestClassifier& classifier, std::span<const Query> queries,
                          std::span<const std::string> sentences, RequestScope previous_scope) {
  const auto classify_query = [&](const Query& query) {
    return classifier.ClassifyRequest(query.text, query.embeddings.front());
  };
  const Query& query = queries.front();
  // "And for the tenant?" asks for a list if the question before it did, and says nothing by
  // itself.
  if (ContinuesEarlierQuestion(query.text))
    return std::max(previous_scope, classify_query(queries.back()));
  RequestScope scope = classify_query(query);
  if (DependsOnEarlierQuestion(query.text)) {
    // The earlier question supplies the subject that this one lacks.
    const RequestScope joined_scope = classify_query(queries.back());
    scope = scope == RequestScope::kProbablyClause ? joined_scope : std::max(scope, joined_scope);
  }
  bool is_uncertain = previous_scope >= RequestScope::kUncertain && MayContinueTask(query.text);
  // One question about a clause must not decide for another question beside it.
  if (std::ranges::count(query.text, '?') > 1) {
    const auto embeddings = std::span(query.embeddings).subspan(1);
    for (size_t index = 0; index < embeddings.size(); ++index) {
      const std::string& sentence = sentences.last(embeddings.size())[index];
      is_uncertain =
          is_uncertain ||
          (sentence.contains('?') && !ContinuesEarlierQuestion(sentence) &&
           classifier.ClassifyRequest(sentence, embeddings[index]) >= RequestScope::kUncertain);
    }
  }
  return is_uncertain ? std::max(scope, RequestScope::kUncertain) : scope;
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
  RequestScope previous_scope = RequestScope::kClause;
  for (size_t index = 0; index < turns.size(); ++index) {
    TurnQuestion& question = questions[index];
    for (Query& query : question.queries) {
      for (QueryEmbedding& embedding : query.embeddings) embedding = *next_embedding++;
    }
    if (question.queries.empty()) continue;
    const std::string_view request = turns[index].request;
    question.scope = NamesWholeDocumentTask(request)
                         ? RequestScope::kWholeDocument
                         : ClassifyTurn(classifier, question.queries,
                                        ListQuestionSentences(request), previous_scope);
    previous_scope = question.scope;
  }
  return questions;
}

}  // namespace seqsplit
