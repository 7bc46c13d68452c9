#include "simulator/catalog_checker.h"

#include "cluster/catalog/catalog.h"

namespace seqsplit::simulator {

void CatalogChecker::CheckMessage(int sender, const OutgoingMessage& message) {
  if (!message.envelope.has_replication()) return;
  const wire::ReplicationMessage& body = message.envelope.replication();
  for (const wire::Configuration* configuration :
       {&body.quorum_request().configuration(), &body.sync_reply().configuration()}) {
    if (configuration->slot() == 0) continue;
    const std::string bytes = configuration->SerializeAsString();
    if (configurations_.try_emplace(configuration->slot(), bytes).first->second != bytes) {
      environment_.ReportViolation("agreement", "n{} has another decision for slot {}", sender,
                                   configuration->slot());
    }
  }
  const wire::AcceptorState& vote = body.quorum_reply().acceptor();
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
