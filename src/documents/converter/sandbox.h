#pragma once

namespace seqsplit {

// Limits this process's memory and CPU time, and removes its access to sockets, other processes and
// every file outside /usr. A kernel without Landlock (before Linux 5.13) leaves files accessible.
void EnterSandbox();

}  // namespace seqsplit
