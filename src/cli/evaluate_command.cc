#include <algorithm>
#include <memory>

#include "base/bytes.h"
#include "base/crypto.h"
#include "base/file.h"
#include "calibration/evaluation_report.h"
#include "calibration/generation.h"
#include "cli/command.h"
#include "cli/measurement_options.h"
#include "plan/calibration.h"

namespace seqsplit {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ScoredAnswer, task, evidence_position, is_correct)

namespace {

using nlohmann::json;

// Raise it with any change to the tasks or their scoring.
constexpr int kProcedureVersion = 1;

struct EvaluateOptions {
  MeasurementOptions measurement;
  std::string calibration_path;
  std::vector<std::string> step_names;
  int slice_count = 6;
};

// Returns exact attention, then the requested steps.
Result<std::vector<CalibratedSettings>> SelectSteps(const EvaluateOptions& options,
                                                    const ModelShape& shape) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table,
                            ObtainCalibrationTable(options.calibration_path, shape));
  std::vector<CalibratedSettings> steps = {{.name = "exact"}};
  if (options.step_names.empty())
    steps.insert(steps.end(), table.compression_steps.begin(), table.compression_steps.end());
  for (const std::string& name : options.step_names) {
    const auto step = std::ranges::find(table.compression_steps, name, &CalibratedSettings::name);
    if (step == table.compression_steps.end()) {
      return MakeError(ErrorCode::kNotFound, "the table has no settings named {}", name);
    }
    steps.push_back(*step);
  }
  return steps;
}

Result<std::string> ReadQuestionsText(const std::filesystem::path& documents_directory) {
  if (documents_directory.empty()) return std::string(GetSampleQuestionsText());
  Result<std::string> text = ReadFile(documents_directory / "questions.jsonl");
  if (text || text.error().code != ErrorCode::kNotFound) return text;
  fmt::print(stderr, "{} has no questions.jsonl, so only quotations are evaluated\n",
             documents_directory.string());
  return "";
}

void PrintRows(const std::string& step_name, std::span<const EvaluationRow> rows) {
  fmt::print("\n{:<24} {:>7} {:>6} {:>6}  difference in points (95% interval)\n", step_name,
             "answers", "exact", "plan");
  for (const EvaluationRow& row : rows) {
    fmt::print("{:<24} {:>7} {:>6} {:>6}  {:+5.1f} +- {:.1f}\n", row.group, row.answer_count,
               row.exact_correct_count, row.correct_count, 100 * row.difference.mean,
               100 * row.difference.margin);
  }
}

Status RunEvaluation(const EvaluateOptions& options) {
  const MeasurementOptions& measurement = options.measurement;
  SEQSPLIT_ASSIGN_OR_RETURN(WorkLog log, measurement.OpenWorkLog());
  SEQSPLIT_ASSIGN_OR_RETURN(const auto documents, measurement.ReadDocuments());
  SEQSPLIT_ASSIGN_OR_RETURN(const auto questions_text,
                            ReadQuestionsText(measurement.documents_directory));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto questions, ParseLabelledQuestions(questions_text));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto model, measurement.model.Load());
  Runtime runtime(*model, measurement.model.thread_count);
  SEQSPLIT_ASSIGN_OR_RETURN(const auto steps, SelectSteps(options, runtime.shape));

  const std::string questions_hash = EncodeHex(ComputeSha256(questions_text));
  std::vector<WorkUnit> units;
  for (const CalibratedSettings& step : steps) {
    const int slice_count = IsLossless(step.compression) ? 1 : options.slice_count;
    const std::string settings_id =
        ComputePlanId(BuildPlan(runtime.shape, {{}}, 1, step.compression));
    for (const CorpusDocument& document : documents) {
      std::vector<LabelledQuestion> asked;
      std::ranges::copy_if(questions, std::back_inserter(asked), [&](const auto& question) {
        return question.document_name == document.name;
      });
      const auto compute = [&, asked, slice_count]() -> Result<json> {
        return EvaluateDocument(runtime, document, asked, step.compression, slice_count);
      };
      units.push_back(
          {fmt::format("evaluate {} {} {} {} {} {}", kProcedureVersion, settings_id, slice_count,
                       questions_hash, document.name, EncodeHex(ComputeSha256(document.text))),
           compute, (asked.size() + 2.0) * document.text.size()});
    }
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const auto results, log.RunStage("Evaluating", units));
  if (!results) {
    measurement.ReportMissingShards();
    return {};
  }
  const auto scores = json(*results).get<std::vector<DocumentScores>>();
  for (size_t step = 1; step < steps.size(); ++step) {
    PrintRows(steps[step].name,
              CompareScores(std::span(scores).first(documents.size()),
                            std::span(scores).subspan(step * documents.size(), documents.size())));
  }
  return {};
}

CommandAction DefineEvaluate(CLI::App& parser) {
  auto options = std::make_shared<EvaluateOptions>();
  options->measurement.AddOptions(parser);
  AddCalibrationFileOption(parser, options->calibration_path);
  parser
      .add_option("--settings", options->step_names, "Names of the table's settings; default: all")
      ->delimiter(',');
  parser.add_option("--slice-count", options->slice_count, "Slices of each plan")
      ->check(CLI::Range(2, 1024))
      ->capture_default_str();
  return [options] { return RunEvaluation(*options); };
}

const CommandRegistration kEvaluateCommand(
    {"evaluate", "Compare the correct answers of calibrated plans with those of exact attention",
     DefineEvaluate});

}  // namespace
}  // namespace seqsplit
