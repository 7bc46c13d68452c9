#include "simulator/catalog_checker.h"

#include "cluster/catalog/storage_set.h"
#include "cluster/timing.h"
#include "simulator/network.h"

namespace seqsplit::simulator {

void CatalogChecker::CheckProposal(int sender, const wire::QuorumRequest& request) {
  const wire::Configuration& current = request.configuration();
  const std::string bytes = request.decision().SerializeAsString();
  auto& proposals = proposals_[current.slot() + 1];
  const auto own =
      proposals
          .try_emplace(GetRank(request.ballot()), ProposedDecision{bytes, environment_.GetTime()})
          .first;
  for (auto earlier = proposals.begin(); earlier != own; ++earlier) {
    const std::set<NodeId>& acceptors = earlier->second.acceptors;
    const auto has_accepted = [&](const NodeId& node) { return acceptors.contains(node); };
    const bool is_chosen =
        std::ranges::count_if(ListVoters(current.nodes()), has_accepted) >= 2 &&
        HasMajority(current.nodes(), acceptors) &&
        (current.previous_nodes().empty() || HasMajority(current.previous_nodes(), acceptors));
    if (is_chosen && earlier->second.bytes != bytes) {
      environment_.ReportViolation("agreement", "n{} proposes to replace the decision of slot {}",
                                   sender, current.slot() + 1);
    }
  }
}

void CatalogChecker::CheckMessage(int sender, const OutgoingMessage& message) {
  if (!message.envelope.has_replication()) return;
  const wire::ReplicationMessage& body = message.envelope.replication();
  for (const wire::Configuration* configuration :
       {&body.quorum_request().configuration(), &body.sync_reply().configuration()}) {
    if (configuration->slot() == 0) continue;
    wire::Configuration decided = *configuration;
    decided.clear_identity();  // An epoch can start within a slot.
    const std::string bytes = decided.SerializeAsString();
    if (configurations_.try_emplace(configuration->slot(), bytes).first->second != bytes) {
      environment_.ReportViolation("agreement", "n{} has another decision for slot {}", sender,
                                   configuration->slot());
    }
  }
  const wire::AcceptorState& vote = body.quorum_reply().acceptor();
  if (body.quorum_request().has_decision()) CheckProposal(sender, body.quorum_request());
  if (vote.has_decision() && body.quorum_reply().is_stored()) {
    ProposedDecision& proposal =
        proposals_[vote.decision().configuration().slot()][GetRank(vote.accepted())];
    if (environment_.GetTime() < proposal.request_time + kCatalogLeaseDuration)
      proposal.acceptors.insert(GetNodeId(sender));
  }
  if (vote.has_decision() && vote.accepted().proposer_id() != vote.promised().proposer_id()) {
    environment_.Count("catalog: decision passed to another proposer");
  }
  for (const Catalog::Entries* entries :
       {&body.catalog_entries(), &body.quorum_request().decision().entries(),
        &vote.decision().entries(), &body.sync_reply().acceptor().decision().entries()}) {
    if (std::ranges::count(*entries, std::optional(message.destination), ParseRemovedNode) > 0) {
      environment_.ReportViolation("secret", "n{} sent {} its removal", sender,
                                   message.destination);
    }
  }
}

}  // namespace seqsplit::simulator
