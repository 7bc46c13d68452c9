#include "base/mounted_file_system.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>

namespace seqsplit {

std::string IdentifyMountedFileSystem(const std::filesystem::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return "";
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return fmt::format("{}/{}", boot_id, status.st_dev);
}

}  // namespace seqsplit
