#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/catalog/catalog_sync.h"
#include "cluster/replication/broadcast.h"

namespace seqsplit {

// A slow link can take longer than a lease to carry a large decision. Its round waits this long for
// the votes, and then checks the voters' processes.
inline constexpr Duration kLargeDecisionTimeout = std::chrono::seconds(40);

inline bool IsLargeDecision(const wire::Decision& decision) {
  return SelectLaneBySize(decision) == Lane::kRepair;
}

// Merges this node's catalog with those of a quorum, in both directions. Only voters with this
// node's configuration count. An attempt that ends without a quorum is repeated for a few seconds.
//
// Votes count for kCatalogLeaseDuration from the request. A store that is emptied after its vote
// starts to catch up only later than that, when the rest of the quorum has voted too. That needs a
// running clock, which a paused virtual machine lacks. But such a store catches up with one of the
// other voters, which then knows its new process. So unless the voters agree on their processes,
// the round asks each, after the last vote, whether it still runs the process that voted.
class QuorumRound {
 public:
  enum class Goal : uint8_t {
    kMerged,     // This node has every confirmed change.
    kStored,     // The quorum, with at least two machines, has synced the catalog and the ballot.
    kConfirmed,  // As kStored, and every other node has the catalog or has lost its lease.
  };
  enum class State : uint8_t { kPending, kSucceeded, kFailed, kPreempted };

  // `request` can have catalog entries, which spare the receivers an exchange, and a ballot with or
  // without a decision. The machines of `departing_nodes` are not required as the second machine.
  QuorumRound(ReplicationContext& context, CatalogSync& sync, Goal goal,
              wire::ReplicationMessage request = {}, std::set<NodeId> departing_nodes = {});

  // kPreempted: a voter has promised a greater ballot, or the ballot's slot is decided.
  State Poll();

  bool HasLargeDecision() const { return has_large_decision_; }

  // Returns the greatest promise and the greatest accepted ballot, with its decision, of the votes.
  const wire::AcceptorState& GetMergedVotes() const { return merged_votes_; }
  // Returns the members that have not synced the catalog.
  std::vector<NodeId> ListUnreachedNodes() const;

 private:
  struct Reply {
    wire::QuorumReply message;
    Instant arrival_time;
    uint64_t exchange_number = 0;  // Of the exchange that brings the sender's catalog.
  };

  void StartAttempt();
  void CollectReplies();
  State PollVotes(bool has_all_replies);
  State PollProcessCheck();
  State RepeatAttempt();
  bool HaveConsistentProcessIds(const std::set<NodeId>& voters) const;
  bool IsVote(const wire::QuorumReply& reply) const;
  bool HasEnoughMachines(const std::set<NodeId>& voters) const;
  bool HaveStaleLeasesExpired() const;

  ReplicationContext& context_;
  CatalogSync& sync_;
  Goal goal_;
  wire::ReplicationMessage request_;
  bool has_large_decision_;
  std::set<NodeId> departing_nodes_;
  Instant start_time_;
  Instant attempt_start_time_;
  std::unique_ptr<Broadcast> broadcast_;
  std::map<NodeId, Reply> replies_;
  wire::AcceptorState merged_votes_;
  std::unique_ptr<Broadcast> process_check_;  // Null until the voters of a quorum disagree.
  std::set<NodeId> voters_;                   // At the start of `process_check_`.
  std::set<NodeId> quorum_;                   // Empty until there is one.
};

}  // namespace seqsplit
