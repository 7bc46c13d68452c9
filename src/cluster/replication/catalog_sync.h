#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "cluster/replication/replication_context.h"

namespace seqsplit {

// A lease ends this long after the start of the exchange that renewed it.
inline constexpr Duration kLeaseDuration = std::chrono::seconds(2);

// The answer to a client while this node has no lease.
inline Error MakeLeaseError() {
  return {ErrorCode::kUnavailable,
          "This node has not caught up with the cluster, or reaches no other node."};
}

// Pulls missing catalog entries from each peer in turn, and derives the lease from those exchanges.
//
// A complete exchange with any peer renews a lease. To acquire one, the node needs a recent
// exchange with every member; or with every reachable member, after the others have had time to
// connect. Exchanges also carry store statuses and cluster time.
//
// A new store becomes restored in two rounds. After the first, no gateway still counts an
// acknowledgement from the previous store. In the second, every storage node reports that the
// records that it held at that point have their replicas. Removing a storage node loses its
// copies too, so every store then goes through the same rounds.
class CatalogSync {
 public:
  // Tells whether the repairs that were pending here at the given time are complete.
  using RepairPredicate = std::function<bool(Instant)>;

  CatalogSync(ReplicationContext& context, bool joins_cluster, RepairPredicate is_repaired_up_to);

  void HandleTick();
  // Restarts restoration if a node has retired since it began.
  void HandleRosterChange();
  // A node whose only seed address leads to itself counts as one without seeds.
  void AddSeed(const NodeId& node, bool is_only_seed);
  void HandleRequest(const ReplyAddress& address, const wire::SyncRequest& request);
  void HandleReply(const NodeId& sender, const wire::ReplicationMessage& message);

  bool HasLease() const;

  // False if enough storage nodes to commit a change among themselves are silent, or have not been
  // compared with since they were unreachable.
  bool HasCompleteCatalog() const;

  // True if this node has merged the catalog of a node at one of its seed addresses, or has none.
  bool HasSyncedWithSeed() const;

 private:
  struct Peer {
    ConnectionEpoch epoch;
    std::optional<uint64_t> request_id;  // Of the request in flight.
    Instant request_time;
    Instant exchange_start_time;
    Instant next_exchange_time;
    std::optional<Instant> synced_time;  // This node has everything that the peer had then.
    bool is_synced_since_contact = false;
    uint64_t announced_sequence = 0;  // Of this node's status.
    // The peer's latest restoration, and when this node learned of it.
    uint64_t restoration_id = 0;
    Instant restoration_start_time;
    bool has_completed_repairs = false;  // For this node's restoration.
  };

  void PollPeer(const NodeId& node, Peer& peer);
  void SendRequest(const NodeId& node, Peer& peer, std::optional<int> first_bucket);
  void MergeStatus(const NodeId& node, const wire::StoreStatus& status);
  wire::StoreStatus BuildStatus() const;
  void UpdateLease();
  void RestartRestoration();
  void UpdateRestoredState();

  ReplicationContext& context_;
  bool joins_cluster_;
  RepairPredicate is_repaired_up_to_;
  std::map<NodeId, Peer> peers_;
  std::set<NodeId> seed_nodes_;
  std::set<NodeId> known_members_;  // Those at the start, and those that have sent a status since.
  uint64_t restoration_id_ = 0;     // Not 0 during the second round.
  std::optional<Instant> lease_end_time_;
  std::optional<Instant> first_contact_time_;  // Of the current attempt to acquire the lease.
};

}  // namespace seqsplit
