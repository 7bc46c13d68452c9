// The functions of Library that delete and replace files.

#include <algorithm>

#include "base/wall_clock.h"
#include "cluster/merge/merge_rules.h"
#include "library/backup_hold.h"
#include "library/edit_markers.h"
#include "library/library.h"
#include "library/moved_files.h"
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
                           const std::string& file_id, const DeletionHook& before_deletion,
                           bool can_be_renamed) {
  SEQSPLIT_ASSIGN_OR_RETURN(const int64_t restore_version, ReadRestoreVersion());
  return RunDeletion(user, owner_id, file_id, before_deletion, [&](const LibraryUser& holder) {
    return DeleteBlobs(holder, owner_id, file_id,
                       restore_version > 0 && IsMatterPrincipal(owner_id), can_be_renamed);
  });
}

// The lock is that of UpdateFile. A replacement takes it after its own two, so none can deadlock.
Status Library::RunDeletion(const LibraryUser& user, const std::string& owner_id,
                            const std::string& file_id, const DeletionHook& before_deletion,
                            const std::function<Status(const LibraryUser&)>& delete_file) {
  if (!before_deletion) return delete_file(user);
  const auto check_and_delete = [&](const LibraryUser& holder, int64_t /*revision*/) -> Status {
    SEQSPLIT_ASSIGN_OR_RETURN(const auto table, ListFiles(owner_id));
    SEQSPLIT_ASSIGN_OR_RETURN(const auto files, ListCurrentBlobs(*table, owner_id, file_id));
    if (!files.empty()) SEQSPLIT_RETURN_IF_ERROR(before_deletion(files.back()));
    return delete_file(holder);
  };
  return revisions_.RunExclusively(user, owner_id, file_id, 0, check_and_delete);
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
  return writer_.DeleteFiles(user, file.owner_id, {file}, /*copy_keys=*/{},
                             BuildFileContextErasure(file.owner_id, file.id));
}

Result<std::map<std::string, FileInfo>> Library::FindCopies(const LibraryUser& user,
                                                            const std::vector<FileInfo>& files) {
  SEQSPLIT_ASSIGN_OR_RETURN(std::vector<Matter> owners, ListAllMatters());
  owners.push_back({.id = user.person_id});
  SEQSPLIT_RETURN_IF_ERROR(tables_.ApplyChangeLogs());
  std::vector<std::shared_ptr<const FileTable>> tables;
  for (const Matter& owner : owners) {
    SEQSPLIT_ASSIGN_OR_RETURN(const ReachableFiles reachable, tables_.LoadTable(owner.id));
    tables.push_back(reachable.table);
  }
  return FindNewestCopies(files, tables);
}

Status Library::DeleteMovedFiles(const LibraryUser& user, const std::string& matter_id) {
  constexpr size_t kMaxFileCountPerChange = 200;
  SEQSPLIT_ASSIGN_OR_RETURN(const ReachableFiles reachable, ListReachableFiles(matter_id));
  std::vector<FileInfo> files;
  for (const auto& [id, file] : reachable.table->files) files.push_back(*file);
  if (files.empty()) return {};
  SEQSPLIT_ASSIGN_OR_RETURN(const auto copies, FindCopies(user, files));
  // An archive that has a file also has its earlier copies.
  std::erase_if(files, [&](const FileInfo& file) {
    const auto copy = copies.find(file.sha256);
    return copy == copies.end() || copy->second.created_unix_ms < file.created_unix_ms;
  });
  for (bool has_deleted = false; !files.empty(); has_deleted = true) {
    std::vector<FileInfo> batch;
    std::map<std::string, std::string> copy_keys;
    for (; !files.empty() && batch.size() < kMaxFileCountPerChange; files.pop_back()) {
      copy_keys[files.back().blob_id] = FormatCopyKey(copies.at(files.back().sha256));
      batch.push_back(std::move(files.back()));
    }
    const Status status = writer_.DeleteFiles(user, matter_id, batch, copy_keys, {});
    SEQSPLIT_RETURN_IF_ERROR(has_deleted ? MarkUnconfirmed(status) : status);
  }
  return {};
}

Status Library::DeleteBlobs(const LibraryUser& user, const std::string& owner_id,
                            const std::string& file_id, bool covers_earlier_clusters,
                            bool can_be_renamed) {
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
  std::string copy_key = can_be_renamed ? kUnknownCopyKey : kNoCopyKey;
  if (is_found && !can_be_renamed) {
    SEQSPLIT_ASSIGN_OR_RETURN(const auto copies, FindCopies(user, files));
    if (!copies.empty()) copy_key = FormatCopyKey(copies.begin()->second);
  }
  AppendPredecessors(*table, files);
  std::map<std::string, std::string> copy_keys;
  for (const FileInfo& file : files) copy_keys[file.blob_id] = copy_key;
  if (is_found) {
    std::ranges::copy(unfinished_files, std::back_inserter(files));
  } else {
    files.push_back({.id = file_id});
  }
  SEQSPLIT_RETURN_IF_ERROR(
      writer_.DeleteFiles(user, owner_id, files, copy_keys, std::move(change)));
  removals_.AddOwner(owner_id);
  return is_found ? Status() : MakeUnknownFileError();
}

Status Library::ReplaceFile(const LibraryUser& user, const std::string& owner_id,
                            const std::string& file_id, const std::string& successor_id,
                            const DeletionHook& before_deletion) {
  SEQSPLIT_RETURN_IF_ERROR(PrepareWrite(user, owner_id));
  if (successor_id == file_id) return ReplaceLockedFile(user, owner_id, file_id, successor_id);
  // ReplaceBlobs prevents a cycle by itself. The locks keep the loser of two opposite replacements
  // from updating its successor, and exclude those of release 0.3.1, which commit by a manifest.
  const auto run_exclusively = [&](const LibraryUser& caller, const std::string& id,
                                   const std::function<Status(const LibraryUser&)>& change) {
    return revisions_.RunExclusively(
        caller, owner_id, "replacement/" + id, 0,
        [&](const LibraryUser& holder, int64_t /*revision*/) { return change(holder); });
  };
  const auto replace_file = [&](const LibraryUser& holder) {
    return ReplaceLockedFile(holder, owner_id, file_id, successor_id);
  };
  return run_exclusively(user, std::min(file_id, successor_id), [&](const LibraryUser& first) {
    return run_exclusively(first, std::max(file_id, successor_id), [&](const LibraryUser& second) {
      return RunDeletion(second, owner_id, file_id, before_deletion, replace_file);
    });
  });
}

Status Library::ReplaceLockedFile(const LibraryUser& user, const std::string& owner_id,
                                  const std::string& file_id, const std::string& successor_id) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto unfinished_files, ListLoggedWrites({owner_id}, file_id));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table, ListFiles(owner_id));
  if (!table->files.contains(file_id))
    return DeleteBlobs(user, owner_id, file_id, /*covers_earlier_clusters=*/false);
  if (!table->files.contains(successor_id) || successor_id == file_id)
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
  for (const FileInfo& file : unfinished_files) {
    if (std::ranges::count(files, file.blob_id, &FileInfo::blob_id) == 0 &&
        !table->IsObsolete(file))
      SEQSPLIT_RETURN_IF_ERROR(DeleteBlob(user, file));
  }
  return ReplaceBlobs(user, files, successor->blob_id, /*requires_current_successor=*/true);
}

Status Library::ReplaceBlobs(const LibraryUser& user, const std::vector<FileInfo>& files,
                             const std::string& successor_blob_id,
                             bool requires_current_successor) {
  const FileInfo& latest = files.back();
  const std::string& owner_id = latest.owner_id;
  RegistryChange change = BuildFileContextErasure(owner_id, latest.id);
  if (requires_current_successor) {
    change.absent_marker_keys = {
        FormatBlobMarkerKey({.owner_id = owner_id, .blob_id = successor_blob_id}),
        FormatDeferredMarkerKey(owner_id, successor_blob_id)};
  }
  const Status commit = writer_.ReplaceFiles(user, files, successor_blob_id, change);
  if (!commit && commit.error().code == ErrorCode::kConflict)
    return MakeMissingSuccessorError(latest.id);
  SEQSPLIT_RETURN_IF_ERROR(commit);
  removals_.AddOwner(owner_id);
  // The marker of a deferred erasure has only a hash of the successor, whose deletion has to find
  // this blob. Release 0.3.1 also hides the blob only if a manifest names the successor.
  const auto name_successor = [&](FileInfo file) -> Status {
    const auto is_deleted = [&] { return IsBlobDeleted(client_, owner_id, file.blob_id) == true; };
    if (is_deleted()) return {};
    file.successor_blob_id = successor_blob_id;
    ++file.revision;
    const Status status =
        writer_.WriteFile(user, file, [&] { return WriteManifest(client_, file); });
    if (!status && !is_deleted()) return MarkUnconfirmed(status);
    std::ignore = EraseObsoleteFiles(owner_id);  // The maintenance thread repeats it.
    return {};
  };
  for (const FileInfo& file : files) SEQSPLIT_RETURN_IF_ERROR(name_successor(file));
  return {};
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
  SEQSPLIT_RETURN_IF_ERROR(
      writer_.DeleteFiles(user, owner_id, versions, /*copy_keys=*/{}, std::move(change)));
  std::ignore = EraseObsoleteFiles(owner_id);  // The maintenance thread repeats it.
  return {};
}

Status Library::EraseObsoleteFiles(const std::string& owner_id) {
  SEQSPLIT_ASSIGN_OR_RETURN(const ReachableFiles reachable, ListReachableFiles(owner_id));
  return writer_.EraseObsoleteFiles(*reachable.table);
}

}  // namespace seqsplit
