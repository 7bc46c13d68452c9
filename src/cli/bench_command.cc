// `seqsplit bench`: one node's speed with exact attention, beside the limits of the same host.

#include <chrono>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "base/file.h"
#include "cli/command.h"
#include "cli/model_options.h"
#include "engine/decode_work.h"
#include "engine/plan_runner.h"
#include "engine/sampling.h"
#include "kernels/hardware_limits.h"
#include "kernels/instruction_set.h"

namespace seqsplit {

std::string_view GetSampleContractText();  // Embedded by CMakeLists.txt.

namespace {

using Clock = std::chrono::steady_clock;

struct BenchOptions {
  ModelOptions model;
  int prompt_token_count = 12000;
  int answer_token_count = 64;
  std::string document_path;
  bool warms_up = false;
  bool prints_json = false;
};

// An amount of work (operations or bytes), its duration and the host's limit in work per second.
struct Measurement {
  double work = 0;
  double seconds = 0;
  double limit = 0;

  double GetRate() const { return work / seconds; }
  double GetShare() const { return GetRate() / limit; }
};

struct BenchReport {
  Measurement linear;
  Measurement attention;
  Measurement prefill;
  Measurement decode;
};

double GetSecondsSince(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

// Repeats the document if it is too short.
Result<std::vector<TokenId>> BuildPrompt(const BenchOptions& options, const Model& model) {
  std::string text(GetSampleContractText());
  if (!options.document_path.empty()) {
    SEQSPLIT_ASSIGN_OR_RETURN(text, ReadFile(options.document_path));
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<TokenId> tokens, model.tokenizer.EncodeText(text));
  if (tokens.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is empty", options.document_path);
  }
  std::vector<TokenId> prompt(options.prompt_token_count);
  for (size_t index = 0; index < prompt.size(); ++index)
    prompt[index] = tokens[index % tokens.size()];
  return prompt;
}

// Fills in the work. A prefill ends with the projections of the last layer that has keys and
// values, except for one token. Attention counts every visible pair, including those in skipped
// blocks.
void CountWork(const Model& model, const BenchOptions& options, BenchReport& report) {
  const ModelShape& shape = model.config.shape;
  const double token_count = options.prompt_token_count;
  const double mean_context_length = token_count + options.answer_token_count / 2.0;
  const int last_prefill_layer = shape.layer_count - 1;
  double weight_count = 1.0 * shape.GetQkvSize(last_prefill_layer) * shape.hidden_size;
  for (int layer = 0; layer < last_prefill_layer; ++layer) {
    for (const PackedShape& matrix : ListUsedMatrices(model, layer))
      weight_count += 1.0 * matrix.output_count * matrix.input_count;
    const double window =
        shape.GetLayer(layer).has_window ? shape.window_token_count : shape.max_position_count;
    const double row_count = std::min(token_count, window);
    const double pair_count = row_count * (token_count - (row_count - 1) / 2);
    report.attention.work += 4 * pair_count * shape.GetQuerySize(layer);
  }
  report.linear.work = 2 * token_count * weight_count;
  report.prefill.work = report.linear.work + report.attention.work;
  report.decode.work =
      CountDecodeWork(model, mean_context_length).byte_count * options.answer_token_count;
}

// A host's speed can change within seconds, so the limits are sampled between layers and between
// tokens. The samples are not part of any duration.
class Benchmark {
 public:
  Benchmark(const Model& model, int thread_count) : runtime_(model, thread_count) {}

  Status TimePrefill(std::span<const TokenId> prompt, BenchReport& report) {
    const int token_count = std::ssize(prompt);
    const Plan plan = {.model_hash = runtime_.shape.model_hash, .slices = {{0, token_count}}};
    runner_.emplace(runtime_);  // An earlier runner would reuse its cached rows.
    double peak_sum = 0;
    Clock::time_point stage_start = Clock::now();
    const auto end_stage = [&](TensorKind kind, int, int, MatrixView<const float>) {
      const double seconds = GetSecondsSince(stage_start);
      report.prefill.seconds += seconds;
      if (kind == TensorKind::kAttentionOutput) {
        report.attention.seconds += seconds;
      } else if (kind != TensorKind::kLayerInput) {
        report.linear.seconds += seconds;
      }
      if (kind == TensorKind::kQkv) {
        peak_sum += MeasureInt8Peak(runtime_.pool, std::chrono::milliseconds(20));
      }
      stage_start = Clock::now();
    };
    SEQSPLIT_RETURN_IF_ERROR(runner_->RunTokens(plan, prompt, token_count - 1, sample_, end_stage));
    report.prefill.seconds += GetSecondsSince(stage_start);
    report.linear.limit = report.attention.limit = report.prefill.limit =
        peak_sum / runtime_.shape.layer_count;
    return {};
  }

  Status TimeDecode(int token_count, Measurement& decode) {
    constexpr int kTokensPerSample = 8;
    double bandwidth_sum = 0;
    int sample_count = 0;
    for (int index = 0; index < token_count; ++index) {
      if (index % kTokensPerSample == 0) {
        bandwidth_sum += MeasureMemoryBandwidth(runtime_.pool);
        ++sample_count;
      }
      const Clock::time_point start = Clock::now();
      SEQSPLIT_RETURN_IF_ERROR(runner_->AppendToken(next_token_, sample_));
      decode.seconds += GetSecondsSince(start);
    }
    decode.limit = bandwidth_sum / sample_count;
    return {};
  }

 private:
  Runtime runtime_;
  std::optional<PlanRunner> runner_;
  TokenId next_token_ = 0;
  const PlanRunner::PositionLogitsCallback sample_ = [this](int, std::span<const float> logits) {
    next_token_ = SampleToken(logits, {});
  };
};

void PrintText(const BenchOptions& options, const BenchReport& report) {
  fmt::print("{}, {}-bit weights, {} threads, {} kernels, {} tokens\n", options.model.name,
             options.model.weight_bit_count, options.model.thread_count,
             GetInstructionSetName(GetInstructionSet()), options.prompt_token_count);
  fmt::print("int8 peak         {:8.2f} TOP/s\n", report.prefill.limit / 1e12);
  fmt::print("memory bandwidth  {:8.1f} GB/s\n", report.decode.limit / 1e9);
  for (const auto& [name, stage] : {std::pair{"linear layers", report.linear},
                                    {"attention", report.attention},
                                    {"whole prefill", report.prefill}}) {
    fmt::print("{:<17} {:8.2f} s         {:6.2f} TOP/s  {:3.0f}% of the int8 peak\n", name,
               stage.seconds, stage.GetRate() / 1e12, 100 * stage.GetShare());
  }
  fmt::print(
      "decode            {:8.1f} tokens/s  {:6.1f} GB/s   {:3.0f}% of the memory bandwidth\n",
      options.answer_token_count / report.decode.seconds, report.decode.GetRate() / 1e9,
      100 * report.decode.GetShare());
  fmt::print(
      "Attention counts the operations of every block, including those skipped as negligible.\n");
}

void PrintJson(const BenchOptions& options, const BenchReport& report) {
  const auto describe = [](const Measurement& stage, const char* work_name) {
    return nlohmann::ordered_json{
        {"seconds", stage.seconds}, {work_name, stage.work}, {"share", stage.GetShare()}};
  };
  const nlohmann::ordered_json result = {
      {"kernels", GetInstructionSetName(GetInstructionSet())},
      {"thread_count", options.model.thread_count},
      {"prompt_token_count", options.prompt_token_count},
      {"answer_token_count", options.answer_token_count},
      {"peak_operations_per_second", report.prefill.limit},
      {"memory_bytes_per_second", report.decode.limit},
      {"linear", describe(report.linear, "operation_count")},
      {"attention", describe(report.attention, "operation_count")},
      {"prefill", describe(report.prefill, "operation_count")},
      {"decode", describe(report.decode, "byte_count")}};
  fmt::print("{}\n", result.dump());
}

Status RunBench(const BenchOptions& options) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::shared_ptr<const Model> model, options.model.Load());
  const int position_count = model->config.shape.max_position_count;
  if (options.prompt_token_count > position_count - options.answer_token_count) {
    return MakeError(ErrorCode::kContextLengthExceeded,
                     "--tokens {} plus --answer-tokens {} exceed the model's {} positions",
                     options.prompt_token_count, options.answer_token_count, position_count);
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<TokenId> prompt, BuildPrompt(options, *model));
  BenchReport report;
  CountWork(*model, options, report);
  Benchmark benchmark(*model, options.model.thread_count);
  if (BenchReport discarded_report; options.warms_up) {
    SEQSPLIT_RETURN_IF_ERROR(benchmark.TimePrefill(prompt, discarded_report));
  }
  SEQSPLIT_RETURN_IF_ERROR(benchmark.TimePrefill(prompt, report));
  SEQSPLIT_RETURN_IF_ERROR(benchmark.TimeDecode(options.answer_token_count, report.decode));
  (options.prints_json ? PrintJson : PrintText)(options, report);
  return {};
}

const CommandRegistration kBenchCommand({
    .name = "bench",
    .description = "Measure this host's int8 peak and memory bandwidth, and the engine's share",
    .define = [](CLI::App& parser) -> CommandAction {
      auto options = std::make_shared<BenchOptions>();
      options->model.AddOptions(parser);
      parser.add_option("--tokens", options->prompt_token_count, "Prompt tokens")
          ->check(CLI::Range(1, 1 << 24))
          ->capture_default_str();
      parser.add_option("--answer-tokens", options->answer_token_count, "Tokens to decode")
          ->check(CLI::Range(1, 1 << 24))
          ->capture_default_str();
      parser.add_option(
          "--document", options->document_path,
          "UTF-8 text of the prompt, repeated or cut to --tokens; by default a sample "
          "contract");
      parser.add_flag("--warm-up", options->warms_up,
                      "Time a second prefill, whose buffers are resident as on a serving node");
      parser.add_flag("--json", options->prints_json, "Print the figures as one JSON object");
      return [options] { return RunBench(*options); };
    },
});

}  // namespace
}  // namespace seqsplit
