// The route through which `seqsplit merge` sends an archive or a stopped store.

#include "api/library/library_access.h"
#include "api/people/key_merge.h"
#include "api/routes/route.h"
#include "cluster/envelope_validation.h"
#include "cluster/merge/merge_calls.h"
#include "cluster/merge/merge_rules.h"
#include "library/edit_markers.h"
#include "library/file_merge.h"

namespace seqsplit {
namespace {

// The largest record, with kMaxRequestLogprobCount log probabilities, is below this.
constexpr size_t kMaxBatchBytes = size_t{48} << 20;

using KeptFiles = std::map<std::string, FileInfo>;  // By the key of their marker.

Status ParseBatch(const RequestContext& context, wire::MergeBatch& batch) {
  if (!batch.ParseFromString(context.body))
    return MakeError(ErrorCode::kInvalidArgument, "The body is not a serialized MergeBatch.");
  SEQSPLIT_RETURN_IF_ERROR(ValidateMessage(batch, context.services.settings.model_shape));
  for (const wire::RecordCopy& record : batch.records()) {
    wire::ResponseHeader header;
    if (!header.ParseFromString(record.header()) || header.response_id().empty() ||
        header.response_id() != record.metadata().response_id()) {
      return MakeError(ErrorCode::kInvalidArgument, "The header of record {} is invalid.",
                       record.metadata().response_id());
    }
  }
  return {};
}

// Leaves out the markers of `files`, except those of a deleted review. `kept_files` receives the
// others.
Result<Catalog::Entries> BuildEntriesSparingFiles(
    const std::vector<FileInfo>& files, const std::shared_ptr<KeptFiles>& kept_files,
    const std::shared_ptr<std::vector<std::string>>& warnings, const Catalog& catalog,
    const wire::MergeBatch& batch) {
  SEQSPLIT_ASSIGN_OR_RETURN(Catalog::Entries entries,
                            BuildMergedEntries(catalog, batch, *warnings));
  for (const FileInfo& file : files) {
    if (!IsInternalPurpose(file.purpose) || !catalog.IsDeleted(FormatStepMarkerKey(file)))
      (*kept_files)[FormatBlobMarkerKey(file)] = file;
  }
  const auto is_kept = [&](const auto& entry) { return kept_files->contains(entry.key()); };
  entries.erase(std::remove_if(entries.begin(), entries.end(), is_kept), entries.end());
  return entries;
}

RouteResult MergeBatch(RequestContext& context) {
  const auto request = std::make_shared<MergeRequest>();
  wire::MergeBatch& batch = request->batch;
  const Status status = co_await context.RunOnWorker([&]() -> Status {
    SEQSPLIT_RETURN_IF_ERROR(ParseBatch(context, batch));
    for (const std::string& file : batch.vocabulary_files()) {
      SEQSPLIT_RETURN_IF_ERROR(
          SaveVocabularyFile(context.services.settings.vocabulary_directory, file));
    }
    return {};
  });
  if (!status) co_return std::unexpected(status.error());
  std::vector<FileInfo> ambiguous_files;
  std::vector<std::string> erased_file_warnings;
  const auto warnings = std::make_shared<std::vector<std::string>>();
  const auto remove_records = [&](Library& library) -> Result<std::vector<std::string>> {
    SEQSPLIT_ASSIGN_OR_RETURN(*warnings, MergeMoves(library, batch));
    SEQSPLIT_RETURN_IF_ERROR(DeleteBlobsOfErasedMatters(library, batch));
    SEQSPLIT_RETURN_IF_ERROR(DeferReplacements(library, batch));
    SEQSPLIT_ASSIGN_OR_RETURN(ambiguous_files,
                              ListAmbiguouslyDeletedFiles(library, batch, erased_file_warnings));
    return RemoveRecordsOfAbsentFiles(library, batch);
  };
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const std::vector<std::string> omitted_ids,
                               co_await RunOnLibrary(context, remove_records));
  const auto kept_files = std::make_shared<KeptFiles>();
  request->build_entries =
      std::bind_front(BuildEntriesSparingFiles, std::move(ambiguous_files), kept_files, warnings);
  const ClientCall call = MergeCall{request};
  SEQSPLIT_ASSIGN_OR_CO_RETURN(BatchMerged merged,
                               co_await CallCluster<BatchMerged>(context.services.cluster, call));
  // Each batch makes the next list read all files, so only one that can have omitted some needs it.
  if (!batch.file_versions().empty() && (merged.erased_count > 0 || !batch.entries().empty())) {
    const auto remove_identities = [&](Library& library) {
      return RemoveIdentitiesOfListedFiles(library, batch);
    };
    SEQSPLIT_ASSIGN_OR_CO_RETURN(const bool has_changed,
                                 co_await RunOnLibrary(context, remove_identities));
    if (has_changed) {
      const auto written_count = merged.written_count;
      SEQSPLIT_ASSIGN_OR_CO_RETURN(
          merged, co_await CallCluster<BatchMerged>(context.services.cluster, call));
      merged.written_count += written_count;
    }
  }
  const Status announcement = co_await RunOnLibrary(context, std::mem_fn(&Library::AnnounceMerge));
  if (!announcement) co_return std::unexpected(announcement.error());
  nlohmann::json reply;
  reply["written_count"] = merged.written_count;
  reply["erased_count"] = merged.erased_count;
  reply["conflict_count"] = merged.conflict_count;
  for (const std::string& warning : *warnings) reply["warnings"].push_back(warning);
  for (const auto& [key, file] : *kept_files) {
    if (const std::string warning = FormatKeptObjectWarning(file); !warning.empty())
      reply["warnings"].push_back(warning);
    reply["kept_record_ids"].push_back(file.manifest_id);
    for (const std::string& id : file.byte_part_ids) reply["kept_record_ids"].push_back(id);
    for (const std::string& id : file.text_part_ids) reply["kept_record_ids"].push_back(id);
  }
  if (!erased_file_warnings.empty()) reply["erased_file_warnings"] = erased_file_warnings;
  reply["omitted_record_ids"] = omitted_ids;
  co_return BuildJsonResponse(reply);
}

}  // namespace

std::vector<Route> BuildMergeRoutes() {
  return {{"POST", "/v1/admin/merge", Access::kAdmin, MergeBatch, kMaxBatchBytes}};
}

}  // namespace seqsplit
