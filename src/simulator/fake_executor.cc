#include "simulator/fake_executor.h"

#include <cmath>
#include <cstring>
#include <limits>
#include <utility>

#include "base/overloaded.h"
#include "cluster/planner/node_capacity.h"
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
          [&](SetUrgentTasks& urgent) { urgent_task_ids_ = urgent.task_ids; },
          [&](StopTask& stop) {
            schedule_.RemoveStream(stop.task_id);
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
  schedule_.RemoveStream(task_id);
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
  if (now > wake_time_) token_times_.clear();  // The process was paused.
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
    if (task != tasks_.end()) {
      task->second.CompleteLayer(ConvertToDuration(next->second.seconds), events);
      if (task->second.IsDecoding() && !task->second.GetCommand().is_background)
        schedule_.AddStream(task->first, GetTime());
    }
    next = layers_.erase(next);
  }
  if (step_ && complete(*step_)) CompleteStep(events);
  std::erase_if(tasks_, [&](const auto& entry) {
    if (entry.second.HasEnded()) schedule_.RemoveStream(entry.first);
    return entry.second.HasEnded();
  });
  Emit(std::move(events));
}

// A step that is too slow for the limit has most of the CPU.
void FakeExecutor::CheckGap(TaskId task_id) {
  const auto entry = token_times_.try_emplace(task_id, environment_.GetTime()).first;
  const double gap_seconds = ConvertToSeconds(environment_.GetTime() -
                                              std::exchange(entry->second, environment_.GetTime()));
  const double max_gap_seconds = std::max(1.1 * kMaxStreamGapSeconds, 1.5 * step_->seconds);
  if (gap_seconds > max_gap_seconds) {
    environment_.ReportViolation(
        "schedule", "a stream on n{} had no token for {:.2f} s, with a step of {:.2f} s",
        node_index_, gap_seconds, step_->seconds);
  }
}

void FakeExecutor::CompleteStep(std::vector<ExecutorEvent>& events) {
  for (const TaskId task_id : step_->task_ids) {
    if (tasks_.contains(task_id)) tasks_.at(task_id).DecodeToken(events);
    schedule_.RecordTokens(task_id, 1, GetTime());
    if (schedule_.HasReader(task_id)) CheckGap(task_id);
  }
  std::erase_if(token_times_, [&](const auto& entry) { return !schedule_.HasReader(entry.first); });
  schedule_.RecordStep(step_->seconds, step_->includes_background, GetTime());
  events.emplace_back(DecodeStepCompleted{static_cast<int>(step_->task_ids.size()),
                                          ConvertToDuration(step_->seconds).count()});
  step_.reset();
}

double FakeExecutor::ShareWithStep(const FakeTask& prefill) {
  const bool has_urgent_prefill = std::ranges::any_of(urgent_task_ids_, [&](TaskId task_id) {
    return tasks_.contains(task_id) && !tasks_.at(task_id).IsDecoding() &&
           !paused_task_ids_.contains(task_id);
  });
  const PrefillUrgency urgency = schedule_.AdjustUrgency(
      ClassifyPrefill(prefill.GetCommand().is_background, has_urgent_prefill));
  // Beside background work, a step has all threads in turn.
  const double seconds =
      urgency == PrefillUrgency::kBackground ? step_->seconds : step_->shared_seconds;
  const double progress = std::max(1 - step_->remaining_seconds / step_->seconds, 0.0);
  const double share =
      ComputeDecodeShare(schedule_.AddDueTimes({seconds, progress}, GetTime()), urgency);
  step_->speed = std::min(1.0, share * step_->seconds / seconds);
  return share;
}

void FakeExecutor::ScheduleWork() {
  if (!step_) step_ = StartStep();
  for (auto& [task_id, layer] : layers_) layer.speed = 0;
  double wait_seconds = std::numeric_limits<double>::infinity();
  if (step_) step_->speed = 1;
  if (const FakeTask* prefill = SelectPrefill()) {
    const TaskId task_id = prefill->GetCommand().task_id;
    if (!layers_.contains(task_id)) layers_[task_id] = StartLayer(*prefill);
    Work& layer = layers_.at(task_id);
    layer.speed = step_ ? 1 - ShareWithStep(*prefill) : 1;
    wait_seconds = layer.remaining_seconds / layer.speed;
  }
  if (step_) wait_seconds = std::min(wait_seconds, step_->remaining_seconds / step_->speed);
  if (std::isinf(wait_seconds)) return;
  const Duration wake_time = environment_.GetTime() + ConvertToDuration(wait_seconds);
  if (wake_time >= wake_time_) return;
  wake_time_ = wake_time;
  process_.Schedule(wake_time - environment_.GetTime(), [this, wake_time] {
    if (wake_time != wake_time_) return;
    AdvanceWork();
    wake_time_ = Duration::max();
    ScheduleWork();
  });
}

FakeTask* FakeExecutor::SelectPrefill() {
  FakeTask* next = nullptr;
  bool has_awaited_prefill = false;
  const auto get_rank = [](FakeTask& task) {
    return std::pair(task.GetCommand().priority, task.GetCommand().range.begin);
  };
  for (auto& [task_id, task] : tasks_) {
    if (paused_task_ids_.contains(task_id)) continue;
    if (task.CanCompleteLayer() && (!next || get_rank(task) < get_rank(*next))) next = &task;
    has_awaited_prefill |= task.CanCompleteLayer() && !task.GetCommand().is_background;
  }
  if (has_awaited_prefill && next->GetCommand().is_background)
    environment_.ReportViolation("schedule", "n{} runs background work first", node_index_);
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
    if (!task.IsDecoding() || paused_task_ids_.contains(task_id) ||
        !schedule_.JoinsStep(task_id, GetTime()))
      continue;
    step.task_ids.push_back(task_id);
    step.includes_background |= !schedule_.HasReader(task_id);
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
  step.shared_seconds =
      EstimateSharedStepSeconds(step.seconds, step.seconds * predict_seconds(1, 0) / seconds);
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
