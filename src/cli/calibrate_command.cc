#include <memory>

#include "base/file.h"
#include "calibration/calibrator.h"
#include "calibration/ladder.h"
#include "calibration/table_report.h"
#include "cli/command.h"
#include "cli/measurement_options.h"

namespace seqsplit {
namespace {

// With fewer documents, all of them serve both the ranking and the measurements.
constexpr size_t kMinSplitDocumentCount = 6;

struct CalibrateOptions {
  MeasurementOptions measurement;
  std::string output_path;
  std::string ladder_path;
  int ranking_sample_count = 4;
  int trial_count = 0;
  CalibrationGrid grid{
      .prompt_token_counts = {1024, 4096, 12000, 16000}, .slice_counts = {3, 6}, .sample_count = 6};
};

// Every third document ranks the heads, and the others measure the plans.
std::vector<CorpusDocument> SelectDocuments(const std::vector<CorpusDocument>& documents,
                                            bool is_for_ranking) {
  if (documents.size() < kMinSplitDocumentCount) return documents;
  std::vector<CorpusDocument> selected;
  for (size_t index = 0; index < documents.size(); ++index) {
    if ((index % 3 == 0) == is_for_ranking) selected.push_back(documents[index]);
  }
  return selected;
}

Result<std::optional<CalibrationTable>> ObtainLadder(const CalibrateOptions& options,
                                                     Runtime& runtime, WorkLog& log,
                                                     std::span<const CorpusDocument> documents) {
  if (!options.ladder_path.empty()) {
    return ReadCalibrationTable(options.ladder_path, runtime.shape);
  }
  SEQSPLIT_ASSIGN_OR_RETURN(Calibrator calibrator, Calibrator::Create(runtime, log, documents));
  SEQSPLIT_ASSIGN_OR_RETURN(
      const auto ranking, calibrator.RankHeads(options.ranking_sample_count, options.trial_count));
  if (!ranking) return std::nullopt;
  return BuildLadder(runtime.shape, *ranking);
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
  SEQSPLIT_ASSIGN_OR_RETURN(const auto model, measurement.model.Load());
  Runtime runtime(*model, measurement.model.thread_count);

  SEQSPLIT_ASSIGN_OR_RETURN(std::optional<CalibrationTable> table,
                            ObtainLadder(options, runtime, log, SelectDocuments(documents, true)));
  if (table) {
    SEQSPLIT_ASSIGN_OR_RETURN(Calibrator calibrator,
                              Calibrator::Create(runtime, log, SelectDocuments(documents, false)));
    SEQSPLIT_ASSIGN_OR_RETURN(table, calibrator.MeasureLadder(*table, options.grid));
  }
  if (!table) {
    measurement.ReportMissingShards();
    return {};
  }
  fmt::print("{}", FormatCalibrationReport(runtime.shape, *table));
  SEQSPLIT_RETURN_IF_ERROR(
      WriteFileAtomically(options.output_path, FormatCalibrationTable(*table)));
  fmt::print("\nWrote {}. Pass it to every node as --calibration-file.\n", options.output_path);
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
  parser.add_option("--samples", options->grid.sample_count, "Texts for each length")
      ->check(CLI::Range(1, 10000));
  parser
      .add_option("--ranking-samples", options->ranking_sample_count, "Texts that rank the heads")
      ->check(CLI::Range(1, 10000));
  parser
      .add_option("--trials", options->trial_count,
                  "Random head sets to try on each ranking text, for a better ranking")
      ->check(CLI::Range(0, 10000));
  parser.add_option("--ladder", options->ladder_path,
                    "Measure the settings of this table instead of ranking the heads");
  return [options] { return RunCalibration(*options); };
}

const CommandRegistration kCalibrateCommand(
    {"calibrate", "Rank a model's heads and measure the accuracy of a ladder of plans",
     DefineCalibrate});

}  // namespace
}  // namespace seqsplit
