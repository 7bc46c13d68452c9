#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "cluster/export/record_fetch.h"
#include "cluster/replication/broadcast.h"
#include "cluster/replication/replica.h"

namespace seqsplit {

// Replies with the next summaries of this store, from its index in memory.
void HandleScanRequest(ReplicationContext& context, const Replica& replica,
                       const ReplyAddress& address, const wire::ScanRequest& request);

struct ScannedRange {
  std::deque<ScannedRecord> records;  // By ID, without deleted, expired and temporary ones.
  // The range has every record up to this ID. Nothing if there is no later record.
  std::optional<std::string> last_response_id;
};

// Asks every store for its summaries after one response ID, and merges them.
//
// A commit is on two machines, so the complete replies of all but one node of the StorageSet
// include it. The replies are not simultaneous, so a record can move from stores that reply late to
// stores that replied early. It then leaves a released summary that is longer than every copy, and
// the range ends before it. Three stores had synced that summary's generation before the release,
// so the next scan finds a copy or a greater generation. If it finds neither, those copies are
// lost.
class SummaryScan {
 public:
  // By response ID, the generations of such summaries.
  using ReleasedGenerations = std::map<std::string, uint64_t>;

  // The replies of `excluded_nodes` do not count.
  SummaryScan(ReplicationContext& context, std::string after_response_id,
              std::set<NodeId> excluded_nodes);

  // Returns nothing while it waits. Fails with kUnavailable, naming the missing nodes. A success
  // replaces `released_generations`, which must be those of the previous scan.
  std::optional<Result<ScannedRange>> Poll(ReleasedGenerations& released_generations);

 private:
  // Returns null unless the reply of `node` counts.
  const wire::ScanReply* FindCompleteReply(const NodeId& node) const;
  ScannedRange MergeReplies(ReleasedGenerations& released_generations) const;

  ReplicationContext& context_;
  const std::string after_response_id_;
  const std::set<NodeId> excluded_nodes_;
  Broadcast broadcast_;
};

}  // namespace seqsplit
