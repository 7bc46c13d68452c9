#include "cli/sync_medium.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <set>

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

std::string ReadFirstLine(const fs::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

// Returns the entry of `sysfs_directory` for the device of `mount`.
fs::path FindSysfsEntry(const fs::path& sysfs_directory, const Mount& mount) {
  struct stat status{};
  dev_t device = 0;
  if (stat(mount.source.c_str(), &status) == 0 && S_ISBLK(status.st_mode)) {
    device = status.st_rdev;
  } else if (stat(mount.mount_point.c_str(), &status) == 0) {
    device = status.st_dev;
  }
  return sysfs_directory / fmt::format("{}:{}", major(device), minor(device));
}

// The kernel reuses device numbers and mount IDs at once, but not the inode numbers of sysfs.
// `diskseq` counts the changes of a drive's medium.
std::string IdentifyAttachment(const fs::path& sysfs_path) {
  return fmt::format("{}/{}/{}", ReadFirstLine("/proc/sys/kernel/random/boot_id"),
                     IdentifyInode(sysfs_path, "sysfs"), ReadFirstLine(sysfs_path / "diskseq"));
}

// Returns an empty string for a medium that has none.
std::string ReadSerialNumber(const fs::path& sysfs_path) {
  // The serial number of a card reader is the same for every card.
  if (ReadFirstLine(sysfs_path / "removable") == "1") return "";
  // ID_SERIAL, in contrast, is only the model's name for such a drive.
  std::ifstream properties("/run/udev/data/b" + ReadFirstLine(sysfs_path / "dev"));
  for (std::string line; std::getline(properties, line);) {
    if (line.starts_with("E:ID_SERIAL_SHORT=")) return line;
  }
  for (const char* name : {"serial", "device/serial", "device/wwid"}) {
    if (std::string line = ReadFirstLine(sysfs_path / name); !line.empty()) return line;
  }
  return "";
}

// An encrypted, logical or RAID volume has the identities of the drives below it.
std::string IdentifyDrive(fs::path sysfs_path) {
  std::error_code error;
  if (fs::exists(sysfs_path / "partition", error)) sysfs_path /= "..";
  std::set<std::string> drives;
  for (fs::directory_iterator entry(sysfs_path / "slaves", error), end; entry != end;
       entry.increment(error))
    drives.insert(IdentifyDrive(entry->path()));
  if (!drives.empty()) return fmt::format("{}", fmt::join(drives, " "));
  const std::string image_path = ReadFirstLine(sysfs_path / "loop/backing_file");
  const std::string id =
      image_path.empty() ? ReadSerialNumber(sysfs_path) : IdentifyInode(image_path, "");
  return id.empty() ? IdentifyAttachment(sysfs_path) : id;
}

std::string IdentifyFuseMount(const Mount& mount) {
  // The source is an address such as "server:path". GVfs has that in the files' paths.
  const bool is_path = mount.source.starts_with('/');
  if ((!is_path && mount.source.contains(':')) || mount.type == "fuse.gvfsd-fuse") return "";
  std::string id;
  if (is_path && !mount.source.starts_with("/dev/") && mount.source != mount.mount_point)
    id = IdentifyInode(mount.source, "");
  return id.empty() ? IdentifyAttachment(FindSysfsEntry("/sys/class/bdi", mount)) : id;
}

// Distinguishes the partitions and logical volumes of one drive, such as an LVM snapshot.
std::string IdentifyPartition(const fs::path& sysfs_path) {
  std::set<std::string> ids = {ReadFirstLine(sysfs_path / "partition")};
  // The UUID of an encrypted volume contains the name under which it was opened.
  if (std::string uuid = ReadFirstLine(sysfs_path / "dm/uuid"); uuid.starts_with("LVM-"))
    return uuid;
  std::error_code error;
  for (fs::directory_iterator entry(sysfs_path / "slaves", error), end; entry != end;
       entry.increment(error))
    ids.insert(IdentifyPartition(entry->path()));
  return fmt::format("{}", fmt::join(ids, ""));
}

}  // namespace

std::string IdentifyInode(const fs::path& path, const std::string& file_system_type) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) return "";
  // These can assign other inode numbers at each mount.
  const bool has_stable_inodes = !file_system_type.starts_with("fuse") &&
                                 !file_system_type.ends_with("fat") && file_system_type != "cifs";
  if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
  return fmt::format("{}/{}.{}", has_stable_inodes ? status.stx_ino : 0, status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec);
}

Medium IdentifyMedium(const Mount& mount, const Mount& root_mount) {
  if (mount.type == "fuse" || mount.type.starts_with("fuse.")) return {IdentifyFuseMount(mount)};
  if (!mount.source.starts_with("/dev/")) return {};
  const auto identify_device = [](const Mount& device_mount) {
    const fs::path sysfs_path = FindSysfsEntry("/sys/dev/block", device_mount);
    return Medium{IdentifyDrive(sysfs_path), IdentifyPartition(sysfs_path)};
  };
  Medium medium = identify_device(mount);
  const Medium root = identify_device(root_mount);
  if (medium.drive_id != root.drive_id) return medium;
  return {.partition_id = medium.partition_id == root.partition_id ? "" : medium.partition_id};
}

}  // namespace seqsplit
