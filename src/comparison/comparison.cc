#include "comparison/comparison.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "comparison/cell_line_rows.h"
#include "comparison/redline.h"
#include "comparison/renumbering.h"
#include "selection/tracked_changes.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxContextWordCount = 40;

struct ChangedSegment {
  AlignedSegment segment;
  bool is_label_of_move = false;  // The moved section's own number, as in "4." or "Article IV".
};

std::vector<ChangedSegment> ListChangedSegments(const Alignment& alignment) {
  std::vector<ChangedSegment> result;
  for (const AlignedSegment& segment : alignment.segments) {
    if (segment.type == SegmentType::kUnchanged || segment.type == SegmentType::kMoveSource)
      continue;
    result.push_back({segment});
    if (segment.type != SegmentType::kMoveDestination) continue;
    for (const AlignedSegment& inner : alignment.move_segments[segment.move_index]) {
      const bool is_label = inner.type == SegmentType::kRenumbered &&
                            inner.range.new_begin <= segment.range.new_begin + 1;
      if (inner.type != SegmentType::kUnchanged) result.push_back({inner, is_label});
    }
  }
  return result;
}

bool HasSeparator(WordSpan words, size_t index) {
  return index < words.size() && words[index].separator != Separator::kNone;
}

// Returns the new version's text before and after `range` in its sentence.
std::pair<std::string, std::string> BuildContext(WordSpan old_words, WordSpan new_words,
                                                 const RangePair& range) {
  std::string text_before;
  std::string text_after;
  const bool is_deletion = range.GetNewSize() == 0;
  const WordSpan changed_words = is_deletion ? old_words : new_words;
  const size_t changed_begin = is_deletion ? range.old_begin : range.new_begin;
  const size_t changed_end = is_deletion ? range.old_end : range.new_end;
  if (range.new_begin > 0 && !changed_words[changed_begin].starts_clause) {
    size_t begin = range.new_begin - 1;
    while (begin > 0 && !new_words[begin].starts_clause &&
           range.new_begin - begin < kMaxContextWordCount)
      --begin;
    text_before = (new_words[begin].starts_clause ? "" : "… ") +
                  JoinWords(new_words.subspan(begin, range.new_begin - begin)) +
                  (HasSeparator(changed_words, changed_begin) ? " " : "");
  }
  if (range.new_end < new_words.size() && changed_end < changed_words.size() &&
      !changed_words[changed_end].starts_clause) {
    const auto is_clause_end = [&](size_t index) {
      return index == new_words.size() || new_words[index].starts_clause;
    };
    size_t end = range.new_end + 1;
    while (!is_clause_end(end) && end - range.new_end < kMaxContextWordCount) ++end;
    text_after = (HasSeparator(changed_words, changed_end) ? " " : "") +
                 JoinWords(new_words.subspan(range.new_end, end - range.new_end)) +
                 (is_clause_end(end) ? "" : " …");
  }
  return {std::move(text_before), std::move(text_after)};
}

// An empty range lies between two words, and has the location of the first.
TextLocation LocateRange(const ComparedDocument& document, size_t begin, size_t end) {
  return document.GetLocation(begin == end && begin > 0 ? begin - 1 : begin);
}

ChangeType ClassifySegment(const AlignedSegment& segment) {
  if (segment.type == SegmentType::kMoveDestination) return ChangeType::kMoved;
  if (segment.type == SegmentType::kRenumbered) return ChangeType::kRenumbered;
  if (segment.range.GetOldSize() == 0) return ChangeType::kInserted;
  return segment.range.GetNewSize() == 0 ? ChangeType::kDeleted : ChangeType::kReplaced;
}

bool AreMostWordsEdited(const Alignment& alignment, size_t word_count) {
  constexpr size_t kMinWordCount = 200;
  size_t edited_word_count = 0;
  for (const auto& [segment, is_label_of_move] : ListChangedSegments(alignment)) {
    if (segment.type == SegmentType::kEdited)
      edited_word_count += segment.range.GetOldSize() + segment.range.GetNewSize();
  }
  return word_count >= kMinWordCount && 4 * edited_word_count > 3 * word_count;
}

// Returns a heading row that one version repeats more often than the other. It can be a further
// item.
std::optional<std::string_view> FindUnequallyRepeatedRow(const ComparedDocument& old_document,
                                                         const ComparedDocument& new_document) {
  std::map<std::string_view, int> count_differences;
  for (const std::string_view row : old_document.repeated_heading_rows) --count_differences[row];
  for (const std::string_view row : new_document.repeated_heading_rows) ++count_differences[row];
  for (const auto& [row, difference] : count_differences) {
    if (difference != 0) return row;
  }
  return std::nullopt;
}

// Returns the first words of the list item that starts `words`.
std::string FormatItemStart(WordSpan words) {
  constexpr size_t kMaxWordCount = 8;
  size_t word_count = 1;
  while (word_count < std::min(words.size(), kMaxWordCount) &&
         words[word_count].separator != Separator::kParagraph)
    ++word_count;
  return JoinWords(words.first(word_count));
}

}  // namespace

void ComparisonReport::AddConversionWarnings(std::span<const std::string> old_warnings,
                                             std::span<const std::string> new_warnings) {
  for (const std::string& warning : old_warnings) warnings.push_back("Old version: " + warning);
  for (const std::string& warning : new_warnings) warnings.push_back("New version: " + warning);
}

Comparison::Comparison(std::string_view old_text, std::string_view new_text)
    : old_document_(JoinCellLineRows(old_text, new_text), keys_),
      new_document_(JoinCellLineRows(new_text, old_text), keys_),
      alignment_(AlignWords(old_document_.words, new_document_.words)) {
  for (const auto& [name, has_markup] : {std::pair("old", HasChangesOrComments(old_text)),
                                         std::pair("new", HasChangesOrComments(new_text))}) {
    if (!has_markup) continue;
    warnings_.push_back(
        fmt::format("The {} version has tracked changes or comments. It is compared with the "
                    "changes accepted, and without the comments.",
                    name));
  }
  if (const auto row = FindUnequallyRepeatedRow(old_document_, new_document_)) {
    warnings_.push_back(fmt::format(
        "A row at the top of a page that equals its table's first row is taken for a repeated "
        "heading, and is not compared. The versions differ in such rows, as in \"{}\".",
        *row));
  }
  if (const auto index = alignment_.uncompared_bullet_index) {
    warnings_.push_back(
        fmt::format("Only one version has nested bullets, so the levels of bullets are not "
                    "compared: those of a PDF are unknown. The first that differs is \"{}\".",
                    FormatItemStart(WordSpan(new_document_.words).subspan(*index))));
  }
  if (const std::vector<size_t>& indexes = alignment_.uncertain_column_indexes; !indexes.empty()) {
    const WordSpan words = WordSpan(new_document_.words).first(indexes[0] + 1);
    size_t row_begin = indexes[0];
    while (row_begin > 0 && words[row_begin].separator < Separator::kWrappedLine) --row_begin;
    warnings_.push_back(fmt::format(
        "A value may have changed its column: only one version's table has tabs, which do not "
        "always show it. The first of {} is in \"{}\".",
        indexes.size(), JoinWords(words.subspan(row_begin))));
  }
  if (AreMostWordsEdited(alignment_, old_document_.words.size() + new_document_.words.size()))
    warnings_.emplace_back(
        "Over three quarters of the words differ. The files may not be versions of one document.");
  if (alignment_.is_coarse)
    warnings_.emplace_back(
        "The versions differ too much to align every word, so some changes include unchanged "
        "text.");
}

Status Comparison::CheckChangeCount() const {
  const size_t change_count = ListChangedSegments(alignment_).size();
  if (change_count <= kMaxChangeCount) return {};
  return MakeError(ErrorCode::kLimitExceeded,
                   "The versions have {} changes, and the limit is {}. Compare them in parts.",
                   change_count, kMaxChangeCount);
}

Result<ComparisonReport> Comparison::BuildReport() const {
  SEQSPLIT_RETURN_IF_ERROR(CheckChangeCount());
  const WordSpan old_words = old_document_.words;
  const WordSpan new_words = new_document_.words;
  const Renumbering renumbering(old_document_, new_document_, alignment_);
  ComparisonReport report{.warnings = warnings_};
  for (const auto& [segment, is_label_of_move] : ListChangedSegments(alignment_)) {
    const RangePair& range = segment.range;
    const WordSpan removed = old_words.subspan(range.old_begin, range.GetOldSize());
    const WordSpan added = new_words.subspan(range.new_begin, range.GetNewSize());
    DocumentChange change{ClassifySegment(segment), JoinWords(removed), JoinWords(added),
                          LocateRange(old_document_, range.old_begin, range.old_end),
                          LocateRange(new_document_, range.new_begin, range.new_end)};
    // Only its column distinguishes such a word, so each tab before it is shown as a cell's border.
    const bool changes_column =
        removed.size() == 1 && added.size() == 1 && MovesToAnotherTabColumn(removed[0], added[0]);
    for (int index = 0; changes_column && index < removed[0].tab_count; ++index)
      change.old_text.insert(0, "| ");
    for (int index = 0; changes_column && index < added[0].tab_count; ++index)
      change.new_text.insert(0, "| ");
    const bool changes_level = removed.size() == 1 && added.size() == 1 &&
                               removed[0].key == added[0].key &&
                               ChangesBulletLevel(removed[0], added[0]);
    if (changes_level) {
      change.old_text = fmt::format("{} (level {})", removed[0].text, removed[0].bullet_level);
      change.new_text = fmt::format("{} (level {})", added[0].text, added[0].bullet_level);
    }
    if (change.type == ChangeType::kRenumbered) {
      if (!renumbering.IsRenumberedLabel(range.old_begin)) {
        change.type = ChangeType::kReplaced;
      } else if (is_label_of_move) {
        continue;
      }
    }
    const auto follows_renumbering = [&](const ComparedWord& old_word,
                                         const ComparedWord& new_word) {
      return old_word.key == new_word.key ||
             renumbering.IsRenumberedReference(&old_word - old_words.data(),
                                               &new_word - new_words.data());
    };
    if (change.type == ChangeType::kReplaced && !changes_column && !changes_level &&
        std::ranges::equal(removed, added, follows_renumbering))
      change.type = ChangeType::kReferenceRenumbered;
    std::tie(change.text_before, change.text_after) = BuildContext(old_words, new_words, range);
    const RangePair reversed_range{range.new_begin, range.new_end, range.old_begin, range.old_end};
    std::tie(change.old_text_before, change.old_text_after) =
        BuildContext(new_words, old_words, reversed_range);
    report.changes.push_back(std::move(change));
  }
  return report;
}

Result<std::string> Comparison::FormatTrackedChanges() const {
  SEQSPLIT_RETURN_IF_ERROR(CheckChangeCount());
  return FormatDocx(BuildRedline(old_document_.words, new_document_.words, alignment_));
}

std::string_view GetChangeTypeName(ChangeType type) {
  constexpr std::string_view kNames[] = {"inserted", "deleted",    "replaced",
                                         "moved",    "renumbered", "reference_renumbered"};
  return kNames[std::to_underlying(type)];
}

nlohmann::json FormatComparisonJson(const ComparisonReport& report) {
  nlohmann::json changes = nlohmann::json::array();
  for (const DocumentChange& change : report.changes) {
    changes.push_back({{"type", GetChangeTypeName(change.type)},
                       {"old_text", change.old_text},
                       {"new_text", change.new_text},
                       {"old_section", change.old_location.section},
                       {"new_section", change.new_location.section},
                       {"old_page", FormatPageJson(change.old_location)},
                       {"new_page", FormatPageJson(change.new_location)},
                       {"text_before", change.text_before},
                       {"text_after", change.text_after},
                       {"old_text_before", change.old_text_before},
                       {"old_text_after", change.old_text_after}});
  }
  return {{"changes", std::move(changes)}, {"warnings", report.warnings}};
}

}  // namespace seqsplit
