#pragma once

#include <vector>

#include "cluster/link_times.h"
#include "cluster/types.h"
#include "plan/context.h"

namespace seqsplit {

// A node that holds every layer of a span.
struct Holding {
  NodeId node;
  ContextSpan span;
  // The span's blocks before this position match the request's tokens; the rest must not be used.
  int usable_end = 0;
};

// Where a task gets a span. The span is exactly one that some holding or placed task has. `source`
// is the task's own node, a holder, the producer, or another consumer that relays it.
struct TaskInput {
  ContextSpan span;
  NodeId source;
  int usable_end = 0;
};

struct PlacedTask {
  NodeId node;
  TokenRange range;  // Inside one slice.
  // Their usable parts cover ListRequiredContext(plan, range.begin), without overlap where
  // possible.
  std::vector<TaskInput> inputs;
  // From the decision to the task's end, or to its first token; and the part of that spent
  // computing, with the share that the node's transfers and decode steps take meanwhile.
  Duration predicted_finish_time{0};
  Duration predicted_compute_time{0};
  // The compute time and the waits for inputs between layers: what it adds to its node's backlog.
  Duration predicted_busy_time{0};
  // How long its node's uplink is busy meanwhile. On a slow link this exceeds the compute time, and
  // the node can start the next request's task only afterwards.
  Duration predicted_send_time{0};
  int64_t memory_bytes = 0;
  double transfer_operations = 0;  // The compute that its node's transfers take meanwhile.
};

// Which node computes what. Tasks are ordered by position; the last one generates, on the owner.
struct Placement {
  std::vector<PlacedTask> tasks;
  // How long its transfers occupy each zone's capacity, and the link of each holder of an input.
  LinkTimes link_busy_times;
  // The node with the memory for a standby that can copy the owner's spans soonest, which the owner
  // prefers. Empty if there is none.
  NodeId standby;
  int64_t standby_memory_bytes = 0;  // Beyond that node's tasks.
  // The owner's cache as it is reserved now, and when the answer reaches its limit.
  int64_t cache_bytes = 0;
  int64_t final_cache_bytes = 0;
  // See PrefillUrgency::kUrgent.
  bool is_urgent = false;
  // Both are true except for a stage of a rebuild; see Planner::PlaceRebuildStage.
  bool last_task_generates = true;
  bool last_task_exports_rows = true;
};

}  // namespace seqsplit
