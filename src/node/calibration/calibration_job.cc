#include "node/calibration/calibration_job.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "cluster/planner/cost_model.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr std::chrono::milliseconds kResultPollInterval(200);

std::string FormatIdleTime(double seconds) {
  return seconds < 90 * 60 ? fmt::format("{:.0f} min", std::ceil(seconds / 60))
                           : fmt::format("{:.1f} h", seconds / 3600);
}

}  // namespace

int64_t EstimateCalibrationBytes(const ModelShape& shape, int token_count) {
  // The blocks of a sample's questions and answers, and the logits that it keeps.
  constexpr int kAnswerTokenCount = 6144;
  constexpr int kLogitRowCount = 1100;
  const CostModel cost_model(shape, {});
  const TaskExtent task{.range = {0, token_count}};
  // The chunks of the largest compression step have about half the bytes of the rows.
  return std::llround(cost_model.EstimateCacheBytes(task, kAnswerTokenCount) +
                      cost_model.EstimatePrefillBytes(task, /*generates=*/false) +
                      cost_model.GetRowBytesPerToken() * token_count / 2 +
                      1.0 * kLogitRowCount * shape.vocabulary_size * sizeof(float));
}

CalibrationJob::CalibrationJob(const Model& model, Options options)
    : model_(model),
      options_(std::move(options)),
      log_(options_.self, options_.incarnation, HashDocuments(options_.scope.documents)),
      task_([this](IdleTask& task) {
        const Status status = RunRounds(task);
        log_.ReleaseClaim();
        return status;
      }) {}

std::shared_ptr<const CalibrationJob::RoundTable> CalibrationJob::GetLatestTable() const {
  const std::scoped_lock lock(mutex_);
  return latest_table_;
}

json CalibrationJob::DescribeProgress() const {
  const std::optional<Status> result = task_.GetResult();
  if (result && !*result) {
    return {{"state", "failed"},
            {"summary", "The calibration has failed on this node: " + result->error().message}};
  }
  const std::scoped_lock lock(mutex_);
  const int round_count = latest_table_ ? latest_table_->round_count : 0;
  const double completed_cost = std::min(log_.SumCompletedCost(), round_costs_.back());
  const double completed_share = completed_cost / std::max(round_costs_.back(), 1.0);
  json progress = {{"state", "running"},
                   {"completed_round_count", round_count},
                   {"completed_share", completed_share}};
  std::string summary =
      fmt::format("Calibrating the model: {:.0f}% done", std::floor(100 * completed_share));
  std::string first_table_time;
  if (const double rate = log_.EstimateCostRate(); rate > 0 && completed_cost > 0) {
    const double remaining_seconds = (round_costs_.back() - completed_cost) / rate;
    progress["remaining_seconds"] = std::lround(remaining_seconds);
    summary += fmt::format(", about {} of idle time left", FormatIdleTime(remaining_seconds));
    first_table_time =
        ", in about " + FormatIdleTime(std::max(round_costs_.front() - completed_cost, 1.0) / rate);
  }
  summary += round_count > 0
                 ? fmt::format(". Table {} of {} is measured.", round_count, kCalibrationRoundCount)
                 : fmt::format(". Plans change with the first table{}.", first_table_time);
  if (lacks_memory_) summary += " This node waits for free memory.";
  progress["summary"] = summary;
  return progress;
}

Status CalibrationJob::RunRounds(IdleTask& task) {
  Runtime runtime(model_, options_.thread_count);
  task.AttachRuntime(runtime);
  SEQSPLIT_ASSIGN_OR_RETURN(const RoundCosts costs, EstimateRoundCosts(runtime, options_.scope));
  {
    const std::scoped_lock lock(mutex_);
    round_costs_ = costs;
  }
  const auto store_table = [this](int round_count, const CalibrationTable& table) {
    const std::scoped_lock lock(mutex_);
    // After an interruption, the earlier rounds are repeated from their stored results.
    if (latest_table_ && latest_table_->round_count >= round_count) return;
    latest_table_ = std::make_shared<const RoundTable>(RoundTable{round_count, table});
    spdlog::info("calibration table {} of {} is measured", round_count, kCalibrationRoundCount);
  };
  return RunCalibrationRounds(
      runtime, *this, options_.scope, [&] { return LoadReservedSelector(task); }, store_table);
}

Result<std::shared_ptr<Selector>> CalibrationJob::LoadReservedSelector(IdleTask& task) {
  std::shared_ptr<void> reservation;
  while (!reservation) {
    SEQSPLIT_RETURN_IF_ERROR(task.WaitUntilRunnable());
    reservation = task.TryReserveAdditionalMemory(kScoringSelectorBytes);
    lacks_memory_ = !reservation;
    if (!reservation) std::this_thread::sleep_for(kResultPollInterval);
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const std::shared_ptr<Selector> selector, options_.load_selector());
  return std::shared_ptr<Selector>(selector.get(), [selector, reservation](Selector*) {});
}

Result<std::optional<std::vector<json>>> CalibrationJob::RunStage(const std::string& label,
                                                                  std::span<const WorkUnit> units) {
  std::vector<UnitSummary> summaries;
  std::vector<int64_t> byte_counts;
  for (const WorkUnit& unit : units) {
    const std::string key = unit.ComputeKey();
    summaries.push_back({key, unit.sample_name.empty() ? key : unit.sample_name, unit.cost});
    byte_counts.push_back(EstimateCalibrationBytes(model_.config.shape, unit.token_count));
  }
  const auto read_running_time = [this] { return IdleTask::Clock::now() - task_.GetPausedTime(); };
  std::chrono::duration<double> stalled_time(0);
  while (true) {
    SEQSPLIT_RETURN_IF_ERROR(task_.WaitUntilRunnable());
    bool has_memory = true;
    const std::optional<size_t> index =
        log_.ClaimUnit(summaries, stalled_time.count(), [&](size_t candidate_index) {
          has_memory = task_.TryReserveMemory(byte_counts[candidate_index]);
          return has_memory;
        });
    lacks_memory_ = !has_memory;
    if (index) {
      const auto start_time = read_running_time();
      SEQSPLIT_ASSIGN_OR_RETURN(const json result, units[*index].compute());
      const std::chrono::duration<double> time = read_running_time() - start_time;
      log_.StoreResult(summaries[*index], result, time.count());
      spdlog::debug("{}: run {} of {} tokens took {:.1f} s", label, summaries[*index].key,
                    units[*index].token_count, time.count());
    } else if (auto results = log_.FindResults(summaries)) {
      return results;
    } else {
      const double completed_cost = log_.SumCompletedCost();
      std::this_thread::sleep_for(kResultPollInterval);
      stalled_time += kResultPollInterval;
      if (log_.SumCompletedCost() > completed_cost) stalled_time = {};
    }
  }
}

}  // namespace seqsplit
