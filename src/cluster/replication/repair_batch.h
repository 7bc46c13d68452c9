#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/replication/replication_context.h"

namespace seqsplit {

// Repairs several closed records of this node with one read of its store and one write message to
// each replica. No event loop parses their tokens.
//
// The steps are those of a RecordWriter, with each copy's stored locations in place of a lookup:
// the retained replicas sync all tokens and a new generation, and then every holder learns the new
// locations. Outdated locations are as safe as a lookup whose replies were delayed.
class RepairBatch {
 public:
  enum class Outcome : uint8_t {
    kRepaired,
    kUnread,  // The batch was full.
    kFailed,  // The record needs a repair with a lookup.
  };

  static bool AcceptsRecord(const ReplicationContext& context, const wire::RecordSummary& summary);

  RepairBatch(ReplicationContext& context, const std::vector<std::string>& response_ids);
  RepairBatch(const RepairBatch&) = delete;
  RepairBatch& operator=(const RepairBatch&) = delete;

  // Returns true when the outcomes are final. It must not be called after that.
  bool Poll();
  const std::map<std::string, Outcome>& GetOutcomes() const { return outcomes_; }
  Instant GetStartTime() const { return start_time_; }

 private:
  struct Recipient {
    ConnectionEpoch epoch;
    Messenger::Subscription subscription;
    std::optional<wire::WriteBatchReply> reply;
  };

  struct WrittenRecord {
    wire::LocationUpdate update;  // With the previous locations until it is sent.
    std::vector<std::pair<NodeId, int>> request_indexes;  // Of the retained replicas.
  };

  using Messages = std::map<NodeId, wire::ReplicationMessage>;

  // Returns the retained replicas, each with whether it is known to have a copy.
  std::vector<std::pair<NodeId, bool>> SelectReplicas(const wire::RecordSummary& summary) const;
  void AddWrites(const SerializedCopy& copy, Messages& messages);
  void SendWrites(const StoreEvent& read_event);
  bool IsConnected(const NodeId& node) const;
  // Returns false unless every retained replica has synced the record.
  bool AddLocationUpdates(WrittenRecord& record, Messages& messages) const;

  ReplicationContext& context_;
  Instant start_time_;
  std::vector<std::string> response_ids_;
  std::map<std::string, Outcome> outcomes_;
  // Shared with the store's continuation, which can outlast this object. Null after the read.
  std::shared_ptr<std::optional<StoreEvent>> read_event_;
  std::map<NodeId, Recipient> recipients_;
  std::vector<WrittenRecord> written_records_;
};

}  // namespace seqsplit
