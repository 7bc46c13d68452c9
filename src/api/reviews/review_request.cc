#include "api/reviews/review_request.h"

#include <algorithm>

#include "api/requests/request_fields.h"
#include "base/bytes.h"
#include "base/crypto.h"
#include "extraction/field_schema.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr size_t kMaxQuestionBytes = 4096;
constexpr size_t kContentIdDigitCount = 16;

bool IsBlank(std::string_view text) {
  return text.find_first_not_of(" \t\r\n\f") == std::string_view::npos;
}

std::string ReadQuestion(RequestFields& fields) {
  std::string question = fields.GetString("question").value_or("");
  if (IsBlank(question) || question.size() > kMaxQuestionBytes)
    fields.RejectValue("question", fmt::format("a text of 1 to {} bytes", kMaxQuestionBytes));
  return question;
}

ReviewColumn ReadColumn(RequestFields& fields) {
  ReviewColumn column{.question = ReadQuestion(fields),
                      .type = fields.GetString("type").value_or("string"),
                      .rule = fields.GetLabel("rule")};
  fields.IgnoreFields({"id"});
  if (column.type != "string" && column.type != "boolean")
    fields.RejectValue("type", "'string' or 'boolean'");
  column.id = ComputeContentId("col_", json::array({column.question, column.type, column.rule}));
  return column;
}

ReviewDocument ReadDocument(RequestFields& fields) {
  ReviewDocument document{.id = fields.GetLabel("id"),
                          .name = fields.GetLabel("name"),
                          .file_id = fields.GetLabel("file_id"),
                          .text = fields.GetString("text").value_or("")};
  if (const json* warnings = fields.GetJson("warnings")) {
    if (warnings->is_array() && std::ranges::all_of(*warnings, &json::is_string)) {
      warnings->get_to(document.warnings);
    } else {
      fields.RejectValue("warnings", "an array of strings");
    }
  }
  if ((document.id.empty() && document.file_id.empty()) == IsBlank(document.text))
    fields.RejectValue("text", "given exactly if 'file_id' and 'id' are absent, and not be blank");
  if (document.name.empty()) document.name = "Unnamed";
  return document;
}

// Returns no item if the parameter `name` is absent.
template <typename Item>
ApiResult<std::vector<Item>> ReadItems(RequestFields& fields, std::string_view name,
                                       size_t max_count, Item (*read_item)(RequestFields&)) {
  std::vector<Item> items;
  const json* array = fields.GetJson(name);
  if (array == nullptr) return items;
  if (!array->is_array() || array->empty() || array->size() > max_count ||
      !std::ranges::all_of(*array, &json::is_object)) {
    fields.RejectValue(name, fmt::format("an array of 1 to {} objects", max_count));
    return std::unexpected(fields.Finish().error());
  }
  for (const json& object : *array) {
    RequestFields item_fields(object, fmt::format("{}[{}]", name, items.size()));
    items.push_back(read_item(item_fields));
    SEQSPLIT_RETURN_IF_ERROR(item_fields.Finish());
  }
  return items;
}

ApiResult<std::vector<ReviewColumn>> ReadColumns(RequestFields& fields) {
  SEQSPLIT_ASSIGN_OR_RETURN(auto columns, ReadItems(fields, "columns", kMaxFieldCount, ReadColumn));
  for (const ReviewColumn& column : columns) {
    if (std::ranges::count(columns, column.id, &ReviewColumn::id) > 1)
      fields.RejectValue("columns", "free of repeated columns");
  }
  return columns;
}

}  // namespace

std::string ComputeContentId(std::string_view prefix, const json& content) {
  return std::string(prefix) +
         EncodeHex(ComputeSha256(content.dump())).substr(0, kContentIdDigitCount);
}

std::string ComputeDocumentId(const ReviewDocument& document) {
  return ComputeContentId("doc_", document.file_id.empty()
                                      ? json::array({document.name, document.text})
                                      : json(document.file_id));
}

ApiResult<json> ParseChecklist(const json& body) {
  RequestFields fields(body);
  const std::string name = fields.GetLabel("name");
  SEQSPLIT_ASSIGN_OR_RETURN(const auto columns, ReadColumns(fields));
  if (IsBlank(name)) fields.RejectValue("name", "a text that is not blank");
  if (columns.empty()) fields.RejectValue("columns", "given");
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  return json{{"name", name}, {"columns", columns}};
}

ApiResult<Review> ParseReview(const json& body) {
  RequestFields fields(body);
  Review review{.name = fields.GetLabel("name")};
  SEQSPLIT_ASSIGN_OR_RETURN(review.columns, ReadColumns(fields));
  SEQSPLIT_ASSIGN_OR_RETURN(review.documents,
                            ReadItems(fields, "documents", kMaxReviewDocumentCount, ReadDocument));
  if (review.columns.empty() == (fields.GetJson("question") == nullptr)) {
    fields.RejectValue("columns", "given exactly if 'question' is absent");
  } else if (review.columns.empty()) {
    review.question = ReadQuestion(fields);
  }
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  return review;
}

}  // namespace seqsplit
