#include "documents/converter/layout/page_layout.h"

#include <array>
#include <cctype>
#include <optional>
#include <utility>

#include "documents/converter/layout/aligned_tables.h"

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
  std::string text;
  for (size_t index = 0; index < rows.size(); ++index) {
    for (const Word& word : rows[index]) {
      sides[word.box.left > gutter_x].push_back(word);
      draw_order.emplace_back(&word, index);
      text += word.text;
    }
  }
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
      side_change_count == 1 || (upward_move_count <= 2 && max_upward_row_count >= 8 &&
                                 2 * max_upward_row_count > rows.size());
  // The stretched spaces of a few justified lines can lie above each other.
  if (!is_drawn_by_column && gutter.GetWidth() < 2.5 * GetMedianWordGap(rows)) return std::nullopt;
  const ColumnStatistics left(sides[0]), right(sides[1]);
  const bool are_signature_blocks = left.field_count >= 2 && right.field_count >= 2;
  bool are_prose_columns = upward_move_count == 0 && left.IsProse() && right.IsProse() &&
                           left.HasWrappedSentences() && right.HasWrappedSentences();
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

}  // namespace

std::vector<TextLine> OrderLines(std::vector<Word> words,
                                 std::vector<Rectangle>& open_table_columns) {
  const std::vector<TextRow> rows = GroupRows(std::move(words));
  const Rectangle bounds = GetBounds(rows);
  std::vector<TextLine> lines;
  for (size_t begin = 0, end = 0; begin < rows.size(); begin = end) {
    std::span<const TextRow> block;
    std::vector<TextLine> block_lines;
    // Narrow gutters can extend a block past the end of its columns, so they are the second choice.
    for (const bool allows_narrow_gutters : {false, true}) {
      const auto [row_count, intervals] =
          FindBlock(std::span(rows).subspan(begin), allows_narrow_gutters);
      if (row_count == block.size()) break;
      block = std::span(rows).subspan(begin, row_count);
      if (row_count > 1) block_lines = OrderColumns(block, intervals, open_table_columns);
      if (!block_lines.empty()) break;
    }
    end = begin + block.size();
    if (block_lines.empty()) {
      const AlignedTable table =
          FormatAlignedTable(block, begin == 0 ? open_table_columns : std::vector<Rectangle>());
      const bool is_footnote = rows[begin][0].text.starts_with('[');
      if (!is_footnote) open_table_columns = table.columns;
      block_lines = {table.row_count > 0 ? TextLine{table.text} : FormatLine(rows[begin], bounds)};
      block_lines[0].has_ambiguous_cell = table.has_ambiguous_cell;
      end = begin + std::max<size_t>(table.row_count, 1);
    }
    std::ranges::move(block_lines, std::back_inserter(lines));
  }
  return lines;
}

}  // namespace seqsplit
