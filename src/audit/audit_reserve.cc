#include "audit/audit_reserve.h"

#include <fcntl.h>
#include <google/protobuf/io/coded_stream.h>

#include <algorithm>

#include "base/file.h"

namespace seqsplit {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

std::string PrependSize(const std::string& batch) {
  std::string size(sizeof(uint32_t), '\0');
  CodedOutputStream::WriteLittleEndian32ToArray(batch.size(),
                                                reinterpret_cast<uint8_t*>(size.data()));
  return size + batch;
}

}  // namespace

AuditReserve::AuditReserve(const std::filesystem::path& data_directory)
    : path_(data_directory / "audit-reserve") {
  const std::string bytes = ReadFile(path_).value_or("");
  CodedInputStream stream(reinterpret_cast<const uint8_t*>(bytes.data()),
                          static_cast<int>(bytes.size()));
  uint32_t size = 0;
  std::string batch;
  // A crash can leave an incomplete last batch, which fails its checksum.
  while (stream.ReadLittleEndian32(&size) && size <= bytes.size() &&
         stream.ReadString(&batch, static_cast<int>(size))) {
    Result<std::vector<AuditEntry>> entries = DecodeAuditEntries(batch);
    if (!entries || entries->empty()) break;
    AddEntryIds(*entries);
    recovered_batches_.push_back(*std::move(entries));
    end_offset_ = stream.CurrentPosition();
  }
  dirty_end_offset_ = std::max(end_offset_, bytes.find_last_not_of('\0') + 1);
  std::ignore = AllocateFile();  // The owner repeats it.
}

std::vector<std::vector<AuditEntry>> AuditReserve::TakeRecoveredBatches() {
  return std::exchange(recovered_batches_, {});
}

Status AuditReserve::AllocateFile() {
  if (allocated_byte_count_ >= kCapacityBytes) return {};
  if (!file_) {
    SEQSPLIT_ASSIGN_OR_RETURN(PosixFile file, PosixFile::Open(path_, O_RDWR | O_CREAT, 0600));
    file_.emplace(std::move(file));
  }
  SEQSPLIT_ASSIGN_OR_RETURN(allocated_byte_count_, file_->GetSize());
  if (allocated_byte_count_ >= kCapacityBytes) return {};
  // The first write to a range of fallocate(2) changes metadata, which can need a free block.
  SEQSPLIT_RETURN_IF_ERROR(file_->WriteAt(
      allocated_byte_count_, std::string(kCapacityBytes - allocated_byte_count_, '\0')));
  SEQSPLIT_RETURN_IF_ERROR(file_->Sync());
  return SyncParentDirectory(path_);
}

Status AuditReserve::AppendBatches(std::span<const std::string> batches) {
  std::string bytes;
  std::vector<AuditEntry> added_entries;
  size_t omitted_count = 0;
  for (const std::string& batch : batches) {
    SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<AuditEntry> entries, DecodeAuditEntries(batch));
    if (std::ranges::all_of(
            entries, [&](const AuditEntry& entry) { return entry_ids_.contains(entry.id()); }))
      continue;
    const std::string record = PrependSize(batch);
    if (!file_ || end_offset_ + bytes.size() + record.size() > kCapacityBytes) {
      omitted_count += entries.size();
      continue;
    }
    bytes += record;
    std::ranges::copy(entries, std::back_inserter(added_entries));
  }
  if (file_ && !bytes.empty()) {
    dirty_end_offset_ = std::max(dirty_end_offset_, end_offset_ + bytes.size());
    SEQSPLIT_RETURN_IF_ERROR(file_->WriteAt(end_offset_, bytes));
    SEQSPLIT_RETURN_IF_ERROR(file_->Sync());
    end_offset_ += bytes.size();
    AddEntryIds(added_entries);
  }
  if (omitted_count == 0) return {};
  return MakeError(ErrorCode::kLimitExceeded, "{} has no space for {} entries", path_.string(),
                   omitted_count);
}

Status AuditReserve::EraseBatches() {
  if (!file_ || dirty_end_offset_ == 0) return {};
  end_offset_ = 0;
  entry_ids_.clear();
  SEQSPLIT_RETURN_IF_ERROR(file_->WriteAt(0, std::string(dirty_end_offset_, '\0')));
  SEQSPLIT_RETURN_IF_ERROR(file_->Sync());
  dirty_end_offset_ = 0;
  return {};
}

void AuditReserve::AddEntryIds(std::span<const AuditEntry> entries) {
  for (const AuditEntry& entry : entries) entry_ids_.insert(entry.id());
}

}  // namespace seqsplit
