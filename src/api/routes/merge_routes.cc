// The route through which `seqsplit merge` sends an archive or a stopped store.

#include "api/library/library_access.h"
#include "api/people/key_merge.h"
#include "api/routes/route.h"
#include "cluster/envelope_validation.h"
#include "cluster/listed_metadata.h"
#include "cluster/merge/merge_calls.h"
#include "cluster/merge/merge_rules.h"

namespace seqsplit {
namespace {

// The largest record, with kMaxRequestLogprobCount log probabilities, is below this.
constexpr size_t kMaxBatchBytes = size_t{48} << 20;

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

// Returns the IDs of the removed records.
Result<std::vector<std::string>> RemoveRecordsOfAbsentFiles(Library& library,
                                                            wire::MergeBatch& batch) {
  if (batch.partial_file_record_ids().empty()) return {};
  std::set<std::string> principals;
  for (const wire::RecordCopy& record : batch.records()) {
    if (std::ranges::count(batch.partial_file_record_ids(), record.metadata().response_id()) > 0)
      principals.insert(record.metadata().principal());
  }
  std::set<std::pair<std::string, uint64_t>> conversations;
  for (const std::string& principal : principals) {
    SEQSPLIT_ASSIGN_OR_RETURN(const auto table, library.ListFiles(GetPrincipalOwner(principal)));
    for (const FilesById* files : {&table->files, &table->internal_files}) {
      for (const auto& [id, file] : *files)
        conversations.emplace(principal, HashConversation(file->blob_id));
    }
  }
  const auto is_absent = [&](const wire::RecordMetadata& record) {
    return !conversations.contains({record.principal(), record.conversation_hash()});
  };
  return RemovePartialFileRecords(is_absent, batch);
}

RouteResult MergeBatch(RequestContext& context) {
  const auto request = std::make_shared<MergeRequest>();
  request->build_entries = BuildMergedEntries;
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
  const auto remove_records = [&](Library& library) {
    return RemoveRecordsOfAbsentFiles(library, batch);
  };
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const std::vector<std::string> omitted_ids,
                               co_await RunOnLibrary(context, remove_records));
  const ClientCall call = MergeCall{request};
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const BatchMerged merged,
                               co_await CallCluster<BatchMerged>(context.services.cluster, call));
  const Status announcement = co_await RunOnLibrary(context, std::mem_fn(&Library::AnnounceMerge));
  if (!announcement) co_return std::unexpected(announcement.error());
  nlohmann::json reply;
  reply["written_count"] = merged.written_count;
  reply["erased_count"] = merged.erased_count;
  reply["conflict_count"] = merged.conflict_count;
  reply["omitted_record_ids"] = omitted_ids;
  co_return BuildJsonResponse(reply);
}

}  // namespace

std::vector<Route> BuildMergeRoutes() {
  return {{"POST", "/v1/admin/merge", Access::kAdmin, MergeBatch, kMaxBatchBytes}};
}

}  // namespace seqsplit
