#pragma once

// The container of an archive: a preamble, then a byte stream in protected chunks, the last of
// which is marked. archive.h states the failure behaviour.

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "backup/chunk_codec.h"
#include "base/posix_file.h"

namespace seqsplit {

// Little-endian. DecodeUint32 reads the first four bytes.
std::string EncodeUint32(uint32_t value);
uint32_t DecodeUint32(std::string_view bytes);

// True if the file starts as an archive does.
Result<bool> HasArchiveSignature(const std::filesystem::path& path);

class ArchiveChunkWriter {
 public:
  static Result<std::unique_ptr<ArchiveChunkWriter>> Create(
      const std::filesystem::path& path, const std::optional<std::string>& passphrase);

  ArchiveChunkWriter(std::filesystem::path path, PosixFile partial_file)
      : path_(std::move(path)), partial_file_(std::move(partial_file)) {}
  ~ArchiveChunkWriter();

  Status AppendBytes(std::string_view bytes);
  Result<uint64_t> Commit();

 private:
  Status WriteBytes(std::string_view bytes);
  Status WriteChunk(bool is_last);

  const std::filesystem::path path_;
  const PosixFile partial_file_;
  std::unique_ptr<ArchiveChunkCodec> codec_;
  std::string payload_;
  uint64_t file_offset_ = 0;
  bool is_renamed_ = false;
};

class ArchiveChunkReader {
 public:
  static Result<std::unique_ptr<ArchiveChunkReader>> Open(
      const std::filesystem::path& path, const std::optional<std::string>& passphrase);

  ArchiveChunkReader(PosixFile file, uint64_t file_size)
      : file_(std::move(file)), file_size_(file_size) {}

  Result<bool> IsAtEnd();
  Result<std::string> ReadBytes(size_t byte_count);

  const std::filesystem::path& GetPath() const { return file_.GetPath(); }
  bool IsEncrypted() const { return is_encrypted_; }

 private:
  Result<std::string> ReadFileBytes(size_t byte_count);
  Status ReadPreamble(const std::optional<std::string>& passphrase);
  Status ReadChunk();
  std::unexpected<Error> MakeDamageError(uint64_t offset) const;

  const PosixFile file_;
  const uint64_t file_size_;
  std::unique_ptr<ArchiveChunkCodec> codec_;
  std::string payload_;
  size_t payload_offset_ = 0;
  uint64_t file_offset_ = 0;
  bool is_encrypted_ = false;
  bool has_read_last_chunk_ = false;
};

}  // namespace seqsplit
