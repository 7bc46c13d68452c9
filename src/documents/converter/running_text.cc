#include "documents/converter/running_text.h"

#include <cmath>
#include <map>
#include <regex>
#include <set>
#include <utility>

#include "documents/converter/markup.h"
#include "documents/converter/text_rows.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxRunningTextBytes = 500;
constexpr size_t kMaxMarginRowCount = 4;
// Shares of the page's height. Running text lies in the margin, and no body text in the edge.
constexpr double kMarginShare = 0.14, kEdgeShare = 0.05;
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
};

// A row repeats if one of the two pages on either side has it at the same height. A lone number
// must count the pages.
bool IsRunningText(const std::vector<std::vector<MarginRow>>& pages, int page_index,
                   const MarginRow& row) {
  if (row.text.empty() && (row.number == 0 || row.number == page_index + 1)) return true;
  for (const int offset : {-2, -1, 1, 2}) {
    if (page_index + offset < 0 || page_index + offset >= std::ssize(pages)) continue;
    for (const MarginRow& other : pages[page_index + offset]) {
      if (other.text == row.text &&
          std::abs(other.baseline - row.baseline) < row.row->front().font_size &&
          (row.number == 0 || other.number == row.number + offset)) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

std::string RemovePageNumber(const std::string& text) {
  static const std::regex kPageNumber(
      R"(^(-|–)? ?\d{1,4}( ?(of|/) ?\d{1,4})? ?(-|–)?$|\bpage \d+ ?(of|/) ?\d+|^page \d+\b|\bpage \d+$)",
      std::regex::icase);
  return text.size() > kMaxRunningTextBytes ? text
                                            : JoinLines(std::regex_replace(text, kPageNumber, ""));
}

std::vector<std::vector<std::string>> ExtractRunningText(std::span<PageContent* const> pages) {
  std::vector<std::vector<TextRow>> rows_by_page;
  for (PageContent* page : pages) rows_by_page.push_back(GroupRows(std::exchange(page->words, {})));
  std::vector<std::vector<std::string>> lines_by_page(pages.size());
  std::set<std::string> written_lines;
  std::set<const TextRow*> removed_rows;
  for (const bool is_top : {true, false}) {
    std::vector<std::vector<MarginRow>> margins(pages.size());
    for (size_t index = 0; index < pages.size(); ++index) {
      for (TextRow* row : ListMarginRows(rows_by_page[index], pages[index]->page_box, is_top)) {
        std::string full_text;
        for (const auto segment : SplitRow(*row, 2)) {
          const std::string segment_text = FormatWords(segment);
          if (segment_text != std::to_string(index + 1)) full_text += segment_text + " ";
        }
        const std::string text = RemovePageNumber(JoinLines(full_text));
        margins[index].push_back({row, text, row->front().box.bottom,
                                  text.empty() ? std::max(std::atoi(full_text.c_str()), 0) : 0});
      }
    }
    for (int index = 0; index < std::ssize(pages); ++index) {
      for (const MarginRow& row : margins[index]) {
        if (!IsRunningText(margins, index, row)) continue;
        removed_rows.insert(row.row);
        const std::string line = FormatAnnotation(is_top ? "header" : "footer", row.text);
        if (!row.text.empty() && written_lines.insert(line).second)
          lines_by_page[index].push_back(line);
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
