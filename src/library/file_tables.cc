#include "library/file_tables.h"

#include <algorithm>

#include "library/blob_records.h"

namespace seqsplit {
namespace {

constexpr std::chrono::seconds kIncompleteTableLifetime(2);
// An unconfirmed change has no log line while its node is down, or if a crash has lost that line.
constexpr std::chrono::seconds kTableLifetime(3600);
constexpr std::chrono::minutes kPersonalTableLifetime(10);

// A page of a list has about 100 files, and takes as long as the lists of 5 single files.
bool IsReloadFaster(size_t changed_file_count, size_t file_count) {
  return changed_file_count > 4 + file_count / 20;
}

}  // namespace

bool FileTables::OwnerState::IsOutdated() const {
  return table && Clock::now() >= reload_time + (table->is_complete ? kTableLifetime
                                                                    : kIncompleteTableLifetime);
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
    if (!has_unknown_changes) ++line;
  }
  for (; line != log.end(); ++line) {
    has_unknown_changes |= line->owner_id == kAnyLoggedId;
    if (const auto owner = owners_.find(line->owner_id); owner != owners_.end())
      owner->second->changed_file_ids.insert(line->file_id);
  }
  if (!has_unknown_changes) return;
  for (const auto& [owner_id, state] : owners_) state->needs_reload = true;
}

Status FileTables::ListIntoTable(const std::string& owner_id, const std::string& file_id,
                                 FileTable& table) {
  SEQSPLIT_ASSIGN_OR_RETURN(ManifestList list, ListManifests(client_, owner_id, file_id));
  table.is_complete &= list.is_complete;
  table.files.erase(file_id);
  const std::scoped_lock lock(mutex_);
  for (FileInfo& manifest : list.manifests) {
    // A log line can arrive before the marker of its deletion, and causes no second list.
    if (deleted_blob_ids_.contains(manifest.blob_id)) continue;
    const auto file = std::make_shared<const FileInfo>(std::move(manifest));
    table.files[file->id] = file;
  }
  return {};
}

Result<std::shared_ptr<const FileTable>> FileTables::LoadTable(const std::string& owner_id) {
  std::unique_lock lock(mutex_);
  std::shared_ptr<OwnerState>& stored_state = owners_[owner_id];
  if (!stored_state) stored_state = std::make_shared<OwnerState>();
  const std::shared_ptr<OwnerState> state = stored_state;
  lock.unlock();
  const std::scoped_lock load_lock(state->load_mutex);
  lock.lock();
  std::set<std::string> file_ids = std::exchange(state->changed_file_ids, {});
  const bool reloads = std::exchange(state->needs_reload, false) ||
                       IsReloadFaster(file_ids.size(), state->table->files.size()) ||
                       state->IsOutdated();
  if (!reloads && file_ids.empty()) return state->table;
  lock.unlock();

  const auto table = std::make_shared<FileTable>(reloads ? FileTable() : *state->table);
  if (reloads) file_ids = {""};
  Status status;
  for (const std::string& file_id : file_ids) {
    if (status) status = ListIntoTable(owner_id, file_id, *table);
  }
  lock.lock();
  if (!status) {
    state->needs_reload = true;
    return std::unexpected(status.error());
  }
  if (reloads) state->reload_time = Clock::now();
  return state->table = table;
}

void FileTables::DropUnusedTables(const std::set<std::string>& matter_ids) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(owners_, [&](const auto& entry) {
    const auto& [owner_id, state] = entry;
    if (state.use_count() > 1) return false;  // It is being loaded.
    return IsMatterPrincipal(owner_id)
               ? !matter_ids.contains(owner_id)
               : Clock::now() >= state->reload_time + kPersonalTableLifetime;
  });
}

bool FileTables::HasOutdatedTable() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(owners_, [](const auto& entry) {
    return IsMatterPrincipal(entry.first) && entry.second->IsOutdated();
  });
}

}  // namespace seqsplit
