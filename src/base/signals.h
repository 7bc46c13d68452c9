#pragma once

#include <csignal>

namespace seqsplit {

// True if the signal's disposition is SIG_IGN, as that of SIGHUP is under nohup.
inline bool IsSignalIgnored(int signal_number) {
  struct sigaction action{};
  sigaction(signal_number, nullptr, &action);
  return action.sa_handler == SIG_IGN;
}

}  // namespace seqsplit
