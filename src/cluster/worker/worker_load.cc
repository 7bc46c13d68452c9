// The members of Worker that order its prefills by their due times, and report its load.

#include <algorithm>
#include <ranges>
#include <utility>

#include "cluster/planner/node_capacity.h"
#include "cluster/worker/worker.h"

namespace seqsplit {
namespace {

// A prefill becomes urgent when this many times its projected time exceeds the time that it has.
constexpr double kUrgencyMarginFactor = 1.15;

}  // namespace

std::vector<Worker::QueueEntry> Worker::ListQueue() const {
  std::vector<QueueEntry> queue;
  for (const auto& [key, job] : jobs_) {
    if (!job.HasGenerated()) queue.push_back({&job, job.DescribePrefill(), job.ProjectBacklog()});
  }
  return queue;
}

std::optional<Duration> Worker::FindQueueTime(std::span<const QueueEntry> queue,
                                              const QueuedPrefill& prefill) {
  std::optional<Duration> time;
  for (const QueueEntry& entry : queue) {
    if (entry.prefill.Precedes(prefill)) time = time.value_or(Duration()) + entry.remaining_time;
  }
  return time;
}

void Worker::TickJobs() {
  const std::vector<QueueEntry> queue = ListQueue();
  for (auto& [key, job] : jobs_) {
    std::optional<Duration> queue_time = FindQueueTime(queue, job.DescribePrefill());
    // A job shows no progress until a whole file is read, or while its source sends more urgent
    // chunks. Neither must count as a stall.
    if (exchange_.IsReadingFiles() || exchange_.IsDelayed(job.GetPriority()))
      queue_time = queue_time.value_or(Duration());
    job.HandleTick(queue_time);
  }
}

Duration Worker::PredictBacklog(const std::function<bool(const WorkerJob&)>& is_ahead,
                                int64_t priority) const {
  Duration backlog{0};
  std::map<int64_t, bool> is_counted_by_priority;
  for (const auto& [key, job] : jobs_) {
    const bool is_counted = is_ahead(job) && !job.IsAbandoned();
    is_counted_by_priority[job.GetPriority()] |= is_counted;
    if (is_counted) backlog += job.ProjectBacklog();
  }
  // A new task needs the link as well as the CPU. The link also serves the jobs of other nodes.
  return std::max(backlog, exchange_.PredictTransferBacklog([&](int64_t transfer_priority) {
    const auto found = is_counted_by_priority.find(transfer_priority);
    return found != is_counted_by_priority.end() ? found->second : transfer_priority <= priority;
  }));
}

// Two schedulers can propose at once, so only this check keeps every admitted request on time.
Status Worker::CheckDeadlines(const wire::JobAssignment& assignment) const {
  if (assignment.deadline_us() <= 0) return {};
  const QueuedPrefill added = DescribeAssignment(assignment);
  Duration compute_time{0};
  Duration busy_time{0};
  for (const wire::PlacedTask& task : assignment.tasks()) {
    compute_time += Duration(task.predicted_compute_us());
    busy_time += Duration(task.predicted_busy_us());
  }
  const Duration finish_time =
      compute_time +
      PredictBacklog([&](const WorkerJob& job) { return !added.Precedes(job.DescribePrefill()); },
                     added.priority);
  if (finish_time > added.time_left) {
    return MakeError(ErrorCode::kBusy, "the job would end in {} ms and its deadline is in {} ms",
                     finish_time.count() / 1000, added.time_left.count() / 1000);
  }
  const std::vector<QueueEntry> queue = ListQueue();
  for (const auto& [job, prefill, remaining_time] : queue) {
    if (remaining_time == Duration() || job->IsBackground() || job->IsAbandoned() ||
        !added.Precedes(prefill))
      continue;
    const Duration queue_time = FindQueueTime(queue, prefill).value_or(Duration());
    if (prefill.IsMadeLate(queue_time + remaining_time, busy_time)) {
      return MakeError(ErrorCode::kBusy,
                       "the job would delay another past its deadline, which is in {} ms",
                       prefill.time_left.count() / 1000);
    }
  }
  return {};
}

void Worker::HandlePauseFlexCall(CallId call_id) {
  pause_call_ids_.insert(call_id);
  UpdateSchedule();
}

void Worker::UpdateSchedule() {
  const std::vector<QueueEntry> queue = ListQueue();
  UpdatePausedTasks(queue);
  UpdateUrgentTasks(queue);
}

void Worker::UpdatePausedTasks(std::span<const QueueEntry> queue) {
  std::set<TaskId> task_ids;
  std::set<int64_t> priorities;
  for (const auto& [key, job] : jobs_) {
    const QueuedPrefill prefill = job.DescribePrefill();
    if (!prefill.can_wait || (job.HasGenerated() && !job.IsBackground())) continue;
    const bool is_paused =
        (!pause_call_ids_.empty() && job.GetWorkClass() == wire::WORK_CLASS_FLEX) ||
        std::ranges::any_of(queue,
                            [&](const auto& entry) { return prefill.YieldsTo(entry.prefill); });
    if (!is_paused) continue;
    for (const TaskId task_id : job.ListTaskIds()) task_ids.insert(task_id);
    priorities.insert(prefill.priority);
  }
  if (std::exchange(paused_task_ids_, task_ids) == task_ids) return;
  context_.core.outbox.executor_commands.emplace_back(SetPausedTasks{std::move(task_ids)});
  exchange_.SetPausedPriorities(std::move(priorities));
}

// Streams can have arrived since a prefill was planned, so its compute time counts at their share.
void Worker::UpdateUrgentTasks(std::span<const QueueEntry> queue) {
  const auto is_late = [&](const QueueEntry& entry) {
    const double decode_share =
        context_.planner.PredictDecodeShare(context_.GetSelf(), PrefillUrgency::kOrdinary);
    Duration finish_time{0};
    for (const QueueEntry& other : queue) {
      if (&other == &entry || other.prefill.Precedes(entry.prefill))
        finish_time += other.job->ProjectBacklog(1 - decode_share);
    }
    return ScaleDuration(finish_time, kUrgencyMarginFactor) > entry.prefill.time_left;
  };
  std::set<TaskId> task_ids;
  for (const QueueEntry& entry : queue) {
    const WorkerJob& job = *entry.job;
    if (job.IsBackground() || entry.remaining_time == Duration()) continue;
    if (!job.IsUrgent() && (entry.prefill.time_left <= Duration() || !is_late(entry))) continue;
    for (const TaskId task_id : job.ListTaskIds()) task_ids.insert(task_id);
  }
  if (std::exchange(urgent_task_ids_, task_ids) == task_ids) return;
  context_.core.outbox.executor_commands.emplace_back(SetUrgentTasks{std::move(task_ids)});
}

void Worker::UpdateYieldBudgets() {
  const auto has_job = [&](const auto& predicate) {
    return std::ranges::any_of(std::views::values(jobs_), predicate);
  };
  const auto has_prefill = [&](wire::WorkClass work_class) {
    return has_job([&](const WorkerJob& job) {
      return job.GetWorkClass() == work_class && job.ProjectBacklog() > Duration();
    });
  };
  rebuild_yield_budget_.HandleTick(has_prefill(wire::WORK_CLASS_LONG_REBUILD) &&
                                   has_prefill(wire::WORK_CLASS_DEADLINE));
  stream_yield_budget_.HandleTick(!urgent_task_ids_.empty() && has_job([](const WorkerJob& job) {
    return job.IsDecoding() && !job.IsBackground();
  }));
}

bool Worker::HasStarvedStreams() const {
  return stream_yield_budget_.IsExhausted(kMaxStreamYieldTime / kStreamYieldDivisor);
}

WorkerLoad Worker::GetLoad() const {
  const MemoryLedger ledger = BuildLedger();
  // Growth that the budget cannot cover is not reserved; it will reclaim memory.
  const int64_t used_bytes = ledger.CountBytes(MemoryRole::kStandby);
  WorkerLoad load{.latest_prefill = prefill_meter_.GetLatestSample(),
                  .decode_time_factor = decode_time_factor_,
                  .has_starved_streams = HasStarvedStreams(),
                  .memory_reserved_bytes = std::min(ledger.CountReservedBytes(),
                                                    std::max(used_bytes, ledger.GetBudgetBytes())),
                  .session_memory = ledger.GetSessionMemory()};
  load.session_memory.cached_bytes =
      cache_.GetCachedContextBytes() + ledger.CountBytes(MemoryRole::kDuplicate) - used_bytes;
  const bool counts_rebuilds = rebuild_yield_budget_.IsExhausted(context_.default_deadline);
  const auto is_ahead = [&](const WorkerJob& job) {
    return !CanWait(job.GetWorkClass()) ||
           (counts_rebuilds && job.GetWorkClass() == wire::WORK_CLASS_LONG_REBUILD);
  };
  load.prefill_backlog = PredictBacklog(
      is_ahead, ComputePriority(wire::WORK_CLASS_DEADLINE,
                                context_.core.GetScheduleTime() + context_.default_deadline));
  for (const auto& [key, job] : jobs_) {
    job.AddSessions(load);
    if (!is_ahead(job) && job.GetWorkClass() != wire::WORK_CLASS_FLEX && !job.IsAbandoned())
      load.yielding_backlog += job.ProjectBacklog();
  }
  return load;
}

}  // namespace seqsplit
