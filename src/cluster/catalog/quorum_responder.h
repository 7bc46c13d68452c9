#pragma once

#include <list>

#include "cluster/catalog/catalog_sync.h"

namespace seqsplit {

// Answers the requests of QuorumRound. It first merges the sender's catalog and configuration, then
// acts as a Paxos acceptor if the request has a ballot, and replies once all of that is synced.
class QuorumResponder {
 public:
  QuorumResponder(ReplicationContext& context, CatalogSync& sync)
      : context_(context), sync_(sync) {}

  void HandleRequest(const ReplyAddress& address, const wire::QuorumRequest& request);
  // Requires that the erasures of all merged deletions have been submitted.
  void HandleProcessIdRequest(const ReplyAddress& address);
  void Poll();

 private:
  struct PendingRequest {
    ReplyAddress address;
    wire::QuorumRequest request;
    uint64_t exchange_number = 0;
    Instant deadline;
  };

  void AnswerRequest(const ReplyAddress& address, const wire::QuorumRequest& request);
  // Returns false if this node casts no vote on the request's ballot.
  bool ApplyBallot(const NodeId& proposer, const wire::QuorumRequest& request);

  ReplicationContext& context_;
  CatalogSync& sync_;
  std::list<PendingRequest> pending_;
};

}  // namespace seqsplit
