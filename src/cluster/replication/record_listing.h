#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/replication/broadcast.h"

namespace seqsplit {

struct RecordPage {
  std::vector<wire::ListedRecord> records;  // Newest first, each with its longest count.
  bool is_truncated = false;                // `records` is then not empty.
  std::vector<NodeId> missing_nodes;        // As in RecordsListed.
};

// Collects one page of a principal's records from the storage nodes.
//
// A commit is on two machines, so the complete replies of all but one node of the StorageSet
// include it. With fewer, the listing needs the replies of a majority and of every node that is up:
// one that this node or a sender of a reply reaches, or that this node reached until just now. The
// page then names the missing nodes.
class RecordListing {
 public:
  // An empty `idempotency_key` matches every record.
  RecordListing(ReplicationContext& context, const ListRecordsCall& call,
                const std::string& idempotency_key);

  // Returns nothing while it waits. Fails with kUnavailable, or with kNotFound for the cursor.
  std::optional<Result<RecordPage>> Poll();

 private:
  bool IsSearch() const;
  void SendRequest();
  // Requests the page, and returns true, if a reply has the cursor's position.
  bool ApplyCursorPosition();
  std::vector<NodeId> ListMissingNodes() const;
  // True if the replies have every committed record.
  bool IsComplete(const std::vector<NodeId>& missing_nodes) const;
  bool IsAwaited(const NodeId& node) const;
  bool HasRequiredReplies(const std::vector<NodeId>& missing_nodes) const;
  // Sets `next_cursor` to the position up to which every reply has its sender's records.
  RecordPage MergeReplies(std::optional<wire::ListCursor>& next_cursor) const;

  ReplicationContext& context_;
  bool needs_one_record_;
  wire::ListRequest request_;
  Instant deadline_;
  std::optional<TransferQueue::Entry> queue_entry_;
  std::optional<Broadcast> broadcast_;
};

}  // namespace seqsplit
