#pragma once

#include <vector>

#include "cluster/session_context.h"

namespace seqsplit {

// The tasks of replaced jobs that continue, because their slices precede the failure and the new
// plan can reuse them. They are layers ahead of the new tasks, which therefore treat their spans as
// cached. This object renews their leases, and releases them when it is destroyed.
class KeptTasks {
 public:
  explicit KeptTasks(SessionContext& context) : context_(context) {}
  ~KeptTasks() { ReleaseTasksAfter(0); }
  KeptTasks(const KeptTasks&) = delete;
  KeptTasks& operator=(const KeptTasks&) = delete;

  void AddTask(uint64_t job_id, const wire::PlacedTask& task);
  // Takes all tasks of `other`.
  void TakeTasks(KeptTasks& other);
  // Releases the tasks that end after `position`.
  void ReleaseTasksAfter(int position);
  void HandleTick();

 private:
  struct Lease {
    NodeId node;
    uint64_t job_id = 0;
    int end = 0;
    Instant renewal_time;
  };

  SessionContext& context_;
  std::vector<Lease> leases_;
};

}  // namespace seqsplit
