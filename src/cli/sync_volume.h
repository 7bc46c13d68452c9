#pragma once

// Identifies the drive behind each subdirectory of a synced directory.

#include <filesystem>
#include <map>
#include <string>
#include <vector>

namespace seqsplit {

// Of an anchor at or below a subdirectory that is a mount point. It is stored, so it never changes.
inline constexpr char kMountAnchorType[] = "mount";

// The IDs are hashes, because every member of the matter can read them.
struct Volume {
  std::string id;  // Of the computer, the device or server, and the file system.
  // Differs between clones with one `id`, but can also change for one volume; see IdentifyMedium.
  std::string medium_id;
  // The anchor is the nearest mount point or link at or above the subdirectory, or else the synced
  // directory. `anchor_id` changes if another directory of the same volume gets its path.
  std::string anchor_path;
  std::string anchor_id;
  std::string anchor_type;   // kMountAnchorType, or empty.
  std::string directory_id;  // As `anchor_id`, for the subdirectory itself. Empty for the root, or
                             // if unknown.
  std::string file_system_type;
  // The values by which release 0.3.0 identified a file system.
  std::string legacy_id;
  std::string mount_point;
  bool is_legacy_id_unique = false;  // False if a clone on another drive can have `legacy_id`.

  bool operator==(const Volume&) const = default;
};

// Returns the volumes of `directory` and of each existing subdirectory above one of `file_paths`,
// by their encoded relative paths.
std::map<std::string, Volume> IdentifyVolumes(const std::filesystem::path& directory,
                                              const std::vector<std::filesystem::path>& file_paths);

// Returns `path` as UTF-8, which JSON needs.
std::string EncodePath(const std::filesystem::path& path);

}  // namespace seqsplit
