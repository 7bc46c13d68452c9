#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "cluster/catalog/quorum_round.h"

namespace seqsplit {

// Returns an entry that outlasts every record that is created up to its `version` and its
// `record_created_unix_ms`, under the current retention period or an earlier one.
wire::CatalogEntry BuildGenerationEntry(const ReplicationContext& context,
                                        const std::string& principal, uint64_t generation_id);

// Returns the markers for `call`, which has a `conversation`. Requires that the catalog has been
// merged with a majority's.
Catalog::Entries BuildConversationMarkers(const ReplicationContext& context,
                                          const DeleteCall& call);

// The generations of the records that this gateway creates; see deletion_markers.h.
//
// A person's generation ends with this process, with a bulk deletion, and when any node restarts,
// connects or disconnects. A rollback of a disk, or a node that leaves with an unconfirmed
// deletion, is such an event. So a marker that the majority lacks covers no request that is
// admitted later.
class RecordGenerations {
 public:
  RecordGenerations(ReplicationContext& context, CatalogSync& sync)
      : context_(context), sync_(sync) {}

  // Called at a request's admission, so that a new generation is stored during the prefill.
  void PrepareGeneration(const wire::ResponseHeader& header);

  // Returns the generation ID for a record that is created now, or 0 if no bulk deletion selects
  // it.
  uint64_t SelectGeneration(const wire::ResponseHeader& header);

  // True until a majority has the generation's entry. Its records must not be delivered until then.
  bool IsUnconfirmed(uint64_t generation_id) const {
    return unconfirmed_entries_.contains(generation_id);
  }

  void Poll();

 private:
  bool AcceptsRecord(uint64_t generation_id, const wire::ResponseHeader& header) const;

  ReplicationContext& context_;
  CatalogSync& sync_;
  std::map<NodeId, ConnectionEpoch> connections_;  // At the latest admission.
  // The current generations, by principal and first_readable_rotation.
  std::map<std::pair<std::string, int>, uint64_t> open_ids_;
  std::map<uint64_t, wire::CatalogEntry> unconfirmed_entries_;  // By generation ID.
  Instant wait_start_time_;  // Since then, entries are unconfirmed and no round has succeeded.
  std::optional<QuorumRound> round_;
  QuorumRound::Goal round_goal_ = QuorumRound::Goal::kStored;
  std::set<uint64_t> round_ids_;  // The generations that `round_` confirms.
};

}  // namespace seqsplit
