#include "documents/converter/layout/ruled_tables.h"

#include <boost/pending/disjoint_sets.hpp>
#include <cmath>
#include <map>
#include <optional>

#include "documents/converter/layout/page_layout.h"
#include "documents/converter/layout/table_cells.h"
#include "documents/converter/layout/unruled_rows.h"

namespace seqsplit {
namespace {

// Rules this close are connected, and parallel ones are one double border.
constexpr double kRuleTolerance = 3.5;
// A larger drawing is a plan or a chart.
constexpr size_t kMaxCellCount = 20'000;
// Of a page's header or footer.
constexpr size_t kMaxMarginLineCount = 2;

std::vector<std::vector<Rectangle>> GroupConnectedRules(std::vector<Rectangle> rules) {
  std::ranges::sort(rules, {}, &Rectangle::top);
  boost::disjoint_sets_with_storage<> sets(rules.size());
  for (size_t first = 0; first < rules.size(); ++first) {
    for (size_t second = first + 1;
         second < rules.size() && rules[second].top <= rules[first].bottom + kRuleTolerance;
         ++second) {
      if (rules[first].GetIntersection(rules[second]).GetWidth() >= -kRuleTolerance) {
        sets.union_set(first, second);
      }
    }
  }
  std::vector<std::vector<Rectangle>> groups(rules.size());
  for (size_t index = 0; index < rules.size(); ++index)
    groups[sets.find_set(index)].push_back(rules[index]);
  std::erase_if(groups, [](const auto& group) { return group.size() < 2; });
  // A nested table precedes the table that contains it.
  std::ranges::sort(groups, std::greater(), [](const auto& group) { return group[0].top; });
  return groups;
}

// The boundaries of a grid's columns or rows.
class Axis {
 public:
  explicit Axis(std::vector<double> positions) {
    std::ranges::sort(positions);
    for (const double position : positions) {
      if (boundaries_.empty() || position > boundaries_.back() + kRuleTolerance)
        boundaries_.push_back(position);
    }
  }

  size_t GetIntervalCount() const { return boundaries_.size() - 1; }
  double GetBoundary(size_t index) const { return boundaries_[index]; }
  double GetCenter(size_t index) const { return (boundaries_[index] + boundaries_[index + 1]) / 2; }

  // The result is at least GetIntervalCount() for a position outside the grid.
  size_t FindInterval(double position) const {
    return std::ranges::upper_bound(boundaries_, position) - boundaries_.begin() - 1;
  }

 private:
  std::vector<double> boundaries_;
};

// Returns an ID for each cell in row-major order. Cells that no rule separates have the same ID.
std::vector<size_t> MergeCells(const Axis& rows, const Axis& columns,
                               const std::vector<Rectangle>& rules) {
  const size_t row_count = rows.GetIntervalCount(), column_count = columns.GetIntervalCount();
  std::vector<size_t> ids(row_count * column_count);
  std::vector<bool> has_top_rule(ids.size()), has_left_rule(ids.size());
  for (const Rectangle& rule : rules) {
    if (rule.IsHorizontal()) {
      const size_t row = rows.FindInterval(rule.GetCenterY());
      for (size_t column = 0; row < row_count && column < column_count; ++column) {
        if (rule.ContainsPoint(columns.GetCenter(column), rule.top))
          has_top_rule[row * column_count + column] = true;
      }
    } else {
      const size_t column = columns.FindInterval(rule.GetCenterX());
      for (size_t row = 0; column < column_count && row < row_count; ++row) {
        if (rule.ContainsPoint(rule.left, rows.GetCenter(row)))
          has_left_rule[row * column_count + column] = true;
      }
    }
  }
  boost::disjoint_sets_with_storage<> sets(ids.size());
  for (size_t cell = 0; cell < ids.size(); ++cell) {
    if (cell >= column_count && !has_top_rule[cell]) sets.union_set(cell, cell - column_count);
    if (cell % column_count > 0 && !has_left_rule[cell]) sets.union_set(cell, cell - 1);
  }
  for (size_t cell = 0; cell < ids.size(); ++cell) ids[cell] = sets.find_set(cell);
  return ids;
}

// Returns the ranges of equal IDs in `ids`, each as its first column and the column after its last.
std::vector<std::pair<size_t, size_t>> ListCellRanges(std::span<const size_t> ids) {
  std::vector<std::pair<size_t, size_t>> ranges;
  for (size_t column = 0; column < ids.size(); ++column) {
    if (column == 0 || ids[column] != ids[column - 1]) ranges.emplace_back(column, column);
    ++ranges.back().second;
  }
  return ranges;
}

bool IsMinusSign(std::span<const Word> phrase) {
  return phrase.size() == 1 &&
         (phrase[0].text == "-" || phrase[0].text == "−" || phrase[0].text == "(");
}

// Returns whether two numbers are on either side of a column boundary, with a gap that is no word
// space.
bool AreValuesOfTwoColumns(const Word& left, const Word& right, const Axis& columns) {
  constexpr double kMaxWordSpaceEm = 0.4;
  return !left.has_space_after &&
         right.box.left - left.box.right > kMaxWordSpaceEm * right.font_size &&
         columns.FindInterval(left.box.right) != columns.FindInterval(right.box.left) &&
         IsNumber({&left, 1}) && IsNumber({&right, 1});
}

// A row of headings or totals can lack the rules between its cells. Divides the cell in the columns
// `begin` to `end` at each boundary that no phrase crosses, if that separates phrases. Unless
// `can_omit_rules`, the cell is merged, except if it has an amount, several numbers, or a phrase in
// each of three or more columns or of the whole row.
// `row_ids` holds the IDs of a row whose first cell has the index `first_cell_index`. Returns
// whether it divided a cell that can be a merged one with a label and a value.
bool DivideCell(std::span<size_t> row_ids, size_t first_cell_index, size_t begin, size_t end,
                const Axis& columns, std::vector<Word> words,
                const std::map<int, size_t>& word_counts_by_tag, bool can_omit_rules) {
  std::erase_if(words, [&](const Word& word) {
    const size_t column = columns.FindInterval(word.box.GetCenterX());
    return column < begin || column >= end;
  });
  if (words.empty()) return false;
  // The tags of a PDF state its cells, unless one of theirs holds more of the table.
  const bool is_one_cell = std::ranges::all_of(words, std::bind_front(AreInSameCell, words[0]));
  if (is_one_cell && word_counts_by_tag.at(words[0].table_cell_id) == words.size()) return false;
  const bool is_tagged = !is_one_cell && std::ranges::all_of(words, &Word::table_cell_id);
  const bool can_be_merged = !can_omit_rules && !is_tagged && end - begin < row_ids.size();
  bool has_label = false;
  can_omit_rules |= is_tagged;
  std::vector<Rectangle> phrases;
  for (TextRow& row : GroupRows(std::move(words))) {
    for (size_t index = 1; index < row.size(); ++index)
      row[index].starts_cell |= AreValuesOfTwoColumns(row[index - 1], row[index], columns);
    const auto parts = SplitRow(row, 1);
    can_omit_rules |=
        parts.size() >= end - begin && end - begin >= std::min<size_t>(3, row_ids.size());
    size_t value_count = 0;
    for (size_t index = 0; index < parts.size(); ++index) {
      Rectangle box = GetBounds(parts[index]);
      const bool is_row_label = begin == 0 && phrases.empty();
      const bool is_unit = IsCurrencySign(parts[index]) ||
                           (begin > 0 && parts.size() == 2 && parts[index].size() == 1 &&
                            IsCurrencyCode(parts[index]));
      if (is_unit && index + 1 < parts.size() && IsNumber(parts[index + 1]))
        box = box.GetUnion(GetBounds(parts[++index]));
      if (!is_row_label) {
        const bool is_nil_amount = index + 1 == parts.size() && IsMinusSign(parts[index]);
        value_count += FormatWords(parts[index]).find_first_of("0123456789") != std::string::npos;
        can_omit_rules |= value_count > 1 || is_nil_amount || IsNumber(parts[index]) ||
                          (IsCurrencyCode(parts[index]) && IsNumber(parts[index].subspan(1)));
      }
      has_label |= !IsNumber(parts[index]);
      phrases.push_back(box);
    }
  }
  if (!can_omit_rules) return false;
  std::vector<size_t> ids = {first_cell_index + begin};
  bool separates_phrases = false;
  for (size_t column = begin + 1; column < end; ++column) {
    const double x = columns.GetBoundary(column);
    const size_t left_count =
        std::ranges::count_if(phrases, [&](const Rectangle& box) { return box.right <= x + 1; });
    const size_t right_count =
        std::ranges::count_if(phrases, [&](const Rectangle& box) { return box.left >= x - 1; });
    const bool is_crossed = left_count + right_count < phrases.size();
    ids.push_back(is_crossed ? ids.back() : first_cell_index + column);
    separates_phrases |= !is_crossed && left_count > 0 && right_count > 0;
  }
  if (separates_phrases) std::ranges::copy(ids, row_ids.subspan(begin).begin());
  return separates_phrases && can_be_merged && has_label;
}

// Returns whether a phrase after the first in the grid row `row` has the left edge or the center of
// a word in another row.
// In the only row without inner rules, that phrase must be a mark such as "X".
bool HasAlignedValue(const std::map<size_t, std::vector<Word>>& words_by_row, size_t row,
                     bool has_other_unruled_row) {
  constexpr double kTolerance = 0.5;
  constexpr size_t kMaxMarkBytes = 3;
  for (const TextRow& line : GroupRows(words_by_row.at(row))) {
    const auto phrases = SplitRow(line, 2);
    for (const auto phrase : std::span(phrases).subspan(1)) {
      if (!has_other_unruled_row && FormatWords(phrase).size() > kMaxMarkBytes) continue;
      const auto is_aligned = [box = GetBounds(phrase)](const Word& word) {
        return std::abs(word.box.left - box.left) < kTolerance ||
               std::abs(word.box.GetCenterX() - box.GetCenterX()) < kTolerance;
      };
      for (const auto& [other_row, words] : words_by_row) {
        if (other_row != row && std::ranges::any_of(words, is_aligned)) return true;
      }
    }
  }
  return false;
}

// Returns the x coordinates of the gutters before the columns of numbers among `lines`, which lie
// between two vertical rules.
std::vector<double> FindGutters(std::span<const TextRow> lines) {
  constexpr double kMinGutterEm = 1.2;
  constexpr size_t kMinLineCount = 3;
  std::vector<Rectangle> phrases, number_gaps, label_gaps;
  size_t divided_count = 0;
  std::map<std::string, size_t> line_counts_by_unit;  // Such as "USD" at the left of an amount.
  for (const TextRow& line : lines) {
    const auto parts = SplitRow(line, kMinGutterEm);
    if (parts.size() < 2) continue;
    ++divided_count;
    if (parts.size() == 2 && parts[0].size() == 1 && !IsNumber(parts[0]))
      ++line_counts_by_unit[parts[0][0].text];
    for (size_t index = 0; index < parts.size(); ++index) {
      phrases.push_back(GetBounds(parts[index]));
      if (index == 0) continue;
      const Rectangle gap{.left = phrases.end()[-2].right, .right = phrases.back().left};
      const std::string& previous_text = parts[index - 1].back().text;
      if (IsCurrencySign(parts[index - 1]) || previous_text.ends_with(':')) {
        label_gaps.push_back(gap);
      } else if (IsNumber(parts[index]) && !IsMinusSign(parts[index - 1])) {
        number_gaps.push_back(gap);
      }
    }
  }
  if (divided_count < kMinLineCount || 2 * divided_count < lines.size()) return {};
  if (line_counts_by_unit.size() == 1 && line_counts_by_unit.begin()->second == divided_count)
    return {};
  std::ranges::sort(phrases, {}, &Rectangle::left);
  std::vector<double> gutters;
  double right = phrases[0].right;
  for (const Rectangle& phrase : phrases) {
    const double x = (right + phrase.left) / 2;
    const auto contains_x = [&](const Rectangle& gap) { return gap.ContainsPoint(x, 0); };
    if (phrase.left - right > 2 * kRuleTolerance && std::ranges::any_of(number_gaps, contains_x) &&
        std::ranges::none_of(label_gaps, contains_x)) {
      gutters.push_back(x);
    }
    right = std::max(right, phrase.right);
  }
  return gutters;
}

// An invoice rules only some of its columns. Returns a rule for each further gutter, in each row
// where no phrase crosses it.
std::vector<Rectangle> InferColumnRules(const Axis& rows, const Axis& columns,
                                        const std::vector<Word>& words) {
  std::map<size_t, std::vector<Word>> words_by_column;
  for (const Word& word : words) {
    const size_t column = columns.FindInterval(word.box.GetCenterX());
    if (column < columns.GetIntervalCount() &&
        rows.FindInterval(word.box.GetCenterY()) < rows.GetIntervalCount()) {
      words_by_column[column].push_back(word);
    }
  }
  std::vector<Rectangle> rules;
  for (auto& [column, column_words] : words_by_column) {
    const std::vector<TextRow> lines = GroupRows(std::move(column_words));
    for (const double x : FindGutters(lines)) {
      const auto has_text_on_both_sides = [&](const TextRow& line) {
        return line.front().box.right < x && line.back().box.left > x;
      };
      std::set<size_t> crossed_rows, divided_rows;
      for (const TextRow& line : lines) {
        if (has_text_on_both_sides(line))
          divided_rows.insert(rows.FindInterval(line[0].box.GetCenterY()));
        for (const auto phrase : SplitRow(line, 1)) {
          const Rectangle box = GetBounds(phrase);
          if (box.ContainsPoint(x, box.top))
            crossed_rows.insert(rows.FindInterval(phrase[0].box.GetCenterY()));
        }
      }
      // A schedule inside one cell has a gutter too, but no heading on each side of it.
      if (!has_text_on_both_sides(lines[0]) ||
          crossed_rows.contains(rows.FindInterval(lines[0][0].box.GetCenterY())) ||
          divided_rows.size() < std::min<size_t>(2, rows.GetIntervalCount())) {
        continue;
      }
      // A rule in only a few lines would repeat the text of all others in two columns.
      const size_t merged_line_count = std::ranges::count_if(lines, [&](const TextRow& line) {
        return crossed_rows.contains(rows.FindInterval(line[0].box.GetCenterY()));
      });
      if (2 * merged_line_count > lines.size()) continue;
      for (size_t row = 0; row < rows.GetIntervalCount(); ++row) {
        if (!crossed_rows.contains(row))
          rules.push_back({x, rows.GetBoundary(row), x, rows.GetBoundary(row + 1)});
      }
    }
  }
  return rules;
}

std::string FormatCellWords(std::vector<Word> words) {
  return FormatCell(GroupRows(std::move(words)));
}

// The cells of a grid of rules.
struct Grid {
  Axis rows, columns;
  std::vector<size_t> cell_ids;  // In row-major order.
  std::set<size_t> multirow_cell_ids;

  std::span<size_t> GetRowIds(size_t row) {
    return std::span(cell_ids).subspan(row * columns.GetIntervalCount(),
                                       columns.GetIntervalCount());
  }
};

// Returns the table rows that the grid row `row` with `words` holds, each as a cell ID for each
// column. If there are several, adds their cells to `texts_by_cell`.
std::vector<std::vector<size_t>> SplitUnruledRows(Grid& grid, size_t row, std::vector<Word> words,
                                                  std::map<size_t, std::string>& texts_by_cell) {
  const std::span<const size_t> ids = grid.GetRowIds(row);
  auto ranges = ListCellRanges(ids);
  std::erase_if(ranges,
                [&](auto range) { return grid.multirow_cell_ids.contains(ids[range.first]); });
  std::vector<double> widths;
  std::map<size_t, size_t> indexes_by_id;
  for (const auto& [begin, end] : ranges) {
    indexes_by_id[ids[begin]] = widths.size();
    widths.push_back(grid.columns.GetBoundary(end) - grid.columns.GetBoundary(begin));
  }
  const auto get_id = [&](const Word& word) {
    return ids[grid.columns.FindInterval(word.box.GetCenterX())];
  };
  std::erase_if(words, [&](const Word& word) { return !indexes_by_id.contains(get_id(word)); });
  std::vector<CellLine> lines;
  for (const TextRow& text_row : GroupRows(std::move(words))) {
    CellLine& line = lines.emplace_back(ranges.size());
    for (const Word& word : text_row) line[indexes_by_id[get_id(word)]].push_back(word);
  }
  // A header, a body and a total make three rows.
  std::vector<size_t> starts = FindRowStarts(lines, widths, grid.rows.GetIntervalCount() <= 3);
  std::vector<std::vector<size_t>> rows(starts.size(), {ids.begin(), ids.end()});
  if (starts.size() == 1) return rows;
  starts.push_back(lines.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    for (size_t cell = 0; cell < ranges.size(); ++cell) {
      std::vector<Word> cell_words;
      for (size_t line = starts[index]; line < starts[index + 1]; ++line)
        std::ranges::move(lines[line][cell], std::back_inserter(cell_words));
      const size_t id = grid.cell_ids.size() + texts_by_cell.size();
      texts_by_cell[id] = FormatCellWords(std::move(cell_words));
      for (size_t column = ranges[cell].first; column < ranges[cell].second; ++column)
        rows[index][column] = id;
    }
  }
  return rows;
}

// A schedule marks cells by a fill alone. The fill of a whole row, or of all empty cells, is a
// style.
void MarkShadedCells(Grid& grid, std::span<const Rectangle> shaded_areas,
                     std::map<size_t, std::string>& texts_by_cell) {
  // A higher area is the background of a column, the table or the page.
  const double max_height =
      grid.rows.GetBoundary(grid.rows.GetIntervalCount()) - grid.rows.GetCenter(0);
  std::vector<size_t> marked_ids;
  bool has_blank_cell = false;
  for (size_t row = 0; row < grid.rows.GetIntervalCount(); ++row) {
    const auto is_shaded = [&](size_t column) {
      return std::ranges::any_of(shaded_areas, [&](const Rectangle& area) {
        return area.ContainsPoint(grid.columns.GetCenter(column), grid.rows.GetCenter(row)) &&
               area.GetHeight() < max_height;
      });
    };
    const std::span<const size_t> ids = grid.GetRowIds(row);
    if (is_shaded(0)) continue;
    for (size_t column = 1; column < ids.size(); ++column) {
      if (texts_by_cell.contains(ids[column])) continue;
      if (is_shaded(column)) {
        marked_ids.push_back(ids[column]);
      } else {
        has_blank_cell = true;
      }
    }
  }
  if (!has_blank_cell) return;
  for (const size_t id : marked_ids) texts_by_cell[id] = kShadedCellText;
}

// Omits each column that only repeats cells to its left, as those that a row of boxes for digits
// adds.
TableCells FormatCells(const Grid& grid, const std::vector<std::vector<size_t>>& rows,
                       const std::map<size_t, std::string>& texts_by_cell) {
  const auto has_text = [&](size_t id) {
    return texts_by_cell.contains(id) && !texts_by_cell.at(id).empty();
  };
  TableCells table;
  std::vector<size_t> columns;
  for (size_t column = 0; column < grid.columns.GetIntervalCount(); ++column) {
    bool has_own_text = false, has_repeated_text = false;
    for (const std::vector<size_t>& ids : rows) {
      (column > 0 && ids[column] == ids[column - 1] ? has_repeated_text : has_own_text) |=
          has_text(ids[column]);
    }
    if (has_own_text || !has_repeated_text) columns.push_back(column);
  }
  std::map<size_t, MergedCellText> cells_by_id(texts_by_cell.begin(), texts_by_cell.end());
  for (const std::vector<size_t>& ids : rows) {
    for (const size_t column : columns) cells_by_id[ids[column]].AddPositions(1);
  }
  for (const std::vector<size_t>& ids : rows) {
    std::vector<std::string>& texts = table.rows.emplace_back();
    for (const size_t column : columns) {
      if (grid.multirow_cell_ids.contains(ids[column]))
        table.merged_column_indexes.insert(texts.size());
      texts.push_back(cells_by_id[ids[column]].TakeCopy(table.rows.size()));
    }
  }
  return table;
}

// Returns whether only a header, a footer or footnotes lie on one side of `table`.
bool IsAtPageEdge(const Word& table, std::vector<Word> other_words, bool is_top_edge) {
  std::erase_if(other_words, [&](const Word& word) {
    return (word.box.top < table.box.top) != is_top_edge || word.font_size < 0.95 * table.font_size;
  });
  return std::ranges::none_of(other_words, &Word::is_table) &&
         GroupRows(std::move(other_words)).size() <= kMaxMarginLineCount;
}

bool HaveSameColumns(const RuledTable& first, const RuledTable& second) {
  return first.cells.rows[0].size() == second.cells.rows[0].size() &&
         std::abs(first.box.GetWidth() - second.box.GetWidth()) < kRuleTolerance;
}

std::optional<RuledTable> FormatTable(std::vector<Rectangle> rules,
                                      const std::vector<RuledTable>& previous_page_tables,
                                      PageContent& content) {
  std::vector<Word>& words = content.words;
  Rectangle bounds = rules[0];
  for (const Rectangle& rule : rules) bounds = bounds.GetUnion(rule);
  std::vector<double> x_positions = {bounds.left, bounds.right},
                      y_positions = {bounds.top, bounds.bottom};
  for (const Rectangle& rule : rules) {
    rule.IsHorizontal() ? y_positions.push_back(rule.GetCenterY())
                        : x_positions.push_back(rule.GetCenterX());
  }
  const Axis ruled_columns(x_positions), rows(std::move(y_positions));
  const size_t row_count = rows.GetIntervalCount();
  if (ruled_columns.GetIntervalCount() < 2 || row_count == 0 ||
      row_count * ruled_columns.GetIntervalCount() > kMaxCellCount) {
    return std::nullopt;
  }
  std::set<size_t> inferred_rule_rows;
  for (const Rectangle& rule : InferColumnRules(rows, ruled_columns, words)) {
    rules.push_back(rule);
    x_positions.push_back(rule.left);
    inferred_rule_rows.insert(rows.FindInterval(rule.GetCenterY()));
  }
  const Axis columns(std::move(x_positions));
  const size_t column_count = columns.GetIntervalCount();
  Grid grid{rows, columns, MergeCells(rows, columns, rules)};
  for (size_t cell = column_count; cell < grid.cell_ids.size(); ++cell) {
    if (grid.cell_ids[cell] == grid.cell_ids[cell - column_count])
      grid.multirow_cell_ids.insert(grid.cell_ids[cell]);
  }
  std::map<size_t, std::vector<Word>> words_by_cell, words_by_row;
  std::vector<Word> outside_words;
  std::map<int, size_t> word_counts_by_tag;
  bool has_ambiguous_division = false;
  for (const Word& word : words) {
    const size_t row = rows.FindInterval(word.box.GetCenterY());
    const size_t column = columns.FindInterval(word.box.GetCenterX());
    if (row < row_count && column < column_count) {
      words_by_row[row].push_back(word);
      ++word_counts_by_tag[word.table_cell_id];
    } else {
      outside_words.push_back(word);
    }
  }
  std::set<size_t> unruled_rows;  // Without a rule between any two columns.
  for (size_t row = 0; row < row_count; ++row) {
    if (ListCellRanges(grid.GetRowIds(row)).size() == 1) unruled_rows.insert(row);
  }
  for (const auto& [row, row_words] : words_by_row) {
    const std::span<size_t> ids = grid.GetRowIds(row);
    // A row between two rows with rules is a merged cell, unless a table style bands the rows.
    const bool can_omit_rules = row == 0 || inferred_rule_rows.contains(row) ||
                                (unruled_rows.contains(row) &&
                                 (row + 1 == row_count || unruled_rows.contains(row - 1) ||
                                  unruled_rows.contains(row + 1) ||
                                  HasAlignedValue(words_by_row, row, unruled_rows.size() > 1)));
    for (const auto& [begin, end] : ListCellRanges(ids)) {
      if (end - begin > 1 && !grid.multirow_cell_ids.contains(ids[begin]))
        has_ambiguous_division |= DivideCell(ids, row * column_count, begin, end, columns,
                                             row_words, word_counts_by_tag, can_omit_rules);
    }
    for (const Word& word : row_words)
      words_by_cell[ids[columns.FindInterval(word.box.GetCenterX())]].push_back(word);
  }
  if (words_by_cell.size() < 2) return std::nullopt;
  const Word& first_word = words_by_row.begin()->second[0];
  Word table{.box = {bounds.left, bounds.top, bounds.right, first_word.box.bottom},
             .font_size = first_word.font_size,
             .draw_index = first_word.draw_index,
             .is_table = true};
  std::map<size_t, std::string> texts_by_cell;
  for (auto& [id, cell_words] : words_by_cell) {
    texts_by_cell[id] = FormatCellWords(std::move(cell_words));
  }
  MarkShadedCells(grid, content.shaded_areas, texts_by_cell);
  RuledTable result{.box = bounds,
                    .has_ambiguous_division = has_ambiguous_division,
                    .ends_page = IsAtPageEdge(table, outside_words, /*is_top_edge=*/false)};
  std::vector<std::vector<size_t>> table_rows;
  for (auto& [row, row_words] : words_by_row) {
    auto split_rows = SplitUnruledRows(grid, row, std::move(row_words), texts_by_cell);
    if (split_rows.size() > 1)
      result.has_ambiguous_cell |=
          HasAmbiguousEmptyCell(FormatCells(grid, split_rows, texts_by_cell));
    std::ranges::move(split_rows, std::back_inserter(table_rows));
  }
  result.cells = FormatCells(grid, table_rows, texts_by_cell);
  for (const RuledTable& previous : previous_page_tables) {
    if (previous.ends_page && HaveSameColumns(previous, result) &&
        IsAtPageEdge(table, outside_words, /*is_top_edge=*/true)) {
      result.has_ambiguous_cell |= ContinueMergedCells(previous.cells, result.cells);
    }
  }
  table.text = FormatTableCells(result.cells);
  words = std::move(outside_words);
  words.push_back(std::move(table));
  return result;
}

}  // namespace

std::vector<RuledTable> FormatRuledTables(PageContent& content,
                                          const std::vector<RuledTable>& previous_page_tables) {
  std::vector<RuledTable> tables;
  for (const std::vector<Rectangle>& rules : GroupConnectedRules(content.rules)) {
    const auto is_field_border = [&](const Rectangle& rule) {
      return std::ranges::any_of(content.field_boxes, [&](const Rectangle& field) {
        const Rectangle box = field.GetUnion(rule);
        return std::max(box.GetWidth() - field.GetWidth(), box.GetHeight() - field.GetHeight()) <
               2 * kRuleTolerance;
      });
    };
    if (std::ranges::all_of(rules, is_field_border)) continue;
    if (auto table = FormatTable(rules, previous_page_tables, content))
      tables.push_back(*std::move(table));
  }
  return tables;
}

}  // namespace seqsplit
