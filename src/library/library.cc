#include "library/library.h"

#include <algorithm>
#include <condition_variable>

#include "base/bytes.h"
#include "base/crypto.h"
#include "base/wall_clock.h"
#include "library/blob_records.h"
#include "library/file_text.h"

namespace seqsplit {
namespace {

constexpr std::chrono::milliseconds kChangePollInterval(250);
constexpr int kChangePollsPerMaintenance = 4;

Result<std::vector<Matter>> ConvertEntries(const std::vector<MatterEntry>& entries) {
  return std::vector<Matter>(entries.begin(), entries.end());
}

bool IsOpenedByKey(const FileInfo& file, const LibraryUser& user) {
  return IsMatterPrincipal(file.owner_id) || user.first_readable_rotation == 0 ||
         user.first_readable_rotation == file.first_readable_rotation;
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
      writer_(client_, std::move(node_id)),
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

Result<std::shared_ptr<const FileTable>> Library::ListFiles(const std::string& owner_id) {
  SEQSPLIT_RETURN_IF_ERROR(tables_.ApplyChangeLogs());
  return tables_.LoadTable(owner_id);
}

Result<FileTable> Library::ListOwnFiles(const LibraryUser& user) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto shared_table, ListFiles(user.person_id));
  FileTable table = *shared_table;
  std::erase_if(table.files,
                [&](const auto& entry) { return !IsOpenedByKey(*entry.second, user); });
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
    const Result<std::shared_ptr<const FileTable>> table = tables_.LoadTable(owner.id);
    if (!table) return std::unexpected(table.error());
    const auto found = (*table)->files.find(file_id);
    if (found != (*table)->files.end() && IsOpenedByKey(*found->second, user))
      return *found->second;
    if (!(*table)->is_complete) error = MakeUnreachableFileError();
  }
  return error;
}

Result<std::string> Library::ReadParts(const FileInfo& file,
                                       const std::vector<std::string>& part_ids) {
  Result<std::string> content = ReadBlobParts(client_, file, part_ids);
  if (content || content.error().code != ErrorCode::kNotFound) return content;
  SEQSPLIT_ASSIGN_OR_RETURN(const ManifestList list,
                            ListManifests(client_, file.owner_id, file.id));
  if (!list.is_complete) return MakeUnreachableFileError();
  if (std::ranges::count(list.manifests, file.blob_id, &FileInfo::blob_id) == 0)
    return MakeUnknownFileError();
  return MakeError(ErrorCode::kDataCorrupt,
                   "A part of {} is on no storage node. Merge a backup, or delete the file and "
                   "upload it again.",
                   file.id);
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
                                    const FileText& text) {
  SEQSPLIT_RETURN_IF_ERROR(PrepareWrite(user, file.owner_id));
  if (file.id.empty()) file.id = GenerateLibraryId("file-");
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table, ListFiles(file.owner_id));
  file.revision = 0;
  if (const auto found = table->files.find(file.id); found != table->files.end()) {
    SEQSPLIT_ASSIGN_OR_RETURN(const bool is_unfinished, IsBeingWritten(*found->second));
    if (!is_unfinished) {
      Result<FileInfo> updated =
          UpdateFile(user, file.owner_id, file.id, [](FileInfo&) { return Status(); });
      if (updated || updated.error().code != ErrorCode::kNotFound) return updated;
    }
    file = *found->second;
    ++file.revision;
  } else if (table->files.size() >= kMaxOwnerFileCount) {
    return MakeError(ErrorCode::kLimitExceeded, "A matter or a person can have {} files.",
                     kMaxOwnerFileCount);
  }
  file.blob_id = EncodeHex(GenerateRandomBytes(8));
  file.sha256 = EncodeHex(ComputeSha256(bytes));
  file.uploader_id = user.person_id;
  file.first_readable_rotation = user.first_readable_rotation;
  file.created_unix_ms = ReadWallClockMs();
  file.byte_count = bytes.size();
  file.text_byte_count = text.text.size();
  file.page_count =
      static_cast<int>(std::ranges::count(text.ranges, TextRangeType::kPage, &TypedRange::type));
  SEQSPLIT_RETURN_IF_ERROR(writer_.WriteFile(user, file, [&]() -> Status {
    SEQSPLIT_ASSIGN_OR_RETURN(file.byte_part_ids, WriteBlobParts(client_, file, bytes));
    SEQSPLIT_ASSIGN_OR_RETURN(
        file.text_part_ids,
        WriteBlobParts(client_, file, text.text.empty() ? "" : EncodeFileText(text)));
    return WriteManifest(client_, file);
  }));
  return file;
}

Result<FileInfo> Library::UpdateFile(const LibraryUser& user, const std::string& owner_id,
                                     const std::string& file_id,
                                     const std::function<Status(FileInfo&)>& change) {
  SEQSPLIT_RETURN_IF_ERROR(PrepareWrite(user, owner_id));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table, ListFiles(owner_id));
  const auto found = table->files.find(file_id);
  if (found == table->files.end())
    return table->is_complete ? MakeUnknownFileError() : MakeUnreachableFileError();
  const FileInfo& current = *found->second;
  FileInfo updated = current;
  SEQSPLIT_RETURN_IF_ERROR(change(updated));
  // Without a change, the announcement still confirms that of an earlier attempt.
  SEQSPLIT_RETURN_IF_ERROR(writer_.WriteFile(user, updated, [&]() -> Status {
    if (updated == current) return {};
    // The earlier manifest stays, because a running backup can have passed the new one's ID.
    ++updated.revision;
    return WriteManifest(client_, updated);
  }));
  return updated;
}

Status Library::DeleteFile(const LibraryUser& user, const std::string& owner_id,
                           const std::string& file_id) {
  SEQSPLIT_RETURN_IF_ERROR(PrepareWrite(user, owner_id));
  return writer_.DeleteFile(user, owner_id, file_id);
}

Result<LibraryTime> Library::ReadTime() {
  SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead read,
                            client_.RunCall<RegistryRead>(ReadRegistryCall{kWriteLogKeyPrefix}));
  return LibraryTime{ReadWallClockMs(), read.cluster_time_ms};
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
          return matter && IsMatterExpired(*matter, time) ? BuildMatterErasure(id)
                                                          : RegistryChange();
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
        tables_.DropUnusedTables(matter_ids);
        has_changed |= tables_.HasOutdatedTable();
        std::ignore = EraseExpiredMatters(matters);
        std::ignore = writer_.FinishInterruptedWrites();
      }
    }
    std::unique_lock lock(listener_mutex_);
    if (has_changed) {
      for (const std::function<void()>& listener : listeners_) listener();
    }
    stop_condition.wait_for(lock, stop_token, kChangePollInterval, [] { return false; });
  }
}

}  // namespace seqsplit
