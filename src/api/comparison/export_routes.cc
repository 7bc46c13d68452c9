#include "api/comparison/export_routes.h"

#include "base/exact_json.h"
#include "exports/docx_writer.h"
#include "exports/table_export.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr int kMaxIndentLevel = 9;

// Calls `parse_item` with each item of the array `value` and the item's path.
template <typename Item>
ApiResult<std::vector<Item>> ParseArray(const json& value, const std::string& path,
                                        ApiResult<Item> (*parse_item)(const json&,
                                                                      const std::string&)) {
  if (!value.is_array())
    return MakeError(ErrorCode::kInvalidArgument, "Parameter '{}' must be an array.", path);
  std::vector<Item> items;
  for (const json& element : value) {
    SEQSPLIT_ASSIGN_OR_RETURN(Item item,
                              parse_item(element, fmt::format("{}[{}]", path, items.size())));
    items.push_back(std::move(item));
  }
  return items;
}

ApiResult<std::vector<json>> ParseValueRow(const json& value, const std::string& path) {
  return ParseArray<json>(value, path, [](const json& cell, const std::string&) {
    return ApiResult<json>(std::in_place, cell);
  });
}

ApiResult<ExportRun> ParseRun(const json& value, const std::string& path) {
  RequestFields fields(value, path);
  ExportRun run{.text = fields.GetString("text").value_or(""),
                .is_bold = fields.GetBool("bold").value_or(false),
                .is_italic = fields.GetBool("italic").value_or(false),
                .is_monospaced = fields.GetBool("monospaced").value_or(false),
                .is_highlighted = fields.GetBool("highlighted").value_or(false)};
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  return run;
}

ApiResult<ExportParagraph> ParseParagraph(const json& value, const std::string& path) {
  RequestFields fields(value, path);
  ExportParagraph paragraph{
      .is_heading = fields.GetBool("heading").value_or(false),
      .indent_level = fields.GetInteger("indent_level", 0, kMaxIndentLevel).value_or(0),
      .list_marker = fields.GetString("list_marker").value_or("")};
  if (const json* runs = fields.GetJson("runs")) {
    SEQSPLIT_ASSIGN_OR_RETURN(paragraph.runs,
                              ParseArray(*runs, fields.GetFieldPath("runs"), ParseRun));
  }
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  return paragraph;
}

ApiResult<std::vector<ExportParagraph>> ParseParagraphRow(const json& value,
                                                          const std::string& path) {
  return ParseArray(value, path, ParseParagraph);
}

ApiResult<ExportBlock> ParseBlock(const json& value, const std::string& path) {
  RequestFields fields(value, path);
  const json* rows = fields.GetJson("rows");
  if (rows == nullptr) return ParseParagraph(value, path);
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  return ParseArray(*rows, fields.GetFieldPath("rows"), ParseParagraphRow);
}

ApiResult<HttpResponse> BuildExport(const RequestContext& context) {
  SEQSPLIT_RETURN_IF_ERROR(context.ParseBody());
  const json body = ParseJsonKeepingDigits(context.body);
  RequestFields fields(body);
  const std::string format = fields.GetString("format").value_or("");
  const json* rows = fields.GetJson("rows");
  const json* blocks = fields.GetJson("blocks");
  if (format != "csv" && format != "docx" && format != "xlsx")
    fields.RejectValue("format", R"("csv", "docx" or "xlsx")");
  if (blocks != nullptr && (format != "docx" || rows != nullptr))
    fields.RejectValue("blocks", R"(used with the format "docx" and without 'rows')");
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());

  Result<std::string> bytes;
  if (blocks != nullptr) {
    SEQSPLIT_ASSIGN_OR_RETURN(const auto parsed_blocks, ParseArray(*blocks, "blocks", ParseBlock));
    bytes = FormatDocx(parsed_blocks);
  } else {
    SEQSPLIT_ASSIGN_OR_RETURN(const TableRows table,
                              ParseArray(rows != nullptr ? *rows : json(), "rows", ParseValueRow));
    bytes = FormatTable(format, table);
  }
  if (!bytes) return std::unexpected(bytes.error());
  return BuildExportResponse(format, *std::move(bytes));
}

RouteResult CreateExport(RequestContext& context) {
  return context.RunOnWorker([&context] { return BuildExport(context); });
}

}  // namespace

std::vector<Route> BuildExportRoutes() {
  return {{"POST", "/v1/exports", Access::kUser, CreateExport}};
}

HttpResponse BuildExportResponse(const std::string& format, std::string bytes) {
  static const StringMap kContentTypes = {
      {"csv", "text/csv; charset=utf-8"},
      {"docx", "application/vnd.openxmlformats-officedocument.wordprocessingml.document"},
      {"xlsx", "application/vnd.openxmlformats-officedocument.spreadsheetml.sheet"}};
  return {.headers = {{"Content-Type", kContentTypes.at(format)},
                      {"Content-Disposition", "attachment; filename=export." + format}},
          .body = std::move(bytes)};
}

}  // namespace seqsplit
