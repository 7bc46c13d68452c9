#include "calibration/progressive_calibration.h"

#include <algorithm>
#include <set>

#include "calibration/calibrator.h"
#include "calibration/cluster_steps.h"
#include "calibration/generation.h"
#include "plan/chunk_layout.h"

namespace seqsplit {
namespace {

constexpr int kRankingSampleCount = 6;

struct Round {
  std::vector<int> prompt_token_counts;
  size_t max_step_count;  // The steps with the most bytes, which are likeliest to reach the floor.
  int sample_count;
};

// Each round includes the runs of the one before, and so reuses their results.
const std::array<Round, kCalibrationRoundCount> kRounds = {{
    {{kShortestCalibratedLength, kLongestCalibratedLength}, 2, 6},
    {{kShortestCalibratedLength, 4096, kLongestCalibratedLength}, SIZE_MAX, 6},
    {{kShortestCalibratedLength, 4096, kLongestCalibratedLength}, SIZE_MAX, 18},
}};

// Sums the costs of distinct units, and runs none.
class CostCounter final : public StageRunner {
 public:
  Result<std::optional<std::vector<nlohmann::json>>> RunStage(
      const std::string& /*label*/, std::span<const WorkUnit> units) override {
    for (const WorkUnit& unit : units) {
      if (descriptions_.insert(unit.description).second) total_cost_ += unit.cost;
    }
    return std::nullopt;
  }

  double GetTotalCost() const { return total_cost_; }

 private:
  std::set<std::string> descriptions_;
  double total_cost_ = 0;
};

CalibrationGrid BuildGrid(const ModelShape& shape, const CalibrationScope& scope,
                          const Round& round, std::vector<CalibratedSettings> steps) {
  std::erase_if(steps, IsBaselineStep);
  std::ranges::stable_sort(steps, std::greater(), [&](const CalibratedSettings& step) {
    return ComputeSpanSize({shape, step.compression},
                           {ContextKind::kSummary, {0, kLongestCalibratedLength}})
        .GetTotalBytes();
  });
  steps.resize(std::min(steps.size(), round.max_step_count));
  CalibrationGrid grid{.prompt_token_counts = round.prompt_token_counts,
                       .slice_counts = {kSelectionSliceCount, scope.max_slice_count},
                       .sample_count = round.sample_count};
  for (const CalibratedSettings& step : steps) grid.step_names.push_back(step.name);
  // A slice holds at least a halo, and so a model's attention window. Without a measurement at a
  // shorter length, the longest would cover no prompt.
  const auto can_split = [&](int token_count) {
    return std::ranges::any_of(steps, [&](const CalibratedSettings& step) {
      return CanSplit(shape, step.compression, token_count, kSelectionSliceCount);
    });
  };
  for (int& count : grid.prompt_token_counts) {
    while (count < kLongestCalibratedLength && !can_split(count)) count += kBlockTokenCount;
  }
  return grid;
}

Result<Calibrator> CreateCalibrator(Runtime& runtime, StageRunner& runner,
                                    const CalibrationScope& scope, bool is_for_ranking) {
  return Calibrator::Create(runtime, runner, SelectDocuments(scope.documents, is_for_ranking),
                            scope.max_prompt_token_count);
}

HeadRanking BuildEqualRanking(const ModelShape& shape) {
  const std::vector<double> ones(shape.GetTotalKvHeadCount(), 1);
  return {ones, ones, ones, std::vector<HeadErrors>(ListClusterProbes(shape).size(), {ones, ones})};
}

// If `runner` returns no results, the steps are those of equally ranked heads.
Result<CalibrationTable> ObtainBaseSteps(Runtime& runtime, StageRunner& runner,
                                         const CalibrationScope& scope) {
  const ModelShape& shape = runtime.shape;
  if (auto table = FindBuiltInCalibrationTable(shape.model_hash)) return *std::move(table);
  SEQSPLIT_ASSIGN_OR_RETURN(Calibrator calibrator,
                            CreateCalibrator(runtime, runner, scope, /*is_for_ranking=*/true));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto ranking,
                            calibrator.RankHeads(kRankingSampleCount, /*trial_count=*/0));
  CalibrationTable table = BuildCompressionSteps(shape, ranking.value_or(BuildEqualRanking(shape)));
  table.hidden_size = shape.hidden_size;
  return table;
}

Result<CalibrationTable> ObtainSteps(Runtime& runtime, StageRunner& runner,
                                     const CalibrationScope& scope) {
  SEQSPLIT_ASSIGN_OR_RETURN(CalibrationTable table, ObtainBaseSteps(runtime, runner, scope));
  AddSevenBitSteps(runtime.shape, table);
  return table;
}

Result<std::optional<CalibrationTable>> MeasureRound(Runtime& runtime, StageRunner& runner,
                                                     const CalibrationScope& scope,
                                                     const Round& round,
                                                     const CalibrationTable& table) {
  SEQSPLIT_ASSIGN_OR_RETURN(Calibrator calibrator,
                            CreateCalibrator(runtime, runner, scope, /*is_for_ranking=*/false));
  return calibrator.MeasureSteps(table,
                                 BuildGrid(runtime.shape, scope, round, table.compression_steps));
}

// Only the sample contracts have labelled questions, whatever the scope's documents are.
Result<CalibrationTable> AddSelectionSteps(Runtime& runtime, StageRunner& runner,
                                           const CalibrationScope& scope,
                                           const SelectorLoader& load_selector,
                                           CalibrationTable table) {
  if (!table.selection_steps.empty() || scope.max_prompt_token_count < kLongestCalibratedLength) {
    return table;
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const auto questions, ReadLabelledQuestions({}));
  SEQSPLIT_ASSIGN_OR_RETURN(
      QuestionScorer scorer,
      QuestionScorer::Create(runtime, runner, ListBuiltInDocuments(), questions));
  if (scorer.GetDocumentCount() < kMinSampleCount) return table;
  const Result<std::shared_ptr<Selector>> selector = load_selector();
  if (!selector) {
    const ErrorCode code = selector.error().code;
    if (code == ErrorCode::kBusy || code == ErrorCode::kCancelled)
      return std::unexpected(selector.error());
    return table;
  }
  const SelectorLoader get_selector = [&] { return *selector; };
  SEQSPLIT_ASSIGN_OR_RETURN(
      const auto scored_table,
      AddAnswerScores(runtime.model, scorer, kDefaultSelectionShares, get_selector, table));
  return scored_table.value();
}

}  // namespace

Result<RoundCosts> EstimateRoundCosts(Runtime& runtime, const CalibrationScope& scope) {
  CostCounter counter;
  SEQSPLIT_ASSIGN_OR_RETURN(const CalibrationTable steps, ObtainSteps(runtime, counter, scope));
  RoundCosts costs{};
  for (int index = 0; index < kCalibrationRoundCount; ++index) {
    SEQSPLIT_RETURN_IF_ERROR(MeasureRound(runtime, counter, scope, kRounds[index], steps));
    costs[index] = counter.GetTotalCost();
  }
  return costs;
}

Status RunCalibrationRounds(Runtime& runtime, StageRunner& runner, const CalibrationScope& scope,
                            const SelectorLoader& load_selector, const TableCallback& on_table) {
  SEQSPLIT_ASSIGN_OR_RETURN(const CalibrationTable steps, ObtainSteps(runtime, runner, scope));
  for (int index = 0; index < kCalibrationRoundCount; ++index) {
    SEQSPLIT_ASSIGN_OR_RETURN(auto table,
                              MeasureRound(runtime, runner, scope, kRounds[index], steps));
    // Each table is scored with its own compression. The first one does not wait for that.
    if (index > 0) {
      SEQSPLIT_ASSIGN_OR_RETURN(
          table, AddSelectionSteps(runtime, runner, scope, load_selector, table.value()));
    }
    on_table(index + 1, table.value());
  }
  return {};
}

}  // namespace seqsplit
