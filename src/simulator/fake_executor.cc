#include "simulator/fake_executor.h"

#include <cstring>

#include "base/overloaded.h"
#include "cluster/planner/node_capacity.h"
#include "plan/decode_share.h"
#include "simulator/fake_model.h"

namespace seqsplit::simulator {
namespace {

constexpr Duration kEventDelay = std::chrono::microseconds(50);
constexpr Duration kStealPeriod = std::chrono::seconds(5);

}  // namespace

FakeExecutor::FakeExecutor(Environment& environment, Process& process, int node_index,
                           NodeView hardware, std::string_view model_hash, EventHandler handler)
    : environment_(environment),
      process_(process),
      node_index_(node_index),
      hardware_(std::move(hardware)),
      handler_(std::move(handler)),
      planner_(GetFakeModel(model_hash)) {}

void FakeExecutor::Submit(ExecutorCommand command) {
  std::visit(
      Overloaded{
          [&](StartTask& start) { AddTask(std::move(start)); },
          [&](ImportChunk& chunk) { Import(chunk); },
          [&](StartHeadServer& start) {
            head_servers_.try_emplace(start.task_id, DecodePlan(start.header->plan()), start.begin);
            ReportIfReady(start.task_id);
          },
          [&](DelegateHeads& delegation) {
            const auto task = tasks_.find(delegation.task_id);
            if (task == tasks_.end()) return;
            task->second.SetDelegation(delegation.heads.empty() ? std::nullopt
                                                                : std::optional(delegation.begin));
          },
          [&](ImportHeadMessage& message) { AnswerHeadQuery(message); }, [](KeepDecodedContext&) {},
          [&](SetPausedTasks& paused) { paused_task_ids_ = paused.task_ids; },
          [&](StopTask& stop) {
            tasks_.erase(stop.task_id);
            head_servers_.erase(stop.task_id);
          }},
      command);
  StartSteps();
}

void FakeExecutor::AddTask(StartTask command) {
  const Plan plan = DecodePlan(command.header->plan());
  const TokenRange range = command.range;
  const int token_count =
      command.header->prompt_tokens_size() + static_cast<int>(command.known_tokens.size());
  const bool is_valid =
      IsTaskBoundary(plan, range.begin) && range.begin < range.end && range.end <= token_count &&
      FindSliceIndex(plan, range.begin) == FindSliceIndex(plan, range.end - 1) &&
      (!command.generates || range.end == token_count) && !tasks_.contains(command.task_id);
  if (!is_valid) {
    environment_.ReportViolation("executor", "task [{}, {}) of {} tokens is invalid", range.begin,
                                 range.end, token_count);
    return;
  }
  if (!command.known_tokens.empty()) {
    environment_.Count(command.generates ? "task: continues a response" : "task: rebuilds context");
  }
  std::vector<ExecutorEvent> events;
  const TaskId task_id = command.task_id;
  tasks_.emplace(task_id, FakeTask(std::move(command))).first->second.ProjectLayer(events);
  Emit(std::move(events));
}

void FakeExecutor::Import(const ImportChunk& chunk) {
  Status status;
  if (const auto task = tasks_.find(chunk.task_id); task != tasks_.end()) {
    if (chunk.usable_end < chunk.span.range.end) environment_.Count("task: uses part of a span");
    status = task->second.GetContext().Import(chunk);
  } else if (const auto server = head_servers_.find(chunk.task_id); server != head_servers_.end()) {
    const bool was_complete = server->second.IsComplete();
    status = server->second.Import(chunk);
    if (!was_complete) ReportIfReady(chunk.task_id);
  }
  if (!status) environment_.ReportViolation("reference", "{}", status.error().message);
}

void FakeExecutor::ReportIfReady(TaskId server_id) {
  if (head_servers_.at(server_id).IsComplete()) Emit({HeadServerReady{server_id}});
}

// A real server's output would change the tokens if its context differed from the delegating
// task's.
void FakeExecutor::AnswerHeadQuery(const ImportHeadMessage& message) {
  const auto server = head_servers_.find(message.task_id);
  if (server == head_servers_.end()) return;
  HeadQuery query;
  std::memcpy(&query, message.bytes->data(), sizeof(query));
  if (!server->second.IsComplete(static_cast<int>(query.layer))) return;
  if (server->second.SumRows(static_cast<int>(query.layer)) != query.context_sum) {
    environment_.ReportViolation("reference",
                                 "a head server has another context than its delegating task");
  }
  environment_.Count("task: head server answered");
  Emit({HeadMessageProduced{message.task_id, message.bytes}});
}

void FakeExecutor::FailRandomTask() {
  if (tasks_.empty()) return;
  const int index = environment_.DrawInteger(0, static_cast<int>(tasks_.size()) - 1);
  const TaskId task_id = tasks_.extract(std::next(tasks_.begin(), index)).key();
  process_.Schedule(kEventDelay, [this, task_id] {
    handler_(TaskEnded{task_id, MakeError(ErrorCode::kDataCorrupt, "injected task failure")});
  });
}

void FakeExecutor::StartSteps() {
  std::erase_if(tasks_, [](const auto& entry) { return entry.second.HasEnded(); });
  if (!is_running_layer_) StartLayer();
  if (!is_running_decode_step_) StartDecodeStep();
}

void FakeExecutor::StartLayer() {
  FakeTask* next = nullptr;
  const auto get_rank = [](FakeTask& task) {
    return std::pair(task.GetCommand().priority, task.GetCommand().range.begin);
  };
  for (auto& [task_id, task] : tasks_) {
    if (paused_task_ids_.contains(task_id)) continue;
    if (task.CanCompleteLayer() && (!next || get_rank(task) < get_rank(*next))) next = &task;
  }
  if (next == nullptr) return;
  const TokenRange range = next->GetCommand().range;
  const double seconds =
      planner_.CountOperations(next->GetPlan(), range) *
      planner_.ComputeOperationShares(next->GetPlan(), range).GetLayerShare(next->GetLayer()) /
      hardware_.operations_per_second;
  const Duration time = ScaleTime(Duration(static_cast<int64_t>(seconds * 1e6)),
                                  RandomPurpose::kPrefillLayer, range.begin, next->GetLayer());
  is_running_layer_ = true;
  has_urgent_prefill_ =
      range.GetLength() < kLongPrefillRowCount ||
      std::ranges::any_of(
          tasks_,
          [](const auto& entry) {
            return entry.second.GetCommand().is_urgent && !entry.second.IsDecoding();
          });
  const double share =
      is_running_decode_step_ ? 1 - ComputeDecodeShare(step_seconds_, has_urgent_prefill_) : 1;
  process_.Schedule(ConvertToDuration(ConvertToSeconds(time) / share),
                    [this, time, task_id = next->GetCommand().task_id] {
                      is_running_layer_ = false;
                      std::vector<ExecutorEvent> events;
                      if (tasks_.contains(task_id)) tasks_.at(task_id).CompleteLayer(time, events);
                      Emit(std::move(events));
                      StartSteps();
                    });
}

void FakeExecutor::StartDecodeStep() {
  std::vector<TaskId> batch;
  int64_t context_token_count = 0;
  for (auto& [task_id, task] : tasks_) {
    if (!task.IsDecoding() || paused_task_ids_.contains(task_id)) continue;
    batch.push_back(task_id);
    context_token_count += task.GetCommand().range.end;
  }
  if (batch.empty()) return;
  const int session_count = static_cast<int>(batch.size());
  const Duration time =
      ScaleTime(planner_.PredictDecodeStepTime(hardware_, session_count, context_token_count),
                RandomPurpose::kDecodeStep, decode_step_count_++);
  is_running_decode_step_ = true;
  step_seconds_ = ConvertToSeconds(time);
  const double interval_seconds =
      is_running_layer_ ? ComputeStepIntervalSeconds(step_seconds_, has_urgent_prefill_)
                        : step_seconds_;
  process_.Schedule(ConvertToDuration(interval_seconds),
                    [this, time, session_count, batch = std::move(batch)] {
                      is_running_decode_step_ = false;
                      std::vector<ExecutorEvent> events;
                      for (const TaskId task_id : batch) {
                        if (tasks_.contains(task_id)) tasks_.at(task_id).DecodeToken(events);
                      }
                      events.emplace_back(DecodeStepCompleted{session_count, time.count()});
                      Emit(std::move(events));
                      StartSteps();
                    });
}

// The delay lets events cross a StopTask, as they do between threads.
void FakeExecutor::Emit(std::vector<ExecutorEvent> events) {
  for (const ExecutorEvent& event : events) {
    if (const auto* end = std::get_if<TaskEnded>(&event);
        end != nullptr && !end->status && !allows_failures_) {
      environment_.ReportViolation("reference", "{}", end->status.error().message);
    }
  }
  if (events.empty()) return;
  process_.Schedule(kEventDelay, [this, events = std::move(events)]() mutable {
    for (ExecutorEvent& event : events) handler_(std::move(event));
  });
}

Duration FakeExecutor::ScaleTime(Duration time, RandomPurpose purpose, int position,
                                 int layer) const {
  RandomStream stream = environment_.CreateStream(purpose, node_index_, position, layer);
  const bool has_steal_time = environment_
                                  .CreateStream(RandomPurpose::kStealTime, node_index_,
                                                environment_.GetTime() / kStealPeriod)
                                  .DrawPercent(steal_percent_);
  const double share = cpu_share_ * (has_steal_time ? share_during_steal_ : 1);
  return std::chrono::duration_cast<Duration>(stream.DrawDuration(time * 9 / 10, time * 12 / 10) /
                                              share);
}

}  // namespace seqsplit::simulator
