#include "cluster/catalog/quorum_responder.h"

#include <algorithm>

#include "cluster/catalog/ballot.h"
#include "cluster/catalog/quorum_round.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxPendingRequestCount = 4096;
constexpr Duration kYieldDuration = std::chrono::milliseconds(500);

}  // namespace

void QuorumResponder::HandleRequest(const ReplyAddress& address,
                                    const wire::QuorumRequest& request) {
  if (pending_.size() >= kMaxPendingRequestCount) return;
  // A later proposer completes an accepted decision, so the second phase needs no wait.
  if (request.is_starved()) {
    sync_.SetYieldEndTime(
        address.node, context_.core.now + (request.has_decision() ? Duration() : kYieldDuration));
  }
  // The sender's configuration is a chosen one, and has the ID of the decision's change.
  const wire::Decision& decision = context_.store.GetVoterState().acceptor().decision();
  if (decision.configuration().slot() == request.configuration().slot() &&
      IsLargeDecision(decision) &&
      decision.configuration().SerializeAsString() == request.configuration().SerializeAsString())
    context_.catalog.Merge(Catalog::Entries(decision.entries()));
  const bool has_equal_catalog = request.digest() == context_.catalog.GetDigest();
  if (has_equal_catalog) context_.storage_set.AdoptConfiguration(request.configuration());
  pending_.push_back({address, request, has_equal_catalog ? 0 : sync_.RequestExchange(address.node),
                      context_.core.now + kCatalogLeaseDuration});
}

void QuorumResponder::HandleProcessIdRequest(const ReplyAddress& address) {
  wire::ReplicationMessage message;
  message.set_process_id_reply(context_.store.GetStatus().process_id());
  context_.messenger.Reply(address, std::move(message));
}

void QuorumResponder::Poll() {
  std::erase_if(pending_, [&](const PendingRequest& pending) {
    if (context_.core.now >= pending.deadline) return true;
    if (!sync_.HasCompletedExchange(pending.address.node, pending.exchange_number)) return false;
    AnswerRequest(pending.address, pending.request);
    return true;
  });
}

bool QuorumResponder::ApplyBallot(const NodeId& proposer, const wire::QuorumRequest& request) {
  if (!IsVoting(context_.store.GetStatus()) ||
      request.configuration().slot() != context_.storage_set.GetSlot()) {
    return false;
  }
  wire::AcceptorState& acceptor = *context_.store.EditVoterState().mutable_acceptor();
  // A vote has the accepted decision, and a removal in that has the new cluster secret.
  if (std::ranges::count(acceptor.decision().entries(), std::optional(proposer), ParseRemovedNode) >
      0)
    return false;
  if (GetRank(request.ballot()) < GetRank(acceptor.promised())) return true;
  *acceptor.mutable_promised() = request.ballot();
  if (request.has_decision()) {
    *acceptor.mutable_accepted() = request.ballot();
    *acceptor.mutable_decision() = request.decision();
  }
  return true;
}

void QuorumResponder::AnswerRequest(const ReplyAddress& address,
                                    const wire::QuorumRequest& request) {
  wire::ReplicationMessage message;
  if (request.has_ballot() && ApplyBallot(address.node, request)) {
    wire::AcceptorState& acceptor = *message.mutable_quorum_reply()->mutable_acceptor();
    acceptor = context_.store.GetVoterState().acceptor();
    // Only the prepare phase reads the accepted decision, which can have a megabyte.
    if (request.has_decision()) acceptor.clear_decision();
  }
  auto send_reply = [this, address, message = std::move(message)](bool is_stored) mutable {
    wire::QuorumReply& reply = *message.mutable_quorum_reply();
    *reply.mutable_status() = context_.store.GetStatus();
    reply.set_digest(context_.catalog.GetDigest());
    reply.set_is_stored(is_stored);
    sync_.AppendGrants(reply);
    for (const NodeId& node : context_.storage_set.GetMembers())
      (*reply.mutable_process_ids())[node] = context_.directory.GetStatus(node).process_id();
    context_.messenger.Reply(address, std::move(message));
  };
  if (request.skips_sync()) return send_reply(/*is_stored=*/false);
  context_.store.FlushWrites(std::move(send_reply));
}

}  // namespace seqsplit
