#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "cluster/membership.h"
#include "cluster/worker_nodes.pb.h"

namespace seqsplit {

inline constexpr Duration kWorkerHeartbeatInterval = std::chrono::milliseconds(200);
// A worker node and its parent each end the attachment after a silence of this length.
inline constexpr Duration kAttachmentTimeout = std::chrono::seconds(3);
// A parent repeats the unchanged status of a worker at this interval.
inline constexpr Duration kWorkerRefreshInterval = std::chrono::seconds(2);

// Sets the fields of `view` that `status` has. `own_report` is as in CopyReport.
void CopyStatus(const wire::NodeStatus& status, const wire::NodeReport& own_report, NodeView& view);

// A storage node's view of all nodes that compute: the members, and the worker nodes as their
// parents report them. Replication and the shell use Membership's view, which has no worker.
class WorkerDirectory {
 public:
  WorkerDirectory(const CoreContext& core, const Membership& membership);

  // The reference stays valid, and the view is updated in place.
  const ClusterView& GetView() const { return view_; }

  // Call it after each change of Membership's view.
  void CopyMembers();
  void SetStatus(const NodeId& parent, const wire::NodeStatus& status);
  // Follows the parents' reachability, and drops the workers that no parent reports any longer.
  void HandleTick();

  // Moves the workers from "nodes" to "workers" in `status`, a result of FormatViewJson.
  void SeparateWorkers(nlohmann::json& status) const;

 private:
  struct Report {
    wire::NodeStatus status;
    Instant time;
  };
  // By parent. A worker that has changed its parent briefly has two.
  using Reports = std::map<NodeId, Report>;

  void UpdateWorker(const NodeId& worker, const Reports& reports, bool has_new_report);

  const CoreContext& core_;
  const Membership& membership_;
  ClusterView view_;
  uint64_t member_list_hash_ = 0;
  std::map<NodeId, Reports> workers_;
};

}  // namespace seqsplit
