#include "documents/document_files.h"

#include "base/file.h"
#include "documents/document.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

bool IsHiddenName(const std::string& name) {
  return name.starts_with('.') || name.starts_with("~$") || name == "Thumbs.db" ||
         name == "desktop.ini";
}

// Returns whether `path` is `directory / prefix` or above it in the walk, as a link can be.
bool IsAncestor(const fs::path& path, const fs::path& directory, const fs::path& prefix) {
  std::error_code ignored_error;
  return fs::equivalent(path, directory / prefix, ignored_error) ||
         (!prefix.empty() && IsAncestor(path, directory, prefix.parent_path()));
}

void AppendFiles(const fs::path& directory, const fs::path& prefix,
                 const std::function<bool(const fs::path&)>& is_ignored,
                 std::vector<fs::path>& paths) {
  std::error_code error;
  for (fs::directory_iterator entry(directory / prefix, error), end; entry != end;
       entry.increment(error)) {
    if (IsHiddenName(entry->path().filename()) || (is_ignored && is_ignored(entry->path())))
      continue;
    const fs::path name = prefix / entry->path().filename();
    std::error_code ignored_error;
    if (!entry->is_directory(ignored_error)) {
      paths.push_back(name);
    } else if (!IsAncestor(entry->path(), directory, prefix)) {
      AppendFiles(directory, name, is_ignored, paths);
    }
  }
  if (error) paths.push_back(prefix);
}

}  // namespace

std::vector<fs::path> ListDocumentFiles(const fs::path& directory,
                                        const std::function<bool(const fs::path&)>& is_ignored) {
  std::vector<fs::path> paths;
  AppendFiles(directory, "", is_ignored, paths);
  return paths;
}

Result<std::string> ReadDocumentBytes(const fs::path& path) {
  std::error_code error;
  const uintmax_t byte_count = fs::file_size(path, error);
  if (error) return MakeError(ErrorCode::kIoFailure, "cannot read it: {}", error.message());
  if (byte_count <= kMaxDocumentBytes) return ReadFile(path);
  return MakeError(ErrorCode::kLimitExceeded, "it exceeds the limit of {} MiB",
                   kMaxDocumentBytes >> 20);
}

}  // namespace seqsplit
