#include "documents/converter/sandbox.h"

#include <fcntl.h>
#include <linux/landlock.h>
#include <linux/oom.h>
#include <malloc.h>
#include <sched.h>
#include <seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>

#include "base/child_process.h"
#include "base/converter_paths.h"
#include "documents/document.h"

namespace seqsplit {
namespace {

constexpr rlim_t kMaxStackBytes = rlim_t{64} << 20;

// Returns false, with `errno` set, if Landlock is unavailable.
bool RestrictFileAccess(const std::string& scratch_directory) {
  const landlock_ruleset_attr ruleset{.handled_access_fs = (LANDLOCK_ACCESS_FS_MAKE_SYM << 1) - 1};
  const auto ruleset_descriptor =
      static_cast<int>(syscall(SYS_landlock_create_ruleset, &ruleset, sizeof ruleset, 0));
  if (ruleset_descriptor < 0) return false;
  const auto allow_access = [&](const char* path, uint64_t access) {
    const landlock_path_beneath_attr rule{.allowed_access = access,
                                          .parent_fd = open(path, O_PATH)};
    syscall(SYS_landlock_add_rule, ruleset_descriptor, LANDLOCK_RULE_PATH_BENEATH, &rule, 0);
    close(rule.parent_fd);
  };
  for (const char* path : kConverterReadablePaths) {
    allow_access(path, LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_READ_DIR);
  }
  allow_access("/dev/urandom", LANDLOCK_ACCESS_FS_READ_FILE);  // For LibreOffice's PDF export.
  allow_access(scratch_directory.c_str(), ruleset.handled_access_fs);
  const bool is_restricted = syscall(SYS_landlock_restrict_self, ruleset_descriptor, 0) == 0;
  close(ruleset_descriptor);
  return is_restricted;
}

// Any other system call fails with EPERM. Returns false if the filter was not loaded.
bool RestrictSystemCalls() {
  scmp_filter_ctx filter = seccomp_init(SCMP_ACT_ERRNO(EPERM));
  for (const char* name :
       {"brk",          "clock_gettime", "close",   "exit",       "exit_group",   "fcntl",
        "fstat",        "futex",         "getcwd",  "getdents64", "getpid",       "getrandom",
        "gettid",       "lseek",         "madvise", "mmap",       "mprotect",     "mremap",
        "munmap",       "newfstatat",    "pread64", "read",       "rt_sigaction", "rt_sigprocmask",
        "rt_sigreturn", "sysinfo",       "write",   "writev"}) {
    seccomp_rule_add(filter, SCMP_ACT_ALLOW, seccomp_syscall_resolve_name(name), 0);
  }
  // LibreOffice and the OCR threads need these too.
  for (const char* name : {"access",      "clock_nanosleep", "faccessat",  "faccessat2",
                           "fstatfs",     "fsync",           "ftruncate",  "getegid",
                           "geteuid",     "getgid",          "getuid",     "mkdir",
                           "mkdirat",     "pipe2",           "poll",       "ppoll",
                           "pwrite64",    "readlink",        "readlinkat", "rename",
                           "renameat",    "rmdir",           "rseq",       "sched_getaffinity",
                           "sched_yield", "set_robust_list", "statfs",     "umask",
                           "uname",       "unlink",          "unlinkat"}) {
    seccomp_rule_add(filter, SCMP_ACT_ALLOW, seccomp_syscall_resolve_name(name), 0);
  }
  // Before Linux 6.2, Landlock cannot deny truncation, and O_TRUNC also truncates a file that is
  // opened without write access. So it is allowed only with an access mode that Landlock checks as
  // a write.
  for (const scmp_arg_cmp& flags : {scmp_arg_cmp{2, SCMP_CMP_MASKED_EQ, O_TRUNC, 0},
                                    scmp_arg_cmp{2, SCMP_CMP_MASKED_EQ, O_ACCMODE, O_WRONLY},
                                    scmp_arg_cmp{2, SCMP_CMP_MASKED_EQ, O_ACCMODE, O_RDWR}}) {
    seccomp_rule_add_array(filter, SCMP_ACT_ALLOW, SCMP_SYS(openat), 1, &flags);
  }
  // Threads are allowed and processes are not. A filter cannot read the flags of clone3, and ENOSYS
  // makes the C library use clone.
  const scmp_arg_cmp is_thread{0, SCMP_CMP_MASKED_EQ, CLONE_THREAD, CLONE_THREAD};
  seccomp_rule_add_array(filter, SCMP_ACT_ALLOW, SCMP_SYS(clone), 1, &is_thread);
  seccomp_rule_add(filter, SCMP_ACT_ERRNO(ENOSYS), SCMP_SYS(clone3), 0);
  const scmp_arg_cmp is_calling_thread[] = {{0, SCMP_CMP_EQ, PRIO_PROCESS}, {1, SCMP_CMP_EQ, 0}};
  seccomp_rule_add_array(filter, SCMP_ACT_ALLOW, SCMP_SYS(setpriority), 2, is_calling_thread);
  const bool is_loaded = seccomp_load(filter) == 0;
  seccomp_release(filter);
  return is_loaded;
}

}  // namespace

Status EnterSandbox(const std::string& scratch_directory) {
  for (const char* name : {"HOME", "TMPDIR"}) setenv(name, scratch_directory.c_str(), 1);
  SetResourceLimit(RLIMIT_CORE, 0);
  // The kernel's OOM killer then selects this process instead of the node, which is larger.
  std::ofstream("/proc/self/oom_score_adj") << OOM_SCORE_ADJ_MAX;
  // The HTML reader recurses once for each element that is never closed, such as <font>.
  if (rlimit stack{}; getrlimit(RLIMIT_STACK, &stack) == 0) {
    stack.rlim_cur = std::min(kMaxStackBytes, stack.rlim_max);
    setrlimit(RLIMIT_STACK, &stack);
  }
  if (kIsSanitized) return {};
  SetResourceLimit(RLIMIT_FSIZE, kMaxConverterMemoryBytes);
  SetResourceLimit(RLIMIT_AS, kMaxConverterMemoryBytes);
  mallopt(M_ARENA_MAX, 8);  // Each arena reserves 64 MiB of address space.
  prctl(PR_SET_DUMPABLE, 0);
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (!RestrictFileAccess(scratch_directory)) {
    return MakeError(ErrorCode::kIoFailure,
                     "The document converter needs Landlock, which is unavailable: {}. Use Linux "
                     "5.13 or later with landlock in /sys/kernel/security/lsm, and allow the "
                     "landlock system calls in a container.",
                     std::generic_category().message(errno));
  }
  if (!RestrictSystemCalls()) {
    return MakeError(ErrorCode::kIoFailure,
                     "The document converter cannot load its seccomp filter.");
  }
  return {};
}

}  // namespace seqsplit
