#include "base/file.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <system_error>

namespace seqsplit {
namespace {

struct FileCloser {
  void operator()(std::FILE* file) const { std::fclose(file); }
};
using File = std::unique_ptr<std::FILE, FileCloser>;

}  // namespace

std::unexpected<Error> MakeSystemError(std::string_view operation,
                                       const std::filesystem::path& path) {
  const int number = errno;
  return MakeError(number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoFailure,
                   "cannot {} {}: {}", operation, path.string(),
                   std::generic_category().message(number));
}

Result<std::string> ReadFile(const std::filesystem::path& path) {
  const File file(std::fopen(path.c_str(), "rbe"));
  if (!file) return MakeSystemError("open", path);
  std::string contents;
  std::array<char, 65536> buffer;
  while (const size_t byte_count = std::fread(buffer.data(), 1, buffer.size(), file.get())) {
    contents.append(buffer.data(), byte_count);
  }
  if (std::ferror(file.get())) return MakeSystemError("read", path);
  return contents;
}

Status WriteFileAtomically(const std::filesystem::path& path, std::string_view contents) {
  std::string temporary_path = path.string() + ".tmp-XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) return MakeSystemError("create", path);
  const File file(fdopen(descriptor, "wb"));
  if (!file || std::fwrite(contents.data(), 1, contents.size(), file.get()) != contents.size() ||
      std::fflush(file.get()) != 0 || fsync(descriptor) != 0 ||
      std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    auto error = MakeSystemError("write", path);
    unlink(temporary_path.c_str());
    return error;
  }
  const File directory(std::fopen(std::filesystem::absolute(path).parent_path().c_str(), "re"));
  if (!directory || fsync(fileno(directory.get())) != 0) return MakeSystemError("sync", path);
  return {};
}

}  // namespace seqsplit
