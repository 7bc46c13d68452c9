#pragma once

// The order in which prefills get a node's CPU and links. Workers enforce it, and schedulers
// predict with it. See journal/due-times.md.

#include <cstdint>

#include "cluster/session.pb.h"
#include "cluster/types.h"

namespace seqsplit {

inline bool IsBackground(wire::WorkClass work_class) {
  return work_class >= wire::WORK_CLASS_SPECULATIVE;
}

// True for work that is not due within the cluster's default deadline.
inline bool CanWait(wire::WorkClass work_class) { return work_class > wire::WORK_CLASS_DEADLINE; }

// Returns the priority of release 0.3.1, whose gateways send no due time.
inline int64_t ComputeClassPriority(wire::WorkClass work_class, int64_t order) {
  constexpr int kOrderBitCount = 47;
  return (int64_t{work_class} << kOrderBitCount) + (order & ((int64_t{1} << kOrderBitCount) - 1));
}

// Returns the priority of a job's tasks and chunks, which is the same on every node. The lowest
// runs first: takeovers, which are overdue; all other awaited work by its due time on the schedule
// clock; and then the work that nobody awaits.
inline int64_t ComputePriority(wire::WorkClass work_class, Duration due_time) {
  const bool is_awaited = CanWait(work_class) && !IsBackground(work_class);
  return ComputeClassPriority(is_awaited ? wire::WORK_CLASS_DEADLINE : work_class,
                              due_time.count());
}

// For a job without a deadline.
inline void SetDueTime(wire::WorkClass work_class, Duration due_time,
                       wire::JobAssignment& assignment) {
  assignment.set_work_class(work_class);
  assignment.set_due_time_us(due_time.count());
  assignment.set_time_left_us(0);
}

struct QueuedPrefill {
  int64_t priority = 0;
  bool can_wait = false;
  Duration time_left{0};  // Until its deadline. Not positive if it has missed that, or has none.

  // True if it is paused while `other` is in prefill. Priorities alone would let it fill each of
  // the other's waits for a chunk, and send chunks on the same links. Work that can no longer be on
  // time yields whatever its due time, so that it makes nothing else late. Only work that can wait
  // is paused, and only for work that cannot, so pauses form no cycle.
  bool YieldsTo(const QueuedPrefill& other) const {
    return can_wait && !other.can_wait && (other.priority < priority || time_left <= Duration());
  }

  bool Precedes(const QueuedPrefill& other) const {
    return other.YieldsTo(*this) || (priority < other.priority && !YieldsTo(other));
  }

  // True if it ends after `finish_time`, which is on time, and would be late after `delay` more.
  bool IsMadeLate(Duration finish_time, Duration delay) const {
    return finish_time <= time_left && finish_time + delay > time_left;
  }
};

inline QueuedPrefill DescribeAssignment(const wire::JobAssignment& assignment) {
  const wire::WorkClass work_class = assignment.work_class();
  return {assignment.has_time_left_us()
              ? ComputePriority(work_class, Duration(assignment.due_time_us()))
              : ComputeClassPriority(work_class, assignment.due_time_us()),
          CanWait(work_class),
          Duration(assignment.deadline_us() > 0 ? assignment.deadline_us()
                                                : assignment.time_left_us())};
}

}  // namespace seqsplit
