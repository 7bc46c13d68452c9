#include "selection/request_classifier.h"

#include <algorithm>
#include <cmath>

#include "kernels/portable_math.h"
#include "selection/text_pattern.h"

namespace seqsplit {

std::string_view GetRequestExamplesText();

namespace {

constexpr int kTrainingStepCount = 400;
constexpr float kLearningRate = 4;
constexpr float kWeightDecay = 0.001F;
// Selection for a whole-document request costs a wrong answer, and the opposite error only time.
constexpr double kMinWholeDocumentProbability = 0.25;

bool NamesWholeDocumentTask(std::string_view request) {
  static const TextPattern kPhrases(
      R"((?i)\b(?:summari[sz]e|summary(?! judg| dismiss)|overview|synopsis|tl;?dr|proofread|translate|rewrite|compare)\b)"
      R"(|(?:^|[.,:;?] |\b(?:please|you|and) )(?:list|enumerate|tabulate|itemi[sz]e|count)\b)"
      R"(|\b(?:a|an|as|into) (?:\w+ )?(?:table|timeline|checklist|outline)\b|\b(?:a|full|complete) list of\b)"
      R"(|\b(?:are|find|show|name|give|identify|extract|quote|state|out|me) (?:all|every|everything|each)\b)"
      R"(|\b(?:key|main|important|essential) (?:\w+ )?(?:terms|points|provisions|clauses)\b)"
      R"(|\bwhole (?:thing|document|contract|agreement|lease)\b|\bhow many (?:sections|clauses|pages|words)\b)");
  return kPhrases.OccursIn(request);
}

float ComputeProbability(std::span<const float> weights, std::span<const float> features) {
  return static_cast<float>(1 / (1 + ComputeExp(-ComputeDotProduct(weights, features))));
}

}  // namespace

std::vector<LabelledRequest> ParseLabelledRequests(std::string_view lines) {
  static const TextPattern kLine(R"((?m)^(whole|clause) (.+))");
  std::vector<LabelledRequest> requests;
  for (const TextPattern::Match& match : kLine.FindAllMatches(lines)) {
    requests.push_back({std::string(match[2]), match[1] == "whole"});
  }
  return requests;
}

RequestClassifier::RequestClassifier(ThreadPool& pool, const SentenceEncoder& encoder) {
  const std::vector<LabelledRequest> examples = ParseLabelledRequests(GetRequestExamplesText());
  const auto example_count = static_cast<float>(examples.size());
  std::vector<std::string> texts(examples.size());
  std::ranges::transform(examples, texts.begin(), &LabelledRequest::text);
  const std::vector<QueryEmbedding> embeddings = EmbedQueries(pool, encoder, texts);
  mean_direction_.resize(embeddings.front().direction.size());
  for (const QueryEmbedding& embedding : embeddings) {
    for (size_t index = 0; index < mean_direction_.size(); ++index) {
      mean_direction_[index] += embedding.direction[index] / example_count;
    }
  }
  std::vector<std::vector<float>> features(examples.size());
  for (size_t index = 0; index < examples.size(); ++index) {
    features[index] = ComputeFeatures(texts[index], embeddings[index]);
  }

  weights_.resize(features.front().size());
  for (int step = 0; step < kTrainingStepCount; ++step) {
    const std::vector<float> old_weights = weights_;
    for (float& weight : weights_) weight *= 1 - kLearningRate * kWeightDecay;
    for (size_t example = 0; example < examples.size(); ++example) {
      const float error = static_cast<float>(examples[example].needs_whole_document) -
                          ComputeProbability(old_weights, features[example]);
      const float factor = kLearningRate * error / example_count;
      for (size_t index = 0; index < weights_.size(); ++index)
        weights_[index] += factor * features[example][index];
    }
  }
}

std::vector<float> RequestClassifier::ComputeFeatures(std::string_view request,
                                                      const QueryEmbedding& embedding) const {
  static const TextPattern kWordings[] = {
      // Asks for one fact.
      TextPattern(
          R"((?i)\b(?:who|when|where|whether|how (?:long|much|many|often|soon)|(?:what|which) (?:is the|law|date|\w+ (?:is|does|must)))\b)"),
      // Is a question.
      TextPattern(R"(\?)"),
      // Asks for a judgement.
      TextPattern(
          R"((?i)\b(?:should|would you|your|risks|risky|fair|favou?r\w*|unusual|missing|problems?|issues|mistakes|vague|overall|better|worr\w+|standard|important)\b)"),
      // Refers to several documents or parts.
      TextPattern(
          R"((?i)\b(?:both|the two|versions|differ\w*|draft|documents|contracts|agreements|clauses|provisions|sections|parts|dates|deadlines)\b)")};
  std::vector<float> features(mean_direction_.size());
  std::ranges::transform(embedding.direction, mean_direction_, features.begin(), std::minus());
  const float norm = std::sqrt(ComputeDotProduct(features, features));
  for (float& feature : features) feature /= norm;
  for (const TextPattern& wording : kWordings)
    features.push_back(wording.OccursIn(request) ? 0.5F : 0);
  features.push_back(0.5F);
  return features;
}

bool RequestClassifier::NeedsWholeDocument(std::string_view request,
                                           const QueryEmbedding& embedding) const {
  return NamesWholeDocumentTask(request) ||
         !(ComputeProbability(weights_, ComputeFeatures(request, embedding)) <
           kMinWholeDocumentProbability);
}

}  // namespace seqsplit
