// Times one executor on each kind of work that a node gets for a document: every slice's prefill,
// a follow-up on cached context, decode, and decode beside a prefill.

#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <numeric>
#include <thread>

#include "base/file.h"
#include "calibration/compression_steps.h"
#include "cli/model_options.h"
#include "cluster/planner.h"
#include "engine/executor.h"
#include "engine/memory_pools.h"
#include "kernels/hardware_limits.h"
#include "kernels/seven_bit_kernels.h"
#include "plan/calibration.h"
#include "plan/token_ranges.h"
#include "probe_main.h"

namespace seqsplit {
namespace {

using Clock = std::chrono::steady_clock;

struct Options {
  ModelOptions model;
  std::string document_path;
  int token_count = 12000;
  int slice_count = 6;
  std::vector<int> session_counts = {1, 5};
  int step_count = 40;
  int round_count = 3;
  bool has_seven_bits = false;
  std::string step_name;  // If set, it replaces `compression`.
  CompressionParameters compression;
};

double MeasureMilliseconds(Clock::time_point start) {
  return std::chrono::duration<double, std::milli>(Clock::now() - start).count();
}

double ComputeMedian(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

// Equal slices, with borrowed head scores.
Result<SharedHeader> BuildHeader(const Model& model, const Options& options) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string text, ReadFile(options.document_path));
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<TokenId> tokens, model.tokenizer.EncodeText(text));
  if (tokens.empty()) return MakeError(ErrorCode::kInvalidArgument, "the document is empty");
  const ModelShape& shape = model.config.shape;
  const CalibrationTable table = BorrowBuiltInCalibrationTable(shape);
  Plan plan = {.model_hash = shape.model_hash,
               .compression = BuildCompressionSettings(table.head_scores, options.compression)};
  if (!options.step_name.empty()) {
    SEQSPLIT_ASSIGN_OR_RETURN(const auto step, FindCompressionStep(table, options.step_name));
    plan.compression = step.compression;
  }
  for (int index = 1, begin = 0; index <= options.slice_count; ++index) {
    int end = options.token_count * index / options.slice_count;
    if (index < options.slice_count) end -= end % kBlockTokenCount;
    plan.slices.push_back({std::exchange(begin, end), end});
  }
  if (options.has_seven_bits) {
    plan.compression.has_seven_bit_documents = true;
    AppendPositions(GetSevenBitBounds(options.token_count - kBlockTokenCount),
                    plan.seven_bit_ranges);
  }
  auto header = std::make_shared<wire::ResponseHeader>();
  *header->mutable_plan() = EncodePlan(plan);
  for (int position = 0; position < options.token_count; ++position) {
    header->add_prompt_tokens(tokens[position % tokens.size()]);
  }
  header->mutable_sampling()->set_temperature(1);
  header->mutable_sampling()->set_top_p(0.95F);
  header->mutable_sampling()->set_min_tokens(shape.max_position_count);
  header->mutable_sampling()->set_max_tokens(shape.max_position_count);
  return header;
}

class Benchmark {
 public:
  Benchmark(const Model& model, int thread_count, SharedHeader header)
      : header_(std::move(header)),
        plan_(DecodePlan(header_->plan())),
        layer_count_(model.config.shape.layer_count),
        executor_(
            model, thread_count,
            [this](ExecutorEvent event) {
              const std::lock_guard lock(mutex_);
              events_.push_back(std::move(event));
              has_event_.notify_one();
            },
            ComputeEngineReserveBytes(model.config, std::numeric_limits<int64_t>::max())) {}

  // Prints median times, and a digest that a change of speed must leave as it is.
  void TimeSlices(const Planner& planner, int round_count) {
    std::vector<std::vector<double>> times_ms(plan_.slices.size());
    size_t digest = 0;
    stores_chunks_ = true;
    for (int round = 0; round < round_count; ++round) {
      chunks_.clear();
      for (size_t index = 0; index < plan_.slices.size(); ++index) {
        const TokenRange& slice = plan_.slices[index];
        const bool is_closed = index + 1 < plan_.slices.size();
        std::vector<ContextSpan> outputs = ListProducibleContext(plan_, slice);
        if (is_closed) outputs.pop_back();  // As on a node, only the last slice exports its rows.
        const auto start = Clock::now();
        const TaskId task_id = StartRange(slice, std::move(outputs));
        if (is_closed) {
          WaitForTaskEvent<TaskEnded>(task_id);
        } else {
          digest = WaitForTaskEvent<TokenProduced>(task_id).token.logits_hash();
        }
        times_ms[index].push_back(MeasureMilliseconds(start));
      }
      WaitForEvent<DecodeStepCompleted>();
      StopTasks(last_task_id_);
    }
    stores_chunks_ = false;
    for (const ChunkProduced& chunk : chunks_) digest += std::hash<std::string>()(*chunk.bytes);
    std::vector<double> medians_ms(times_ms.size());
    std::ranges::transform(times_ms, medians_ms.begin(), ComputeMedian);
    fmt::print("prefill of the slices: {:.0f} ms in all ({:.0f})\ndigest: {:016x}\n",
               std::accumulate(medians_ms.begin(), medians_ms.end(), 0.0),
               fmt::join(medians_ms, " "), digest);
    fmt::print("TOP/s by the planner's cost model:");
    for (size_t index = 0; index < plan_.slices.size(); ++index) {
      fmt::print(" {:.2f}",
                 planner.CountOperations(plan_, plan_.slices[index]) / medians_ms[index] / 1e9);
    }
    fmt::print("\n");
  }

  void TimeDecode(int session_count, int step_count) {
    const int prompt_end = header_->prompt_tokens_size();
    const TokenRange tail = {(prompt_end - 1) / kBlockTokenCount * kBlockTokenCount, prompt_end};
    const TaskId first_task_id = last_task_id_ + 1;
    for (int session = 0; session < session_count; ++session) {
      // Sessions that shared their chunks would find them in the processor's cache.
      for (ChunkProduced& chunk : chunks_) chunk.bytes = ShareBytes(std::string(*chunk.bytes));
      const auto start = Clock::now();
      WaitForTaskEvent<TokenProduced>(StartRange(tail));
      if (session > 0) continue;
      fmt::print("follow-up of {} tokens: {:.1f} ms\n", tail.GetLength(),
                 MeasureMilliseconds(start));
    }
    TimeSteps(session_count, step_count, "encoded");
    for (TaskId task_id = first_task_id; task_id <= last_task_id_; ++task_id)
      executor_.Submit(KeepDecodedContext{task_id, true});
    for (int step = 0; step <= layer_count_; ++step) WaitForEvent<DecodeStepCompleted>();
    TimeSteps(session_count, step_count, "decoded");
    if (plan_.slices.size() > 1) TimeFirstSlice("beside them");
    StopTasks(first_task_id);
    if (plan_.slices.size() > 1) TimeFirstSlice("alone");
  }

 private:
  void TimeSteps(int session_count, int step_count, std::string_view context_form) {
    std::vector<double> step_times_ms(step_count);
    for (double& time_ms : step_times_ms)
      time_ms = WaitForEvent<DecodeStepCompleted>().compute_us / 1e3;
    std::ranges::sort(step_times_ms);
    fmt::print("decode step of {} sessions with {} contexts: {:.1f} ms median, {:.1f} ms minimum\n",
               session_count, context_form, step_times_ms[step_count / 2], step_times_ms.front());
  }

  // Also lets the executor finish its decode step, which holds the tasks' memory.
  void StopTasks(TaskId first_task_id) {
    for (TaskId task_id = first_task_id; task_id <= last_task_id_; ++task_id) {
      executor_.Submit(StopTask{task_id});
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    const std::lock_guard lock(mutex_);
    events_.clear();
  }

  void TimeFirstSlice(std::string_view label) {
    step_gaps_ms_.clear();
    const auto start = Clock::now();
    executor_.Submit(SetUrgentTasks{{last_task_id_ + 1}});
    WaitForTaskEvent<TaskEnded>(StartRange(plan_.slices.front()));
    fmt::print("first slice {}: {:.0f} ms", label, MeasureMilliseconds(start));
    if (!step_gaps_ms_.empty()) {
      fmt::print(
          ", at {:.1f} steps/s with gaps of up to {:.0f} ms",
          step_gaps_ms_.size() * 1e3 / std::reduce(step_gaps_ms_.begin(), step_gaps_ms_.end()),
          std::ranges::max(step_gaps_ms_));
    }
    fmt::print("\n");
  }

  TaskId StartRange(TokenRange range, std::vector<ContextSpan> outputs = {}) {
    const bool generates = range.end == header_->prompt_tokens_size();
    executor_.Submit(StartTask{++last_task_id_, header_, range, std::move(outputs), generates});
    for (int layer = 0; layer < layer_count_; ++layer) {
      for (const ChunkProduced& chunk : chunks_) {
        if (chunk.layer != layer) continue;
        executor_.Submit(ImportChunk{last_task_id_, chunk.span, layer, chunk.bytes});
      }
    }
    return last_task_id_;
  }

  // Exits the process if a task fails.
  template <typename Event>
  Event WaitForEvent() {
    while (true) {
      std::unique_lock lock(mutex_);
      has_event_.wait(lock, [this] { return !events_.empty(); });
      const ExecutorEvent event = std::move(events_.front());
      events_.pop_front();
      if (const auto* end = std::get_if<TaskEnded>(&event); end && !end->status) {
        fmt::print(stderr, "executor_benchmark: {}\n", end->status.error().message);
        std::quick_exit(1);
      }
      if (const auto* chunk = std::get_if<ChunkProduced>(&event); chunk && stores_chunks_) {
        chunks_.push_back(*chunk);
      }
      if (std::holds_alternative<DecodeStepCompleted>(event)) {
        step_gaps_ms_.push_back(MeasureMilliseconds(std::exchange(last_step_time_, Clock::now())));
      }
      if (const auto* match = std::get_if<Event>(&event)) return *match;
    }
  }

  template <typename Event>
  Event WaitForTaskEvent(TaskId task_id) {
    while (true) {
      if (Event event = WaitForEvent<Event>(); event.task_id == task_id) return event;
    }
  }

  const SharedHeader header_;
  const Plan plan_;
  const int layer_count_;
  std::vector<ChunkProduced> chunks_;
  bool stores_chunks_ = false;
  TaskId last_task_id_ = 0;
  Clock::time_point last_step_time_;
  std::vector<double> step_gaps_ms_;
  std::mutex mutex_;
  std::condition_variable has_event_;
  std::deque<ExecutorEvent> events_;
  Executor executor_;
};

Status RunBenchmark(const Options& options) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto model, options.model.Load());
  SEQSPLIT_ASSIGN_OR_RETURN(const SharedHeader header, BuildHeader(*model, options));
  {
    ThreadPool pool(options.model.thread_count);
    fmt::print("int8 peak {:.2f} TOP/s, memory bandwidth {:.1f} GB/s\n",
               MeasureInt8Peak(pool) / 1e12, MeasureMemoryBandwidth(pool) / 1e9);
    const SevenBitChoice choice = SelectFastestSevenBitKernel(pool);
    fmt::print("7-bit kernel: {}, {:.2f} times as fast\n", choice.kernel_name, choice.speedup);
  }
  Benchmark benchmark(*model, options.model.thread_count, header);
  benchmark.TimeSlices(Planner({model->config.shape}), options.round_count);
  for (const int session_count : options.session_counts) {
    benchmark.TimeDecode(session_count, options.step_count);
  }
  return {};
}

}  // namespace
}  // namespace seqsplit

int main(int argument_count, char** arguments) {
  seqsplit::Options options;
  CLI::App parser("Time one executor's prefill, follow-up and decode");
  options.model.AddOptions(parser);
  parser.add_option("document", options.document_path, "Text, repeated to the length")->required();
  parser.add_option("--tokens", options.token_count)->check(CLI::Range(1, 1 << 20));
  parser.add_option("--slices", options.slice_count)->check(CLI::Range(1, 1024));
  parser.add_option("--compression", options.step_name,
                    "A step of the calibration table, in place of the next three options");
  parser.add_option("--prefix", options.compression.prefix_token_count, "Tokens");
  parser.add_option("--halo", options.compression.halo_token_count, "Tokens");
  parser.add_option("--retrieval-share", options.compression.retrieval_head_share)
      ->check(CLI::Range(0.0, 1.0));
  parser.add_flag("--seven-bits", options.has_seven_bits,
                  "For all but the first and last 64 tokens");
  parser.add_option("--sessions", options.session_counts, "Decode batch sizes")
      ->delimiter(',')
      ->check(CLI::PositiveNumber);
  parser.add_option("--steps", options.step_count, "Decode steps")->check(CLI::PositiveNumber);
  parser.add_option("--rounds", options.round_count, "Prefills of each slice")
      ->check(CLI::PositiveNumber);
  return seqsplit::RunProbeMain(parser, argument_count, arguments,
                                [&] { return seqsplit::RunBenchmark(options); });
}
