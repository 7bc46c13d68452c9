#pragma once

#include <optional>

#include "cluster/cluster_service.h"
#include "cluster/node_core.h"
#include "model/model.h"
#include "node/calibration/idle_task.h"
#include "plan/routing_probe.h"

namespace seqsplit {

// Fits a RoutingProbe in idle time if the table in use has selection steps and no probe, and stores
// it in the registry. Each node computes the same one, so the first to finish ends the others'
// work. Used on the event loop's thread. The constructor's arguments must outlive it.
class ProbeCalibration {
 public:
  ProbeCalibration(const Model& model, const NodeCore& core, ClusterService& service)
      : model_(model), core_(core), service_(service) {}

  bool IsRunning() const { return task_ && !task_->GetResult(); }

  // Returns what the fit leaves of `resources` for another idle task.
  SpareResources ClaimResources(const SpareResources& resources);

  // Starts or ends the fit, and stores its result. A model that is not plausible gets no probe.
  void UpdateTask(bool is_model_plausible);

  // Returns the field "routing_probe" of the cluster's status; see docs/calibration.md.
  nlohmann::json DescribeProbe() const;

 private:
  Status FitProbe(IdleTask& task, int thread_count);

  const Model& model_;
  const NodeCore& core_;
  ClusterService& service_;
  int64_t required_bytes_ = 0;
  bool is_writing_ = false;
  RoutingProbe probe_;  // Set once the task has succeeded.
  std::optional<IdleTask> task_;
};

}  // namespace seqsplit
