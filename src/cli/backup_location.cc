#include "cli/backup_location.h"

#include <mntent.h>

#include <algorithm>
#include <array>
#include <climits>

#include "base/mounted_file_system.h"
#include "node/host/machine_id.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

bool ContainsDirectory(const fs::path& parent, const fs::path& directory) {
  return parent.is_absolute() && std::ranges::mismatch(parent, directory).in1 == parent.end();
}

std::set<std::string> ReadMountPoints(const char* table_path) {
  std::set<std::string> mount_points;
  FILE* table = setmntent(table_path, "re");
  if (table == nullptr) return mount_points;
  mntent entry{};
  std::array<char, size_t{4} * PATH_MAX> buffer{};
  while (getmntent_r(table, &entry, buffer.data(), buffer.size()) != nullptr)
    mount_points.insert(entry.mnt_dir);
  endmntent(table);
  return mount_points;
}

// Resolves symbolic links, also in a path whose last components do not exist.
fs::path ResolvePath(const fs::path& path) {
  std::error_code error;
  const fs::path resolved = fs::weakly_canonical(path, error);
  return resolved.has_filename() ? resolved : resolved.parent_path();
}

}  // namespace

Result<BackupLocation> BackupLocation::Open(const fs::path& archive_path,
                                            BackupMountPoints mount_points, bool allows_unmounted) {
  const fs::path directory = ResolvePath(fs::absolute(archive_path).parent_path());
  const auto contains_archive = [&](const std::string& mount_point) {
    return ContainsDirectory(mount_point, directory);
  };
  // This access also triggers an automount.
  BackupLocation location;
  location.file_system_id_ = IdentifyMountedFileSystem(directory / ".");
  std::string actual_mount_point = "/";
  for (const std::string& mount_point : ReadMountPoints("/proc/self/mounts")) {
    if (contains_archive(mount_point)) actual_mount_point = mount_point;  // The longest is last.
  }
  std::set<std::string>& own_mount_points = mount_points[ReadMachineId()];
  std::set<std::string> expected_mount_points = own_mount_points;
  for (const std::string& mount_point : ReadMountPoints("/etc/fstab")) {
    if (mount_point.starts_with('/')) expected_mount_points.insert(ResolvePath(mount_point));
  }
  for (const std::string& mount_point : expected_mount_points) {
    if (allows_unmounted || !contains_archive(mount_point) ||
        mount_point.size() <= actual_mount_point.size()) {
      continue;
    }
    return MakeError(ErrorCode::kIoFailure,
                     "nothing is mounted on {0}, which {1}. Mount it, or pass --allow-unmounted "
                     "to write to the disk that has {0}",
                     mount_point,
                     own_mount_points.contains(mount_point)
                         ? "was a mount point at an earlier backup"
                         : "/etc/fstab lists");
  }
  std::erase_if(own_mount_points, contains_archive);
  if (actual_mount_point != "/") own_mount_points.insert(actual_mount_point);
  std::erase_if(mount_points, [](const auto& entry) { return entry.second.empty(); });
  location.mount_points_ = std::move(mount_points);
  return location;
}

}  // namespace seqsplit
