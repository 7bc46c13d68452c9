#include "api/reviews/review_routes.h"

#include <charconv>

#include "api/comparison/export_routes.h"
#include "api/library/library_access.h"
#include "api/library/library_format.h"
#include "api/reviews/internal_client.h"
#include "api/reviews/review_request.h"
#include "api/reviews/review_run.h"
#include "library/file_label.h"
#include "reviews/document_status.h"
#include "reviews/review_expiry.h"
#include "reviews/sections.h"
#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr size_t kMaxReviewBodyBytes = size_t{8} << 20;
constexpr size_t kMaxSectionCount = 2048;
constexpr int kDefaultListLimit = 1000;

ReviewStore OpenStore(const RequestContext& context) {
  return {*context.services.settings.library, GetLibraryUser(context),
          context.principal.GetRecordOwner()};
}

// Returns the ID in the path, which the client chose, or else a new one.
ApiResult<std::string> SelectId(const RequestContext& context, std::string_view prefix) {
  static const TextPattern kIdPattern(R"(^\w{5,64}\z)");
  if (context.id.empty()) return GenerateLibraryId(prefix);
  if (context.id.starts_with(prefix) && kIdPattern.OccursIn(context.id)) return context.id;
  return MakeApiError(
      400, "invalid_value",
      fmt::format("The ID must be '{}' and 1 to 60 letters, digits or underscores.", prefix));
}

ApiResult<std::optional<int64_t>> ParseIntegerParameter(const RequestContext& context,
                                                        const std::string& name) {
  const std::string text = context.GetRequest().GetQueryValue(name);
  if (text.empty()) return std::nullopt;
  const char* end = text.data() + text.size();
  int64_t value = 0;
  if (std::from_chars(text.data(), end, value) == std::from_chars_result{end, {}}) return value;
  return MakeApiError(400, "invalid_value", fmt::format("Parameter '{}' must be an integer.", name),
                      name);
}

ApiResult<std::optional<int64_t>> ParseExpectedRevision(const RequestContext& context) {
  return ParseIntegerParameter(context, "expected_revision");
}

Review ConvertDefinition(const StoredDefinition& definition) {
  Review review = definition.content.get<Review>();
  review.revision = definition.revision;
  review.memory = definition.memory;
  return review;
}

Result<Review> ReadReview(const RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_RETURN(const StoredDefinition definition,
                            OpenStore(context).ReadDefinition(kReviewPurpose, context.id));
  return AddDocumentStatus(OpenStore(context), *context.services.settings.library,
                           ConvertDefinition(definition));
}

ApiResult<HttpResponse> BuildReviewResponse(const RequestContext& context, const Review& review) {
  SEQSPLIT_ASSIGN_OR_RETURN(const ReviewResults results,
                            ReadCurrentResults(OpenStore(context), review));
  return BuildJsonResponse(FormatReview(review, results));
}

// Lists the definitions of the header's matter, or else the caller's own and those of all their
// matters, latest first.
ApiResult<HttpResponse> ListDefinitions(RequestContext& context, Library& library,
                                        std::string_view purpose) {
  const LibraryUser user = GetLibraryUser(context);
  SEQSPLIT_ASSIGN_OR_RETURN(std::vector<Matter> owners, library.ListMatters(user));
  owners.push_back({.id = user.person_id});
  std::map<std::string, int64_t> expiry_times;
  if (purpose == kReviewPurpose && context.principal.matter_id.empty()) {
    SEQSPLIT_ASSIGN_OR_RETURN(const FileTable own_files, library.ListOwnFiles(user));
    const Duration period = context.services.cluster.GetSettings()->GetRetentionPeriod();
    expiry_times =
        ListReviewExpiryTimes(own_files, std::chrono::floor<std::chrono::milliseconds>(period));
  }
  json::array_t items;
  for (const Matter& owner : owners) {
    if (!context.principal.matter_id.empty() && owner.id != context.principal.matter_id) continue;
    const ReviewStore store(library, user, owner.id);
    SEQSPLIT_ASSIGN_OR_RETURN(const auto files, store.ListDefinitions(purpose));
    const bool is_matter = owner.id != user.person_id;
    for (const auto& [id, file] : files) {
      const json name = json::parse(file.attributes_json).value("name", json());
      json item = {{"id", id},
                   {"name", name.is_string() ? name : json(id)},
                   {"updated_unix_ms", file.created_unix_ms},
                   {"matter_id", is_matter ? json(owner.id) : json()},
                   {"matter_name", is_matter ? json(owner.name) : json()}};
      if (!is_matter && expiry_times.contains(id)) item["expires_at"] = expiry_times.at(id) / 1000;
      if (purpose == kChecklistPurpose) {
        const Result<StoredDefinition> checklist = store.ReadDefinition(purpose, id);
        if (!checklist && (checklist.error().code == ErrorCode::kUnavailable ||
                           checklist.error().code == ErrorCode::kBusy))
          return std::unexpected(checklist.error());
        if (!checklist) continue;  // It has been deleted, or `seqsplit doctor` reports its damage.
        item["name"] = checklist->content.at("name");
        item["columns"] = checklist->content.at("columns");
        item["revision"] = checklist->revision;
      }
      items.push_back(std::move(item));
    }
  }
  std::ranges::stable_sort(items, std::greater(), [](const json& item) {
    return item.at("updated_unix_ms").get<int64_t>();
  });
  SEQSPLIT_ASSIGN_OR_RETURN(const HttpResponse page,
                            BuildListResponse(context.GetRequest(), items, kDefaultListLimit));
  json body = json::parse(page.body);
  body["is_complete"] = true;
  return BuildJsonResponse(body);
}

ApiResult<HttpResponse> ListReviews(RequestContext& context, Library& library) {
  return ListDefinitions(context, library, kReviewPurpose);
}

ApiResult<HttpResponse> ListChecklists(RequestContext& context, Library& library) {
  return ListDefinitions(context, library, kChecklistPurpose);
}

ApiResult<std::vector<ReviewDocument>> ListMatterDocuments(Library& library,
                                                           const std::string& matter_id) {
  std::vector<ReviewDocument> documents;
  if (!matter_id.empty()) {
    SEQSPLIT_ASSIGN_OR_RETURN(const auto table, library.ListFiles(matter_id));
    for (const auto& [id, file] : table->files) {
      if (!IsApplicationPurpose(file->purpose))
        documents.push_back({.name = GetFileLabel(*file), .file_id = id});
    }
  }
  std::ranges::stable_sort(documents, {}, &ReviewDocument::name);
  if (!documents.empty() && documents.size() <= kMaxReviewDocumentCount) return documents;
  return MakeApiError(400, "invalid_value",
                      fmt::format("Parameter 'documents' is required, except in a matter with 1 to "
                                  "{} files.",
                                  kMaxReviewDocumentCount),
                      "documents");
}

// Completes `document`, which is from ParseReview. `previous` is the review that is replaced.
ApiStatus ResolveDocument(RequestContext& context, Library& library, const Review& previous,
                          ReviewDocument& document) {
  const bool is_reference = !document.id.empty();
  if (!is_reference) document.id = ComputeDocumentId(document);
  const auto existing = std::ranges::find(previous.documents, document.id, &ReviewDocument::id);
  if (existing != previous.documents.end()) {
    document = *existing;
  } else if (is_reference) {
    return MakeApiError(400, "invalid_value",
                        fmt::format("The review has no document '{}'.", document.id), "documents");
  } else if (!document.file_id.empty()) {
    SEQSPLIT_ASSIGN_OR_RETURN(const FileInfo file,
                              OpenStore(context).FindDocumentFile(document.file_id));
    SEQSPLIT_ASSIGN_OR_RETURN(FileText text, ReadFileText(context, library, file));
    document.name = GetFileLabel(file);
    document.warnings = std::move(text.warnings);
  }
  return {};
}

ApiStatus PlanSections(const RequestContext& context, int context_token_limit, Review& review) {
  review.context_token_limit = context_token_limit;
  for (size_t index = 0; index < review.documents.size(); ++index) {
    SEQSPLIT_ASSIGN_OR_RETURN(
        const ReviewDocumentText document,
        ReadReviewDocument(context, OpenStore(context), review.documents[index]));
    AppendSections(review, index, document.text);
    if (review.sections.size() > kMaxSectionCount) {
      return MakeError(ErrorCode::kLimitExceeded, "The documents have more than {} sections.",
                       kMaxSectionCount);
    }
  }
  return {};
}

// Returns the size of the text and the warnings that requests have given `review`.
size_t CountTextBytes(const Review& review) {
  constexpr size_t kWarningOverheadBytes = 32;  // So that empty ones count too.
  size_t text_byte_count = 0;
  for (const ReviewDocument& document : review.documents) {
    text_byte_count += document.text.size();
    if (!document.file_id.empty()) continue;
    for (const std::string& warning : document.warnings)
      text_byte_count += kWarningOverheadBytes + warning.size();
  }
  return text_byte_count;
}

// Completes `review`, which is from ParseReview. `previous` is the one that it replaces, or empty.
ApiStatus ResolveReview(RequestContext& context, Library& library, const Review& previous,
                        int context_token_limit, Review& review) {
  if (review.documents.empty()) {
    SEQSPLIT_ASSIGN_OR_RETURN(review.documents,
                              ListMatterDocuments(library, context.principal.matter_id));
  }
  for (ReviewDocument& document : review.documents)
    SEQSPLIT_RETURN_IF_ERROR(ResolveDocument(context, library, previous, document));
  std::set<std::string> document_ids;
  std::erase_if(review.documents, [&](const ReviewDocument& document) {
    return !document_ids.insert(document.id).second;
  });
  if (CountTextBytes(review) > kMaxReviewBodyBytes) {
    return MakeError(ErrorCode::kLimitExceeded,
                     "The documents' text and warnings exceed {} bytes. Store them as files.",
                     kMaxReviewBodyBytes);
  }
  if (review.name.empty()) review.name = review.documents.front().name;

  if (previous.id.empty() && review.columns.empty()) {
    SEQSPLIT_RETURN_IF_ERROR(PlanSections(context, context_token_limit, review));
  } else if (!previous.question.empty() || !review.question.empty()) {
    // The IDs of notes are positions, so they hold only for one question and one list of documents.
    if (review.question != previous.question ||
        !std::ranges::equal(review.documents, previous.documents, {}, &ReviewDocument::id,
                            &ReviewDocument::id))
      return MakeError(ErrorCode::kConflict, "Only a table can be changed. Create another review.");
    review.sections = previous.sections;
    review.context_token_limit = previous.context_token_limit;
  }
  return {};
}

// Tags the new documents of a table, and lists the tags of those that `review` removes.
Status UpdateStepTags(const ReviewStore& store, const Review& previous, Review& review) {
  std::set<std::string> removed_tags;
  std::set<std::string> previous_ids;
  for (const ReviewDocument& document : previous.documents) {
    previous_ids.insert(document.id);
    if (!document.step_tag.empty()) removed_tags.insert(document.step_tag);
  }
  std::optional<Result<std::set<std::string>>> filled_ids;
  for (ReviewDocument& document : review.documents) {
    removed_tags.erase(document.step_tag);
    if (review.columns.empty() || !document.file_id.empty() || previous_ids.contains(document.id))
      continue;
    document.step_tag = GenerateLibraryId("steps_");
    if (previous.id.empty()) continue;
    if (!filled_ids) filled_ids = store.ListDocumentsWithCells(review.id);
    document.row_revision = previous.revision;
    document.has_earlier_cells = !*filled_ids || (*filled_ids)->contains(document.id);
  }
  review.removed_step_tags = previous.removed_step_tags;
  if (removed_tags.empty()) return {};
  review.removed_step_tags.assign(removed_tags.begin(), removed_tags.end());
  return store.DeleteSteps(previous.removed_step_tags);  // Their deletion can have failed.
}

Status CheckRemovedVerdicts(const ReviewStore& store, const Review& previous, const Review& review,
                            int64_t max_count) {
  SEQSPLIT_ASSIGN_OR_RETURN(const int64_t count, store.CountRemovedVerdicts(previous, review));
  if (count <= max_count) return {};
  return MakeError(ErrorCode::kConflict,
                   "The edit would remove {} verdict(s), and 'max_removed_verdict_count' is {}.",
                   count, max_count);
}

ApiResult<HttpResponse> StoreReview(RequestContext& context, Library& library, Review review,
                                    int context_token_limit) {
  SEQSPLIT_ASSIGN_OR_RETURN(review.id, SelectId(context, "rev_"));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto expected_revision, ParseExpectedRevision(context));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto max_removed_verdict_count,
                            ParseIntegerParameter(context, "max_removed_verdict_count"));
  if (max_removed_verdict_count.value_or(0) < 0) {
    return MakeApiError(400, "invalid_value",
                        "Parameter 'max_removed_verdict_count' must not be negative.",
                        "max_removed_verdict_count");
  }
  ApiStatus resolution;
  RemovalQueue::Rows removed_rows;
  const auto build_definition = [&](const StoredDefinition* current) -> Result<json> {
    const Review previous = current != nullptr ? ConvertDefinition(*current) : Review();
    resolution = ResolveReview(context, library, previous, context_token_limit, review);
    if (!resolution) return MakeError(ErrorCode::kInvalidArgument, "The review is invalid.");
    if (max_removed_verdict_count) {
      SEQSPLIT_RETURN_IF_ERROR(
          CheckRemovedVerdicts(OpenStore(context), previous, review, *max_removed_verdict_count));
    }
    SEQSPLIT_RETURN_IF_ERROR(UpdateStepTags(OpenStore(context), previous, review));
    for (const ReviewDocument& document : previous.documents) {
      if (std::ranges::count(review.documents, document.id, &ReviewDocument::id) == 0)
        removed_rows.emplace(review.id, document.id);
    }
    return Result<json>(std::in_place, review);
  };
  StoredDefinition definition;
  const auto write_definition = [&]() -> Status {
    SEQSPLIT_ASSIGN_OR_RETURN(
        definition, OpenStore(context).WriteDefinition(kReviewPurpose, review.id, expected_revision,
                                                       build_definition));
    return {};
  };
  const Status stored = max_removed_verdict_count
                            ? OpenStore(context).RunCellRemoval(review.id, write_definition)
                            : write_definition();
  // An edit that has failed can have taken effect.
  if (!removed_rows.empty())
    library.GetRemovalQueue().AddOwner(context.principal.GetRecordOwner(), std::move(removed_rows));
  // An outdated edit can also name a document that has been removed.
  if (stored || stored.error().code != ErrorCode::kConflict) SEQSPLIT_RETURN_IF_ERROR(resolution);
  SEQSPLIT_RETURN_IF_ERROR(stored);
  SEQSPLIT_RETURN_IF_ERROR(
      MarkUnconfirmed(OpenStore(context).DeleteSteps(review.removed_step_tags)));
  review.revision = definition.revision;
  ApiResult<HttpResponse> response =
      BuildReviewResponse(context, AddDocumentStatus(OpenStore(context), library, review));
  if (!response && response.error().status == 503)
    response.error().message += " The change was made.";
  return response;
}

RouteResult WriteReview(RequestContext& context) {
  const auto parse_review = [&]() -> ApiResult<Review> {
    SEQSPLIT_ASSIGN_OR_RETURN(const json body, context.ParseBody());
    return ParseReview(body);
  };
  SEQSPLIT_ASSIGN_OR_CO_RETURN(Review review, co_await context.RunOnWorker(parse_review));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const StatusRead status, co_await context.ReadStatus());
  const int token_limit = status.context_token_limit > 0
                              ? status.context_token_limit
                              : context.services.settings.context_token_limit;
  co_return co_await RunLibraryWrite(context, [&](Library& library) {
    return StoreReview(context, library, std::move(review), token_limit);
  });
}

ApiResult<HttpResponse> RetrieveReview(RequestContext& context, Library& /*library*/) {
  SEQSPLIT_ASSIGN_OR_RETURN(const Review review, ReadReview(context));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto memory, OpenStore(context).ReserveResultMemory(review));
  return BuildReviewResponse(context, review);
}

RouteResult ReadAndRunReview(RequestContext& context, bool is_streamed) {
  const ReviewStore store = OpenStore(context);
  const auto read_review = [&](Library&) { return ReadReview(context); };
  SEQSPLIT_ASSIGN_OR_CO_RETURN(Review review, co_await RunOnLibrary(context, read_review));
  // A run lasts long, and keeps only one copy.
  review.memory = RequestMemory::GetProcessMemory().ReserveBytes(CountTextBytes(review));
  const auto reserve_memory = [&](Library&) { return store.ReserveResultMemory(review); };
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const auto memory, co_await RunOnLibrary(context, reserve_memory));
  const auto read_results = [&](Library&) { return ReadCurrentResults(store, review); };
  SEQSPLIT_ASSIGN_OR_CO_RETURN(ReviewResults results, co_await RunOnLibrary(context, read_results));
  co_return co_await RunReview(context, store, review, std::move(results), is_streamed);
}

// `run_quota` is a copy, so that it outlives the permit.
RouteResult StartRun(std::shared_ptr<SharedQuota> run_quota, RequestContext& context) {
  if (context.body.empty()) context.body = "{}";
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const json body, context.ParseBody());
  RequestFields fields(body);
  const bool is_streamed = fields.GetBool("stream").value_or(false);
  if (const ApiStatus status = fields.Finish(); !status) co_return std::unexpected(status.error());
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const SharedQuota::Permit permit,
                               co_await run_quota->AcquirePermit(context.principal.id, 1));
  // Other runs' steps take more than their share of memory while they compile their schemas.
  constexpr std::chrono::seconds kMemoryTimeout(30);
  constexpr std::chrono::milliseconds kRetryInterval(250);
  while (true) {
    ApiResult<HttpResponse> response = co_await ReadAndRunReview(context, is_streamed);
    if (response || response.error().code != "busy" || context.access->HasStartedChange() ||
        std::chrono::steady_clock::now() > context.last_byte_time + kMemoryTimeout)
      co_return response;
    co_await WaitForDelay(kRetryInterval);
  }
}

ApiResult<HttpResponse> RetrieveDocument(RequestContext& context, Library& /*library*/) {
  SEQSPLIT_ASSIGN_OR_RETURN(const Review review, ReadReview(context));
  const auto document = std::ranges::find(review.documents, context.child_id, &ReviewDocument::id);
  if (document == review.documents.end())
    return MakeError(ErrorCode::kNotFound, "The review has no document '{}'.", context.child_id);
  SEQSPLIT_ASSIGN_OR_RETURN(const ReviewDocumentText content,
                            ReadReviewDocument(context, OpenStore(context), *document));
  return BuildJsonResponse(
      {{"id", document->id}, {"name", document->name}, {"text", content.text}});
}

ApiResult<HttpResponse> WriteVerdict(RequestContext& context, Library& /*library*/) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json body, context.ParseBody());
  RequestFields fields(body);
  const std::optional<std::string> verdict = fields.GetString("verdict");
  if (verdict && verdict != "pass" && verdict != "fail")
    fields.RejectValue("verdict", "'pass', 'fail' or null");
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  SEQSPLIT_ASSIGN_OR_RETURN(const auto expected_revision,
                            ParseIntegerParameter(context, "expected_verdict_revision"));
  const ReviewStore store = OpenStore(context);
  SEQSPLIT_ASSIGN_OR_RETURN(const Review review, ReadReview(context));
  if (!HasCell(review, context.child_id))
    return MakeError(ErrorCode::kNotFound, "The review has no cell '{}'.", context.child_id);
  const json result = {{"id", FormatVerdictId(context.child_id)},
                       {"type", "verdict"},
                       {"cell_id", context.child_id},
                       {"verdict", verdict ? json(*verdict) : json()},
                       {"person_name", context.principal.name}};
  // The caller's own verdict can be from an earlier attempt of this request.
  const auto check_current = [&](const json& current) -> Status {
    if (!expected_revision || current.value("revision", json(0)) == *expected_revision ||
        current.value("verdict", json()).is_null() ||
        current.at("verdict") == result.at("verdict") ||
        current.value("person_name", "") == context.principal.name)
      return {};
    return MakeError(ErrorCode::kConflict,
                     "The cell has another person's verdict, whose revision is not {}.",
                     *expected_revision);
  };
  SEQSPLIT_ASSIGN_OR_RETURN(const json stored,
                            store.AddRevisedResult(context.id, result, check_current));
  if (verdict) SEQSPLIT_RETURN_IF_ERROR(store.ConfirmVerdict(review, context.child_id));
  return BuildJsonResponse(stored);
}

ApiResult<HttpResponse> ExportReview(RequestContext& context, Library& /*library*/) {
  SEQSPLIT_ASSIGN_OR_RETURN(const Review review, ReadReview(context));
  if (review.columns.empty())
    return MakeError(ErrorCode::kInvalidArgument, "The review '{}' is no table.", review.id);
  SEQSPLIT_ASSIGN_OR_RETURN(const auto memory, OpenStore(context).ReserveResultMemory(review));
  SEQSPLIT_ASSIGN_OR_RETURN(const ReviewResults results,
                            ReadCurrentResults(OpenStore(context), review));
  const std::string format = context.GetRequest().GetQueryValue("format");
  SEQSPLIT_ASSIGN_OR_RETURN(std::string bytes,
                            FormatTable(format, BuildReviewRows(review, results)));
  return BuildExportResponse(format, std::move(bytes));
}

// The deletion of the records ends every run and fails every later one, so it comes last.
RouteResult DeleteReview(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const std::string id, SelectId(context, "rev_"));
  const Status status = co_await RunLibraryDeletion(
      context, [&](Library&) { return OpenStore(context).DeleteDefinition(kReviewPurpose, id); });
  if (!status) co_return std::unexpected(status.error());
  json reply = {{"unreached_nodes", json::array()}};
  if (context.GetRequest().GetQueryValue("keep_records") != "true") {
    InternalClient client(context);
    ApiResult<json> deletion =
        co_await client.RequestJson("DELETE", "/v1/records/conversations/" + id, "", "");
    if (!deletion) {
      deletion.error().message.insert(
          0, "The review is deleted. Repeat the request to delete the records of its steps: ");
      co_return std::unexpected(deletion.error());
    }
    reply = *std::move(deletion);
  }
  reply.update({{"id", id}, {"object", "review.deleted"}, {"deleted", true}});
  co_return BuildJsonResponse(reply);
}

ApiResult<HttpResponse> WriteChecklist(RequestContext& context, Library& /*library*/) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json body, context.ParseBody());
  SEQSPLIT_ASSIGN_OR_RETURN(json checklist, ParseChecklist(body));
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string id, SelectId(context, "chk_"));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto expected_revision, ParseExpectedRevision(context));
  checklist["id"] = id;
  const auto build_definition = [&](const StoredDefinition*) {
    return Result<json>(std::in_place, checklist);
  };
  SEQSPLIT_ASSIGN_OR_RETURN(const StoredDefinition stored,
                            OpenStore(context).WriteDefinition(
                                kChecklistPurpose, id, expected_revision, build_definition));
  checklist["revision"] = stored.revision;
  return BuildJsonResponse(checklist);
}

ApiResult<HttpResponse> DeleteChecklist(RequestContext& context, Library& /*library*/) {
  SEQSPLIT_RETURN_IF_ERROR(OpenStore(context).DeleteDefinition(kChecklistPurpose, context.id));
  return BuildJsonResponse(
      {{"id", context.id}, {"object", "checklist.deleted"}, {"deleted", true}});
}

}  // namespace

std::vector<Route> BuildReviewRoutes() {
  const auto run_quota = std::make_shared<SharedQuota>("running reviews", 16, 4);
  return {BuildLibraryRoute("GET", "/v1/reviews", ListReviews),
          {"POST", "/v1/reviews", Access::kUser, WriteReview, kMaxReviewBodyBytes},
          {"PUT", "/v1/reviews/{id}", Access::kUser, WriteReview, kMaxReviewBodyBytes},
          BuildLibraryRoute("GET", "/v1/reviews/{id}", RetrieveReview),
          {"DELETE", "/v1/reviews/{id}", Access::kUser, DeleteReview},
          {"POST", "/v1/reviews/{id}/run", Access::kUser, std::bind_front(StartRun, run_quota)},
          BuildLibraryRoute("GET", "/v1/reviews/{id}/export", ExportReview),
          BuildLibraryRoute("GET", "/v1/reviews/{id}/documents/{child_id}", RetrieveDocument),
          BuildLibraryWriteRoute("PUT", "/v1/reviews/{id}/verdicts/{child_id}", WriteVerdict),
          BuildLibraryRoute("GET", "/v1/checklists", ListChecklists),
          BuildLibraryWriteRoute("POST", "/v1/checklists", WriteChecklist),
          BuildLibraryWriteRoute("PUT", "/v1/checklists/{id}", WriteChecklist),
          BuildLibraryDeletionRoute("/v1/checklists/{id}", DeleteChecklist)};
}

}  // namespace seqsplit
