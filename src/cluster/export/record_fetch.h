#pragma once

#include <optional>
#include <set>
#include <vector>

#include "cluster/replication/copy_transfer.h"

namespace seqsplit {

// What the stores' summaries say about one record.
struct ScannedRecord {
  wire::RecordMetadata metadata;  // With the merged key vote and activity time.
  int token_count = 0;            // Of the longest copy.
  std::vector<NodeId> holders;    // Those with a copy of that length.
};

// Reads one record from one of its holders, on the repair lane. It prefers a holder that is not in
// `failed_nodes`, then this node, then the fastest link.
class RecordFetch {
 public:
  // A holder that fails to read or to reply is added to `failed_nodes`, which must outlive this.
  RecordFetch(ReplicationContext& context, ScannedRecord record, std::set<NodeId>& failed_nodes);
  RecordFetch(const RecordFetch&) = delete;
  RecordFetch& operator=(const RecordFetch&) = delete;

  // Returns true once it has the copy, or has tried every holder.
  bool Poll();

  const ScannedRecord& GetRecord() const { return record_; }
  // Returns nothing if no holder sent the copy.
  std::optional<wire::RecordCopy> TakeCopy() { return std::move(copy_); }

 private:
  struct PendingRequest {
    NodeId holder;
    ConnectionEpoch epoch;
    Instant timeout_time;
    Messenger::Subscription subscription;
    std::optional<wire::LookupReply> reply;
  };

  void RequestFirstPart();
  void PollRequest(PendingRequest& request);

  ReplicationContext& context_;
  ScannedRecord record_;  // A holder is removed when it is asked.
  std::set<NodeId>& failed_nodes_;
  std::optional<PendingRequest> request_;
  std::optional<CopyTransfer> transfer_;
  std::optional<wire::RecordCopy> copy_;
};

}  // namespace seqsplit
