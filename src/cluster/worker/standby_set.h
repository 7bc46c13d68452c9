#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "cluster/worker/standby_feed.h"

namespace seqsplit {

// The owner's feeds of one session. Ready standbys come first, and the first one takes over after a
// crash. The others are spares: with one, the session still has a standby right after any crash.
class StandbySet {
 public:
  static constexpr int kMaxStandbyCount = 3;  // Not counting the target of a move.

  StandbySet(SessionContext& context, const wire::JobAssignment& assignment);

  void AddStandby(const NodeId& node);
  // Adds a standby that replaces the first one when it is ready.
  void AddSuccessor(const NodeId& node);
  // Adds `target` if it accepts tasks. Any other value abandons an unfinished copy to the last one.
  void SetMoveTarget(const NodeId& target);
  // Moves `node` to the front if it is a ready standby, unless a ready move target is there.
  void PreferStandby(const NodeId& node);
  // Removes the standbys that accept no tasks, those beyond the limit, and spares that lack both
  // memory and a disk, or are behind a slow link.
  void RemoveUnusableStandbys(const std::set<NodeId>& slow_link_nodes);
  // True if the owner or its ready first standby has a link that can feed spares.
  bool HasFastSource(const std::set<NodeId>& slow_link_nodes) const;

  // Sends the updates that are due.
  void SendUpdates(const SpanOrigin& origin, const SessionSpans& session);
  void SendEnd() { std::ranges::for_each(feeds_, &StandbyFeed::SendEnd); }
  // Returns true if a standby has just become ready, or has refused its copy.
  bool HandleStatus(const NodeId& sender, const wire::StandbyStatus& status);
  void AddToReport(wire::JobReport& report) const;

  const std::vector<StandbyFeed>& GetFeeds() const { return feeds_; }
  NodeId GetFirstStandby() const { return feeds_.empty() ? NodeId() : feeds_.front().GetStandby(); }
  // The first standby, or the node that is about to replace it.
  NodeId GetIntendedStandby() const { return successor_.empty() ? GetFirstStandby() : successor_; }
  std::vector<NodeId> ListReadyStandbys() const;
  // The node that the planner expects to need the smallest copy. Empty once a copy is ready.
  const NodeId& GetProposedNode() const { return proposed_node_; }
  // True if `node` had nearly all of the session's spans, and has not restarted since unless
  // the session is saved.
  bool IsHolder(const NodeId& node) const;
  // True if `node` has recently refused or dropped a copy.
  bool HasRefused(const NodeId& node) const;
  // Returns how many of the session's first spans the first standby has confirmed, if it is ready.
  int CountCopiedSpans() const;
  // False for a while after a refusal, if only caches can still have the spans that the owner has
  // neither in memory nor in a file.
  bool CanCopySession(const SessionSpans& session) const;

 private:
  void AddHolder(const NodeId& node);
  void SortFeeds();
  NodeId SelectSource(const StandbyFeed& feed) const;

  SessionContext& context_;
  std::vector<StandbyFeed> feeds_;
  NodeId proposed_node_;
  NodeId move_target_;
  NodeId successor_;
  NodeId last_ready_standby_;
  bool is_saved_ = false;  // As of the latest SendUpdates.
  std::map<NodeId, Instant> refusal_times_;
  std::map<NodeId, uint64_t> holder_incarnations_;
};

// Returns the share of the node's memory budget that would be free with `added_bytes` more.
double ComputeFreeMemoryShare(const NodeView& node, int64_t added_bytes);

}  // namespace seqsplit
