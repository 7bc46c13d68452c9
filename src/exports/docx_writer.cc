#include "exports/docx_writer.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/request_memory.h"
#include "exports/office_package.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxColumnCount = 63;
constexpr int kIndentTwips = 480;
constexpr int kTextWidthTwips = 9000;

constexpr char kEmptyDocument[] =
    R"(<w:document xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"/>)";
constexpr char kStyles[] = R"(<?xml version="1.0"?>
<w:styles xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main">
<w:docDefaults>
  <w:rPrDefault><w:rPr><w:rFonts w:ascii="Calibri" w:hAnsi="Calibri"/><w:sz w:val="22"/></w:rPr></w:rPrDefault>
  <w:pPrDefault><w:pPr><w:spacing w:after="120"/></w:pPr></w:pPrDefault>
</w:docDefaults>
<w:style w:type="paragraph" w:default="1" w:styleId="Normal"><w:name w:val="Normal"/></w:style>
<w:style w:type="paragraph" w:styleId="Heading1">
  <w:name w:val="heading 1"/><w:basedOn w:val="Normal"/><w:next w:val="Normal"/>
  <w:pPr><w:keepNext/><w:spacing w:before="240"/><w:outlineLvl w:val="0"/></w:pPr>
  <w:rPr><w:b/><w:sz w:val="26"/></w:rPr>
</w:style>
</w:styles>)";

// Indexed by Revision.
constexpr const char* kRevisionElements[] = {"", "w:ins", "w:del", "w:moveFrom", "w:moveTo"};

void AppendRunProperties(pugi::xml_node element, const ExportRun& run) {
  pugi::xml_node properties = element.append_child("w:rPr");
  if (run.is_monospaced) {
    pugi::xml_node fonts = properties.append_child("w:rFonts");
    for (const char* name : {"w:ascii", "w:hAnsi"}) fonts.append_attribute(name) = "Courier New";
  }
  if (run.is_bold) properties.append_child("w:b");
  if (run.is_italic) properties.append_child("w:i");
  if (run.is_highlighted)
    properties.append_child("w:highlight").append_attribute("w:val") = "yellow";
}

class BodyWriter {
 public:
  explicit BodyWriter(pugi::xml_node body) : body_(body) {}

  Status AppendBlocks(std::span<const ExportBlock> blocks) {
    for (const ExportBlock& block : blocks) {
      if (const auto* table = std::get_if<ExportTable>(&block)) {
        SEQSPLIT_RETURN_IF_ERROR(AppendTable(*table));
      } else {
        AppendParagraph(body_, std::get<ExportParagraph>(block));
      }
    }
    InsertMoveRanges();
    return {};
  }

 private:
  struct ElementRange {
    pugi::xml_node first;
    pugi::xml_node last;
  };

  pugi::xml_node SetRevisionAttributes(pugi::xml_node element) {
    element.append_attribute("w:id") = ++last_annotation_id_;
    element.append_attribute("w:author") = "seqsplit";
    return element;
  }

  // Returns the element that tracks `revision`, or `parent` for kNone.
  pugi::xml_node AppendRevision(pugi::xml_node parent, Revision revision) {
    if (revision == Revision::kNone) return parent;
    return SetRevisionAttributes(
        parent.append_child(kRevisionElements[std::to_underlying(revision)]));
  }

  void AppendRun(pugi::xml_node paragraph, const ExportRun& run) {
    pugi::xml_node parent = AppendRevision(paragraph, run.revision);
    if (run.revision == Revision::kMovedFrom || run.revision == Revision::kMovedTo) {
      ElementRange& range = move_ranges_[{run.move_index, run.revision}];
      range = {range.first.empty() ? parent : range.first, parent};
    }
    pugi::xml_node element = parent.append_child("w:r");
    AppendRunProperties(element, run);
    for (std::string_view text = run.text; !text.empty();) {
      const std::string_view part = text.substr(0, text.find_first_of("\t\n"));
      if (part.empty()) {
        element.append_child(text[0] == '\t' ? "w:tab" : "w:br");
      } else {
        AppendTextElement(element, run.revision == Revision::kDeleted ? "w:delText" : "w:t", part);
      }
      text.remove_prefix(std::max<size_t>(part.size(), 1));
    }
  }

  void AppendParagraph(pugi::xml_node parent, const ExportParagraph& paragraph) {
    pugi::xml_node element = parent.append_child("w:p");
    pugi::xml_node properties = element.append_child("w:pPr");
    if (paragraph.is_heading)
      properties.append_child("w:pStyle").append_attribute("w:val") = "Heading1";
    if (paragraph.indent_level > 0) {
      pugi::xml_node indent = properties.append_child("w:ind");
      indent.append_attribute("w:left") = paragraph.indent_level * kIndentTwips;
      if (!paragraph.list_marker.empty()) indent.append_attribute("w:hanging") = kIndentTwips;
    }
    AppendRevision(properties.append_child("w:rPr"), paragraph.end_revision);
    if (!paragraph.list_marker.empty()) AppendRun(element, {paragraph.list_marker + '\t'});
    for (const ExportRun& run : paragraph.runs) AppendRun(element, run);
  }

  Status AppendTable(const ExportTable& table) {
    size_t column_count = 0;
    for (const auto& row : table) column_count = std::max(column_count, row.size());
    if (column_count == 0) return {};
    if (column_count > kMaxColumnCount) {
      return MakeError(ErrorCode::kLimitExceeded, "A table has {} columns, and Word allows {}.",
                       column_count, kMaxColumnCount);
    }
    pugi::xml_node element = AppendEmptyTable(column_count);
    for (const auto& row : table) {
      const bool is_header = &row == &table.front();
      pugi::xml_node row_element = element.append_child("w:tr");
      if (is_header) row_element.append_child("w:trPr").append_child("w:tblHeader");
      for (size_t column = 0; column < column_count; ++column) {
        ExportParagraph cell = column < row.size() ? row[column] : ExportParagraph();
        for (ExportRun& run : cell.runs) run.is_bold |= is_header;
        AppendParagraph(row_element.append_child("w:tc"), cell);
      }
    }
    body_.append_child("w:p");  // Word joins adjacent tables.
    return {};
  }

  pugi::xml_node AppendEmptyTable(size_t column_count) {
    pugi::xml_node table = body_.append_child("w:tbl");
    pugi::xml_node properties = table.append_child("w:tblPr");
    pugi::xml_node width = properties.append_child("w:tblW");
    width.append_attribute("w:type") = "pct";
    width.append_attribute("w:w") = 5000;  // In fiftieths of a percent.
    pugi::xml_node borders = properties.append_child("w:tblBorders");
    for (const char* side : {"w:top", "w:left", "w:bottom", "w:right", "w:insideH", "w:insideV"}) {
      pugi::xml_node border = borders.append_child(side);
      border.append_attribute("w:val") = "single";
      border.append_attribute("w:sz") = 4;
    }
    pugi::xml_node grid = table.append_child("w:tblGrid");
    for (size_t column = 0; column < column_count; ++column)
      grid.append_child("w:gridCol").append_attribute("w:w") = kTextWidthTwips / column_count;
    return table;
  }

  // Word pairs the two sides of a move by the name of the ranges around them.
  void InsertMoveRanges() {
    for (const auto& [key, range] : move_ranges_) {
      const std::string name = kRevisionElements[std::to_underlying(key.second)];
      pugi::xml_node start = SetRevisionAttributes(
          range.first.parent().insert_child_before((name + "RangeStart").c_str(), range.first));
      start.append_attribute("w:date") = "1980-01-01T00:00:00Z";  // Required, on this element only.
      start.append_attribute("w:name") = fmt::format("move{}", key.first).c_str();
      range.last.parent()
          .insert_child_after((name + "RangeEnd").c_str(), range.last)
          .append_attribute("w:id") = last_annotation_id_;
    }
  }

  pugi::xml_node body_;
  int last_annotation_id_ = 0;
  std::map<std::pair<size_t, Revision>, ElementRange> move_ranges_;
};

// Returns a bound on the memory of the DOM and of its serialization.
size_t EstimateMemoryBytes(const ExportParagraph& paragraph) {
  constexpr size_t kElementBytes = 768;  // A paragraph or a run, with its properties.
  constexpr size_t kLineBytes = 384;     // A break or a tab, and the next text element.
  constexpr size_t kBytesPerTextByte = 12;
  const auto estimate_run_bytes = [](std::string_view text) {
    const size_t line_count = std::ranges::count(text, '\n') + std::ranges::count(text, '\t');
    return kElementBytes + line_count * kLineBytes + text.size() * kBytesPerTextByte;
  };
  size_t byte_count = estimate_run_bytes(paragraph.list_marker);
  for (const ExportRun& run : paragraph.runs) byte_count += estimate_run_bytes(run.text);
  return byte_count;
}

size_t EstimateMemoryBytes(const ExportTable& table) {
  size_t byte_count = 0;
  size_t column_count = 0;
  size_t cell_count = 0;
  for (const auto& row : table) {
    column_count = std::max(column_count, row.size());
    cell_count += row.size();
    for (const ExportParagraph& cell : row) byte_count += EstimateMemoryBytes(cell);
  }
  if (column_count > kMaxColumnCount) return 0;  // AppendTable refuses it.
  const size_t empty_cell_count = table.size() * column_count - cell_count;
  return byte_count + empty_cell_count * EstimateMemoryBytes(ExportParagraph());
}

}  // namespace

Result<std::string> FormatDocx(std::span<const ExportBlock> blocks) {
  size_t byte_count = 0;
  for (const ExportBlock& block : blocks)
    byte_count += std::visit([](const auto& item) { return EstimateMemoryBytes(item); }, block);
  SEQSPLIT_ASSIGN_OR_RETURN(const RequestMemory::Reservation memory,
                            RequestMemory::GetProcessMemory().TryReserveBytes(byte_count));
  pugi::xml_document document;
  document.load_string(kEmptyDocument);
  SEQSPLIT_RETURN_IF_ERROR(
      BodyWriter(document.document_element().append_child("w:body")).AppendBlocks(blocks));
  const PackagePart parts[] = {
      {"document.xml", "wordprocessingml.document.main", "officeDocument", SerializeXml(document)},
      {"styles.xml", "wordprocessingml.styles", "styles", kStyles}};
  return BuildOfficePackage("word", parts);
}

}  // namespace seqsplit
