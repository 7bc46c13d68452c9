#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <nlohmann/json.hpp>
#include <optional>

#include "calibration/progressive_calibration.h"
#include "node/calibration/idle_task.h"
#include "node/peers/shared_work_log.h"

namespace seqsplit {

// The selector that scores selection steps shares the weights of the node's encoder. Its
// reservation covers its cache, one document's analysis and its threads' activations.
inline constexpr size_t kScoringCacheBytes = size_t{16} << 20;
inline constexpr int64_t kScoringSelectorBytes = int64_t{48} << 20;

// Returns the memory of a calibration run whose contexts have `token_count` tokens.
int64_t EstimateCalibrationBytes(const ModelShape& shape, int token_count);

// One node's work on a calibration that the cluster shares. Every node goes through all rounds. It
// computes the units that it claims and waits for the others, so all arrive at the same tables.
// Thread-safe.
class CalibrationJob final : private StageRunner {
 public:
  struct Options {
    CalibrationScope scope;
    NodeId self;
    uint64_t incarnation = 0;
    int thread_count = 1;
    SelectorLoader load_selector;
  };

  struct RoundTable {
    int round_count = 0;
    CalibrationTable table;
  };

  // `model` must outlive the job.
  CalibrationJob(const Model& model, Options options);

  SharedWorkLog& GetLog() { return log_; }
  IdleTask& GetTask() { return task_; }

  // Returns null before the end of the first round.
  std::shared_ptr<const RoundTable> GetLatestTable() const;

  // See SelfCalibration::DescribeProgress.
  nlohmann::json DescribeProgress() const;

 private:
  Status RunRounds(IdleTask& task);
  // Waits for kScoringSelectorBytes, which stay reserved until the result is destroyed.
  Result<std::shared_ptr<Selector>> LoadReservedSelector(IdleTask& task);
  Result<std::optional<std::vector<nlohmann::json>>> RunStage(
      const std::string& label, std::span<const WorkUnit> units) override;

  const Model& model_;
  const Options options_;
  SharedWorkLog log_;
  std::atomic<bool> lacks_memory_ = false;
  mutable std::mutex mutex_;
  RoundCosts round_costs_{};
  std::shared_ptr<const RoundTable> latest_table_;
  IdleTask task_;
};

}  // namespace seqsplit
