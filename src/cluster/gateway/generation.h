#pragma once

#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "cluster/gateway/gateway_job.h"
#include "cluster/gateway/holdings_search.h"
#include "cluster/gateway/received_tokens.h"

namespace seqsplit {

// Keeps a response with a fixed plan generating until its last token. Whenever it has no working
// job, it finds the cached spans and places the response again. That one procedure is the takeover
// by a standby, the rebuild of lost slices, the resume through a new gateway and the session move.
class Generation {
 public:
  // `job` is null on a resume. `summary` is updated in place and must outlive this object.
  Generation(SessionContext& context, SharedHeader header, std::vector<wire::Token> tokens,
             std::unique_ptr<GatewayJob> job, wire::RequestSummary& summary);

  void HandleMessage(const NodeId& sender, const wire::SessionMessage& message);
  void HandleTick();

  // Call it before destruction if the client is about to resume through another node.
  void AbandonOwner();

  const std::vector<wire::Token>& GetTokens() const { return tokens_.GetReleased(); }
  bool HasJob() const { return job_ != nullptr; }

  // Set once generation has stopped for good without its last token.
  const std::optional<Error>& GetError() const { return error_; }

  // True if another gateway was generating this response when this one looked for its spans.
  bool HasOtherGateway() const { return has_other_gateway_; }

 private:
  enum class Reason : uint8_t { kResume, kFailure, kDrain, kLoad };

  struct Move {
    NodeId target;
    Reason reason;
    Instant start_time;
    std::unique_ptr<GatewayJob> job;  // Runs beside the old job until it is level with the stream.
  };

  void HandleTokens(const wire::TokenDelivery& delivery);
  void AdvanceState();
  void HandleFailure(const JobFailure& failure);
  void HedgeLateJob();
  void LeaveFailingOwner();
  void StartMove(const NodeId& target, Reason reason);
  void AdvanceMove();
  void CompleteMove();
  void AdoptJob(std::unique_ptr<GatewayJob> job, Reason reason);
  void StartSearch(const std::vector<NodeId>& ready_standbys);
  void FinishSearch();
  Result<Placement> SelectPlacement(const HoldingsSearch& search) const;
  std::optional<NodeId> DrawOwner() const;
  Result<Placement> PlaceResponse(const HoldingSet& holdings,
                                  std::optional<NodeId> required_owner) const;
  std::unique_ptr<GatewayJob> StartJob(const HoldingSet& holdings, const Placement& placement);

  SessionContext& context_;
  SharedHeader header_;
  ReceivedTokens tokens_;
  wire::RequestSummary& summary_;
  std::unique_ptr<GatewayJob> job_;
  std::optional<HoldingsSearch> search_;
  std::optional<Move> move_;
  NodeId takeover_node_;  // The owner's choice among the ready standbys, while search_ is set.
  Reason replacement_reason_ = Reason::kResume;
  std::set<NodeId> avoided_nodes_;  // Left out of the next placement, if one exists without them.
  std::set<NodeId> mismatched_nodes_;  // A task failed on them; never used for this response again.
  Instant retry_time_;
  int rebuild_token_count_ = -1;  // The token at which rebuild_order_ was set.
  int64_t rebuild_order_ = 0;
  int hedge_count_ = 0;
  bool has_other_gateway_ = false;
  std::optional<Error> error_;
};

}  // namespace seqsplit
