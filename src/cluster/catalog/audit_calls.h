#pragma once

#include <optional>
#include <vector>

#include "cluster/catalog/paxos_proposer.h"

namespace seqsplit {

// Serves WriteAuditCall and ReadAuditCall. The writes that arrive during one QuorumRound share the
// next.
class AuditCalls {
 public:
  explicit AuditCalls(const CatalogServices& services)
      : services_(services), context_(services.context) {}

  void StartWrite(CallId call_id, const WriteAuditCall& call);
  void AnswerRead(CallId call_id, const ReadAuditCall& call);
  void Poll();

 private:
  CatalogServices services_;
  ReplicationContext& context_;
  std::vector<CallId> queued_call_ids_;
  Catalog::Entries queued_entries_;
  std::vector<CallId> round_call_ids_;
  std::optional<QuorumRound> round_;
};

// Returns the keys and values of Catalog::ListAuditEntries, sorted by key.
RegistryEntries ListAuditValues(const Catalog& catalog, const std::string& key_prefix);

}  // namespace seqsplit
