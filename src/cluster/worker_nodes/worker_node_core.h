#pragma once

#include <map>
#include <set>

#include "cluster/node_core.h"
#include "cluster/worker/worker.h"
#include "cluster/worker_nodes/parent_selector.h"

namespace seqsplit {

// The state machine of a worker node: a Worker, and its attachment to one storage node. It has no
// catalog, lease, gateway or scheduler. Like NodeCore, it has no I/O, no clock and no threads.
class WorkerNodeCore {
 public:
  // `settings.membership.known_members` are the storage nodes that it can dial first.
  WorkerNodeCore(CoreSettings settings, Instant now);

  // Applies one input and returns the actions that result.
  [[nodiscard]] Outbox HandleInput(CoreInput input, Instant now);
  // The shell failed to dial one of ListSources().
  void MarkSourceUnreachable(const NodeId& source);

  // Returns the storage node that this node is attached to or tries next. It can be empty.
  const NodeId& GetParent() const { return parent_; }
  bool IsAttached() const { return heartbeat_.attachment_id() != 0; }
  // Returns the other storage nodes from which this node awaits chunks.
  std::set<NodeId> ListSources() const;
  const ParentSelector::Members& GetMembers() const { return members_; }
  // Has this node and the storage nodes. The reference stays valid.
  const ClusterView& GetView() const { return view_; }
  // True if the parent runs another model or numerics version.
  bool HasOtherModelThanParent() const;
  bool IsIdle() const { return worker_.IsIdle(); }
  int64_t CountCacheBytes() const { return worker_.GetCache().CountBytes(); }

 private:
  void HandleTick();
  void HandleMessage(MessageReceived message);
  void HandleHeartbeat(const wire::ParentHeartbeat& heartbeat);
  void AdoptMembers();
  void HandleMembershipInput(MembershipInput input);
  // Restarts the transfers with `peer`, or with all nodes if it is the parent.
  void ResetTransfers(const NodeId& peer);
  void EraseResponses(const std::function<bool(const std::string& response_id)>& is_erased);
  void EndAttachment();
  void ChangeParent(NodeId parent);
  void SendHeartbeat();
  void UpdateOwnView();

  CoreContext core_;
  Planner planner_;
  bool needs_members_ = false;
  ParentSelector::Members members_;
  Membership membership_;  // Has only this node, for its report.
  ClusterView view_;
  SessionContext session_;
  Worker worker_{session_};
  ParentSelector selector_{core_.now, view_.self};
  NodeId parent_;
  wire::ParentHeartbeat heartbeat_;  // The latest of the current attachment.
  Instant attempt_time_;             // When `parent_` was selected.
  Instant timeout_time_;             // Of the attachment, or of the attempt to start one.
  Instant next_heartbeat_time_;
  // Until then it keeps a parent that works. The first change, which is from the seed, is free.
  std::optional<Instant> reselection_time_;
  wire::NodeReport sent_report_;
  Duration round_trip_time_{0};
  std::set<NodeId> unreachable_sources_;
  std::set<NodeId> peers_;  // To which it has sent a message in this attachment.
};

}  // namespace seqsplit
