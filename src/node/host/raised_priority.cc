#include "node/host/raised_priority.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

namespace seqsplit {

// A lower nice value would not do: the thread would then take most of its scheduling group's weight
// from the compute threads on every processor. See journal/event-loop-priority.md.
RaisedPriority::RaisedPriority() {
  // Otherwise the operator has chosen a priority.
  if (getpriority(PRIO_PROCESS, gettid()) != 0 ||
      (sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) != SCHED_OTHER)
    return;
  const sched_param parameters{.sched_priority = sched_get_priority_min(SCHED_RR)};
  is_raised_ = sched_setscheduler(0, SCHED_RR | SCHED_RESET_ON_FORK, &parameters) == 0;
}

RaisedPriority::~RaisedPriority() {
  const sched_param parameters{};
  // Only a privileged process may clear SCHED_RESET_ON_FORK.
  if (is_raised_) sched_setscheduler(0, SCHED_OTHER | SCHED_RESET_ON_FORK, &parameters);
}

}  // namespace seqsplit
