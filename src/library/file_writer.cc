#include "library/file_writer.h"

#include <algorithm>
#include <cstring>

#include "base/bytes.h"
#include "base/crypto.h"
#include "library/blob_records.h"
#include "library/matter_registry.h"

namespace seqsplit {
namespace {

std::string GenerateChangeId() { return EncodeHex(GenerateRandomBytes(6)); }

// Only such an ID may become a field of a log line.
bool HasFileIdFormat(const std::string& id) {
  return id.size() == 29 && id.starts_with("file-") &&
         id.find_first_not_of("0123456789abcdef", 5) == std::string::npos;
}

Status CheckWriteAccess(const RegistryReader& read_registry, const LibraryUser& user,
                        const std::string& owner_id) {
  if (owner_id != user.person_id)
    SEQSPLIT_RETURN_IF_ERROR(FindMatter(read_registry, user, owner_id, MatterRole::kEdit));
  return {};
}

// Only `node_id` writes its log, and its core applies an unordered change as soon as it is built.
// So no line is lost.
RegistryChange BuildAnnouncement(const RegistryReader& read_registry, const std::string& node_id,
                                 const std::vector<FileLogLine>& lines) {
  RegistryChange change{.writes = {BuildLogAppend(read_registry, kChangeLogKeyPrefix + node_id,
                                                  lines, kMaxLoggedChangeCount)}};
  for (const FileLogLine& line : lines) {
    if (line.is_deletion)
      change.conversation_deletions.push_back(BuildBlobDeletion(line.owner_id, line.blob_id));
  }
  return change;
}

}  // namespace

std::unexpected<Error> MakeUnknownFileError() {
  return MakeError(ErrorCode::kNotFound, "No file with this ID exists here.");
}

std::unexpected<Error> MakeUnreachableFileError() {
  return MakeError(ErrorCode::kUnavailable,
                   "The file can be on storage nodes that are unreachable; see `seqsplit doctor`.");
}

Status FileWriter::WriteFile(const LibraryUser& user, const FileInfo& file,
                             const std::function<Status()>& write_records) {
  const FileLogLine line{GenerateChangeId(), file.owner_id, file.id, file.blob_id};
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
  SEQSPLIT_RETURN_IF_ERROR(write_records());
  return FinishWrite(key, line);
}

Status FileWriter::FinishWrite(const std::string& write_log_key, const FileLogLine& line) {
  return client_.ChangeRegistry(
      nullptr, [=, node_id = node_id_](const RegistryReader& read_registry) {
        RegistryChange change = BuildAnnouncement(read_registry, node_id, {line});
        change.writes.push_back(BuildLogRemoval(read_registry, write_log_key, line.change_id));
        return change;
      });
}

Status FileWriter::DeleteFile(const LibraryUser& user, const std::string& owner_id,
                              const std::string& file_id) {
  if (!HasFileIdFormat(file_id)) return MakeUnknownFileError();
  SEQSPLIT_ASSIGN_OR_RETURN(const ManifestList list, ListManifests(client_, owner_id, file_id));
  if (list.manifests.empty() && !list.is_complete) return MakeUnreachableFileError();
  // Concurrent or repeated uploads can have given the file several blobs.
  std::vector<FileLogLine> lines;
  for (const FileInfo& manifest : list.manifests) {
    if (std::ranges::count(lines, manifest.blob_id, &FileLogLine::blob_id) == 0)
      lines.push_back({GenerateChangeId(), owner_id, file_id, manifest.blob_id, true});
  }
  // An earlier attempt can have left its marker without its log line. This change confirms both.
  if (lines.empty()) lines.push_back({GenerateChangeId(), owner_id, file_id});
  const std::string tag = ListContextTags({.id = file_id, .owner_id = owner_id}).back();
  const Status status = client_.ChangeRegistry(
      user.check_access,
      [=, node_id = node_id_](const RegistryReader& read_registry) -> Result<RegistryChange> {
        SEQSPLIT_RETURN_IF_ERROR(CheckWriteAccess(read_registry, user, owner_id));
        RegistryChange change = BuildAnnouncement(read_registry, node_id, lines);
        change.erased_context_tags = {tag};
        return change;
      });
  return status && list.manifests.empty() ? MakeUnknownFileError() : status;
}

Status FileWriter::AnnounceUnknownChanges() {
  const FileLogLine line{GenerateChangeId()};
  return client_.ChangeRegistry(nullptr,
                                [line, node_id = node_id_](const RegistryReader& read_registry) {
                                  return BuildAnnouncement(read_registry, node_id, {line});
                                });
}

Result<bool> FileWriter::IsWriteLogged(const std::string& blob_id) {
  SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead logs,
                            client_.RunCall<RegistryRead>(ReadRegistryCall{kWriteLogKeyPrefix}));
  return std::ranges::any_of(logs.entries,
                             [&](const auto& entry) { return entry.second.contains(blob_id); });
}

bool FileWriter::IsRunning(const std::string& change_id) {
  const std::scoped_lock lock(mutex_);
  return running_change_ids_.contains(change_id);
}

Status FileWriter::FinishInterruptedWrites() {
  SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead logs,
                            client_.RunCall<RegistryRead>(ReadRegistryCall{kWriteLogKeyPrefix}));
  for (const auto& [key, value] : logs.entries) {
    if (value.empty()) continue;
    if (const std::string node_id = key.substr(std::strlen(kWriteLogKeyPrefix));
        node_id != node_id_) {
      const std::string removal_key = std::string(kRemovalKeyPrefix) + node_id;
      SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead removal,
                                client_.RunCall<RegistryRead>(ReadRegistryCall{removal_key}));
      if (removal.entries.empty() || removal.entries.front().first != removal_key) continue;
    }
    for (FileLogLine& line : ParseFileLog(value)) {
      if (IsRunning(line.change_id)) continue;
      SEQSPLIT_ASSIGN_OR_RETURN(const ManifestList list,
                                ListManifests(client_, line.owner_id, line.file_id));
      line.is_deletion = std::ranges::count(list.manifests, line.blob_id, &FileInfo::blob_id) == 0;
      if (line.is_deletion && !list.is_complete) continue;
      // A manifest can be on one machine only. A read copies it to a second.
      for (const FileInfo& manifest : list.manifests) {
        SEQSPLIT_RETURN_IF_ERROR(client_.RunCall<RecordRead>(
            ReadRecordCall{manifest.manifest_id, GetBlobPrincipal(line.owner_id)}));
      }
      SEQSPLIT_RETURN_IF_ERROR(FinishWrite(key, line));
    }
  }
  return {};
}

}  // namespace seqsplit
