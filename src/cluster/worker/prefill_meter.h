#pragma once

#include <functional>
#include <map>
#include <optional>

#include "cluster/session_context.h"

namespace seqsplit {

// Samples the rate of this node's prefills, including those that are stopped because they are late.
// After a slow one, it runs trial prefills while the node is idle, so that no request has to find
// out whether the node has recovered. See journal/erratic-nodes.md.
class PrefillMeter {
 public:
  explicit PrefillMeter(SessionContext& context) : context_(context) {}

  // `sample` covers all layers of the task up to `layer`.
  void RecordProgress(TaskId task_id, int layer, const PrefillSample& sample);
  // Ignores the layers of other tasks than the trial.
  void HandleTrialLayer(const LayerCompleted& event);
  void HandleTick(bool is_node_idle, const std::function<bool(TaskId)>& has_task);

  const PrefillSample& GetLatestSample() const { return latest_sample_; }

 private:
  struct Trial {
    TaskId task_id = 0;
    Plan plan;
    Instant timeout_time;
    Duration compute_time{0};
  };

  void StartTrial();
  void StopTrial();

  SessionContext& context_;
  std::map<TaskId, PrefillSample> unfinished_samples_;
  PrefillSample latest_sample_;
  std::optional<Trial> trial_;
  int trial_count_ = 0;  // Since the node last had no slow prefill.
  Instant next_trial_time_ = Instant::min();
};

}  // namespace seqsplit
