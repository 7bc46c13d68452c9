#include "backup/chunk_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/bytes.h"
#include "base/crypto.h"

namespace seqsplit {
namespace {

constexpr std::string_view kMagic = "seqsplit-backup\n";
constexpr uint32_t kFormatVersion = 1;
constexpr size_t kPreambleChecksumSize = 32;
constexpr size_t kMaxPayloadSize = size_t{1} << 20;
constexpr uint32_t kLastChunkFlag = 1U << 31;

// The name is fixed, so that the next backup deletes what a killed one has left.
Result<PosixFile> CreatePartialFile(const std::filesystem::path& path) {
  const std::filesystem::path partial_path = path.string() + ".partial";
  const auto conflict =
      MakeError(ErrorCode::kConflict, "another process is writing {}", partial_path.string());
  const Result<PosixFile> stale_file = PosixFile::Open(partial_path, O_WRONLY | O_NOFOLLOW);
  if (stale_file) {
    if (!stale_file->TryLock()) return conflict;
    unlink(partial_path.c_str());
  }
  Result<PosixFile> file = PosixFile::Open(partial_path, O_WRONLY | O_CREAT | O_EXCL, 0600);
  if (file && !file->TryLock()) return conflict;
  return file;
}

}  // namespace

std::string EncodeUint32(uint32_t value) { return std::string(ViewAsBytes(std::span(&value, 1))); }

uint32_t DecodeUint32(std::string_view bytes) {
  uint32_t value = 0;
  std::memcpy(&value, bytes.data(), std::min(bytes.size(), sizeof(value)));
  return value;
}

Result<bool> HasArchiveSignature(const std::filesystem::path& path) {
  SEQSPLIT_ASSIGN_OR_RETURN(const PosixFile file, PosixFile::Open(path, O_RDONLY));
  SEQSPLIT_ASSIGN_OR_RETURN(const uint64_t file_size, file.GetSize());
  std::string bytes(std::min(kMagic.size(), file_size), '\0');
  SEQSPLIT_RETURN_IF_ERROR(file.ReadAt(0, std::as_writable_bytes(std::span(bytes))));
  return bytes == kMagic;
}

Result<std::unique_ptr<ArchiveChunkWriter>> ArchiveChunkWriter::Create(
    const std::filesystem::path& path, const std::optional<std::string>& passphrase) {
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::symlink_status(path, error);
  if (!path.has_filename() || (exists(status) && !is_regular_file(status))) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "cannot write an archive to '{}', which is not a regular file", path.string());
  }
  SEQSPLIT_ASSIGN_OR_RETURN(PosixFile file, CreatePartialFile(path));
  auto writer = std::make_unique<ArchiveChunkWriter>(path, std::move(file));
  std::string parameters;
  if (passphrase) {
    SEQSPLIT_ASSIGN_OR_RETURN(EncryptingCodec encryption, CreateEncryptingCodec(*passphrase));
    writer->codec_ = std::move(encryption.codec);
    parameters = std::move(encryption.parameters);
  } else {
    writer->codec_ = CreateChecksumCodec();
  }
  const std::string preamble = std::string(kMagic) + EncodeUint32(kFormatVersion) +
                               EncodeUint32(parameters.size()) + parameters;
  SEQSPLIT_RETURN_IF_ERROR(writer->WriteBytes(preamble + ComputeSha256(preamble)));
  return writer;
}

ArchiveChunkWriter::~ArchiveChunkWriter() {
  if (!is_renamed_) unlink(partial_file_.GetPath().c_str());
}

Status ArchiveChunkWriter::AppendBytes(std::string_view bytes) {
  while (!bytes.empty()) {
    if (payload_.size() == kMaxPayloadSize) SEQSPLIT_RETURN_IF_ERROR(WriteChunk(/*is_last=*/false));
    const std::string_view part = bytes.substr(0, kMaxPayloadSize - payload_.size());
    payload_ += part;
    bytes.remove_prefix(part.size());
  }
  return {};
}

Result<uint64_t> ArchiveChunkWriter::Commit() {
  SEQSPLIT_RETURN_IF_ERROR(WriteChunk(/*is_last=*/true));
  SEQSPLIT_RETURN_IF_ERROR(partial_file_.Sync());
  SEQSPLIT_RETURN_IF_ERROR(RenamePath(partial_file_.GetPath(), path_));
  is_renamed_ = true;
  SEQSPLIT_RETURN_IF_ERROR(SyncParentDirectory(path_));
  return file_offset_;
}

Status ArchiveChunkWriter::WriteBytes(std::string_view bytes) {
  SEQSPLIT_RETURN_IF_ERROR(partial_file_.WriteAt(file_offset_, bytes));
  // Gigabytes of dirty pages would delay the syncs of a node that uses the same disk.
  SEQSPLIT_RETURN_IF_ERROR(partial_file_.SyncRange(file_offset_, bytes.size()));
  file_offset_ += bytes.size();
  return {};
}

Status ArchiveChunkWriter::WriteChunk(bool is_last) {
  const std::string header = EncodeUint32(payload_.size() | (is_last ? kLastChunkFlag : 0));
  SEQSPLIT_RETURN_IF_ERROR(WriteBytes(header + codec_->EncodeChunk(payload_, header)));
  payload_.clear();
  return {};
}

Result<std::unique_ptr<ArchiveChunkReader>> ArchiveChunkReader::Open(
    const std::filesystem::path& path, const std::optional<std::string>& passphrase) {
  SEQSPLIT_ASSIGN_OR_RETURN(PosixFile file, PosixFile::Open(path, O_RDONLY));
  SEQSPLIT_ASSIGN_OR_RETURN(const uint64_t file_size, file.GetSize());
  auto reader = std::make_unique<ArchiveChunkReader>(std::move(file), file_size);
  SEQSPLIT_RETURN_IF_ERROR(reader->ReadPreamble(passphrase));
  return reader;
}

Result<bool> ArchiveChunkReader::IsAtEnd() {
  while (payload_offset_ == payload_.size()) {
    if (has_read_last_chunk_) return true;
    SEQSPLIT_RETURN_IF_ERROR(ReadChunk());
  }
  return false;
}

Result<std::string> ArchiveChunkReader::ReadBytes(size_t byte_count) {
  std::string bytes;
  while (bytes.size() < byte_count) {
    SEQSPLIT_ASSIGN_OR_RETURN(const bool is_at_end, IsAtEnd());
    if (is_at_end) return MakeDamageError(file_offset_);
    const size_t part_size = std::min(byte_count - bytes.size(), payload_.size() - payload_offset_);
    bytes.append(payload_, payload_offset_, part_size);
    payload_offset_ += part_size;
  }
  return bytes;
}

Result<std::string> ArchiveChunkReader::ReadFileBytes(size_t byte_count) {
  if (byte_count > file_size_ - file_offset_) {
    return MakeError(ErrorCode::kDataCorrupt,
                     "{} is truncated: it ends after {} bytes, before the end of the archive",
                     GetPath().string(), file_size_);
  }
  std::string bytes(byte_count, '\0');
  SEQSPLIT_RETURN_IF_ERROR(file_.ReadAt(file_offset_, std::as_writable_bytes(std::span(bytes))));
  file_offset_ += byte_count;
  return bytes;
}

Status ArchiveChunkReader::ReadPreamble(const std::optional<std::string>& passphrase) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string magic,
                            ReadFileBytes(std::min(kMagic.size(), file_size_)));
  if (!kMagic.starts_with(magic)) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is not an archive of `seqsplit backup`",
                     GetPath().string());
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string version, ReadFileBytes(sizeof(uint32_t)));
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string size_field, ReadFileBytes(sizeof(uint32_t)));
  if (DecodeUint32(size_field) > kMaxPayloadSize) return MakeDamageError(0);
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string parameters, ReadFileBytes(DecodeUint32(size_field)));
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string checksum, ReadFileBytes(kPreambleChecksumSize));
  if (checksum != ComputeSha256(magic + version + size_field + parameters)) {
    return MakeDamageError(0);
  }
  if (DecodeUint32(version) != kFormatVersion) {
    return MakeError(ErrorCode::kUnsupported,
                     "{} has format version {}, which only a later release of seqsplit can read",
                     GetPath().string(), DecodeUint32(version));
  }
  is_encrypted_ = !parameters.empty();
  if (!is_encrypted_) {
    codec_ = CreateChecksumCodec();
    return {};
  }
  if (parameters.size() != kEncryptionParametersSize) return MakeDamageError(0);
  if (!passphrase) {
    return MakeError(ErrorCode::kUnauthenticated, "{} is encrypted, so it needs --passphrase-file",
                     GetPath().string());
  }
  Result<std::unique_ptr<ArchiveChunkCodec>> codec = CreateDecryptingCodec(*passphrase, parameters);
  if (!codec) {
    return MakeError(codec.error().code, "cannot decrypt {}: {}", GetPath().string(),
                     codec.error().message);
  }
  codec_ = *std::move(codec);
  return {};
}

Status ArchiveChunkReader::ReadChunk() {
  const uint64_t chunk_offset = file_offset_;
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string header, ReadFileBytes(sizeof(uint32_t)));
  const size_t payload_size = DecodeUint32(header) & ~kLastChunkFlag;
  if (payload_size > kMaxPayloadSize) return MakeDamageError(chunk_offset);
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string chunk,
                            ReadFileBytes(payload_size + codec_->GetOverhead()));
  std::optional<std::string> payload = codec_->DecodeChunk(chunk, header);
  if (!payload) return MakeDamageError(chunk_offset);
  const bool is_last = (DecodeUint32(header) & kLastChunkFlag) != 0;
  if (is_last && file_offset_ != file_size_) return MakeDamageError(file_offset_);
  has_read_last_chunk_ = is_last;
  payload_ = *std::move(payload);
  payload_offset_ = 0;
  return {};
}

std::unexpected<Error> ArchiveChunkReader::MakeDamageError(uint64_t offset) const {
  return MakeError(ErrorCode::kDataCorrupt, "{} is damaged in the chunk that starts at byte {}",
                   GetPath().string(), offset);
}

}  // namespace seqsplit
