#include "base/posix_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <vector>

#include "base/file.h"

namespace seqsplit {

Result<PosixFile> PosixFile::Open(const std::filesystem::path& path, int flags, int mode) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, mode);
  if (descriptor < 0) return MakeSystemError("open", path);
  return PosixFile(path, descriptor);
}

PosixFile::~PosixFile() {
  if (descriptor_ >= 0) close(descriptor_);
}

Result<uint64_t> PosixFile::GetSize() const {
  struct stat status{};
  if (fstat(descriptor_, &status) != 0) return MakeSystemError("inspect", path_);
  return status.st_size;
}

Result<std::string> PosixFile::GetVersion() const {
  struct stat status{};
  if (fstat(descriptor_, &status) != 0) return MakeSystemError("inspect", path_);
  return fmt::format("{} {} {} {}.{} {}.{}", status.st_dev, status.st_ino, status.st_size,
                     status.st_mtim.tv_sec, status.st_mtim.tv_nsec, status.st_ctim.tv_sec,
                     status.st_ctim.tv_nsec);
}

Status PosixFile::ReadAt(uint64_t offset, std::span<std::byte> destination) const {
  while (!destination.empty()) {
    const ssize_t byte_count = pread(descriptor_, destination.data(), destination.size(), offset);
    if (byte_count < 0 && errno == EINTR) continue;
    if (byte_count < 0) return MakeSystemError("read", path_);
    if (byte_count == 0) return MakeError(ErrorCode::kIoFailure, "{} is truncated", path_.string());
    destination = destination.subspan(byte_count);
    offset += byte_count;
  }
  return {};
}

Status PosixFile::WriteAt(uint64_t offset, std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t byte_count = pwrite(descriptor_, bytes.data(), bytes.size(), offset);
    if (byte_count < 0 && errno == EINTR) continue;
    if (byte_count < 0) return MakeSystemError("write", path_);
    bytes.remove_prefix(byte_count);
    offset += byte_count;
  }
  return {};
}

Status PosixFile::Truncate(uint64_t byte_count) const {
  if (ftruncate(descriptor_, byte_count) != 0) return MakeSystemError("truncate", path_);
  return {};
}

Status PosixFile::Sync() const {
  if (fsync(descriptor_) != 0) return MakeSystemError("sync", path_);
  return {};
}

Status PosixFile::SyncRange(uint64_t offset, uint64_t byte_count) const {
  constexpr int kFlags =
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  if (sync_file_range(descriptor_, offset, byte_count, kFlags) == 0) return {};
  return MakeSystemError("write", path_);
}

void PosixFile::DropCachedPages() const {
  if (descriptor_ >= 0) posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED);
}

bool PosixFile::TryLock() const { return flock(descriptor_, LOCK_EX | LOCK_NB) == 0; }

Result<MappedFile> MappedFile::Open(const std::filesystem::path& path) {
  SEQSPLIT_ASSIGN_OR_RETURN(PosixFile file, PosixFile::Open(path, O_RDONLY));
  SEQSPLIT_ASSIGN_OR_RETURN(std::string version, file.GetVersion());
  SEQSPLIT_ASSIGN_OR_RETURN(const uint64_t byte_count, file.GetSize());
  void* data = nullptr;
  if (byte_count > 0) data = mmap(nullptr, byte_count, PROT_READ, MAP_PRIVATE, file.descriptor_, 0);
  if (data == MAP_FAILED) return MakeSystemError("map", path);
  return MappedFile(std::move(file), std::move(version), static_cast<char*>(data), byte_count);
}

Status MappedFile::CheckUnchanged() const {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string version, file_.GetVersion());
  if (version == version_) return {};
  return MakeError(ErrorCode::kIoFailure, "{} changed while it was being read", GetPath().string());
}

void MappedFile::Unmapper::operator()(char* data) const { munmap(data, byte_count); }

Status SyncParentDirectory(const std::filesystem::path& path) {
  SEQSPLIT_ASSIGN_OR_RETURN(
      const PosixFile directory,
      PosixFile::Open(std::filesystem::absolute(path).parent_path(), O_RDONLY | O_DIRECTORY));
  return directory.Sync();
}

Status CreateDirectories(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> new_directories;
  for (auto path = directory; path.has_relative_path() && !PathExists(path);
       path = path.parent_path()) {
    if (path.has_filename()) new_directories.push_back(path);
  }
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) {
    return MakeError(ErrorCode::kIoFailure, "cannot create {}: {}", directory.string(),
                     error.message());
  }
  for (const auto& path : new_directories) SEQSPLIT_RETURN_IF_ERROR(SyncParentDirectory(path));
  return {};
}

Status RenamePath(const std::filesystem::path& old_path, const std::filesystem::path& new_path) {
  if (std::rename(old_path.c_str(), new_path.c_str()) == 0) return {};
  return MakeSystemError("rename", old_path);
}

bool PathExists(const std::filesystem::path& path) { return access(path.c_str(), F_OK) == 0; }

}  // namespace seqsplit
