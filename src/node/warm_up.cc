#include "node/warm_up.h"

#include <algorithm>
#include <future>
#include <vector>

#include "engine/executor.h"
#include "kernels/hardware_limits.h"

namespace seqsplit {
namespace {

// Enough rows to keep every thread busy, as a slice does.
constexpr int kTokenCountPerThread = 192;
constexpr int kMinTokenCount = 512;
constexpr int kMaxTokenCount = 2048;

StartTask BuildWarmUpTask(const ModelShape& shape, int thread_count) {
  const int token_count =
      std::min(std::clamp(kTokenCountPerThread * thread_count, kMinTokenCount, kMaxTokenCount),
               shape.max_position_count - 1);
  auto header = std::make_shared<wire::ResponseHeader>();
  for (int position = 0; position < token_count; ++position) {
    header->add_prompt_tokens(position % shape.vocabulary_size);
  }
  *header->mutable_plan() =
      EncodePlan({.model_hash = shape.model_hash, .slices = {{0, token_count}}});
  header->mutable_sampling()->set_top_p(1);
  header->mutable_sampling()->set_max_tokens(1);
  return {.task_id = 1, .header = header, .range = {0, token_count}, .generates = true};
}

}  // namespace

Result<ComputeRates> MeasureComputeRates(const Model& model, const Planner& planner,
                                         int thread_count) {
  const StartTask task = BuildWarmUpTask(model.config.shape, thread_count);
  std::vector<int64_t> layer_times_us;
  {
    std::promise<Status> outcome;
    Executor executor(model, thread_count, [&](const ExecutorEvent& event) {
      if (const auto* layer = std::get_if<LayerCompleted>(&event)) {
        layer_times_us.push_back(std::max<int64_t>(layer->compute_us, 1));
      } else if (const auto* end = std::get_if<TaskEnded>(&event)) {
        outcome.set_value(end->status);
      }
    });
    executor.Submit(task);
    SEQSPLIT_RETURN_IF_ERROR(outcome.get_future().get());
  }
  // The lower quartile leaves out page faults and other programs' bursts. The last layer computes
  // only keys and values.
  if (layer_times_us.size() > 1) layer_times_us.pop_back();
  std::ranges::sort(layer_times_us);
  const double seconds =
      1e-6 * layer_times_us.at(layer_times_us.size() / 4) * layer_times_us.size();
  ThreadPool pool(thread_count);
  return ComputeRates{
      planner.CountOperations(DecodePlan(task.header->plan()), task.range) / seconds,
      MeasureMemoryBandwidth(pool)};
}

}  // namespace seqsplit
