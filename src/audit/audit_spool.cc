#include "audit/audit_spool.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cstring>

#include "base/bytes.h"
#include "base/file.h"

namespace seqsplit {
namespace {

// A write to the page cache takes microseconds, unless the disk or the processors are saturated.
constexpr std::chrono::milliseconds kWriteTimeout(100);
constexpr std::chrono::seconds kWaitBackoff(5);

// Returns the length of the valid prefix of `bytes`. A crash can leave an incomplete last write.
size_t ParseSpoolFile(const std::string& bytes, std::vector<AuditEntry>& entries) {
  size_t offset = 0;
  uint32_t length = 0;
  while (bytes.size() - offset >= sizeof(length)) {
    std::memcpy(&length, bytes.data() + offset, sizeof(length));
    if (length > bytes.size() - offset - sizeof(length)) break;
    auto batch = DecodeAuditEntries(bytes.substr(offset + sizeof(length), length));
    if (!batch) break;
    std::ranges::move(*batch, std::back_inserter(entries));
    offset += sizeof(length) + length;
  }
  return offset;
}

void LogFailure(const Error& error) {
  spdlog::warn("a crash can lose the audit entries of the last second's reads: {}", error.message);
}

}  // namespace

AuditSpool::AuditSpool(const std::filesystem::path& directory) {
  if (const Status status = RecoverFiles(directory); !status) LogFailure(status.error());
  appended_count_ = written_count_ = recovered_entries_.size();
  writer_thread_ = std::jthread(std::bind_front(&AuditSpool::RunWriter, this));
}

Status AuditSpool::RecoverFiles(const std::filesystem::path& directory) {
  for (const char* name : {"audit-spool-0", "audit-spool-1"}) {
    SEQSPLIT_ASSIGN_OR_RETURN(PosixFile file,
                              PosixFile::Open(directory / name, O_RDWR | O_CREAT, 0600));
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string bytes, ReadFile(file.GetPath()));
    const size_t byte_count = ParseSpoolFile(bytes, recovered_entries_);
    SEQSPLIT_RETURN_IF_ERROR(file.Truncate(byte_count));
    files_.push_back({std::move(file), byte_count, recovered_entries_.size()});
  }
  return {};
}

uint64_t AuditSpool::Append(const AuditEntry& entry) {
  const std::lock_guard lock(mutex_);
  queue_.push_back(entry);
  work_condition_.notify_one();
  return ++appended_count_;
}

void AuditSpool::WaitForWrites() {
  std::unique_lock lock(mutex_);
  if (Clock::now() < next_wait_time_) return;
  const auto is_written = [this, count = appended_count_] { return written_count_ >= count; };
  if (!write_condition_.wait_for(lock, kWriteTimeout, is_written))
    next_wait_time_ = Clock::time_point::max();
}

void AuditSpool::ReleaseEntries(uint64_t sequence_number) {
  const std::lock_guard lock(mutex_);
  released_count_ = sequence_number;
  work_condition_.notify_one();
}

void AuditSpool::RunWriter(const std::stop_token& stop_token) {
  uint64_t released_count = 0;
  bool has_failed = false;
  std::unique_lock lock(mutex_);
  const auto has_work = [&] { return !queue_.empty() || released_count_ != released_count; };
  while (work_condition_.wait(lock, stop_token, has_work)) {
    const std::vector<AuditEntry> entries = std::exchange(queue_, {});
    const uint64_t appended_count = appended_count_;
    const bool has_release = std::exchange(released_count, released_count_) != released_count_;
    lock.unlock();
    if (has_release) std::ignore = TruncateReleasedFiles(released_count);
    if (!entries.empty() && appended_count > released_count) {
      const Status status = WriteEntries(entries, appended_count);
      if (!std::exchange(has_failed, !status) && !status) LogFailure(status.error());
    }
    lock.lock();
    written_count_ = appended_count;
    if (next_wait_time_ == Clock::time_point::max()) next_wait_time_ = Clock::now() + kWaitBackoff;
    write_condition_.notify_all();
  }
}

Status AuditSpool::WriteEntries(std::span<const AuditEntry> entries,
                                uint64_t last_sequence_number) {
  if (files_.empty()) return {};
  SpoolFile& active = files_[active_index_];
  std::string bytes = EncodeAuditEntries(entries);
  const uint32_t length = bytes.size();
  bytes.insert(0, ViewAsBytes(std::span(&length, 1)));
  SEQSPLIT_RETURN_IF_ERROR(active.file.WriteAt(active.byte_count, bytes));
  active.byte_count += bytes.size();
  active.last_sequence_number = last_sequence_number;
  return {};
}

Status AuditSpool::TruncateReleasedFiles(uint64_t released_count) {
  for (size_t index = 0; index < files_.size(); ++index) {
    SpoolFile& spool_file = files_[index];
    if (spool_file.last_sequence_number > released_count) continue;
    if (spool_file.byte_count > 0) SEQSPLIT_RETURN_IF_ERROR(spool_file.file.Truncate());
    spool_file.byte_count = 0;
    active_index_ = index;
  }
  return {};
}

}  // namespace seqsplit
