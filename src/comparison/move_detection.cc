#include "comparison/move_detection.h"

#include <algorithm>
#include <optional>
#include <unordered_map>

#include "comparison/word_edits.h"

namespace seqsplit {
namespace {

constexpr size_t kPhraseLength = 4;
constexpr size_t kMinCommonWordCount = 6;
constexpr double kMinCommonShare = 0.7;
// The longest edit inside a move, and the longest common phrase of two unrelated clauses.
constexpr size_t kMaxGapWordCount = 12;

// Common runs of words that are in order and close together on both sides.
struct MoveCandidate {
  RangePair range;
  RangePair bounds;  // The deleted range and the inserted range that contain it.
  size_t common_word_count = 0;
};

// Returns the start of the clause of the word at `index`, with its label, but at least `min_index`.
size_t FindClauseBegin(WordSpan words, size_t index, size_t min_index) {
  while (index > min_index && (!words[index].starts_clause || words[index - 1].is_label)) --index;
  return index;
}

size_t FindClauseEnd(WordSpan words, size_t index, size_t max_index) {
  while (index < max_index && !words[index].starts_clause) ++index;
  return index;
}

// A section that replaces another one has its label and its last full stop aligned with that one's.
void IncludeLabelAndPunctuation(WordSpan words, size_t& begin, size_t& end) {
  if (begin == end) return;
  if (begin >= 1 && words[begin - 1].is_label) {
    --begin;
  } else if (begin >= 2 && words[begin - 2].is_label && words[begin - 1].is_punctuation) {
    begin -= 2;
  }
  if (end < words.size() && words[end].is_punctuation && !words[end].starts_clause) ++end;
}

// Returns edits that are wide enough to contain each moved clause with its heading.
std::vector<RangePair> FindCoarseEdits(WordSpan old_words, WordSpan new_words) {
  SequenceDiffer differ;
  std::vector<RangePair> edits;
  for (const RangePair& edit : FindWordEdits(old_words, new_words, kMaxGapWordCount, differ)) {
    if (edits.empty() || edit.old_begin > edits.back().old_end + 1) edits.push_back(edit);
    edits.back().old_end = edit.old_end;
    edits.back().new_end = edit.new_end;
  }
  for (RangePair& edit : edits) {
    IncludeLabelAndPunctuation(old_words, edit.old_begin, edit.old_end);
    IncludeLabelAndPunctuation(new_words, edit.new_begin, edit.new_end);
  }
  return edits;
}

class MoveFinder {
 public:
  MoveFinder(WordSpan old_words, WordSpan new_words)
      : old_words_(old_words),
        new_words_(new_words),
        old_keys_(ListKeys(old_words)),
        new_keys_(ListKeys(new_words)),
        is_old_word_moved_(old_words.size()),
        is_new_word_moved_(new_words.size()) {}

  std::vector<RangePair> FindMoves() {
    const std::vector<RangePair> edits = FindCoarseEdits(old_words_, new_words_);
    for (const RangePair& edit : edits) {
      for (size_t index = edit.old_begin; index + kPhraseLength <= edit.old_end; ++index)
        deleted_phrases_[HashPhrase({&old_keys_[index], kPhraseLength})].push_back({index, &edit});
    }
    std::vector<MoveCandidate> candidates;
    for (const RangePair& edit : edits) AppendCandidates(edit, candidates);
    std::ranges::stable_sort(candidates, std::greater(), &MoveCandidate::common_word_count);
    std::vector<RangePair> moves;
    for (const MoveCandidate& candidate : candidates) {
      if (const auto move = ExtendToClauses(candidate); move && ClaimWords(*move))
        moves.push_back(*move);
    }
    std::ranges::sort(moves, {}, &RangePair::new_begin);
    return moves;
  }

 private:
  struct DeletedPhrase {
    size_t old_index;
    const RangePair* edit;
  };

  static bool Continues(const MoveCandidate& first, const MoveCandidate& second) {
    return first.bounds.old_begin == second.bounds.old_begin &&
           first.bounds.new_begin == second.bounds.new_begin &&
           second.range.old_end > first.range.old_end &&
           second.range.old_begin + kPhraseLength >= first.range.old_end &&
           second.range.old_begin <= first.range.old_end + kMaxGapWordCount &&
           second.range.new_begin <= first.range.new_end + kMaxGapWordCount;
  }

  // Returns the longest deleted run that equals the words of `insertion` from `new_index` on.
  MoveCandidate FindLongestRun(const RangePair& insertion, size_t new_index) const {
    constexpr size_t kMaxOccurrenceCount = 32;  // It bounds the time for repetitive text.
    MoveCandidate best;
    const auto phrases = deleted_phrases_.find(HashPhrase({&new_keys_[new_index], kPhraseLength}));
    if (phrases == deleted_phrases_.end()) return best;
    const auto inserted = std::span(new_keys_).first(insertion.new_end).subspan(new_index);
    for (const auto [old_index, deletion] :
         std::span(phrases->second).first(std::min(phrases->second.size(), kMaxOccurrenceCount))) {
      const auto deleted = std::span(old_keys_).first(deletion->old_end).subspan(old_index);
      const size_t length = std::ranges::mismatch(deleted, inserted).in1 - deleted.begin();
      if (length <= best.common_word_count) continue;
      best = {{old_index, old_index + length, new_index, new_index + length},
              {deletion->old_begin, deletion->old_end, insertion.new_begin, insertion.new_end},
              length};
    }
    return best;
  }

  void AppendCandidates(const RangePair& insertion, std::vector<MoveCandidate>& candidates) const {
    for (size_t index = insertion.new_begin; index + kPhraseLength <= insertion.new_end;) {
      const MoveCandidate run = FindLongestRun(insertion, index);
      index += std::max<size_t>(run.common_word_count, 1);
      if (run.common_word_count == 0) continue;
      if (candidates.empty() || !Continues(candidates.back(), run)) {
        candidates.push_back(run);
        continue;
      }
      candidates.back().range.old_end = run.range.old_end;
      candidates.back().range.new_end = run.range.new_end;
      candidates.back().common_word_count += run.common_word_count;
    }
  }

  // A run can include the last words of the previous clause and the first words of the next one.
  RangePair TrimPartialClauses(RangePair range) const {
    const auto starts_clause = [&](size_t old_index, size_t new_index) {
      return (old_index == old_words_.size() || old_words_[old_index].starts_clause) &&
             (new_index == new_words_.size() || new_words_[new_index].starts_clause);
    };
    const size_t max_count =
        std::min({kPhraseLength, range.GetOldSize() / 4, range.GetNewSize() / 4});
    const bool follows_labels = range.old_begin > 0 && range.new_begin > 0 &&
                                old_words_[range.old_begin - 1].is_label &&
                                new_words_[range.new_begin - 1].is_label;
    for (size_t count = 0; count <= max_count && !follows_labels; ++count) {
      if (!starts_clause(range.old_begin + count, range.new_begin + count)) continue;
      range = {range.old_begin + count, range.old_end, range.new_begin + count, range.new_end};
      break;
    }
    for (size_t count = 0; count <= max_count; ++count) {
      if (starts_clause(range.old_end - count, range.new_end - count))
        return {range.old_begin, range.old_end - count, range.new_begin, range.new_end - count};
    }
    return range;
  }

  // Returns nothing if the clauses have too few common words.
  std::optional<RangePair> ExtendToClauses(const MoveCandidate& candidate) const {
    if (candidate.common_word_count < kMinCommonWordCount) return std::nullopt;
    const RangePair range = TrimPartialClauses(candidate.range);
    const RangePair& bounds = candidate.bounds;
    const auto max_size =
        static_cast<size_t>(static_cast<double>(candidate.common_word_count) / kMinCommonShare);
    const auto find_begin = [&](WordSpan words, size_t index, size_t bound) {
      return FindClauseBegin(words, index, index - std::min(index - bound, max_size));
    };
    const RangePair move{find_begin(old_words_, range.old_begin, bounds.old_begin),
                         FindClauseEnd(old_words_, range.old_end,
                                       std::min(bounds.old_end, range.old_end + max_size)),
                         find_begin(new_words_, range.new_begin, bounds.new_begin),
                         FindClauseEnd(new_words_, range.new_end,
                                       std::min(bounds.new_end, range.new_end + max_size))};
    if (std::max(move.GetOldSize(), move.GetNewSize()) > max_size) return std::nullopt;
    return move;
  }

  // Returns false if a word of `move` belongs to another move.
  bool ClaimWords(const RangePair& move) {
    const auto old_flags = std::span(is_old_word_moved_).subspan(move.old_begin, move.GetOldSize());
    const auto new_flags = std::span(is_new_word_moved_).subspan(move.new_begin, move.GetNewSize());
    if (std::ranges::count(old_flags, 1) + std::ranges::count(new_flags, 1) > 0) return false;
    std::ranges::fill(old_flags, 1);
    std::ranges::fill(new_flags, 1);
    return true;
  }

  WordSpan old_words_;
  WordSpan new_words_;
  std::vector<uint32_t> old_keys_;
  std::vector<uint32_t> new_keys_;
  std::vector<uint8_t> is_old_word_moved_;
  std::vector<uint8_t> is_new_word_moved_;
  std::unordered_map<uint64_t, std::vector<DeletedPhrase>> deleted_phrases_;
};

}  // namespace

std::vector<RangePair> FindMoves(WordSpan old_words, WordSpan new_words) {
  return MoveFinder(old_words, new_words).FindMoves();
}

}  // namespace seqsplit
