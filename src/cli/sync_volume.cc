#include "cli/sync_volume.h"

#include <mntent.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>
#include <sys/utsname.h>

#include <array>
#include <fstream>
#include <memory>
#include <set>

#include "base/bytes.h"
#include "base/crypto.h"
#include "cli/sync_medium.h"
#include "http_client/http_client.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

constexpr size_t kIdLength = 24;
// From IdentifyInode, without stable inode numbers and birth times.
constexpr std::string_view kUnknownInode = "0/0.0";

dev_t GetDevice(const fs::path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 ? status.st_dev : 0;
}

std::string ReadMachineId() {
  std::string machine_id;
  std::ifstream("/etc/machine-id") >> machine_id;
  if (utsname host{}; machine_id.empty() && uname(&host) == 0) machine_id = host.nodename;
  return machine_id;
}

// Prefers the UUID, because the f_fsid of FAT and XFS is a device number, which drives reuse.
std::string IdentifyFileSystem(const fs::path& directory) {
  struct statvfs file_system{};
  if (statvfs(directory.c_str(), &file_system) != 0) return "";
  const dev_t directory_device = GetDevice(directory);
  std::error_code error;
  for (fs::directory_iterator entry("/dev/disk/by-uuid", error), end; entry != end;
       entry.increment(error)) {
    struct stat device{};
    if (stat(entry->path().c_str(), &device) == 0 && device.st_rdev == directory_device)
      return entry->path().filename();
  }
  return std::to_string(file_system.f_fsid);
}

// Returns a drive's serial number or a loop device's image, which distinguish cloned file systems.
std::string IdentifyBlockDevice(const std::string& device_path) {
  struct stat status{};
  if (stat(device_path.c_str(), &status) != 0) return "";
  const std::string number = fmt::format("{}:{}", major(status.st_rdev), minor(status.st_rdev));
  std::string line;
  for (std::ifstream properties("/run/udev/data/b" + number); std::getline(properties, line);) {
    if (line.starts_with("E:ID_SERIAL=")) return line;
  }
  std::string image_path;
  std::getline(std::ifstream("/sys/dev/block/" + number + "/loop/backing_file"), image_path);
  return image_path;
}

using MountTable = std::map<fs::path, Mount>;  // By mount point.

MountTable ReadMountTable() {
  MountTable mounts;
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/proc/self/mounts", "r"), endmntent);
  mntent entry{};
  std::array<char, 16384> buffer{};
  while (table && getmntent_r(table.get(), &entry, buffer.data(), buffer.size()) != nullptr)
    mounts[entry.mnt_dir] = {entry.mnt_dir, entry.mnt_fsname, entry.mnt_type};
  return mounts;
}

std::string ComputeShortId(const std::string& text) {
  return EncodeHex(ComputeSha256(text)).substr(0, kIdLength);
}

Volume IdentifyVolume(const MountTable& mounts, const fs::path& directory,
                      const fs::path& anchor_path) {
  std::error_code ignored_error;
  const fs::path anchor = fs::canonical(directory / anchor_path, ignored_error);
  fs::path path = anchor;
  while (path.has_relative_path() && !mounts.contains(path)) path = path.parent_path();
  const auto find_mount = [&](const fs::path& mount_point) {
    return mounts.contains(mount_point) ? mounts.at(mount_point) : Mount();
  };
  const Mount mount = find_mount(path);
  // A device's name varies, but a source such as "server:/export" identifies a share.
  const bool is_block_device = mount.source.starts_with("/dev/");
  const std::string source = is_block_device ? IdentifyBlockDevice(mount.source) : mount.source;
  const std::string file_system_id = IdentifyFileSystem(anchor);
  const std::string identity = fmt::format("sync/{}/{}", ReadMachineId(), file_system_id);
  fs::path device_root = anchor;
  while (device_root.has_relative_path() &&
         GetDevice(device_root.parent_path()) == GetDevice(device_root))
    device_root = device_root.parent_path();
  const Medium medium = IdentifyMedium(mount, find_mount("/"));
  const auto compute_id = [](const std::string& text) { return EncodeHex(ComputeSha256(text)); };
  return {.id = compute_id(identity + "/" + source).substr(0, kIdLength),
          .medium_id = compute_id(medium.drive_id + medium.partition_id).substr(0, kIdLength),
          .anchor_path = EncodePath(anchor_path),
          .anchor_id = ComputeShortId(IdentifyInode(anchor, mount.type)),
          .file_system_type = mount.type,
          .legacy_id = compute_id(identity),
          .mount_point = EncodePath(device_root),
          .is_legacy_id_unique = file_system_id != "0" && medium.drive_id.empty()};
}

}  // namespace

std::string EncodePath(const fs::path& path) {
  fs::path encoded;
  for (const fs::path& name : path)
    encoded /= IsValidUtf8(name.string()) ? name.string() : EscapePathSegment(name);
  return encoded;
}

std::map<std::string, Volume> IdentifyVolumes(const fs::path& directory,
                                              const std::vector<fs::path>& file_paths) {
  std::set<fs::path> subdirectories;  // Each follows its parent.
  for (fs::path path : file_paths) {
    for (path = path.parent_path(); !path.empty(); path = path.parent_path())
      subdirectories.insert(path);
  }
  const MountTable mounts = ReadMountTable();
  std::map<std::string, Volume> volumes = {{"", IdentifyVolume(mounts, directory, "")}};
  for (const fs::path& path : subdirectories) {
    const fs::path full_path = directory / path;
    const auto parent = volumes.find(EncodePath(path.parent_path()));
    std::error_code error;
    if (parent == volumes.end() || !fs::is_directory(full_path, error)) continue;
    const bool is_link = fs::is_symlink(full_path, error);
    const bool is_mount_point = !is_link && mounts.contains(fs::canonical(full_path, error));
    const bool is_anchor =
        is_link || is_mount_point || GetDevice(full_path) != GetDevice(full_path.parent_path());
    Volume volume = is_anchor ? IdentifyVolume(mounts, directory, path) : parent->second;
    volume.anchor_type = is_mount_point ? kMountAnchorType : parent->second.anchor_type;
    const std::string inode = IdentifyInode(full_path, volume.file_system_type);
    volume.directory_id = inode == kUnknownInode ? "" : ComputeShortId(inode);
    volumes[EncodePath(path)] = std::move(volume);
  }
  return volumes;
}

}  // namespace seqsplit
