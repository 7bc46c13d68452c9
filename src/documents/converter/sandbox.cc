#include "documents/converter/sandbox.h"

#include <fcntl.h>
#include <linux/landlock.h>
#include <seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

#include "documents/document.h"

namespace seqsplit {
namespace {

constexpr rlim_t kMaxCpuSeconds = 60;  // Ends this process if its parent has died.

// The sanitizers reserve terabytes of address space, and read /proc.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr bool kIsSanitized = true;
#else
constexpr bool kIsSanitized = false;
#endif

void SetResourceLimit(int resource, rlim_t value) {
  const rlimit limit{value, value};
  setrlimit(resource, &limit);
}

// Poppler reads its character maps, and iconv its modules, from /usr.
void RestrictFileAccess() {
  const landlock_ruleset_attr ruleset{.handled_access_fs = (LANDLOCK_ACCESS_FS_MAKE_SYM << 1) - 1};
  const auto ruleset_descriptor =
      static_cast<int>(syscall(SYS_landlock_create_ruleset, &ruleset, sizeof ruleset, 0));
  if (ruleset_descriptor < 0) return;
  const landlock_path_beneath_attr rule{
      .allowed_access = LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_READ_DIR,
      .parent_fd = open("/usr", O_PATH)};
  syscall(SYS_landlock_add_rule, ruleset_descriptor, LANDLOCK_RULE_PATH_BENEATH, &rule, 0);
  syscall(SYS_landlock_restrict_self, ruleset_descriptor, 0);
  close(rule.parent_fd);
  close(ruleset_descriptor);
}

// Any other system call fails with EPERM.
void RestrictSystemCalls() {
  scmp_filter_ctx filter = seccomp_init(SCMP_ACT_ERRNO(EPERM));
  for (const char* name :
       {"brk",          "clock_gettime", "close",  "exit",         "exit_group",
        "fcntl",        "fstat",         "futex",  "getcwd",       "getdents64",
        "getpid",       "getrandom",     "gettid", "lseek",        "madvise",
        "mmap",         "mprotect",      "mremap", "munmap",       "newfstatat",
        "openat",       "pread64",       "read",   "rt_sigaction", "rt_sigprocmask",
        "rt_sigreturn", "sysinfo",       "write",  "writev"}) {
    seccomp_rule_add(filter, SCMP_ACT_ALLOW, seccomp_syscall_resolve_name(name), 0);
  }
  seccomp_load(filter);
  seccomp_release(filter);
}

}  // namespace

void EnterSandbox() {
  SetResourceLimit(RLIMIT_CPU, kMaxCpuSeconds);
  SetResourceLimit(RLIMIT_CORE, 0);
  if (kIsSanitized) return;
  SetResourceLimit(RLIMIT_AS, kMaxConverterMemoryBytes);
  prctl(PR_SET_DUMPABLE, 0);
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  RestrictFileAccess();
  RestrictSystemCalls();
}

}  // namespace seqsplit
