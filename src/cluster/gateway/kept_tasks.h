#pragma once

#include <vector>

#include "cluster/lease.h"

namespace seqsplit {

// The tasks of replaced jobs that continue, because their slices precede the failure and the new
// plan can reuse them. They are layers ahead of the new tasks, which therefore treat their spans as
// cached.
class KeptTasks {
 public:
  explicit KeptTasks(SessionContext& context) : context_(context), lease_(context) {}

  void AddTask(uint64_t job_id, const wire::PlacedTask& task) {
    tasks_.push_back({task.node(), job_id, task.range().end()});
  }

  // Releases the tasks that end after `position`.
  void ReleaseTasksAfter(int position) {
    std::erase_if(tasks_, [&](const Task& task) {
      if (task.end <= position) return false;
      context_.AddMessage(task.node).mutable_job_release()->set_job_id(task.job_id);
      return true;
    });
  }

  void HandleTick() {
    if (!lease_.RenewIfDue(/*reports_progress=*/false)) return;
    for (const Task& task : tasks_) {
      context_.AddMessage(task.node).mutable_lease_renewal()->set_job_id(task.job_id);
    }
  }

 private:
  struct Task {
    NodeId node;
    uint64_t job_id = 0;
    int end = 0;
  };

  SessionContext& context_;
  Lease lease_;
  std::vector<Task> tasks_;
};

}  // namespace seqsplit
