#include "documents/converter/layout/running_text.h"

#include <cctype>
#include <cmath>
#include <map>
#include <optional>
#include <regex>
#include <set>
#include <utility>

#include "documents/converter/layout/table_cells.h"
#include "documents/converter/markup.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxRunningTextBytes = 500;
constexpr size_t kMaxBodyRepeatCount = 3;
constexpr size_t kMaxMarginRowCount = 4;
// Shares of the page's height. Running text lies in the margin, and no body text in the edge.
constexpr double kMarginShare = 0.14, kEdgeShare = 0.05;
// A row further from the edge of the page can be the first or last line of the body.
constexpr double kUsualMargin = 56;  // 2 cm.
constexpr size_t kMinLineNumberCount = 2, kMinProseWordCount = 6;
// Fewer numbers must count the printed lines exactly.
constexpr size_t kMinInexactLineNumberCount = 5;
constexpr int kMinFullPageLineCount = 20;
// Of the page's width. A line of prose that ends before it is not wrapped.
constexpr double kMinTextRightShare = 0.8;
constexpr double kMaxLineNumberDepthShare = 0.22;  // A transcript has a wide margin.
constexpr double kMinSeparationEm = 1.7;

// Returns the outermost rows of the top or bottom margin, as far as a gap separates them from the
// body.
std::vector<TextRow*> ListMarginRows(std::vector<TextRow>& rows, const Rectangle& page,
                                     bool is_top) {
  const auto get_row = [&](size_t depth) {
    return &rows[is_top ? depth : rows.size() - 1 - depth];
  };
  std::vector<TextRow*> margin_rows;
  for (size_t depth = 0; depth < std::min(rows.size(), kMaxMarginRowCount); ++depth) {
    const Word& word = GetLargestWord(*get_row(depth));
    const double share =
        (is_top ? word.box.bottom - page.top : page.bottom - word.box.bottom) / page.GetHeight();
    if (word.is_table || share > kMarginShare) break;
    // The heading of a table without rules stays above its rows on each page.
    if (is_top && share >= kEdgeShare && depth + 1 < rows.size() &&
        SplitRow(rows[depth], 1).size() >= 3 && SplitRow(rows[depth + 1], 1).size() >= 3 &&
        rows[depth + 1][0].box.bottom - word.box.bottom < 3 * word.font_size) {
      break;
    }
    const bool is_separated = depth + 1 == rows.size()
                                  ? !is_top
                                  : std::abs(GetLargestWord(*get_row(depth + 1)).box.bottom -
                                             word.box.bottom) > kMinSeparationEm * word.font_size;
    while ((share < kEdgeShare || is_separated) && margin_rows.size() <= depth) {
      margin_rows.push_back(get_row(margin_rows.size()));
    }
  }
  return margin_rows;
}

struct MarginRow {
  TextRow* row;
  std::string text;  // Without a page number.
  double baseline;
  int number;  // Of a row that is only a number, and otherwise 0.
  std::string full_text;
  bool is_outside_margin;
};

bool HaveSameBaseline(const MarginRow& first, const MarginRow& second) {
  return std::abs(first.baseline - second.baseline) < first.row->front().font_size;
}

// Returns whether `row` is body text that pages share: it states an amount, or
// one of them has another value in its place. A page of any margins can start with such a line.
bool IsRepeatedBodyText(const std::vector<std::vector<MarginRow>>& pages, const MarginRow& row) {
  static const std::regex kAmount(R"((\$|€|£|¥) ?\d|\d ?(€|%))");
  if (row.text.empty()) return false;
  const bool has_page_number = row.text != row.full_text;
  if (!has_page_number && std::regex_search(row.text, kAmount)) return true;
  const auto get_label = [](const std::string& text) {
    return text.substr(0, text.find_first_of(":$0123456789"));
  };
  const std::string label = get_label(row.text);
  const bool is_field =
      label != row.text && std::string_view(":$").contains(row.text[label.size()]);
  size_t repeat_count = 0;
  bool has_other_value = false;
  bool is_interrupted = false, alternates = false;  // A running head of a chapter never returns.
  for (const std::vector<MarginRow>& page : pages) {
    for (const MarginRow& other : page) {
      if (!HaveSameBaseline(row, other)) continue;
      const bool is_other_value =
          other.text != row.text && other.text.starts_with(label) && get_label(other.text) == label;
      repeat_count += other.text == row.text;
      has_other_value |= is_other_value;
      alternates |= is_interrupted && other.text == row.text;
      is_interrupted |= is_other_value && repeat_count > 0;
    }
  }
  return alternates || (has_other_value && (is_field || repeat_count <= kMaxBodyRepeatCount));
}

// Returns whether a page next to that of `row` has the same text with the same number.
bool HasConstantNumber(const std::vector<std::vector<MarginRow>>& pages, size_t page_index,
                       const MarginRow& row) {
  return std::ranges::any_of(std::array{page_index - 1, page_index + 1}, [&](size_t index) {
    return index < pages.size() &&
           std::ranges::count(pages[index], row.full_text, &MarginRow::full_text) > 0;
  });
}

// A row repeats if one of the two pages on either side has it at the same height. A lone number
// must count the pages.
bool IsRunningText(const std::vector<std::vector<MarginRow>>& pages, int page_index,
                   const MarginRow& row) {
  if (row.text.empty() && (row.number == 0 || row.number == page_index + 1)) return true;
  for (const int offset : {-2, -1, 1, 2}) {
    if (page_index + offset < 0 || page_index + offset >= std::ssize(pages)) continue;
    for (const MarginRow& other : pages[page_index + offset]) {
      if (other.text == row.text && HaveSameBaseline(row, other) &&
          (row.number == 0 || other.number == row.number + offset)) {
        return !IsRepeatedBodyText(pages, row);
      }
    }
  }
  return false;
}

// A repeated row without a page number can be a title or a first line, if it is outside the usual
// margin or most pages lack it. A chapter's running head is on many consecutive pages.
bool CanBeBodyText(const std::vector<std::vector<MarginRow>>& pages, const MarginRow& row) {
  if (row.text != FormatWords(*row.row)) return false;
  size_t page_count = 0,
         run_count = 0;  // Of the pages with the row, and of their consecutive runs.
  bool is_in_run = false;
  for (const std::vector<MarginRow>& page : pages) {
    const bool has_row = std::ranges::count(page, row.text, &MarginRow::text) > 0;
    page_count += has_row;
    run_count += !std::exchange(is_in_run, has_row) && has_row;
  }
  return row.is_outside_margin || (2 * page_count <= pages.size() &&
                                   (page_count <= kMaxBodyRepeatCount || run_count == page_count));
}

// Returns whether the lower part of `page` has no text above the bottom margin.
bool EndsEarly(const std::vector<TextRow>& rows, const Rectangle& page) {
  constexpr double kMinEmptyShare = 0.3;
  return std::ranges::none_of(rows, [&](const TextRow& row) {
    const Rectangle box = GetBounds(row);  // A table is one row.
    return page.bottom - box.top > kMarginShare * page.GetHeight() &&
           page.bottom - box.bottom < kMinEmptyShare * page.GetHeight();
  });
}

// Returns whether most rows of `body` equal the row of `other` at the same index, as in two copies
// of a form.
bool HasSameRows(std::span<const TextRow> body, std::span<const TextRow> other) {
  size_t equal_count = 0;
  for (size_t index = 0; index < std::min(body.size(), other.size()); ++index)
    equal_count += std::ranges::equal(body[index], other[index], {}, &Word::text, &Word::text);
  return 2 * equal_count > body.size();
}

// Returns whether the top row `row` can be the title of each page that has it, as in a file of
// several notes. A title interrupts no sentence and is at least as large as the text. Its pages
// follow a page that ends early, or start with one word that starts no other line, or are copies of
// a form with a larger title.
bool CanBeTitle(std::span<PageContent* const> pages,
                const std::vector<std::vector<TextRow>>& rows_by_page,
                const std::vector<std::vector<MarginRow>>& margins, const MarginRow& row) {
  constexpr double kSizeTolerance = 0.03;
  bool is_form_title = true, follows_early_end = true, starts_alike = true;
  std::span<const TextRow> previous_body;
  for (int index = 0; index < std::ssize(margins); ++index) {
    const std::vector<MarginRow>& margin = margins[index];
    const auto copy = std::ranges::find(margin, row.text, &MarginRow::text);
    if (copy == margin.end()) continue;
    const auto first_body_row = std::find_if_not(copy, margin.end(), [&](const MarginRow& other) {
      return IsRunningText(margins, index, other);
    });
    const auto body = std::span(rows_by_page[index]).subspan(first_body_row - margin.begin());
    if (body.empty()) continue;
    const double size_ratio =
        GetLargestWord(*copy->row).font_size / body[(body.size() - 1) / 2][0].font_size;
    if (copy->full_text != row.full_text || size_ratio < 1 - kSizeTolerance ||
        (index > 0 && StartsInLowerCase(body[0])))
      return false;
    follows_early_end &=
        index == 0 || EndsEarly(rows_by_page[index - 1], pages[index - 1]->page_box);
    const std::string& first_word = body[0][0].text;
    starts_alike &= std::ranges::none_of(
        body.subspan(1), [&](const TextRow& other) { return other[0].text == first_word; });
    is_form_title &= size_ratio > 1 + kSizeTolerance;
    if (!previous_body.empty()) {
      starts_alike &= previous_body[0][0].text == first_word;
      is_form_title &= HasSameRows(body, previous_body);
    }
    previous_body = body;
  }
  return follows_early_end || starts_alike || is_form_title;
}

// Returns a header or footer without "Page 3 of 9", or an empty string if it is only a number.
// Zero and a negative number are values.
std::string RemovePageNumber(const std::string& text) {
  static const std::regex kPageNumber(
      R"(^(?!0+$|(-|–) ?\d+$)(-|–)? ?\d{1,4}( ?(of|/) ?\d{1,4})? ?(-|–)?$|)"
      R"(\bpage \d+ ?(of|/) ?\d+|^page \d+\b|\bpage \d+$)",
      std::regex::icase);
  return text.size() > kMaxRunningTextBytes ? text
                                            : JoinLines(std::regex_replace(text, kPageNumber, ""));
}

struct NumberedText {
  std::string text;  // Without the number.
  int number = 0;
};

// Splits a row such as "Supply Agreement - 3", "A-3" or "Seite 3 von 9". Without a separator, or at
// the top outside the margin, the row can be a title, such as "Apartment 3" or "Exhibit A-3".
std::optional<NumberedText> SplitPossiblePageNumber(const MarginRow& row, bool is_top) {
  static const std::regex kNamedNumber(
      R"(^(.*\b(?:Seite|P(?:a|á)gina|Side|Sida|Strona) )(\d{1,4})(?:( (?:von|de|di|van|af|av|z) )\d+| ?/ ?\d+)?(\D*)$)");
  static const std::regex kLastNumber(R"(^(.* (?:[-|]|–|—|•|·) )(\d{1,4})()()$)");
  static const std::regex kAttachmentPage(R"(^([A-Z]{1,2}-)(\d{1,4})()()$)");
  static const std::regex kFirstNumber(R"(^()(\d{1,4})()( (?:[-|]|–|—|•|·) \D.*)$)");
  std::smatch match;
  if (row.text.size() > kMaxRunningTextBytes || row.text != row.full_text) return std::nullopt;
  const auto is_match = [&](const std::regex& pattern) {
    return std::regex_match(row.text, match, pattern);
  };
  const bool can_be_title = is_top && row.is_outside_margin;
  if (!is_match(kNamedNumber) && (is_top || !is_match(kAttachmentPage)) &&
      (can_be_title || (!is_match(kLastNumber) && !is_match(kFirstNumber))))
    return std::nullopt;
  return NumberedText{JoinLines(match.str(1) + match.str(3) + match.str(4)), std::stoi(match[2])};
}

// Removes a number from a row's `text` if it counts the pages: it does not exceed the page's own,
// a page nearby has the same row with its number, and the row is no larger than the page's text.
void RemoveCountingNumbers(std::vector<std::vector<MarginRow>>& pages,
                           const std::vector<std::vector<TextRow>>& rows_by_page, bool is_top) {
  // By the text and the difference between the page and the number.
  std::map<std::pair<std::string, int>, std::vector<std::pair<int, MarginRow*>>> series;
  for (int index = 0; index < std::ssize(pages); ++index) {
    for (MarginRow& row : pages[index]) {
      constexpr double kMaxSizeRatio = 1.15;
      const TextRow& middle_row = rows_by_page[index][(rows_by_page[index].size() - 1) / 2];
      if (GetLargestWord(*row.row).font_size > kMaxSizeRatio * middle_row[0].font_size) continue;
      const std::optional<NumberedText> numbered = SplitPossiblePageNumber(row, is_top);
      if (numbered && numbered->number > 0 && numbered->number <= index + 1 &&
          numbered->text.size() > 1)
        series[{numbered->text, index - numbered->number}].emplace_back(index, &row);
    }
  }
  for (const auto& [key, rows] : series) {
    for (size_t index = 1; index < rows.size(); ++index) {
      const auto& [previous_page, previous_row] = rows[index - 1];
      const auto& [page, row] = rows[index];
      if (page > previous_page && page - previous_page <= 2 &&
          HaveSameBaseline(*previous_row, *row))
        previous_row->text = row->text = key.first;
    }
  }
}

// Returns whether `segment` is "3/9" or "3 of 9" on page 3 of 9.
bool IsPageFraction(std::span<const Word> segment, size_t page_index, size_t page_count) {
  const std::string text = FormatWords(segment);
  return std::ranges::any_of(std::array{"/", " / ", " of "}, [&](const char* separator) {
    return text == std::to_string(page_index + 1) + separator + std::to_string(page_count);
  });
}

bool IsAtPageEdge(const TextRow& row, const Rectangle& page) {
  const double baseline = GetLargestWord(row).box.bottom;
  return std::min(baseline - page.top, page.bottom - baseline) < kEdgeShare * page.GetHeight();
}

bool StartsWithUrl(const TextRow& row) {
  const std::string text = FormatWords(SplitRow(row, 1)[0]);
  return text.contains("://") || text.starts_with("about:") || text.starts_with("data:");
}

// Returns whether `row` is close below `previous`, has its font size and columns, and starts with
// no URL.
bool ContinuesTable(const TextRow& previous, const TextRow& row) {
  constexpr double kMaxRowPitchEm = 3, kFontSizeTolerance = 0.1;
  const auto upper_cells = SplitRow(previous, 1), cells = SplitRow(row, 1);
  if (upper_cells.size() < 2 || cells.size() < 2) return false;
  const auto has_upper_cell = [&](std::span<const Word> cell) {
    return std::ranges::any_of(upper_cells, [&](std::span<const Word> upper_cell) {
      return GetBounds(cell).GetIntersection(GetBounds(upper_cell)).GetWidth() > 0;
    });
  };
  return !StartsWithUrl(row) &&
         std::abs(row[0].font_size - previous[0].font_size) < kFontSizeTolerance &&
         row[0].box.bottom - previous[0].box.bottom < kMaxRowPitchEm * row[0].font_size &&
         std::ranges::all_of(cells, has_upper_cell);
}

// Returns whether `rows`, of a file's only page, end with the footer that a browser prints.
bool HasBrowserFooter(const std::vector<TextRow>& rows, const Rectangle& page) {
  const auto is_page_number = [&](std::span<const Word> segment) {
    const bool is_in_corner = page.right - segment.back().box.right < page.GetWidth() / 5;
    return is_in_corner && IsPageFraction(segment, 0, 1);
  };
  return !rows.empty() && IsAtPageEdge(rows.back(), page) &&
         std::ranges::any_of(SplitRow(rows.back(), 1), is_page_number) &&
         !(rows.size() > 1 && ContinuesTable(rows.end()[-2], rows.back()));
}

bool StartsWithCapital(const Word& word) {
  return std::isupper(static_cast<unsigned char>(word.text[0]));
}

// Returns whether `row` continues a sentence of the line of prose `previous`.
bool ContinuesSentence(const TextRow& previous, const TextRow& row) {
  return previous.size() >= kMinProseWordCount && SplitRow(row, 2).size() == 1 &&
         !std::string_view(".;:").contains(previous.back().text.back()) &&
         !StartsWithCapital(row[0]) && SplitRow(previous, 2).size() == 1;
}

// Returns whether `row` continues a sentence that did not fit into `previous`, whose lines end at
// the x coordinate `text_right`.
bool IsWrappedLine(const TextRow& previous, const TextRow& row, double text_right) {
  const std::string& last_word = previous.back().text;
  const bool ends_item = last_word.ends_with(',') || last_word == "and" || last_word == "or";
  return !ends_item && ContinuesSentence(previous, row) &&
         std::islower(static_cast<unsigned char>(row[0].text[0])) &&
         previous.back().box.right + row[0].box.GetWidth() + row[0].font_size > text_right;
}

// Returns whether a sentence starts in one of `rows` and ends in a later one.
bool HasMultilineSentence(std::span<const TextRow> rows) {
  bool is_sentence_open = false;
  for (size_t index = 0; index < rows.size(); ++index) {
    const TextRow& row = rows[index];
    const bool is_continued = is_sentence_open && ContinuesSentence(rows[index - 1], row);
    is_sentence_open = is_continued || StartsWithCapital(row[0]) ||
                       (row.size() > 1 && IsListLabel(row[0].text) && StartsWithCapital(row[1]));
    for (size_t word_index = 0; word_index < row.size(); ++word_index) {
      if (!row[word_index].text.ends_with('.') ||
          (word_index + 1 < row.size() && !StartsWithCapital(row[word_index + 1]))) {
        continue;
      }
      if (is_continued) return true;
      is_sentence_open = true;
    }
  }
  return false;
}

// Returns whether a rule, a heading or a line of prose crosses the column of `numbers`, which is
// then no margin.
bool IsInsideTextArea(std::span<const Word* const> numbers, const PageContent& page) {
  const Rectangle &first = numbers.front()->box, &last = numbers.back()->box;
  const double x = last.GetCenterX(), margin = kMarginShare / 2 * page.page_box.GetHeight();
  const auto separates_numbers = [&](const Rectangle& rule) {
    return rule.IsHorizontal() && rule.ContainsPoint(x, rule.top) && rule.top > first.top &&
           rule.top < last.bottom;
  };
  const auto is_crossing_prose = [&](const TextRow& row) {
    const Rectangle box = GetBounds(row);
    return row.size() >= kMinProseWordCount && box.ContainsPoint(x, box.top) &&
           (box.bottom < first.top || box.top > last.bottom) && SplitRow(row, 1).size() == 1 &&
           box.top > page.page_box.top + margin && box.bottom < page.page_box.bottom - margin;
  };
  const auto is_heading_word = [&](const Word& word) {
    return word.box.left < last.right && word.box.right > last.left &&
           word.box.bottom < first.top && word.box.bottom > page.page_box.top + margin;
  };
  return std::ranges::any_of(page.rules, separates_numbers) ||
         std::ranges::any_of(page.words, is_heading_word) ||
         std::ranges::any_of(GroupRows(page.words), is_crossing_prose);
}

enum class NumberColumn : uint8_t { kContent, kAmbiguous, kLineNumbers };

// Line numbers count the lines, whatever the text beside them. The numbers of a list or a table
// each belong to an item, and stay unless the text beside them is prose.
NumberColumn ClassifyNumbers(std::span<const Word* const> numbers,
                             const std::vector<TextRow>& text_rows, const Rectangle& page_box,
                             bool has_numbered_neighbor) {
  using enum NumberColumn;
  if (numbers.size() < kMinLineNumberCount) return kContent;
  const auto get_value = [&](size_t index) { return std::stoi(numbers[index]->text); };
  const int step = get_value(1) - get_value(0);
  double text_right = page_box.left + kMinTextRightShare * page_box.GetWidth();
  for (const TextRow& row : text_rows) text_right = std::max(text_right, row.back().box.right);
  size_t continuation_count = 0, blank_count = 0, equal_pitch_count = 0;
  size_t unnumbered_start_count = 0, aligned_row_count = 0;
  bool is_drawn_as_column = true;  // A table is drawn row by row.
  // A line ends with a punctuation mark, or a wrapped line is short.
  bool has_paragraph_end = std::ranges::any_of(text_rows, [](const TextRow& row) {
    return std::string_view(".;:").contains(row.back().text.back());
  });
  auto previous_row = text_rows.end();
  for (size_t index = 0; index < numbers.size(); ++index) {
    const Word& number = *numbers[index];
    if (index > 0 && (step <= 0 || get_value(index) - get_value(index - 1) != step))
      return kContent;
    if (index > 0 &&
        number.box.bottom - numbers[index - 1]->box.bottom < 0.8 * step * number.font_size)
      return kContent;
    equal_pitch_count +=
        index >= 2 && std::abs(number.box.bottom - 2 * numbers[index - 1]->box.bottom +
                               numbers[index - 2]->box.bottom) < 2;
    const auto row = std::ranges::find_if(text_rows, [&](const TextRow& candidate) {
      return std::abs(candidate[0].box.bottom - number.box.bottom) < 0.6 * number.font_size;
    });
    if (numbers.size() < kMinInexactLineNumberCount &&
        (row == text_rows.end() || (index > 0 && row - previous_row != step)))
      return kContent;
    is_drawn_as_column &=
        index == 0 || std::abs(number.draw_index - numbers[index - 1]->draw_index) <= 1;
    if (row == text_rows.end()) {
      ++blank_count;
      continue;
    }
    aligned_row_count += std::abs(row->front().box.bottom - number.box.bottom) < 2;
    if (row != text_rows.begin() && IsWrappedLine(row[-1], *row, text_right)) {
      ++continuation_count;
      has_paragraph_end |= 2 * GetBounds(*row).GetWidth() < GetBounds(row[-1]).GetWidth();
      unnumbered_start_count += step == 1 && row - 1 != previous_row;
    }
    previous_row = row;
  }
  const bool is_regular = equal_pitch_count + 2 == numbers.size();
  const int line_count = get_value(numbers.size() - 1) - get_value(0) + 1;
  const bool is_page_scale =
      is_drawn_as_column && get_value(0) == step && line_count >= kMinFullPageLineCount;
  // The numbers of pleading paper are printed whatever the spacing of its text.
  const bool is_pleading_paper = is_page_scale && is_regular && step == 1;
  // A number at the middle or bottom of a table row is beside a wrapped line, but counts no lines.
  if (!is_pleading_paper && (2 * std::ssize(text_rows) > 3 * line_count ||
                             2 * unnumbered_start_count > continuation_count)) {
    return kContent;
  }
  const bool has_sentence = HasMultilineSentence(text_rows);
  const bool counts_lines = step > 1 && numbers.size() < kMinInexactLineNumberCount;
  if ((has_sentence || is_page_scale || counts_lines ||
       (has_numbered_neighbor && is_drawn_as_column)) &&
      ((continuation_count > 0 && ((has_sentence && is_regular && blank_count > 0) || step > 1)) ||
       4 * continuation_count >= numbers.size())) {
    // Each line of a list has a number too. Only the end of a sentence or a paragraph shows prose.
    const bool can_be_list =
        step == 1 && aligned_row_count == text_rows.size() && !has_paragraph_end;
    return can_be_list && !has_sentence && !has_numbered_neighbor ? kAmbiguous : kLineNumbers;
  }
  // A list with empty rows has each of its texts on the baseline of a number.
  const bool is_off_grid = 4 * aligned_row_count < 3 * text_rows.size();
  const bool are_line_numbers = is_pleading_paper && 4 * blank_count >= numbers.size() &&
                                (has_sentence || is_off_grid || has_numbered_neighbor) &&
                                std::ranges::none_of(text_rows, [](const TextRow& row) {
                                  return SplitRow(row, 2).size() > 2;
                                });
  return are_line_numbers ? kLineNumbers : kContent;
}

bool CanBeLineNumber(const Word& word) {
  return word.text.size() <= 4 && word.text.find_first_not_of("0123456789") == std::string::npos;
}

// Gives a number at either end of a line the draw index of the word beside it. A column that is
// drawn at once would otherwise read as one cell.
void AttachNumbersToLines(PageContent& page) {
  for (TextRow& row : GroupRows(std::exchange(page.words, {}))) {
    if (row.size() > 1 && CanBeLineNumber(row[0])) row[0].draw_index = row[1].draw_index;
    if (row.size() > 1 && CanBeLineNumber(row.back()))
      row.back().draw_index = row.end()[-2].draw_index;
    std::ranges::move(row, std::back_inserter(page.words));
  }
  std::ranges::stable_sort(page.words, {}, &Word::draw_index);
}

NumberColumn RemovePageLineNumbers(PageContent& page, bool has_numbered_neighbor) {
  NumberColumn result = NumberColumn::kContent;
  const Rectangle& box = page.page_box;
  for (const bool is_left : {true, false}) {
    const auto get_depth = [&](double x) { return is_left ? x - box.left : box.right - x; };
    const auto is_candidate = [&](const Word& word) {
      return CanBeLineNumber(word) &&
             get_depth(word.box.GetCenterX()) < kMaxLineNumberDepthShare * box.GetWidth();
    };
    std::vector<const Word*> numbers;
    for (const Word& word : page.words) {
      if (is_candidate(word)) numbers.push_back(&word);
    }
    if (numbers.size() < kMinLineNumberCount) continue;
    // Numbers within the text's own width start or end its lines.
    double text_depth = HUGE_VAL;
    std::ranges::sort(numbers, {}, [](const Word* word) { return word->box.bottom; });
    std::vector<Word> text_words;
    for (const Word& word : page.words) {
      if (is_candidate(word) || word.box.bottom < numbers[0]->box.top ||
          word.box.top > numbers.back()->box.bottom)
        continue;
      text_depth = std::min(text_depth, get_depth(is_left ? word.box.left : word.box.right));
      text_words.push_back(word);
    }
    const auto is_in_margin = [&](const Word& word) {
      return is_candidate(word) && get_depth(word.box.GetCenterX()) < text_depth;
    };
    std::erase_if(numbers, [&](const Word* word) { return !is_in_margin(*word); });
    const NumberColumn column =
        ClassifyNumbers(numbers, GroupRows(std::move(text_words)), box, has_numbered_neighbor);
    if (column == NumberColumn::kContent || IsInsideTextArea(numbers, page)) continue;
    if (column == NumberColumn::kLineNumbers) std::erase_if(page.words, is_in_margin);
    result = std::max(result, column);
  }
  return result;
}

}  // namespace

LineNumberPages RemoveLineNumbers(std::span<PageContent* const> pages) {
  using enum NumberColumn;
  std::vector<NumberColumn> columns;
  for (PageContent* page : pages)
    columns.push_back(
        RemovePageLineNumbers(*page, !columns.empty() && columns.back() == kLineNumbers));
  for (size_t index = pages.size(); index-- > 1;) {
    if (columns[index - 1] == kAmbiguous && columns[index] == kLineNumbers)
      columns[index - 1] = RemovePageLineNumbers(*pages[index - 1], /*has_numbered_neighbor=*/true);
  }
  LineNumberPages result;
  for (int index = 0; index < std::ssize(columns); ++index) {
    if (columns[index] == kAmbiguous) AttachNumbersToLines(*pages[index]);
    if (columns[index] != kContent)
      (columns[index] == kAmbiguous ? result.ambiguous : result.removed).push_back(index + 1);
  }
  return result;
}

std::vector<MarginLines> ExtractRunningText(std::span<PageContent* const> pages) {
  std::vector<std::vector<TextRow>> rows_by_page;
  for (PageContent* page : pages) rows_by_page.push_back(GroupRows(std::exchange(page->words, {})));
  std::vector<MarginLines> lines_by_page(pages.size());
  static const std::regex kWholeFraction(R"(\b1 ?/ ?1\b)");
  std::set<std::string> written_lines;
  std::set<const TextRow*> removed_rows;
  const bool is_printed_page =
      pages.size() == 1 && HasBrowserFooter(rows_by_page[0], pages[0]->page_box);
  for (const bool is_top : {true, false}) {
    std::vector<std::vector<MarginRow>> margins(pages.size());
    for (size_t index = 0; index < pages.size(); ++index) {
      for (TextRow* row : ListMarginRows(rows_by_page[index], pages[index]->page_box, is_top)) {
        std::string full_text;
        TextRow words;
        // Only a browser's address shows that "1/1" is a page number, and no share or date.
        const bool can_be_value = pages.size() == 1 && !StartsWithUrl(*row) &&
                                  std::regex_search(FormatWords(*row), kWholeFraction);
        // A long address leaves a narrow gap before the page number.
        for (const auto segment : SplitRow(*row, 0.5)) {
          if (can_be_value || !IsAtPageEdge(*row, pages[index]->page_box) ||
              !IsPageFraction(segment, index, pages.size()))
            words.insert(words.end(), segment.begin(), segment.end());
        }
        for (const auto segment : SplitRow(words, 2)) {
          const std::string segment_text = FormatWords(segment);
          const std::string page_number = std::to_string(index + 1);
          if (segment_text != page_number && segment_text != "- " + page_number)
            full_text += segment_text + " ";
        }
        const std::string text = can_be_value && !full_text.contains("Page ")
                                     ? JoinLines(full_text)
                                     : RemovePageNumber(JoinLines(full_text));
        const Rectangle &box = row->front().box, &page_box = pages[index]->page_box;
        const double edge_distance = is_top ? box.top - page_box.top : page_box.bottom - box.bottom;
        margins[index].push_back({row, text, box.bottom,
                                  text.empty() ? std::max(std::atoi(full_text.c_str()), 0) : 0,
                                  JoinLines(full_text), edge_distance >= kUsualMargin - 1});
      }
    }
    RemoveCountingNumbers(margins, rows_by_page, is_top);
    std::map<std::string, bool> is_title_by_text;
    for (int index = 0; index < std::ssize(pages); ++index) {
      for (const MarginRow& row : margins[index]) {
        // A browser prints one row at each edge.
        const bool is_browser_row = is_printed_page && &row == margins[index].data() &&
                                    IsAtPageEdge(*row.row, pages[0]->page_box);
        if (!is_browser_row && !IsRunningText(margins, index, row)) continue;
        removed_rows.insert(row.row);
        const std::string& text = HasConstantNumber(margins, index, row) ? row.full_text : row.text;
        const std::string line = FormatAnnotation(is_top ? "header" : "footer", text);
        if (text.empty()) continue;
        MarginLines& lines = lines_by_page[index];
        const auto [title_entry, is_new] = is_title_by_text.try_emplace(row.text);
        if (is_new && is_top && !is_browser_row)
          title_entry->second = CanBeTitle(pages, rows_by_page, margins, row);
        if (title_entry->second || CanBeBodyText(margins, row)) {
          (is_top ? lines.before_body : lines.after_body).push_back(text);
        } else if (written_lines.insert(line).second) {
          lines.before_body.push_back(line);
        }
      }
    }
  }
  for (size_t index = 0; index < pages.size(); ++index) {
    for (TextRow& row : rows_by_page[index]) {
      if (!removed_rows.contains(&row))
        std::ranges::move(row, std::back_inserter(pages[index]->words));
    }
  }
  return lines_by_page;
}

}  // namespace seqsplit
