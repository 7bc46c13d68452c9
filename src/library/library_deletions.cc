// The functions of Library that delete and replace files.

#include <algorithm>

#include "base/wall_clock.h"
#include "cluster/merge/merge_rules.h"
#include "library/backup_hold.h"
#include "library/blob_replacement.h"
#include "library/library.h"
#include "library/object_deletions.h"

namespace seqsplit {
namespace {

// Only such an ID may become a field of a log line.
bool HasFileIdFormat(const std::string& id) {
  return id.size() == 29 && id.starts_with("file-") &&
         id.find_first_not_of("0123456789abcdef", 5) == std::string::npos;
}

// Adds the obsolete files that one of `files` has replaced, directly or through others.
void AppendPredecessors(const FileTable& table, std::vector<FileInfo>& files) {
  std::map<std::string, std::vector<const FileInfo*>> predecessors;  // By the successor's blob ID.
  for (const auto& [id, obsolete] : table.obsolete_files)
    predecessors[obsolete.successor_blob_id].push_back(obsolete.file.get());
  for (size_t index = 0; index < files.size(); ++index) {
    if (const auto entry = predecessors.extract(files[index].blob_id)) {
      for (const FileInfo* file : entry.mapped()) files.push_back(*file);
    }
  }
}

RegistryChange BuildFileContextErasure(const std::string& owner_id, const std::string& file_id) {
  return {.erased_context_tags = {ListContextTags({.id = file_id, .owner_id = owner_id}).back()}};
}

std::unexpected<Error> MakeMissingSuccessorError(const std::string& file_id) {
  return MakeError(ErrorCode::kConflict, "The file that replaces {} does not exist here.", file_id);
}

}  // namespace

Status Library::DeleteFile(const LibraryUser& user, const std::string& owner_id,
                           const std::string& file_id, const DeletionHook& before_deletion) {
  SEQSPLIT_ASSIGN_OR_RETURN(const int64_t restore_version, ReadRestoreVersion());
  return RunDeletion(owner_id, file_id, before_deletion, [&] {
    return DeleteBlobs(user, owner_id, file_id, restore_version > 0 && IsMatterPrincipal(owner_id));
  });
}

// The lock is that of UpdateFile. A replacement takes it after its own two, so none can deadlock.
Status Library::RunDeletion(const std::string& owner_id, const std::string& file_id,
                            const DeletionHook& before_deletion,
                            const std::function<Status()>& delete_file) {
  if (!before_deletion) return delete_file();
  return revisions_.RunExclusively(owner_id, file_id, 0, [&](int64_t) -> Status {
    SEQSPLIT_ASSIGN_OR_RETURN(const auto table, ListFiles(owner_id));
    SEQSPLIT_ASSIGN_OR_RETURN(const auto files, ListCurrentBlobs(*table, owner_id, file_id));
    if (!files.empty()) SEQSPLIT_RETURN_IF_ERROR(before_deletion(files.back()));
    return delete_file();
  });
}

Status Library::RecordDeletionOfCopies(const LibraryUser& user, const std::string& file_id) {
  SEQSPLIT_ASSIGN_OR_RETURN(const int64_t restore_version, ReadRestoreVersion());
  if (restore_version == 0) return {};
  const WriteRegistryCall write{FormatCopyDeletionPrefix(file_id) + user.person_id,
                                std::to_string(restore_version)};
  return client_.ChangeRegistry(
      user.check_access, [=](const RegistryReader&) { return RegistryChange{.writes = {write}}; });
}

Status Library::DeleteBlob(const LibraryUser& user, const FileInfo& file) {
  SEQSPLIT_RETURN_IF_ERROR(PrepareWrite(user, file.owner_id));
  return writer_.DeleteFiles(user, file.owner_id, {file},
                             BuildFileContextErasure(file.owner_id, file.id));
}

Status Library::DeleteBlobs(const LibraryUser& user, const std::string& owner_id,
                            const std::string& file_id, bool covers_earlier_clusters) {
  SEQSPLIT_RETURN_IF_ERROR(PrepareWrite(user, owner_id));
  if (!HasFileIdFormat(file_id)) return MakeUnknownFileError();
  // A write that ends after this read is in the lists that follow.
  SEQSPLIT_ASSIGN_OR_RETURN(const auto unfinished_files, ListLoggedWrites({owner_id}, file_id));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table, ListFiles(owner_id));
  SEQSPLIT_ASSIGN_OR_RETURN(auto files, ListCurrentBlobs(*table, owner_id, file_id));
  const bool is_found = !files.empty();
  RegistryChange change = BuildFileContextErasure(owner_id, file_id);
  // A merge can have added a second version of the file, which this deletion must not cover.
  const auto is_other_version = [&](const auto& entry) {
    return entry.first != file_id &&
           GetFirstVersionId(*entry.second) == GetFirstVersionId(files.back());
  };
  if (is_found && covers_earlier_clusters && std::ranges::none_of(table->files, is_other_version)) {
    change.conversation_deletions.push_back({.principal = GetFileIdentityPrincipal(owner_id),
                                             .conversation = GetFirstVersionId(files.back())});
  }
  AppendPredecessors(*table, files);
  if (is_found) {
    std::ranges::copy(unfinished_files, std::back_inserter(files));
  } else {
    files.push_back({.id = file_id});
  }
  SEQSPLIT_RETURN_IF_ERROR(writer_.DeleteFiles(user, owner_id, files, std::move(change)));
  removals_.AddOwner(owner_id);
  return is_found ? Status() : MakeUnknownFileError();
}

Status Library::ReplaceFile(const LibraryUser& user, const std::string& owner_id,
                            const std::string& file_id, const std::string& successor_id,
                            const DeletionHook& before_deletion) {
  SEQSPLIT_RETURN_IF_ERROR(PrepareWrite(user, owner_id));
  if (successor_id == file_id) return ReplaceLockedFile(user, owner_id, file_id, successor_id);
  // Without both locks, simultaneous replacements could form a cycle, which leaves no version.
  const auto run_exclusively = [&](const std::string& id, const std::function<Status()>& change) {
    return revisions_.RunExclusively(owner_id, "replacement/" + id, 0,
                                     [&](int64_t) { return change(); });
  };
  return run_exclusively(std::min(file_id, successor_id), [&] {
    return run_exclusively(std::max(file_id, successor_id), [&] {
      return RunDeletion(owner_id, file_id, before_deletion,
                         [&] { return ReplaceLockedFile(user, owner_id, file_id, successor_id); });
    });
  });
}

Status Library::ReplaceLockedFile(const LibraryUser& user, const std::string& owner_id,
                                  const std::string& file_id, const std::string& successor_id) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto unfinished_files, ListLoggedWrites({owner_id}, file_id));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table, ListFiles(owner_id));
  if (!table->files.contains(file_id))
    return DeleteBlobs(user, owner_id, file_id, /*covers_earlier_clusters=*/false);
  const auto found = table->files.find(successor_id);
  if (found == table->files.end() || successor_id == file_id)
    return MakeMissingSuccessorError(file_id);
  SEQSPLIT_ASSIGN_OR_RETURN(const auto files, ListCurrentBlobs(*table, owner_id, file_id));
  if (files.empty()) return DeleteBlobs(user, owner_id, file_id, /*covers_earlier_clusters=*/false);
  const FileInfo& replaced = files.back();
  const Result<FileInfo> successor = UpdateFile(user, owner_id, successor_id, [&](FileInfo& file) {
    // An earlier file that replaces its duplicate keeps its identity.
    if (file.first_version_id.empty() &&
        (file.sha256 != replaced.sha256 || file.created_unix_ms > replaced.created_unix_ms))
      file.first_version_id = GetFirstVersionId(replaced);
    return Status();
  });
  if (!successor && successor.error().code == ErrorCode::kNotFound)
    return MakeMissingSuccessorError(file_id);
  SEQSPLIT_RETURN_IF_ERROR(successor);
  // UpdateFile also returns a blob that has been replaced since `table` was read.
  if (!successor->successor_blob_id.empty() &&
      successor->successor_blob_id != found->second->successor_blob_id)
    return MakeMissingSuccessorError(file_id);
  for (const FileInfo& file : unfinished_files) {
    if (std::ranges::count(files, file.blob_id, &FileInfo::blob_id) == 0 &&
        !table->IsObsolete(file))
      SEQSPLIT_RETURN_IF_ERROR(DeleteBlob(user, file));
  }
  return ReplaceBlobs(user, files, successor->blob_id, &*successor);
}

Status Library::ReplaceBlobs(const LibraryUser& user, const std::vector<FileInfo>& files,
                             const std::string& successor_blob_id, const FileInfo* successor) {
  const FileInfo& latest = files.back();
  const std::string& owner_id = latest.owner_id;
  for (FileInfo file : files) {
    file.successor_blob_id = successor_blob_id;
    ++file.revision;
    bool is_replaced = true;
    Status status = writer_.WriteFile(user, file, [&]() -> Status {
      if (successor == nullptr) return WriteManifest(client_, file);
      SEQSPLIT_ASSIGN_OR_RETURN(is_replaced, WriteReplacement(client_, file, *successor));
      return {};
    });
    if (status && !is_replaced) status = MakeMissingSuccessorError(file.id);
    if (status) continue;
    SEQSPLIT_ASSIGN_OR_RETURN(const bool is_deleted,
                              IsBlobDeleted(client_, owner_id, file.blob_id));
    if (!is_deleted) return status;
  }
  removals_.AddOwner(owner_id);
  std::ignore = EraseObsoleteFiles(owner_id);  // The maintenance thread repeats it.
  RegistryChange change = BuildFileContextErasure(owner_id, latest.id);
  for (const FileInfo& file : files) {
    SEQSPLIT_ASSIGN_OR_RETURN(const bool is_deleted,
                              IsBlobDeleted(client_, owner_id, file.blob_id));
    if (is_deleted) continue;
    // Every store has the catalog, but a survivor can lack the manifest with the successor.
    change.conversation_deletions.push_back(
        {.principal = owner_id + std::string(kDeferredMarkerPrincipalSuffix),
         .conversation = file.blob_id,
         .successor_conversation = successor_blob_id});
  }
  const FileInfo logged{
      .id = latest.id, .purpose = latest.purpose, .created_unix_ms = GetListTime(latest)};
  return MarkUnconfirmed(writer_.DeleteFiles(user, owner_id, {logged}, std::move(change)));
}

Status Library::DeleteObjects(const LibraryUser& user, const std::string& owner_id,
                              const std::vector<FileInfo>& files) {
  SEQSPLIT_RETURN_IF_ERROR(PrepareWrite(user, owner_id));
  SEQSPLIT_ASSIGN_OR_RETURN(const int64_t restore_version, ReadRestoreVersion());
  int64_t unix_ms = ReadWallClockMs();
  for (const FileInfo& file : files) unix_ms = std::max(unix_ms, file.created_unix_ms);
  // A version that a backup holds can be of another incarnation, and would become current again.
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table, ListFiles(owner_id));
  std::vector<FileInfo> versions = files;
  AppendPredecessors(*table, versions);
  RegistryChange change;
  for (const FileInfo& file : versions) {
    WriteRegistryCall write = BuildObjectDeletion(file, restore_version, unix_ms);
    if (std::ranges::count(change.writes, write.key, &WriteRegistryCall::key) == 0)
      change.writes.push_back(std::move(write));
  }
  SEQSPLIT_RETURN_IF_ERROR(writer_.DeleteFiles(user, owner_id, versions, std::move(change)));
  std::ignore = EraseObsoleteFiles(owner_id);  // The maintenance thread repeats it.
  return {};
}

Status Library::EraseObsoleteFiles(const std::string& owner_id) {
  SEQSPLIT_ASSIGN_OR_RETURN(const ReachableFiles reachable, ListReachableFiles(owner_id));
  return writer_.EraseObsoleteFiles(*reachable.table);
}

}  // namespace seqsplit
