#include "search/term_ranking.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>

namespace seqsplit {
namespace {

constexpr float kSaturation = 1.2F;    // BM25's k1.
constexpr float kLengthWeight = 0.5F;  // BM25's b.
constexpr float kFileWeight = 3;       // Of a term's occurrence anywhere in the file.
constexpr int kUnsearched = -1;

float ComputeInverseFrequency(size_t match_count, size_t total_count) {
  return std::log((static_cast<float>(total_count) + 1) / (static_cast<float>(match_count) + 0.5F));
}

struct RowScore {
  int file_index = kUnsearched;
  float term_count = 0;
  float score = 0;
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

  Status AddTerm(const std::string& term) {
    occurrences_.clear();
    std::vector<int> file_indices;
    for (auto& [shard, rows] : shard_rows_) {
      SEQSPLIT_ASSIGN_OR_RETURN(const TermRows found, shard->FindRows(term));
      auto next_repeating = found.repeating_rows.begin();
      for (const uint32_t index : found.rows) {
        const bool repeats =
            next_repeating != found.repeating_rows.end() && *next_repeating == index;
        next_repeating += repeats;
        if (index >= rows.size() || rows[index].file_index == kUnsearched) continue;
        occurrences_.push_back({&rows[index], repeats ? 2.0F : 1.0F});
        if (file_indices.empty() || file_indices.back() != rows[index].file_index)
          file_indices.push_back(rows[index].file_index);
      }
    }
    const float weight =
        (kSaturation + 1) * ComputeInverseFrequency(occurrences_.size(), passage_count_);
    for (const auto [row, frequency] : occurrences_) {
      const float length = 1 - kLengthWeight + kLengthWeight * row->term_count / mean_term_count_;
      row->score += weight * frequency / (frequency + kSaturation * length);
    }
    const float file_weight =
        kFileWeight * ComputeInverseFrequency(file_indices.size(), files_.size());
    for (const int index : file_indices) file_scores_[index] += file_weight;
    max_score_ += weight + file_weight;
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
  struct Occurrence {
    RowScore* row = nullptr;
    float frequency = 0;
  };

  std::span<const std::shared_ptr<const IndexedFile>> files_;
  std::vector<float> file_scores_;
  std::map<IndexShard*, std::vector<RowScore>> shard_rows_;
  std::vector<Occurrence> occurrences_;  // Of the latest term.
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
  for (const std::string& term : terms) SEQSPLIT_RETURN_IF_ERROR(scorer.AddTerm(term));
  return scorer.ListBestMatches(max_count);
}

}  // namespace seqsplit
