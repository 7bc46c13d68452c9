#include "base/resource_limits.h"

#include <sched.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <limits>
#include <vector>

namespace seqsplit {
namespace {

constexpr const char* kControlGroupRoot = "/sys/fs/cgroup";

// Returns the directories of this process's version 2 group, of its version 1 group for
// `controller`, and of their ancestors. In a container, only the root of a hierarchy may exist.
std::vector<std::filesystem::path> ListControlGroups(const std::string& controller) {
  const std::filesystem::path root = kControlGroupRoot;
  std::vector<std::filesystem::path> directories{root, root / controller};
  std::ifstream file("/proc/self/cgroup");
  for (std::string id, controllers, path; std::getline(file, id, ':') &&
                                          std::getline(file, controllers, ':') &&
                                          std::getline(file, path);) {
    if (!controllers.empty() && !("," + controllers + ",").contains("," + controller + ","))
      continue;
    std::filesystem::path directory = controllers.empty() ? root : root / controller;
    for (const auto& name : std::filesystem::path(path).relative_path()) {
      directories.push_back(directory /= name);
    }
  }
  return directories;
}

}  // namespace

MemoryLimit ReadMemoryLimit() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  MemoryLimit limit{sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE), boot_id};
  const auto lower_limit = [&](int64_t byte_count, const std::filesystem::path& group_directory) {
    if (byte_count >= limit.byte_count) return;
    // Containers see their different groups under one path, so the inode identifies a group.
    struct stat status{};
    stat(group_directory.c_str(), &status);
    limit = {byte_count, boot_id + "/" + std::to_string(status.st_ino)};
  };
  for (const auto& directory : ListControlGroups("memory")) {
    // Above memory.high, the kernel throttles a process that it cannot swap out until it stalls.
    for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      if (int64_t byte_count = 0; std::ifstream(directory / name) >> byte_count)
        lower_limit(byte_count, directory);
    }
  }
  // Proxmox limits the parent of a container's root group, which only LXCFS's meminfo shows.
  std::string name;
  if (int64_t kib_count = 0;
      std::ifstream("/proc/meminfo") >> name >> kib_count && name == "MemTotal:")
    lower_limit(kib_count << 10, kControlGroupRoot);
  return limit;
}

double ReadProcessorQuota() {
  double processor_count = std::numeric_limits<double>::infinity();
  for (const auto& directory : ListControlGroups("cpu")) {
    double quota = 0;
    double period = 0;
    if (!(std::ifstream(directory / "cpu.max") >> quota >> period)) {
      std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
      std::ifstream(directory / "cpu.cfs_period_us") >> period;
    }
    if (quota > 0 && period > 0) processor_count = std::min(processor_count, quota / period);
  }
  return processor_count;
}

int CountAvailableProcessors() {
  cpu_set_t processors;
  if (sched_getaffinity(0, sizeof(processors), &processors) != 0) return 1;
  return static_cast<int>(
      std::min<double>(CPU_COUNT(&processors), std::ceil(ReadProcessorQuota())));
}

}  // namespace seqsplit
