#pragma once

// Each node has registry entries with one line for a file: its latest changes, which tell the other
// nodes what to list again, and its running writes, which it completes after a crash.

#include "cluster/client_call.h"

namespace seqsplit {

// Both are followed by a node's ID, and start with kLibraryLogKeyPrefix.
inline constexpr const char* kChangeLogKeyPrefix = "library_log/changes/";
inline constexpr const char* kWriteLogKeyPrefix = "library_log/writes/";
// Follows the node's ID in the key of the change log that its ordered changes write. Such a change
// is applied some time after it is built, and would overwrite the lines of unordered ones.
inline constexpr const char* kOrderedLogKeySuffix = "/ordered";

inline constexpr size_t kMaxLoggedChangeCount = 64;
inline constexpr const char* kAnyLoggedId = "*";

struct FileLogLine {
  std::string change_id;  // Random.
  std::string owner_id = kAnyLoggedId;
  std::string file_id = kAnyLoggedId;
  std::string blob_id = kAnyLoggedId;
  bool is_deletion = false;
  std::string successor_blob_id;  // Of a replaced blob, for its marker. It is not logged.
  std::string copy_key;           // Likewise, of a deleted blob.
};

// The change ID of a file's deletion ends with its GetListTime, because a line of release 0.3.0 has
// no room for another field.
void AppendListTime(int64_t unix_ms, FileLogLine& line);
std::optional<int64_t> ParseListTime(const FileLogLine& line);

std::vector<FileLogLine> ParseFileLog(const std::string& value);

// Returns the write that appends `lines` to the log at `key`, and keeps its last `max_line_count`.
WriteRegistryCall BuildLogAppend(const RegistryReader& read_registry, const std::string& key,
                                 const std::vector<FileLogLine>& lines, size_t max_line_count);
WriteRegistryCall BuildLogRemoval(const RegistryReader& read_registry, const std::string& key,
                                  const std::string& change_id);

}  // namespace seqsplit
