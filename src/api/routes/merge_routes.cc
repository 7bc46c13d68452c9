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

// Returns true if `batch` has changed.
Result<bool> RemoveIdentitiesOfListedFiles(Library& library, wire::MergeBatch& batch) {
  std::set<std::string> owner_ids;
  for (const auto& [identity_key, versions] : batch.file_versions()) {
    for (const std::string& key : versions.blob_keys()) {
      const auto conversation = ParseConversationKey(key);
      if (conversation && IsMatterPrincipal(conversation->first))
        owner_ids.insert(GetPrincipalOwner(conversation->first));
    }
  }
  std::set<std::string> listed_keys;
  for (const std::string& owner_id : owner_ids) {
    SEQSPLIT_ASSIGN_OR_RETURN(const auto table, library.ListFiles(owner_id));
    for (const auto& [id, file] : table->files) {
      listed_keys.insert(
          FormatConversationKey(GetBlobPrincipal(owner_id), HashConversation(file->blob_id)));
    }
  }
  const auto is_listed = [&](const wire::FileVersions& versions) {
    return std::ranges::any_of(versions.blob_keys(),
                               [&](const std::string& key) { return listed_keys.contains(key); });
  };
  return RemoveIdentitiesOfKeptFiles(is_listed, batch);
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
  reply["omitted_record_ids"] = omitted_ids;
  co_return BuildJsonResponse(reply);
}

}  // namespace

std::vector<Route> BuildMergeRoutes() {
  return {{"POST", "/v1/admin/merge", Access::kAdmin, MergeBatch, kMaxBatchBytes}};
}

}  // namespace seqsplit
