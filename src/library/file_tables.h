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
  explicit FileTables(ClusterClient& client) : client_(client) {}

  // Applies the change logs in this node's registry. Returns a number that grows with each change.
  Result<uint64_t> ApplyChangeLogs();

  // The result has the changes up to the latest ApplyChangeLogs.
  Result<ReachableFiles> LoadTable(const std::string& owner_id);

  // Fails with kUnavailable instead of returning an incomplete table.
  Result<std::shared_ptr<const FileTable>> LoadCompleteTable(const std::string& owner_id);

  // Returns the first `created_unix_ms` of one of the last 50,000 files that left a table on this
  // node, also if it has been attached again.
  std::optional<int64_t> FindDeletedFileTime(const std::string& owner_id,
                                             const std::string& file_id) const;

  // Returns the owners whose cached tables have obsolete files.
  std::vector<std::string> ListOwnersWithObsoleteFiles() const;

  // Drops the tables of all other matters, and those of people that have not been used lately.
  void DropUnusedTables(const std::set<std::string>& matter_ids);

  // True if the next LoadTable of some matter would list all its files again.
  bool HasOutdatedTable() const;

 private:
  using Clock = std::chrono::steady_clock;

  struct OwnerState {
    std::mutex load_mutex;  // Precedes `mutex_`, which guards the other fields.
    FilesById manifests;    // The current one of each ID. `load_mutex` guards it.
    ReachableFiles files;
    std::optional<Clock::time_point> incomplete_since_time;
    std::set<std::string> changed_file_ids;
    bool needs_reload = true;
    Clock::time_point reload_time;

    bool IsOutdated() const;
  };

  void ApplyChangeLog(const std::vector<FileLogLine>& previous,
                      const std::vector<FileLogLine>& log);
  void RecordDeletedFiles(const FileTable& previous, const FileTable& current);
  // Lists the files with `file_ids` again, or adds all files for an empty ID.
  Result<ReachableFiles> ListChangedFiles(const std::string& owner_id,
                                          const std::set<std::string>& file_ids,
                                          FilesById& manifests);

  ClusterClient& client_;
  std::mutex log_mutex_;  // Orders the reads of the logs. Precedes `mutex_`.
  RegistryEntries log_entries_;
  uint64_t change_count_ = 0;
  mutable std::mutex mutex_;
  std::map<std::string, std::vector<FileLogLine>> logs_;  // By registry key.
  std::set<std::string> deleted_blob_ids_;                // Of `logs_`.
  std::map<std::string, std::shared_ptr<OwnerState>> owners_;
  std::map<std::string, int64_t> deleted_file_times_;  // By owner ID and file ID.
  std::deque<std::string> deleted_file_keys_;          // Oldest first.
};

}  // namespace seqsplit
