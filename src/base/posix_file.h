#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "base/error.h"

namespace seqsplit {

// Owns a file descriptor. Positioned reads and writes are thread-safe. Functions fail with
// kNotFound or kIoFailure, and the message names the path.
class PosixFile {
 public:
  // `flags` and `mode` are those of open(2).
  static Result<PosixFile> Open(const std::filesystem::path& path, int flags, int mode = 0644);

  PosixFile(PosixFile&& other) noexcept
      : path_(std::move(other.path_)), descriptor_(std::exchange(other.descriptor_, -1)) {}
  PosixFile& operator=(PosixFile&&) = delete;
  ~PosixFile();

  const std::filesystem::path& GetPath() const { return path_; }
  Result<uint64_t> GetSize() const;

  // Returns the device, inode, size and timestamps as text that changes when the file is written.
  Result<std::string> GetVersion() const;

  // Fails if the file ends before `destination` is full.
  Status ReadAt(uint64_t offset, std::span<std::byte> destination) const;
  Status WriteAt(uint64_t offset, std::string_view bytes) const;
  Status Truncate(uint64_t byte_count = 0) const;
  Status Sync() const;
  // Writes the range's dirty pages to the device, without the file's metadata.
  Status SyncRange(uint64_t offset, uint64_t byte_count) const;
  void DropCachedPages() const;

  // Takes an exclusive advisory lock, which ends when this object is destroyed or the process dies.
  bool TryLock() const;

 private:
  friend class MappedFile;

  PosixFile(std::filesystem::path path, int descriptor)
      : path_(std::move(path)), descriptor_(descriptor) {}

  std::filesystem::path path_;
  int descriptor_;
};

// A read-only memory mapping of a whole file. Thread-safe. Moving it keeps the bytes' address.
class MappedFile {
 public:
  static Result<MappedFile> Open(const std::filesystem::path& path);

  const std::filesystem::path& GetPath() const { return file_.GetPath(); }
  std::string_view GetBytes() const { return {data_.get(), data_.get_deleter().byte_count}; }

  // Returns PosixFile::GetVersion as it was when the file was opened.
  const std::string& GetVersion() const { return version_; }

  // Fails with kIoFailure if the file was written since it was opened.
  Status CheckUnchanged() const;

 private:
  struct Unmapper {
    size_t byte_count;
    void operator()(char* data) const;
  };

  MappedFile(PosixFile file, std::string version, char* data, size_t byte_count)
      : file_(std::move(file)), version_(std::move(version)), data_(data, {byte_count}) {}

  PosixFile file_;
  std::string version_;
  std::unique_ptr<char, Unmapper> data_;
};

// Makes the creation of `path` survive a power loss.
Status SyncParentDirectory(const std::filesystem::path& path);

// Creates `directory` and its parents unless they exist, and syncs the parent of each new one.
Status CreateDirectories(const std::filesystem::path& directory);

Status RenamePath(const std::filesystem::path& old_path, const std::filesystem::path& new_path);

// Returns false for a path that cannot be inspected too.
bool PathExists(const std::filesystem::path& path);

}  // namespace seqsplit
