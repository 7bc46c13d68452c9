#include "selection/sentence_ranker.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "kernels/portable_math.h"
#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

// A feature's weights in the two logits.
struct FeatureWeights {
  double direct = 0;
  double linked = 0;
};
constexpr FeatureWeights kStateAttention{0.75};
constexpr FeatureWeights kDeviationAttention{0.57};
constexpr FeatureWeights kDeviationSimilarity{0.24};
constexpr FeatureWeights kBestCosine{0.41};
constexpr FeatureWeights kLastCosine{0, 0.22};
constexpr FeatureWeights kBm25{0.31};
constexpr FeatureWeights kStemPairs{0.6, -1.01};
constexpr FeatureWeights kAnswerType{1.21, 0.91};
constexpr FeatureWeights kPreambleQuestion{2.2};
constexpr FeatureWeights kHasQuantity{0.47};
constexpr FeatureWeights kStartsSection{0.62};
constexpr FeatureWeights kLogLength{-0.22, 0.17};
constexpr FeatureWeights kCentrality{0.11, -0.5};
constexpr FeatureWeights kOverridesOtherText{0, 0.8};
constexpr FeatureWeights kDirectLogit{0, 0.14};

constexpr double kStateSharpness = 40;
constexpr double kDeviationSharpness = 10;
constexpr double kLinkSourceSharpness = 1.6;
constexpr double kRelevanceSharpness = 1.3;
// Links from less probable sentences change no rank that matters.
constexpr double kMinLinkSourceProbability = 0.002;

// Returns a link's weight as the first and as the second hop of a chain.
std::array<double, 2> GetLinkWeights(LinkKind kind) {
  switch (kind) {
    case LinkKind::kCitedSection:
      return {0.2, 0.055};
    case LinkKind::kCitedAttachment:
      return {0.2, 0.5};
    case LinkKind::kCitingSentence:
      return {0.15, 0.025};
    case LinkKind::kDefinition:
      return {0.18, 0.063};
    case LinkKind::kInlineDefinition:
      return {0.062, 0.089};
    case LinkKind::kUseOfTerm:
      return {0.019, 0.088};
    case LinkKind::kSameSentence:
      return {0.15, 0.042};
    case LinkKind::kSameSection:
      return {0.032, 0.039};
    case LinkKind::kSimilarWords:
      return {0.087, 0.009};
  }
  std::unreachable();
}

struct AnswerType {
  TextPattern question;
  TextPattern answer;
};

// Periods, amounts of money, percentages and dates.
std::span<const AnswerType> GetAnswerTypes() {
  static const AnswerType kTypes[] = {
      {TextPattern(R"((?i)how (?:long|soon|often|far in adv|quickly|fast|much (?:\w+ ){0,3}notice)"
                   R"(|many (?:\w+ )?(?:day|month|year|week|hour))|what period|\bwhen\b|deadline)"),
       TextPattern(
           R"((?i)(?:\d\)?|one|two|three|four|five|six|seven|eight|nine|ten|twelve|ty|teen))"
           R"([\s-]+(?:\w+\s+)?(?:day|month|year|week|hour|minute))")},
      {TextPattern(R"((?i)how much(?! (?:\w+ ){0,3}notice)|amount|price|\bfees?\b|\bcost)"),
       TextPattern(R"((?i)\$|£|€|dollars|\b(?:USD|EUR|GBP))")},
      {TextPattern(R"((?i)percent|\brate\b|\bshare\b|stake|holding)"),
       TextPattern("(?i)%|per ?cent")},
      {TextPattern(R"((?i)\bdate\b|\bwhen\b)"), TextPattern(R"(\b(?:19|20)\d\d\b)")}};
  return kTypes;
}

// The parties and the date stand near the start.
bool AsksAboutPreamble(std::string_view question) {
  static const TextPattern kQuestion(
      R"((?i)\bpart(?:y|ies) to\b|(?:who|which|names?)\b.{0,30}\b(?:counter)?part(?:y|ies)\b|\bwho is the\b)"
      R"(|\bdate of (?:this|the)|\bdated\b|\beffect|\b(?:start|begin|commence|signed|made|entered)\b.{0,8}$)");
  return kQuestion.OccursIn(question);
}

unsigned ComputeAnswerTypeMask(std::string_view text, TextPattern AnswerType::* pattern) {
  unsigned mask = 0;
  for (const AnswerType& type : GetAnswerTypes())
    mask = 2 * mask + unsigned{(type.*pattern).OccursIn(text)};
  return mask;
}

template <typename Range, typename Function>
SentenceScores MapToScores(const Range& elements, const Function& compute_score) {
  SentenceScores scores(elements.size());
  std::ranges::transform(elements, scores.begin(), compute_score);
  return scores;
}

double SumScores(const SentenceScores& scores) {
  return std::accumulate(scores.begin(), scores.end(), 0.0);
}

void AddFeature(FeatureWeights weights, const SentenceScores& values, auto& logits) {
  AddScores(weights.direct, values, logits.direct);
  AddScores(weights.linked, values, logits.linked);
}

SentenceScores CenterScores(const SentenceScores& scores) {
  const double mean = SumScores(scores) / static_cast<double>(scores.size());
  return MapToScores(scores, [&](double score) { return score - mean; });
}

SentenceScores StandardizeScores(const SentenceScores& scores) {
  const SentenceScores centered = CenterScores(scores);
  const double square_sum =
      std::inner_product(centered.begin(), centered.end(), centered.begin(), 0.0);
  const double deviation = std::sqrt(square_sum / static_cast<double>(scores.size())) + 1e-6;
  return MapToScores(centered, [&](double score) { return score / deviation; });
}

SentenceScores ComputeSoftmax(const SentenceScores& logits, double sharpness) {
  const double max_logit = std::ranges::max(logits);
  const SentenceScores powers = MapToScores(
      logits, [&](double logit) { return ComputeExp((logit - max_logit) * sharpness); });
  const double sum = SumScores(powers);
  return MapToScores(powers, [&](double power) { return power / sum; });
}

// Each query token spreads one unit over the sentences, so a token that matches few of them counts
// more there. Returns the logarithm of what each sentence gets, relative to an even share.
SentenceScores ComputeLogAttention(std::span<const SentenceScores> similarities, double sharpness) {
  SentenceScores attention;
  for (const SentenceScores& token_similarities : similarities) {
    AddScores(
        static_cast<double>(token_similarities.size()) / static_cast<double>(similarities.size()),
        ComputeSoftmax(token_similarities, sharpness), attention);
  }
  return MapToScores(attention, [](double share) { return ComputeLog(share + 0.01); });
}

SentenceScores ComputeStandardCosines(std::span<const float> direction,
                                      PassageEmbeddingSpan embeddings) {
  return StandardizeScores(MapToScores(embeddings, [&](const auto& embedding) {
    return ComputeDotProduct(direction, embedding->direction);
  }));
}

}  // namespace

void AddScores(double weight, const SentenceScores& scores, SentenceScores& sums) {
  sums.resize(scores.size());
  for (size_t index = 0; index < scores.size(); ++index) sums[index] += weight * scores[index];
}

SentenceRanker::SentenceRanker(std::span<const Sentence> sentences)
    : sentences_(sentences), words_(sentences), links_(sentences, words_) {
  constexpr double kPreambleByteCount = 1000;
  for (size_t index = 0; index < sentences.size(); ++index) {
    start_proximities_.push_back(ComputeExp(-sentences[index].text_offset / kPreambleByteCount));
    answer_type_masks_.push_back(ComputeAnswerTypeMask(sentences[index].text, &AnswerType::answer));
  }
}

void SentenceRanker::SetEmbeddings(PassageEmbeddingSpan embeddings) {
  static const TextPattern kOverride(
      "(?i)notwithstanding|amended|replaced|deleted|in lieu|supersede");
  embeddings_ = embeddings;
  std::vector<float> centroid(embeddings.front()->direction.size());
  for (const auto& embedding : embeddings)
    std::ranges::transform(centroid, embedding->direction, centroid.begin(), std::plus());
  AddFeature(kCentrality, ComputeStandardCosines(centroid, embeddings), priors_);
  AddFeature(kHasQuantity, MapToScores(answer_type_masks_, [](unsigned mask) { return mask != 0; }),
             priors_);
  const auto add_prior = [&](FeatureWeights weights, const auto& compute_value) {
    AddFeature(weights, MapToScores(sentences_, compute_value), priors_);
  };
  add_prior(kStartsSection,
            [](const Sentence& sentence) { return sentence.boundary == Boundary::kHeading; });
  add_prior(kOverridesOtherText,
            [](const Sentence& sentence) { return kOverride.OccursIn(sentence.text); });
  add_prior(kLogLength, [](const Sentence& sentence) {
    return ComputeLog(static_cast<double>(sentence.text.size()) / kTypicalSentenceByteCount);
  });
}

bool SentenceRanker::IsEnglishQuery(const SentenceEncoder& encoder, std::string_view query) const {
  const size_t special_token_count = encoder.TokenizeText("").size();
  return words_.IsEnglishQuery(query, [&](std::string_view word) {
    return encoder.TokenizeText(word).size() - special_token_count;
  });
}

SentenceScores SentenceRanker::MatchAnswerTypes(std::string_view question) const {
  const unsigned question_mask = ComputeAnswerTypeMask(question, &AnswerType::question);
  return MapToScores(answer_type_masks_,
                     [&](unsigned mask) { return (mask & question_mask) != 0; });
}

SentenceRanker::Logits SentenceRanker::ComputeLogits(const Query& query) const {
  Logits logits = priors_;
  const TokenSimilarities similarities = MatchTokens(query.embeddings.front(), embeddings_);
  AddFeature(kStateAttention, ComputeLogAttention(similarities.states, kStateSharpness), logits);
  AddFeature(kDeviationAttention, ComputeLogAttention(similarities.deviations, kDeviationSharpness),
             logits);
  SentenceScores similarity_sums;
  for (const SentenceScores& scores : similarities.deviations)
    AddScores(1, scores, similarity_sums);
  AddFeature(kDeviationSimilarity, StandardizeScores(similarity_sums), logits);

  // In a question of several sentences, the last one usually asks for the end of the chain.
  SentenceScores best_cosines =
      ComputeStandardCosines(query.embeddings.back().direction, embeddings_);
  AddFeature(kLastCosine, best_cosines, logits);
  for (size_t index = 1; index + 1 < query.embeddings.size(); ++index) {
    std::ranges::transform(best_cosines,
                           ComputeStandardCosines(query.embeddings[index].direction, embeddings_),
                           best_cosines.begin(), std::ranges::max);
  }
  AddFeature(kBestCosine, best_cosines, logits);

  const SentenceScores bm25_scores = words_.ScoreBm25(query.text);
  const double bm25_scale = 1 / (std::ranges::max(bm25_scores) + 1);
  AddFeature(kBm25, MapToScores(bm25_scores, [&](double score) { return score * bm25_scale; }),
             logits);
  const auto compress_score = [](double score) { return ComputeLog(1 + score / 4); };
  AddFeature(kStemPairs, MapToScores(words_.ScoreStemPairs(query.text), compress_score), logits);
  AddFeature(kAnswerType, MatchAnswerTypes(query.text), logits);
  if (AsksAboutPreamble(query.text)) AddFeature(kPreambleQuestion, start_proximities_, logits);
  AddFeature(kDirectLogit, CenterScores(logits.direct), logits);
  return logits;
}

SentenceScores SentenceRanker::FollowLinks(const SentenceScores& probabilities,
                                           const SentenceScores& factors, int hop_index) const {
  SentenceScores received(probabilities.size());
  for (int index = 0; index < std::ssize(probabilities); ++index) {
    if (probabilities[index] < kMinLinkSourceProbability) continue;
    for (const auto& [kind, target_index, strength] : links_.ListLinks(index)) {
      received[target_index] +=
          probabilities[index] * strength * GetLinkWeights(kind)[hop_index] * factors[target_index];
    }
  }
  return received;
}

SentenceScores SentenceRanker::ScoreQuery(const Query& query) const {
  const Logits logits = ComputeLogits(query);
  const SentenceScores factors = MapToScores(logits.linked, ComputeExp);
  const SentenceScores first_hop =
      FollowLinks(ComputeSoftmax(logits.direct, kLinkSourceSharpness), factors, 0);
  SentenceScores second_sources;
  AddScores(1 / (1 + SumScores(first_hop)), first_hop, second_sources);
  SentenceScores sums = ComputeSoftmax(logits.direct, 1);
  AddScores(1, first_hop, sums);
  AddScores(1, FollowLinks(second_sources, factors, 1), sums);
  return MapToScores(sums, [](double sum) { return ComputeLog(sum + 1e-30); });
}

SentenceScores SentenceRanker::ComputeRelevances(std::span<const Query> queries) const {
  SentenceScores logits;
  for (const Query& query : queries) AddScores(query.weight, ScoreQuery(query), logits);
  return ComputeSoftmax(logits, kRelevanceSharpness);
}

}  // namespace seqsplit
