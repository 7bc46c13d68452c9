#pragma once

#include <optional>
#include <vector>

#include "simulator/simulated_cluster.h"

namespace seqsplit::simulator {

// Draws faults and undoes each after a random time. Each simulation enables a random subset of the
// kinds, so that some runs repeat a few kinds many times. Faults overlap freely, except that a disk
// is lost only when the previous loss has been repaired: the promises assume that much.
class FaultInjector {
 public:
  // Unless `fault_name` is empty, exactly the kinds whose name contains it are enabled.
  FaultInjector(Environment& environment, SimulatedCluster& cluster, std::string_view fault_name);

  // Injects faults until `end_time`. All are undone by then.
  void Run(Duration end_time);
  // Describes a removal that the cluster has not confirmed yet.
  std::optional<std::string> FindPendingRemoval() const;

 private:
  struct FaultKind {
    std::string_view name;
    bool (FaultInjector::*inject)(int node);  // Returns false if it does not apply now.
  };

  void ScheduleUndo(Action undo);
  void ScheduleRestart(int node);
  bool CanLoseDisk(int node) const;
  bool IsRollbackDetectable(int node, const wire::StoreState& backup) const;
  bool HasRestoredStore() const;
  void StopRemovedNode(int node);
  void WriteRemoval(int node, bool accepts_record_loss = false);
  void BlockLinks(const std::vector<std::pair<int, int>>& directions);

  bool CrashNode(int node);
  bool CrashSeveralNodes(int node);
  bool SwapRunningNodes(int node);
  bool PauseNode(int node);
  bool EmptyDisk(int node);
  bool RestoreBackup(int node);
  bool CorruptDisk(int node);
  bool FillDisk(int node);
  bool SlowDisk(int node);
  bool SlowLink(int node);
  bool DelayLink(int node);
  bool ResetConnections(int node);
  bool PartitionNetwork(int node);
  bool PartitionOneWay(int node);
  bool CutOneLink(int node);
  bool JumpClock(int node);
  bool JoinNode(int node);
  bool RemoveNode(int node);
  bool DrainNode(int node);
  bool TakeCpu(int node);
  bool FailTask(int node);

  Environment& environment_;
  SimulatedCluster& cluster_;
  std::vector<FaultKind> enabled_kinds_;
  Duration mean_interval_;
  Duration end_time_{0};
  bool has_corrupt_disk_ = false;
  std::optional<int> removed_node_;
  bool is_removal_confirmed_ = false;
  uint64_t rolled_back_disk_id_ = 0;
};

}  // namespace seqsplit::simulator
