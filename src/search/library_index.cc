#include "search/library_index.h"

#include <algorithm>
#include <future>
#include <utility>

#include "library/file_label.h"

namespace seqsplit {
namespace {

// The erasure of one file indexes the others of its shard again: about 150 contracts.
constexpr uint32_t kShardRowCount = 16384;
// The files of a batch are read and analysed at the same time.
constexpr size_t kMaxBatchFileCount = 3;
constexpr size_t kMaxBatchTextBytes = size_t{1} << 20;
constexpr std::chrono::milliseconds kPauseCheckInterval(200);
constexpr std::chrono::seconds kRetryInterval(1);

}  // namespace

LibraryIndex::LibraryIndex(LibraryReader& library, int64_t max_byte_count)
    : library_(library),
      max_byte_count_(max_byte_count),
      change_listener_(library.WatchChanges([this] { RequestRefresh(); })),
      thread_(std::bind_front(&LibraryIndex::RunUpdates, this)) {}

std::shared_ptr<const IndexedFile> LibraryIndex::FindFile(const FileInfo& file) const {
  const std::scoped_lock lock(mutex_);
  const auto matter = matters_.find(file.owner_id);
  if (matter == matters_.end()) return nullptr;
  const auto found = matter->second.files.find(file.id);
  const bool is_current =
      found != matter->second.files.end() && HaveSameLabel(*found->second->file, file);
  return is_current ? found->second : nullptr;
}

std::shared_ptr<void> LibraryIndex::PrioritizeMatters(const std::set<std::string>& matter_ids) {
  {
    const std::scoped_lock lock(mutex_);
    prioritized_matter_ids_.insert(matter_ids.begin(), matter_ids.end());
  }
  RequestRefresh();
  return {nullptr, [this, matter_ids](void*) {
            const std::scoped_lock lock(mutex_);
            for (const std::string& id : matter_ids)
              prioritized_matter_ids_.erase(prioritized_matter_ids_.find(id));
          }};
}

void LibraryIndex::RequestRefresh() {
  const std::scoped_lock lock(mutex_);
  needs_refresh_ = true;
  refresh_condition_.notify_all();
}

void LibraryIndex::RunUpdates(const std::stop_token& stop_token) {
  using Clock = std::chrono::steady_clock;
  Clock::time_point retry_time = Clock::time_point::max();
  bool has_work = false;
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    if (!has_work) {
      refresh_condition_.wait_for(lock, stop_token, kPauseCheckInterval,
                                  [this] { return needs_refresh_; });
    }
    const bool needs_refresh = std::exchange(needs_refresh_, false) || Clock::now() >= retry_time;
    lock.unlock();
    if (needs_refresh)
      retry_time = RefreshMatters() ? Clock::time_point::max() : Clock::now() + kRetryInterval;
    const std::vector<SharedFile> files = TakePendingFiles();
    has_work = !files.empty();
    if (!IndexFiles(files)) retry_time = std::min(retry_time, Clock::now() + kRetryInterval);
  }
}

bool LibraryIndex::RefreshMatters() {
  const Result<std::vector<Matter>> matters = library_.ListAllMatters();
  if (!matters) return false;
  std::set<std::string> matter_ids;
  bool is_complete = true;
  for (const Matter& matter : *matters) {
    matter_ids.insert(matter.id);
    const Result<ReachableFiles> reachable = library_.ListReachableFiles(matter.id);
    is_complete = is_complete && reachable && reachable->is_complete;
    if (reachable) ApplyTable(matter.id, reachable->table);
  }
  const std::scoped_lock lock(mutex_);
  std::erase_if(matters_, [&](const auto& entry) { return !matter_ids.contains(entry.first); });
  return is_complete;
}

// A file that an incomplete table lacks may have been erased, so it leaves the index too.
void LibraryIndex::ApplyTable(const std::string& matter_id,
                              std::shared_ptr<const FileTable> table) {
  const std::scoped_lock lock(mutex_);
  MatterIndex& matter = matters_[matter_id];
  if (matter.table == table) return;
  std::erase_if(matter.files, [&](const auto& entry) {
    const auto found = table->files.find(entry.first);
    if (found != table->files.end() && HaveSameLabel(*found->second, *entry.second->file))
      return false;
    matter.retired_shards.insert(entry.second->shard);
    return true;
  });
  if (matter.retired_shards.contains(matter.open_shard)) matter.open_shard = nullptr;
  std::erase_if(matter.retired_shards, [](const auto& shard) { return shard.expired(); });
  matter.pending_files.clear();
  const bool is_full = IsFull();
  for (const auto& [id, file] : table->files) {
    const auto indexed = matter.files.find(id);
    if (indexed == matter.files.end()) {
      if (file->text_byte_count > 0) matter.pending_files.push_front(file);
    } else if (matter.retired_shards.contains(indexed->second->shard)) {
      matter.pending_files.push_back(file);
      // Without the memory for a second copy, the retired shard is freed first.
      if (is_full) matter.files.erase(indexed);
    }
  }
  matter.table = std::move(table);
}

std::vector<LibraryIndex::SharedFile> LibraryIndex::TakePendingFiles() {
  const std::scoped_lock lock(mutex_);
  std::vector<SharedFile> files;
  size_t byte_count = 0;
  const auto take_files = [&](MatterIndex& matter) {
    std::deque<SharedFile>& pending = matter.pending_files;
    while (!pending.empty() && files.size() < kMaxBatchFileCount &&
           byte_count < kMaxBatchTextBytes) {
      // A full index still empties its retired shards, whose files are last.
      const bool is_full = IsFull();
      if (is_full && !matter.files.contains(pending.back()->id)) return;
      const auto next = is_full ? pending.end() - 1 : pending.begin();
      byte_count += files.emplace_back(*next)->text_byte_count;
      pending.erase(next);
    }
  };
  for (const std::string& id : prioritized_matter_ids_) {
    if (const auto matter = matters_.find(id); matter != matters_.end()) take_files(matter->second);
  }
  if (is_paused_) return files;
  for (auto& [id, matter] : matters_) take_files(matter);
  return files;
}

bool LibraryIndex::IndexFiles(std::span<const SharedFile> files) {
  std::vector<std::future<Result<AnalyzedFile>>> analyses;
  for (const SharedFile& file : files) {
    analyses.push_back(std::async(std::launch::async, [&]() -> Result<AnalyzedFile> {
      SEQSPLIT_ASSIGN_OR_RETURN(const FileText text, library_.ReadText(*file));
      return AnalyzeFile(GetFileLabel(*file), text.text);
    }));
  }
  bool is_complete = true;
  for (size_t index = 0; index < files.size(); ++index) {
    Result<AnalyzedFile> analyzed = analyses[index].get();
    if (analyzed && AddFile(files[index], *std::move(analyzed))) continue;
    matters_.at(files[index]->owner_id).table = nullptr;
    is_complete = false;
  }
  return is_complete;
}

Status LibraryIndex::AddFile(const SharedFile& file, AnalyzedFile analyzed) {
  MatterIndex& matter = matters_.at(file->owner_id);
  if (!matter.open_shard || matter.open_shard->GetRowCount() >= kShardRowCount)
    matter.open_shard = std::make_shared<IndexShard>(byte_count_);
  SEQSPLIT_ASSIGN_OR_RETURN(const uint32_t first_row, matter.open_shard->AddRows(analyzed.rows));
  const std::scoped_lock lock(mutex_);
  matter.files[file->id] = std::make_shared<const IndexedFile>(
      IndexedFile{matter.open_shard, first_row, std::move(analyzed.passages), file});
  return {};
}

}  // namespace seqsplit
