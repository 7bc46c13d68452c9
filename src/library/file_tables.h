#pragma once

#include <chrono>
#include <deque>
#include <mutex>
#include <optional>
#include <set>

#include "library/cluster_client.h"
#include "library/file_log.h"
#include "library/library_reader.h"

namespace seqsplit {

// Caches each owner's FileTable. The nodes' change logs say which files to list again. Thread-safe.
class FileTables {
 public:
  // The latest manifest of each blob, by file ID and then oldest first.
  using BlobManifests = std::multimap<std::string, std::shared_ptr<const FileInfo>>;

  explicit FileTables(ClusterClient& client) : client_(client) {}

  // Applies the change logs in this node's registry. Returns a number that grows with each change.
  Result<uint64_t> ApplyChangeLogs();

  // A node that fails after a manifest announces it only when it returns, although every new list
  // has it. So the file of a write that lasts is listed again, at doubling intervals. Call this
  // every second with the other nodes' logged writes. Returns true if a table is now outdated.
  bool ApplyUnfinishedWrites(const std::vector<FileLogLine>& writes);

  // The result has the changes up to the latest ApplyChangeLogs. Fails with kUnavailable if every
  // attempt overlaps the replacement of a version that it lists.
  Result<ReachableFiles> LoadTable(const std::string& owner_id);

  // Fails with kUnavailable instead of returning an incomplete table.
  Result<std::shared_ptr<const FileTable>> LoadCompleteTable(const std::string& owner_id);

  // Returns GetListTime of one of the last 50,000 deleted files that a change log has named, or
  // that left a table on this node.
  std::optional<int64_t> FindDeletedFileTime(const std::string& owner_id,
                                             const std::string& file_id) const;

  // Returns the owners whose cached tables have obsolete files.
  std::vector<std::string> ListOwnersWithObsoleteFiles() const;

  // Drops the tables of all other matters, and those of people that have not been used lately
  // and have no obsolete file.
  void DropUnusedTables(const std::set<std::string>& matter_ids,
                        std::chrono::steady_clock::time_point now);

  // True if the next LoadTable of some matter would list all its files again.
  bool HasOutdatedTable() const;

 private:
  using Clock = std::chrono::steady_clock;

  struct OwnerState {
    std::mutex load_mutex;    // Precedes `mutex_`, which guards the other fields.
    BlobManifests manifests;  // `load_mutex` guards it.
    ReachableFiles files;
    std::optional<Clock::time_point> incomplete_since_time;
    std::map<std::string, std::set<std::string>> changed_blob_ids;  // By file ID.
    bool needs_reload = true;
    Clock::time_point reload_time;

    bool IsOutdated() const;
  };

  void ApplyChangeLog(const std::vector<FileLogLine>& previous,
                      const std::vector<FileLogLine>& log);
  void RecordDeletedFile(const std::string& owner_id, const std::string& file_id, int64_t unix_ms);
  void RecordDeletedFiles(const FileTable& previous, const FileTable& current);
  // Needs `state.load_mutex`. Returns true if it has listed all files, or misses a blob whose
  // deletion it did not know at its start.
  Result<bool> UpdateTable(const std::string& owner_id, OwnerState& state, bool is_first_pass);
  // Lists the files with `file_ids` again, or adds all files for an empty ID. `is_complete` is
  // false if the list of the other `manifests` was incomplete.
  Result<ReachableFiles> ListChangedFiles(const std::string& owner_id,
                                          const std::set<std::string>& file_ids, bool is_complete,
                                          BlobManifests& manifests);

  ClusterClient& client_;
  std::mutex log_mutex_;  // Orders the reads of the logs. Precedes `mutex_`.
  RegistryEntries log_entries_;
  uint64_t change_count_ = 0;
  mutable std::mutex mutex_;
  std::map<std::string, std::vector<FileLogLine>> logs_;     // By registry key.
  std::set<std::string> deleted_blob_ids_;                   // Of `logs_`.
  std::map<std::string, uint64_t> unfinished_write_ages_s_;  // By change ID.
  std::map<std::string, std::shared_ptr<OwnerState>> owners_;
  std::map<std::string, int64_t> deleted_file_times_;  // By owner ID and file ID.
  std::deque<std::string> deleted_file_keys_;          // Oldest first.
};

}  // namespace seqsplit
