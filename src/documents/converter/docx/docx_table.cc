#include "documents/converter/docx/docx_table.h"

#include <algorithm>
#include <memory>

#include "documents/converter/cell_lines.h"
#include "documents/converter/docx/docx_contrast.h"
#include "documents/converter/docx/docx_package.h"
#include "documents/converter/markup.h"
#include "documents/converter/merged_cells.h"
#include "documents/document.h"

namespace seqsplit {
namespace {

constexpr int kMaxColumnCount = 64;
// Protects a page break from JoinLines. XML cannot contain this character.
constexpr char kPageBreakPlaceholder = '\x1B';

// Replaces each page break that follows text by kPageBreakPlaceholder.
void ProtectInnerPageBreaks(std::string& cell_text) {
  const size_t text_offset = std::min(cell_text.find_first_not_of(" \t\n\f"), cell_text.size());
  std::ranges::replace(std::span(cell_text).subspan(text_offset), kPageBreak,
                       kPageBreakPlaceholder);
}

// Returns a row with `page_break_count` page breaks. The last cell with the most placeholders keeps
// its breaks, and the remaining ones precede the row.
std::string FormatRowWithPageBreaks(std::vector<std::string> cell_texts, size_t page_break_count) {
  const std::string* longest_cell = nullptr;
  size_t inner_break_count = 0;
  for (const std::string& text : cell_texts) {
    const size_t count = std::ranges::count(text, kPageBreakPlaceholder);
    // A greater count belongs to the copy of an earlier row's cell.
    if (count < inner_break_count || count > page_break_count) continue;
    longest_cell = &text;
    inner_break_count = count;
  }
  for (std::string& text : cell_texts)
    if (&text != longest_cell) std::erase(text, kPageBreakPlaceholder);
  std::string row = FormatRowWithLines(cell_texts);
  std::ranges::replace(row, kPageBreakPlaceholder, kPageBreak);
  return std::string(page_break_count - inner_break_count, kPageBreak) + row;
}

}  // namespace

std::string FormatDocxTable(pugi::xml_node table,
                            const std::function<std::string(pugi::xml_node)>& extract_cell) {
  std::vector<std::shared_ptr<MergedCellText>> previous_cells;
  // With the count of the page breaks before each row.
  std::vector<std::pair<std::vector<std::shared_ptr<MergedCellText>>, size_t>> rows;
  ShadedCellFinder shaded_cells;
  for (const pugi::xml_node row : FindOutermostElements(table, "tr")) {
    const pugi::xml_node row_properties = row.child("trPr");
    std::vector<std::shared_ptr<MergedCellText>> cells(
        std::clamp(GetChildValue(row_properties, "gridBefore").as_int(), 0, kMaxColumnCount),
        std::make_shared<MergedCellText>());
    size_t page_break_count = 0;  // Each cell records the breaks of its row.
    shaded_cells.StartRow();
    for (const pugi::xml_node cell : FindOutermostElements(row, "tc")) {
      const pugi::xml_node properties = cell.child("tcPr");
      const auto continues_merge = [&](const char* name) {
        return properties.child(name) &&
               std::string_view(GetChildValue(properties, name).value()) != "restart";
      };
      // Word neither displays nor counts the paragraphs of a merged cell's continuation.
      std::shared_ptr<MergedCellText> content;
      if (continues_merge("vMerge") && cells.size() < previous_cells.size()) {
        content = previous_cells[cells.size()];
      } else if (continues_merge("hMerge") && !cells.empty()) {
        content = cells.back();
      } else {
        std::string cell_text = extract_cell(cell);
        page_break_count =
            std::max<size_t>(page_break_count, std::ranges::count(cell_text, kPageBreak));
        ProtectInnerPageBreaks(cell_text);
        const bool is_deleted = row_properties.child("del") || properties.child("cellDel");
        if (is_deleted) cell_text = MarkText(Mark::kDeleted, JoinLines(cell_text));
        content = std::make_shared<MergedCellText>(std::move(cell_text));
        std::optional<std::string> fill;
        if (IsShadingVisible(properties.child("shd")))
          fill = properties.child("shd").attribute("fill").value();
        if (!is_deleted) shaded_cells.AddCell(content, fill);
      }
      cells.insert(cells.end(),
                   std::clamp(GetChildValue(properties, "gridSpan").as_int(), 1, kMaxColumnCount),
                   content);
    }
    for (const auto& cell : cells) cell->AddPositions(1);
    rows.emplace_back(cells, page_break_count);
    previous_cells = std::move(cells);
  }
  shaded_cells.MarkCells();
  std::string text;
  for (size_t row_index = 0; row_index < rows.size(); ++row_index) {
    const auto& [cells, page_break_count] = rows[row_index];
    std::vector<std::string> texts;
    texts.reserve(cells.size());
    for (const auto& cell : cells) texts.push_back(cell->TakeCopy(row_index));
    text += FormatRowWithPageBreaks(std::move(texts), page_break_count);
  }
  return text;
}

}  // namespace seqsplit
