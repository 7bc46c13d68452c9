#pragma once

// Streaming access to backup archives. Memory use is one chunk of 1 MiB and one entry, plus 64 MiB
// while a key is derived from a passphrase. The classes are not thread-safe.

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "backup/archive.pb.h"
#include "base/error.h"

namespace seqsplit {

class ArchiveChunkReader;
class ArchiveChunkWriter;

// Returns the first line of the file, without a UTF-8 byte order mark and the line ending. Fails
// with kInvalidArgument if that is empty or has a NUL byte, as UTF-16 does.
Result<std::string> ReadPassphraseFile(const std::filesystem::path& path);

// Writes a temporary file of mode 0600 in the directory of `path`. Only Commit replaces `path`; a
// writer that is destroyed before that deletes the temporary file.
class ArchiveWriter {
 public:
  // With a passphrase, the archive is encrypted. Fails with kConflict if another process is writing
  // `path`, and with kInvalidArgument if `path` exists and is not a regular file.
  static Result<ArchiveWriter> Create(const std::filesystem::path& path,
                                      const std::optional<std::string>& passphrase);

  ArchiveWriter(ArchiveWriter&&) noexcept;
  ~ArchiveWriter();

  // After a failure, the writer can only be destroyed.
  Status AppendEntry(const wire::ArchiveEntry& entry);

  // Ends the archive, syncs it and renames it to `path`. Returns the file's size.
  Result<uint64_t> Commit();

 private:
  explicit ArchiveWriter(std::unique_ptr<ArchiveChunkWriter> chunks);

  std::unique_ptr<ArchiveChunkWriter> chunks_;
};

// Errors name the path. A truncated or damaged archive gives kDataCorrupt, a missing or wrong
// passphrase kUnauthenticated, a later release's version or entry kind kUnsupported, and a file
// that is no archive kInvalidArgument.
class ArchiveReader {
 public:
  // `passphrase` is ignored if the archive is not encrypted.
  static Result<ArchiveReader> Open(const std::filesystem::path& path,
                                    const std::optional<std::string>& passphrase);

  ArchiveReader(ArchiveReader&&) noexcept;
  ~ArchiveReader();

  // Returns the next entry, whose checksum is verified, or nothing at the verified end. The name of
  // a file entry is a single path component.
  Result<std::optional<wire::ArchiveEntry>> ReadEntry();

  bool IsEncrypted() const;

 private:
  explicit ArchiveReader(std::unique_ptr<ArchiveChunkReader> chunks);

  std::unique_ptr<ArchiveChunkReader> chunks_;
};

// Calls `visit` with each entry, and stops at its first error. Damage is found only when it is
// reached, so a caller that must not act on a damaged archive reads it twice.
Status VisitArchiveEntries(const std::filesystem::path& path,
                           const std::optional<std::string>& passphrase,
                           const std::function<Status(wire::ArchiveEntry&)>& visit);

}  // namespace seqsplit
