#include "selection/turn_questions.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "selection/message_parts.h"
#include "selection/routing/probe_features.h"
#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

// The share of a follow-up's search that includes the earlier question.
constexpr double kDependentContextWeight = 0.7;
constexpr double kIndependentContextWeight = 0.15;
constexpr size_t kMaxSentenceEmbeddingCount = 8;
// Without a classifier, a shorter follow-up takes its topic from the earlier question.
constexpr size_t kMinIndependentRequestByteCount = 24;
constexpr size_t kInstructionChunkByteCount = 800;
constexpr size_t kInstructionOverlapByteCount = 100;
constexpr size_t kMaxInstructionByteCount = 8 * kInstructionChunkByteCount;

// The probe can miss the second task of "Who is the tenant? Translate it into Arabic."
std::vector<RequestClass> ClassifyWholeDocumentSentences(std::string_view request,
                                                         const RoutingOptions& routing) {
  // Unlike a search, this also splits before a lower-case letter.
  static const TextPattern kSeparator(R"((?<=[a-z]{3}[.!]|\d\.|\?)\s+)");
  // The probes take this for a request about the whole document, which it is only if it is alone.
  static const TextPattern kDocumentReference(
      R"((?i)^(?:please )?(?:see|find) (?:the )?(?:attach\w+|above|below)(?: \w+)?\W*$)");
  std::vector<std::string> sentences;
  for (const std::string& text : ListQuestionSentences(request)) {
    for (const std::string_view sentence : kSeparator.SplitText(text)) {
      if (!sentence.empty() && !kDocumentReference.OccursIn(sentence))
        sentences.emplace_back(sentence);
    }
  }
  if (sentences.size() <= 1) return {};
  const std::vector<RequestClass> classes = routing.classify_requests(sentences);
  std::vector<std::string_view> candidates;
  std::vector<RequestClass> candidate_classes;
  for (size_t index = 0; index < sentences.size(); ++index) {
    if (classes[index].scope != RequestScope::kWholeDocument || classes[index].is_continuation)
      continue;
    candidates.push_back(sentences[index]);
    candidate_classes.push_back(classes[index]);
  }
  if (candidates.empty() || !routing.classify_lines) return candidate_classes;
  // A greeting or a signature is not about passages either, but it requests nothing.
  const std::vector<LineRole> roles = routing.classify_lines(candidates);
  std::vector<RequestClass> request_classes;
  for (size_t index = 0; index < roles.size(); ++index) {
    if (roles[index] == LineRole::kRequest) request_classes.push_back(candidate_classes[index]);
  }
  return request_classes;
}

std::vector<RequestClass> ClassifyTurns(std::span<const std::string> requests,
                                        const RoutingOptions& routing) {
  const RequestClassifier& classify_requests = routing.classify_requests;
  std::vector<RequestClass> classes =
      classify_requests ? classify_requests(requests) : std::vector<RequestClass>(requests.size());
  const RequestClass* previous_class = nullptr;
  for (size_t index = 0; index < requests.size(); ++index) {
    if (requests[index].empty()) continue;
    RequestClass& result = classes[index];
    if (!classify_requests)
      result.is_continuation = requests[index].size() < kMinIndependentRequestByteCount;
    if (previous_class == nullptr) {
      result.is_continuation = false;
    } else if (result.is_continuation) {
      // "And for the tenant?" asks for a list if the request before it did.
      result.scope = previous_class->scope;
      result.kind = previous_class->kind;
      result.whole_document_kind = previous_class->whole_document_kind;
    }
    // A digest is no safer than passages for a request with a sentence that needs every word.
    if (result.scope == RequestScope::kPassages ||
        (routing.allows_digests && result.scope == RequestScope::kUncertain &&
         result.whole_document_kind)) {
      for (const RequestClass& part : ClassifyWholeDocumentSentences(requests[index], routing)) {
        result.scope = RequestScope::kUncertain;
        if (part.whole_document_kind == RequestKind::kEveryWord)
          result.whole_document_kind = RequestKind::kEveryWord;
      }
    }
    previous_class = &result;
  }
  return classes;
}

Query BuildQuery(std::span<const std::string> sentences, double weight,
                 std::vector<std::string>& texts_to_embed) {
  Query query{.text = JoinSentences(sentences), .weight = weight};
  const size_t part_count =
      sentences.size() == 1 ? 0 : std::min(sentences.size(), kMaxSentenceEmbeddingCount);
  texts_to_embed.push_back(query.text);
  std::ranges::copy(sentences.last(part_count), std::back_inserter(texts_to_embed));
  query.embeddings.resize(1 + part_count);
  return query;
}

// A question that occupied the selector's pool would leave another call's document one thread.
std::vector<QueryEmbedding> EmbedOnCallingThread(const SentenceEncoder& encoder,
                                                 std::span<const std::string> texts) {
  ThreadPool calling_thread(1);
  return EmbedQueries(calling_thread, encoder, texts);
}

}  // namespace

std::string JoinSentences(std::span<const std::string> sentences) {
  return fmt::to_string(fmt::join(sentences, " "));
}

Query EmbedRequest(const SentenceEncoder& encoder, std::string_view request) {
  std::vector<std::string> texts;
  Query query = BuildQuery(ListQuestionSentences(request), 1, texts);
  query.embeddings = EmbedOnCallingThread(encoder, texts);
  return query;
}

std::vector<TurnQuestion> ReadTurnQuestions(const SentenceEncoder& encoder,
                                            const RoutingOptions& routing,
                                            std::span<const UserTurn> turns) {
  std::vector<std::string> requests;
  for (const UserTurn& turn : turns) {
    const bool uses_outer_text = turn.request.empty() && routing.forces_passages;
    requests.push_back(RemoveQuestionLabels(uses_outer_text ? turn.outer_text : turn.request));
  }
  const std::vector<RequestClass> classes = ClassifyTurns(requests, routing);

  std::vector<TurnQuestion> questions;
  std::vector<std::string> texts;
  std::vector<std::string> context;  // The last question that depends on no other.
  for (size_t index = 0; index < turns.size(); ++index) {
    const auto [scope, kind, is_continuation, refers_to_pasted_text, whole_document_kind] =
        classes[index];
    questions.push_back(
        {.scope = scope,
         .kind = kind,
         .whole_document_kind = whole_document_kind,
         .is_continuation = is_continuation,
         .has_unbounded_pasted_text = refers_to_pasted_text && !turns[index].outer_text.empty()});
    std::vector<Query>& queries = questions.back().queries;
    const std::vector<std::string> sentences = ListQuestionSentences(requests[index]);
    if (sentences.empty()) continue;
    queries.push_back(BuildQuery(sentences, 1, texts));
    if (!context.empty()) {
      std::vector<std::string> joined_sentences = context;
      std::ranges::copy(sentences, std::back_inserter(joined_sentences));
      queries.push_back(
          BuildQuery(joined_sentences,
                     is_continuation ? kDependentContextWeight : kIndependentContextWeight, texts));
      queries.front().weight -= queries.back().weight;
    }
    if (!is_continuation) context = sentences;
  }
  if (routing.forces_passages) questions.back().scope = RequestScope::kPassages;

  std::vector<QueryEmbedding> embeddings = EmbedOnCallingThread(encoder, texts);
  auto next_embedding = std::make_move_iterator(embeddings.begin());
  for (TurnQuestion& question : questions) {
    for (Query& query : question.queries) {
      for (QueryEmbedding& embedding : query.embeddings) embedding = *next_embedding++;
    }
  }
  return questions;
}

bool MayInstructWholeDocumentTask(std::string_view system_text, const RoutingOptions& routing) {
  if (system_text.empty()) return false;
  if (!routing.classify_requests || system_text.size() > kMaxInstructionByteCount) return true;
  std::vector<std::string> inputs;
  for (size_t offset = 0; offset == 0 || offset + kInstructionOverlapByteCount < system_text.size();
       offset += kInstructionChunkByteCount) {
    inputs.push_back(FormatInstructionInput(
        system_text.substr(offset, kInstructionChunkByteCount + kInstructionOverlapByteCount)));
  }
  return std::ranges::count(routing.classify_requests(inputs), RequestScope::kWholeDocument,
                            &RequestClass::scope) > 0;
}

std::vector<std::string> ListQuestionSentences(std::string_view request) {
  static const TextPattern kSeparator(R"(</\w+>|\s*\n(?![a-z])|(?<=[a-z]{3}[.!]|\?)\s+(?=[A-Z]))");
  static const TextPattern kIgnored(
      R"((?i)^[[:punct:]\s]*$|^[\w ]{0,20}:$|^\s*)"
      R"((?:please )?(?:answer\b|reply\b|respond\b|be (?:brief|concise|precise|specific)|keep (?:it|your|the answer))"
      R"(|use only|do not|don't|cite\b|think\b|thank|you are (?:an?|our|my)\b|act as|here(?: is|'s| are))"
      R"(|(?:below|attached) (?:is|are)|read (?:the|this)|if (?:the answer|you (?:cannot|can't|do not|don't) (?:find|know))))"
      R"((?!.*(?:\?|: \w| and (?:tell|find|give))))");
  const std::string text = RemoveQuestionLabels(request);
  std::vector<std::string_view> sentences = kSeparator.SplitText(text);
  const auto is_ignored = [](std::string_view sentence) { return kIgnored.OccursIn(sentence); };
  if (!std::ranges::all_of(sentences, is_ignored)) std::erase_if(sentences, is_ignored);
  return {sentences.begin(), sentences.end()};
}

}  // namespace seqsplit
