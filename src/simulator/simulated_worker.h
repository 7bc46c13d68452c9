#pragma once

#include <deque>
#include <memory>

#include "cluster/worker_nodes/worker_node_core.h"
#include "simulator/fake_executor.h"
#include "simulator/network.h"

namespace seqsplit::simulator {

// A real WorkerNodeCore with a simulated shell. It hears only the storage nodes that the real shell
// would have dialled. A message with a person's ID or from the members' protocols is a violation.
class SimulatedWorker {
 public:
  // `index` is its host in `network`. It starts switched off.
  SimulatedWorker(Environment& environment, Network& network, int index, NodeView hardware,
                  CoreSettings settings);

  void Start();
  void Crash();
  // As a laptop's sleep: the process and its links stop.
  void Suspend();
  void Resume();
  // From now on, its executor changes a bit of each logits hash, and of each chunk after the first
  // layer, as an error in attention does.
  void CorruptResults() { corrupts_results_ = true; }
  // Does nothing if the worker is off.
  void PostInput(CoreInput input);

  bool IsActive() const { return process_ && !process_->IsPaused(); }
  // These two require that the worker is not off.
  WorkerNodeCore& GetCore() { return *core_; }
  FakeExecutor& GetExecutor() { return *executor_; }
  const NodeId& GetId() const { return settings_.membership.node_id; }

 private:
  void RunTick();
  bool IsDialled(const NodeId& node) const;
  void CheckPrivacy(const wire::Envelope& envelope);
  void HandleInput(CoreInput input);
  void HandleExecutorEvent(ExecutorEvent event);

  Environment& environment_;
  Network& network_;
  const int index_;
  const NodeView hardware_;
  CoreSettings settings_;
  int start_count_ = 0;
  bool corrupts_results_ = false;
  std::unique_ptr<Process> process_;
  std::unique_ptr<WorkerNodeCore> core_;
  std::unique_ptr<FakeExecutor> executor_;
  // What waits in the queues of the storage nodes that it has not dialled, and since when.
  std::deque<std::pair<Duration, MessageReceived>> held_messages_;
};

}  // namespace seqsplit::simulator
