#pragma once

#include <chrono>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "cluster/cluster_service.h"
#include "cluster/node_core.h"
#include "model/model.h"
#include "node/calibration/idle_task.h"
#include "node/calibration_state.pb.h"
#include "selection/selection_service.h"

namespace seqsplit {

class CalibrationJob;

// Decides whether this node calibrates the model, and connects its CalibrationJob to the registry,
// which carries every node's results and the tables. Used on the event loop's thread.
class SelfCalibration {
 public:
  // All of these must outlive it.
  struct Dependencies {
    const Model& model;
    const NodeCore& core;
    ClusterService& service;
    SelectionService& selection;
  };

  explicit SelfCalibration(Dependencies dependencies);
  ~SelfCalibration();

  void SetResources(const SpareResources& resources);

  // Starts, replaces or ends the job, and exchanges its results. Only a plausible model is
  // calibrated without the administrator's request.
  void UpdateJob(bool is_model_plausible);

  // Returns the field "self_calibration" of the cluster's status; see docs/calibration.md.
  nlohmann::json DescribeProgress() const;

 private:
  const ClusterView& GetView() const { return dependencies_.core.GetMembership().GetView(); }
  bool ShouldCalibrate(bool is_model_plausible) const;
  int CountPublishedRounds() const;
  void StartJob();
  void ReadShares();
  void SaveProgress();
  // Returns the call that gives every node the job's latest table, if that is due.
  std::optional<ChangeRegistryCall> BuildPublication() const;

  const Dependencies dependencies_;
  const bool has_built_in_table_;
  const std::string key_prefix_;
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  std::shared_ptr<const ClusterSettings> settings_;
  wire::TableVersion scope_;  // What the cluster needs now. It has no round_count.
  bool is_completed_ = false;
  std::optional<wire::TableVersion> job_scope_;  // Nothing without a job, or while it ends.
  std::unique_ptr<CalibrationJob> job_;
  bool is_writing_ = false;
};

}  // namespace seqsplit
