#include "selection/digest/digest_ranking.h"

#include <algorithm>
#include <map>

#include "selection/digest/salience.h"
#include "selection/text_pattern.h"
#include "selection/turn_questions.h"

namespace seqsplit {
namespace {

constexpr size_t kMinItemCount = 3;
constexpr size_t kMaxItemCount = 20;  // Each takes one search.
constexpr double kNamedSectionValue = 10;
constexpr int kMinRunningHeaderCount = 3;
constexpr size_t kMaxRunningHeaderByteCount = 150;
constexpr char kPageNumberCharacters[] = "0123456789- ";

// The salience of a contract's sentences has a sum of about 20 for each regression, and the
// relevance for one text has a sum of 1. journal/digests.md has the gain of each part.
struct RankingWeights {
  SalienceWeights saliences;
  double request_weight = 0;
  double item_weight = 0;
};

RankingWeights GetRankingWeights(RequestKind kind) {
  switch (kind) {
    case RequestKind::kSummary:
      return {{1, 0.3, 0.1, 0.2}, 2, 2};
    case RequestKind::kRiskReview:
      return {{0.4, 1, 0, 0.1}, 2, 2};
    case RequestKind::kChronology:
      return {{0.15, 0, 1, 0}, 4, 2};
    case RequestKind::kExtraction:
      return {{0.5, 0, 0.1, 0.7}, 4, 4};
    case RequestKind::kChecklistReview:
      return {{0.7, 0.4, 0, 0}, 2, 8};
    default:
      return {{0.4, 0.3, 0.2, 0.2}, 60, 8};
  }
}

// A page's header or footer has a date and a name, as key terms do.
void ClearRunningHeaders(std::span<const Sentence> sentences, SentenceScores& values) {
  const auto get_text = [&](size_t index) {
    const std::string_view text = sentences[index].text;
    const size_t begin = text.find_first_not_of(kPageNumberCharacters);
    return begin == std::string_view::npos
               ? ""
               : text.substr(begin, text.find_last_not_of(kPageNumberCharacters) + 1 - begin);
  };
  // Several drafts repeat every sentence, so each document is counted alone.
  for (size_t begin = 0, end = 0; begin < values.size(); begin = end) {
    std::map<std::string_view, int> counts;
    do {
      ++counts[get_text(end++)];
    } while (end < values.size() && sentences[end].text_offset > 0);
    for (size_t index = begin; index < end; ++index) {
      const std::string_view text = get_text(index);
      if (text.empty() ||
          (text.size() <= kMaxRunningHeaderByteCount && counts[text] >= kMinRunningHeaderCount))
        values[index] = 0;
    }
  }
}

}  // namespace

std::vector<std::string> ListRequestItems(std::string_view request) {
  static const TextPattern kSeparator(
      R"(\n|[;|?]|:\s|(?:^|\s)(?:\(?[a-z]\)|\(?\d{1,2}[.)]|-|\*)\s|(?<=[a-z]{3})\.\s)");
  static const TextPattern kComma(R"(,\s(?:and |or )?)");
  static const TextPattern kWord("[A-Za-z]{2}");
  std::vector<std::string> items;
  for (const std::string_view part : kSeparator.SplitText(request)) {
    const std::vector<std::string_view> entries = kComma.SplitText(part);
    for (const std::string_view item :
         entries.size() >= kMinItemCount ? entries : std::vector{part}) {
      if (kWord.OccursIn(item)) items.emplace_back(item);
    }
  }
  if (items.size() < kMinItemCount) return {};
  // The items of a longer list share searches.
  for (size_t index = kMaxItemCount; index < items.size(); ++index)
    items[index % kMaxItemCount] += ", " + items[index];
  items.resize(std::min(items.size(), kMaxItemCount));
  return items;
}

SentenceScores RankDigestSentences(const SentenceEncoder& encoder, const SentenceRanker& ranker,
                                   std::span<const Sentence> sentences,
                                   PassageEmbeddingSpan embeddings, const DigestRequest& request) {
  const RankingWeights weights = GetRankingWeights(request.kind);
  SentenceScores values = ComputeSaliences(sentences, embeddings, weights.saliences);
  if (const RequestRanking* ranking = request.ranking) {
    AddScores(weights.request_weight, ranking->pooled_relevances, values);
    for (size_t index = 0; index < values.size(); ++index)
      values[index] += ranking->is_in_named_section[index] ? kNamedSectionValue : 0;
    for (const std::string& item : ListRequestItems(request.text)) {
      const Query query = EmbedRequest(encoder, item);
      if (const auto item_ranking = RankSentences(encoder, ranker, sentences, {&query, 1}, {}))
        AddScores(weights.item_weight, item_ranking->pooled_relevances, values);
    }
  }
  ClearRunningHeaders(sentences, values);
  return values;
}

}  // namespace seqsplit
