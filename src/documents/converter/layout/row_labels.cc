#include "documents/converter/layout/row_labels.h"

#include <cmath>
#include <set>

#include "documents/converter/layout/paragraphs.h"
#include "documents/converter/layout/table_cells.h"

namespace seqsplit {
namespace {

constexpr double kMinGutterEm = 0.7;
constexpr double kBaselineToleranceEm = 0.5;
constexpr size_t kMaxLabelWordCount = 60;

bool IsBelow(const Word& word, const Word& other) {
  return word.GetLineBaseline() - other.GetLineBaseline() >
         kBaselineToleranceEm * std::max(word.font_size, other.font_size);
}

// Returns whether a gutter separates `word` from `other`, which follows it in reading direction.
bool IsInEarlierColumn(const Word& word, const Word& other, bool is_right_to_left) {
  const double gap =
      is_right_to_left ? word.box.left - other.box.right : other.box.left - word.box.right;
  return gap >= kMinGutterEm * word.font_size && !word.is_table && !other.is_table;
}

std::vector<Word*> ListWords(PageContent& content) {
  std::vector<Word*> words;
  words.reserve(content.words.size());
  for (Word& word : content.words) words.push_back(&word);
  return words;
}

Cell GroupLines(std::span<Word* const> words) {
  std::vector<Word> copies;
  for (const Word* word : words) copies.push_back(*word);
  return GroupRows(std::move(copies));
}

// The words between two rules, which can also enclose several rows.
struct Band {
  std::span<Word*> first_column, other_columns;
  double top = 0;  // The y of the upper rule.
};

Band SplitFirstColumn(std::span<Word*> words, double top) {
  std::ranges::sort(words, {}, [](const Word* word) { return word->box.left; });
  size_t count = 1;
  for (const Word* rightmost = words[0];
       count < words.size() && !IsInEarlierColumn(*rightmost, *words[count], false); ++count) {
    if (words[count]->box.right > rightmost->box.right) rightmost = words[count];
  }
  return {words.first(count), words.subspan(count), top};
}

std::vector<Cell> SplitIntoColumns(std::vector<Word*> words) {
  std::vector<Cell> columns;
  for (Band band{.other_columns = words}; !band.other_columns.empty();) {
    band = SplitFirstColumn(band.other_columns, 0);
    columns.push_back(GroupLines(band.first_column));
  }
  return columns;
}

// Returns the offset to the baseline of the value beside it, for each line of `label` that has one.
std::vector<double> ListValueOffsets(const Cell& label, const Cell& values) {
  std::vector<double> offsets;
  for (const TextRow& line : label) {
    // A shorter cell after the label can be centered between its lines.
    if (IsInEarlierColumn(label[0].back(), line[0], false)) continue;
    const auto value = std::ranges::find_if(values, [&](const TextRow& other) {
      return !IsBelow(line[0], other[0]) && !IsBelow(other[0], line[0]);
    });
    if (value != values.end())
      offsets.push_back(value->front().GetLineBaseline() - line[0].GetLineBaseline());
  }
  return offsets;
}

// Returns whether the first word of each later line of `label` is too wide to fit between the
// previous line and `values`.
bool HasFullLines(const Cell& label, const Cell& values) {
  constexpr double kMaxPaddingEm = 2;
  const double values_left = GetBounds(values).left;
  return std::ranges::adjacent_find(label, [&](const TextRow& line, const TextRow& next) {
           const double required_width = next[0].box.GetWidth() + kMaxPaddingEm * next[0].font_size;
           return GetBounds(line).right + required_width < values_left;
         }) == label.end();
}

// Returns whether a line of `label` other than the last ends with a colon, as in a signature block.
bool HasSeveralFields(const Cell& label) {
  return std::any_of(label.begin(), label.end() - 1,
                     [](const TextRow& line) { return line.back().text.ends_with(':'); });
}

// Returns whether the lines of `label` can be the labels of the lines of `values` beside them.
bool CanLabelSingleLines(const Cell& label, const Cell& values) {
  if (HasSeveralFields(label)) return true;
  const std::vector<double> offsets = ListValueOffsets(label, values);
  if (label.size() == 1) return !offsets.empty();
  const bool has_full_lines = HasFullLines(label, values);
  const auto is_continuation = [](const TextRow& line) { return StartsInLowerCase(line); };
  if (has_full_lines && std::all_of(label.begin() + 1, label.end(), is_continuation)) return false;
  const auto are_equal = [](double first, double second) {
    constexpr double kMaxOffsetDifference = 1;
    return std::abs(first - second) < kMaxOffsetDifference;
  };
  // The other rows can lack a value.
  if (offsets.size() == 1) return !has_full_lines && are_equal(offsets[0], 0);
  return std::ranges::adjacent_find(offsets, are_equal) != offsets.end();
}

// Returns whether the first line of `values` is no heading: a sentence or a list of amounts
// continues it.
bool StartsWithValue(const Cell& values) {
  const std::optional<std::string> unit = ParseAmountUnit(values[0]);
  return IsWrappedParagraph(values) ||
         (unit && std::any_of(values.begin() + 1, values.end(),
                              [&](const TextRow& line) { return ParseAmountUnit(line) == unit; }));
}

bool IsBesideAmount(const Cell& label, const Cell& values) {
  return std::ranges::any_of(values, [&](const TextRow& line) {
    return !ListValueOffsets(label, {line}).empty() && ParseAmountUnit(line);
  });
}

// Returns whether `label` and the line beside it resemble a field below a heading.
bool ResemblesField(const Cell& label, const Cell& values) {
  return label.back().back().text.ends_with(':') ||
         (!ParseAmountUnit(values[0]) && IsBesideAmount(label, values));
}

enum class LabelAlignment : uint8_t { kOther, kMiddle, kBottom };

LabelAlignment ClassifyAlignment(const Cell& label, const Cell& values) {
  if (!IsBelow(label[0][0], values[0][0]) || IsBelow(label.back()[0], values.back()[0]))
    return LabelAlignment::kOther;
  if (std::abs(GetBounds(label).GetCenterY() - GetBounds(values).GetCenterY()) <
      kBaselineToleranceEm * label[0][0].font_size)
    return LabelAlignment::kMiddle;
  return IsBelow(values.back()[0], label.back()[0]) ? LabelAlignment::kOther
                                                    : LabelAlignment::kBottom;
}

// Moves `words` up until their first line is on `baseline`.
void RaiseWords(std::span<Word* const> words, double baseline) {
  const double offset = GroupLines(words)[0][0].GetLineBaseline() - baseline;
  for (Word* word : words) {
    word->box.top -= offset;
    word->box.bottom -= offset;
    if (word->base_word_baseline) *word->base_word_baseline -= offset;
  }
}

// Returns whether `earlier_words`, in the order of drawing, end with a label and then values that
// are in later columns than `label_word`.
bool EndsWithRow(std::span<Word* const> earlier_words, const Word& label_word,
                 bool is_right_to_left) {
  for (size_t count = earlier_words.size(); count > 1; --count) {
    const Word &word = *earlier_words[count - 1], &previous = *earlier_words[count - 2];
    if (!IsInEarlierColumn(label_word, word, is_right_to_left)) break;
    if (!IsBelow(word, previous) && IsInEarlierColumn(previous, word, is_right_to_left))
      return true;
  }
  return false;
}

// Returns whether `later_words`, in the order of drawing, start with a label below `label_word` and
// then a value in a later column.
bool StartsWithRow(std::span<Word* const> later_words, const Word& label_word,
                   bool is_right_to_left) {
  const auto value = std::ranges::find_if(later_words, [&](const Word* word) {
    return !IsBelow(*word, label_word) || IsInEarlierColumn(label_word, *word, is_right_to_left);
  });
  return value != later_words.begin() && value != later_words.end() &&
         IsBelow(**value, label_word) && !IsBelow(**value, **(value - 1)) &&
         IsInEarlierColumn(**(value - 1), **value, is_right_to_left);
}

// A label that starts below the first line of the values beside it.
struct LabeledRow {
  std::vector<Word*> label_words, value_words;
  bool is_in_table = false;  // Another row adjoins it.
  Cell label = GroupLines(label_words), values = GroupLines(value_words);
  LabelAlignment alignment = ClassifyAlignment(label, values);

  std::vector<Cell> value_columns = SplitIntoColumns(value_words);

  // Returns whether a column has a line above the label that is no heading.
  bool HasValueAboveLabel() const {
    return StartsWithValue(values) || std::ranges::any_of(value_columns, [&](const Cell& column) {
             return IsBelow(label[0][0], column[0][0]) && StartsWithValue(column);
           });
  }
  bool HasField() const {
    return std::ranges::any_of(value_columns,
                               [&](const Cell& column) { return ResemblesField(label, column); });
  }
  bool IsLabelDrawnFirst() const { return GetDrawRange(label).second < GetDrawRange(values).first; }
  // Accounts have subtotals without a label, in rows of their own.
  bool CanFollowSubtotal() const {
    const auto phrase = SplitRow(values[0], 1).back();
    return !IsLabelDrawnFirst() && (phrase.size() == 1 || IsValue(phrase)) &&
           (alignment == LabelAlignment::kBottom || IsBesideAmount(label, values));
  }
};

// A producer that draws a cell at a time moves up from such a label to the first value.
std::vector<LabeledRow> FindRowsByDrawOrder(std::vector<Word*> words) {
  std::ranges::stable_sort(words, {}, &Word::draw_index);
  std::vector<LabeledRow> rows;
  size_t previous_end = 0;
  for (size_t index = 1; index < words.size(); ++index) {
    const Word &last = *words[index - 1], &first_value = *words[index];
    if (last.draw_index == first_value.draw_index || !IsBelow(last, first_value)) continue;
    const bool is_right_to_left = IsRightToLeft(last.text + first_value.text);
    size_t begin = index;
    while (begin > 0 && IsBelow(*words[begin - 1], first_value) &&
           IsInEarlierColumn(*words[begin - 1], first_value, is_right_to_left))
      --begin;
    if (begin == index || index - begin > kMaxLabelWordCount) continue;
    // A label that starts on the line of the first value is at the top of its cell.
    if (begin > 0 && !IsBelow(first_value, *words[begin - 1]) &&
        IsInEarlierColumn(*words[begin - 1], first_value, is_right_to_left))
      continue;
    const auto label_words = std::span(words).subspan(begin, index - begin);
    const auto is_beside_label = [&](const Word* value) {
      return std::ranges::all_of(label_words, [&](const Word* word) {
        return IsInEarlierColumn(*word, *value, is_right_to_left);
      });
    };
    const auto later_words = std::span(words).subspan(index);
    std::span value_words(later_words.begin(),
                          std::ranges::find_if_not(later_words, is_beside_label));
    const Cell label = GroupLines(label_words);
    const bool follows_row = !rows.empty() && previous_end == begin;
    const auto is_in_table = [&] {
      return follows_row || EndsWithRow(std::span(words).first(begin), last, is_right_to_left) ||
             StartsWithRow(later_words.subspan(value_words.size()), last, is_right_to_left);
    };
    // Text above the first value is a taller cell, or else another column of the page.
    const auto higher_word = std::ranges::find_if(
        value_words, [&](const Word* value) { return IsBelow(first_value, *value); });
    if (higher_word != value_words.end() &&
        (!is_in_table() ||
         ClassifyAlignment(label, GroupLines(value_words)) == LabelAlignment::kOther))
      value_words = {value_words.begin(), higher_word};
    const Cell values = GroupLines(value_words);
    if (values.empty() || IsBelow(label.back()[0], values.back()[0])) continue;
    // Other text above the label shows that it is a line of a column.
    Rectangle area = GetBounds(label);
    area.bottom = area.top;
    area.top = values[0][0].box.top;
    if (std::ranges::any_of(words,
                            [&](const Word* word) { return area.ContainsCenter(word->box); }))
      continue;
    if (follows_row) rows.back().is_in_table = true;
    rows.push_back({{label_words.begin(), label_words.end()},
                    {value_words.begin(), value_words.end()},
                    is_in_table()});
    previous_end = index + value_words.size();
  }
  return rows;
}

// Reorders `words`, to which the result refers.
std::vector<Band> SplitBands(std::span<Word*> words, const PageContent& content) {
  constexpr double kMinRuleWidthShare = 0.25;  // Of the page. A shorter rule can be an underline.
  std::set<double> rule_positions;
  for (const Rectangle& rule : content.rules) {
    if (rule.GetWidth() > kMinRuleWidthShare * content.page_box.GetWidth())
      rule_positions.insert(rule.GetCenterY());
  }
  const auto get_center_y = [](const Word* word) { return word->box.GetCenterY(); };
  std::ranges::sort(words, {}, get_center_y);
  std::vector<Band> bands;
  auto begin = words.begin();
  std::optional<double> top;
  for (const double y : rule_positions) {
    const auto end = std::ranges::lower_bound(begin, words.end(), y, {}, get_center_y);
    if (top && begin != end) bands.push_back(SplitFirstColumn({begin, end}, *top));
    top = y;
    begin = end;
  }
  return bands;
}

// Adds the rows that rules delimit, unless `rows` has their label. A scan has no order of drawing.
void AddRowsByRules(PageContent& content, std::vector<LabeledRow>& rows) {
  std::set<const Word*> label_words;
  for (const LabeledRow& row : rows)
    label_words.insert(row.label_words.begin(), row.label_words.end());
  std::vector<Word*> words = ListWords(content);
  const std::vector<Band> bands = SplitBands(words, content);
  const auto has_columns = [&](size_t index) {
    return index < bands.size() && !bands[index].other_columns.empty();
  };
  for (size_t index = 0; index < bands.size(); ++index) {
    const auto& [label, values, top] = bands[index];
    // A single band can be a title page, with centered lines around one at the left.
    if (!has_columns(index) || !(has_columns(index - 1) || has_columns(index + 1)) ||
        label.size() > kMaxLabelWordCount ||
        std::ranges::any_of(label, [&](const Word* word) { return label_words.contains(word); }))
      continue;
    LabeledRow row{{label.begin(), label.end()}, {values.begin(), values.end()}, true};
    // The rules can be those of another column of the page, or of the tables around a clause.
    const Rectangle box = GetBounds(row.label);
    const bool is_below_rule = std::ranges::any_of(content.rules, [&](const Rectangle& rule) {
      return rule.GetCenterY() == top && OverlapsHorizontally(rule, box);
    });
    const bool starts_clause =
        IsListLabel(row.label[0][0].text) && CanLabelSingleLines(row.label, row.values);
    // A label that is drawn after the line above it starts another row.
    const bool is_later_row = row.alignment == LabelAlignment::kBottom &&
                              GetDrawRange(row.label).first > GetDrawRange(row.values).first;
    if (row.alignment != LabelAlignment::kOther && is_below_rule && !starts_clause && !is_later_row)
      rows.push_back(std::move(row));
  }
}

// The words of one baseline on each side of a gutter.
struct SplitLine {
  double baseline = 0;
  std::vector<Word*> label_words, value_words;
};

// Returns the rows of `lines` if each label is at the middle of its values, and otherwise none. The
// last line of a row then follows from its first.
std::vector<LabeledRow> PartitionCenteredRows(std::span<const SplitLine> lines, double tolerance) {
  std::vector<LabeledRow> rows;
  const auto has_label = [](const SplitLine& line) { return !line.label_words.empty(); };
  for (auto first = lines.begin(); first != lines.end();) {
    const auto label = std::find_if(first, lines.end(), has_label);
    if (label == lines.end()) return {};
    const auto last = std::find_if(label, lines.end(), [&](const SplitLine& line) {
      return std::abs(line.baseline + first->baseline - 2 * label->baseline) < tolerance;
    });
    if (last == lines.end() || std::any_of(label + 1, last + 1, has_label)) return {};
    std::vector<Word*> value_words;
    for (const SplitLine& line : std::span(first, last + 1))
      std::ranges::copy(line.value_words, std::back_inserter(value_words));
    if (label != first) rows.push_back({label->label_words, std::move(value_words), true});
    first = last + 1;
  }
  return rows;
}

// Returns whether the values of `lines` are text with one center, as the lines of a title page are.
bool HasCenteredText(std::span<const SplitLine> lines, double tolerance) {
  std::vector<double> centers;
  for (const SplitLine& line : lines) {
    if (line.value_words.empty()) continue;
    const TextRow values = GroupLines(line.value_words)[0];
    if (IsValue(values) || SplitRow(values, 1).size() > 1) return false;
    centers.push_back(GetBounds(values).GetCenterX());
  }
  return std::ranges::max(centers) - std::ranges::min(centers) < tolerance;
}

// Adds the rows of a scan's tables without rules. A label that is alone on its line, and centered
// between two values, shows such a table.
void AddRowsByCentering(PageContent& content, std::vector<LabeledRow>& rows) {
  constexpr double kMaxPitchEm = 4, kToleranceEm = 0.4;
  std::vector<Word*> words = ListWords(content);
  if (!rows.empty() || std::ranges::any_of(words, &Word::draw_index)) return;
  std::ranges::sort(words, {}, &Word::GetLineBaseline);
  std::vector<std::vector<Word*>> lines;
  for (Word* word : words) {
    if (lines.empty() || IsBelow(*word, *lines.back()[0])) lines.emplace_back();
    lines.back().push_back(word);
  }
  const auto get_bounds = [&](size_t index) { return GetBounds(GroupLines(lines[index])); };
  for (size_t index = 1; index + 1 < lines.size(); ++index) {
    const double font_size = lines[index][0]->font_size;
    const double values_left = std::min(get_bounds(index - 1).left, get_bounds(index + 1).left);
    const double gutter_x = values_left - kMinGutterEm * font_size;
    if (get_bounds(index).right > gutter_x) continue;
    const auto continues_table = [&](size_t other, size_t neighbor) {
      return other < lines.size() &&
             std::abs(get_bounds(other).bottom - get_bounds(neighbor).bottom) <
                 kMaxPitchEm * font_size &&
             std::ranges::none_of(
                 lines[other],
                 [&](const Word* word) {
                   return word->box.left < values_left - kMinSpaceEm * font_size &&
                          word->box.right > gutter_x;
                 });
    };
    size_t begin = index, end = index + 1;
    while (continues_table(begin - 1, begin)) --begin;
    while (continues_table(end, end - 1)) ++end;
    std::vector<SplitLine> table;
    for (const std::vector<Word*>& line : std::span(lines).subspan(begin, end - begin)) {
      SplitLine& split = table.emplace_back(line[0]->GetLineBaseline());
      for (Word* word : line)
        (word->box.left < gutter_x ? split.label_words : split.value_words).push_back(word);
    }
    std::vector<LabeledRow> table_rows = PartitionCenteredRows(table, kToleranceEm * font_size);
    // A single label can be a heading between centered lines.
    if (table_rows.size() > 1 && !HasCenteredText(table, kToleranceEm * font_size))
      std::ranges::move(table_rows, std::back_inserter(rows));
    index = end;
  }
}

// Returns whether one of `words`, such as a label that has moved, is where that of `row` would
// move.
bool IsDestinationOccupied(const LabeledRow& row, std::span<const Word> words) {
  const Rectangle label_box = GetBounds(row.label), line_box = GetBounds(row.values[0]);
  const Rectangle area{label_box.left, line_box.top, label_box.right, line_box.bottom};
  return std::ranges::any_of(words, [&](const Word& word) {
    const Rectangle overlap = area.GetIntersection(word.box);
    return overlap.GetArea() > 0 && std::ranges::count(row.label_words, &word) == 0;
  });
}

// Returns whether the label is drawn first and its values then row by row, as for a merged cell.
bool SpansSeveralRows(const LabeledRow& row) {
  std::vector<Word*> words = row.value_words;
  const Band band = SplitFirstColumn(words, 0);
  return !band.other_columns.empty() && row.IsLabelDrawnFirst() &&
         GetDrawRange(GroupLines(band.first_column)).second >
             GetDrawRange(GroupLines(band.other_columns)).first;
}

enum class RowAction : uint8_t {
  kKeep,
  kRaise,
  kJoin,  // Also makes the values one cell, which is true even if their first line is a heading.
};

// `is_usual_alignment` is whether another row of the page shows that labels have the alignment of
// `row`.
RowAction ChooseAction(const LabeledRow& row, bool is_usual_alignment) {
  using enum RowAction;
  const Cell &label = row.label, &values = row.values;
  const bool is_centered = row.alignment == LabelAlignment::kMiddle;
  if (row.CanFollowSubtotal() && !(is_centered && is_usual_alignment)) return kKeep;
  if (!CanLabelSingleLines(label, values)) return kRaise;
  if (HasSeveralFields(label)) return kKeep;
  // A label beside "plus VAT" has the only amount above it.
  const auto has_amount = [](const TextRow& line) { return ParseAmountUnit(line).has_value(); };
  if (label.size() == 1 && row.is_in_table && std::ranges::count_if(values, has_amount) == 1 &&
      IsBelow(label[0][0], std::ranges::find_if(values, has_amount)->front()))
    return kJoin;
  if (SpansSeveralRows(row) && !row.HasField()) return kRaise;
  // Joining would separate the values of each line.
  const bool has_inner_rows = std::ranges::count_if(values, [](const TextRow& line) {
                                return SplitRow(line, kMinGutterEm).size() > 1;
                              }) > 1;
  const bool is_one_cell = row.IsLabelDrawnFirst() && row.is_in_table &&
                           (label.size() == 1 || (is_centered && is_usual_alignment));
  if (row.HasValueAboveLabel()) {
    if (has_inner_rows && (is_centered || is_usual_alignment)) return kRaise;
    // One label at the bottom can be that of a total.
    if (has_inner_rows) return is_one_cell ? kJoin : kKeep;
    constexpr double kMaxLabelHeightEm = 2.5;
    const bool is_compact =
        GetBounds(label).GetHeight() < kMaxLabelHeightEm * label[0][0].font_size;
    return label.size() == 1 || (is_compact && values.size() > label.size() + 1) ? kJoin : kKeep;
  }
  if (label.size() > 1 || has_inner_rows) return is_one_cell && !row.HasField() ? kJoin : kKeep;
  if (!row.is_in_table && !is_centered) return kKeep;
  return is_usual_alignment || !row.HasField() ? kJoin : kKeep;
}

}  // namespace

bool RaiseRowLabels(PageContent& content) {
  std::vector<LabeledRow> rows = FindRowsByDrawOrder(ListWords(content));
  AddRowsByRules(content, rows);
  AddRowsByCentering(content, rows);
  std::multiset<LabelAlignment> alignments;
  const auto shows_alignment = [](const LabeledRow& row) {
    return !row.CanFollowSubtotal() &&
           (!CanLabelSingleLines(row.label, row.values) || row.HasValueAboveLabel());
  };
  for (const LabeledRow& row : rows) {
    if (shows_alignment(row)) alignments.insert(row.alignment);
  }
  bool has_ambiguous_label = false;
  int joined_row_count = 0;
  for (const LabeledRow& row : rows) {
    if (IsDestinationOccupied(row, content.words)) continue;
    const RowAction action =
        ChooseAction(row, alignments.count(row.alignment) > size_t{shows_alignment(row)});
    if (action == RowAction::kKeep) {
      has_ambiguous_label |= row.is_in_table && !HasSeveralFields(row.label);
      continue;
    }
    RaiseWords(row.label_words, row.values[0][0].GetLineBaseline());
    if (action != RowAction::kJoin) continue;
    ++joined_row_count;
    for (const auto* words : {&row.label_words, &row.value_words}) {
      for (Word* word : *words) word->joined_row_id = joined_row_count;
    }
  }
  return has_ambiguous_label;
}

}  // namespace seqsplit
