#include "documents/converter/html/html_layout_table.h"

#include "documents/converter/html/html_element.h"
#include "documents/converter/markup.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxCellBytes = 200;

// Returns 0 if the number depends on the available width.
size_t CountGridColumns(std::string_view tracks) {
  size_t count = 0;
  for (const std::string_view track : SplitCss(tracks, kAsciiWhiteSpace)) {
    if (!track.starts_with("repeat(")) {
      count += !track.starts_with('[');
      continue;
    }
    const auto arguments = SplitCss(GetCssArguments(track), ",");
    const size_t repeat_count =
        arguments.size() == 2 ? std::strtoul(std::string(arguments[0]).c_str(), nullptr, 10) : 0;
    if (repeat_count == 0 || arguments[1].contains("repeat(")) return 0;
    count += repeat_count * CountGridColumns(arguments[1]);
  }
  return count;
}

bool HasSimilarSibling(const GumboNode& element, std::string_view display,
                       const CssCascade& cascade) {
  if (!IsElement(element.parent)) return false;
  const auto siblings = ListChildren(*element.parent);
  return std::ranges::any_of(std::array{-1, 1}, [&](int step) {
    size_t index = element.index_within_parent + step;
    while (index < siblings.size() && !IsElement(siblings[index])) index += step;
    return index < siblings.size() &&
           std::ranges::count_if(ListChildren(*siblings[index]), IsElement) ==
               std::ranges::count_if(ListChildren(element), IsElement) &&
           cascade.ResolveProperties(*siblings[index], "", {})["display"] == display;
  });
}

}  // namespace

LayoutTable::LayoutTable(const HtmlStyle& style)
    : style_(style),
      can_be_table_(
          (style.GetValue("display") == "flex" || style.GetValue("display") == "grid") &&
          std::ranges::none_of(std::array{"flex-direction", "flex-flow", "grid-auto-flow"},
                               [&](const char* name) {
                                 return style.GetValue(name).contains("column") ||
                                        style.GetValue(name).contains("reverse");
                               })) {}

void LayoutTable::AddCell(const std::string& text, const HtmlStyle& cell_style) {
  if (!can_be_table_) return;
  const auto has_property = [&](const char* name) { return !cell_style.GetValue(name).empty(); };
  const std::string_view content = TrimWhiteSpace(text);
  can_be_table_ = content.size() <= kMaxCellBytes && !content.contains('\n') &&
                  !content.starts_with('|') && !cell_style.IsOutOfFlow() &&
                  cell_style.GetValue("display") != "contents" &&
                  std::ranges::none_of(
                      std::array{"order", "grid-area", "grid-row", "grid-row-start", "grid-row-end",
                                 "grid-column", "grid-column-start", "grid-column-end"},
                      has_property) &&
                  (style_.GetValue("display") == "grid" ||
                   std::ranges::any_of(std::array{"width", "flex", "flex-basis"}, has_property));
  cells_.emplace_back(content);
}

void LayoutTable::AddText(const std::string& text) {
  can_be_table_ &= TrimWhiteSpace(text).empty();
}

std::optional<std::string> LayoutTable::FormatRows(const GumboNode& element,
                                                   const CssCascade& cascade) const {
  if (!can_be_table_ || std::ranges::all_of(cells_, &std::string::empty)) return std::nullopt;
  const std::string_view display = style_.GetValue("display");
  const size_t column_count = display == "grid"
                                  ? CountGridColumns(style_.GetValue("grid-template-columns"))
                                  : cells_.size();
  if (column_count < 2 || cells_.size() % column_count != 0 ||
      (cells_.size() == column_count && !HasSimilarSibling(element, display, cascade))) {
    return std::nullopt;
  }
  std::string text;
  const auto row_size = static_cast<ptrdiff_t>(column_count);
  for (auto row = cells_.begin(); row != cells_.end(); row += row_size) {
    const std::vector row_cells(row, row + row_size);
    if (!std::ranges::all_of(row_cells, &std::string::empty)) text += FormatTableRow(row_cells);
  }
  return text;
}

}  // namespace seqsplit
