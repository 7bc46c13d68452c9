#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/replication/record_lookup.h"
#include "cluster/serialized_tokens.h"

namespace seqsplit {

// Returns a generation that is greater than `generation`.
uint64_t DrawNextGeneration(ReplicationContext& context, uint64_t generation);
// Returns the copy_delay_s of a copy that is made now.
uint32_t ComputeCopyDelay(const ClusterClock& clock, const wire::RecordMetadata& record);
// Orders the otherwise equal candidates for a copy.
uint64_t HashPlacement(const std::string& response_id, const NodeId& node);
bool HasSlowLink(const NodeView& member);

// Copies one record to replicas on distinct machines and tracks how much of it is committed.
//
// What a replica has acknowledged counts only while its connection epoch lasts, because a restarted
// node can have another disk. A replica that fails is replaced; one that is slow gets a substitute.
class RecordWriter {
 public:
  // The tokens of `record` come from replicas. It has no copies if it is new.
  RecordWriter(ReplicationContext& context, FoundRecord record, RecordPurpose purpose,
               std::vector<NodeId> compute_nodes);
  RecordWriter(const RecordWriter&) = delete;
  RecordWriter& operator=(const RecordWriter&) = delete;

  void AppendToken(const wire::Token& token);
  // Renews the activity time of an unfinished record from now on. A new record, and one with an
  // appended token, is renewed without this call.
  void StartRenewal() { is_renewal_started_ = true; }
  bool IsRenewing() const { return is_generating_ && is_renewal_started_; }
  void Poll();

  // The appended tokens have their top_logprobs only in CopyToken.
  const wire::RecordCopy& GetRecord() const { return record_; }
  wire::Token CopyToken(int index) const;

  // Returns nothing until the header is committed.
  std::optional<int> GetCommittedCount() const { return committed_count_; }
  bool IsFullyCommitted() const { return committed_count_ == record_.tokens_size(); }
  // True if `machine_count` machines have synced the whole record.
  bool IsSyncedOnMachines(int machine_count) const;
  // Counts the commit again from the replicas that are still valid. No token may have been
  // delivered.
  void RecountCommit();
  bool HasConflict() const { return has_conflict_; }

  // Once the target number of replicas have the whole record, selects them as the retained replicas
  // and has them sync a new generation. Then tells every holder, so that the others release their
  // copies, and returns true. Only a repair publishes a record that it has not written to.
  bool PublishLocations();

 private:
  struct PendingWrite {
    int end_index = 0;
    Instant send_time;
    uint64_t generation = 0;
  };

  struct ReplicaState {
    ConnectionEpoch epoch;
    Messenger::Subscription subscription;
    uint64_t disk_id = 0;
    std::optional<int> sent_count;  // Nothing until the header is sent.
    std::optional<int> synced_count;
    int64_t sent_activity_time_ms = 0;
    uint32_t copy_delay_s = 0;
    uint64_t required_generation = 0;  // Set when it is selected as a retained replica.
    uint64_t sent_generation = 0;
    uint64_t synced_generation = 0;
    std::deque<PendingWrite> pending_writes;
    Lane lane = Lane::kControl;  // Of `pending_writes`.
    bool has_failed = false;
  };

  ReplicaState& AddReplica(const NodeId& node);
  void HandleReply(ReplicaState& replica, const wire::WriteReply& reply);
  void DropInvalidReplicas();
  void AddMissingReplicas();
  std::optional<NodeId> SelectCandidate(bool allows_leaving) const;
  bool NeedsWrite(const ReplicaState& replica) const;
  void SendWrites(const NodeId& node, ReplicaState& replica);
  void UpdateCommittedCount();
  // Returns up to kReplicaCount long-term replicas with the whole record, on distinct machines. It
  // prefers the oldest copies.
  std::vector<NodeId> SelectRetainedReplicas() const;
  uint64_t HashNode(const NodeId& node) const;
  bool IsLate(const ReplicaState& replica, Duration timeout) const;

  ReplicationContext& context_;
  wire::RecordCopy record_;
  int restored_token_count_;
  SerializedTokens appended_tokens_;
  RecordPurpose purpose_;
  bool is_generating_;  // Until the last token is committed, the activity time follows the clock.
  bool is_renewal_started_;
  std::vector<NodeId> compute_nodes_;
  bool is_new_;
  uint64_t new_generation_;  // Greater than every generation that the lookup found.
  std::map<NodeId, ReplicaState> replicas_;
  std::set<NodeId> holders_;  // Every node that has or had a copy.
  std::map<NodeId, Instant> retry_times_;
  std::optional<int> committed_count_;
  Instant next_poll_time_ = Instant::min();
  bool has_conflict_ = false;
  bool has_written_ = false;
};

}  // namespace seqsplit
