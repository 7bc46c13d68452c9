#pragma once

// What `seqsplit sync` uploads, moves, deletes and keeps. See journal/synced-file-identity.md.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cli/sync_volume.h"

namespace seqsplit {

// The stored statement that a person's directory has a file. A file is deleted with its last one.
struct SyncSource {
  std::string id;  // Unique among the person's sources of one file.
  std::string directory;
  std::string path;           // Relative to `directory`.
  std::string previous_path;  // From which the file has moved, or can have if it was edited.
  // Shared by a directory's files until none of them is left.
  std::string source_id;
  // As in Volume. A source from release 0.3.0 has only `mount_point`, and as its `volume_id` the
  // `legacy_id` of `directory`.
  std::string volume_id;
  std::string medium_id;  // Empty in a source that was stored without one.
  std::string anchor_path;
  std::string anchor_id;
  std::string anchor_type;
  std::string directory_id;
  std::string mount_point;

  bool operator==(const SyncSource&) const = default;
};

// A file of the matter, once for each of the caller's sources with the synced directory's path.
struct StoredFile {
  std::string id;
  std::string path;
  std::string sha256;
  uintmax_t byte_count = 0;
  std::string error_code;  // Of its conversion, or empty.
  std::string text_encoding;
  size_t source_count = 0;  // Of all people. 0 unless the file was synced.
  std::optional<SyncSource> source;
};

struct LocalFile {
  // Empty for a file that was not read, and for a directory that could not be listed.
  std::string sha256;
  uintmax_t byte_count = 0;
  bool depends_on_encoding = false;
  std::string text_encoding;   // The one that its conversion has to use, or empty for any.
  bool was_converted = false;  // This process has uploaded this version.
  // This pass has uploaded or moved it to its path, as another sync can have done at the same time.
  bool was_written = false;
};

struct LocalDirectory {
  std::string path;
  std::map<std::string, LocalFile> files;  // By relative path.
  // Of the root, and of each existing directory above a local or stored file.
  std::map<std::string, Volume> volumes;
  bool has_unlisted_directory = false;  // A subdirectory other than "lost+found".
};

struct PlannedWrite {
  SyncSource source;
  std::string file_id;        // The file that gets `source`. Empty for an upload.
  std::string text_encoding;  // For an upload without the option --encoding.
  bool is_move = false;
};

struct PlannedRemoval {
  const StoredFile* file = nullptr;
  std::string replacement_id;
  bool is_duplicate = false;    // The replacement has the same path and bytes.
  bool can_be_renamed = false;  // A file at a new path can be this one, edited.
};

enum class KeepReason : uint8_t {
  kEmptyDirectory,
  kReplacedDirectory,
  kNoSyncedFile,
  kOtherVolume,
  kOtherMedium,
  kUnknownVolume,
  kUnreadSuccessor,
  kUnlistedDirectory,
  kNotSynced,
  kOtherEncoding,
  kSuccessorInOtherEncoding,
  kOtherSource,
};

struct SyncPlan {
  std::vector<PlannedWrite> writes;      // At most one of them is for a path's current version.
  std::vector<PlannedRemoval> removals;  // None depends on `writes`.
  std::map<KeepReason, std::vector<const StoredFile*>> kept_files;
};

// `files` are oldest first, and the result points to them. `new_source_id` is for a directory that
// has none of its synced files any more.
SyncPlan PlanSync(const LocalDirectory& local, const std::vector<StoredFile>& files,
                  const std::string& new_source_id, bool prunes);

}  // namespace seqsplit
