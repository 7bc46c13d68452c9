#pragma once

#include <string>

#include "base/error.h"

namespace seqsplit {

// Limits this process's memory, and removes its access to sockets and other processes. It can then
// read only installed software, and write only in `scratch_directory`, which becomes its HOME and
// TMPDIR. Fails with kIoFailure if the kernel lacks Landlock or seccomp; the process must then
// not parse a file.
Status EnterSandbox(const std::string& scratch_directory);

}  // namespace seqsplit
