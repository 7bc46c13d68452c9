#include "base/resource_limits.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <limits>
#include <vector>

namespace seqsplit {
namespace {

// Returns the directories of this process's version 2 group, of its version 1 group for
// `controller`, and of their ancestors. In a container, only the root of a hierarchy may exist.
std::vector<std::filesystem::path> ListControlGroups(const std::string& controller) {
  const std::filesystem::path root = "/sys/fs/cgroup";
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

int64_t ReadMemoryLimitBytes() {
  int64_t limit = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  for (const auto& directory : ListControlGroups("memory")) {
    for (const char* name : {"memory.max", "memory.limit_in_bytes"}) {
      int64_t group_limit = 0;
      if (std::ifstream(directory / name) >> group_limit) limit = std::min(limit, group_limit);
    }
  }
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

}  // namespace seqsplit
