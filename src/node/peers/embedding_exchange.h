#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <map>
#include <memory>
#include <vector>

#include "cluster/view.h"
#include "node/peers/model_task_exchange.h"
#include "node/peers/peer_network.h"
#include "selection/selection_service.h"

namespace seqsplit {

// Sends parts of this node's embedding jobs to its peers, and embeds parts of theirs. Neither side
// retries or waits, and a peer keeps nothing; see journal/distributed-embedding.md.
class EmbeddingExchange {
 public:
  // The arguments must outlive this object. `view` is read on the event loop.
  EmbeddingExchange(boost::asio::io_context& event_loop, PeerNetwork& network,
                    const ClusterView& view, SelectionService& selection, Executor& executor,
                    const ModelTaskExchange& model_tasks);

  // An EmbeddingDistributor. Thread-safe.
  std::shared_ptr<void> DistributeJob(const std::shared_ptr<EmbeddingJob>& job);

 private:
  void SendRequests(const std::shared_ptr<EmbeddingJob>& job);
  void HandleRequest(const NodeId& peer, wire::EmbeddingRequest request);
  void HandleReply(const wire::EmbeddingReply& reply, const std::string& bytes);

  boost::asio::io_context& event_loop_;
  PeerNetwork& network_;
  const ClusterView& view_;
  SelectionService& selection_;
  Executor& executor_;
  const ModelTaskExchange& model_tasks_;
  std::map<std::string, std::weak_ptr<EmbeddingJob>> jobs_;
  std::atomic<bool> is_embedding_ = false;
  boost::asio::thread_pool embedding_thread_{1};
};

}  // namespace seqsplit
