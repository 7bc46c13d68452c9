#include "node/peers/model_task_exchange.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <utility>

#include "base/crypto.h"
#include "cluster/planner/node_capacity.h"

namespace seqsplit {
namespace {

// A task's ID is random, so that no late reply matches a task after a restart.
constexpr size_t kTaskIdByteCount = 16;
// A larger task would delay the control channel.
constexpr size_t kMaxSentByteCount = 8192;
// A peer's timeout is a multiple of the predicted time, plus a margin for jitter.
constexpr double kTimeoutFactor = 2.5;
constexpr std::chrono::milliseconds kTimeoutMargin(60);
// Bounds the wait if the event loop has stopped.
constexpr std::chrono::seconds kMaxWaitTime(3);
constexpr std::chrono::seconds kPeerRetryInterval(10);

size_t CountTextBytes(const ModelTask& task) {
  size_t byte_count = 0;
  for (const std::string& text : task.texts) byte_count += text.size();
  return byte_count;
}

}  // namespace

ModelTaskExchange::ModelTaskExchange(boost::asio::io_context& event_loop, PeerNetwork& network,
                                     const ClusterView& view, const ModelShape& shape,
                                     SelectionService& selection, Executor& executor)
    : event_loop_(event_loop),
      network_(network),
      view_(view),
      shape_(shape),
      selection_(selection),
      executor_(executor) {
  network.SubscribeToMessages(
      [this](const NodeId& sender, wire::PeerMessage& message, const SharedBytes&) {
        if (message.has_model_task_request()) HandleRequest(sender, message.model_task_request());
        if (!message.has_model_task_reply()) return;
        const wire::ModelTaskReply& reply = message.model_task_reply();
        ModelTaskResult result;
        if (reply.has_succeeded()) result.emplace(reply.outputs().begin(), reply.outputs().end());
        SetRemoteResult(reply.task_id(), std::move(result));
      });
}

ModelTaskResult ModelTaskExchange::DispatchTask(
    const ModelTask& task, const std::function<ModelTaskResult()>& run_locally) {
  const std::string task_id = GenerateRandomBytes(kTaskIdByteCount);
  std::promise<ModelTaskResult> promise;
  std::future<ModelTaskResult> remote_result = promise.get_future();
  boost::asio::post(event_loop_, [this, task_id, task, promise = std::move(promise)]() mutable {
    StartTask(task_id, task, std::move(promise));
  });
  ModelTaskResult result;
  if (remote_result.wait_for(kMaxWaitTime) == std::future_status::ready)
    result = remote_result.get();
  if (!result) result = RunWithPriority(run_locally);
  boost::asio::post(event_loop_, [this, task_id] { pending_tasks_.erase(task_id); });
  return result;
}

ModelTaskResult ModelTaskExchange::RunWithPriority(
    const std::function<ModelTaskResult()>& run_task) {
  const std::shared_ptr<Selector> selector = selection_.GetLoadedSelector();
  const std::shared_ptr<void> encoder_pause = selector ? selector->PauseEncoder() : nullptr;
  const std::shared_ptr<void> executor_pause = executor_.AcquirePause();
  return run_task();
}

BusySeconds ModelTaskExchange::GetBusySeconds() const {
  BusySeconds busy_seconds;
  for (const auto& [task_id, task] : pending_tasks_) {
    const std::chrono::duration<double> remaining_time = task.finish_time - Clock::now();
    busy_seconds[task.node] = std::max(busy_seconds[task.node], remaining_time.count());
  }
  return busy_seconds;
}

ModelTaskCost ModelTaskExchange::EstimateCost(const ModelTask& task) const {
  if (task.kind == ModelTaskKind::kExpansion) return EstimateExpansionCost();
  return task.kind == ModelTaskKind::kLineProbe
             ? EstimateLineProbeCost(shape_, task.texts.size())
             : EstimateRequestProbeCost(shape_, CountTextBytes(task));
}

void ModelTaskExchange::StartTask(const std::string& task_id, const ModelTask& task,
                                  std::promise<ModelTaskResult> remote_result) {
  const Clock::time_point now = Clock::now();
  std::erase_if(retry_times_, [&](const auto& entry) { return entry.second <= now; });
  std::set<NodeId> excluded_peers;
  for (const auto& [id, node] : view_.nodes) {
    if (retry_times_.contains({task.kind, id}) || CountTextBytes(task) > kMaxSentByteCount)
      excluded_peers.insert(id);
  }
  const auto [node, seconds] =
      PlaceModelTask(view_, EstimateCost(task), GetBusySeconds(), excluded_peers);
  const std::chrono::duration<double> max_time = kMaxWaitTime;
  const double finish_seconds = std::min(seconds, max_time.count());
  PendingTask& pending =
      pending_tasks_
          .emplace(task_id,
                   PendingTask{task.kind, node, now + ConvertToDuration(finish_seconds),
                               boost::asio::steady_timer(event_loop_), std::move(remote_result)})
          .first->second;
  if (node == view_.self) return SetRemoteResult(task_id, std::nullopt);

  pending.timer.expires_after(ConvertToDuration(kTimeoutFactor * finish_seconds) + kTimeoutMargin);
  pending.timer.async_wait([this, task_id](const boost::system::error_code& error) {
    if (!error) SetRemoteResult(task_id, std::nullopt);
  });
  wire::PeerMessage message;
  wire::ModelTaskRequest& request = *message.mutable_model_task_request();
  request.set_task_id(task_id);
  request.set_kind(std::to_underlying(task.kind));
  request.set_model_id(task.model_id);
  request.mutable_texts()->Add(task.texts.begin(), task.texts.end());
  network_.Send(node, Channel::kControl, message);
}

void ModelTaskExchange::SetRemoteResult(const std::string& task_id, ModelTaskResult result) {
  const auto found = pending_tasks_.find(task_id);
  if (found == pending_tasks_.end() || !found->second.remote_result) return;
  PendingTask& task = found->second;
  if (!result && task.node != view_.self)
    retry_times_[{task.kind, std::exchange(task.node, view_.self)}] =
        Clock::now() + kPeerRetryInterval;
  std::exchange(task.remote_result, std::nullopt)->set_value(std::move(result));
}

void ModelTaskExchange::HandleRequest(const NodeId& peer, const wire::ModelTaskRequest& request) {
  if (running_task_count_ == kMaxServedTaskCount ||
      request.kind() > std::to_underlying(ModelTaskKind::kExpansion)) {
    return SendReply(peer, request.task_id(), std::nullopt);
  }
  ++running_task_count_;
  ModelTask task{static_cast<ModelTaskKind>(request.kind()),
                 request.model_id(),
                 {request.texts().begin(), request.texts().end()}};
  boost::asio::post(task_threads_, [this, peer, task_id = request.task_id(),
                                    task = std::move(task)] {
    const ModelTaskResult result = RunWithPriority([&] { return selection_.RunPeerTask(task); });
    boost::asio::post(event_loop_, [this, peer, task_id, result] {
      --running_task_count_;
      if (result) ++served_task_count_;
      SendReply(peer, task_id, result);
    });
  });
}

void ModelTaskExchange::SendReply(const NodeId& peer, const std::string& task_id,
                                  const ModelTaskResult& result) {
  wire::PeerMessage message;
  wire::ModelTaskReply& reply = *message.mutable_model_task_reply();
  reply.set_task_id(task_id);
  reply.set_has_succeeded(result.has_value());
  if (result) reply.mutable_outputs()->Add(result->begin(), result->end());
  network_.Send(peer, Channel::kControl, message);
}

}  // namespace seqsplit
