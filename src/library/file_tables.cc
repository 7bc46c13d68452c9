#include "library/file_tables.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <thread>

#include "cluster/merge/merge_rules.h"
#include "library/backup_hold.h"
#include "library/blob_records.h"
#include "library/object_deletions.h"

namespace seqsplit {
namespace {

constexpr std::chrono::seconds kIncompleteTableLifetime(2);
// A crash can have lost the log line of an unconfirmed change.
constexpr std::chrono::seconds kTableLifetime(3600);
constexpr std::chrono::minutes kPersonalTableLifetime(10);
// Lists are incomplete for a moment in a new cluster, and after a change of its members.
constexpr std::chrono::seconds kCompletionTimeout(3);
constexpr std::chrono::milliseconds kCompletionRetryInterval(100);

// A page of a list has about 100 files, and takes as long as the lists of 5 single files.
bool IsReloadFaster(size_t changed_file_count, size_t file_count) {
  return changed_file_count > 4 + file_count / 20;
}

// Concurrent lists keep a node with a long round trip from falling behind the other nodes' changes.
Result<std::vector<ManifestList>> ListManifestsConcurrently(ClusterClient& client,
                                                            const std::string& owner_id,
                                                            const std::set<std::string>& file_ids) {
  constexpr size_t kMaxConcurrentListCount = 16;
  std::vector<ManifestList> lists;
  for (auto file_id = file_ids.begin(); file_id != file_ids.end();) {
    std::vector<std::future<Result<ManifestList>>> results;
    for (; file_id != file_ids.end() && results.size() < kMaxConcurrentListCount; ++file_id) {
      results.push_back(std::async(results.empty() ? std::launch::deferred : std::launch::async,
                                   ListManifests, std::ref(client), owner_id, *file_id));
    }
    for (std::future<Result<ManifestList>>& result : results) {
      SEQSPLIT_ASSIGN_OR_RETURN(ManifestList list, result.get());
      lists.push_back(std::move(list));
    }
  }
  return lists;
}

// Returns those of `blob_ids` that have the marker of a replacement whose erasure is deferred.
Result<std::set<std::string>> SelectReplacedBlobs(ClusterClient& client,
                                                  const std::string& owner_id,
                                                  const std::vector<std::string>& blob_ids) {
  constexpr size_t kMaxKeyCountPerCall = 1024;  // A call occupies the core's thread.
  std::map<std::string, std::string> blob_ids_by_key;
  for (const std::string& id : blob_ids)
    blob_ids_by_key[FormatDeferredMarkerKey(owner_id, id)] = id;
  std::set<std::string> replaced_ids;
  for (auto entry = blob_ids_by_key.begin(); entry != blob_ids_by_key.end();) {
    ReadRegistryCall call{.key_prefix = kRestoreKeyPrefix, .requires_lease = false};
    for (; entry != blob_ids_by_key.end() && call.marker_keys.size() < kMaxKeyCountPerCall; ++entry)
      call.marker_keys.push_back(entry->first);
    SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead read, client.RunCall<RegistryRead>(call));
    for (const std::string& key : read.marker_keys) replaced_ids.insert(blob_ids_by_key.at(key));
  }
  return replaced_ids;
}

// An incomplete list can lack the manifest that states a replacement, or that of the successor.
Status RemoveReplacedFiles(ClusterClient& client, const std::string& owner_id, FilesById& files) {
  std::vector<std::string> blob_ids;
  for (const auto& [id, file] : files) blob_ids.push_back(file->blob_id);
  SEQSPLIT_ASSIGN_OR_RETURN(const auto replaced_ids,
                            SelectReplacedBlobs(client, owner_id, blob_ids));
  std::erase_if(files,
                [&](const auto& item) { return replaced_ids.contains(item.second->blob_id); });
  return {};
}

// A replacement commits with its marker, and its node can fail before the manifest. This makes such
// a blob its own successor, so that it is obsolete.
Status ApplyDeferredMarkers(ClusterClient& client, const std::string& owner_id,
                            std::vector<FileInfo>& files) {
  std::vector<std::string> blob_ids;
  for (const FileInfo& file : files) {
    if (file.successor_blob_id.empty()) blob_ids.push_back(file.blob_id);
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const auto replaced_ids,
                            SelectReplacedBlobs(client, owner_id, blob_ids));
  for (FileInfo& file : files) {
    if (replaced_ids.contains(file.blob_id)) file.successor_blob_id = file.blob_id;
  }
  return {};
}

// Maps the ID of each replaced blob to that of its successor.
using BlobSuccessors = std::map<std::string_view, std::string_view>;

Result<std::shared_ptr<FileTable>> BuildTable(const RegistryReader& read_registry,
                                              const std::string& owner_id,
                                              const FileTables::BlobManifests& manifests,
                                              const BlobSuccessors& successors) {
  const RegistryEntries deletions = read_registry(FormatOwnerDeletionPrefix(owner_id));
  const RegistryEntries damaged_blob_ids = read_registry(FormatDamagedFileKey(owner_id, ""));
  auto table = std::make_shared<FileTable>();
  for (const auto& [id, manifest] : manifests) {
    std::shared_ptr<const FileInfo> file = manifest;
    const auto copy_file = [&]() -> FileInfo& {
      const auto copy = std::make_shared<FileInfo>(*file);
      file = copy;
      return *copy;
    };
    const bool is_internal = IsInternalPurpose(file->purpose);
    if (is_internal && file->incarnation_id.empty())
      copy_file().incarnation_id = DeriveIncarnationId(deletions, *manifest);
    if (!damaged_blob_ids.empty() &&
        FindExactValue(damaged_blob_ids, FormatDamagedFileKey(owner_id, id)) == file->blob_id) {
      FileInfo& damaged = copy_file();
      damaged.error_code = kDamagedFileErrorCode;
      damaged.error_message = FormatDamagedFileMessage(id);
      damaged.text_byte_count = damaged.token_count = 0;
    }
    if (is_internal && IsObjectDeleted(deletions, *file)) {
      table->obsolete_files.insert({id, {file, ""}});
    } else if (const auto successor = successors.find(file->blob_id);
               successor != successors.end()) {
      table->obsolete_files.insert({id, {file, std::string(successor->second)}});
    } else {
      FilesById& files = is_internal ? table->internal_files : table->files;
      files.insert_or_assign(files.end(), id, file);
    }
  }
  return table;
}

}  // namespace

bool FileTables::OwnerState::IsOutdated() const {
  return files.table &&
         Clock::now() >=
             reload_time + (files.is_complete ? kTableLifetime : kIncompleteTableLifetime);
}

Result<uint64_t> FileTables::ApplyChangeLogs() {
  const std::scoped_lock log_lock(log_mutex_);
  SEQSPLIT_ASSIGN_OR_RETURN(RegistryRead read,
                            client_.RunCall<RegistryRead>(ReadRegistryCall{
                                .key_prefix = kChangeLogKeyPrefix, .requires_lease = false}));
  if (read.entries == log_entries_) return change_count_;
  log_entries_ = std::move(read.entries);
  const std::scoped_lock lock(mutex_);
  deleted_blob_ids_.clear();
  for (const auto& [key, value] : log_entries_) {
    std::vector<FileLogLine> log = ParseFileLog(value);
    ApplyChangeLog(logs_[key], log);
    for (const FileLogLine& line : log) {
      if (line.is_deletion) deleted_blob_ids_.insert(line.blob_id);
    }
    logs_[key] = std::move(log);
  }
  return ++change_count_;
}

void FileTables::ApplyChangeLog(const std::vector<FileLogLine>& previous,
                                const std::vector<FileLogLine>& log) {
  auto line = log.begin();
  bool has_unknown_changes = log.size() >= kMaxLoggedChangeCount;
  if (!previous.empty()) {
    line = std::ranges::find(log, previous.back().change_id, &FileLogLine::change_id);
    has_unknown_changes = line == log.end();
    line = has_unknown_changes ? log.begin() : std::next(line);
  }
  for (; line != log.end(); ++line) {
    has_unknown_changes |= line->owner_id == kAnyLoggedId;
    if (const std::optional<int64_t> unix_ms = ParseListTime(*line))
      RecordDeletedFile(line->owner_id, line->file_id, *unix_ms);
    if (const auto owner = owners_.find(line->owner_id); owner != owners_.end())
      owner->second->changed_blob_ids[line->file_id].insert(line->blob_id);
  }
  if (!has_unknown_changes) return;
  for (const auto& [owner_id, state] : owners_) state->needs_reload = true;
}

bool FileTables::ApplyUnfinishedWrites(const std::vector<FileLogLine>& writes) {
  const std::scoped_lock lock(mutex_);
  auto previous_ages_s = std::exchange(unfinished_write_ages_s_, {});
  bool has_changed = false;
  for (const FileLogLine& line : writes) {
    const uint64_t age_s = unfinished_write_ages_s_[line.change_id] =
        previous_ages_s[line.change_id] + 1;
    const auto owner = owners_.find(line.owner_id);
    if (age_s == 1 || !std::has_single_bit(age_s) || owner == owners_.end()) continue;
    owner->second->changed_blob_ids[line.file_id].insert(line.blob_id);
    has_changed = true;
  }
  return has_changed;
}

Result<ReachableFiles> FileTables::ListChangedFiles(const std::string& owner_id,
                                                    const std::set<std::string>& file_ids,
                                                    bool is_complete, BlobManifests& manifests) {
  ReachableFiles files{.is_complete = is_complete};
  SEQSPLIT_ASSIGN_OR_RETURN(std::vector<ManifestList> lists,
                            ListManifestsConcurrently(client_, owner_id, file_ids));
  for (const std::string& file_id : file_ids) manifests.erase(file_id);
  for (ManifestList& list : lists) {
    files.is_complete &= list.is_complete;
    std::vector<FileInfo> latest_manifests = SelectLatestManifests(std::move(list.manifests));
    if (list.is_complete)
      SEQSPLIT_RETURN_IF_ERROR(ApplyDeferredMarkers(client_, owner_id, latest_manifests));
    const std::scoped_lock lock(mutex_);
    for (FileInfo& manifest : latest_manifests) {
      // A log line can arrive before the marker of its deletion, and causes no second list.
      if (deleted_blob_ids_.contains(manifest.blob_id)) continue;
      const auto file = std::make_shared<const FileInfo>(std::move(manifest));
      manifests.emplace(file->id, file);
    }
  }
  BlobSuccessors successors;
  std::set<std::string_view> absent_successor_ids;
  for (const auto& [id, file] : manifests) {
    for (const std::string& blob_id : file->replaced_blob_ids) successors[blob_id] = file->blob_id;
    if (file->successor_blob_id.empty()) continue;
    successors[file->blob_id] = file->successor_blob_id;
    absent_successor_ids.insert(file->successor_blob_id);
  }
  for (const auto& [id, file] : manifests) absent_successor_ids.erase(file->blob_id);
  // A restore or a merge can have brought a replaced blob without its successor.
  for (const std::string_view successor_id : absent_successor_ids) {
    SEQSPLIT_ASSIGN_OR_RETURN(const bool is_deleted,
                              IsBlobDeleted(client_, owner_id, std::string(successor_id)));
    const std::scoped_lock lock(mutex_);
    if (!is_deleted && !deleted_blob_ids_.contains(std::string(successor_id)))
      std::erase_if(successors, [&](const auto& entry) { return entry.second == successor_id; });
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const std::shared_ptr<FileTable> table,
                            client_.QueryRegistry([&](const RegistryReader& read_registry) {
                              return BuildTable(read_registry, owner_id, manifests, successors);
                            }));
  if (!files.is_complete)
    SEQSPLIT_RETURN_IF_ERROR(RemoveReplacedFiles(client_, owner_id, table->files));
  files.table = table;
  return files;
}

Result<ReachableFiles> FileTables::LoadTable(const std::string& owner_id) {
  std::unique_lock lock(mutex_);
  std::shared_ptr<OwnerState>& stored_state = owners_[owner_id];
  if (!stored_state) stored_state = std::make_shared<OwnerState>();
  const std::shared_ptr<OwnerState> state = stored_state;
  lock.unlock();
  const std::scoped_lock load_lock(state->load_mutex);
  // A version that was replaced during a list can be missing from it, with its successor. The
  // successor's log line precedes the erasure, so it is in the registry by now.
  constexpr int kMaxPassCount = 10;
  for (int pass_count = 1;; ++pass_count) {
    SEQSPLIT_ASSIGN_OR_RETURN(const bool can_lack_successors,
                              UpdateTable(owner_id, *state, /*is_first_pass=*/pass_count == 1));
    if (!can_lack_successors) break;
    SEQSPLIT_RETURN_IF_ERROR(ApplyChangeLogs());
    if (pass_count == kMaxPassCount) {
      return MakeError(ErrorCode::kUnavailable,
                       "The files changed during each attempt to list them; repeat the request.");
    }
  }
  lock.lock();
  return state->files;
}

Result<bool> FileTables::UpdateTable(const std::string& owner_id, OwnerState& state,
                                     bool is_first_pass) {
  std::unique_lock lock(mutex_);
  std::set<std::string> file_ids;
  std::set<std::string> expected_blob_ids;
  for (auto& [file_id, blob_ids] : std::exchange(state.changed_blob_ids, {})) {
    file_ids.insert(file_id);
    expected_blob_ids.merge(blob_ids);
    const auto [first, last] = state.manifests.equal_range(file_id);
    for (const auto& [id, file] : std::ranges::subrange(first, last))
      expected_blob_ids.insert(file->blob_id);
  }
  // The successor of a blob whose deletion is known has a log line in this pass or an earlier one.
  // The logs of the first pass can be from a catalog that was still being brought up to date.
  std::erase_if(expected_blob_ids, [&](const std::string& blob_id) {
    return blob_id == kAnyLoggedId || (!is_first_pass && deleted_blob_ids_.contains(blob_id));
  });
  const bool reloads = std::exchange(state.needs_reload, false) ||
                       (is_first_pass && (IsReloadFaster(file_ids.size(), state.manifests.size()) ||
                                          state.IsOutdated()));
  if (!reloads && file_ids.empty()) return false;
  const bool is_complete = reloads || state.files.is_complete;
  lock.unlock();

  if (reloads) {
    file_ids = {""};
    state.manifests.clear();
  }
  Result<ReachableFiles> files = ListChangedFiles(owner_id, file_ids, is_complete, state.manifests);
  lock.lock();
  if (!files) {
    state.needs_reload = true;
    return std::unexpected(files.error());
  }
  if (reloads) state.reload_time = Clock::now();
  if (files->is_complete) {
    state.incomplete_since_time.reset();
  } else if (!state.incomplete_since_time) {
    state.incomplete_since_time = Clock::now();
  }
  if (state.files.table) RecordDeletedFiles(*state.files.table, *files->table);
  state.files = *files;
  if (reloads) return true;
  for (const auto& [id, file] : state.manifests) expected_blob_ids.erase(file->blob_id);
  return !expected_blob_ids.empty();
}

void FileTables::RecordDeletedFile(const std::string& owner_id, const std::string& file_id,
                                   int64_t unix_ms) {
  constexpr size_t kMaxDeletedFileCount = 50'000;
  if (!IsMatterPrincipal(owner_id)) return;
  if (deleted_file_times_.insert_or_assign(owner_id + file_id, unix_ms).second)
    deleted_file_keys_.push_back(owner_id + file_id);
  for (; deleted_file_keys_.size() > kMaxDeletedFileCount; deleted_file_keys_.pop_front())
    deleted_file_times_.erase(deleted_file_keys_.front());
}

// A merge and a node of release 0.3.0 log no times.
void FileTables::RecordDeletedFiles(const FileTable& previous, const FileTable& current) {
  std::vector<std::pair<std::string, std::shared_ptr<const FileInfo>>> deleted_files;
  std::ranges::set_difference(previous.files, current.files, std::back_inserter(deleted_files),
                              current.files.value_comp());
  for (const auto& [id, file] : deleted_files)
    RecordDeletedFile(file->owner_id, id, GetListTime(*file));
}

std::optional<int64_t> FileTables::FindDeletedFileTime(const std::string& owner_id,
                                                       const std::string& file_id) const {
  const std::scoped_lock lock(mutex_);
  const auto found = deleted_file_times_.find(owner_id + file_id);
  return found == deleted_file_times_.end() ? std::nullopt : std::optional(found->second);
}

Result<std::shared_ptr<const FileTable>> FileTables::LoadCompleteTable(
    const std::string& owner_id) {
  const Clock::time_point start_time = Clock::now();
  while (true) {
    SEQSPLIT_ASSIGN_OR_RETURN(const ReachableFiles files, LoadTable(owner_id));
    if (files.is_complete) return files.table;
    std::this_thread::sleep_for(kCompletionRetryInterval);
    const std::scoped_lock lock(mutex_);
    const auto owner = owners_.find(owner_id);
    if (owner == owners_.end()) return MakeUnreachableFileError();
    const std::optional<Clock::time_point> since_time = owner->second->incomplete_since_time;
    if (!since_time) continue;
    // The stores can have returned since an earlier list.
    if (Clock::now() >= *since_time + kCompletionTimeout &&
        owner->second->reload_time >= start_time)
      return MakeUnreachableFileError();
    owner->second->needs_reload = true;
  }
}

std::vector<std::string> FileTables::ListOwnersWithObsoleteFiles() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> owner_ids;
  for (const auto& [owner_id, state] : owners_) {
    if (state->files.table && !state->files.table->obsolete_files.empty())
      owner_ids.push_back(owner_id);
  }
  return owner_ids;
}

void FileTables::DropUnusedTables(const std::set<std::string>& matter_ids, Clock::time_point now) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(owners_, [&](const auto& entry) {
    const auto& [owner_id, state] = entry;
    if (state.use_count() > 1) return false;  // It is being loaded.
    if (IsMatterPrincipal(owner_id)) return !matter_ids.contains(owner_id);
    // Only a table in memory has its obsolete files erased, and a backup's hold can outlast it.
    const bool has_obsolete_files =
        state->files.table && !state->files.table->obsolete_files.empty();
    return !has_obsolete_files && now >= state->reload_time + kPersonalTableLifetime;
  });
}

bool FileTables::HasOutdatedTable() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(owners_, [](const auto& entry) {
    return IsMatterPrincipal(entry.first) && entry.second->IsOutdated();
  });
}

}  // namespace seqsplit
