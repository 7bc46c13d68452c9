#include "reviews/document_status.h"

#include <set>

#include "library/file_label.h"

namespace seqsplit {
namespace {

void DistinguishEqualNames(std::vector<ReviewDocument>& documents) {
  std::multiset<std::string> names;
  for (const ReviewDocument& document : documents) names.insert(document.name);
  for (ReviewDocument& document : documents) {
    if (names.count(document.name) == 1) continue;
    const std::string& id = document.file_id.empty() ? document.id : document.file_id;
    document.name = fmt::format("({}) {}", id, document.name);
  }
}

}  // namespace

Review AddDocumentStatus(const ReviewStore& store, Library& library, Review review) {
  // The names in the prompts of an answer by sections must not change between its runs.
  const bool is_table = !review.columns.empty();
  auto table = std::make_shared<const FileTable>();  // Most rows have the previous row's owner.
  for (ReviewDocument& document : review.documents) {
    if (document.file_id.empty()) continue;
    const auto listed = table->files.find(document.file_id);
    const Result<FileInfo> file =
        listed != table->files.end() ? *listed->second : store.FindDocumentFile(document.file_id);
    if (!file) {
      document.warnings.emplace_back(
          file.error().code == ErrorCode::kNotFound
              ? "This file was deleted or replaced, or is no longer shared with you. Any results "
                "and verdicts are of the earlier file."
              : "Some machines are off, so it is unknown whether this file still exists.");
      continue;
    }
    document.has_file = true;
    document.file_text_byte_count = file->text_byte_count;
    if (is_table) document.name = GetFileLabel(*file);
    if (listed == table->files.end()) table = library.ListFiles(file->owner_id).value_or(table);
  }
  if (is_table) DistinguishEqualNames(review.documents);
  return review;
}

Result<ReviewResults> ReadCurrentResults(const ReviewStore& store, const Review& review) {
  SEQSPLIT_ASSIGN_OR_RETURN(ReviewResults results, store.ReadResults(review));
  for (const ReviewDocument& document : review.documents) {
    for (const ReviewColumn& column : review.columns) {
      const auto cell = results.find(FormatCellId(document, column));
      if (cell == results.end()) continue;
      if ((document.has_file && IsMissingFileCell(cell->second)) ||
          IsCellOfEarlierRow(cell->second, document)) {
        results.erase(cell);
      } else {
        cell->second.erase(kRowRevisionField);
      }
    }
  }
  return results;
}

}  // namespace seqsplit
