#include "node/raised_priority.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

namespace seqsplit {
namespace {

// Beside a compute thread it then gets 94% of a CPU, not 61%; see journal/successive-crashes.md.
constexpr int kRaisedNiceValue = -10;

}  // namespace

RaisedPriority::RaisedPriority() : previous_nice_value_(getpriority(PRIO_PROCESS, gettid())) {
  if (previous_nice_value_ != 0) return;  // The operator has chosen a priority.
  const sched_param parameters{};
  sched_setscheduler(0, sched_getscheduler(0) | SCHED_RESET_ON_FORK, &parameters);
  setpriority(PRIO_PROCESS, gettid(), kRaisedNiceValue);
}

RaisedPriority::~RaisedPriority() { setpriority(PRIO_PROCESS, gettid(), previous_nice_value_); }

}  // namespace seqsplit
