#include "exports/table_export.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

#include "exports/docx_writer.h"
#include "exports/office_package.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr size_t kMaxSheetRowCount = 1'048'576;
constexpr size_t kMaxSheetColumnCount = 16'384;
constexpr size_t kMaxCellCodeUnitCount = 32'767;

constexpr char kSheetNamespace[] = "http://schemas.openxmlformats.org/spreadsheetml/2006/main";
constexpr char kWorkbookFormat[] = R"(<?xml version="1.0"?>
<workbook xmlns="{}" xmlns:r="{}"><bookViews><workbookView/></bookViews>
<sheets><sheet name="Table" sheetId="1" r:id="worksheet"/></sheets></workbook>)";
constexpr char kEmptySheet[] = R"(<worksheet><sheetViews><sheetView workbookViewId="0">
<pane ySplit="1" topLeftCell="A2" activePane="bottomLeft" state="frozen"/>
</sheetView></sheetViews></worksheet>)";
// With quotePrefix, a cell that starts with "=" also stays text after it is edited.
constexpr char kSheetStylesFormat[] = R"(<?xml version="1.0"?>
<styleSheet xmlns="{}">
<fonts><font><sz val="11"/><name val="Calibri"/></font><font><b/><sz val="11"/><name val="Calibri"/></font></fonts>
<fills><fill><patternFill patternType="none"/></fill><fill><patternFill patternType="gray125"/></fill></fills>
<borders><border/></borders>
<cellStyleXfs><xf/></cellStyleXfs>
<cellXfs>
  <xf applyAlignment="1"><alignment vertical="top"/></xf>
  <xf quotePrefix="1" applyAlignment="1"><alignment vertical="top" wrapText="1"/></xf>
  <xf quotePrefix="1" fontId="1" applyFont="1" applyAlignment="1"><alignment vertical="top" wrapText="1"/></xf>
</cellXfs>
<cellStyles><cellStyle name="Normal" xfId="0" builtinId="0"/></cellStyles>
</styleSheet>)";
constexpr int kTextStyleIndex = 1;
constexpr int kHeaderStyleIndex = 2;

std::string FormatCellText(const json& value) {
  if (value.is_null()) return "";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

bool IsTextCell(const json& value) { return value.is_string() || value.is_structured(); }

constexpr std::u32string_view kFormulaPrefixes = U"=+-@＝＋－＠";

// A spreadsheet whose list separator is the semicolon starts a cell after each one, also inside
// quotation marks. Control characters, which can separate cells too, become spaces.
std::string QuoteCsvText(std::string_view text) {
  std::string cell = "\"";
  for (bool can_start_formula = true; !text.empty();) {
    const auto [decoded, byte_count] = DecodeCharacter(text);
    text.remove_prefix(byte_count);
    const int32_t code_point = decoded < ' ' ? ' ' : decoded;
    if (can_start_formula && kFormulaPrefixes.contains(code_point)) cell += '\'';
    cell += code_point == '"' ? "\"\"" : EncodeCharacter(code_point);
    if (code_point != ' ' && code_point != '"') can_start_formula = code_point == ';';
  }
  return cell + '"';
}

// Returns "A1" for the indices 0 and 0.
std::string FormatCellReference(size_t row_index, size_t column_index) {
  std::string letters;
  for (size_t rest = column_index + 1; rest > 0; rest = (rest - 1) / 26)
    letters.insert(letters.begin(), static_cast<char>('A' + (rest - 1) % 26));
  return letters + std::to_string(row_index + 1);
}

size_t CountUtf16CodeUnits(std::string_view text) {
  size_t count = 0;
  while (!text.empty()) {
    const auto [code_point, byte_count] = DecodeCharacter(text);
    text.remove_prefix(byte_count);
    count += code_point > 0xFFFF ? 2 : 1;
  }
  return count;
}

Status AppendSheetCell(pugi::xml_node row, const std::string& reference, const json& value,
                       int text_style_index) {
  pugi::xml_node cell = row.append_child("c");
  cell.append_attribute("r") = reference.c_str();
  const std::string text = FormatCellText(value);
  // Excel keeps 15 digits, which would alter a longer account number.
  const bool is_long_integer = value.is_number_integer() && std::abs(value.get<double>()) >= 1e15;
  if (IsTextCell(value) || is_long_integer) {
    if (const size_t count = CountUtf16CodeUnits(text); count > kMaxCellCodeUnitCount) {
      return MakeError(ErrorCode::kLimitExceeded, "Cell {} has {} characters, and Excel allows {}.",
                       reference, count, kMaxCellCodeUnitCount);
    }
    cell.append_attribute("s") = text_style_index;
    cell.append_attribute("t") = "inlineStr";
    // In a cell, "_x0041_" is the escape sequence of "A".
    AppendTextElement(cell.append_child("is"), "t",
                      boost::algorithm::replace_all_copy(text, "_x", "_x005F_x"));
  } else if (value.is_boolean()) {
    cell.append_attribute("t") = "b";
    cell.append_child("v").text() = value.get<bool>() ? 1 : 0;
  } else if (value.is_number()) {
    cell.append_child("v").text() = text.c_str();
  }
  return {};
}

void AppendColumnWidths(pugi::xml_node sheet, const TableRows& rows) {
  constexpr size_t kMinWidth = 10;
  constexpr size_t kMaxWidth = 60;
  std::vector<size_t> widths;
  for (const std::vector<json>& row : rows) {
    widths.resize(std::max(widths.size(), row.size()), kMinWidth);
    for (size_t index = 0; index < row.size(); ++index)
      widths[index] = std::clamp(FormatCellText(row[index]).size() + 2, widths[index], kMaxWidth);
  }
  if (widths.empty()) return;
  pugi::xml_node columns = sheet.append_child("cols");
  for (size_t index = 0; index < widths.size(); ++index) {
    pugi::xml_node column = columns.append_child("col");
    for (const char* bound : {"min", "max"}) column.append_attribute(bound) = index + 1;
    column.append_attribute("width") = widths[index];
    column.append_attribute("customWidth") = 1;
  }
}

}  // namespace

std::string FormatTableAsCsv(const TableRows& rows) {
  std::string text = "\uFEFF";
  for (const std::vector<json>& row : rows) {
    for (const json& value : row) {
      if (&value != &row.front()) text += ',';
      text += IsTextCell(value) ? QuoteCsvText(FormatCellText(value)) : FormatCellText(value);
    }
    text += "\r\n";
  }
  return text;
}

Result<std::string> FormatTableAsXlsx(const TableRows& rows) {
  const auto is_too_wide = [](const auto& row) { return row.size() > kMaxSheetColumnCount; };
  if (rows.size() > kMaxSheetRowCount || std::ranges::any_of(rows, is_too_wide)) {
    return MakeError(ErrorCode::kLimitExceeded, "Excel allows {} rows of {} columns.",
                     kMaxSheetRowCount, kMaxSheetColumnCount);
  }
  pugi::xml_document document;
  document.load_string(kEmptySheet);
  pugi::xml_node sheet = document.document_element();
  sheet.append_attribute("xmlns") = kSheetNamespace;
  AppendColumnWidths(sheet, rows);
  pugi::xml_node sheet_data = sheet.append_child("sheetData");
  for (size_t row_index = 0; row_index < rows.size(); ++row_index) {
    pugi::xml_node row = sheet_data.append_child("row");
    row.append_attribute("r") = row_index + 1;
    for (size_t column_index = 0; column_index < rows[row_index].size(); ++column_index) {
      SEQSPLIT_RETURN_IF_ERROR(AppendSheetCell(
          row, FormatCellReference(row_index, column_index), rows[row_index][column_index],
          row_index == 0 ? kHeaderStyleIndex : kTextStyleIndex));
    }
  }
  const PackagePart parts[] = {
      {"workbook.xml", "spreadsheetml.sheet.main", "officeDocument",
       fmt::format(kWorkbookFormat, kSheetNamespace, kRelationshipNamespace)},
      {"worksheets/sheet1.xml", "spreadsheetml.worksheet", "worksheet", SerializeXml(document)},
      {"styles.xml", "spreadsheetml.styles", "styles",
       fmt::format(kSheetStylesFormat, kSheetNamespace)}};
  return BuildOfficePackage("xl", parts);
}

Result<std::string> FormatTableAsDocx(const TableRows& rows) {
  ExportTable table;
  for (const std::vector<json>& row : rows) {
    std::vector<ExportParagraph>& cells = table.emplace_back();
    for (const json& value : row) cells.emplace_back().runs.push_back({FormatCellText(value)});
  }
  const ExportBlock blocks[] = {std::move(table)};
  return FormatDocx(blocks);
}

Result<std::string> FormatTable(std::string_view format, const TableRows& rows) {
  if (format == "csv") return FormatTableAsCsv(rows);
  if (format == "xlsx") return FormatTableAsXlsx(rows);
  if (format == "docx") return FormatTableAsDocx(rows);
  return MakeError(ErrorCode::kInvalidArgument, "Parameter 'format' must be csv, docx or xlsx.");
}

}  // namespace seqsplit
