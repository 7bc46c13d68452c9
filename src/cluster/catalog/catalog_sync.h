#pragma once

#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "cluster/replication/replication_context.h"
#include "cluster/timing.h"

namespace seqsplit {

// A completed exchange: this node has everything that the peer had at `start_time`.
struct CatalogExchange {
  Instant start_time;
  uint64_t number = 0;               // Counts the exchanges that were started with this peer.
  uint64_t disk_id = 0;              // This node's, at `start_time`.
  wire::StoreStatus status;          // The peer's, before it sent any entry.
  bool has_pending_repairs = false;  // As in wire::SyncReply.
  uint64_t peer_change_count = 0;    // Catalog::GetChangeCount of the peer, with `status`.
  uint64_t registry_drop_count = 0;  // Of this node's catalog, at `start_time`.
};

// Pulls missing catalog entries, and then the configuration, from each peer in turn. Exchanges also
// carry store statuses and cluster time. CatalogLease derives the lease from them. While either
// catalog changes, an exchange leaves out the entries that the previous one covered.
//
// A new store becomes restored in two rounds. After the first, no gateway still counts an
// acknowledgement from the previous store. In the second, every storage node reports that the
// records that it held at that point have their replicas. Removing a storage node loses its
// copies too, so every store then goes through the same rounds, but without the members that were
// absent throughout that node's handover.
class CatalogSync {
 public:
  // Tells whether the repairs that were pending here at the given time are complete.
  using RepairPredicate = std::function<bool(Instant)>;

  // As RecordRepair::HasPendingRepairs.
  using PendingRepairPredicate = std::function<bool(const NodeId&, uint64_t)>;

  CatalogSync(ReplicationContext& context, RepairPredicate is_repaired_up_to,
              PendingRepairPredicate has_pending_repairs);

  void HandleTick();
  // Restarts restoration if a node has retired since it began.
  void DetectRetirement();
  // No change of this node makes its first proposal before the `time` of every starved `proposer`;
  // see QuorumRequest.
  void SetYieldEndTime(const NodeId& proposer, Instant time) { yield_end_times_[proposer] = time; }
  bool IsYielding() const;
  void HandleRequest(const ReplyAddress& address, const wire::SyncRequest& request);
  void HandleReply(const NodeId& sender, const wire::ReplicationMessage& message);

  // Starts an exchange with `node` as soon as none is in flight, and returns its number.
  uint64_t RequestExchange(const NodeId& node);
  // True if that exchange or a later one is complete, or if `number` is 0.
  bool HasCompletedExchange(const NodeId& node, uint64_t number) const;
  // Returns the latest one, or null.
  const CatalogExchange* FindExchange(const NodeId& node) const;

  // Adds every node whose lease can rest on an exchange that this node has answered.
  void AppendGrants(wire::QuorumReply& reply) const;

  // Returns the time at which the votes and grants of this node's earlier processes have expired.
  Instant GetQuarantineEndTime() const { return quarantine_end_time_; }

 private:
  struct Peer {
    ConnectionEpoch epoch;
    std::optional<uint64_t> request_id;  // Of the request in flight.
    Instant request_time;
    Instant exchange_start_time;
    Instant next_exchange_time;
    uint64_t started_exchange_count = 0;
    uint64_t exchange_disk_id = 0;
    uint64_t exchange_registry_drop_count = 0;
    std::optional<wire::SyncReply> first_reply;  // Of the exchange in flight.
    std::optional<CatalogExchange> exchange;
    std::pair<uint64_t, uint64_t> change_counts;  // Of the peer's catalog and of this node's.
    Instant change_time;                          // When those were last seen to change.
    bool has_checked_position = false;
    uint64_t announced_sequence = 0;  // Of this node's status.
    // Of the peer's latest request.
    std::optional<Instant> grant_end_time;
    uint64_t grant_process_id = 0;
    // The peer's latest restoration, and when this node learned of it.
    uint64_t restoration_id = 0;
    Instant restoration_start_time;
    bool has_completed_repairs = false;  // For this node's restoration.
  };

  void PollPeer(const NodeId& node, Peer& peer);
  void SendRequest(const NodeId& node, Peer& peer, std::optional<int> first_bucket);
  void DescribeVoterState(const NodeId& node, const wire::SyncRequest& request,
                          wire::SyncReply& reply);
  void CompleteExchange(Peer& peer, const wire::SyncReply& first_reply);
  void MergeStatus(const NodeId& node, const wire::StoreStatus& status);
  // True if this store is new, a member is unreachable, and no removal awaits its repairs.
  bool HasJoinedDuringOutage() const;
  // True if the two rounds cannot end now, and this store does not need them.
  bool CanSkipRestoration() const;
  // True if `node` is unreachable, and can have no copy that this store's restoration waits for.
  bool IsExemptFromRestoration(const NodeId& node) const;
  wire::StoreStatus BuildStatus(bool includes_unix_time) const;
  void UpdateRestoredState();

  ReplicationContext& context_;
  RepairPredicate is_repaired_up_to_;
  PendingRepairPredicate has_pending_repairs_;
  Instant quarantine_end_time_;
  std::map<NodeId, Peer> peers_;
  uint64_t restoration_id_ = 0;  // Not 0 during the second round.
  Instant restoration_start_time_;
  std::map<NodeId, Instant> yield_end_times_;
  int blob_commit_machine_count_ = kCommitMachineCount;  // Of the latest set that was not joint.
};

}  // namespace seqsplit
