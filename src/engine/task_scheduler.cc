#include "engine/task_scheduler.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/overloaded.h"
#include "engine/head_server.h"
#include "engine/interleaved_decode.h"
#include "plan/decode_share.h"

namespace seqsplit {

TaskScheduler::TaskScheduler(const Model& model, int thread_count, int max_proposed_count,
                             Executor::EventCallback emit_event, CommandCheck has_commands)
    : runtime_(model, thread_count),
      emit_event_([this, emit_event = std::move(emit_event)](ExecutorEvent event) {
        // After a memory error, no result leaves the executor and no task ends successfully.
        if (Status status = GetMemoryStatus(); !status) {
          auto* end = std::get_if<TaskEnded>(&event);
          if (end == nullptr) return;
          end->status = std::move(status);
        }
        const std::lock_guard lock(event_mutex_);
        emit_event(std::move(event));
      }),
      decode_batch_(runtime_, emit_event_, max_proposed_count) {
  runtime_.should_yield = [this, has_commands = std::move(has_commands)] {
    return has_commands(yields_to_chunks_) || runtime_.pool.ShouldJoinBackgroundTask() ||
           ExecutorClock::now() >= std::min(entry_yield_time_.load(), decode_yield_time_.load());
  };
}

template <typename Task>
void TaskScheduler::AddTask(TaskId task_id, Result<std::shared_ptr<Task>> task, int64_t priority,
                            TokenRange range, bool is_background) {
  if (task) {
    entries_[task_id] = {*std::move(task), priority, range, is_background};
  } else {
    EndTask(task_id, std::unexpected(task.error()));
  }
}

void TaskScheduler::UpdateTask(TaskId task_id,
                               const std::function<Status(ExecutorTask&)>& handler) {
  ExecutorTask* task = nullptr;
  if (const auto found = entries_.find(task_id); found != entries_.end()) {
    found->second.is_blocked = false;
    task = found->second.task.get();
  } else {
    PauseBackgroundDecode();
    task = decode_batch_.WakeTask(task_id);
  }
  if (task == nullptr) return;
  if (const Status status = handler(*task); !status) EndTask(task_id, status);
}

void TaskScheduler::RemoveTask(TaskId task_id) {
  if (entries_.erase(task_id) > 0) return;
  PauseBackgroundDecode();
  decode_batch_.RemoveTask(task_id);
}

void TaskScheduler::EndTask(TaskId task_id, const Status& status) {
  RemoveTask(task_id);
  emit_event_(TaskEnded{task_id, status});
}

void TaskScheduler::HandleCommand(ExecutorCommand command) {
  std::visit(
      Overloaded{[&](StartTask& start) {
                   AddTask(start.task_id, SequenceTask::Create(runtime_, start, emit_event_),
                           start.priority, start.range, start.is_background);
                 },
                 [&](StartHeadServer& start) {
                   AddTask(start.task_id, HeadServer::Create(runtime_, start, emit_event_),
                           start.priority, {start.begin, runtime_.shape.max_position_count});
                 },
                 [&](ImportChunk& chunk) {
                   UpdateTask(chunk.task_id,
                              [&](ExecutorTask& task) { return task.AcceptChunk(chunk); });
                 },
                 [&](ImportHeadMessage& message) {
                   UpdateTask(message.task_id, [&](ExecutorTask& task) {
                     return task.AcceptHeadMessage(message.bytes);
                   });
                 },
                 [&](DelegateHeads& heads) {
                   UpdateTask(heads.task_id, [&](ExecutorTask& task) {
                     if (auto* sequence = dynamic_cast<SequenceTask*>(&task))
                       sequence->Delegate(heads);
                     return Status();
                   });
                 },
                 [&](KeepDecodedContext& keep) {
                   UpdateTask(keep.task_id, [&](ExecutorTask& task) {
                     if (auto* sequence = dynamic_cast<SequenceTask*>(&task))
                       sequence->SetDecodedContextKept(keep.is_kept);
                     return Status();
                   });
                 },
                 [&](SetPausedTasks& paused) {
                   PauseBackgroundDecode();
                   decode_batch_.SetPausedTaskIds(paused.task_ids);
                   paused_task_ids_ = std::move(paused.task_ids);
                 },
                 [&](SetUrgentTasks& urgent) { urgent_task_ids_ = std::move(urgent.task_ids); },
                 [&](StopTask& stop) { RemoveTask(stop.task_id); }},
      command);
}

void TaskScheduler::SetDraftSettings(DraftSettings settings) {
  PauseBackgroundDecode();
  decode_batch_.SetDraftSettings(std::move(settings));
}

ExecutorClock::time_point TaskScheduler::GetEntryWakeTime() const {
  auto wake_time = ExecutorClock::time_point::max();
  for (const auto& [task_id, entry] : entries_) {
    if (entry.is_blocked && !paused_task_ids_.contains(task_id))
      wake_time = std::min(wake_time, entry.task->GetWakeTime());
  }
  return wake_time;
}

ExecutorClock::time_point TaskScheduler::GetWakeTime() const {
  if (runtime_.pool.HasBackgroundTask()) return {};
  return std::min(GetEntryWakeTime(), decode_batch_.GetWakeTime());
}

bool TaskScheduler::HasUrgentPrefill() const {
  return std::ranges::any_of(urgent_task_ids_, [&](TaskId task_id) {
    return entries_.contains(task_id) && !paused_task_ids_.contains(task_id);
  });
}

bool TaskScheduler::RunNextStage() {
  std::pair<const TaskId, Entry>* next = nullptr;
  for (auto& candidate : entries_) {
    if (paused_task_ids_.contains(candidate.first)) continue;
    const Entry& entry = candidate.second;
    if (entry.is_blocked && ExecutorClock::now() < entry.task->GetWakeTime()) continue;
    if (next == nullptr || entry.GetOrder() < next->second.GetOrder()) next = &candidate;
  }
  if (next == nullptr) {
    PauseBackgroundDecode();
  } else {
    prefill_urgency_ = ClassifyPrefill(next->second.is_background, HasUrgentPrefill());
  }
  // Read before the status, so that no pass is resumed after it has failed in the background.
  const bool has_background_decode = runtime_.pool.HasBackgroundTask();
  if (const Status status = GetMemoryStatus(); !status) {
    PauseBackgroundDecode();
    decode_batch_.EndTasks(status);
    while (!entries_.empty()) EndTask(entries_.begin()->first, status);
    return false;
  }
  if (next != nullptr) next->second.is_blocked = false;
  entry_yield_time_ = GetEntryWakeTime();
  const int pool_thread_count = runtime_.pool.GetThreadCount();
  if (next == nullptr) {
    throttle_.EndGrant();
    decode_yield_time_ = ExecutorClock::time_point::max();
    if (ExecutorClock::now() < decode_batch_.GetWakeTime()) return false;
    // A drafted step has many rows, which would delay an urgent prefill once its chunks arrive.
    RunDecodeStage(pool_thread_count, !HasUrgentPrefill());
    return true;
  }

  prefill_row_count_ = next->second.range.GetLength();
  const DecodeGrant grant = has_background_decode ? DecodeGrant() : GrantDecodeThreads();
  if (grant.thread_count == pool_thread_count) {
    RunDecodeStage(pool_thread_count, /*allows_drafting=*/grant.is_time_slice);
    return true;
  }
  if (grant.thread_count > 0) {
    runtime_.pool.SetBackgroundThreadCount(grant.thread_count);
    runtime_.pool.StartBackgroundTask([this, grant] { RunBackgroundDecode(grant); });
  }
  yields_to_chunks_ = std::ranges::any_of(std::views::values(entries_), [&](const Entry& entry) {
    return entry.is_blocked && entry.GetOrder() < next->second.GetOrder();
  });
  RunPrefillStage(next->first, next->second);
  return true;
}

void TaskScheduler::RunPrefillStage(TaskId task_id, Entry& entry) {
  const Result<Progress> progress = entry.task->Resume();
  if (!progress) return EndTask(task_id, std::unexpected(progress.error()));
  entry.is_blocked = *progress == Progress::kBlocked;
  if (*progress != Progress::kDone) return;
  if (!dynamic_cast<SequenceTask&>(*entry.task).HasMoreTokens()) return EndTask(task_id, {});
  PauseBackgroundDecode();
  if (decode_batch_.IsEmpty()) throttle_.RecordFirstToken(ExecutorClock::now());
  decode_batch_.AddTask(std::static_pointer_cast<SequenceTask>(entry.task), entry.is_background);
  entries_.erase(task_id);
}

TaskScheduler::DecodeGrant TaskScheduler::GrantDecodeThreads() {
  const auto now = ExecutorClock::now();
  const int thread_count = runtime_.pool.GetThreadCount();
  DecodeGrant grant = {{.retry_time = decode_batch_.GetWakeTime()}};
  if (now < grant.retry_time) {
    throttle_.EndGrant();
  } else {
    const PrefillUrgency urgency = decode_batch_.GetSchedule().AdjustUrgency(prefill_urgency_);
    StepDemand demand = decode_batch_.EstimateDemand(now);
    demand.is_interleaved = CanInterleaveDecode(runtime_.shape, thread_count) &&
                            prefill_row_count_ >= kBlockTokenCount &&
                            decode_batch_.GetSessionCount() <= kMaxInterleavedSessionCount;
    const double share = ComputeDecodeShare(demand, urgency);
    if (urgency == PrefillUrgency::kBackground) {
      grant = {throttle_.GrantTimeSlice(now, share), false, true};
    } else if (demand.is_interleaved) {
      grant = {
          throttle_.GrantThreads(
              now, share, thread_count * EstimateInterleavedShare(decode_batch_.GetRowCount())),
          true};
    } else {
      grant = {throttle_.GrantThreads(now, share)};
    }
  }
  decode_yield_time_ = grant.thread_count > 0 ? ExecutorClock::time_point::max() : grant.retry_time;
  return grant;
}

void TaskScheduler::RunDecodeStage(double thread_cost, bool allows_drafting) {
  if (const auto step_time = decode_batch_.RunStage(thread_cost, allows_drafting)) {
    throttle_.RecordCompletedStep(ExecutorClock::now(), *step_time);
  }
}

void TaskScheduler::RunBackgroundDecode(DecodeGrant grant) {
  ThreadPool& pool = runtime_.pool;
  while (grant.thread_count > 0 && !grant.is_time_slice && !should_pause_decode_ &&
         GetMemoryStatus()) {
    if (grant.thread_count == pool.GetThreadCount()) {
      // The scheduler's own thread follows when the prefill yields.
      decode_yield_time_ = ExecutorClock::time_point();
      grant.thread_cost = --grant.thread_count;
    }
    pool.SetBackgroundThreadCount(grant.thread_count);
    pool.SetInterleaving(grant.is_interleaved);
    RunDecodeStage(grant.thread_cost);
    grant = GrantDecodeThreads();
  }
  // A time slice runs on the scheduler's own thread.
  if (grant.is_time_slice) decode_yield_time_ = ExecutorClock::time_point();
}

void TaskScheduler::PauseBackgroundDecode() {
  should_pause_decode_ = true;
  runtime_.pool.FinishBackgroundTask();
  should_pause_decode_ = false;
}

}  // namespace seqsplit
