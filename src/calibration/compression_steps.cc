#include "calibration/compression_steps.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "calibration/cluster_steps.h"
#include "plan/sequence_layout.h"

namespace seqsplit {
namespace {

constexpr std::string_view kMeansOnlyName = "means-only";
constexpr std::string_view kUniformName = "uniform-35";

struct StepRecipe {
  std::string_view name;
  int retrieval_head_percent;
  double mean_bit_count;
  int prefix_token_count;
  int halo_token_count;
  int window_bit_count;
};

// journal/summary-compression.md and journal/short-prompt-compression.md have the measurements
// behind these values. A slice is at least as long as the halo, so short prompts need the last
// three.
constexpr std::array<StepRecipe, 7> kStepRecipes = {{
    {"retrieval-27", 27, 3.7, 64, 256, 3},
    {"retrieval-41", 41, 2.87, 64, 256, 3},
    {"retrieval-45", 45, 3.6, 64, 512, 4},
    {"retrieval-60", 60, 3.8, 128, 256, 4},
    {"retrieval-70", 70, 3.3, 64, 64, 4},
    {"rows-3", 100, 3, 0, 0, kCacheBitCount},
    {"rows-4", 100, 4, 0, 0, kCacheBitCount},
}};

// Named after the percentage of the lossless bytes. See journal/coarse-summaries.md.
constexpr std::string_view kClusterStepName = "clusters-20";
constexpr ClusterBudget kClusterBudget = {.summary_share = 0.2, .coarse_share = 0.11};

constexpr std::array<std::string_view, 3> kSevenBitBaseNames = {"retrieval-70", "rows-3",
                                                                kClusterStepName};

// Keeps the table's file short.
double RoundToFourDigits(double value) { return std::stod(fmt::format("{:.3e}", value)); }

}  // namespace

std::vector<HeadCompression> AllocateBits(const HeadRanking& ranking, int retrieval_head_count,
                                          double mean_bit_count) {
  const size_t head_count = ranking.effects.size();
  std::vector<HeadCompression> heads =
      BuildCompressionSettings(ranking.effects,
                               {.retrieval_head_share = 1.0 * retrieval_head_count / head_count,
                                .row_bit_count = kMinRowBitCount,
                                .segment_token_count = kBlockTokenCount})
          .heads;
  std::vector<double> errors(head_count, -1);  // Negative if the head cannot take another bit.
  for (size_t head = 0; head < head_count; ++head) {
    if (heads[head].row_bit_count == 0) continue;
    errors[head] = ranking.effects[head] * ranking.quantization_shares[head];
  }
  for (long spare_count = std::lround((mean_bit_count - kMinRowBitCount) * retrieval_head_count);
       spare_count > 0; --spare_count) {
    const auto largest = std::ranges::max_element(errors);
    if (*largest < 0) break;
    // A bit divides the squared quantisation error by about 4.
    const int bit_count = ++heads[largest - errors.begin()].row_bit_count;
    *largest = bit_count + 1 < kCacheBitCount ? *largest / 4 : -1;
  }
  return heads;
}

CalibrationTable BuildCompressionSteps(const ModelShape& shape, const HeadRanking& ranking) {
  CalibrationTable table{.model_hash = shape.model_hash, .head_scores = ranking.effects};
  std::ranges::transform(table.head_scores, table.head_scores.begin(), RoundToFourDigits);
  table.compression_steps.push_back(
      {std::string(kMeansOnlyName),
       BuildCompressionSettings(ranking.answer_errors, {.retrieval_head_share = 0})});
  table.compression_steps.push_back(
      {std::string(kUniformName), BuildCompressionSettings(ranking.answer_errors, {})});
  for (const StepRecipe& recipe : kStepRecipes) {
    const int head_count =
        std::lround(recipe.retrieval_head_percent * ranking.effects.size() / 100.0);
    table.compression_steps.push_back(
        {std::string(recipe.name),
         {.heads = AllocateBits(ranking, head_count, recipe.mean_bit_count),
          .prefix_token_count = recipe.prefix_token_count,
          .halo_token_count = recipe.halo_token_count,
          .window_bit_count = recipe.window_bit_count}});
  }
  table.compression_steps.push_back(
      {std::string(kClusterStepName),
       BuildClusterSettings(shape, ranking.cluster_errors, kClusterBudget)});
  for (CalibratedSettings& step : table.compression_steps) {
    step.compression = ExtendHaloToWindow(step.compression, shape);
  }
  return table;
}

void AddSevenBitSteps(const ModelShape& shape, CalibrationTable& table) {
  if (shape.hidden_size < kMinSevenBitHiddenSize) return;
  for (const std::string_view name : kSevenBitBaseNames) {
    const Result<CalibratedSettings> base = FindCompressionStep(table, std::string(name));
    if (!base) continue;
    CalibratedSettings step = BuildSevenBitStep(*base);
    if (!FindCompressionStep(table, step.name)) table.compression_steps.push_back(std::move(step));
  }
}

Result<CalibratedSettings> FindCompressionStep(const CalibrationTable& table,
                                               const std::string& name) {
  if (name == "lossless") return CalibratedSettings{.name = name};
  const auto step = std::ranges::find(table.compression_steps, name, &CalibratedSettings::name);
  if (step != table.compression_steps.end()) return *step;
  return MakeError(ErrorCode::kNotFound, "the table has no settings named {}", name);
}

bool IsBaselineStep(const CalibratedSettings& step) {
  return step.name == kMeansOnlyName || step.name == kUniformName;
}

}  // namespace seqsplit
