#pragma once

#include <string>

namespace seqsplit {

// Limits this process's memory, and removes its access to sockets and other processes. It can then
// read only installed software, and write only in `scratch_directory`, which becomes its HOME and
// TMPDIR. A kernel without Landlock (before Linux 5.13) leaves files accessible.
void EnterSandbox(const std::string& scratch_directory);

}  // namespace seqsplit
