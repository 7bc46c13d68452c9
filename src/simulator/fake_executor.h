#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/planner.h"
#include "plan/stream_schedule.h"
#include "simulator/fake_task.h"
#include "simulator/process.h"

namespace seqsplit::simulator {

// The costs of real machines that the planner's cost model omits or only estimates.
struct ExecutorCosts {
  double operations_per_transferred_byte = 0;
  // The time of a step's attention, relative to the time that reading its caches takes.
  double attention_time_factor = 1;
};

// Runs FakeTasks with the timing of the planner's cost model: one prefill at a time, by priority
// and with preemption, and batched decode steps that share the CPU with it. These are violations: a
// task that fails by itself, a stream that misses its due time, and work that nobody awaits ahead
// of other work.
class FakeExecutor {
 public:
  using EventHandler = std::function<void(ExecutorEvent)>;

  FakeExecutor(Environment& environment, Process& process, int node_index, NodeView hardware,
               std::string_view model_hash, EventHandler handler);

  void Submit(ExecutorCommand command);

  void SetCosts(const ExecutorCosts& costs) { costs_ = costs; }
  // Delays the running layer, or else the running step, by the CPU time of a transfer.
  void ChargeTransfer(double byte_count);

  void SetCpuShare(double cpu_share) { cpu_share_ = cpu_share; }
  // In `percent` percent of all periods of 5 s, the machine runs at `share` of its speed.
  void SetStealTime(int percent, double share) {
    steal_percent_ = percent;
    share_during_steal_ = share;
  }

  // Ends one task with kDataCorrupt, as a memory error would.
  void FailRandomTask();

  // For a scenario in which the known tokens of a task can be wrong.
  void AllowFailures() { allows_failures_ = true; }

  size_t CountTasks() const { return tasks_.size() + head_servers_.size(); }

 private:
  // A layer or a step that has started.
  struct Work {
    double seconds = 0;  // On all threads.
    double remaining_seconds = 0;
    double speed = 0;  // The seconds of it that are completed in one second.
  };
  struct Step : Work {
    std::vector<TaskId> task_ids;
    double shared_seconds = 0;  // See EstimateSharedStepSeconds.
    bool includes_background = false;
  };

  void AddTask(StartTask command);
  void Import(const ImportChunk& chunk);
  void ReportIfReady(TaskId server_id);
  void AnswerHeadQuery(const ImportHeadMessage& message);
  // Completes the work of the time since the previous call.
  void AdvanceWork();
  // Divides the CPU until the next layer or step ends.
  void ScheduleWork();
  FakeTask* SelectPrefill();
  // Sets the speed of the step beside `prefill`, and returns its share of the CPU.
  double ShareWithStep(const FakeTask& prefill);
  void CheckGap(TaskId task_id);
  void CompleteStep(std::vector<ExecutorEvent>& events);
  StreamSchedule::TimePoint GetTime() const {
    return StreamSchedule::TimePoint(environment_.GetTime());
  }
  Work StartLayer(const FakeTask& task) const;
  std::optional<Step> StartStep();
  void Emit(std::vector<ExecutorEvent> events);
  double ScaleSeconds(double seconds, RandomPurpose purpose, int position, int layer = 0) const;

  Environment& environment_;
  Process& process_;
  int node_index_;
  NodeView hardware_;
  EventHandler handler_;
  Planner planner_;
  ExecutorCosts costs_;
  double cpu_share_ = 1;
  int steal_percent_ = 0;
  double share_during_steal_ = 1;
  int decode_step_count_ = 0;
  std::map<TaskId, FakeTask> tasks_;
  std::set<TaskId> paused_task_ids_;
  std::set<TaskId> urgent_task_ids_;
  StreamSchedule schedule_;
  std::map<TaskId, ImportedContext> head_servers_;
  std::map<TaskId, Work> layers_;
  std::optional<Step> step_;
  std::map<TaskId, Duration> token_times_;  // Of the streams that have a reader.
  Duration advance_time_{0};
  Duration wake_time_ = Duration::max();
  bool allows_failures_ = false;
};

}  // namespace seqsplit::simulator
