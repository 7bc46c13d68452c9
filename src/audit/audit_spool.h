#pragma once

#include <optional>
#include <vector>

#include "audit/audit_entry.h"
#include "base/posix_file.h"

namespace seqsplit {

// Keeps audit entries in files of /dev/shm until a majority has them. They survive a crash of the
// process, and no write waits for a disk. After a failure, it logs a warning. Not thread-safe.
class AuditSpool {
 public:
  struct RecoveredFile {
    std::filesystem::path path;
    std::vector<AuditEntry> entries;  // Not empty.
  };

  // The names of the files start with a random ID, which it stores in `data_directory`.
  explicit AuditSpool(const std::filesystem::path& data_directory);

  // Returns the files that earlier processes have left. The caller removes them.
  std::vector<RecoveredFile> RecoverFiles() const;

  void Append(const AuditEntry& entry);

  // Returns the file with the entries since the previous call, or an empty path. The caller removes
  // it.
  std::filesystem::path FinishFile();

 private:
  Status WriteEntry(const AuditEntry& entry);

  std::string name_prefix_;        // Empty if the ID cannot be stored.
  std::optional<PosixFile> file_;  // Length-delimited AuditEntry messages.
  uint64_t byte_count_ = 0;
  bool has_failed_ = false;
};

}  // namespace seqsplit
