#include "documents/converter/layout/page_layout.h"

#include <array>
#include <cctype>
#include <cmath>
#include <functional>
#include <optional>
#include <ranges>
#include <regex>
#include <tuple>
#include <utility>

#include "documents/converter/layout/aligned_tables.h"
#include "documents/converter/layout/table_cells.h"

namespace seqsplit {
namespace {

constexpr double kMinGutterEm = 0.7;
constexpr double kAlignmentTolerance = 2;
constexpr size_t kMinProseLineBytes = 15;

// Adds the text of `row` to `intervals`, which are ordered by x and separated by gutters.
std::vector<Rectangle> AddOccupiedIntervals(std::vector<Rectangle> intervals, const TextRow& row,
                                            bool has_narrow_cells) {
  for (const auto segment : SplitRow(row, kMinGutterEm)) intervals.push_back(GetBounds(segment));
  std::ranges::sort(intervals, {}, &Rectangle::left);
  // The gutter does not widen with a heading's font.
  const double min_gutter =
      (has_narrow_cells ? kMinSpaceEm : kMinGutterEm) * std::min(row[0].font_size, 12.0);
  std::vector<Rectangle> merged;
  for (const Rectangle& interval : intervals) {
    if (merged.empty() || interval.left - merged.back().right >= min_gutter)
      merged.push_back(interval);
    merged.back() = merged.back().GetUnion(interval);
  }
  return merged;
}

// Returns the number of the first `rows` that share a gutter, and the intervals that they occupy.
std::pair<size_t, std::vector<Rectangle>> FindBlock(std::span<const TextRow> rows,
                                                    bool allows_narrow_gutters) {
  std::vector<Rectangle> intervals;
  bool has_narrow_cells = false;
  size_t row_count = 0;
  for (const TextRow& row : rows) {
    has_narrow_cells |= allows_narrow_gutters && std::ranges::any_of(row, &Word::starts_cell);
    std::vector<Rectangle> extended = AddOccupiedIntervals(intervals, row, has_narrow_cells);
    if (row_count > 0 && extended.size() < 2) break;
    intervals = std::move(extended);
    ++row_count;
  }
  return {row_count, std::move(intervals)};
}

bool EndsWithValue(const TextRow& row) {
  const auto phrases = SplitRow(row, 2);
  return phrases.size() > 1 && IsValue(phrases.back());
}

// Blank lines divide `rows` into bands. A band in which most lines end with a separate value is a
// table, whatever lies above or below it. Returns the number of rows before the first such band.
size_t CountRowsBeforeValues(std::span<const TextRow> rows) {
  constexpr double kMaxBandPitchEm = 2.5;
  for (size_t begin = 0, end = 1; begin < rows.size(); begin = end++) {
    while (end < rows.size() && rows[end][0].box.bottom - rows[end - 1][0].box.bottom <
                                    kMaxBandPitchEm * rows[end][0].font_size)
      ++end;
    const size_t value_count =
        std::ranges::count_if(rows.subspan(begin, end - begin), EndsWithValue);
    if (2 * value_count > end - begin) return begin;
  }
  return rows.size();
}

// Returns the number of the first `rows` that are a court caption above signature blocks, or else
// the number of `rows`. Only its words distinguish a caption from the names above the blocks.
size_t CountCaptionRows(std::span<const TextRow> rows, const Rectangle& first_column) {
  static const std::regex kVersus(R"(-?(vs?\.?|versus|against)-?)", std::regex::icase);
  static const std::regex kCaseLabel(
      R"(^(in re\b|in the matter of\b|(case|index|docket|civil action) (no\b|number\b|#|\d+[-:])))",
      std::regex::icase);
  // A letter can have a case number in one of two addresses.
  static const std::regex kRole(
      "(debtor|plaintiff|petitioner|applicant|respondent|defendant|deceased)s?[.,]",
      std::regex::icase);
  constexpr size_t kMaxVersusBytes = 9, kMaxCaseLabelBytes = 24;
  const auto has_left_text = [&](const TextRow& row) {
    return row[0].box.left < first_column.right;
  };
  size_t min_count = 0, field_index = 0;
  bool has_case_label = false, has_role = false;
  for (; field_index < rows.size(); ++field_index) {
    const TextRow& row = rows[field_index];
    const auto phrases = SplitRow(row, 2);
    const std::string text = FormatWords(phrases[0]);
    const bool is_case_label = std::ranges::any_of(phrases, [](std::span<const Word> phrase) {
      return std::regex_search(FormatWords(phrase).substr(0, kMaxCaseLabelBytes), kCaseLabel);
    });
    const bool is_role = std::regex_match(text.substr(0, kMaxCaseLabelBytes), kRole);
    has_case_label |= is_case_label;
    has_role |= is_role;
    if (text.size() <= kMaxVersusBytes && std::regex_match(text, kVersus)) {
      min_count = field_index + 2;  // The other party follows.
    } else if ((has_case_label && has_role && (is_case_label || is_role)) ||
               std::ranges::any_of(phrases, [](std::span<const Word> phrase) {
                 return phrase[0].text == ")" || (phrase.size() == 1 && phrase[0].text == "§");
               })) {
      min_count = std::max(min_count, field_index + 1);
    } else if (has_left_text(row) && text.contains(':') && min_count > 0) {
      break;
    }
  }
  if (field_index == rows.size() || min_count > field_index) return rows.size();
  // A financial table also has separate parentheses, but no fields on its right side.
  const auto has_right_field = [&](const TextRow& row) {
    return std::ranges::any_of(row, [&](const Word& word) {
      return word.box.left > first_column.right && word.text.ends_with(':');
    });
  };
  if (std::ranges::count_if(rows.subspan(field_index), has_right_field) < 2) return rows.size();
  // The names above the blocks follow the widest vertical gap.
  const auto get_pitch = [&](size_t index) {
    return rows[index][0].box.bottom - rows[index - 1][0].box.bottom;
  };
  size_t count = field_index;
  for (size_t index = field_index; index >= min_count; --index) {
    if (get_pitch(index) > get_pitch(count) + kAlignmentTolerance ||
        (index + 1 == count && index > min_count &&
         get_pitch(index) > get_pitch(count) - kAlignmentTolerance && has_left_text(rows[index]) &&
         rows[index].back().box.left > first_column.right))
      count = index;
  }
  return count;
}

struct ColumnStatistics {
  size_t row_count = 0;
  size_t prose_count = 0;         // Rows with a phrase of several words.
  size_t continuation_count = 0;  // Rows that continue a sentence.
  size_t aligned_count = 0;       // Rows that start where an earlier row does.
  size_t sentence_count = 0;      // Rows that end a sentence of several words.
  size_t field_count = 0;         // Rows that have a label with a colon, and a value.

  explicit ColumnStatistics(const std::vector<Word>& words) {
    std::vector<double> starts;
    for (const TextRow& row : GroupRows(words)) {
      const std::string text = FormatWords(row);
      const double start = IsRightToLeft(text) ? row.back().box.right : row[0].box.left;
      prose_count += std::ranges::any_of(SplitRow(row, 2), [](std::span<const Word> segment) {
        const std::string phrase = FormatWords(segment);
        return phrase.size() >= (segment.size() >= 3 ? 1 : 2) * kMinProseLineBytes;
      });
      continuation_count +=
          row_count++ > 0 && std::islower(static_cast<unsigned char>(row[0].text[0]));
      aligned_count += std::ranges::any_of(
          starts, [&](double x) { return std::abs(x - start) < kAlignmentTolerance; });
      sentence_count += row.size() > 1 && std::string_view(".:;").contains(text.back());
      field_count += text.contains(": ");
      starts.push_back(start);
    }
  }

  bool IsProse() const { return 2 * prose_count > row_count && 3 * aligned_count >= row_count; }
  bool HasWrappedSentences() const { return 5 * continuation_count >= 2 * row_count; }
};

double GetMedianWordGap(std::span<const TextRow> rows) {
  std::vector<double> gaps = {0};
  for (const TextRow& row : rows) {
    for (size_t index = 1; index < row.size(); ++index)
      gaps.push_back(row[index].box.left - row[index - 1].box.right);
  }
  std::ranges::sort(gaps);
  return gaps[gaps.size() / 2];
}

// Returns the words on each side of `gutter`, in reading order, if they are independent columns.
std::optional<std::array<std::vector<Word>, 2>> SplitColumns(std::span<const TextRow> rows,
                                                             const Rectangle& gutter) {
  const double gutter_x = gutter.GetCenterX();
  std::array<std::vector<Word>, 2> sides;
  std::vector<std::pair<const Word*, size_t>> draw_order;  // With the row's index.
  std::vector<double> font_sizes;
  for (const TextRow& row : rows)
    std::ranges::transform(row, std::back_inserter(font_sizes), &Word::font_size);
  std::ranges::sort(font_sizes);
  const double body_font_size = font_sizes[font_sizes.size() / 2];
  std::string text;
  for (size_t index = 0; index < rows.size(); ++index) {
    for (const Word& word : rows[index]) {
      sides[word.box.left > gutter_x].push_back(word);
      // Footnotes and headings can be drawn apart from the body.
      if (std::abs(word.font_size - body_font_size) < 0.05 * body_font_size)
        draw_order.emplace_back(&word, index);
      text += word.text;
    }
  }
  if (sides[0].empty() || sides[1].empty()) return std::nullopt;
  std::ranges::stable_sort(draw_order, {},
                           [](const auto& entry) { return entry.first->draw_index; });
  // A producer that draws a column or a cell at a time moves up when it changes sides.
  size_t side_change_count = 0, upward_move_count = 0, max_upward_row_count = 0;
  for (size_t index = 1; index < draw_order.size(); ++index) {
    const auto [previous, previous_row] = draw_order[index - 1];
    const auto [word, row] = draw_order[index];
    if ((previous->box.left > gutter_x) == (word->box.left > gutter_x)) continue;
    ++side_change_count;
    upward_move_count += row < previous_row;
    if (row < previous_row)
      max_upward_row_count = std::max(max_upward_row_count, previous_row - row);
  }
  const bool is_drawn_by_column =
      side_change_count == 1 ||
      GetDrawRange({sides.data(), 1}).second < GetDrawRange({&sides[1], 1}).first ||
      (upward_move_count <= 2 && max_upward_row_count >= 8 &&
       2 * max_upward_row_count > rows.size());
  // The stretched spaces of a few justified lines can lie above each other.
  if (!is_drawn_by_column && gutter.GetWidth() < 2.5 * GetMedianWordGap(rows)) return std::nullopt;
  const ColumnStatistics left(sides[0]), right(sides[1]);
  const auto has_label_and_value = [&](const TextRow& row) {
    return row[0].box.left < gutter_x && row.back().box.left > gutter_x && EndsWithValue(row);
  };
  if (!left.HasWrappedSentences() && std::ranges::count_if(rows, has_label_and_value) > 1)
    return std::nullopt;
  const bool are_signature_blocks = left.field_count >= 2 && right.field_count >= 2;
  // Phrases on shared baselines that end no sentence can be the cells of a table.
  const bool can_be_cells = !text.contains('.') && left.row_count == rows.size() &&
                            std::ranges::all_of(rows, [](const TextRow& row) {
                              return std::abs(row.front().GetLineBaseline() -
                                              row.back().GetLineBaseline()) < kAlignmentTolerance;
                            });
  bool are_prose_columns = upward_move_count == 0 && !can_be_cells && left.IsProse() &&
                           right.IsProse() && left.HasWrappedSentences() &&
                           right.HasWrappedSentences();
  if (is_drawn_by_column && left.prose_count > 0 && right.prose_count > 0) {
    are_prose_columns = left.continuation_count >= (left.IsProse() ? 1 : 3) ||
                        (left.row_count >= 8 && left.IsProse() && right.IsProse());
  }
  const bool are_sentence_lists = is_drawn_by_column && left.sentence_count == left.row_count &&
                                  right.sentence_count == right.row_count;
  if (!are_signature_blocks && !are_sentence_lists && !are_prose_columns) return std::nullopt;
  if (IsRightToLeft(text)) std::swap(sides[0], sides[1]);
  return sides;
}

// Returns no lines if `rows`, whose text occupies `intervals`, are not columns.
std::vector<TextLine> OrderColumns(std::span<const TextRow> rows,
                                   std::span<const Rectangle> intervals,
                                   std::vector<Rectangle>& open_table_columns) {
  std::vector<TextLine> lines;
  for (size_t index = 1; index < intervals.size() && lines.empty(); ++index) {
    auto columns =
        SplitColumns(rows, {.left = intervals[index - 1].right, .right = intervals[index].left});
    if (!columns) continue;
    for (std::vector<Word>& column : *columns) {
      std::ranges::move(OrderLines(std::move(column), open_table_columns),
                        std::back_inserter(lines));
    }
  }
  return lines;
}

// Returns whether most of `table_rows` are beside the sentence that the previous one is beside. The
// remarks of a table start again in each row.
bool DoSentencesSpanRows(std::span<const TextRow> prose_lines,
                         std::span<const TextRow> table_rows) {
  // One line beside each row can be its remark.
  const auto is_beside_row = [&](const TextRow& line) {
    return std::ranges::any_of(table_rows, [&](const TextRow& row) {
      return std::abs(line[0].box.bottom - row[0].box.bottom) < kAlignmentTolerance;
    });
  };
  if (std::ranges::all_of(prose_lines, is_beside_row)) return false;
  // A heading, and most remarks, leave room for the next line's first word.
  const double width = GetBounds(prose_lines).GetWidth();
  const auto is_unwrapped = [&](const TextRow& line, const TextRow& next) {
    return !line.back().text.ends_with('.') &&
           GetBounds(line).GetWidth() + next[0].box.GetWidth() + next[0].font_size < width;
  };
  if (std::ranges::adjacent_find(prose_lines, is_unwrapped) != prose_lines.end()) return false;
  size_t compared_count = 0, spanned_count = 0;
  for (size_t index = 1; index < table_rows.size(); ++index) {
    const auto find_next_line = [&](const TextRow& row) {
      return std::ranges::find_if(prose_lines, [&](const TextRow& line) {
        return line[0].box.bottom > row[0].box.bottom + row[0].font_size / 2;
      });
    };
    const std::span lines(find_next_line(table_rows[index - 1]), find_next_line(table_rows[index]));
    if (lines.empty() || lines.data() == prose_lines.data()) continue;
    ++compared_count;
    spanned_count += std::ranges::all_of(lines, [](const TextRow& line) {
      return StartsInLowerCase(line) && !(&line - 1)->back().text.ends_with('.');
    });
  }
  return !StartsInLowerCase(prose_lines[0]) && spanned_count > 0 &&
         2 * spanned_count >= compared_count;
}

// Returns no lines unless the first or last of `intervals` has prose that is drawn apart from a
// table in the others. A column of remarks is drawn with its rows, and the table must keep labels.
std::vector<TextLine> OrderProseAndTable(std::span<const TextRow> rows,
                                         std::span<const Rectangle> intervals,
                                         std::vector<Rectangle>& open_table_columns) {
  if (intervals.size() < 3) return {};
  for (const bool is_prose_right : {false, true}) {
    const double gutter_x = (is_prose_right ? intervals.back() : intervals[1]).left;
    std::array<std::vector<Word>, 2> sides;
    for (const Word& word : rows | std::views::join)
      sides[word.box.left >= gutter_x].push_back(word);
    const std::vector<Word>&prose = sides[is_prose_right], &table = sides[!is_prose_right];
    const auto prose_range = GetDrawRange({&prose, 1}), table_range = GetDrawRange({&table, 1});
    const std::vector<TextRow> table_rows = GroupRows(table);
    const bool is_scan = !prose.empty() && std::max(prose_range.second, table_range.second) == 0;
    if (is_scan
            ? !DoSentencesSpanRows(GroupRows(prose), table_rows)
            : prose_range.second >= table_range.first && table_range.second >= prose_range.first)
      continue;
    const ColumnStatistics statistics(prose);
    const size_t labeled_count = std::ranges::count_if(table_rows, [](const TextRow& row) {
      return EndsWithValue(row) && !IsValue(SplitRow(row, 2)[0]);
    });
    if (!statistics.IsProse() || !statistics.HasWrappedSentences() ||
        statistics.sentence_count == 0 || 2 * statistics.sentence_count > statistics.row_count ||
        labeled_count < 2 || 2 * labeled_count <= table_rows.size())
      continue;
    // The prose can continue the line above `rows`.
    std::vector<TextLine> lines = OrderLines(prose, open_table_columns);
    std::vector<TextLine> table_lines = OrderLines(table, open_table_columns);
    const bool is_prose_first = !is_prose_right || StartsInLowerCase(GroupRows(prose)[0]);
    lines.insert(is_prose_first ? lines.end() : lines.begin(), table_lines.begin(),
                 table_lines.end());
    return lines;
  }
  return {};
}

// Moves each label or cell that is centered between two lines beside it to the first line of their
// paragraph. It would otherwise read as a part of that paragraph.
void RaiseCenteredText(std::vector<TextRow>& rows) {
  const auto get_pitch = [&](size_t index) {
    return index == 0 || index >= rows.size()
               ? HUGE_VAL
               : rows[index][0].box.bottom - rows[index - 1][0].box.bottom;
  };
  for (size_t index = 1; index + 1 < rows.size(); ++index) {
    const double pitch = get_pitch(index);
    // The lines of two columns of prose can alternate.
    if (pitch > 0.9 * rows[index][0].font_size ||
        std::abs(pitch - get_pitch(index + 1)) > kAlignmentTolerance ||
        std::min(get_pitch(index - 1), get_pitch(index + 2)) < 1.5 * pitch ||
        rows[index][0].is_table)
      continue;
    const auto is_beside_text = [&](size_t other) {
      return other < rows.size() &&
             std::ranges::none_of(
                 rows[other],
                 [&](const Word& word) {
                   return word.is_table ||
                          std::ranges::any_of(rows[index],
                                              std::bind_front(OverlapsHorizontally, word.box),
                                              &Word::box);
                 });
    };
    // The lines of the adjacent table rows have another position in the order of drawing.
    const auto is_drawn_earlier = [&](size_t other) {
      return rows[other][0].draw_index < rows[index][0].draw_index;
    };
    // The paragraph has as many lines above the text as below it.
    size_t first = index;
    while (is_beside_text(first - 1) && is_beside_text(2 * index - first + 1) &&
           is_drawn_earlier(first - 1) == is_drawn_earlier(index - 1) &&
           is_drawn_earlier(2 * index - first + 1) == is_drawn_earlier(index + 1) &&
           std::max(get_pitch(first), get_pitch(2 * index - first + 1)) <
               2 * pitch + kAlignmentTolerance)
      --first;
    if (first == index) continue;
    const double offset = rows[index][0].box.bottom - rows[first][0].box.bottom;
    rows[index].back().has_space_after = true;
    for (Word& word : rows[index]) {
      word.box.top -= offset;
      word.box.bottom -= offset;
      if (word.base_word_baseline) *word.base_word_baseline -= offset;
      rows[first].push_back(std::move(word));
    }
    std::ranges::stable_sort(rows[first], {}, [](const Word& word) { return word.box.left; });
    rows.erase(rows.begin() + index);
  }
}

}  // namespace

std::vector<TextLine> OrderLines(std::vector<Word> words,
                                 std::vector<Rectangle>& open_table_columns) {
  std::vector<TextRow> rows = GroupRows(std::move(words));
  RaiseCenteredText(rows);
  const Rectangle bounds = GetBounds(rows);
  std::vector<TextLine> lines;
  for (size_t begin = 0, end = 0; begin < rows.size(); begin = end) {
    std::span<const TextRow> block;
    std::vector<TextLine> block_lines;
    // Narrow gutters can extend a block past the end of its columns, so they are the second choice.
    for (const bool allows_narrow_gutters : {false, true}) {
      auto [row_count, intervals] =
          FindBlock(std::span(rows).subspan(begin), allows_narrow_gutters);
      const auto candidate = std::span(rows).subspan(begin, row_count);
      if (const size_t count = CountCaptionRows(candidate, intervals[0]); count < row_count)
        std::tie(row_count, intervals) = FindBlock(candidate.first(count), allows_narrow_gutters);
      if (row_count == block.size()) break;
      block = std::span(rows).subspan(begin, row_count);
      end = begin + CountRowsBeforeValues(block);
      if (end - begin > 1)
        block_lines = OrderColumns(block.first(end - begin), intervals, open_table_columns);
      if (block_lines.empty()) {
        end = begin + block.size();
        block_lines = OrderProseAndTable(block, intervals, open_table_columns);
      }
      if (!block_lines.empty()) break;
    }
    if (block_lines.empty()) {
      const AlignedTable table =
          IsJustifiedLine(rows, begin)
              ? AlignedTable()
              : FormatAlignedTable(block,
                                   begin == 0 ? open_table_columns : std::vector<Rectangle>());
      const bool is_footnote = rows[begin][0].text.starts_with('[');
      if (!is_footnote) open_table_columns = table.columns;
      block_lines = {table.row_count > 0 ? TextLine{table.text} : FormatLine(rows[begin], bounds)};
      block_lines[0].has_ambiguous_cell = table.has_ambiguous_cell;
      block_lines[0].has_ambiguous_heading = table.has_ambiguous_heading;
      block_lines[0].has_ambiguous_label = table.has_ambiguous_label;
      end = begin + std::max<size_t>(table.row_count, 1);
    }
    std::ranges::move(block_lines, std::back_inserter(lines));
  }
  return lines;
}

}  // namespace seqsplit
