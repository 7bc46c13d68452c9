#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>

#include "base/error.h"

namespace seqsplit {

// The mount points that backups were written to, by the machine that ran the command.
using BackupMountPoints = std::map<std::string, std::set<std::string>>;

// The file system on which an archive is written.
class BackupLocation {
 public:
  // `mount_points` are those of the cluster's earlier backups. Fails if `archive_path` is under one
  // of them or of /etc/fstab on which nothing is mounted, unless `allows_unmounted` is set.
  static Result<BackupLocation> Open(const std::filesystem::path& archive_path,
                                     BackupMountPoints mount_points, bool allows_unmounted);

  // Returns the earlier ones, with this location's in place of the others that contain it.
  const BackupMountPoints& GetMountPoints() const { return mount_points_; }

  // `file_system_ids` are results of IdentifyMountedFileSystem.
  bool IsOnAnyFileSystem(const std::set<std::string>& file_system_ids) const {
    return file_system_ids.contains(file_system_id_);
  }

 private:
  BackupMountPoints mount_points_;
  std::string file_system_id_;
};

}  // namespace seqsplit
