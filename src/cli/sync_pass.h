#pragma once

// Compares a directory with a matter, and makes the changes. No state is kept on the computer.

#include <mutex>
#include <set>

#include "cli/matter_client.h"
#include "cli/sync_plan.h"

namespace seqsplit {

struct SyncOptions {
  std::filesystem::path directory;
  std::string matter_name;
  std::string text_encoding;
  std::string person_id;  // Of the caller.
  bool watches = false;
  bool prunes = false;
};

// All fields are 0 for a file whose status cannot be read.
struct FileVersion {
  uintmax_t byte_count = 0;
  int64_t modification_time_ns = 0;
  int64_t change_time_ns = 0;

  bool operator==(const FileVersion&) const = default;
};

using DirectoryScan = std::map<std::filesystem::path, FileVersion>;  // By relative path.

Result<DirectoryScan> ScanDirectory(const std::filesystem::path& directory);

struct PassResult {
  size_t failure_count = 0;  // Of files that could not be stored.
  bool is_final = true;      // Another pass over the same files would do nothing.
};

class DirectorySync {
 public:
  DirectorySync(const SyncOptions& options, MatterClient& client, size_t job_count)
      : options_(options), client_(client), job_count_(job_count) {}

  // Makes the matter equal to the directory, except for the files that differ from `earlier_scan`,
  // which are being written.
  Result<PassResult> RunPass(const DirectoryScan& earlier_scan);

 private:
  struct HashedFile {
    std::filesystem::path path;
    FileVersion version;
    LocalFile file;
  };

  struct PassState {
    size_t upload_count = 0;
    size_t move_count = 0;
    size_t deletion_count = 0;
    std::map<std::string, std::string> failures;  // Messages by path.
    std::vector<const StoredFile*> shared_files;  // They stay for another source.
    std::set<std::string> written_paths;          // See LocalFile::was_written.
    std::set<std::string> refused_paths;  // A stored file's other sources prevented their change.
    bool has_conflict = false;            // Another client's change has outdated a removal.
    bool is_final = true;
  };

  // Returns the plan that remains after the uploads and moves.
  Result<SyncPlan> WriteFiles(const DirectoryScan& earlier_scan);
  Result<SyncPlan> BuildPlan(const DirectoryScan& earlier_scan);
  LocalFile HashFile(const std::filesystem::path& path, const FileVersion& version);
  Result<std::string> ReadVersion(const std::filesystem::path& path,
                                  const FileVersion& version) const;
  // These three fail only for a cause that also applies to the other files.
  Status WriteFile(const PlannedWrite& write);
  Status UploadFile(const PlannedWrite& write);
  Status RemoveFile(const PlannedRemoval& removal);
  // Runs `run_job` for each index below `count`, until one fails.
  Status RunJobs(const char* label, size_t count, const std::function<Status(size_t)>& run_job);
  void ReportFailure(const std::string& path, const Error& error);
  void ReportKeptFiles(SyncPlan plan);

  const SyncOptions& options_;
  MatterClient& client_;
  const size_t job_count_;
  std::vector<StoredFile> stored_files_;
  size_t local_file_count_ = 0;
  // A watcher prints only what differs from these two.
  std::map<std::string, std::string> previous_failures_;
  std::string previous_kept_report_;
  std::mutex mutex_;  // Guards the values of the fields below while jobs run.
  std::map<std::string, HashedFile> hashed_files_;  // By encoded path.
  PassState state_;
};

}  // namespace seqsplit
