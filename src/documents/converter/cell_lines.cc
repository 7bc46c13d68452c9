#include "documents/converter/cell_lines.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/split.hpp>
#include <cctype>
#include <regex>
#include <set>
#include <vector>

#include "documents/converter/markup.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxUnwrappedBytes = 40;  // A longer line can take several on the page.

// Returns `line` without its deleted text and its marks.
std::string GetCurrentText(std::string line) {
  const std::string codes = MarkText(Mark::kDeleted, "x");
  for (size_t begin = line.find(codes.front()); begin != std::string::npos;
       begin = line.find(codes.front(), begin)) {
    line.erase(begin, std::min(line.find(codes.back(), begin), line.size()) - begin + 1);
  }
  return JoinLines(RemoveMarks(std::move(line)));
}

struct CellLines {
  std::vector<std::string> lines;
  size_t used_count = 0;  // Excludes the empty lines at the end.

  explicit CellLines(std::string_view text) {
    if (text.ends_with('\n')) text.remove_suffix(1);
    boost::split(lines, text, [](char code) { return code == '\n'; });
    for (size_t index = 0; index < lines.size(); ++index) {
      if (JoinLines(boost::replace_all_copy(lines[index], "\u00A0", " ")).empty()) {
        lines[index].clear();
      } else {
        used_count = index + 1;
      }
    }
  }

  bool ListsAmounts() const {
    static const std::regex kAmount(
        R"([-(]?(?:(?:\$|€|£|¥|[A-Z]{3}) ?)?[-(]?\d(?:[\d,.' ]*\d)?\)?(?: ?(?:%|€|[a-z]+|[A-Z]{3}))?)");
    const size_t amount_count = std::ranges::count_if(lines, [](const std::string& line) {
      const std::string text = GetCurrentText(line);
      return text.size() <= kMaxUnwrappedBytes && std::regex_match(text, kAmount);
    });
    const size_t text_count = lines.size() - std::ranges::count(lines, "");
    return amount_count >= 2 && 2 * amount_count > text_count;
  }

  // Returns whether spaces would hide an empty line, or join two numbers.
  bool NeedsSeparators() const {
    const auto are_joined = [](const std::string& upper, const std::string& lower) {
      const std::string first = JoinLines(RemoveMarks(upper)),
                        second = JoinLines(RemoveMarks(lower));
      return first.empty() || (std::isdigit(static_cast<unsigned char>(first.back())) &&
                               std::isdigit(static_cast<unsigned char>(second[0])));
    };
    const auto used_lines = std::span(lines).first(used_count);
    return std::ranges::adjacent_find(used_lines, are_joined) != used_lines.end();
  }

  // Amounts of two units, such as a monthly and a yearly one, can describe one item.
  bool ListsAmountsOfOneUnit() const {
    std::set<std::string> units;
    for (const std::string& line : lines) {
      std::string unit = GetCurrentText(line);
      const auto is_number_part = [](char code) {
        return std::string_view("0123456789,.'-() ").contains(code);
      };
      if (unit.find_first_of("0123456789") == std::string::npos) continue;
      std::erase_if(unit, is_number_part);
      if (!units.insert(unit).second) return ListsAmounts();
    }
    return false;
  }

  bool HasEmptyLine() const {
    return std::ranges::count(std::span(lines).first(used_count), "") > 0;
  }

  // An empty line in the row can be beside the second printed line of a long one.
  bool CanListItems(size_t row_count, bool has_empty_line) const {
    const bool lists_amounts = ListsAmounts();
    return lines.size() >= row_count && std::ranges::none_of(lines, [&](const std::string& line) {
             const std::string text = JoinLines(RemoveMarks(line));
             const bool is_continuation =
                 (text[0] >= 'a' && text[0] <= 'z') ||
                 (text.starts_with('(') && text.ends_with(')') && !lists_amounts);
             return is_continuation || text.starts_with('|') ||
                    (has_empty_line && text.size() > kMaxUnwrappedBytes);
           });
  }
};

}  // namespace

std::string FormatRowWithLines(std::span<const std::string> cells) {
  const std::vector<CellLines> columns(cells.begin(), cells.end());
  if (std::ranges::none_of(columns, &CellLines::ListsAmounts)) return FormatTableRow(cells);
  const size_t row_count =
      std::ranges::max_element(columns, {}, &CellLines::used_count)->used_count;
  const bool has_empty_line = std::ranges::any_of(columns, &CellLines::HasEmptyLine);
  const bool has_rows =
      std::ranges::count_if(columns, [](const CellLines& cell) { return cell.used_count > 1; }) >
          1 &&
      std::ranges::any_of(columns, &CellLines::ListsAmountsOfOneUnit) &&
      std::ranges::all_of(columns, [&](const CellLines& cell) {
        return cell.used_count == 0 || cell.CanListItems(row_count, has_empty_line);
      });
  std::vector<std::string> texts(cells.begin(), cells.end());
  if (!has_rows) {
    for (size_t index = 0; index < columns.size(); ++index) {
      const CellLines& cell = columns[index];
      if (cell.ListsAmounts() && cell.NeedsSeparators())
        texts[index] =
            fmt::to_string(fmt::join(std::span(cell.lines).first(cell.used_count), "; "));
    }
    return FormatTableRow(texts);
  }
  std::string text;
  for (size_t row_index = 0; row_index < row_count; ++row_index) {
    std::ranges::transform(columns, texts.begin(), [&](const CellLines& cell) {
      return row_index < cell.used_count ? cell.lines[row_index] : "";
    });
    if (std::ranges::count(texts, "") < std::ssize(texts)) text += FormatTableRow(texts);
  }
  return text;
}

}  // namespace seqsplit
