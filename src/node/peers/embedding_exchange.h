#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <map>
#include <memory>
#include <vector>

#include "cluster/view.h"
#include "node/peers/peer_network.h"
#include "selection/selection_service.h"

namespace seqsplit {

struct EmbeddingShare {
  NodeId peer;
  size_t text_count = 0;
};

// Returns how many of `text_count` texts each peer embeds, so that all embeddings arrive when this
// node has embedded the rest.
std::vector<EmbeddingShare> DivideEmbeddingWork(const ClusterView& view, size_t text_count);

// Sends parts of this node's embedding jobs to its peers, and embeds parts of theirs. Neither side
// retries or waits, and a peer keeps nothing; see journal/distributed-embedding.md.
class EmbeddingExchange {
 public:
  // The arguments must outlive this object. `view` is read on the event loop.
  EmbeddingExchange(boost::asio::io_context& event_loop, PeerNetwork& network,
                    const ClusterView& view, SelectionService& selection);

  // Thread-safe.
  void DistributeJob(const std::shared_ptr<EmbeddingJob>& job);

 private:
  void SendRequests(const std::shared_ptr<EmbeddingJob>& job);
  void HandleRequest(const NodeId& peer, wire::EmbeddingRequest request);
  void HandleReply(const wire::EmbeddingReply& reply, const std::string& bytes);

  boost::asio::io_context& event_loop_;
  PeerNetwork& network_;
  const ClusterView& view_;
  SelectionService& selection_;
  std::map<std::string, std::weak_ptr<EmbeddingJob>> jobs_;
  std::atomic<bool> is_embedding_ = false;
  boost::asio::thread_pool embedding_thread_{1};
};

}  // namespace seqsplit
