#include "cli/backup_location.h"

#include <mntent.h>

#include <algorithm>
#include <array>
#include <climits>
#include <optional>

#include "base/mounted_file_system.h"
#include "node/host/machine_id.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxSymlinkDepth = 8;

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

// Resolves the symbolic links of the absolute `path`. Returns nothing if it leads to or through
// one of `excluded_mount_points`, which are never accessed.
std::optional<fs::path> ResolvePathOutsideMounts(const fs::path& path,
                                                 const std::set<std::string>& excluded_mount_points,
                                                 int symlink_depth = 0) {
  if (symlink_depth > kMaxSymlinkDepth) return std::nullopt;
  fs::path resolved;
  for (const fs::path& component : path) {
    if (component.empty() || component == ".") continue;
    resolved = component == ".." ? resolved.parent_path() : resolved / component;
    if (excluded_mount_points.contains(resolved)) return std::nullopt;
    std::error_code error;
    const fs::path link_target = fs::read_symlink(resolved, error);
    if (error) continue;
    const std::optional<fs::path> resolved_target = ResolvePathOutsideMounts(
        resolved.parent_path() / link_target, excluded_mount_points, symlink_depth + 1);
    if (!resolved_target) return std::nullopt;
    resolved = *resolved_target;
  }
  return resolved;
}

}  // namespace

Result<BackupLocation> BackupLocation::Open(const fs::path& archive_path,
                                            BackupMountPoints mount_points, bool allows_unmounted) {
  const fs::path unresolved_directory = fs::absolute(archive_path).parent_path();
  const fs::path directory = ResolvePath(unresolved_directory);
  const auto contains_archive = [&](const std::string& mount_point) {
    return ContainsDirectory(mount_point, directory);
  };
  // This access also triggers an automount.
  BackupLocation location;
  location.file_system_id_ = IdentifyMountedFileSystem(directory / ".");
  std::string actual_mount_point = "/";
  // An access to one of these blocks while its server is unresponsive.
  std::set<std::string> unrelated_mount_points;
  for (const std::string& mount_point : ReadMountPoints("/proc/self/mounts")) {
    if (contains_archive(mount_point)) {
      actual_mount_point = mount_point;  // The longest is last.
    } else if (!ContainsDirectory(mount_point, unresolved_directory)) {
      unrelated_mount_points.insert(mount_point);
    }
  }
  std::set<std::string>& own_mount_points = mount_points[ReadMachineId()];
  std::set<std::string> expected_mount_points = own_mount_points;
  for (const std::string& mount_point : ReadMountPoints("/etc/fstab")) {
    if (!mount_point.starts_with('/')) continue;
    if (const auto resolved = ResolvePathOutsideMounts(mount_point, unrelated_mount_points))
      expected_mount_points.insert(*resolved);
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
