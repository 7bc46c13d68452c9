#include "selection/digest/salience.h"

#include <algorithm>
#include <string>

#include "base/json_fields.h"
#include "kernels/portable_math.h"
#include "selection/text_pattern.h"

namespace seqsplit {

std::string_view GetSalienceWeightsText();

namespace {

// That of the default encoder. Another encoder's embedding is left out unless it has this size.
constexpr size_t kEmbeddingSize = 384;
// The fit gives both classes the same weight, and about a tenth of the sentences are salient.
constexpr double kPriorLogit = -2.2;

// Fit the regressions again after any change to these two.
constexpr char kPeriodPattern[] =
    R"((?:\d|one|two|three|four|five|six|seven|eight|nine|ten|twelve|teen|ty|\*\])\)?[ -]+)"
    R"((?:business |calendar |working |consecutive |full )?(?:hour|day|week|month|year|quarter)|anniversary)";
constexpr std::string_view kFeaturePatterns[] = {
    R"((?:\$|£|€)\s?[\d[*_]|dollars|\b(?:USD|EUR|GBP))",
    R"(\d\s?%|per ?cent)",
    kPeriodPattern,
    R"((?:january|february|march|april|may|june|july|august|september|october|november|december),? \d|\d/\d+/\d)",
    R"(\[\s?\*|\*\*\*)",
    R"(\b(?:monthly|quarterly|annually|annual|each (?:calendar )?(?:month|quarter|year)|per (?:month|year|annum))\b)",
    R"(\b(?:within|no later than|not later than|at least|prior to the|on or before|not less than)\b)",
    R"(notwithstanding|provided,? (?:however|that)|\bexcept |unless )",
    R"(\bsole(?:ly)?\b|discretion|for any reason|at any time|without (?:cause|notice))",
    R"((?:shall|will|may) not|in no event|neither party)",
    "terminat",
    "renew|automatic|initial term",
    "liab|damages",
    "indemni|harmless",
    "insurance",
    R"(\bpay|\bfees?\b|price|royalt|refund|\brent\b|salary)",
    "exclusiv|compet|solicit",
    R"(minimum|exceed|limited to the|maximum|penalt|forfeit|liquidated|non-?refundable|irrevocabl|perpetu)",
    R"(" (?:shall )?(?:means?|has the meaning))",
    "governed by|arbitrat",
    "hereby (?:grants|appoints|assigns)|agrees to (?:provide|sell|purchase|pay)",
    "assign|change (?:of|in) control",
    "confidential",
    "whereas",
    R"(/s/|in witness|\bby:|attention:|attn)",
    "deemed",
    "schedule|exhibit"};

std::vector<float> MatchFeaturePatterns(std::string_view text) {
  static const std::vector<TextPattern> kPatterns = [] {
    std::vector<TextPattern> patterns;
    for (const std::string_view pattern : kFeaturePatterns)
      patterns.emplace_back("(?i)" + std::string(pattern));
    return patterns;
  }();
  std::vector<float> flags;
  flags.reserve(kPatterns.size());
  for (const TextPattern& pattern : kPatterns) flags.push_back(pattern.OccursIn(text) ? 1 : 0);
  return flags;
}

std::vector<float> ComputeMeanDirection(PassageEmbeddingSpan embeddings) {
  std::vector<float> mean(embeddings.front()->direction.size());
  for (const auto& embedding : embeddings) {
    for (size_t index = 0; index < mean.size(); ++index)
      mean[index] += embedding->direction[index] / static_cast<float>(embeddings.size());
  }
  return mean;
}

const std::vector<ProbeHead>& GetBuiltInHeads() {
  static const std::vector<ProbeHead> kHeads = [] {
    const nlohmann::json json = nlohmann::json::parse(GetSalienceWeightsText());
    const JsonFields fields(json, "salience_weights.json");
    std::vector<ProbeHead> heads;
    heads.reserve(kSalienceNames.size());
    for (const std::string_view name : kSalienceNames)
      heads.push_back(DecodeProbeHead(fields.GetObject(std::string(name))));
    return heads;
  }();
  return kHeads;
}

}  // namespace

std::vector<std::vector<float>> ComputeSalienceFeatures(std::span<const Sentence> sentences,
                                                        PassageEmbeddingSpan embeddings) {
  // Subtracting the mean removes the document's subject, and leaves the sentence's function.
  const std::vector<float> mean = ComputeMeanDirection(embeddings);
  std::vector<std::vector<float>> rows;
  int section_offset = 0;
  for (size_t index = 0; index < sentences.size(); ++index) {
    const Sentence& sentence = sentences[index];
    section_offset = sentence.heading_labels.empty() ? section_offset + 1 : 0;
    std::vector<float>& row = rows.emplace_back(MatchFeaturePatterns(sentence.text));
    for (const double value :
         {ComputeLog(static_cast<double>(sentence.text.size()) / kTypicalSentenceByteCount),
          sentence.boundary >= Boundary::kSentence ? 1.0 : 0.0, section_offset == 0 ? 1.0 : 0.0,
          ComputeLog(1.0 + section_offset)}) {
      row.push_back(static_cast<float>(value));
    }
    row.resize(row.size() + kEmbeddingSize);
    if (mean.size() == kEmbeddingSize) {
      std::ranges::transform(embeddings[index]->direction, mean, row.end() - kEmbeddingSize,
                             std::minus());
    }
  }
  return rows;
}

double ComputeSalience(const ProbeHead& head, std::span<const float> features) {
  return 1 / (1 + ComputeExp(-head.ComputeLogit(features) - kPriorLogit));
}

SentenceScores ComputeSaliences(std::span<const Sentence> sentences,
                                PassageEmbeddingSpan embeddings, const SalienceWeights& weights) {
  SentenceScores saliences;
  for (const std::vector<float>& features : ComputeSalienceFeatures(sentences, embeddings)) {
    double& sum = saliences.emplace_back();
    for (size_t index = 0; index < weights.size(); ++index)
      sum += weights[index] * ComputeSalience(GetBuiltInHeads()[index], features);
  }
  return saliences;
}

}  // namespace seqsplit
