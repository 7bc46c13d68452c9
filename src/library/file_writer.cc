#include "library/file_writer.h"

#include <algorithm>
#include <cstring>

#include "base/bytes.h"
#include "base/crypto.h"
#include "cluster/replication/deletion_markers.h"
#include "library/backup_hold.h"
#include "library/matter_registry.h"

namespace seqsplit {
namespace {

// Starts the change ID of a write that adds a manifest to a stored blob, which its failure leaves.
constexpr const char* kUpdateIdPrefix = "update-";

std::string GenerateChangeId() { return EncodeHex(GenerateRandomBytes(6)); }

bool HasLoggedWrite(const RegistryEntries& write_logs, const std::string& blob_id) {
  const auto is_first_write = [&](const FileLogLine& line) {
    return line.blob_id == blob_id && !line.change_id.starts_with(kUpdateIdPrefix);
  };
  return std::ranges::any_of(write_logs, [&](const auto& entry) {
    return entry.second.contains(blob_id) &&
           std::ranges::any_of(ParseFileLog(entry.second), is_first_write);
  });
}

Status CheckWriteAccess(const RegistryReader& read_registry, const LibraryUser& user,
                        const std::string& owner_id) {
  if (owner_id != user.person_id)
    SEQSPLIT_RETURN_IF_ERROR(FindMatter(read_registry, user, owner_id, MatterRole::kEdit));
  return {};
}

bool CanEraseReplacedBlob(bool has_hold, const RegistryEntries& write_logs,
                          const std::string& successor_blob_id) {
  return !has_hold && !HasLoggedWrite(write_logs, successor_blob_id);
}

// Adds `lines` and the markers of their deletions to `change`. `log_name` starts with this node's
// ID. Its core applies an unordered change as soon as it is built, so no line is lost.
RegistryChange BuildAnnouncement(const RegistryReader& read_registry, const std::string& log_name,
                                 const std::vector<FileLogLine>& lines,
                                 RegistryChange change = {}) {
  change.writes.push_back(
      BuildLogAppend(read_registry, kChangeLogKeyPrefix + log_name, lines, kMaxLoggedChangeCount));
  for (const FileLogLine& line : lines) {
    if (!line.is_deletion) continue;
    change.conversation_deletions.push_back({.principal = GetBlobPrincipal(line.owner_id),
                                             .conversation = line.blob_id,
                                             .successor_conversation = line.successor_blob_id,
                                             .copy_key = line.copy_key});
  }
  return change;
}

std::vector<FileLogLine> BuildDeletionLines(const std::string& owner_id,
                                            const std::vector<FileInfo>& files) {
  std::vector<FileLogLine> lines;
  for (const FileInfo& file : files) {
    // An earlier attempt can have left its marker without its log line. This change confirms both.
    FileLogLine line{GenerateChangeId(), owner_id, file.id};
    if (!file.blob_id.empty()) {
      if (std::ranges::count(lines, file.blob_id, &FileLogLine::blob_id) > 0) continue;
      line.blob_id = file.blob_id;
      line.is_deletion = true;
    }
    if (GetListTime(file) != 0 && !IsInternalPurpose(file.purpose))
      AppendListTime(GetListTime(file), line);
    lines.push_back(std::move(line));
  }
  return lines;
}

}  // namespace

Status MarkUnconfirmed(Status status) {
  if (status || status.error().code != ErrorCode::kUnavailable) return status;
  std::string& message = status.error().message;
  if (message.ends_with(kUnchangedSuffix)) message.resize(message.size() - kUnchangedSuffix.size());
  if (!message.ends_with(kUnconfirmedSuffix)) message += kUnconfirmedSuffix;
  return status;
}

Status FileWriter::WriteFile(const LibraryUser& user, const FileInfo& file,
                             const std::function<Status()>& write_records) {
  const FileLogLine line{(file.manifest_id.empty() ? "" : kUpdateIdPrefix) + GenerateChangeId(),
                         file.owner_id, file.id, file.blob_id};
  const std::string key = kWriteLogKeyPrefix + node_id_;
  {
    const std::scoped_lock lock(mutex_);
    running_change_ids_.insert(line.change_id);
  }
  const std::shared_ptr<void> running_guard(nullptr, [&](void*) {
    const std::scoped_lock lock(mutex_);
    running_change_ids_.erase(line.change_id);
  });
  SEQSPLIT_RETURN_IF_ERROR(client_.ChangeRegistry(
      user.check_access, [=](const RegistryReader& read_registry) -> Result<RegistryChange> {
        SEQSPLIT_RETURN_IF_ERROR(CheckWriteAccess(read_registry, user, line.owner_id));
        return RegistryChange{.writes = {BuildLogAppend(read_registry, key, {line}, SIZE_MAX)}};
      }));
  Status status = write_records();
  if (status) status = FinishWrite(key, line);
  return MarkUnconfirmed(std::move(status));
}

Status FileWriter::FinishWrite(const std::string& write_log_key, const FileLogLine& line) {
  return client_.ChangeRegistry(
      nullptr, [=, node_id = node_id_](const RegistryReader& read_registry) {
        RegistryChange change = BuildAnnouncement(read_registry, node_id, {line});
        change.writes.push_back(BuildLogRemoval(read_registry, write_log_key, line.change_id));
        return change;
      });
}

Status FileWriter::CommitRemoval(const LibraryUser& user, const std::string& owner_id,
                                 ChangeBuilder build_change) {
  SEQSPLIT_RETURN_IF_ERROR(client_.RunOrderedChange(
      user.check_access,
      [=, build_change = std::move(build_change)](
          const RegistryReader& read_registry) -> Result<RegistryChange> {
        SEQSPLIT_RETURN_IF_ERROR(CheckWriteAccess(read_registry, user, owner_id));
        return build_change(read_registry);
      }));
  // The wait for a slow node is a separate change, so that it delays no other proposal.
  return MarkUnconfirmed(
      client_.ChangeRegistry(nullptr, [](const RegistryReader&) { return RegistryChange(); }));
}

Status FileWriter::DeleteFiles(const LibraryUser& user, const std::string& owner_id,
                               const std::vector<FileInfo>& files,
                               const std::map<std::string, std::string>& copy_keys,
                               RegistryChange change) {
  std::vector<FileLogLine> lines = BuildDeletionLines(owner_id, files);
  for (FileLogLine& line : lines) {
    const auto found = copy_keys.find(line.blob_id);
    line.copy_key = found != copy_keys.end() ? found->second : kNoCopyKey;
  }
  return CommitRemoval(
      user, owner_id,
      [lines = std::move(lines), change = std::move(change),
       log_name = node_id_ + kOrderedLogKeySuffix](const RegistryReader& read_registry) {
        return BuildAnnouncement(read_registry, log_name, lines, change);
      });
}

Status FileWriter::ReplaceFiles(const LibraryUser& user, const std::vector<FileInfo>& files,
                                const std::string& successor_blob_id,
                                const RegistryChange& change) {
  const std::string& owner_id = files.back().owner_id;
  SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead read,
                            client_.RunCall<RegistryRead>(ReadRegistryCall{kWriteLogKeyPrefix}));
  const auto build_change = [=, deletion_lines = BuildDeletionLines(owner_id, files),
                             log_name = node_id_ + kOrderedLogKeySuffix,
                             time_ms = read.cluster_time_ms](const RegistryReader& read_registry) {
    const bool can_erase =
        CanEraseReplacedBlob(HasBackupHold(read_registry, time_ms),
                             read_registry(kWriteLogKeyPrefix), successor_blob_id);
    RegistryChange result = change;
    std::vector<FileLogLine> lines = deletion_lines;
    for (FileLogLine& line : lines) {
      line.successor_blob_id = successor_blob_id;
      line.is_deletion = can_erase;
      if (can_erase) continue;
      result.conversation_deletions.push_back(
          {.principal = owner_id + std::string(kDeferredMarkerPrincipalSuffix),
           .conversation = line.blob_id,
           .successor_conversation = successor_blob_id});
    }
    return BuildAnnouncement(read_registry, log_name, lines, std::move(result));
  };
  return CommitRemoval(user, owner_id, build_change);
}

Status FileWriter::EraseObsoleteFiles(const FileTable& table) {
  std::vector<FileLogLine> obsolete_lines;
  obsolete_lines.reserve(table.obsolete_files.size());
  for (const auto& [id, obsolete] : table.obsolete_files) {
    obsolete_lines.push_back({GenerateChangeId(), obsolete.file->owner_id, id,
                              obsolete.file->blob_id, true, obsolete.successor_blob_id});
  }
  if (obsolete_lines.empty()) return {};
  SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead read,
                            client_.RunCall<RegistryRead>(ReadRegistryCall{kWriteLogKeyPrefix}));
  const auto build_change = [=, time_ms = read.cluster_time_ms, node_id = node_id_](
                                const RegistryReader& read_registry) -> Result<RegistryChange> {
    const bool has_hold = HasBackupHold(read_registry, time_ms);
    const RegistryEntries write_logs = read_registry(kWriteLogKeyPrefix);
    std::vector<FileLogLine> lines = obsolete_lines;
    std::erase_if(lines, [&](const FileLogLine& line) {
      return !line.successor_blob_id.empty() &&
             !CanEraseReplacedBlob(has_hold, write_logs, line.successor_blob_id);
    });
    return lines.empty() ? RegistryChange() : BuildAnnouncement(read_registry, node_id, lines);
  };
  SEQSPLIT_ASSIGN_OR_RETURN(const RegistryChange change, client_.QueryRegistry(build_change));
  return change.writes.empty() ? Status() : client_.ChangeRegistry(nullptr, build_change);
}

Status FileWriter::MarkFileDamaged(const FileInfo& file) {
  const FileLogLine line{GenerateChangeId(), file.owner_id, file.id, file.blob_id};
  return client_.ChangeRegistry(
      nullptr, [line, node_id = node_id_](const RegistryReader& read_registry) {
        RegistryChange change = BuildAnnouncement(read_registry, node_id, {line});
        change.writes.push_back({FormatDamagedFileKey(line.owner_id, line.file_id), line.blob_id});
        return change;
      });
}

Status FileWriter::AnnounceMerge() {
  const FileLogLine line{GenerateChangeId()};
  return client_.ChangeRegistry(
      nullptr, [line, node_id = node_id_](const RegistryReader& read_registry) {
        RegistryChange change = BuildAnnouncement(read_registry, node_id, {line});
        for (const auto& [key, blob_id] : read_registry(kDamagedFileKeyPrefix)) {
          if (!blob_id.empty()) change.writes.push_back({key, ""});
        }
        return change;
      });
}

Result<bool> FileWriter::IsWriteLogged(const std::string& blob_id) {
  SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead logs,
                            client_.RunCall<RegistryRead>(ReadRegistryCall{kWriteLogKeyPrefix}));
  return HasLoggedWrite(logs.entries, blob_id);
}

Result<std::vector<FileInfo>> FileWriter::ListLoggedWrites(const std::set<std::string>& owner_ids,
                                                           const std::string& file_id) {
  std::vector<FileInfo> files;
  SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead logs,
                            client_.RunCall<RegistryRead>(ReadRegistryCall{kWriteLogKeyPrefix}));
  for (const auto& [key, value] : logs.entries) {
    for (const FileLogLine& line : ParseFileLog(value)) {
      if (line.file_id != file_id || !owner_ids.contains(line.owner_id) ||
          line.change_id.starts_with(kUpdateIdPrefix))
        continue;
      SEQSPLIT_ASSIGN_OR_RETURN(const bool is_deleted,
                                IsBlobDeleted(client_, line.owner_id, line.blob_id));
      if (!is_deleted)
        files.push_back({.id = file_id, .owner_id = line.owner_id, .blob_id = line.blob_id});
    }
  }
  return files;
}

bool FileWriter::IsRunning(const std::string& change_id) {
  const std::scoped_lock lock(mutex_);
  return running_change_ids_.contains(change_id);
}

Result<std::vector<FileLogLine>> FileWriter::FinishInterruptedWrites() {
  std::vector<FileLogLine> other_lines;
  SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead logs,
                            client_.RunCall<RegistryRead>(ReadRegistryCall{kWriteLogKeyPrefix}));
  for (const auto& [key, value] : logs.entries) {
    if (value.empty()) continue;
    if (const std::string node_id = key.substr(std::strlen(kWriteLogKeyPrefix));
        node_id != node_id_) {
      const std::string removal_key = std::string(kRemovalKeyPrefix) + node_id;
      SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead removal,
                                client_.RunCall<RegistryRead>(ReadRegistryCall{removal_key}));
      if (removal.entries.empty() || removal.entries.front().first != removal_key) {
        std::ranges::move(ParseFileLog(value), std::back_inserter(other_lines));
        continue;
      }
    }
    // A line that fails must not delay the others.
    for (const FileLogLine& line : ParseFileLog(value)) {
      if (!IsRunning(line.change_id)) std::ignore = FinishInterruptedWrite(key, line);
    }
  }
  return other_lines;
}

Status FileWriter::FinishInterruptedWrite(const std::string& write_log_key, FileLogLine line) {
  SEQSPLIT_ASSIGN_OR_RETURN(const bool is_deleted,
                            IsBlobDeleted(client_, line.owner_id, line.blob_id));
  if (is_deleted) return FinishWrite(write_log_key, line);
  SEQSPLIT_ASSIGN_OR_RETURN(const ManifestList list,
                            ListManifests(client_, line.owner_id, line.file_id));
  line.is_deletion = std::ranges::count(list.manifests, line.blob_id, &FileInfo::blob_id) == 0;
  if (line.is_deletion && !list.is_complete) return MakeUnreachableFileError();
  // No person has deleted the blob. As its own successor, it loses no whole copy in a merge.
  line.successor_blob_id = line.blob_id;
  // A manifest can be on one machine only. A read copies it to others.
  for (const FileInfo& manifest : list.manifests) {
    SEQSPLIT_RETURN_IF_ERROR(client_.RunCall<RecordRead>(
        ReadRecordCall{manifest.manifest_id, GetBlobPrincipal(line.owner_id)}));
  }
  return FinishWrite(write_log_key, line);
}

}  // namespace seqsplit
