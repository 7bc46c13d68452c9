#include "library/file_merge.h"

#include <algorithm>

#include "cluster/listed_metadata.h"
#include "cluster/merge/merge_rules.h"
#include "library/backup_hold.h"
#include "library/edit_markers.h"
#include "library/moved_files.h"
#include "library/replacement_cycles.h"

namespace seqsplit {
namespace {

// Returns the owners of the blobs whose markers the batch has.
std::set<std::string> ListMarkerOwners(const wire::MergeBatch& batch) {
  std::set<std::string> owner_ids;
  for (const wire::CatalogEntry& entry : batch.entries()) {
    const auto conversation = ParseConversationKey(entry.key());
    if (conversation && IsBlobMarker(entry))
      owner_ids.insert(GetPrincipalOwner(conversation->first));
  }
  return owner_ids;
}

// Returns the principal whose records `entry` erases, and the first restore version that it spares.
// An expiry erases either all records or none; see BuildMergedEntries.
std::optional<std::pair<std::string, int64_t>> ParseOwnerErasure(const wire::CatalogEntry& entry,
                                                                 int64_t restore_version) {
  if (entry.kind() == wire::CatalogEntry::PURGE && entry.value() != kExpiryPurgeValue)
    return std::pair(entry.key(), restore_version + 1);
  const auto conversation = ParseConversationKey(entry.key());
  if (!conversation || conversation->second != kAllRecordsHash) return std::nullopt;
  return std::pair(conversation->first, GetSettingVersionLimit(entry));
}

// Knows which copies the cluster has, or has deleted, or has a substitute for.
class KnownCopies {
 public:
  explicit KnownCopies(Library& library) : library_(library) {}

  Result<bool> Contains(const BlobTag& copy) {
    const auto [owner, is_new] = blob_ids_.try_emplace(copy.owner_id);
    if (is_new) {
      SEQSPLIT_ASSIGN_OR_RETURN(const auto table, library_.ListFiles(copy.owner_id));
      for (const auto& [id, file] : table->files) owner->second.insert(file->blob_id);
      for (const auto& [id, obsolete] : table->obsolete_files)
        owner->second.insert(obsolete.file->blob_id);
    }
    for (const std::string& blob_id : {copy.blob_id, DeriveSubstituteBlobId(copy)}) {
      if (owner->second.contains(blob_id)) return true;
      const Result<bool> is_deleted = IsBlobDeleted(library_.GetClient(), copy.owner_id, blob_id);
      if (is_deleted != false) return is_deleted;
    }
    return false;
  }

  void Add(const BlobTag& copy) { blob_ids_[copy.owner_id].insert(copy.blob_id); }

 private:
  Library& library_;
  std::map<std::string, std::set<std::string>> blob_ids_;  // By owner.
};

// Returns the cluster's ordinary files that have one of `marker_keys`.
Result<std::vector<FileInfo>> FindFilesByMarkerKey(Library& library,
                                                   const std::set<std::string>& marker_keys) {
  std::set<std::string> owner_ids;
  for (const std::string& key : marker_keys) {
    if (const auto conversation = ParseConversationKey(key))
      owner_ids.insert(GetPrincipalOwner(conversation->first));
  }
  std::vector<FileInfo> files;
  for (const std::string& owner_id : owner_ids) {
    SEQSPLIT_ASSIGN_OR_RETURN(const auto table, library.ListFiles(owner_id));
    for (const auto& [id, file] : table->files) {
      if (marker_keys.contains(FormatBlobMarkerKey(*file))) files.push_back(*file);
    }
  }
  return files;
}

Status StoreSubstitutes(Library& library, const wire::MergeBatch& batch, KnownCopies& known_copies,
                        std::vector<std::string>& warnings) {
  std::set<std::string> marker_keys;
  for (const auto& [marker_key, copy_key] : batch.lost_copy_keys()) marker_keys.insert(marker_key);
  SEQSPLIT_ASSIGN_OR_RETURN(const auto files, FindFilesByMarkerKey(library, marker_keys));
  for (const FileInfo& file : files) {
    const std::string& copy_key = batch.lost_copy_keys().at(FormatBlobMarkerKey(file));
    if (copy_key == kUnknownCopyKey) {  // The file has no substitute, and this merge erases it.
      warnings.push_back(FormatIncompleteMoveWarning(file));
      continue;
    }
    const auto copy = ParseBlobTag(copy_key);
    if (!copy || !IsMatterPrincipal(copy->owner_id))
      return MakeError(ErrorCode::kInvalidArgument, "The copy key of {} is invalid.", file.id);
    SEQSPLIT_ASSIGN_OR_RETURN(const bool is_known, known_copies.Contains(*copy));
    if (is_known) continue;
    const Status status = library.StoreSubstitute(file, BuildSubstitute(file, *copy));
    // A file that is deleted meanwhile, or damaged, must not stop the merge.
    if (!status && (status.error().code == ErrorCode::kNotFound ||
                    status.error().code == ErrorCode::kDataCorrupt))
      continue;
    SEQSPLIT_RETURN_IF_ERROR(status);
    known_copies.Add(*copy);
    warnings.push_back(FormatSubstituteWarning(file, *copy));
  }
  return {};
}

}  // namespace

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
    for (const auto& [id, obsolete] : table->obsolete_files)
      conversations.emplace(principal, HashConversation(obsolete.file->blob_id));
  }
  // The merge counts the records of a deleted or replaced blob as deleted, and reports no loss.
  for (const wire::RecordCopy& record : batch.records()) {
    const std::string& principal = record.metadata().principal();
    wire::ResponseHeader header;
    if (!principals.contains(principal) || !header.ParseFromString(record.header())) continue;
    const std::optional<FileInfo> file = ParseManifest(header.api_metadata());
    if (!file) continue;
    SEQSPLIT_ASSIGN_OR_RETURN(
        const bool is_deleted,
        IsBlobDeleted(library.GetClient(), GetPrincipalOwner(principal), file->blob_id));
    if (is_deleted) conversations.emplace(principal, record.metadata().conversation_hash());
  }
  const auto is_absent = [&](const wire::RecordMetadata& record) {
    return !conversations.contains({record.principal(), record.conversation_hash()});
  };
  return RemovePartialFileRecords(is_absent, batch);
}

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
      listed_keys.insert(FormatBlobMarkerKey(*file));
    }
  }
  const auto is_listed = [&](const wire::FileVersions& versions) {
    return std::ranges::any_of(versions.blob_keys(),
                               [&](const std::string& key) { return listed_keys.contains(key); });
  };
  return RemoveIdentitiesOfKeptFiles(is_listed, batch);
}

Status DeferReplacements(Library& library, wire::MergeBatch& batch) {
  if (batch.successor_blob_ids().empty()) return {};
  SEQSPLIT_ASSIGN_OR_RETURN(const bool has_hold, QueryBackupHold(library.GetClient()));
  if (!has_hold) return {};
  std::set<std::string> deferred_keys;
  for (const std::string& owner_id : ListMarkerOwners(batch)) {
    SEQSPLIT_ASSIGN_OR_RETURN(const auto table, library.ListFiles(owner_id));
    SEQSPLIT_ASSIGN_OR_RETURN(auto manifests, ListAllManifests(library.GetClient(), owner_id, ""));
    std::set<std::string> blob_ids;
    for (const FileInfo& file : manifests) blob_ids.insert(file.blob_id);
    const std::vector<FileInfo> files = SelectLatestManifests(std::move(manifests));
    SuccessorGraph graph;  // Of blob IDs.
    for (const FileInfo& file : files) {
      const auto successor = batch.successor_blob_ids().find(FormatBlobMarkerKey(file));
      if (successor != batch.successor_blob_ids().end()) graph[file.blob_id] = {successor->second};
    }
    for (const auto& [id, obsolete] : table->obsolete_files)
      graph[obsolete.file->blob_id] = {obsolete.successor_blob_id};
    const std::set<std::string> cyclic_blob_ids = FindCyclicKeys(graph);
    for (const FileInfo& file : files) {
      const auto successor = batch.successor_blob_ids().find(FormatBlobMarkerKey(file));
      if (successor == batch.successor_blob_ids().end() || !blob_ids.contains(successor->second) ||
          (cyclic_blob_ids.contains(file.blob_id) && !table->IsObsolete(file)))
        continue;
      deferred_keys.insert(successor->first);
      if (table->IsObsolete(file)) continue;
      SEQSPLIT_RETURN_IF_ERROR(library.ReplaceBlobs({.person_id = owner_id}, {file},
                                                    successor->second,
                                                    /*requires_current_successor=*/false));
    }
  }
  auto& entries = *batch.mutable_entries();
  const auto is_deferred = [&](const auto& entry) { return deferred_keys.contains(entry.key()); };
  entries.erase(std::remove_if(entries.begin(), entries.end(), is_deferred), entries.end());
  return {};
}

Status DeleteBlobsOfErasedMatters(Library& library, const wire::MergeBatch& batch) {
  std::map<std::string, int64_t> version_limits;  // By principal.
  for (const wire::CatalogEntry& entry : batch.entries()) {
    if (const auto erasure = ParseOwnerErasure(entry, batch.restore_version()))
      version_limits[erasure->first] = std::max(version_limits[erasure->first], erasure->second);
  }
  if (version_limits.empty()) return {};
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<Matter> matters, library.ListAllMatters());
  for (const Matter& matter : matters) {
    const auto limit = version_limits.find(GetBlobPrincipal(matter.id));
    if (limit == version_limits.end()) continue;
    SEQSPLIT_ASSIGN_OR_RETURN(const auto manifests,
                              ListAllManifests(library.GetClient(), matter.id, ""));
    std::set<std::string> earlier_blob_ids;
    for (const FileInfo& file : manifests) {
      if (file.restore_version < limit->second) {
        earlier_blob_ids.insert(file.blob_id);
      } else if (earlier_blob_ids.erase(file.blob_id) > 0) {
        SEQSPLIT_RETURN_IF_ERROR(library.DeleteBlob({.person_id = matter.id}, file));
      }
    }
  }
  return {};
}

Result<std::vector<std::string>> MergeMoves(Library& library, wire::MergeBatch& batch) {
  std::vector<std::string> warnings;
  KnownCopies known_copies(library);
  SEQSPLIT_RETURN_IF_ERROR(StoreSubstitutes(library, batch, known_copies, warnings));
  Status status;
  const auto has_copy = [&](const std::string& copy_key) {
    const std::optional<BlobTag> copy = ParseBlobTag(copy_key);
    const Result<bool> is_known = copy && status ? known_copies.Contains(*copy) : false;
    if (!is_known) status = std::unexpected(is_known.error());
    return is_known == true;
  };
  const std::set<std::string> kept_keys = RemoveIncompleteMoves(has_copy, batch);
  SEQSPLIT_RETURN_IF_ERROR(status);
  SEQSPLIT_ASSIGN_OR_RETURN(const auto kept_files, FindFilesByMarkerKey(library, kept_keys));
  std::ranges::transform(kept_files, std::back_inserter(warnings), FormatIncompleteMoveWarning);
  return warnings;
}

Result<std::vector<FileInfo>> ListAmbiguouslyDeletedFiles(
    Library& library, const wire::MergeBatch& batch,
    std::vector<std::string>& erased_file_warnings) {
  std::vector<FileInfo> deleted_files;
  if (!batch.has_ambiguous_markers()) return deleted_files;
  std::set<std::string> keys;
  std::set<std::string> unflagged_keys;
  for (const wire::CatalogEntry& entry : batch.entries()) {
    if (IsMoveMarker(entry)) continue;
    keys.insert(entry.key());
    if (!HasNoSuccessorFlag(entry)) unflagged_keys.insert(entry.key());
  }
  for (const std::string& owner_id : ListMarkerOwners(batch)) {
    SEQSPLIT_ASSIGN_OR_RETURN(const auto table, library.ListFiles(owner_id));
    std::vector<const FileInfo*> files;
    for (const auto& [id, file] : table->internal_files) files.push_back(file.get());
    for (const FileInfo* file : SelectLastVersions(files)) {
      if (keys.contains(FormatBlobMarkerKey(*file))) deleted_files.push_back(*file);
    }
    files.clear();
    for (const auto& [id, file] : table->files) {
      files.push_back(file.get());
      const std::string key = FormatBlobMarkerKey(*file);
      if (keys.contains(key) && (!unflagged_keys.contains(key) || GetSyncedPath(*file).empty()))
        erased_file_warnings.push_back(FormatErasedFileWarning(*file));
    }
    for (const FileInfo* file : SelectLastSyncedVersions(files)) {
      if (unflagged_keys.contains(FormatBlobMarkerKey(*file))) deleted_files.push_back(*file);
    }
  }
  return deleted_files;
}

}  // namespace seqsplit
