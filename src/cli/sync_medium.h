#pragma once

// Distinguishes file systems that have the same UUID or mount source: clones of a drive, and FUSE
// mounts of one program.

#include <filesystem>
#include <string>

namespace seqsplit {

struct Mount {
  std::filesystem::path mount_point;
  std::string source;
  std::string type;
};

// Returns the inode number and birth time of `path`, as far as `file_system_type` keeps them.
std::string IdentifyInode(const std::filesystem::path& path, const std::string& file_system_type);

struct Medium {
  // The serial numbers or image files. Without any, it is only valid until the next restart,
  // attachment of the medium or FUSE mount. It is empty for a share, which its source identifies,
  // and for the system drive, which is part of the computer.
  std::string drive_id;
  std::string partition_id;  // Empty for the root file system, and for a whole drive.
};

Medium IdentifyMedium(const Mount& mount, const Mount& root_mount);

}  // namespace seqsplit
