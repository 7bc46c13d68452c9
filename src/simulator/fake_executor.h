#pragma once

#include <functional>
#include <map>
#include <set>

#include "cluster/planner.h"
#include "simulator/fake_task.h"
#include "simulator/process.h"

namespace seqsplit::simulator {

// Runs FakeTasks with the timing of the planner's cost model: one prefill layer at a time, by
// priority, and batched decode steps that share the CPU with it. A task that fails by itself is a
// violation.
class FakeExecutor {
 public:
  using EventHandler = std::function<void(ExecutorEvent)>;

  FakeExecutor(Environment& environment, Process& process, int node_index, NodeView hardware,
               std::string_view model_hash, EventHandler handler);

  void Submit(ExecutorCommand command);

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
  void AddTask(StartTask command);
  void Import(const ImportChunk& chunk);
  void ReportIfReady(TaskId server_id);
  void AnswerHeadQuery(const ImportHeadMessage& message);
  void StartSteps();
  void StartLayer();
  void StartDecodeStep();
  void Emit(std::vector<ExecutorEvent> events);
  Duration ScaleTime(Duration time, RandomPurpose purpose, int position, int layer = 0) const;

  Environment& environment_;
  Process& process_;
  int node_index_;
  NodeView hardware_;
  EventHandler handler_;
  Planner planner_;
  double cpu_share_ = 1;
  int steal_percent_ = 0;
  double share_during_steal_ = 1;
  int decode_step_count_ = 0;
  std::map<TaskId, FakeTask> tasks_;
  std::set<TaskId> paused_task_ids_;
  std::map<TaskId, ImportedContext> head_servers_;
  double step_seconds_ = 0;          // Of the latest decode step.
  bool has_urgent_prefill_ = false;  // During the latest layer.
  bool allows_failures_ = false;
  bool is_running_layer_ = false;
  bool is_running_decode_step_ = false;
};

}  // namespace seqsplit::simulator
