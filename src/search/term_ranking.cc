#include "search/term_ranking.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>

#include "kernels/thread_pool.h"

namespace seqsplit {
namespace {

constexpr float kSaturation = 1.2F;    // BM25's k1.
constexpr float kLengthWeight = 0.5F;  // BM25's b.
constexpr float kFileWeight = 3;       // Of a term's occurrence anywhere in the file.
constexpr int kUnsearched = -1;
constexpr size_t kPassageCountPerThread = 100'000;
constexpr size_t kMaxThreadCount = 4;

float ComputeInverseFrequency(size_t match_count, size_t total_count) {
  return std::log((static_cast<float>(total_count) + 1) / (static_cast<float>(match_count) + 0.5F));
}

struct RowScore {
  int file_index = kUnsearched;
  float term_count = 0;
  float score = 0;
};

struct Occurrence {
  uint32_t row_index = 0;
  float frequency = 0;
};

// The searched rows and files of one shard that have the latest term.
struct ShardMatches {
  IndexShard* shard = nullptr;
  std::span<RowScore> rows;
  Status status;
  std::vector<Occurrence> occurrences;
  std::vector<int> file_indices;

  void FindOccurrences(const std::string& term) {
    occurrences.clear();
    file_indices.clear();
    const Result<TermRows> found = shard->FindRows(term);
    if (!found) {
      status = std::unexpected(found.error());
      return;
    }
    auto next_repeating = found->repeating_rows.begin();
    for (const uint32_t index : found->rows) {
      const bool repeats =
          next_repeating != found->repeating_rows.end() && *next_repeating == index;
      next_repeating += repeats;
      if (index >= rows.size() || rows[index].file_index == kUnsearched) continue;
      occurrences.push_back({index, repeats ? 2.0F : 1.0F});
      if (file_indices.empty() || file_indices.back() != rows[index].file_index)
        file_indices.push_back(rows[index].file_index);
    }
  }
};

class TermScorer {
 public:
  explicit TermScorer(std::span<const std::shared_ptr<const IndexedFile>> files)
      : files_(files), file_scores_(files.size()) {
    size_t term_count = 0;
    for (int index = 0; index < std::ssize(files); ++index) {
      const IndexedFile& file = *files[index];
      auto row = shard_rows_.try_emplace(file.shard.get(), file.shard->GetRowCount())
                     .first->second.begin() +
                 file.first_row;
      for (const IndexedPassage& passage : file.passages) {
        *row++ = {index, static_cast<float>(passage.term_count)};
        term_count += passage.term_count;
      }
      passage_count_ += file.passages.size();
    }
    mean_term_count_ = static_cast<float>(term_count + 1) / static_cast<float>(passage_count_ + 1);
  }

  Status AddTerms(std::span<const std::string> terms) {
    std::vector<ShardMatches> shards;
    shards.reserve(shard_rows_.size());
    for (auto& [shard, rows] : shard_rows_) shards.push_back({shard, rows});
    ThreadPool pool(
        static_cast<int>(std::min(1 + passage_count_ / kPassageCountPerThread, kMaxThreadCount)));
    const auto shard_count = static_cast<int>(shards.size());
    for (const std::string& term : terms) {
      pool.ParallelFor(shard_count, [&](int index) { shards[index].FindOccurrences(term); });
      size_t occurrence_count = 0;
      size_t file_count = 0;
      for (const ShardMatches& matches : shards) {
        SEQSPLIT_RETURN_IF_ERROR(matches.status);
        occurrence_count += matches.occurrences.size();
        file_count += matches.file_indices.size();
      }
      const float weight =
          (kSaturation + 1) * ComputeInverseFrequency(occurrence_count, passage_count_);
      const float file_weight = kFileWeight * ComputeInverseFrequency(file_count, files_.size());
      pool.ParallelFor(shard_count,
                       [&](int index) { AddScores(shards[index], weight, file_weight); });
      max_score_ += weight + file_weight;
    }
    return {};
  }

  std::vector<TermMatch> ListBestMatches(size_t max_count) const {
    const auto is_better = [](const TermMatch& left, const TermMatch& right) {
      return std::tie(right.score, left.file_index, left.passage_index) <
             std::tie(left.score, right.file_index, right.passage_index);
    };
    std::vector<TermMatch> heap;  // The worst match is first.
    for (size_t file_index = 0; file_index < files_.size(); ++file_index) {
      const IndexedFile& file = *files_[file_index];
      const auto rows = std::span(shard_rows_.at(file.shard.get())).subspan(file.first_row);
      for (size_t index = 0; index < file.passages.size(); ++index) {
        if (rows[index].score == 0) continue;
        const TermMatch match{file_index, index,
                              (rows[index].score + file_scores_[file_index]) / max_score_};
        if (heap.size() == max_count) {
          if (!is_better(match, heap.front())) continue;
          std::ranges::pop_heap(heap, is_better);
          heap.pop_back();
        }
        heap.push_back(match);
        std::ranges::push_heap(heap, is_better);
      }
    }
    std::ranges::sort_heap(heap, is_better);
    return heap;
  }

 private:
  // A file is in one shard, so calls for different shards can run at the same time.
  void AddScores(const ShardMatches& matches, float weight, float file_weight) {
    for (const auto [index, frequency] : matches.occurrences) {
      RowScore& row = matches.rows[index];
      const float length = 1 - kLengthWeight + kLengthWeight * row.term_count / mean_term_count_;
      row.score += weight * frequency / (frequency + kSaturation * length);
    }
    for (const int index : matches.file_indices) file_scores_[index] += file_weight;
  }

  std::span<const std::shared_ptr<const IndexedFile>> files_;
  std::vector<float> file_scores_;
  std::map<IndexShard*, std::vector<RowScore>> shard_rows_;
  size_t passage_count_ = 0;
  float mean_term_count_ = 1;
  float max_score_ = 0;
};

}  // namespace

Result<std::vector<TermMatch>> RankByTerms(
    std::span<const std::shared_ptr<const IndexedFile>> files, std::span<const std::string> terms,
    size_t max_count) {
  if (max_count == 0) return {};
  TermScorer scorer(files);
  SEQSPLIT_RETURN_IF_ERROR(scorer.AddTerms(terms));
  return scorer.ListBestMatches(max_count);
}

}  // namespace seqsplit
