#include "selection/request_ranking.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "selection/section_labels.h"

namespace seqsplit {
namespace {

// The shares of an English request's own relevances, of its headings', and of their geometric mean.
constexpr double kRequestWeight = 0.42;
constexpr double kHeadingWeight = 0.28;
constexpr double kAgreementWeight = 0.3;
constexpr double kNextHeadingFactor = 0.7;

// The shares of a pooled relevance.
constexpr double kOwnWeight = 0.3;
constexpr double kFullSentenceWeight = 0.4;
constexpr double kSectionWeight = 0.2;
// By the neighbour's offset.
constexpr std::pair<int, double> kNeighborWeights[] = {{-3, 0.008}, {-2, 0.017}, {-1, 0.035},
                                                       {1, 0.025},  {2, 0.01},   {3, 0.005}};

// Adds `scores`, scaled to a sum of `weight`, to `sums`.
void AddNormalizedScores(double weight, const SentenceScores& scores, SentenceScores& sums) {
  const double total = std::accumulate(scores.begin(), scores.end(), 0.0);
  if (total > 0) AddScores(weight / total, scores, sums);
}

// Returns no score if no heading is English.
SentenceScores ScoreHeadings(const SentenceEncoder& encoder, const SentenceRanker& ranker,
                             std::span<const std::string> headings) {
  ThreadPool calling_thread(1);
  SentenceScores sums;
  double weight = 1;
  for (const std::string& heading : headings) {
    if (!ranker.IsEnglishQuery(encoder, heading)) continue;
    const Query query{heading, 1, EmbedQueries(calling_thread, encoder, {&heading, 1})};
    AddScores(weight, ranker.ComputeRelevances({&query, 1}), sums);
    weight *= kNextHeadingFactor;
  }
  return sums;
}

// Either argument can be empty.
SentenceScores MixRelevances(const SentenceScores& request_scores,
                             const SentenceScores& heading_scores) {
  SentenceScores agreements;
  std::ranges::transform(request_scores, heading_scores, std::back_inserter(agreements),
                         [](double left, double right) { return std::sqrt(left * right); });
  SentenceScores sums;
  AddNormalizedScores(kRequestWeight, request_scores, sums);
  AddNormalizedScores(kHeadingWeight, heading_scores, sums);
  AddNormalizedScores(kAgreementWeight, agreements, sums);
  return sums;
}

// Divides the relevance of each run of sentences that no `separator` or stronger boundary
// interrupts among them, in proportion to their lengths.
SentenceScores DivideWithinGroups(std::span<const Sentence> sentences,
                                  const SentenceScores& relevances, Boundary separator) {
  SentenceScores shares;
  double relevance = 0;
  size_t byte_count = 0;
  for (size_t end = 1; end <= sentences.size(); ++end) {
    relevance += relevances[end - 1];
    byte_count += sentences[end - 1].text.size();
    if (end < sentences.size() && sentences[end].boundary < separator) continue;
    for (size_t index = shares.size(); index < end; ++index) {
      shares.push_back(relevance * sentences[index].text.size() / byte_count);
    }
    relevance = 0;
    byte_count = 0;
  }
  return shares;
}

SentenceScores PoolRelevances(std::span<const Sentence> sentences,
                              const SentenceScores& relevances) {
  SentenceScores sums;
  AddScores(kOwnWeight, relevances, sums);
  AddScores(kFullSentenceWeight, DivideWithinGroups(sentences, relevances, Boundary::kSentence),
            sums);
  AddScores(kSectionWeight, DivideWithinGroups(sentences, relevances, Boundary::kHeading), sums);
  for (int index = 0; index < std::ssize(sentences); ++index) {
    for (const auto& [offset, weight] : kNeighborWeights) {
      if (index + offset < 0 || index + offset >= std::ssize(sentences)) continue;
      sums[index] += weight * relevances[index + offset] * sentences[index].text.size() /
                     kTypicalSentenceByteCount;
    }
  }
  return sums;
}

}  // namespace

const Query& GetMainQuery(std::span<const Query> queries) {
  return *std::ranges::max_element(queries, {}, &Query::weight);
}

std::optional<RequestRanking> RankSentences(const SentenceEncoder& encoder,
                                            const SentenceRanker& ranker,
                                            std::span<const Sentence> sentences,
                                            std::span<const Query> queries,
                                            std::span<const std::string> headings) {
  const std::string& request = GetMainQuery(queries).text;
  RequestRanking ranking{.is_in_named_section = std::vector<bool>(sentences.size())};
  // An attachment can be longer than any budget, so it is preferred but not required.
  std::vector<int> named_indices;
  for (const std::string& label : ListNamedLabels(request)) {
    for (const int index : ranker.ListSectionSentences(label)) {
      named_indices.push_back(index);
      if (!IsAttachmentLabel(label)) ranking.is_in_named_section[index] = true;
    }
  }
  const bool searches_request = !named_indices.empty() || GetMainQuery(queries).is_known_english ||
                                ranker.IsEnglishQuery(encoder, request);
  ranking.uses_only_headings = !searches_request;
  ranking.relevances =
      MixRelevances(searches_request ? ranker.ComputeRelevances(queries) : SentenceScores(),
                    ScoreHeadings(encoder, ranker, headings));
  if (ranking.relevances.empty()) return std::nullopt;

  SentenceScores named_relevances(sentences.size());
  for (const int index : named_indices) named_relevances[index] = ranking.relevances[index];
  AddNormalizedScores(1, named_relevances, ranking.relevances);
  ranking.pooled_relevances = PoolRelevances(sentences, ranking.relevances);
  return ranking;
}

}  // namespace seqsplit
