#include "base/child_process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdio>
#include <memory>
#include <system_error>
#include <utility>

namespace seqsplit {
namespace {

std::unexpected<Error> MakeSystemError(int error_number) {
  return MakeError(ErrorCode::kIoFailure, "{}", std::generic_category().message(error_number));
}

}  // namespace

ChildProcess::~ChildProcess() {
  if (process_id_ > 0) EndProcess(SIGKILL);
  if (output_descriptor_ >= 0) close(output_descriptor_);
}

Status ChildProcess::StartProgram(std::vector<std::string> arguments, std::string_view input,
                                  char* const* environment) {
  const std::unique_ptr<FILE, int (*)(FILE*)> file(fdopen(memfd_create("input", MFD_CLOEXEC), "w"),
                                                   fclose);
  std::array<int, 2> pipe_ends{};
  if (!file || fwrite(input.data(), 1, input.size(), file.get()) != input.size() ||
      fflush(file.get()) != 0 || lseek(fileno(file.get()), 0, SEEK_SET) != 0 ||
      pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return MakeSystemError(errno);
  }
  output_descriptor_ = pipe_ends[0];
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, fileno(file.get()), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, pipe_ends[1], STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  // A closing terminal sends SIGHUP to this process's group, and a drain waits for the child.
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  pid_t process_id = 0;
  const int error_number =
      posix_spawn(&process_id, pointers[0], &actions, &attributes, pointers.data(), environment);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  close(pipe_ends[1]);
  if (error_number != 0) return MakeSystemError(error_number);
  process_id_ = process_id;
  return {};
}

bool ChildProcess::ReadOutput(std::string& output, std::chrono::milliseconds timeout) const {
  pollfd readable{.fd = output_descriptor_, .events = POLLIN};
  if (poll(&readable, 1, static_cast<int>(timeout.count())) <= 0) return true;
  std::array<char, 65536> buffer;
  const ssize_t byte_count = read(output_descriptor_, buffer.data(), buffer.size());
  if (byte_count > 0) output.append(buffer.data(), byte_count);
  return byte_count > 0;
}

int ChildProcess::EndProcess(int signal_number) {
  const pid_t process_id = std::exchange(process_id_, 0);
  int status = 0;
  if (process_id <= 0) return status;
  kill(process_id, signal_number);
  TEMP_FAILURE_RETRY(waitpid(process_id, &status, 0));
  return status;
}

void SetResourceLimit(int resource, size_t value) {
  const rlimit limit{value, value};
  setrlimit(resource, &limit);
}

}  // namespace seqsplit
