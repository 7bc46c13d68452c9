#include <memory>

#include "base/file.h"
#include "calibration/calibrator.h"
#include "calibration/compression_steps.h"
#include "calibration/routing/probe_fitting.h"
#include "calibration/selection_steps.h"
#include "calibration/table_report.h"
#include "cli/command.h"
#include "cli/measurement_options.h"
#include "model/draft_model.h"

namespace seqsplit {
namespace {

struct CalibrateOptions {
  MeasurementOptions measurement;
  std::string output_path;
  std::string source_table_path;
  int ranking_sample_count = 6;
  int trial_count = 0;
  std::vector<double> selection_shares{kDefaultSelectionShares.begin(),
                                       kDefaultSelectionShares.end()};
  bool scores_answers = true;
  bool fits_routing_probe = true;
  CalibrationGrid grid{
      .prompt_token_counts = {1024, 4096, 12000, 16000}, .slice_counts = {3, 6}, .sample_count = 6};
};

// Of a table for another numerics version, returns only the head scores and the settings.
Result<CalibrationTable> ReadSourceTable(const std::string& path, const ModelShape& shape) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  SEQSPLIT_ASSIGN_OR_RETURN(CalibrationTable source, ParseCalibrationTable(text));
  if (source.model_hash != shape.model_hash || source.numerics_version == kNumericsVersion) {
    return ReadCalibrationTable(path, shape);
  }
  for (CalibratedSettings& step : source.compression_steps) step.measurements.clear();
  return CalibrationTable{.model_hash = shape.model_hash,
                          .head_scores = std::move(source.head_scores),
                          .compression_steps = std::move(source.compression_steps)};
}

Result<std::optional<CalibrationTable>> ObtainSteps(const CalibrateOptions& options,
                                                    Runtime& runtime, WorkLog& log,
                                                    std::span<const CorpusDocument> documents) {
  if (!options.source_table_path.empty()) {
    return ReadSourceTable(options.source_table_path, runtime.shape);
  }
  SEQSPLIT_ASSIGN_OR_RETURN(Calibrator calibrator, Calibrator::Create(runtime, log, documents));
  SEQSPLIT_ASSIGN_OR_RETURN(
      const auto ranking, calibrator.RankHeads(options.ranking_sample_count, options.trial_count));
  if (!ranking) return std::nullopt;
  return BuildCompressionSteps(runtime.shape, *ranking);
}

Result<std::optional<CalibrationTable>> ScoreQuestions(const CalibrateOptions& options,
                                                       const Model& model, QuestionScorer& scorer,
                                                       const CalibrationTable& table) {
  if (scorer.GetDocumentCount() < kMinSampleCount) {
    fmt::print(stderr,
               "Selection steps need {} documents that have labelled questions and fit the "
               "context, but there are {}.\n",
               kMinSampleCount, scorer.GetDocumentCount());
    return table;
  }
  return AddAnswerScores(
      model, scorer, options.selection_shares,
      [&] { return options.measurement.LoadSelector(table, /*selects_for_every_request=*/true); },
      table);
}

Status RunCalibration(const CalibrateOptions& options) {
  const MeasurementOptions& measurement = options.measurement;
  if (!std::filesystem::is_directory(
          std::filesystem::absolute(options.output_path).parent_path())) {
    return MakeError(ErrorCode::kNotFound, "the directory of {} does not exist",
                     options.output_path);
  }
  SEQSPLIT_ASSIGN_OR_RETURN(WorkLog log, measurement.OpenWorkLog());
  SEQSPLIT_ASSIGN_OR_RETURN(const auto documents, measurement.ReadDocuments());
  SEQSPLIT_ASSIGN_OR_RETURN(const auto questions,
                            ReadLabelledQuestions(measurement.documents_directory));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto model, measurement.model.Load());
  Runtime runtime(*model, measurement.model.thread_count);

  SEQSPLIT_ASSIGN_OR_RETURN(std::optional<CalibrationTable> table,
                            ObtainSteps(options, runtime, log, SelectDocuments(documents, true)));
  if (table) {
    table->model_name = measurement.model.name;
    table->draft_model_name =
        SelectDraftModelName(measurement.draft_model_name, table->draft_model_name);
    table->hidden_size = runtime.shape.hidden_size;
    AddSevenBitSteps(runtime.shape, *table);
    for (const std::string& name : options.grid.step_names) {
      SEQSPLIT_RETURN_IF_ERROR(FindCompressionStep(*table, name));
    }
  }
  if (table && options.grid.sample_count > 0) {
    const auto measured_documents =
        options.source_table_path.empty() ? SelectDocuments(documents, false) : documents;
    SEQSPLIT_ASSIGN_OR_RETURN(Calibrator calibrator,
                              Calibrator::Create(runtime, log, measured_documents));
    SEQSPLIT_ASSIGN_OR_RETURN(table, calibrator.MeasureSteps(*table, options.grid));
  }
  if (table && options.scores_answers) {
    SEQSPLIT_ASSIGN_OR_RETURN(auto scorer,
                              QuestionScorer::Create(runtime, log, documents, questions));
    SEQSPLIT_ASSIGN_OR_RETURN(table, ScoreQuestions(options, *model, scorer, *table));
  }
  if (!table) {
    measurement.ReportMissingShards();
    return {};
  }
  // Random weights have no state that tells requests apart.
  if (options.fits_routing_probe && !table->routing_probe && !model->files.empty()) {
    fmt::print(stderr, "Fitting the routing probe\n");
    SEQSPLIT_ASSIGN_OR_RETURN(RoutingProbe probe, FitRoutingProbe(runtime));
    table->routing_probe = std::make_shared<const RoutingProbe>(std::move(probe));
  }
  fmt::print("{}", FormatCalibrationReport(runtime.shape, *table));
  if (table->routing_probe)
    fmt::print("\n{}\n", DescribeRoutingProbe(*table->routing_probe, runtime.shape));
  SEQSPLIT_RETURN_IF_ERROR(
      WriteFileAtomically(options.output_path, FormatCalibrationTable(*table)));
  fmt::print("\nWrote {0}. Apply it with `seqsplit settings calibration={0}`.\n",
             options.output_path);
  return {};
}

CommandAction DefineCalibrate(CLI::App& parser) {
  auto options = std::make_shared<CalibrateOptions>();
  options->measurement.AddOptions(parser);
  parser.option_defaults()->always_capture_default();
  parser.add_option("--output", options->output_path, "The table, for --calibration-file")
      ->required();
  parser.add_option("--lengths", options->grid.prompt_token_counts, "Prompt lengths in tokens")
      ->delimiter(',')
      ->check(CLI::Range(512, 1 << 24));
  parser.add_option("--slice-counts", options->grid.slice_counts, "Slice counts")
      ->delimiter(',')
      ->check(CLI::Range(2, 1024));
  parser
      .add_option("--samples", options->grid.sample_count,
                  "Texts for each length; 0 measures no compression")
      ->check(CLI::Range(0, 10000));
  parser
      .add_option("--ranking-samples", options->ranking_sample_count, "Texts that rank the heads")
      ->check(CLI::Range(1, 10000));
  parser
      .add_option("--trials", options->trial_count,
                  "Random head sets to try on each ranking text, for a better ranking")
      ->check(CLI::Range(0, 10000));
  parser.add_option("--steps-from,--ladder", options->source_table_path,
                    "Add measurements to this table's settings instead of ranking the heads");
  parser
      .add_option("--settings", options->grid.step_names,
                  "Names of the settings to measure; default: all")
      ->delimiter(',');
  parser
      .add_option("--selection-shares", options->selection_shares,
                  "Shares of a document to score answers from; 1 scores only whole documents")
      ->delimiter(',')
      ->check(CLI::Range(0.01, 1.0));
  parser.add_flag("!--no-questions", options->scores_answers,
                  "Score no labelled questions, and so no selection steps");
  parser.add_flag("!--no-routing-probe", options->fits_routing_probe,
                  "Leave the routing probe to the cluster, which fits it in idle time");
  return [options] { return RunCalibration(*options); };
}

const CommandRegistration kCalibrateCommand(
    {"calibrate", "Rank a model's heads and measure what compression and selection lose",
     DefineCalibrate});

}  // namespace
}  // namespace seqsplit
