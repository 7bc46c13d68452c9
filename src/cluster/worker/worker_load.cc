// The members of Worker that share its CPU among the work classes, and report its load.

#include <algorithm>
#include <ranges>
#include <utility>

#include "cluster/worker/worker.h"

namespace seqsplit {
namespace {

// New requests may take one part in this many of the time while long rebuilds wait.
constexpr int kNewRequestShareDivisor = 4;

}  // namespace

std::optional<Duration> Worker::FindQueueTime(int64_t priority) const {
  std::optional<Duration> time;
  // A job shows no progress until a whole file is read, or while its source sends more urgent
  // chunks. Neither must count as a stall.
  if (exchange_.IsReadingFiles() || exchange_.IsDelayed(priority)) time = Duration();
  for (const auto& [key, job] : jobs_) {
    if (job.GetPriority() < priority && !job.HasGenerated())
      time = time.value_or(Duration()) + job.ProjectBacklog();
  }
  return time;
}

void Worker::HandlePauseFlexCall(CallId call_id) {
  pause_call_ids_.insert(call_id);
  UpdateFlexPause();
}

// Priorities alone would let flex work fill each wait for a chunk, and take the links and the
// threads of decode.
void Worker::UpdateFlexPause() {
  const bool is_paused =
      !pause_call_ids_.empty() ||
      std::ranges::any_of(std::views::values(jobs_), [](const WorkerJob& job) {
        return job.GetWorkClass() <= wire::WORK_CLASS_DEADLINE && !job.HasGenerated();
      });
  std::set<TaskId> task_ids;
  std::optional<int64_t> first_priority;
  for (const auto& [key, job] : jobs_) {
    if (!is_paused || job.GetWorkClass() != wire::WORK_CLASS_FLEX) continue;
    for (const TaskId task_id : job.ListTaskIds()) task_ids.insert(task_id);
    first_priority = std::min(job.GetPriority(), first_priority.value_or(job.GetPriority()));
  }
  if (std::exchange(paused_task_ids_, task_ids) == task_ids) return;
  context_.core.outbox.executor_commands.emplace_back(SetPausedTasks{std::move(task_ids)});
  exchange_.SetPausedPriority(first_priority);
}

void Worker::UpdateRebuildDelay() {
  const auto has_prefill = [&](wire::WorkClass work_class) {
    return std::ranges::any_of(std::views::values(jobs_), [&](const WorkerJob& job) {
      return job.GetWorkClass() == work_class && job.ProjectBacklog() > Duration();
    });
  };
  if (has_prefill(wire::WORK_CLASS_LONG_REBUILD) && has_prefill(wire::WORK_CLASS_DEADLINE))
    excess_rebuild_delay_ += kTickInterval;
  excess_rebuild_delay_ -= std::min(excess_rebuild_delay_, kTickInterval / kNewRequestShareDivisor);
}

WorkerLoad Worker::GetLoad(wire::WorkClass last_class) const {
  const MemoryLedger ledger = BuildLedger();
  // Growth that the budget cannot cover is not reserved; it will reclaim memory.
  const int64_t used_bytes = ledger.CountBytes(MemoryRole::kStandby);
  WorkerLoad load{.latest_prefill = prefill_meter_.GetLatestSample(),
                  .decode_time_factor = decode_time_factor_,
                  .memory_reserved_bytes = std::min(ledger.CountReservedBytes(),
                                                    std::max(used_bytes, ledger.GetBudgetBytes())),
                  .session_memory = ledger.GetSessionMemory()};
  load.session_memory.cached_bytes =
      cache_.GetCachedContextBytes() + ledger.CountBytes(MemoryRole::kDuplicate) - used_bytes;
  if (excess_rebuild_delay_ > context_.default_deadline)
    last_class = std::max(last_class, wire::WORK_CLASS_LONG_REBUILD);
  std::set<int64_t> abandoned_priorities;
  for (const auto& [key, job] : jobs_) {
    job.AddLoad(load, last_class);
    if (job.IsAbandoned()) abandoned_priorities.insert(job.GetPriority());
  }
  // A new task needs the link as well as the CPU.
  const auto is_counted = [&](int64_t priority) {
    if (abandoned_priorities.contains(priority)) return false;
    const wire::WorkClass work_class = DecodeWorkClass(priority);
    return work_class <= last_class ||
           (work_class != wire::WORK_CLASS_LONG_REBUILD && work_class != wire::WORK_CLASS_FLEX);
  };
  load.prefill_backlog =
      std::max(load.prefill_backlog, exchange_.PredictTransferBacklog(is_counted));
  return load;
}

}  // namespace seqsplit
