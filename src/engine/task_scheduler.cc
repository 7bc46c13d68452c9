#include "engine/task_scheduler.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/overloaded.h"
#include "engine/head_server.h"

namespace seqsplit {

TaskScheduler::TaskScheduler(const Model& model, int thread_count,
                             Executor::EventCallback emit_event, CommandCheck has_commands)
    : runtime_(model, thread_count),
      emit_event_([this, emit_event = std::move(emit_event)](ExecutorEvent event) {
        // After a memory error, no result leaves the executor and no task ends successfully.
        if (Status status = GetMemoryStatus(); !status) {
          auto* end = std::get_if<TaskEnded>(&event);
          if (end == nullptr) return;
          end->status = std::move(status);
        }
        emit_event(std::move(event));
      }) {
  runtime_.should_yield = [this, has_commands = std::move(has_commands)] {
    return has_commands(yields_to_chunks_) || ExecutorClock::now() >= yield_time_;
  };
}

template <typename Task>
void TaskScheduler::AddTask(TaskId task_id, Result<std::shared_ptr<Task>> task, int64_t priority,
                            int begin) {
  if (task) {
    entries_[task_id] = {*std::move(task), priority, begin};
  } else {
    EndTask(task_id, std::unexpected(task.error()));
  }
}

void TaskScheduler::UpdateTask(TaskId task_id, const std::function<Status(Entry&)>& handler) {
  const auto found = entries_.find(task_id);
  if (found == entries_.end()) return;
  found->second.is_blocked = false;
  if (found->second.is_decoding && decode_step_) decode_step_->is_blocked = false;
  if (const Status status = handler(found->second); !status) EndTask(task_id, status);
}

void TaskScheduler::EndTask(TaskId task_id, const Status& status) {
  entries_.erase(task_id);
  emit_event_(TaskEnded{task_id, status});
}

void TaskScheduler::HandleCommand(ExecutorCommand command) {
  const auto delegate_heads = [](Entry& entry, const DelegateHeads& delegation) {
    if (auto* task = dynamic_cast<SequenceTask*>(entry.task.get())) task->Delegate(delegation);
    return Status();
  };
  std::visit(
      Overloaded{
          [&](StartTask& start) {
            AddTask(start.task_id, SequenceTask::Create(runtime_, start, emit_event_),
                    start.priority, start.range.begin);
          },
          [&](StartHeadServer& start) {
            AddTask(start.task_id, HeadServer::Create(runtime_, start, emit_event_), start.priority,
                    start.begin);
          },
          [&](ImportChunk& chunk) {
            UpdateTask(chunk.task_id, [&](Entry& entry) { return entry.task->AcceptChunk(chunk); });
          },
          [&](ImportHeadMessage& message) {
            UpdateTask(message.task_id,
                       [&](Entry& entry) { return entry.task->AcceptHeadMessage(message.bytes); });
          },
          [&](DelegateHeads& heads) {
            UpdateTask(heads.task_id, [&](Entry& entry) { return delegate_heads(entry, heads); });
          },
          [&](StopTask& stop) {
            // A decode step that includes the task must not wait for its head server.
            UpdateTask(stop.task_id, [&](Entry& entry) { return delegate_heads(entry, {}); });
            entries_.erase(stop.task_id);
          }},
      command);
}

ExecutorClock::time_point TaskScheduler::GetWakeTime() const {
  auto wake_time = ExecutorClock::time_point::max();
  for (const Entry& entry : std::views::values(entries_)) {
    if (entry.is_blocked) wake_time = std::min(wake_time, entry.task->GetWakeTime());
  }
  if (decode_step_ && decode_step_->is_blocked) {
    for (const auto& task : decode_step_->tasks)
      wake_time = std::min(wake_time, task->GetWakeTime());
  }
  return wake_time;
}

bool TaskScheduler::RunNextStage() {
  if (const Status status = GetMemoryStatus(); !status) {
    decode_step_.reset();
    while (!entries_.empty()) EndTask(entries_.begin()->first, status);
    return false;
  }
  const auto now = ExecutorClock::now();
  if (now >= GetWakeTime()) {
    for (Entry& entry : std::views::values(entries_)) entry.is_blocked = false;
    if (decode_step_) decode_step_->is_blocked = false;
  }
  bool has_decoding_task = false;
  bool has_prefill = false;
  std::pair<const TaskId, Entry>* next = nullptr;
  for (auto& candidate : entries_) {
    const Entry& entry = candidate.second;
    (entry.is_decoding ? has_decoding_task : has_prefill) = true;
    if (entry.is_decoding || entry.is_blocked) continue;
    if (next == nullptr || entry.GetOrder() < next->second.GetOrder()) next = &candidate;
  }
  if (!has_prefill) throttle_.ClearCredit();

  const bool can_decode = decode_step_ ? !decode_step_->is_blocked : has_decoding_task;
  const auto decode_time =
      can_decode ? throttle_.GetNextDecodeTime(now) : ExecutorClock::time_point::max();
  yield_time_ = GetWakeTime();
  if (can_decode && (next == nullptr || decode_time <= now)) {
    RunDecodeStage(next != nullptr);
    return true;
  }
  if (next == nullptr) return false;
  yield_time_ = std::min(yield_time_, decode_time);
  yields_to_chunks_ = std::ranges::any_of(std::views::values(entries_), [&](const Entry& entry) {
    return entry.is_blocked && entry.GetOrder() < next->second.GetOrder();
  });
  RunPrefillStage(next->first, next->second);
  throttle_.RecordPrefill(ExecutorClock::now() - now);
  return true;
}

void TaskScheduler::RunPrefillStage(TaskId task_id, Entry& entry) {
  const Result<Progress> progress = entry.task->Resume();
  if (!progress) {
    EndTask(task_id, std::unexpected(progress.error()));
  } else if (*progress != Progress::kDone) {
    entry.is_blocked = *progress == Progress::kBlocked;
  } else if (dynamic_cast<SequenceTask&>(*entry.task).HasMoreTokens()) {
    entry.is_decoding = true;
  } else {
    EndTask(task_id, {});
  }
}

void TaskScheduler::StartDecodeStep() {
  decode_step_ = std::make_unique<DecodeStep>();
  DecodeStep& step = *decode_step_;
  std::vector<PassSequence> sequences;
  for (const Entry& entry : std::views::values(entries_)) {
    if (!entry.is_decoding) continue;
    step.tasks.push_back(std::static_pointer_cast<SequenceTask>(entry.task));
    sequences.push_back(step.tasks.back()->GetDecodeSequence());
  }
  const auto accept_logits = [&step](int index, int position, std::span<const float> logits) {
    step.tasks[index]->AcceptLogits(position, logits);
  };
  step.pass.emplace(runtime_, sequences, PassOptions{.on_logits = accept_logits});
}

void TaskScheduler::RunDecodeStage(bool delays_prefill) {
  const auto start_time = ExecutorClock::now();
  if (!decode_step_) StartDecodeStep();
  DecodeStep& step = *decode_step_;
  const Result<Progress> progress = step.pass->Resume();
  if (!progress) return;  // A memory error, for which RunNextStage ends every task.
  step.is_blocked = progress == Progress::kBlocked;
  if (progress == Progress::kDone) {
    for (const auto& task : step.tasks) {
      if (!entries_.contains(task->GetId())) continue;
      task->CompleteDecodeStep();
      if (!task->HasMoreTokens()) EndTask(task->GetId(), {});
    }
  }
  const auto end_time = ExecutorClock::now();
  step.compute_time += end_time - start_time;
  if (delays_prefill) throttle_.RecordCompetingDecode(end_time - start_time);
  if (progress != Progress::kDone) {
    // Other programs can slow a step several times, so the previous one is no reliable estimate.
    return throttle_.RecordStepEstimate(step.compute_time * (runtime_.shape.layer_count + 1) /
                                        (step.pass->GetCompletedLayerCount() + 1));
  }
  throttle_.RecordCompletedStep(end_time, step.compute_time);
  emit_event_(DecodeStepCompleted{static_cast<int>(step.tasks.size()),
                                  CountMicroseconds(step.compute_time)});
  decode_step_.reset();
}

}  // namespace seqsplit
