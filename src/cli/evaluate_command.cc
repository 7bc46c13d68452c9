#include <fmt/ranges.h>

#include <algorithm>
#include <memory>

#include "base/bytes.h"
#include "base/crypto.h"
#include "calibration/compression_steps.h"
#include "calibration/evaluation_report.h"
#include "calibration/generation.h"
#include "calibration/selection_steps.h"
#include "cli/command.h"
#include "cli/measurement_options.h"
#include "plan/calibration.h"

namespace seqsplit {

namespace {

using nlohmann::json;

// Raise it with any change to the tasks or their scoring.
constexpr int kProcedureVersion = 2;
constexpr const char* kRepetitionName = "repeated-passages";

// Empty while results of other shards are missing.
using CorpusScores = std::optional<std::vector<DocumentScores>>;

struct EvaluateOptions {
  MeasurementOptions measurement;
  std::string calibration_path;
  std::vector<std::string> step_names;
  int slice_count = 6;
  bool asks_only_labelled_questions = false;
};

struct EvaluationInputs {
  const EvaluateOptions& options;
  Runtime& runtime;
  WorkLog& log;
  const CalibrationTable& table;
  std::span<const CorpusDocument> documents;
  std::span<const LabelledQuestion> questions;
};

struct ComparedScores {
  CorpusScores exact;
  CorpusScores step;
};

void PrintRows(const std::string& step_name, std::span<const EvaluationRow> rows) {
  fmt::print("\n{:<24} {:>7} {:>6} {:>6}  difference in points (95% interval)\n", step_name,
             "answers", "exact", "plan");
  for (const EvaluationRow& row : rows) {
    fmt::print("{:<24} {:>7} {:>6.4g} {:>6.4g}  {:+5.1f} +- {:.1f}\n", row.group, row.answer_count,
               row.exact_score_sum, row.score_sum, 100 * row.difference.mean,
               100 * row.difference.margin);
  }
}

Result<CorpusScores> ScoreCompression(const EvaluationInputs& inputs,
                                      const CompressionSettings& compression) {
  const int slice_count = IsLossless(compression) ? 1 : inputs.options.slice_count;
  const std::string settings_id =
      ComputePlanId(BuildPlan(inputs.runtime.shape, {{}}, 1, compression));
  std::vector<WorkUnit> units;
  for (const CorpusDocument& document : inputs.documents) {
    const std::vector<LabelledQuestion> asked = ListQuestionsAbout(inputs.questions, document.name);
    json description = {"evaluate", kProcedureVersion, settings_id, slice_count,
                        EncodeHex(ComputeSha256(document.text))};
    for (const LabelledQuestion& question : asked) {
      description.push_back({question.kind, question.text, question.answer_groups,
                             question.evidence_offset.value_or(-1)});
    }
    const auto compute = [&, asked]() -> Result<json> {
      SEQSPLIT_ASSIGN_OR_RETURN(
          const DocumentScores scores,
          EvaluateDocument(inputs.runtime, document, asked, compression, slice_count));
      json result = json::array();
      for (const ScoredAnswer& answer : scores) {
        result.push_back({{"task", answer.task}, {"score", answer.score}});
        if (answer.evidence_position) result.back()["position"] = *answer.evidence_position;
      }
      return result;
    };
    units.push_back({description.dump(), compute, (asked.size() + 2.0) * document.text.size()});
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const auto results, inputs.log.RunStage("Evaluating", units));
  if (!results) return std::nullopt;
  std::vector<DocumentScores> scores;
  for (const json& result : *results) {
    DocumentScores& answers = scores.emplace_back();
    for (const json& answer : result) {
      answers.push_back({.task = answer["task"], .score = answer["score"]});
      if (answer.contains("position"))
        answers.back().evidence_position = answer["position"].get<double>();
    }
  }
  return scores;
}

Result<ComparedScores> CompareOnQuestions(const EvaluationInputs& inputs,
                                          const ReadingMethod& method) {
  SEQSPLIT_ASSIGN_OR_RETURN(
      auto scorer,
      QuestionScorer::Create(inputs.runtime, inputs.log, inputs.documents, inputs.questions));
  ComparedScores scores;
  SEQSPLIT_ASSIGN_OR_RETURN(scores.exact, scorer.ScoreAnswers({}));
  SEQSPLIT_ASSIGN_OR_RETURN(scores.step, scorer.ScoreAnswers(method));
  return scores;
}

Result<ComparedScores> CompareCompression(const EvaluationInputs& inputs,
                                          const CalibratedSettings& step) {
  if (inputs.options.asks_only_labelled_questions) {
    return CompareOnQuestions(
        inputs, {.compression = step.compression, .max_slice_count = inputs.options.slice_count});
  }
  ComparedScores scores;
  SEQSPLIT_ASSIGN_OR_RETURN(scores.exact, ScoreCompression(inputs, {}));
  SEQSPLIT_ASSIGN_OR_RETURN(scores.step, ScoreCompression(inputs, step.compression));
  return scores;
}

// `name` is that of a selection step, or kRepetitionName.
Result<ComparedScores> ComparePassages(const EvaluationInputs& inputs, const std::string& name) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto selector, inputs.options.measurement.LoadSelector(
                                                     inputs.table, name != kRepetitionName));
  const Tokenizer& tokenizer = inputs.runtime.model.tokenizer;
  ReadingMethod method = BuildRepetitionMethod(*selector, tokenizer);
  if (name != kRepetitionName) {
    const SelectionStep& step =
        *std::ranges::find(inputs.table.selection_steps, name, &SelectionStep::name);
    SEQSPLIT_ASSIGN_OR_RETURN(const auto settings,
                              FindCompressionStep(inputs.table, step.compression_name));
    method = BuildSelectionMethod(*selector, tokenizer, step, settings.compression,
                                  inputs.options.slice_count);
  }
  return CompareOnQuestions(inputs, method);
}

// Fails if --settings has a name that the table lacks, or one that needs missing questions.
Result<std::vector<std::string>> ListStepNames(const EvaluationInputs& inputs) {
  std::vector<std::string> names;
  names.reserve(inputs.table.compression_steps.size());
  for (const CalibratedSettings& step : inputs.table.compression_steps) names.push_back(step.name);
  if (inputs.questions.empty()) {
    fmt::print(stderr, "{} has no questions.jsonl, so only quotations are evaluated\n",
               inputs.options.measurement.documents_directory);
  } else {
    for (const SelectionStep& step : inputs.table.selection_steps) {
      if (!step.is_digest) names.push_back(step.name);
    }
    names.emplace_back(kRepetitionName);
  }
  for (const std::string& name : inputs.options.step_names) {
    if (std::ranges::count(names, name) == 0) {
      return MakeError(ErrorCode::kNotFound, "there are no settings named {}; expected one of {}",
                       name, fmt::join(names, ", "));
    }
  }
  return inputs.options.step_names.empty() ? names : inputs.options.step_names;
}

Status RunEvaluation(const EvaluateOptions& options) {
  const MeasurementOptions& measurement = options.measurement;
  SEQSPLIT_ASSIGN_OR_RETURN(WorkLog log, measurement.OpenWorkLog());
  SEQSPLIT_ASSIGN_OR_RETURN(const auto documents, measurement.ReadDocuments());
  SEQSPLIT_ASSIGN_OR_RETURN(const auto questions,
                            ReadLabelledQuestions(measurement.documents_directory));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto model, measurement.model.Load());
  Runtime runtime(*model, measurement.model.thread_count);
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table,
                            ObtainCalibrationTable(options.calibration_path, runtime.shape));
  const EvaluationInputs inputs{options, runtime, log, table, documents, questions};
  SEQSPLIT_ASSIGN_OR_RETURN(const auto names, ListStepNames(inputs));
  bool is_complete = true;
  for (const std::string& name : names) {
    const Result<CalibratedSettings> step = FindCompressionStep(table, name);
    SEQSPLIT_ASSIGN_OR_RETURN(const ComparedScores scores, step ? CompareCompression(inputs, *step)
                                                                : ComparePassages(inputs, name));
    if (scores.exact && scores.step) {
      PrintRows(name, CompareScores(*scores.exact, *scores.step));
    } else {
      is_complete = false;
    }
  }
  if (!is_complete) measurement.ReportMissingShards();
  return {};
}

CommandAction DefineEvaluate(CLI::App& parser) {
  auto options = std::make_shared<EvaluateOptions>();
  options->measurement.AddOptions(parser);
  AddCalibrationFileOption(parser, options->calibration_path);
  parser
      .add_option("--settings", options->step_names,
                  "Names of the table's compression and selection steps, or repeated-passages; "
                  "default: all")
      ->delimiter(',');
  parser.add_option("--slice-count", options->slice_count, "Slices of each plan")
      ->check(CLI::Range(2, 1024))
      ->capture_default_str();
  parser.add_flag(
      "--questions-only", options->asks_only_labelled_questions,
      "Score compression on the labelled questions, as selection is: one prefill a document");
  return [options] { return RunEvaluation(*options); };
}

const CommandRegistration kEvaluateCommand(
    {"evaluate",
     "Compare the correct answers under compression or selection with those from whole documents",
     DefineEvaluate});

}  // namespace
}  // namespace seqsplit
