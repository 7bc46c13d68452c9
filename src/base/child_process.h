#pragma once

#include <sys/types.h>

#include <chrono>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace seqsplit {

// The sanitizers reserve terabytes of address space, and read /proc.
inline constexpr bool kIsSanitized =
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    true;
#else
    false;
#endif

// A program that processes a user's input. It inherits no descriptor and no process group.
// Its standard error is discarded, because diagnostics can quote the input. Not thread-safe.
class ChildProcess {
 public:
  ChildProcess() = default;
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  // `arguments` starts with the program's path. `input` is its standard input, and reaches no disk.
  // Call it once, before the other methods. Fails with kIoFailure and the system's message.
  Status StartProgram(std::vector<std::string> arguments, std::string_view input,
                      char* const* environment);

  // Appends any standard output that arrives within `timeout`. Returns false at its end.
  bool ReadOutput(std::string& output, std::chrono::milliseconds timeout) const;

  // Sends the signal, waits for the process to end, and returns the status of waitpid().
  int EndProcess(int signal_number);

 private:
  pid_t process_id_ = 0;
  int output_descriptor_ = -1;
};

// Sets the soft and the hard limit of this process.
void SetResourceLimit(int resource, size_t value);

}  // namespace seqsplit
