#include "comparison/alignment.h"

#include <algorithm>
#include <map>

#include "comparison/move_detection.h"
#include "comparison/word_edits.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxJoinedWordCount = 3;

enum class WordState : uint8_t { kAligned, kEdited, kMoved };

// A cursor over one side of a range that is being aligned.
class WordCursor {
 public:
  WordCursor(size_t begin, size_t end) : begin_(begin), states_(end - begin) {}

  void MarkMove(size_t begin, size_t end, size_t move_index) {
    std::ranges::fill(std::span(states_).subspan(begin - begin_, end - begin), WordState::kMoved);
    move_indices_[begin] = move_index;
  }

  // Returns the words outside the moves, to which the indices of MarkEdit refer.
  std::vector<ComparedWord> CollectUnmovedWords(WordSpan words) {
    std::vector<ComparedWord> result;
    for (size_t offset = 0; offset < states_.size(); ++offset) {
      if (states_[offset] == WordState::kMoved) continue;
      unmoved_offsets_.push_back(offset);
      result.push_back(words[begin_ + offset]);
    }
    return result;
  }

  void MarkEdit(size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index)
      states_[unmoved_offsets_[index]] = WordState::kEdited;
  }

  size_t GetIndex() const { return begin_ + offset_; }
  size_t GetMoveIndex() const { return move_indices_.at(GetIndex()); }
  bool IsAtEnd() const { return offset_ == states_.size(); }
  bool HasState(WordState state) const { return !IsAtEnd() && states_[offset_] == state; }
  void SkipWords(size_t count) { offset_ += count; }

  void SkipEditedWords() {
    while (HasState(WordState::kEdited)) ++offset_;
  }

 private:
  size_t begin_;
  size_t offset_ = 0;
  std::vector<WordState> states_;
  std::vector<size_t> unmoved_offsets_;
  std::map<size_t, size_t> move_indices_;  // By the index of the first word.
};

class WordAligner {
 public:
  // `moves` lie inside `range`.
  WordAligner(WordSpan old_words, WordSpan new_words, const RangePair& range,
              std::span<const RangePair> moves)
      : old_words_(old_words),
        new_words_(new_words),
        moves_(moves),
        old_cursor_(range.old_begin, range.old_end),
        new_cursor_(range.new_begin, range.new_end) {
    for (size_t index = 0; index < moves.size(); ++index) {
      old_cursor_.MarkMove(moves[index].old_begin, moves[index].old_end, index);
      new_cursor_.MarkMove(moves[index].new_begin, moves[index].new_end, index);
    }
  }

  std::vector<AlignedSegment> ListSegments(SequenceDiffer& differ, Alignment& alignment) {
    for (const RangePair& edit :
         FindWordEdits(old_cursor_.CollectUnmovedWords(old_words_),
                       new_cursor_.CollectUnmovedWords(new_words_), kMaxJoinedWordCount, differ)) {
      old_cursor_.MarkEdit(edit.old_begin, edit.old_end);
      new_cursor_.MarkEdit(edit.new_begin, edit.new_end);
    }
    std::vector<AlignedSegment> segments;
    while (!old_cursor_.IsAtEnd() || !new_cursor_.IsAtEnd()) {
      const AlignedSegment segment = ReadSegment(alignment);
      if (segment.type == SegmentType::kUnchanged && !segments.empty() &&
          segments.back().type == segment.type) {
        segments.back().range.old_end = segment.range.old_end;
        segments.back().range.new_end = segment.range.new_end;
      } else {
        segments.push_back(segment);
      }
    }
    return segments;
  }

 private:
  // Advances the cursors past one side of a move, one edit or one pair of aligned words.
  AlignedSegment ReadSegment(Alignment& alignment) {
    if (old_cursor_.HasState(WordState::kMoved)) {
      const size_t index = old_cursor_.GetMoveIndex();
      old_cursor_.SkipWords(moves_[index].GetOldSize());
      return {SegmentType::kMoveSource, moves_[index], index};
    }
    if (new_cursor_.HasState(WordState::kMoved)) {
      const size_t index = new_cursor_.GetMoveIndex();
      new_cursor_.SkipWords(moves_[index].GetNewSize());
      return {SegmentType::kMoveDestination, moves_[index], index};
    }
    const size_t old_index = old_cursor_.GetIndex();
    const size_t new_index = new_cursor_.GetIndex();
    if (old_cursor_.HasState(WordState::kEdited) || new_cursor_.HasState(WordState::kEdited)) {
      old_cursor_.SkipEditedWords();
      new_cursor_.SkipEditedWords();
      const RangePair edit{old_index, old_cursor_.GetIndex(), new_index, new_cursor_.GetIndex()};
      if (!IsLayoutEdit(old_words_, new_words_, edit)) return {SegmentType::kEdited, edit};
      const ComparedWord* value = FindValueInOtherColumn(old_words_, new_words_, edit);
      if (value != nullptr) alignment.uncertain_column_indexes.push_back(value - new_words_.data());
      return {SegmentType::kUnchanged, edit};
    }
    old_cursor_.SkipWords(1);
    new_cursor_.SkipWords(1);
    const ComparedWord& old_word = old_words_[old_index];
    const ComparedWord& new_word = new_words_[new_index];
    const RangePair range{old_index, old_index + 1, new_index, new_index + 1};
    if (MayChangeHeadingColumn(old_word, new_word))
      alignment.uncertain_column_indexes.push_back(new_index);
    if (ChangesBulletLevel(old_word, new_word)) {
      if (alignment.compares_bullet_levels) return {SegmentType::kEdited, range};
      if (!alignment.uncompared_bullet_index) alignment.uncompared_bullet_index = new_index;
    }
    if ((old_word.key == new_word.key || old_word.text == new_word.text) &&
        !MovesToAnotherTabColumn(old_word, new_word))
      return {SegmentType::kUnchanged, range};
    return {
        old_word.is_label && new_word.is_label ? SegmentType::kRenumbered : SegmentType::kEdited,
        range};
  }

  WordSpan old_words_;
  WordSpan new_words_;
  std::span<const RangePair> moves_;
  WordCursor old_cursor_;
  WordCursor new_cursor_;
};

}  // namespace

Alignment AlignWords(WordSpan old_words, WordSpan new_words) {
  const std::vector<RangePair> moves = FindMoves(old_words, new_words);
  SequenceDiffer differ;
  Alignment alignment;
  const auto is_nested = [](const ComparedWord& word) { return word.bullet_level > 1; };
  alignment.compares_bullet_levels =
      std::ranges::any_of(old_words, is_nested) && std::ranges::any_of(new_words, is_nested);
  alignment.segments =
      WordAligner(old_words, new_words, {0, old_words.size(), 0, new_words.size()}, moves)
          .ListSegments(differ, alignment);
  for (const RangePair& move : moves)
    alignment.move_segments.push_back(
        WordAligner(old_words, new_words, move, {}).ListSegments(differ, alignment));
  alignment.is_coarse = differ.IsBudgetExhausted();
  return alignment;
}

}  // namespace seqsplit
