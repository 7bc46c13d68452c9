#pragma once

// Which files of a matter `seqsplit sync` deletes after its uploads.

#include <map>
#include <optional>
#include <string>
#include <vector>

namespace seqsplit {

struct SyncedFile {
  std::string id;
  std::string path;  // Relative to its directory.
  std::string sha256;
  std::string mount_point;            // Of the file system that held it at its upload.
  std::string source_id;              // See FindSourceId.
  std::string error_code;             // Of its conversion, or empty.
  bool is_from_directory = false;     // And from the caller. No other file is deleted.
  bool is_from_other_volume = false;  // The caller synced it from the same path on another volume.
  bool is_new = false;                // This pass uploaded it.
};

// The SHA-256 of each local file by its relative path. It is empty for a file that was not read,
// and for a directory that could not be listed.
using LocalHashes = std::map<std::string, std::string>;

struct DeletionPlan {
  std::vector<std::string> file_ids;
  size_t kept_count = 0;  // Absent files whose directory can be unmounted.
};

// Returns the source_id for new uploads, which is that of the oldest synced file whose path still
// exists. Without one, another directory can have the same path now, and needs a new ID.
std::optional<std::string> FindSourceId(const LocalHashes& local_hashes,
                                        const std::vector<SyncedFile>& files);

// An absent file is deleted if it has moved, or if its directory still has a synced file with the
// same source_id and mount point: a file that was saved into an unmounted directory has another.
// With `prunes`, any file with that source_id suffices. `files` are oldest first.
DeletionPlan PlanDeletions(const LocalHashes& local_hashes, const std::vector<SyncedFile>& files,
                           bool prunes);

}  // namespace seqsplit
