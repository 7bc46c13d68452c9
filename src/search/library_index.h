#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <set>
#include <thread>
#include <unordered_map>

#include "library/library_reader.h"
#include "search/index_shard.h"

namespace seqsplit {

// One node's index of the files of all matters, which its own thread keeps current. It is in memory
// only, so each start rebuilds it from the library. Thread-safe.
class LibraryIndex {
 public:
  // `library` must outlive this. No further file is indexed while the index has `max_byte_count`.
  LibraryIndex(LibraryReader& library, int64_t max_byte_count);

  // Returns null unless `file` is indexed. The result must not outlive this.
  std::shared_ptr<const IndexedFile> FindFile(const FileInfo& file) const;

  // Until the result is destroyed, the files of these matters are indexed first, even while paused.
  [[nodiscard]] std::shared_ptr<void> PrioritizeMatters(const std::set<std::string>& matter_ids);

  // While it is set, the thread leaves the CPUs to other work. Does not block.
  void SetPaused(bool is_paused) { is_paused_ = is_paused; }

  // These two do not block.
  int64_t GetByteCount() const { return byte_count_; }
  bool IsFull() const { return byte_count_ >= max_byte_count_; }

 private:
  using SharedFile = std::shared_ptr<const FileInfo>;

  struct MatterIndex {
    std::shared_ptr<const FileTable> table;  // The latest that was applied. Null repeats that.
    std::unordered_map<std::string, std::shared_ptr<const IndexedFile>> files;  // By ID.
    std::shared_ptr<IndexShard> open_shard;
    // They have rows of erased files, and are freed once their other files have been indexed again.
    std::set<std::weak_ptr<IndexShard>, std::owner_less<>> retired_shards;
    std::deque<SharedFile> pending_files;
  };

  void RunUpdates(const std::stop_token& stop_token);
  void RequestRefresh();
  // These two return false if a read failed.
  bool RefreshMatters();
  bool IndexFiles(std::span<const SharedFile> files);
  void ApplyTable(const std::string& matter_id, std::shared_ptr<const FileTable> table);
  std::vector<SharedFile> TakePendingFiles();
  Status AddFile(const SharedFile& file, AnalyzedFile analyzed);

  LibraryReader& library_;
  const int64_t max_byte_count_;
  std::atomic<int64_t> byte_count_ = 0;
  std::atomic<bool> is_paused_ = false;
  mutable std::mutex mutex_;
  std::condition_variable_any refresh_condition_;
  bool needs_refresh_ = true;
  // Only `thread_` changes it, and other threads read only each matter's `files`.
  std::map<std::string, MatterIndex> matters_;
  std::multiset<std::string> prioritized_matter_ids_;
  std::shared_ptr<void> change_listener_;
  std::jthread thread_;
};

}  // namespace seqsplit
