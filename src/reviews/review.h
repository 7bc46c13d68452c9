#pragma once

// A review is a table of documents by questions, or one answer that is made section by section.
// See docs/reviews.md.

#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "exports/table_export.h"
#include "extraction/model_request.h"

namespace seqsplit {

// The `id` of a document or a column is a hash of its other fields, so results outlast an edit of
// their review.
struct ReviewDocument {
  std::string id;
  std::string name;
  std::string file_id;  // Of a stored file. Otherwise `text` is set.
  std::string text;
  std::vector<std::string> warnings;  // Of its conversion.
  // Random, for a table's document without a file. The records of its steps have it in place of a
  // blob's ID, so one marker erases them all. Empty if release 0.3.0 added the document.
  std::string step_tag;
  // The revision that the edit which added it with `step_tag` has replaced, or 0. Its cells store
  // this as kRowRevisionField. Those with a lower value lost their steps in an earlier removal.
  int64_t row_revision = 0;
  bool has_earlier_cells =
      false;              // At that edit. They can be from release 0.3.0, without the field.
  bool has_file = false;  // Set by AddDocumentStatus if `file_id` is readable now. Not stored.
  size_t file_text_byte_count = 0;  // Likewise.
};

struct ReviewColumn {
  std::string id;
  std::string question;
  std::string type;  // "string" or "boolean".
  std::string rule;  // For the person who gives a verdict. The model does not read it.
};

// The bytes [begin, end) of a document's text. Pages count from 1, and are 0 without page breaks.
struct DocumentSection {
  size_t document_index = 0;
  size_t begin = 0;
  size_t end = 0;
  int first_page = 0;
  int last_page = 0;
};

// Stored as JSON. A field that a later release adds needs a default.
struct Review {
  std::string id;
  std::string name;
  std::vector<ReviewDocument> documents;
  std::vector<ReviewColumn> columns;
  // Of the documents that the latest removal took out, so that its repeat erases their steps too.
  std::vector<std::string> removed_step_tags;
  // The remaining fields are set if `columns` is empty.
  std::string question;
  std::vector<DocumentSection> sections;
  int context_token_limit = 0;   // At the creation, so that every run makes the same requests.
  int64_t revision = 0;          // Of the definition. Its file has it as an attribute.
  std::shared_ptr<void> memory;  // As in StoredDefinition. Not stored.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ReviewDocument, id, name, file_id, text, warnings,
                                                step_tag, row_revision, has_earlier_cells)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ReviewColumn, id, question, type, rule)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DocumentSection, document_index, begin, end,
                                                first_page, last_page)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Review, id, name, documents, columns, question,
                                                sections, context_token_limit, removed_step_tags)

// By their "id". Each has a "type": "cell", "verdict", "section", "merge" or "answer".
using ReviewResults = std::map<std::string, nlohmann::json>;

inline constexpr char kAnswerResultId[] = "answer";
inline constexpr char kRowRevisionField[] = "row_revision";  // No reply has it.

std::string FormatCellId(const ReviewDocument& document, const ReviewColumn& column);
std::string FormatVerdictId(std::string_view cell_id);
// Level 0 has the notes of the sections, and each later level merges those of the previous one.
std::string FormatNoteId(int level, size_t index);

bool HasCell(const Review& review, std::string_view cell_id);

// Returns the result of ExtractField for the question of `column`.
Result<nlohmann::json> ReadCell(const ReviewColumn& column, const DocumentView& document,
                                const AnswerGenerator& generate_answer);

// Returns the API's object. It omits the documents' text, and the results of removed rows and
// columns.
nlohmann::json FormatReview(const Review& review, const ReviewResults& results);

// Returns the rows of a table's export: the value, check, quotation and page of each cell.
TableRows BuildReviewRows(const Review& review, const ReviewResults& results);

}  // namespace seqsplit
