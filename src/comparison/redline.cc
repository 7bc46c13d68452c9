#include "comparison/redline.h"

#include <utility>

namespace seqsplit {
namespace {

class RedlineBuilder {
 public:
  RedlineBuilder(WordSpan old_words, WordSpan new_words, const Alignment& alignment)
      : old_words_(old_words), new_words_(new_words), alignment_(alignment) {}

  std::vector<ExportBlock> BuildBlocks() {
    for (const AlignedSegment& segment : alignment_.segments) {
      const RangePair& range = segment.range;
      if (segment.type == SegmentType::kMoveSource ||
          segment.type == SegmentType::kMoveDestination) {
        QueueMove(segment);
      } else if (segment.type != SegmentType::kUnchanged) {
        QueueWords(range, Revision::kDeleted);
        QueueWords(range, Revision::kInserted);
      } else if (range.GetNewSize() > 0) {
        const Separator separator = new_words_[range.new_begin].separator;
        FlushRevisions(range.GetOldSize() > 0 ? old_words_[range.old_begin].separator : separator,
                       separator);
        AppendWords({new_words_.subspan(range.new_begin, range.GetNewSize())});
      }
    }
    FlushRevisions(Separator::kParagraph, Separator::kParagraph);
    return std::move(blocks_);
  }

 private:
  struct RevisedWords {
    WordSpan words;
    Revision revision = Revision::kNone;
    size_t move_index = 0;
  };

  static Separator UnwrapSeparator(Separator separator) {
    return separator == Separator::kWrappedLine ? Separator::kSpace : separator;
  }

  void QueueWords(const RangePair& range, Revision revision, size_t move_index = 0) {
    const bool is_old = revision == Revision::kDeleted || revision == Revision::kMovedFrom;
    const WordSpan words = is_old ? old_words_.subspan(range.old_begin, range.GetOldSize())
                                  : new_words_.subspan(range.new_begin, range.GetNewSize());
    if (!words.empty()) (is_old ? removed_ : added_).push_back({words, revision, move_index});
  }

  // The source has the deletions inside a move, and the destination has its insertions.
  void QueueMove(const AlignedSegment& move) {
    const bool is_source = move.type == SegmentType::kMoveSource;
    for (const AlignedSegment& segment : alignment_.move_segments[move.move_index]) {
      if (segment.type == SegmentType::kUnchanged) {
        QueueWords(segment.range, is_source ? Revision::kMovedFrom : Revision::kMovedTo,
                   move.move_index);
      } else {
        QueueWords(segment.range, is_source ? Revision::kDeleted : Revision::kInserted);
      }
    }
  }

  // Appends the queued words, and the separators between the unchanged words around them. The
  // parameters are each version's separator before the next unchanged word. A separator at either
  // end is a revision only if the versions differ in it.
  void FlushRevisions(Separator old_end, Separator new_end) {
    old_end = UnwrapSeparator(removed_.empty() && added_.empty() ? new_end : old_end);
    new_end = UnwrapSeparator(new_end);
    const Separator old_start =
        removed_.empty() ? old_end : UnwrapSeparator(removed_[0].words[0].separator);
    const Separator new_start =
        added_.empty() ? new_end : UnwrapSeparator(added_[0].words[0].separator);
    const bool shares_start = old_start == new_start;
    // A version without queued words has only one separator to share.
    const bool shares_end =
        old_end == new_end && (!shares_start || (!removed_.empty() && !added_.empty()));
    const auto append_version = [&](std::span<const RevisedWords> parts, Separator end,
                                    Revision revision) {
      for (const RevisedWords& part : parts) {
        if (&part != parts.data() || !shares_start)
          AppendSeparator(part.words[0].separator, {{}, revision});
        AppendWords(part);
      }
      if (!shares_end && (!parts.empty() || !shares_start)) AppendSeparator(end, {{}, revision});
    };
    if (shares_start) AppendSeparator(new_start, {});
    append_version(std::exchange(removed_, {}), old_end, Revision::kDeleted);
    append_version(std::exchange(added_, {}), new_end, Revision::kInserted);
    if (shares_end) AppendSeparator(new_end, {});
  }

  // Omits the separator of the first word.
  void AppendWords(const RevisedWords& part) {
    for (const ComparedWord& word : part.words) {
      if (&word != part.words.data()) AppendSeparator(word.separator, part);
      AppendText(word.text, part);
    }
  }

  void AppendSeparator(Separator separator, const RevisedWords& part) {
    if (separator == Separator::kNone || (blocks_.empty() && paragraph_.runs.empty())) return;
    if (separator == Separator::kParagraph) {
      paragraph_.end_revision = part.revision;
      blocks_.emplace_back(std::exchange(paragraph_, {}));
    } else {
      AppendText(" ", part);
    }
  }

  void AppendText(std::string_view text, const RevisedWords& part) {
    std::vector<ExportRun>& runs = paragraph_.runs;
    if (runs.empty() || runs.back().revision != part.revision ||
        runs.back().move_index != part.move_index)
      runs.push_back({.revision = part.revision, .move_index = part.move_index});
    runs.back().text += text;
  }

  WordSpan old_words_;
  WordSpan new_words_;
  const Alignment& alignment_;
  std::vector<RevisedWords> removed_;  // Since the last unchanged word.
  std::vector<RevisedWords> added_;
  std::vector<ExportBlock> blocks_;
  ExportParagraph paragraph_;
};

}  // namespace

std::vector<ExportBlock> BuildRedline(WordSpan old_words, WordSpan new_words,
                                      const Alignment& alignment) {
  return RedlineBuilder(old_words, new_words, alignment).BuildBlocks();
}

}  // namespace seqsplit
