#pragma once

#include <atomic>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <future>
#include <map>
#include <memory>

#include "cluster/planner/selection_placement.h"
#include "engine/executor.h"
#include "node/peers/peer_network.h"
#include "selection/model_task.h"
#include "selection/selection_service.h"

namespace seqsplit {

// Runs this node's routing probes and expansions on the nodes that PlaceModelTask chooses, and runs
// its peers'. A peer keeps nothing. If it declines or times out, the task runs here, and that peer
// gets no such task for a while. See journal/selection-latency.md.
class ModelTaskExchange {
 public:
  // The arguments must outlive this object. `view` is read on the event loop.
  ModelTaskExchange(boost::asio::io_context& event_loop, PeerNetwork& network,
                    const ClusterView& view, const ModelShape& shape, SelectionService& selection,
                    Executor& executor);

  // A ModelTaskDispatcher. Thread-safe, but not for the event loop.
  ModelTaskResult DispatchTask(const ModelTask& task,
                               const std::function<ModelTaskResult()>& run_locally);

  BusySeconds GetBusySeconds() const;
  uint64_t GetServedTaskCount() const { return served_task_count_; }

 private:
  using Clock = std::chrono::steady_clock;

  static constexpr int kMaxServedTaskCount = 3;

  struct PendingTask {
    ModelTaskKind kind;
    NodeId node;
    Clock::time_point finish_time;
    boost::asio::steady_timer timer;
    std::optional<std::promise<ModelTaskResult>> remote_result;  // Empty once it has its value.
  };

  // Pauses the executor and the encoder meanwhile.
  ModelTaskResult RunWithPriority(const std::function<ModelTaskResult()>& run_task);
  ModelTaskCost EstimateCost(const ModelTask& task) const;
  void StartTask(const std::string& task_id, const ModelTask& task,
                 std::promise<ModelTaskResult> remote_result);
  void SetRemoteResult(const std::string& task_id, ModelTaskResult result);
  void HandleRequest(const NodeId& peer, const wire::ModelTaskRequest& request);
  void SendReply(const NodeId& peer, const std::string& task_id, const ModelTaskResult& result);

  boost::asio::io_context& event_loop_;
  PeerNetwork& network_;
  const ClusterView& view_;
  const ModelShape& shape_;
  SelectionService& selection_;
  Executor& executor_;
  std::map<std::string, PendingTask> pending_tasks_;
  std::map<std::pair<ModelTaskKind, NodeId>, Clock::time_point> retry_times_;
  int running_task_count_ = 0;  // These two count the tasks of peers.
  std::atomic<uint64_t> served_task_count_ = 0;
  boost::asio::thread_pool task_threads_{kMaxServedTaskCount};
};

}  // namespace seqsplit
