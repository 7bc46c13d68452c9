#include "library/library.h"

#include <algorithm>
#include <condition_variable>
#include <cstring>

#include "base/bytes.h"
#include "base/crypto.h"
#include "base/wall_clock.h"
#include "cluster/merge/merge_rules.h"
#include "library/backup_hold.h"
#include "library/file_text.h"

namespace seqsplit {
namespace {

constexpr std::chrono::milliseconds kChangePollInterval(250);
constexpr int kChangePollsPerMaintenance = 4;
constexpr int kChangePollsPerErasure = 20;
constexpr int kLockReleasePassCount = 10;

Result<std::vector<Matter>> ConvertEntries(const std::vector<MatterEntry>& entries) {
  return std::vector<Matter>(entries.begin(), entries.end());
}

bool IsOpenedByKey(const FileInfo& file, const LibraryUser& user) {
  return IsMatterPrincipal(file.owner_id) || user.first_readable_rotation == 0 ||
         user.first_readable_rotation == file.first_readable_rotation;
}

// Batches have a limit of their own, or a batch for each file would halve that of files.
bool IsFull(const FileTable& table, const std::string& purpose) {
  const size_t total_count = table.files.size() + table.internal_files.size();
  if (total_count < kMaxOwnerFileCount) return false;
  const size_t batch_count = std::ranges::count_if(table.internal_files, [](const auto& entry) {
    return entry.second->purpose == kBatchPurpose;
  });
  return (purpose == kBatchPurpose ? batch_count : total_count - batch_count) >= kMaxOwnerFileCount;
}

}  // namespace

std::string GenerateLibraryId(std::string_view prefix) {
  return fmt::format("{}{:011x}{:013x}", prefix, ReadWallClockMs(), GenerateRandomNumber() >> 12);
}

int64_t GetLibraryIdTime(const std::string& id) {
  return std::stoll(id.substr(id.size() - 24, 11), nullptr, 16);
}

Library::Library(ClusterService& service, std::string node_id)
    : client_(service),
      writer_(client_, node_id),
      revisions_(client_, std::move(node_id)),
      maintenance_thread_(std::bind_front(&Library::RunMaintenance, this)) {}

void Library::StopCalls() {
  client_.StopCalls();
  maintenance_thread_ = {};
}

Result<Matter> Library::CheckAccess(const LibraryUser& user, const std::string& matter_id,
                                    MatterRole required_role) {
  return client_.QueryRegistry([&](const RegistryReader& read_registry) {
    return FindMatter(read_registry, user, matter_id, required_role);
  });
}

Result<std::vector<Matter>> Library::ListMatters(const LibraryUser& user) {
  return client_.QueryRegistry([&](const RegistryReader& read_registry) {
    return ConvertEntries(ListMatterEntries(read_registry, user));
  });
}

Result<std::vector<Matter>> Library::ListAllMatters() {
  return client_.QueryRegistry([](const RegistryReader& read_registry) {
    return ConvertEntries(ListMatterEntries(read_registry));
  });
}

Result<ReachableFiles> Library::ListReachableFiles(const std::string& owner_id) {
  SEQSPLIT_RETURN_IF_ERROR(tables_.ApplyChangeLogs());
  return tables_.LoadTable(owner_id);
}

Result<std::shared_ptr<const FileTable>> Library::ListFiles(const std::string& owner_id) {
  SEQSPLIT_RETURN_IF_ERROR(tables_.ApplyChangeLogs());
  return tables_.LoadCompleteTable(owner_id);
}

Result<FileTable> Library::ListOwnFiles(const LibraryUser& user) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto shared_table, ListFiles(user.person_id));
  FileTable table = *shared_table;
  for (FilesById* files : {&table.files, &table.internal_files})
    std::erase_if(*files, [&](const auto& entry) { return !IsOpenedByKey(*entry.second, user); });
  return table;
}

Result<FileInfo> Library::FindFile(const LibraryUser& user, const std::string& file_id) {
  SEQSPLIT_ASSIGN_OR_RETURN(std::vector<Matter> owners, ListMatters(user));
  std::ranges::stable_partition(
      owners, [&](const Matter& matter) { return matter.id == user.preferred_matter_id; });
  owners.push_back({.id = user.person_id});
  SEQSPLIT_RETURN_IF_ERROR(tables_.ApplyChangeLogs());
  std::unexpected<Error> error = MakeUnknownFileError();
  for (const Matter& owner : owners) {
    SEQSPLIT_ASSIGN_OR_RETURN(const ReachableFiles reachable, tables_.LoadTable(owner.id));
    const auto found = reachable.table->files.find(file_id);
    if (found != reachable.table->files.end() && IsOpenedByKey(*found->second, user))
      return *found->second;
    if (!reachable.is_complete) error = MakeUnreachableFileError();
  }
  return error;
}

Result<std::string> Library::ReadParts(const FileInfo& file,
                                       const std::vector<std::string>& part_ids) {
  Result<std::string> content = ReadBlobParts(client_, file, part_ids);
  if (content) return content;
  // With two nodes off, the read of an erased part fails with kUnavailable.
  if (IsBlobDeleted(client_, file.owner_id, file.blob_id).value_or(false))
    return MakeUnknownFileError();
  if (content.error().code != ErrorCode::kNotFound &&
      content.error().code != ErrorCode::kDataCorrupt)
    return content;
  const auto check_existence = [&]() -> Status {
    SEQSPLIT_ASSIGN_OR_RETURN(const auto manifests,
                              ListAllManifests(client_, file.owner_id, file.id));
    if (std::ranges::count(manifests, file.blob_id, &FileInfo::blob_id) > 0) return {};
    return MakeUnknownFileError();
  };
  SEQSPLIT_RETURN_IF_ERROR(check_existence());
  if (file.error_code != kDamagedFileErrorCode) {
    // A store can have had a marker before this node, whose catalog this change brings up to date.
    SEQSPLIT_RETURN_IF_ERROR(writer_.MarkFileDamaged(file));
    SEQSPLIT_RETURN_IF_ERROR(check_existence());
  }
  return MakeError(ErrorCode::kDataCorrupt, "{}", FormatDamagedFileMessage(file.id));
}

Result<std::vector<FileInfo>> Library::ListDamagedFiles() {
  SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead marks,
                            client_.RunCall<RegistryRead>(ReadRegistryCall{kDamagedFileKeyPrefix}));
  std::set<std::string> owner_ids;
  for (const auto& [key, blob_id] : marks.entries) {
    const size_t offset = std::strlen(kDamagedFileKeyPrefix);
    if (!blob_id.empty()) owner_ids.insert(key.substr(offset, key.rfind('/') - offset));
  }
  std::vector<FileInfo> damaged_files;
  for (const std::string& owner_id : owner_ids) {
    SEQSPLIT_ASSIGN_OR_RETURN(const ReachableFiles reachable, ListReachableFiles(owner_id));
    for (const FilesById* files : {&reachable.table->files, &reachable.table->internal_files}) {
      for (const auto& [id, file] : *files) {
        if (file->error_code == kDamagedFileErrorCode) damaged_files.push_back(*file);
      }
    }
  }
  return damaged_files;
}

Result<FileText> Library::ReadText(const FileInfo& file) {
  if (file.text_part_ids.empty()) return FileText();
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string encoded, ReadParts(file, file.text_part_ids));
  return DecodeFileText(encoded);
}

Result<std::string> Library::ReadBytes(const FileInfo& file) {
  return ReadParts(file, file.byte_part_ids);
}

Status Library::PrepareWrite(const LibraryUser& user, const std::string& owner_id) {
  if (owner_id == user.person_id) return {};
  SEQSPLIT_RETURN_IF_ERROR(CheckAccess(user, owner_id, MatterRole::kEdit));
  return RecordActivity(owner_id);
}

Result<FileInfo> Library::StoreFile(const LibraryUser& user, FileInfo file, std::string_view bytes,
                                    const FileText& text, const std::function<Status()>& check_id) {
  if (IsInternalPurpose(file.purpose)) {
    return MakeError(ErrorCode::kInvalidArgument, "The purpose '{}' is reserved for the server.",
                     file.purpose);
  }
  file.replaced_blob_ids.clear();
  return WriteBlob(user, std::move(file), bytes, text, /*source=*/nullptr, check_id);
}

Result<FileInfo> Library::StoreCopy(const LibraryUser& user, const FileInfo& source, FileInfo copy,
                                    std::string_view bytes, const FileText& text) {
  copy.replaced_blob_ids.clear();
  copy.first_version_id.clear();
  // Of two simultaneous copies, one with attributes prevails, as it would in either order.
  copy.revision = copy.attributes_json == "{}" ? 0 : 1;
  return WriteBlob(user, std::move(copy), bytes, text, &source);
}

Status Library::StoreSubstitute(const FileInfo& source, FileInfo substitute) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string bytes, ReadBytes(source));
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string text, ReadParts(source, source.text_part_ids));
  // An interrupted write that is logged would erase the blob, whose ID the next attempt needs.
  SEQSPLIT_ASSIGN_OR_RETURN(substitute.byte_part_ids, WriteBlobParts(client_, substitute, bytes));
  SEQSPLIT_ASSIGN_OR_RETURN(substitute.text_part_ids, WriteBlobParts(client_, substitute, text));
  SEQSPLIT_RETURN_IF_ERROR(WriteManifest(client_, substitute));
  return writer_.WriteFile({.person_id = substitute.owner_id}, substitute, [] { return Status(); });
}

Result<FileInfo> Library::StoreInternalFile(const LibraryUser& user, FileInfo file,
                                            std::string_view bytes) {
  SEQSPLIT_ASSIGN_OR_RETURN(file, WriteBlob(user, std::move(file), bytes, {}));
  std::ignore = EraseObsoleteFiles(file.owner_id);  // The maintenance thread repeats it.
  return file;
}

Result<FileInfo> Library::WriteBlob(const LibraryUser& user, FileInfo file, std::string_view bytes,
                                    const FileText& text, const FileInfo* source,
                                    const std::function<Status()>& check_id) {
  SEQSPLIT_RETURN_IF_ERROR(PrepareWrite(user, file.owner_id));
  std::shared_ptr<const FileTable> table;
  if (file.id.empty()) {
    file.id = GenerateLibraryId("file-");
    SEQSPLIT_ASSIGN_OR_RETURN(const ReachableFiles reachable, ListReachableFiles(file.owner_id));
    table = reachable.table;
  } else {
    SEQSPLIT_ASSIGN_OR_RETURN(table, ListFiles(file.owner_id));
  }
  int64_t first_revision = 0;
  for (auto [item, end] = table->obsolete_files.equal_range(file.id); item != end; ++item)
    first_revision = std::max(first_revision, item->second.file->revision + 1);
  file.revision += first_revision;
  file.first_attached_unix_ms = FindDeletedFileTime(file.owner_id, file.id).value_or(0);
  const FileInfo* unfinished = nullptr;
  const auto found = table->files.find(file.id);
  if (found != table->files.end() && found->second->error_code == kDamagedFileErrorCode) {
    file.revision = std::max(file.revision, found->second->revision + 1);
    file.first_version_id = found->second->first_version_id;
    file.first_attached_unix_ms = GetListTime(*found->second);
  } else if (found != table->files.end()) {
    SEQSPLIT_ASSIGN_OR_RETURN(const bool is_unfinished, IsBeingWritten(*found->second));
    if (!is_unfinished) {
      Result<FileInfo> updated =
          UpdateFile(user, file.owner_id, file.id, [](FileInfo&) { return Status(); });
      if (updated || updated.error().code != ErrorCode::kNotFound) return updated;
      file.revision = std::max(file.revision, found->second->revision + 1);
    }
    // The blob can still be erased, so this writes a copy of it, which every update outranks.
    if (is_unfinished) unfinished = found->second.get();
  } else if (file.replaced_blob_ids.empty() && IsFull(*table, file.purpose)) {
    return MakeError(ErrorCode::kLimitExceeded, "A matter or a person can have {} files.",
                     kMaxOwnerFileCount);
  }
  file.sha256 = EncodeHex(ComputeSha256(bytes));
  file.uploader_id = user.person_id;
  file.created_unix_ms = ReadWallClockMs();
  if (unfinished != nullptr) file = *unfinished;
  file.first_readable_rotation = user.first_readable_rotation;
  file.blob_id = EncodeHex(GenerateRandomBytes(8));
  file.manifest_id.clear();
  file.successor_blob_id.clear();
  file.byte_count = bytes.size();
  file.text_byte_count = text.text.size();
  file.page_count =
      text.text.empty() ? 0 : 1 + static_cast<int>(std::ranges::count(text.text, '\f'));
  const auto check_source = [&]() -> Status {
    if (source == nullptr) return {};
    SEQSPLIT_ASSIGN_OR_RETURN(const auto source_table, ListFiles(source->owner_id));
    return source_table->files.contains(source->id) ? Status() : MakeUnknownFileError();
  };
  const Status status = writer_.WriteFile(user, file, [&]() -> Status {
    SEQSPLIT_RETURN_IF_ERROR(check_source());  // The write is logged by now.
    if (check_id) SEQSPLIT_RETURN_IF_ERROR(check_id());
    SEQSPLIT_ASSIGN_OR_RETURN(file.byte_part_ids, WriteBlobParts(client_, file, bytes));
    SEQSPLIT_ASSIGN_OR_RETURN(
        file.text_part_ids,
        WriteBlobParts(client_, file, text.text.empty() ? "" : EncodeFileText(text)));
    // The parts can take a minute on a slow link. The first read waits for this node's lease.
    SEQSPLIT_RETURN_IF_ERROR(ReadRestoreVersion());
    if (file.owner_id != user.person_id)
      SEQSPLIT_RETURN_IF_ERROR(CheckAccess(user, file.owner_id, MatterRole::kEdit));
    SEQSPLIT_RETURN_IF_ERROR(
        client_.RunCall<RegistryRead>(ReadRegistryCall{.key_prefix = kRestoreKeyPrefix,
                                                       .requires_lease = false,
                                                       .check_access = user.check_access}));
    return WriteManifest(client_, file);
  });
  if (status) return file;
  if (status.error().code != ErrorCode::kNotFound || IsInternalPurpose(file.purpose) ||
      !IsBlobDeleted(client_, file.owner_id, file.blob_id).value_or(false))
    return std::unexpected(status.error());
  // Unless its source or its matter is deleted, another write has stored the file, and the deletion
  // of that has covered this one.
  SEQSPLIT_RETURN_IF_ERROR(check_source());
  SEQSPLIT_RETURN_IF_ERROR(PrepareWrite(user, file.owner_id));
  return file;
}

Result<std::vector<FileInfo>> Library::ListCurrentBlobs(const FileTable& table,
                                                        const std::string& owner_id,
                                                        const std::string& file_id) {
  SEQSPLIT_ASSIGN_OR_RETURN(auto files, ListAllManifests(client_, owner_id, file_id));
  std::erase_if(files, [&](const FileInfo& file) {
    return IsInternalPurpose(file.purpose) || table.IsObsolete(file);
  });
  return SelectLatestManifests(std::move(files));
}

Result<FileInfo> Library::UpdateFile(const LibraryUser& user, const std::string& owner_id,
                                     const std::string& file_id,
                                     const std::function<Status(FileInfo&)>& change) {
  SEQSPLIT_RETURN_IF_ERROR(PrepareWrite(user, owner_id));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table, ListFiles(owner_id));
  if (!table->files.contains(file_id)) return MakeUnknownFileError();
  FileInfo file;
  const auto apply_change = [&]() -> Result<bool> {
    SEQSPLIT_ASSIGN_OR_RETURN(const auto manifests, ListCurrentBlobs(*table, owner_id, file_id));
    if (manifests.empty()) return MakeUnknownFileError();
    file = manifests.back();
    SEQSPLIT_RETURN_IF_ERROR(change(file));
    return file != manifests.back();
  };
  SEQSPLIT_ASSIGN_OR_RETURN(const bool has_changed, apply_change());
  if (!has_changed) {
    // This confirms the change of an earlier attempt, whose manifest can be on one machine only.
    const Result<RecordRead> read =
        client_.RunCall<RecordRead>(ReadRecordCall{.response_id = file.manifest_id,
                                                   .principal = GetBlobPrincipal(owner_id),
                                                   .requires_blob_commit = true});
    if (read) {
      SEQSPLIT_RETURN_IF_ERROR(writer_.WriteFile(user, file, [] { return Status(); }));
      return file;
    }
    // A manifest that is erased or lost since the list is written again, unless its file is gone.
    if (read.error().code != ErrorCode::kNotFound)
      return std::unexpected(MarkUnconfirmed(std::unexpected(read.error())).error());
  }
  const auto write_manifest = [&](const LibraryUser& holder, int64_t revision) -> Status {
    SEQSPLIT_RETURN_IF_ERROR(apply_change());
    file.revision = std::max(revision, file.revision + 1);
    return writer_.WriteFile(holder, file, [&] { return WriteManifest(client_, file); });
  };
  SEQSPLIT_RETURN_IF_ERROR(
      revisions_.RunExclusively(user, owner_id, file_id, file.revision + 1, write_manifest));
  std::ignore = EraseSupersededManifests(file);  // The next update repeats it.
  return file;
}

// The first manifest shows which cluster stored the blob's parts. A list of several pages can have
// passed the IDs of the latest ones, as a backup can.
Status Library::EraseSupersededManifests(const FileInfo& file) {
  constexpr size_t kKeptLatestCount = 3;
  constexpr size_t kMaxErasedCount = 8;
  SEQSPLIT_ASSIGN_OR_RETURN(auto manifests, ListAllManifests(client_, file.owner_id, file.id));
  std::erase_if(manifests, [&](const FileInfo& other) { return other.blob_id != file.blob_id; });
  // The successor can be stated only by a manifest that an overlapping update has superseded.
  if (manifests.size() <= kKeptLatestCount + 1 ||
      manifests.back().manifest_id != file.manifest_id ||
      manifests.back().successor_blob_id != file.successor_blob_id)
    return {};
  SEQSPLIT_ASSIGN_OR_RETURN(const bool has_hold, QueryBackupHold(client_));
  const size_t count = has_hold ? 0 : manifests.size() - kKeptLatestCount - 1;
  for (const FileInfo& superseded :
       std::span(manifests).subspan(1, std::min(count, kMaxErasedCount))) {
    SEQSPLIT_RETURN_IF_ERROR(client_.RunCall<ChangeApplied>(
        DeleteCall{superseded.manifest_id, GetBlobPrincipal(file.owner_id)}));
  }
  return {};
}

Result<LibraryTime> Library::ReadTime() {
  SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead read,
                            client_.RunCall<RegistryRead>(ReadRegistryCall{kWriteLogKeyPrefix}));
  return LibraryTime{ReadWallClockMs(), read.cluster_time_ms};
}

Result<int64_t> Library::ReadRestoreVersion() {
  SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead restores,
                            client_.RunCall<RegistryRead>(ReadRegistryCall{kRestoreKeyPrefix}));
  return FindRestoreVersion(restores.entries, INT64_MAX);
}

Status Library::RecordActivity(const std::string& matter_id) {
  SEQSPLIT_ASSIGN_OR_RETURN(const LibraryTime time, ReadTime());
  const auto build_change = [=](const RegistryReader& read_registry) -> Result<RegistryChange> {
    SEQSPLIT_ASSIGN_OR_RETURN(const MatterEntry matter, FindMatter(read_registry, matter_id));
    if (!IsActivityWriteDue(read_registry, matter, time)) return RegistryChange();
    return RegistryChange{.writes = {BuildMatterWrite(read_registry, matter, time)},
                          .is_ordered = true};
  };
  SEQSPLIT_ASSIGN_OR_RETURN(const RegistryChange change, client_.QueryRegistry(build_change));
  return change.writes.empty() ? Status() : client_.ChangeRegistry(nullptr, build_change);
}

Status Library::EraseExpiredMatters(const std::vector<MatterEntry>& matters) {
  SEQSPLIT_ASSIGN_OR_RETURN(const LibraryTime time, ReadTime());
  for (const MatterEntry& listed : matters) {
    if (!IsMatterExpired(listed, time)) continue;
    SEQSPLIT_RETURN_IF_ERROR(client_.ChangeRegistry(
        nullptr, [time, id = listed.id](const RegistryReader& read_registry) {
          const Result<MatterEntry> matter = FindMatter(read_registry, id);
          if (!matter || !IsMatterExpired(*matter, time)) return RegistryChange();
          RegistryChange change = BuildMatterErasure(id);
          change.is_expiry = true;
          return change;
        }));
  }
  return {};
}

std::shared_ptr<void> Library::WatchChanges(std::function<void()> listener) {
  const std::scoped_lock lock(listener_mutex_);
  const auto position = listeners_.insert(listeners_.end(), std::move(listener));
  return {nullptr, [this, position](void*) {
            const std::scoped_lock removal_lock(listener_mutex_);
            listeners_.erase(position);
          }};
}

// A step that fails is repeated in a later iteration.
void Library::RunMaintenance(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "library");
  uint64_t change_count = 0;
  RegistryEntries matter_entries;
  std::vector<MatterEntry> matters;
  std::condition_variable_any stop_condition;
  int lock_release_count = 0;
  for (int64_t iteration = 0; !stop_token.stop_requested(); ++iteration) {
    const uint64_t new_change_count = tables_.ApplyChangeLogs().value_or(change_count);
    bool has_changed = std::exchange(change_count, new_change_count) != new_change_count;
    if (iteration % kChangePollsPerMaintenance == 0) {
      if (auto read = client_.RunCall<RegistryRead>(ReadRegistryCall{kMatterKeyPrefix})) {
        if (read->entries != matter_entries) {
          has_changed = true;
          matter_entries = std::move(read->entries);
          matters = ListMatterEntries([&](const std::string&) { return matter_entries; });
        }
        std::set<std::string> matter_ids;
        for (const MatterEntry& matter : matters) matter_ids.insert(matter.id);
        tables_.DropUnusedTables(matter_ids, std::chrono::steady_clock::now());
        has_changed |= tables_.HasOutdatedTable();
        // Another node can complete the earlier process's last proposal some seconds later.
        if (lock_release_count < kLockReleasePassCount &&
            revisions_.ReleaseLocksOfEarlierProcesses())
          ++lock_release_count;
        std::ignore = EraseExpiredMatters(matters);
        if (const auto writes = writer_.FinishInterruptedWrites())
          has_changed |= tables_.ApplyUnfinishedWrites(*writes);
      }
    }
    if (iteration % kChangePollsPerErasure == 0) {
      for (const std::string& owner_id : tables_.ListOwnersWithObsoleteFiles())
        std::ignore = EraseObsoleteFiles(owner_id);
    }
    std::unique_lock lock(listener_mutex_);
    if (has_changed) {
      for (const std::function<void()>& listener : listeners_) listener();
    }
    stop_condition.wait_for(lock, stop_token, kChangePollInterval, [] { return false; });
  }
}

}  // namespace seqsplit
