#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <fstream>
#include <future>
#include <set>

#include "base/file.h"
#include "node/storage/state_file.h"

namespace {

thread_local std::set<std::filesystem::path>* synced_paths = nullptr;
std::atomic<bool> is_disk_hung = false;
std::atomic<bool> has_blocked_sync = false;

}  // namespace

// Replaces the C library's function in this program.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) {
  if (synced_paths != nullptr) {
    synced_paths->insert(
        std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor)));
  }
  if (is_disk_hung) {
    has_blocked_sync = true;
    has_blocked_sync.notify_all();
    is_disk_hung.wait(true);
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

class StateFileTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = testing::TempDir() + "state_file_XXXXXX";
    directory_ = mkdtemp(pattern.data());
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  std::filesystem::path directory_;
};

TEST_F(StateFileTest, UpdateAndReadDoNotWaitForAHungCommit) {
  std::unique_ptr<StateFile> file = StateFile::Open(directory_, "a").value();
  is_disk_hung = true;
  auto commit = std::async(std::launch::async, [&] {
    return file->CommitState([](wire::NodeState& state) { state.set_source_host("host"); });
  });
  has_blocked_sync.wait(false);
  auto update = std::async(std::launch::async, [&] {
    file->UpdateState([](wire::NodeState& state) { state.set_is_removed(true); });
    return file->GetState().is_removed();
  });
  EXPECT_EQ(update.wait_for(std::chrono::seconds(10)), std::future_status::ready);
  is_disk_hung = false;
  is_disk_hung.notify_all();
  EXPECT_TRUE(update.get());
  EXPECT_TRUE(commit.get());
  file.reset();
  const wire::NodeState stored = ReadNodeState(directory_).value();
  EXPECT_TRUE(stored.is_removed());
  EXPECT_EQ(stored.source_host(), "host");
}

TEST_F(StateFileTest, Version1IsMigratedAndEveryFlippedBitIsThenDetected) {
  wire::NodeState state;
  state.set_format_version(1);
  state.set_node_id("a");
  (*state.mutable_removals())["b"].set_secret("secret");
  const std::filesystem::path path = directory_ / "state";
  ASSERT_TRUE(WriteFileAtomically(path, state.SerializeAsString()));
  ASSERT_TRUE(StateFile::Open(directory_, "a"));
  EXPECT_EQ(ReadNodeState(directory_)->removals().at("b").secret(), "secret");

  const std::string bytes = ReadFile(path).value();
  for (size_t bit_index = 0; bit_index < bytes.size() * 8; ++bit_index) {
    std::string damaged = bytes;
    damaged[bit_index / 8] = static_cast<char>(damaged[bit_index / 8] ^ (1 << bit_index % 8));
    std::ofstream(path, std::ios::binary) << damaged;
    ASSERT_EQ(ReadNodeState(directory_).value().ByteSizeLong(), 0) << bit_index;
  }
}

}  // namespace
}  // namespace seqsplit
