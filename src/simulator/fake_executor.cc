#include "simulator/fake_executor.h"

#include <cmath>
#include <cstring>
#include <limits>
#include <utility>

#include "base/overloaded.h"
#include "cluster/planner/node_capacity.h"
#include "plan/decode_share.h"
#include "simulator/fake_model.h"

namespace seqsplit::simulator {
namespace {

constexpr Duration kEventDelay = std::chrono::microseconds(50);
constexpr Duration kStealPeriod = std::chrono::seconds(5);
constexpr double kMinWorkSeconds = 1e-9;  // A remainder of rounding.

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
  AdvanceWork();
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
  ScheduleWork();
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

void FakeExecutor::ChargeTransfer(double byte_count) {
  const double seconds = byte_count * costs_.operations_per_transferred_byte /
                         (cpu_share_ * hardware_.operations_per_second);
  for (auto& [task_id, layer] : layers_) {
    if (layer.speed == 0) continue;
    layer.seconds += seconds;
    layer.remaining_seconds += seconds;
    return;
  }
  if (step_) step_->remaining_seconds += seconds;
}

void FakeExecutor::AdvanceWork() {
  const Duration now = environment_.GetTime();
  const double elapsed_seconds = ConvertToSeconds(now - std::exchange(advance_time_, now));
  const auto complete = [&](Work& work) {
    work.remaining_seconds -= work.speed * elapsed_seconds;
    return work.remaining_seconds < kMinWorkSeconds;
  };
  std::vector<ExecutorEvent> events;
  for (auto next = layers_.begin(); next != layers_.end();) {
    const auto task = tasks_.find(next->first);
    if (task != tasks_.end() && !complete(next->second)) {
      ++next;
      continue;
    }
    if (task != tasks_.end())
      task->second.CompleteLayer(ConvertToDuration(next->second.seconds), events);
    next = layers_.erase(next);
  }
  if (step_ && complete(*step_)) {
    for (const TaskId task_id : step_->task_ids) {
      if (tasks_.contains(task_id)) tasks_.at(task_id).DecodeToken(events);
    }
    events.emplace_back(DecodeStepCompleted{static_cast<int>(step_->task_ids.size()),
                                            ConvertToDuration(step_->seconds).count()});
    step_.reset();
  }
  std::erase_if(tasks_, [](const auto& entry) { return entry.second.HasEnded(); });
  Emit(std::move(events));
}

void FakeExecutor::ScheduleWork() {
  if (!step_) step_ = StartStep();
  for (auto& [task_id, layer] : layers_) layer.speed = 0;
  double wait_seconds = std::numeric_limits<double>::infinity();
  if (step_) step_->speed = 1;
  if (const FakeTask* prefill = SelectPrefill()) {
    const TaskId task_id = prefill->GetCommand().task_id;
    if (!layers_.contains(task_id)) layers_[task_id] = StartLayer(*prefill);
    double decode_share = 0;
    if (step_) {
      const bool is_urgent =
          prefill->GetCommand().range.GetLength() < kLongPrefillRowCount ||
          std::ranges::any_of(
              tasks_,
              [](const auto& entry) {
                return entry.second.GetCommand().is_urgent && !entry.second.IsDecoding();
              });
      const double seconds = step_->shared_seconds;
      decode_share = std::max(std::min(GetMaxDecodeShare(is_urgent), seconds / kTargetStepSeconds),
                              std::min(kMaxSlowDecodeShare, seconds / kMaxStepIntervalSeconds));
      step_->speed = std::min(1.0, decode_share * step_->seconds / seconds);
    }
    Work& layer = layers_.at(task_id);
    layer.speed = 1 - decode_share;
    wait_seconds = layer.remaining_seconds / layer.speed;
  }
  if (step_) wait_seconds = std::min(wait_seconds, step_->remaining_seconds / step_->speed);
  if (std::isinf(wait_seconds)) return;
  const Duration wake_time = environment_.GetTime() + ConvertToDuration(wait_seconds);
  if (wake_time >= wake_time_) return;
  wake_time_ = wake_time;
  process_.Schedule(wake_time - environment_.GetTime(), [this, wake_time] {
    if (wake_time != wake_time_) return;
    wake_time_ = Duration::max();
    AdvanceWork();
    ScheduleWork();
  });
}

FakeTask* FakeExecutor::SelectPrefill() {
  FakeTask* next = nullptr;
  const auto get_rank = [](FakeTask& task) {
    return std::pair(task.GetCommand().priority, task.GetCommand().range.begin);
  };
  for (auto& [task_id, task] : tasks_) {
    if (paused_task_ids_.contains(task_id)) continue;
    if (task.CanCompleteLayer() && (!next || get_rank(task) < get_rank(*next))) next = &task;
  }
  return next;
}

FakeExecutor::Work FakeExecutor::StartLayer(const FakeTask& task) const {
  const TokenRange range = task.GetCommand().range;
  const double operation_count =
      planner_.CountOperations(task.GetPlan(), range) *
      planner_.ComputeOperationShares(task.GetPlan(), range).GetLayerShare(task.GetLayer());
  const double seconds = ScaleSeconds(operation_count / hardware_.operations_per_second,
                                      RandomPurpose::kPrefillLayer, range.begin, task.GetLayer());
  return {seconds, seconds};
}

std::optional<FakeExecutor::Step> FakeExecutor::StartStep() {
  Step step;
  int64_t context_token_count = 0;
  for (auto& [task_id, task] : tasks_) {
    if (!task.IsDecoding() || paused_task_ids_.contains(task_id)) continue;
    step.task_ids.push_back(task_id);
    context_token_count += task.GetCommand().range.end;
  }
  if (step.task_ids.empty()) return std::nullopt;
  const auto predict_seconds = [&](int session_count, int64_t token_count) {
    return ConvertToSeconds(planner_.PredictDecodeStepTime(hardware_, session_count, token_count));
  };
  const double seconds = predict_seconds(
      static_cast<int>(step.task_ids.size()),
      std::llround(costs_.attention_time_factor * static_cast<double>(context_token_count)));
  step.seconds = step.remaining_seconds =
      ScaleSeconds(seconds, RandomPurpose::kDecodeStep, decode_step_count_++);
  step.shared_seconds = step.seconds - 0.5 * std::min(step.seconds, predict_seconds(1, 0));
  return step;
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

double FakeExecutor::ScaleSeconds(double seconds, RandomPurpose purpose, int position,
                                  int layer) const {
  const Duration time = ConvertToDuration(seconds);
  RandomStream stream = environment_.CreateStream(purpose, node_index_, position, layer);
  const bool has_steal_time = environment_
                                  .CreateStream(RandomPurpose::kStealTime, node_index_,
                                                environment_.GetTime() / kStealPeriod)
                                  .DrawPercent(steal_percent_);
  const double share = cpu_share_ * (has_steal_time ? share_during_steal_ : 1);
  return ConvertToSeconds(stream.DrawDuration(time * 9 / 10, time * 12 / 10)) / share;
}

}  // namespace seqsplit::simulator
