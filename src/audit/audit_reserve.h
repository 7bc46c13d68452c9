#pragma once

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "audit/audit_entry.h"
#include "base/posix_file.h"

namespace seqsplit {

// A preallocated file for the batches that no majority confirms. It accepts them while its disk is
// full, and outlasts a reboot, unlike the spool. Its functions wait for the disk. Not thread-safe.
class AuditReserve {
 public:
  static constexpr size_t kCapacityBytes = size_t{1} << 20;

  // Reads and allocates the file `audit-reserve` in `data_directory`.
  explicit AuditReserve(const std::filesystem::path& data_directory);

  // Returns the batches that earlier processes have left, once. They stay in the file.
  std::vector<std::vector<AuditEntry>> TakeRecoveredBatches();

  // Completes an allocation that has failed.
  Status AllocateFile();

  // Syncs `batches`, which are results of EncodeAuditEntries, except those whose entries it has.
  // Fails with kLimitExceeded if it has omitted one for lack of space.
  Status AppendBatches(std::span<const std::string> batches);

  // Overwrites all batches with zeros.
  Status EraseBatches();

 private:
  void AddEntryIds(std::span<const AuditEntry> entries);

  const std::filesystem::path path_;
  // Has each batch after its size in 4 little-endian bytes, and then zeros.
  std::optional<PosixFile> file_;
  size_t allocated_byte_count_ = 0;
  size_t end_offset_ = 0;        // Of the last intact batch.
  size_t dirty_end_offset_ = 0;  // Only zeros follow it.
  std::set<std::string> entry_ids_;
  std::vector<std::vector<AuditEntry>> recovered_batches_;
};

}  // namespace seqsplit
