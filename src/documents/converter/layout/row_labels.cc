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
constexpr size_t kMaxHeadingWordCount = 3;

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

Cell GroupLines(std::span<Word* const> words) {
  std::vector<Word> copies;
  for (const Word* word : words) copies.push_back(*word);
  return GroupRows(std::move(copies));
}

// Returns whether each line of `label` can be the label of one line of `values`, below a heading.
bool CanBeRowsBelowHeading(const Cell& label, const Cell& values) {
  constexpr double kMaxPitchDifference = 1;
  if (!StartsInLowerCase(label[0]) && StartsInLowerCase(label.back())) return false;
  std::vector<double> offsets;  // From each line of `label` to the value beside it.
  for (const TextRow& line : label) {
    const auto value = std::ranges::find_if(values, [&](const TextRow& other) {
      return !IsBelow(line[0], other[0]) && !IsBelow(other[0], line[0]);
    });
    if (value == values.end()) return false;
    offsets.push_back(value->front().GetLineBaseline() - line[0].GetLineBaseline());
  }
  return std::ranges::max(offsets) - std::ranges::min(offsets) < kMaxPitchDifference &&
         SplitRow(values[0], 1)[0].size() <= kMaxHeadingWordCount;
}

void RaiseWords(std::span<Word* const> words, double offset) {
  for (Word* word : words) {
    word->box.top -= offset;
    word->box.bottom -= offset;
    if (word->base_word_baseline) *word->base_word_baseline -= offset;
  }
}

// A producer that draws a cell at a time moves up from such a label to the first value.
void RaiseByDrawOrder(std::vector<Word*> words) {
  std::ranges::stable_sort(words, {}, &Word::draw_index);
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
    const Cell label = GroupLines(label_words);
    const Cell values =
        GroupLines({later_words.begin(), std::ranges::find_if_not(later_words, is_beside_label)});
    if (values.empty() || IsBelow(label.back()[0], values.back()[0]) ||
        (label.size() > 1 && CanBeRowsBelowHeading(label, values)))
      continue;
    // Other text above the label shows that it is a line of a column.
    Rectangle area = GetBounds(label);
    area.bottom = area.top;
    area.top = first_value.box.top;
    if (std::ranges::none_of(words,
                             [&](const Word* word) { return area.ContainsCenter(word->box); }))
      RaiseWords(label_words, label[0][0].GetLineBaseline() - first_value.GetLineBaseline());
  }
}

// The words between two rules, which can also enclose several rows.
struct Band {
  std::span<Word*> first_column, other_columns;
};

Band SplitFirstColumn(std::span<Word*> words) {
  std::ranges::sort(words, {}, [](const Word* word) { return word->box.left; });
  size_t count = 1;
  for (const Word* rightmost = words[0];
       count < words.size() && !IsInEarlierColumn(*rightmost, *words[count], false); ++count) {
    if (words[count]->box.right > rightmost->box.right) rightmost = words[count];
  }
  return {words.first(count), words.subspan(count)};
}

void RaiseCenteredLabel(const Band& band) {
  if (band.first_column.size() > kMaxLabelWordCount) return;
  const Cell label = GroupLines(band.first_column), values = GroupLines(band.other_columns);
  const Word& first_word = label[0][0];
  if (IsBelow(first_word, values[0][0]) && !CanBeRowsBelowHeading(label, values) &&
      std::abs(GetBounds(label).GetCenterY() - GetBounds(values).GetCenterY()) <
          kBaselineToleranceEm * first_word.font_size)
    RaiseWords(band.first_column, first_word.GetLineBaseline() - values[0][0].GetLineBaseline());
}

// A scan has no order of drawing.
void RaiseByRules(std::vector<Word*> words, const PageContent& content) {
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
  const auto has_columns = [&](size_t index) {
    return index < bands.size() && !bands[index].other_columns.empty();
  };
  for (size_t index = 0; index < bands.size(); ++index) {
    // A single band can be a title page, with centered lines around one at the left.
    if (has_columns(index) && (has_columns(index - 1) || has_columns(index + 1)))
      RaiseCenteredLabel(bands[index]);
  }
}

}  // namespace

void RaiseRowLabels(PageContent& content) {
  std::vector<Word*> words;
  words.reserve(content.words.size());
  for (Word& word : content.words) words.push_back(&word);
  RaiseByDrawOrder(words);
  RaiseByRules(std::move(words), content);
}

}  // namespace seqsplit
