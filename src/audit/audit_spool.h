#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "audit/audit_entry.h"
#include "base/posix_file.h"

namespace seqsplit {

// Keeps audit entries in local files until a majority has them, so that they survive a crash of the
// process. The files are not synced. Only its own thread writes them, so a hung disk blocks no
// caller for longer than one timeout. Thread-safe.
class AuditSpool {
 public:
  // If `directory` is not writable, this logs a warning, and the object stores nothing.
  explicit AuditSpool(const std::filesystem::path& directory);

  // Returns the entries of earlier processes. Their sequence numbers are 1 to their count.
  std::vector<AuditEntry> TakeRecoveredEntries() { return std::exchange(recovered_entries_, {}); }

  // Returns at once, with the sequence number of `entry`.
  uint64_t Append(const AuditEntry& entry);

  // Blocks until the appended entries are written, unless a write has recently timed out.
  void WaitForWrites();

  // Lets the entries up to `sequence_number` be erased.
  void ReleaseEntries(uint64_t sequence_number);

 private:
  using Clock = std::chrono::steady_clock;

  // A sequence of results of EncodeAuditEntries, each after its length in 32 bits.
  struct SpoolFile {
    PosixFile file;
    uint64_t byte_count = 0;
    uint64_t last_sequence_number = 0;
  };

  Status RecoverFiles(const std::filesystem::path& directory);
  void RunWriter(const std::stop_token& stop_token);
  Status WriteEntries(std::span<const AuditEntry> entries, uint64_t last_sequence_number);
  Status TruncateReleasedFiles(uint64_t released_count);

  std::vector<AuditEntry> recovered_entries_;
  // Two files alternate, so that one can be truncated while entries keep arriving.
  std::vector<SpoolFile> files_;
  size_t active_index_ = 0;
  std::mutex mutex_;  // Guards the fields below.
  std::condition_variable_any work_condition_;
  std::condition_variable write_condition_;
  std::vector<AuditEntry> queue_;
  uint64_t appended_count_ = 0;
  uint64_t written_count_ = 0;
  uint64_t released_count_ = 0;
  Clock::time_point next_wait_time_;
  std::jthread writer_thread_;
};

}  // namespace seqsplit
