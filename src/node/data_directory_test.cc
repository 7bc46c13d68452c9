#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <set>

#include "node/state_file.h"

namespace {

thread_local std::set<std::filesystem::path>* synced_paths = nullptr;

}  // namespace

// Replaces the C library's function in this program.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) {
  if (synced_paths != nullptr) {
    synced_paths->insert(
        std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor)));
  }
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}

namespace seqsplit {
namespace {

TEST(DataDirectoryTest, ParentOfEachNewDirectoryIsSynced) {
  std::string pattern = testing::TempDir() + "data_directory_XXXXXX";
  const std::filesystem::path root = std::filesystem::canonical(mkdtemp(pattern.data()));
  std::set<std::filesystem::path> paths;
  synced_paths = &paths;
  EXPECT_TRUE(DirectoryLock::Acquire(root / "parent/data/"));
  synced_paths = nullptr;
  EXPECT_THAT(paths, testing::ElementsAre(root, root / "parent"));
  std::filesystem::remove_all(root);
}

}  // namespace
}  // namespace seqsplit
