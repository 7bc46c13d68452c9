#include "documents/converter/sandbox.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/landlock.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <functional>

#include "base/file.h"
#include "documents/document.h"

namespace seqsplit {
namespace {

// Runs `operation` in a sandboxed child process, and expects it to return false.
void ExpectFailureInSandbox(const std::function<bool()>& operation) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer build has no sandbox";
#endif
  EXPECT_EXIT((EnterSandbox("/nonexistent"), _exit(operation() ? 1 : 0)),
              testing::ExitedWithCode(0), "");
}

TEST(SandboxTest, DeniesSocketsAndChildProcesses) {
  ExpectFailureInSandbox([] { return socket(AF_INET, SOCK_STREAM, 0) >= 0 || fork() >= 0; });
}

TEST(SandboxTest, LimitsMemory) {
  ExpectFailureInSandbox([] {
    void* volatile block = std::malloc(kMaxConverterMemoryBytes);
    return block != nullptr;
  });
}

TEST(SandboxTest, DeniesFilesOutsideUsr) {
  if (syscall(SYS_landlock_create_ruleset, nullptr, 0, LANDLOCK_CREATE_RULESET_VERSION) < 0) {
    GTEST_SKIP() << "the kernel has no Landlock";
  }
  const std::string path = fmt::format("{}sandbox_{}", testing::TempDir(), getpid());
  ASSERT_TRUE(WriteFileAtomically(path, "text"));
  ExpectFailureInSandbox(
      [&] { return open(path.c_str(), O_RDONLY) >= 0 || unlink(path.c_str()) == 0; });
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace seqsplit
