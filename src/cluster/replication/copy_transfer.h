#pragma once

#include <map>
#include <optional>

#include "cluster/replication/replication_context.h"

namespace seqsplit {

// A reply to a LookupRequest has about this many bytes of the copy at most.
inline constexpr uint32_t kMaxCopyPartByteCount = 128 << 10;

// Completes a copy of a record from its first part. It asks one holder at a time for the next part,
// on the repair lane, and another holder if that one fails or is late.
class CopyTransfer {
 public:
  // `holders` has the extent of each node's copy, and `extent` is the longest. If `is_queued` is
  // set, the transfer waits in the TransferQueue.
  CopyTransfer(ReplicationContext& context, wire::RecordCopy first_part, wire::CopyExtent extent,
               std::map<NodeId, wire::CopyExtent> holders, bool is_queued);
  CopyTransfer(const CopyTransfer&) = delete;
  CopyTransfer& operator=(const CopyTransfer&) = delete;

  // Returns nothing while it waits, and must not be called after its result. Fails with
  // kUnavailable.
  std::optional<Result<wire::RecordCopy>> Poll();

  bool IsQueued() const { return queue_entry_ && !queue_entry_->IsActive(); }
  // True if a reachable holder has the next part.
  bool HasReachableHolder() const { return SelectHolder().has_value(); }

 private:
  struct PendingRequest {
    NodeId holder;
    ConnectionEpoch epoch;
    Instant send_time;
  };

  bool IsComplete() const;
  void HandleReply(const NodeId& sender, const wire::LookupReply& reply);
  std::optional<NodeId> SelectHolder() const;
  void RequestPart(const NodeId& holder);

  ReplicationContext& context_;
  wire::RecordCopy copy_;
  wire::CopyExtent extent_;
  std::map<NodeId, wire::CopyExtent> holders_;
  std::map<NodeId, int> failure_counts_;
  std::optional<TransferQueue::Entry> queue_entry_;
  Messenger::Subscription subscription_;
  std::optional<PendingRequest> pending_;
  Instant start_time_;
  Instant progress_time_;
};

}  // namespace seqsplit
