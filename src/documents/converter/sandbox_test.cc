#include "documents/converter/sandbox.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <seccomp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstdlib>
#include <functional>

#include "base/child_process.h"
#include "base/file.h"
#include "documents/document.h"

namespace seqsplit {
namespace {

// Runs `operation` in a sandboxed child process, and expects it to return false.
void ExpectFailureInSandbox(const std::function<bool()>& operation) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer build has no sandbox";
#endif
  EXPECT_EXIT(_exit(!EnterSandbox("/nonexistent") || operation() ? 1 : 0),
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
  const std::string path = fmt::format("{}sandbox_{}", testing::TempDir(), getpid());
  ASSERT_TRUE(WriteFileAtomically(path, "text"));
  ExpectFailureInSandbox(
      [&] { return open(path.c_str(), O_RDONLY) >= 0 || unlink(path.c_str()) == 0; });
  std::filesystem::remove(path);
}

TEST(SandboxTest, DeniesTruncationInEveryAccessMode) {
  const std::string path = fmt::format("{}sandbox_truncation_{}", testing::TempDir(), getpid());
  for (const int access_mode : {O_RDONLY, O_WRONLY, O_RDWR, O_ACCMODE}) {
    ASSERT_TRUE(WriteFileAtomically(path, "text"));
    ExpectFailureInSandbox([&] { return open(path.c_str(), access_mode | O_TRUNC) >= 0; });
    EXPECT_EQ(std::filesystem::file_size(path), 4) << "access_mode " << access_mode;
  }
  std::filesystem::remove(path);
}

TEST(SandboxTest, DeniesUsrLocal) {
  ASSERT_TRUE(std::filesystem::is_directory("/usr/local"));
  ExpectFailureInSandbox([] { return open("/usr/local", O_RDONLY | O_DIRECTORY) >= 0; });
}

TEST(SandboxTest, FailsWithoutLandlock) {
  if (kIsSanitized) GTEST_SKIP() << "a sanitizer build has no sandbox";
  for (const char* name : {"landlock_create_ruleset", "landlock_restrict_self"}) {
    const auto enter_sandbox_without_call = [&] {
      scmp_filter_ctx filter = seccomp_init(SCMP_ACT_ALLOW);
      seccomp_rule_add(filter, SCMP_ACT_ERRNO(ENOSYS), seccomp_syscall_resolve_name(name), 0);
      seccomp_load(filter);
      const Status status = EnterSandbox("/nonexistent");
      _exit(!status && status.error().message.contains("Landlock") ? 0 : 1);
    };
    EXPECT_EXIT(enter_sandbox_without_call(), testing::ExitedWithCode(0), "") << name;
  }
}

}  // namespace
}  // namespace seqsplit
