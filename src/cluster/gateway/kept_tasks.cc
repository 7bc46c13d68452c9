#include "cluster/gateway/kept_tasks.h"

#include <utility>

namespace seqsplit {
namespace {

constexpr Duration kRenewalInterval = std::chrono::milliseconds(500);

}  // namespace

void KeptTasks::AddTask(uint64_t job_id, const wire::PlacedTask& task) {
  leases_.push_back({task.node(), job_id, task.range().end(), context_.GetTime()});
}

void KeptTasks::TakeTasks(KeptTasks& other) {
  for (Lease& lease : std::exchange(other.leases_, {})) leases_.push_back(std::move(lease));
}

void KeptTasks::ReleaseTasksAfter(int position) {
  std::erase_if(leases_, [&](const Lease& lease) {
    if (lease.end <= position) return false;
    context_.AddMessage(lease.node).mutable_job_release()->set_job_id(lease.job_id);
    return true;
  });
}

void KeptTasks::HandleTick() {
  for (Lease& lease : leases_) {
    if (context_.GetTime() < lease.renewal_time) continue;
    lease.renewal_time = context_.GetTime() + kRenewalInterval;
    context_.AddMessage(lease.node).mutable_lease_renewal()->set_job_id(lease.job_id);
  }
}

}  // namespace seqsplit
