#include "documents/document_files.h"

#include <strings.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/file.h"
#include "documents/document.h"

namespace seqsplit {

namespace fs = std::filesystem;

bool IsHiddenName(const std::string& name) {
  // The recycle bins, snapshots and thumbnails of Windows, Synology, QNAP, NetApp and Netatalk.
  // api/web/upload_zone.js has the same names.
  constexpr std::array kSystemNames = {
      "Thumbs.db", "desktop.ini",         "$RECYCLE.BIN", "RECYCLER", "System Volume Information",
      "#recycle",  "#snapshot",           "@eaDir",       "@Recycle", "@Recently-Snapshot",
      "~snapshot", "Network Trash Folder"};
  // Word saves a document by renaming the previous version to a name such as "~WRL0001.tmp".
  return name.starts_with('.') || name.starts_with("~$") ||
         (name.starts_with('~') && name.ends_with(".tmp")) ||
         std::ranges::any_of(kSystemNames, [&](const char* system_name) {
           return strcasecmp(name.c_str(), system_name) == 0;
         });
}

std::vector<fs::path> ListDocumentFiles(const fs::path& directory,
                                        const std::function<bool(const fs::path&)>& is_ignored) {
  std::vector<fs::path> paths;
  std::set<fs::path> visited_directories;
  // Links come last and in order, so a directory has the same path in every walk.
  std::set<std::pair<int, fs::path>> pending_directories = {{0, ""}};  // With their link counts.
  while (!pending_directories.empty()) {
    const auto [link_count, prefix] = *pending_directories.begin();
    pending_directories.erase(pending_directories.begin());
    std::error_code error;
    // Inode numbers would not do, since some network file systems repeat them.
    const fs::path canonical_path = fs::canonical(directory / prefix, error);
    if (!error && !visited_directories.insert(canonical_path).second) continue;
    for (fs::directory_iterator entry(directory / prefix, error), end; entry != end;
         entry.increment(error)) {
      if (IsHiddenName(entry->path().filename()) || (is_ignored && is_ignored(entry->path())))
        continue;
      const fs::path name = prefix / entry->path().filename();
      if (std::error_code ignored_error; entry->is_directory(ignored_error)) {
        pending_directories.emplace(link_count + entry->is_symlink(ignored_error), name);
      } else {
        paths.push_back(name);
      }
    }
    if (error) paths.push_back(prefix);
  }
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
