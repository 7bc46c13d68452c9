#include "backup/archive.h"

#include "backup/chunk_file.h"
#include "base/file.h"

namespace seqsplit {
namespace {

constexpr uint32_t kMaxEntrySize = 1U << 30;

bool IsFileName(const std::string& name) {
  return !name.empty() && !name.starts_with('.') && !name.contains('/') && !name.contains('\0');
}

bool HasValidFileName(const wire::ArchiveEntry& entry) {
  if (entry.has_vocabulary_file()) return IsFileName(entry.vocabulary_file().name());
  return !entry.has_authority_file() || IsFileName(entry.authority_file().name());
}

}  // namespace

Result<std::string> ReadPassphraseFile(const std::filesystem::path& path) {
  SEQSPLIT_ASSIGN_OR_RETURN(std::string text, ReadFile(path));
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  text = text.substr(0, text.find_first_of("\r\n"));
  if (text.empty() || text.contains('\0')) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the first line of {} must be the passphrase, in UTF-8", path.string());
  }
  return text;
}

ArchiveWriter::ArchiveWriter(std::unique_ptr<ArchiveChunkWriter> chunks)
    : chunks_(std::move(chunks)) {}
ArchiveWriter::ArchiveWriter(ArchiveWriter&&) noexcept = default;
ArchiveWriter::~ArchiveWriter() = default;

Result<ArchiveWriter> ArchiveWriter::Create(const std::filesystem::path& path,
                                            const std::optional<std::string>& passphrase) {
  SEQSPLIT_ASSIGN_OR_RETURN(auto chunks, ArchiveChunkWriter::Create(path, passphrase));
  return ArchiveWriter(std::move(chunks));
}

Status ArchiveWriter::AppendEntry(const wire::ArchiveEntry& entry) {
  const size_t byte_count = entry.ByteSizeLong();
  if (byte_count > kMaxEntrySize) {
    return MakeError(ErrorCode::kLimitExceeded, "an archive entry has {} bytes; the limit is {}",
                     byte_count, kMaxEntrySize);
  }
  SEQSPLIT_RETURN_IF_ERROR(chunks_->AppendBytes(EncodeUint32(byte_count)));
  return chunks_->AppendBytes(entry.SerializeAsString());
}

Result<uint64_t> ArchiveWriter::Commit() { return chunks_->Commit(); }

ArchiveReader::ArchiveReader(std::unique_ptr<ArchiveChunkReader> chunks)
    : chunks_(std::move(chunks)) {}
ArchiveReader::ArchiveReader(ArchiveReader&&) noexcept = default;
ArchiveReader::~ArchiveReader() = default;

Result<ArchiveReader> ArchiveReader::Open(const std::filesystem::path& path,
                                          const std::optional<std::string>& passphrase) {
  SEQSPLIT_ASSIGN_OR_RETURN(auto chunks, ArchiveChunkReader::Open(path, passphrase));
  return ArchiveReader(std::move(chunks));
}

Result<std::optional<wire::ArchiveEntry>> ArchiveReader::ReadEntry() {
  while (true) {
    SEQSPLIT_ASSIGN_OR_RETURN(const bool is_at_end, chunks_->IsAtEnd());
    if (is_at_end) return std::nullopt;
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string size_field, chunks_->ReadBytes(sizeof(uint32_t)));
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string bytes,
                              chunks_->ReadBytes(DecodeUint32(size_field)));
    wire::ArchiveEntry entry;
    if (!entry.ParseFromString(bytes) || !HasValidFileName(entry)) {
      return MakeError(ErrorCode::kDataCorrupt, "{} is damaged: it has an invalid entry",
                       chunks_->GetPath().string());
    }
    if (entry.kind_case() != wire::ArchiveEntry::KIND_NOT_SET) return entry;
    if (!entry.is_optional()) {
      return MakeError(ErrorCode::kUnsupported,
                       "{} has a kind of entry that only a later release of seqsplit can read",
                       chunks_->GetPath().string());
    }
  }
}

bool ArchiveReader::IsEncrypted() const { return chunks_->IsEncrypted(); }

Status VisitArchiveEntries(const std::filesystem::path& path,
                           const std::optional<std::string>& passphrase,
                           const std::function<Status(wire::ArchiveEntry&)>& visit) {
  SEQSPLIT_ASSIGN_OR_RETURN(ArchiveReader reader, ArchiveReader::Open(path, passphrase));
  while (true) {
    SEQSPLIT_ASSIGN_OR_RETURN(std::optional<wire::ArchiveEntry> entry, reader.ReadEntry());
    if (!entry) return {};
    SEQSPLIT_RETURN_IF_ERROR(visit(*entry));
  }
}

}  // namespace seqsplit
