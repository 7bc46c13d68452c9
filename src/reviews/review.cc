#include "reviews/review.h"

#include <fmt/ranges.h>

#include "extraction/field_extraction.h"

namespace seqsplit {
namespace {

using nlohmann::json;

json FindResult(const ReviewResults& results, const std::string& id) {
  const auto found = results.find(id);
  return found == results.end() ? json::object() : found->second;
}

std::string DescribeCellStatus(const json& cell) {
  const std::string status = cell.value("status", "");
  if (status == "not_found")
    return cell.contains("closest_passage") ? "not found; closest passage" : "not found";
  if (status == "unsupported") return "no passage confirms this value";
  if (status == "failed") return "failed: " + cell.value("error", "");
  if (status != "found") return "not read yet";
  return cell.contains("is_partial") ? "parts of the document differ" : "quoted";
}

}  // namespace

std::string FormatCellId(const ReviewDocument& document, const ReviewColumn& column) {
  return fmt::format("{}-{}", document.id, column.id);
}

std::string FormatVerdictId(std::string_view cell_id) { return fmt::format("verdict-{}", cell_id); }

std::string FormatNoteId(int level, size_t index) {
  return fmt::format("note-{:02}-{:05}", level, index);
}

bool HasCell(const Review& review, std::string_view cell_id) {
  for (const ReviewDocument& document : review.documents) {
    for (const ReviewColumn& column : review.columns) {
      if (FormatCellId(document, column) == cell_id) return true;
    }
  }
  return false;
}

Result<json> ReadCell(const ReviewColumn& column, const DocumentView& document,
                      const AnswerGenerator& generate_answer) {
  FieldSchema schema;
  SEQSPLIT_RETURN_IF_ERROR(
      schema.AddField(column.question, {{"type", column.type}}, /*is_required=*/false));
  return ExtractField(schema, column.question, document, generate_answer);
}

json FormatReview(const Review& review, const ReviewResults& results) {
  const bool is_table = !review.columns.empty();
  json object = {{"id", review.id},
                 {"object", "review"},
                 {"name", review.name},
                 {"revision", review.revision},
                 {"documents", json::array()},
                 {"results", json::array()}};
  bool is_complete = is_table || results.contains(kAnswerResultId);
  for (const ReviewDocument& document : review.documents) {
    object["documents"].push_back(
        {{"id", document.id},
         {"name", document.name},
         {"file_id", document.file_id.empty() ? json() : json(document.file_id)},
         {"warnings", document.warnings}});
    for (const ReviewColumn& column : review.columns) {
      const std::string cell_id = FormatCellId(document, column);
      is_complete = is_complete && results.contains(cell_id);
      for (const std::string& id : {cell_id, FormatVerdictId(cell_id)}) {
        if (results.contains(id)) object["results"].push_back(results.at(id));
      }
    }
  }
  object["status"] = is_complete ? "completed" : "incomplete";
  if (is_table) {
    object["columns"] = review.columns;
    return object;
  }
  object["question"] = review.question;
  object["section_count"] = review.sections.size();
  for (const auto& [id, result] : results) object["results"].push_back(result);
  return object;
}

TableRows BuildReviewRows(const Review& review, const ReviewResults& results) {
  std::vector<json> header(1, "Document");
  for (const ReviewColumn& column : review.columns) {
    header.insert(header.end(), {column.question, "Check", "Quotation", "Page"});
    if (!column.rule.empty()) header.emplace_back("Rule: " + column.rule);
  }
  header.emplace_back("Warnings");
  TableRows rows(1, header);
  for (const ReviewDocument& document : review.documents) {
    std::vector<json>& row = rows.emplace_back(1, document.name);
    for (const ReviewColumn& column : review.columns) {
      const std::string cell_id = FormatCellId(document, column);
      json cell = FindResult(results, cell_id);
      cell.update(cell.value("closest_passage", json::object()));
      if (cell["value"].is_boolean()) cell["value"] = cell["value"] == true ? "Yes" : "No";
      row.insert(row.end(), {cell["value"], DescribeCellStatus(cell), cell["quote"], cell["page"]});
      if (column.rule.empty()) continue;
      json verdict = FindResult(results, FormatVerdictId(cell_id));
      row.emplace_back(verdict["verdict"].is_null()
                           ? "not confirmed"
                           : fmt::format("{} ({})", verdict.value("verdict", ""),
                                         verdict.value("person_name", "")));
    }
    row.emplace_back(fmt::to_string(fmt::join(document.warnings, " ")));
  }
  return rows;
}

}  // namespace seqsplit
