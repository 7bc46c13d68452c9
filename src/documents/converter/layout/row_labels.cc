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

// Returns the offset to the baseline of the value beside it, for each line of `label` that has one.
std::vector<double> ListValueOffsets(const Cell& label, const Cell& values) {
  std::vector<double> offsets;
  for (const TextRow& line : label) {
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

// Returns whether the lines of `label` can be the labels of several rows, below a heading that is
// the first line of `values`.
bool CanBeRowsBelowHeading(const Cell& label, const Cell& values) {
  if (HasSeveralFields(label)) return true;
  const bool has_full_lines = HasFullLines(label, values);
  const auto is_continuation = [](const TextRow& line) { return StartsInLowerCase(line); };
  if (has_full_lines && std::all_of(label.begin() + 1, label.end(), is_continuation)) return false;
  const auto are_equal = [](double first, double second) {
    constexpr double kMaxOffsetDifference = 1;
    return std::abs(first - second) < kMaxOffsetDifference;
  };
  const std::vector<double> offsets = ListValueOffsets(label, values);
  // The other rows can lack a value.
  if (offsets.size() == 1) return !has_full_lines && are_equal(offsets[0], 0);
  return std::ranges::adjacent_find(offsets, are_equal) != offsets.end();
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

// A label and the values that are drawn after it, as indexes of words in the order of drawing.
struct DrawnRow {
  size_t label_begin, values_begin, values_end;
  bool can_be_below_heading;  // The first line of the values can be the heading of their column.
};

// A producer that draws a cell at a time moves up from such a label to the first value. Returns the
// number of labels that were raised.
size_t RaiseByDrawOrder(std::vector<Word*> words) {
  std::ranges::stable_sort(words, {}, &Word::draw_index);
  std::vector<DrawnRow> rows;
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
      return !IsBelow(first_value, *value) &&
             std::ranges::all_of(label_words, [&](const Word* word) {
               return IsInEarlierColumn(*word, *value, is_right_to_left);
             });
    };
    const auto later_words = std::span(words).subspan(index);
    const std::span value_words(later_words.begin(),
                                std::ranges::find_if_not(later_words, is_beside_label));
    const Cell label = GroupLines(label_words), values = GroupLines(value_words);
    if (values.empty() || IsBelow(label.back()[0], values.back()[0]) ||
        CanBeRowsBelowHeading(label, values))
      continue;
    // Other text above the label shows that it is a line of a column.
    Rectangle area = GetBounds(label);
    area.bottom = area.top;
    area.top = first_value.box.top;
    if (std::ranges::any_of(words,
                            [&](const Word* word) { return area.ContainsCenter(word->box); }))
      continue;
    const bool can_be_below_heading =
        ClassifyAlignment(label, values) != LabelAlignment::kMiddle &&
        !ListValueOffsets(label, values).empty() &&
        !EndsWithRow(std::span(words).first(begin), last, is_right_to_left);
    rows.push_back({begin, index, index + value_words.size(), can_be_below_heading});
  }
  size_t raised_count = 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    const DrawnRow& row = rows[index];
    const bool has_adjacent_row =
        (index > 0 && rows[index - 1].values_end == row.label_begin) ||
        (index + 1 < rows.size() && rows[index + 1].label_begin == row.values_end);
    if (!row.can_be_below_heading || has_adjacent_row) {
      RaiseWords(std::span(words).subspan(row.label_begin, row.values_begin - row.label_begin),
                 words[row.values_begin]->GetLineBaseline());
      ++raised_count;
    }
  }
  return raised_count;
}

// The words between two rules, which can also enclose several rows.
struct Band {
  std::span<Word*> first_column, other_columns;
  LabelAlignment printed_alignment = LabelAlignment::kOther;
};

Band SplitFirstColumn(std::span<Word*> words) {
  std::ranges::sort(words, {}, [](const Word* word) { return word->box.left; });
  size_t count = 1;
  for (const Word* rightmost = words[0];
       count < words.size() && !IsInEarlierColumn(*rightmost, *words[count], false); ++count) {
    if (words[count]->box.right > rightmost->box.right) rightmost = words[count];
  }
  Band band{words.first(count), words.subspan(count)};
  if (count < words.size() && count <= kMaxLabelWordCount) {
    band.printed_alignment =
        ClassifyAlignment(GroupLines(band.first_column), GroupLines(band.other_columns));
  }
  return band;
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
  for (const double y : rule_positions) {
    const auto end = std::ranges::lower_bound(begin, words.end(), y, {}, get_center_y);
    if (y != *rule_positions.begin() && begin != end)
      bands.push_back(SplitFirstColumn({begin, end}));
    begin = end;
  }
  return bands;
}

// Raises the labels of `table`, which is adjacent bands with columns. A scan has no order of
// drawing. A label that has a second reading moves only if others show the table's alignment.
// `raised_count` is the result of RaiseByDrawOrder for the page.
void RaiseByRules(std::span<const Band> table, size_t raised_count) {
  std::set<LabelAlignment> raised_alignments;
  for (const Band& band : table) {
    if (band.printed_alignment == LabelAlignment::kOther) continue;
    const Cell label = GroupLines(band.first_column), values = GroupLines(band.other_columns);
    if (!IsBelow(label[0][0], values[0][0]) || (band.printed_alignment == LabelAlignment::kMiddle &&
                                                !CanBeRowsBelowHeading(label, values)))
      raised_alignments.insert(band.printed_alignment);
  }
  // One label at the bottom of its band can be below a heading itself.
  if (raised_count < 2) raised_alignments.erase(LabelAlignment::kBottom);
  for (const Band& band : table) {
    if (raised_alignments.contains(band.printed_alignment) &&
        !HasSeveralFields(GroupLines(band.first_column)))
      RaiseWords(band.first_column, GroupLines(band.other_columns)[0][0].GetLineBaseline());
  }
}

}  // namespace

void RaiseRowLabels(PageContent& content) {
  std::vector<Word*> words = ListWords(content);
  const std::vector<Band> bands = SplitBands(words, content);
  const size_t raised_count = RaiseByDrawOrder(ListWords(content));
  const auto has_columns = [](const Band& band) { return !band.other_columns.empty(); };
  for (auto begin = bands.begin(); begin != bands.end();) {
    const auto end = std::find_if_not(begin, bands.end(), has_columns);
    // A single band can be a title page, with centered lines around one at the left.
    if (end - begin > 1) RaiseByRules({begin, end}, raised_count);
    begin = std::find_if(end, bands.end(), has_columns);
  }
}

}  // namespace seqsplit
