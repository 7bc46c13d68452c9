#include "api/reviews/unlinked_steps.h"

#include <algorithm>

#include "api/answers/answer.h"
#include "api/library/library_access.h"
#include "api/reviews/review_request.h"
#include "reviews/review_store.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using nlohmann::json;
using IdSet = std::set<std::string>;

// By response ID. A step without any key has an empty one.
using StepTags = std::map<std::string, std::string>;

struct StepList {
  std::map<std::string, StepTags> step_tags;  // By review ID.
  bool is_complete = true;
};

// Also lists the steps of attached rows, since an edit by release 0.3.0 drops those rows' tags.
Result<StepList> ListUnlinkedSteps(ClusterClient& client, const std::string& owner_id) {
  StepList steps;
  ListRecordsCall call{.principal = owner_id};
  while (true) {
    SEQSPLIT_ASSIGN_OR_RETURN(const RecordsListed page, client.RunCall<RecordsListed>(call));
    steps.is_complete &= page.missing_nodes.empty();
    for (const RecordListEntry& record : page.records) {
      json listed = json::parse(record.listed_metadata);
      json& metadata = listed["metadata"];
      if (!metadata.is_object() || !metadata["review"].is_string()) continue;
      const std::string review_id = metadata["review"];
      if (!review_id.starts_with("rev_") || metadata["conversation"] != review_id) continue;
      json& turns = listed["earlier_turns"];
      const json tag = metadata["step_tag"];
      if (turns.is_null()) {
        steps.step_tags[review_id][record.response_id] = "";
      } else if (tag.is_string() && turns.is_object() && turns["first_message_key"] == tag) {
        steps.step_tags[review_id][record.response_id] = tag;
      }
    }
    if (!page.is_truncated) return steps;
    call.cursor_response_id = page.records.back().response_id;
    call.cursor_created_unix_ms = page.records.back().created_unix_ms;
  }
}

// Returns the IDs of the documents for which each listed step was made, by its response ID. That of
// a step which has read only notes is empty.
Result<std::map<std::string, IdSet>> MapStepsToDocuments(const ReviewStore& store,
                                                         const Review& review) {
  const Review unfiltered{.id = review.id};  // Without columns, it has the cells of removed rows.
  SEQSPLIT_ASSIGN_OR_RETURN(const auto memory, store.ReserveResultMemory(unfiltered));
  SEQSPLIT_ASSIGN_OR_RETURN(ReviewResults results, store.ReadResults(unfiltered));
  for (size_t index = 0; index < review.sections.size(); ++index) {
    if (const auto note = results.find(FormatNoteId(0, index)); note != results.end())
      note->second["document_id"] = review.documents.at(review.sections[index].document_index).id;
  }
  std::map<std::string, IdSet> document_ids;
  for (auto& [id, result] : results) {
    const json document_id = result.value("document_id", json());
    for (const json& response_id : result["response_ids"]) {
      if (response_id.is_string())
        document_ids[response_id].insert(document_id.is_string() ? document_id.get<std::string>()
                                                                 : "");
    }
  }
  return document_ids;
}

// A private review can have read the file of any matter, also of one that its person has left.
Status RemoveIdsOfStoredFiles(Library& library, const std::string& owner_id, IdSet& document_ids) {
  std::vector<Matter> owners;
  if (!IsMatterPrincipal(owner_id)) {
    SEQSPLIT_ASSIGN_OR_RETURN(owners, library.ListAllMatters());
  }
  owners.insert(owners.begin(), Matter{.id = owner_id});
  for (const Matter& owner : owners) {
    if (document_ids.empty()) break;
    SEQSPLIT_ASSIGN_OR_RETURN(const auto table, library.ListFiles(owner.id));
    for (const auto& [file_id, file] : table->files)
      document_ids.erase(ComputeDocumentId({.file_id = file_id}));
  }
  return {};
}

// Returns the ID that the attached document of `message` has if it is whole, or an empty string.
std::string ComputeAttachedDocumentId(const ChatMessage& message) {
  constexpr std::string_view kLabelPrefix = "Document: ";  // As in FormatFilePart.
  if (message.file_ranges.size() != 1) return "";
  const auto [begin, end] = message.file_ranges.front();
  std::string_view text = message.content;
  text = text.substr(std::min<size_t>(begin, text.size()), end - begin);
  const size_t label_end = text.find("\n\n");
  if (!text.starts_with(kLabelPrefix) || label_end == std::string_view::npos) return "";
  const std::string_view name = text.substr(0, label_end).substr(kLabelPrefix.size());
  // See DistinguishEqualNames.
  if (name.starts_with("(doc_")) return std::string(name.substr(0, name.find(')')).substr(1));
  text.remove_prefix(label_end + 2);
  if (text.ends_with('\n')) text.remove_suffix(1);
  return ComputeDocumentId({.name = ReplaceInvalidUtf8(name), .text = ReplaceInvalidUtf8(text)});
}

// Finds the obsolete steps of one review.
class ReviewSearch {
 public:
  ReviewSearch(ApiServices& services, const StepSearchOptions& options)
      : services_(services), library_(*services.settings.library), options_(options) {}

  // Without this call, or if the review is deleted, only the context tags of its steps count.
  Status ReadReview(const std::string& review_id, const StepTags& step_tags) {
    const ReviewStore store(library_, /*user=*/{}, options_.owner_id);
    const Result<StoredDefinition> definition = store.ReadDefinition(kReviewPurpose, review_id);
    if (!definition && definition.error().code == ErrorCode::kNotFound) return {};
    SEQSPLIT_RETURN_IF_ERROR(definition);
    review_ = definition->content.get<Review>();
    review_.memory = definition->memory;
    for (const ReviewDocument& document : review_.documents) row_tags_.insert(document.step_tag);
    if (std::ranges::none_of(step_tags, [&](const auto& step) { return IsUnlinked(step.second); }))
      return {};
    SEQSPLIT_ASSIGN_OR_RETURN(document_ids_, MapStepsToDocuments(store, review_));
    for (const auto& [response_id, ids] : document_ids_) lost_ids_.insert(ids.begin(), ids.end());
    lost_ids_.erase("");
    for (const auto& [id, document_id] : options_.removed_rows) {
      if (id == review_id) lost_ids_.insert(document_id);
    }
    for (const ReviewDocument& document : review_.documents) {
      if (document.file_id.empty()) {
        lost_ids_.erase(document.id);
      } else {
        lost_ids_.insert(document.id);
      }
    }
    return RemoveIdsOfStoredFiles(library_, options_.owner_id, lost_ids_);
  }

  Result<bool> IsStepObsolete(const std::string& response_id, const std::string& step_tag) const {
    if (!IsUnlinked(step_tag)) return false;
    if (const auto listed = document_ids_.find(response_id); listed != document_ids_.end())
      return std::ranges::includes(lost_ids_, listed->second);
    // No result lists the steps of a cell that has failed, or of a run that was interrupted.
    SEQSPLIT_ASSIGN_OR_RETURN(
        const RecordRead record,
        library_.GetClient().RunCall<RecordRead>(ReadRecordCall{
            .response_id = response_id, .principal = options_.owner_id, .is_header_only = true}));
    SEQSPLIT_ASSIGN_OR_RETURN(const bool is_deleted, IsTaggedFileDeleted(library_, *record.header));
    const auto is_file_tag = [](const std::string& tag) { return tag.contains("/file-"); };
    if (std::ranges::any_of(record.header->context_tags(), is_file_tag)) return is_deleted;
    if (lost_ids_.empty()) return false;
    const ApiResult<Answer> answer = Answer::Create(services_.vocabularies, record);
    return answer &&
           std::ranges::any_of(answer->RestorePromptMessages(), [&](const ChatMessage& message) {
             return lost_ids_.contains(ComputeAttachedDocumentId(message));
           });
  }

 private:
  bool IsUnlinked(const std::string& step_tag) const {
    return step_tag.empty() || (!review_.id.empty() && !row_tags_.contains(step_tag));
  }

  ApiServices& services_;
  Library& library_;
  const StepSearchOptions& options_;
  Review review_;
  std::set<std::string> row_tags_;
  std::map<std::string, IdSet> document_ids_;  // From MapStepsToDocuments.
  // Of the documents that are deleted files or removed attached rows.
  IdSet lost_ids_;
};

}  // namespace

Status VisitObsoleteSteps(ApiServices& services, const StepSearchOptions& options,
                          const std::function<Status(const std::string&)>& visit_step) {
  Library& library = *services.settings.library;
  // Keys that do not open each other's records can each have a private review with one ID.
  std::map<std::string, std::set<int>> rotations;  // By review ID.
  const auto list_reviews = [&]() -> Status {
    SEQSPLIT_ASSIGN_OR_RETURN(const auto table, library.ListFiles(options.owner_id));
    for (const auto& [id, file] : table->internal_files) {
      if (file->purpose == kReviewPurpose)
        rotations[file->name].insert(
            IsMatterPrincipal(options.owner_id) ? 0 : file->first_readable_rotation);
    }
    return {};
  };
  if (!options.includes_deleted_reviews) {
    SEQSPLIT_RETURN_IF_ERROR(list_reviews());
    if (rotations.empty()) return {};
  }
  // The list precedes the read of each review, so that has every row which was added for a step.
  SEQSPLIT_ASSIGN_OR_RETURN(const StepList steps,
                            ListUnlinkedSteps(library.GetClient(), options.owner_id));
  if (!steps.step_tags.empty()) SEQSPLIT_RETURN_IF_ERROR(list_reviews());
  Status first_failure;
  const auto record_failure = [&](const Status& status) {
    if (first_failure && !status && status.error().code != ErrorCode::kNotFound)
      first_failure = status;
  };
  const auto search_review = [&](const std::string& review_id,
                                 const StepTags& step_tags) -> Status {
    if (rotations[review_id].empty() && !options.includes_deleted_reviews) return {};
    ReviewSearch search(services, options);
    if (rotations[review_id].size() == 1)
      SEQSPLIT_RETURN_IF_ERROR(search.ReadReview(review_id, step_tags));
    for (const auto& [response_id, step_tag] : step_tags) {
      const Result<bool> is_obsolete = search.IsStepObsolete(response_id, step_tag);
      if (!is_obsolete) record_failure(std::unexpected(is_obsolete.error()));
      if (is_obsolete.value_or(false)) record_failure(visit_step(response_id));
    }
    return {};
  };
  for (const auto& [review_id, step_tags] : steps.step_tags)
    record_failure(search_review(review_id, step_tags));
  if (!steps.is_complete)
    record_failure(
        MakeError(ErrorCode::kUnavailable, "Steps can be on unreachable storage nodes."));
  return first_failure;
}

}  // namespace seqsplit
