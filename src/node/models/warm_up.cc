#include "node/models/warm_up.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <future>
#include <vector>

#include "engine/executor.h"
#include "kernels/hardware_limits.h"
#include "kernels/seven_bit_kernels.h"
#include "node/host/cpu_share_meter.h"

namespace seqsplit {
namespace {

// Only the first layers are run.
constexpr size_t kMinLayerCount = 4;
constexpr std::chrono::milliseconds kMinDuration(400);

// Returns the times that the first layers would take without other programs; never that of the last
// layer, which does less.
Result<std::vector<int64_t>> TimeLayers(const Model& model, const StartTask& task,
                                        int thread_count) {
  const size_t max_layer_count = std::max(model.config.shape.layer_count - 1, 1);
  const auto end_time = std::chrono::steady_clock::now() + kMinDuration;
  std::vector<int64_t> times_us;
  std::promise<Status> outcome;
  bool is_finished = false;
  Executor executor(model, thread_count, [&](const ExecutorEvent& event) {
    if (is_finished) return;
    if (const auto* layer = std::get_if<LayerCompleted>(&event)) {
      times_us.push_back(std::max<int64_t>(layer->compute_us, 1));
      is_finished =
          times_us.size() == max_layer_count ||
          (times_us.size() >= kMinLayerCount && std::chrono::steady_clock::now() > end_time);
      if (is_finished) outcome.set_value({});
    } else if (const auto* end = std::get_if<TaskEnded>(&event)) {
      is_finished = true;
      outcome.set_value(end->status);
    }
  });
  CpuShareMeter cpu_meter(thread_count);
  executor.Submit(task);
  SEQSPLIT_RETURN_IF_ERROR(outcome.get_future().get());
  const double cpu_share = cpu_meter.MeasureShare();
  for (int64_t& time_us : times_us) time_us = std::ceil(time_us * cpu_share);
  return times_us;
}

}  // namespace

Result<ComputeRates> MeasureComputeRates(const Model& model, const Planner& planner,
                                         int thread_count) {
  const ModelShape& shape = model.config.shape;
  const StartTask task = BuildSyntheticTask(shape, kTypicalSliceTokenCount);
  SEQSPLIT_ASSIGN_OR_RETURN(std::vector<int64_t> times_us, TimeLayers(model, task, thread_count));
  // The lower median leaves out the first layer's page faults.
  std::ranges::sort(times_us);
  const double seconds =
      1e-6 * times_us.at((times_us.size() - 1) / 2) * std::max(shape.layer_count - 1, 1);
  ThreadPool pool(thread_count);
  bool has_plain_kernel = false;
  if (shape.hidden_size >= kMinSevenBitHiddenSize) {
    const SevenBitChoice choice = SelectFastestSevenBitKernel(pool);
    spdlog::info("7-bit rows use the {} kernel, at {:.2f} times the rate of 8-bit rows",
                 choice.kernel_name, choice.speedup);
    has_plain_kernel = choice.kernel_name == "plain";
  }
  return ComputeRates{
      planner.CountOperations(DecodePlan(task.header->plan()), task.range) / seconds,
      MeasureMemoryBandwidth(pool), has_plain_kernel};
}

}  // namespace seqsplit
