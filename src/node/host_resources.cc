#include "node/host_resources.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <ctime>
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

// What the compute threads get from the kernel's scheduler beside one busy thread a processor.
constexpr double kContendedShare = 0.4;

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

// Returns the idle time of the processors that this process may run on, plus its own CPU time.
double ReadAvailableSeconds() {
  cpu_set_t processors;
  CPU_ZERO(&processors);
  sched_getaffinity(0, sizeof(processors), &processors);
  double idle_tick_count = 0;
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);
  while (std::getline(file, line) && line.starts_with("cpu")) {
    int processor = 0;
    double idle = 0;
    double io_wait = 0;
    if (std::sscanf(line.c_str(), "cpu%d %*f %*f %*f %lf %lf", &processor, &idle, &io_wait) == 3 &&
        CPU_ISSET(processor, &processors)) {
      idle_tick_count += idle + io_wait;
    }
  }
  return idle_tick_count / sysconf(_SC_CLK_TCK) +
         static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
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

CpuShareMeter::CpuShareMeter(int thread_count)
    : thread_count_(thread_count),
      previous_time_(std::chrono::steady_clock::now()),
      previous_available_seconds_(ReadAvailableSeconds()) {}

double CpuShareMeter::MeasureShare() {
  const auto now = std::chrono::steady_clock::now();
  const std::chrono::duration<double> elapsed = now - std::exchange(previous_time_, now);
  const double available_seconds = ReadAvailableSeconds();
  const double processor_count =
      (available_seconds - std::exchange(previous_available_seconds_, available_seconds)) /
      elapsed.count();
  return std::min(std::clamp(processor_count / thread_count_, kContendedShare, 1.0),
                  ReadProcessorQuota() / thread_count_);
}

}  // namespace seqsplit
