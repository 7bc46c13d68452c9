// Times decode steps of several rows of one session, and prints their share of the roofline of a
// model without experts.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <map>
#include <numeric>

#include "cli/model_options.h"
#include "engine/decode_work.h"
#include "engine/forward_pass.h"
#include "kernels/hardware_limits.h"
#include "kernels/synthetic_data.h"
#include "probe_main.h"

namespace seqsplit {
namespace {

struct Options {
  ModelOptions model;
  int context_token_count = 1500;
  std::vector<int> row_counts = {1, 4, 8, 12, 16, 24};
  int round_count = 15;
};

double GetMedian(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

// The rows are random, so attention skips few blocks.
void FillCache(const ModelShape& shape, int token_count, KvCache& cache) {
  const std::vector<float> values = GenerateNormalValues(kKvBlockRowCount + kMaxHeadSize, 1);
  for (int layer = 0; layer < shape.layer_count; ++layer) {
    cache.ExtendRows(layer, token_count);
    for (int head = 0; head < shape.GetKvHeadCount(layer); ++head) {
      for (const KvBlock& block : cache.GetBlocks(layer, head, token_count - 1)) {
        for (int row = 0; row < kKvBlockRowCount; ++row) {
          const auto row_values = std::span(values).subspan(row, shape.GetHeadSize(layer));
          block.WriteRow(row, row_values, row_values);
        }
      }
    }
  }
}

Result<double> TimeStep(Runtime& runtime, KvCache& cache, int position, int row_count) {
  std::vector<TokenId> tokens(row_count);
  std::iota(tokens.begin(), tokens.end(), 'A');
  const PassSequence sequence = {&cache, position, tokens, position};
  const auto start = std::chrono::steady_clock::now();
  ForwardPass pass(runtime, {&sequence, 1}, {});
  while (true) {
    SEQSPLIT_ASSIGN_OR_RETURN(const Progress progress, pass.Resume());
    if (progress == Progress::kDone)
      return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
  }
}

Status RunBenchmark(const Options& options) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto model, options.model.Load());
  Runtime runtime(*model, options.model.thread_count);
  const int position = options.context_token_count;
  KvCache cache(runtime, {.model_hash = runtime.shape.model_hash, .slices = {{0, position}}}, 0);
  FillCache(runtime.shape, position, cache);
  const DecodeWork work = CountDecodeWork(*model, position);
  std::vector<double> bandwidths, peaks;
  std::map<int, std::vector<double>> durations;  // By row count.
  for (int round = 0; round < options.round_count; ++round) {
    bandwidths.push_back(MeasureMemoryBandwidth(runtime.pool));
    peaks.push_back(MeasureInt8Peak(runtime.pool));
    for (const int row_count : options.row_counts) {
      SEQSPLIT_ASSIGN_OR_RETURN(const double seconds,
                                TimeStep(runtime, cache, position, row_count));
      durations[row_count].push_back(seconds);
    }
  }
  const double bandwidth = GetMedian(bandwidths), peak = GetMedian(peaks);
  fmt::print("{:.0f} GB/s, {:.2f} TOP/s\n", bandwidth / 1e9, peak / 1e12);
  for (const auto& [row_count, samples] : durations) {
    const double seconds = GetMedian(samples);
    const double limit =
        std::max(work.byte_count / bandwidth, row_count * work.operation_count / peak);
    fmt::print("{:2} rows {:6.1f} ms {:3.0f}%\n", row_count, seconds * 1e3, 100 * limit / seconds);
  }
  return {};
}

}  // namespace
}  // namespace seqsplit

int main(int argument_count, char** arguments) {
  seqsplit::Options options;
  CLI::App parser("Time decode steps of several rows");
  options.model.AddOptions(parser);
  parser.add_option("--tokens", options.context_token_count, "Of the context")
      ->check(CLI::Range(1, 1 << 16));
  parser.add_option("--rows", options.row_counts)->check(CLI::Range(1, 64));
  parser.add_option("--rounds", options.round_count)->check(CLI::PositiveNumber);
  return seqsplit::RunProbeMain(parser, argument_count, arguments,
                                [&] { return seqsplit::RunBenchmark(options); });
}
