#include "selection/request_classifier.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <cmath>
#include <valarray>

#include "kernels/portable_math.h"
#include "selection/text_pattern.h"

namespace seqsplit {

std::string_view GetRequestExamplesText();
std::string_view GetRequestWordsText();

namespace {

constexpr int kTrainingStepCount = 800;
constexpr float kLearningRate = 3;
constexpr float kWeightDecay = 0.0003F;
// Selection for a whole-document request costs a wrong answer, and the opposite error only time.
constexpr double kMinWholeDocumentProbability = 0.33;
// Whole-document requests in unfamiliar words get probabilities far below that threshold.
constexpr double kMaxClauseProbability = 0.01;
constexpr double kMaxClauseProbabilityWithDocumentAsSubject = 0.001;

// Matches the words on the lines of request_words.txt that start with `kind`. A star is any ending.
TextPattern CompileWordList(const std::string& kind) {
  std::string alternatives;
  for (const TextPattern::Match& line :
       TextPattern("(?m)^" + kind + "( .+)").FindAllMatches(GetRequestWordsText())) {
    alternatives += line[1];
  }
  std::ranges::replace(alternatives, ' ', '|');
  boost::algorithm::replace_all(alternatives, "*", ".*");
  return TextPattern("(?i)^(?:" + alternatives.substr(1) + ")$");
}

struct WordLists {
  TextPattern any{"[A-Za-z]{2,}"};
  TextPattern task = CompileWordList("task");
  TextPattern topic = CompileWordList("topic");
  TextPattern neutral = CompileWordList("neutral");
};

const WordLists& GetWordLists() {
  static const WordLists kLists;
  return kLists;
}

// A request about the whole document names a task, such as a review, and no topic of a clause.
std::array<float, 9> ComputeWordingFeatures(std::string_view request) {
  const WordLists& lists = GetWordLists();
  static const TextPattern kNamesOneClause(
      R"((?i)\b(?:section|clause|article|paragraph|provision|sentence|exhibit|schedule) (?:\d|(?-i:[A-Z])\b|on |about ))"
      R"(|\b(?:the|an?|any) (?!most important)(?:[\w-]+ ){1,3}(?:clause|provision)\b|\b(?:say|anything) about\b)");
  static const TextPattern kAsksForOneFact(
      R"((?i)\b(?:whom?|when|whether|how (?:long|much|many|often|soon|quickly))\b)");
  static const TextPattern kRefersToDocument(
      R"((?i)\b(?:this|these|it|here|attached|the (?:two|contract|agreement|document|lease|draft|text|deal))\b)");
  static const TextPattern kAsksYesOrNoAboutTopic(
      R"((?i)(?:^|\. )(?:is|are|do|does|can|may|must) )"
      R"((?!you|this|it\b|any|the (?:contract|agreement|document)|there any))");
  float task_word_count = 0;
  float topic_word_count = 0;
  float other_word_count = 0;  // Names do not count.
  for (const TextPattern::Match& word : lists.any.FindAllMatches(request)) {
    if (lists.task.OccursIn(word[0])) {
      ++task_word_count;
    } else if (lists.topic.OccursIn(word[0])) {
      ++topic_word_count;
    } else if (!lists.neutral.OccursIn(word[0]) && word[0].front() >= 'a') {
      ++other_word_count;
    }
  }
  const auto saturate_count = [](float count) { return 2 * count / (count + 1); };
  return {saturate_count(task_word_count),
          saturate_count(topic_word_count),
          saturate_count(other_word_count),
          static_cast<float>(topic_word_count + other_word_count == 0),
          static_cast<float>(kNamesOneClause.OccursIn(request)),
          static_cast<float>(kAsksForOneFact.OccursIn(request)),
          static_cast<float>(kRefersToDocument.OccursIn(request)),
          static_cast<float>(kAsksYesOrNoAboutTopic.OccursIn(request)),
          1};
}

// Compares each token with the nearest token in the examples of each class. Whole-document requests
// have a small vocabulary, so a token that is far from all of theirs names a topic.
std::array<float, 5> ComputeNeighborFeatures(const TokenSimilarities& similarities,
                                             std::span<const LabelledRequest> examples,
                                             const LabelledRequest* excluded_example) {
  std::valarray<float> whole_cosines(similarities.deviations.size());
  std::valarray<float> clause_cosines(whole_cosines.size());
  for (size_t token = 0; token < whole_cosines.size(); ++token) {
    for (size_t index = 0; index < examples.size(); ++index) {
      if (&examples[index] == excluded_example) continue;
      float& cosine =
          (examples[index].needs_whole_document ? whole_cosines : clause_cosines)[token];
      cosine = std::max(cosine, static_cast<float>(similarities.deviations[token][index]));
    }
  }
  const std::valarray<float> margins = whole_cosines - clause_cosines;
  const auto token_count = static_cast<float>(margins.size());
  // The constants give each feature a spread of about 1.
  return {4 * (whole_cosines.min() - 0.4F), 5 * (whole_cosines.sum() / token_count - 0.6F),
          8 * margins.sum() / token_count, 3 * margins.min(), 3 * margins.max()};
}

// "What is the fee?" presupposes one answer. A question without such a singular asks for every
// answer, and those can be in any part of the document.
bool AsksForEveryAnswer(std::string_view request) {
  static const TextPattern kQuestion(
      // "What" is the object or the subject of a verb.
      R"((?i)\bwhat (?:(?:do|does|did|must|can|cannot|could|may|might|shall|should|will|would|has|have|am)\b)"
      R"((?![^.?]*\b(?:say|mean|cost|happen if)\b)|(?:is|are) (?:we|they|not|\w{3,}ed)\b(?! by\b)))"
      // A verb in the third person, or a plural noun.
      R"(|\b(?:what|which) (?:(?!does\b|happens (?:if|when|after|to|on|at|in)\b)\w{2,}[^\Wsui]s\b(?!'|’))"
      R"(|\w+ \w{2,}[^\Wsui]s (?:do|are|must|can|could|may|will|should|have)\b))"
      // Every occasion or manner that is possible.
      R"(|(?:^|[.,?] |and )(?:when|where|how) (?:can|could|may|might)\b)");
  return kQuestion.OccursIn(request);
}

float ComputeProbability(std::span<const float> weights, std::span<const float> features) {
  return static_cast<float>(1 / (1 + ComputeExp(-ComputeDotProduct(weights, features))));
}

}  // namespace

std::string ExtractSubject(std::string_view request) {
  const WordLists& lists = GetWordLists();
  std::string subject;
  for (const TextPattern::Match& word : lists.any.FindAllMatches(request)) {
    if (lists.task.OccursIn(word[0])) continue;
    if (lists.topic.OccursIn(word[0]) || !lists.neutral.OccursIn(word[0]))
      subject.append(word[0]).append(" ");
  }
  return subject;
}

bool NamesWholeDocumentTask(std::string_view request) {
  static const TextPattern kPhrases(
      R"((?im)\b(?:summari[sz]e|summary(?! judg| dismiss)|overview|synopsis|tl;?dr|proofread|translate|rewrite|compare)\b)"
      R"(|(?:^|[.,:;?] |\b(?:please|you|and|then|also) )(?:list|enumerate|tabulate|itemi[sz]e|count)\b)"
      R"(|\b(?:a|an|as|into) (?:\w+ )?(?:table|timeline|checklist|outline)\b|\b(?:a|full|complete) list of\b)"
      R"(|\b(?:are|find|show|name|give|identify|extract|quote|state|out|me) (?:all|every|everything|each)\b)"
      R"(|\b(?:key|main|important|essential) (?:\w+ )?(?:terms|points|provisions|clauses)\b)"
      R"(|\bwhole (?:thing|document|contract|agreement|lease)\b|\bhow many (?:sections|clauses|pages|words|times does)\b)");
  return kPhrases.OccursIn(request);
}

std::vector<LabelledRequest> ParseLabelledRequests(std::string_view lines) {
  static const TextPattern kLine(R"((?m)^(whole|clause) (.+))");
  std::vector<LabelledRequest> requests;
  for (const TextPattern::Match& match : kLine.FindAllMatches(lines)) {
    requests.push_back({std::string(match[2]), match[1] == "whole"});
  }
  return requests;
}

RequestClassifier::RequestClassifier(ThreadPool& pool, const SentenceEncoder& encoder)
    : examples_(ParseLabelledRequests(GetRequestExamplesText())) {
  const auto example_count = static_cast<float>(examples_.size());
  std::vector<std::string> texts(examples_.size());
  std::ranges::transform(examples_, texts.begin(), &LabelledRequest::text);
  const std::vector<QueryEmbedding> embeddings = EmbedQueries(pool, encoder, texts);
  mean_direction_.resize(embeddings.front().direction.size());
  for (const QueryEmbedding& embedding : embeddings) {
    example_embeddings_.push_back(QuantizeEmbedding(embedding));
    for (size_t index = 0; index < mean_direction_.size(); ++index) {
      mean_direction_[index] += embedding.direction[index] / example_count;
    }
  }
  std::vector<std::vector<float>> features(examples_.size());
  pool.ParallelFor(static_cast<int>(examples_.size()), [&](int index) {
    features[index] = ComputeFeatures(texts[index], embeddings[index], &examples_[index]);
  });

  weights_.resize(features.front().size());
  for (int step = 0; step < kTrainingStepCount; ++step) {
    const std::vector<float> old_weights = weights_;
    for (float& weight : weights_) weight *= 1 - kLearningRate * kWeightDecay;
    for (size_t example = 0; example < examples_.size(); ++example) {
      const float error = static_cast<float>(examples_[example].needs_whole_document) -
                          ComputeProbability(old_weights, features[example]);
      const float factor = kLearningRate * error / example_count;
      for (size_t index = 0; index < weights_.size(); ++index)
        weights_[index] += factor * features[example][index];
    }
  }
}

std::vector<float> RequestClassifier::ComputeFeatures(
    std::string_view request, const QueryEmbedding& embedding,
    const LabelledRequest* excluded_example) const {
  std::vector<float> features(mean_direction_.size());
  std::ranges::transform(embedding.direction, mean_direction_, features.begin(), std::minus());
  const float norm = std::sqrt(ComputeDotProduct(features, features));
  for (float& feature : features) feature /= norm;
  std::ranges::copy(ComputeWordingFeatures(request), std::back_inserter(features));
  std::ranges::copy(ComputeNeighborFeatures(MatchTokens(embedding, example_embeddings_), examples_,
                                            excluded_example),
                    std::back_inserter(features));
  return features;
}

RequestScope RequestClassifier::ClassifyRequest(std::string_view request,
                                                const QueryEmbedding& embedding) const {
  static const TextPattern kHasDocumentAsSubject(
      R"((?i)\b(?:this|here)\W*$|\b(?:would|will|could|should|is|does) (?:(?:this|it)\b(?! (?:contract|agreement|document|lease|say))|)"
      R"((?<!does )(?:this|the) (?:contract|agreement|document|lease)\b))");
  static const TextPattern kAsksForOneFactOrClause(
      R"((?i)\bhow (?:long|much|many|often|soon|quickly|fast|far)\b|\b(?:who (?:is|are)|which company is) the\b)"
      R"(|\bname of\b|\b(?:section|clause|article|paragraph|exhibit|schedule) (?:\d|(?-i:[A-Z]|[IVX]+)\b))");
  // These ask for every occurrence, for a range of sections, or for a judgement.
  static const TextPattern kMayNeedManyClauses(
      R"((?i)\b(?:various|different|ways|places|situations|circumstances|scenarios|grounds|kinds|sorts|types|altogether|in total)"
      R"(|(?:which|what|many) (?:\w+ )?(?:clauses|sections|provisions|parts)|(?:sections|articles|clauses|pages) (?:\d+|[IVX]+))"
      R"(|(?:any(?:thing|where)|where) else|elsewhere|(?:with|against) the rest)"
      R"(|keep going|carry on|onwards?|(?:continue|resume|go on) (?:from|with|at))"
      R"(|justified|worth|sensible|realistic|(?:un)?fair|adequate|excessive|too (?:\w+)|enough\W*$|in line with)\b)");
  const float probability = ComputeProbability(weights_, ComputeFeatures(request, embedding));
  if (NamesWholeDocumentTask(request) || !(probability < kMinWholeDocumentProbability)) {
    return RequestScope::kWholeDocument;
  }
  if (kMayNeedManyClauses.OccursIn(request)) return RequestScope::kUncertain;
  if (kAsksForOneFactOrClause.OccursIn(request)) return RequestScope::kClause;
  if (AsksForEveryAnswer(request)) return RequestScope::kUncertain;
  if (kHasDocumentAsSubject.OccursIn(request)) {
    return probability < kMaxClauseProbabilityWithDocumentAsSubject ? RequestScope::kClause
                                                                    : RequestScope::kUncertain;
  }
  return probability < kMaxClauseProbability ? RequestScope::kClause
                                             : RequestScope::kProbablyClause;
}

}  // namespace seqsplit
