#include "node/host_resources.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <limits>
#include <vector>

#include "base/bytes.h"
#include "base/crypto.h"
#include "base/file.h"
#include "net/address.h"

namespace seqsplit {
namespace {

// Returns this process's version 2 control group and its ancestors.
std::vector<std::filesystem::path> ListControlGroups() {
  std::vector<std::filesystem::path> directories{"/sys/fs/cgroup"};
  std::ifstream file("/proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    if (!line.starts_with("0::/")) continue;
    for (const auto& name : std::filesystem::path(line.substr(4))) {
      directories.push_back(directories.back() / name);
    }
  }
  return directories;
}

}  // namespace

std::string ReadMachineId() {
  // Cloned disk images share /etc/machine-id but not their names. Containers have no such file,
  // and share their host's boot ID.
  const std::string installation_id = ReadFile("/etc/machine-id").value_or("");
  const std::string identity = installation_id.size() >= 32
                                   ? installation_id + GetHostName()
                                   : ReadFile("/proc/sys/kernel/random/boot_id").value_or("");
  return EncodeHex(ComputeSha256("seqsplit " + identity).substr(0, 8));
}

int64_t ReadMemoryLimitBytes() {
  int64_t limit = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  for (const auto& directory : ListControlGroups()) {
    int64_t group_limit = 0;
    if (std::ifstream(directory / "memory.max") >> group_limit)
      limit = std::min(limit, group_limit);
  }
  return limit;
}

double ReadProcessorQuota() {
  double processor_count = std::numeric_limits<double>::infinity();
  for (const auto& directory : ListControlGroups()) {
    double quota = 0;
    double period = 0;
    if (std::ifstream(directory / "cpu.max") >> quota >> period) {
      processor_count = std::min(processor_count, quota / period);
    }
  }
  return processor_count;
}

}  // namespace seqsplit
