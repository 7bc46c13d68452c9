#include "cli/measurement_options.h"

#include "cli/document_directory.h"
#include "model/draft_model.h"
#include "selection/request_expander.h"

namespace seqsplit {

void MeasurementOptions::AddOptions(CLI::App& parser) {
  model.AddOptions(parser);
  parser
      .add_option("--documents", documents_directory,
                  "A directory of text, PDF and DOCX files; default: the sample contracts")
      ->check(CLI::ExistingDirectory);
  parser.add_option("--encoder", encoder_name, "The sentence encoder that selects passages");
  parser.add_option("--draft-model", draft_model_name,
                    "The model that expands requests, or none; default: the table's");
  CLI::Option* work_option =
      parser.add_option("--work-dir", work_directory,
                        "Keeps each run's result, to resume or to combine several machines' work");
  parser.add_option("--shard-count", shard_count, "Divide the runs among this many processes")
      ->check(CLI::PositiveNumber)
      ->needs(work_option);
  parser.add_option("--shard-index", shard_index, "This process's part of the runs, from 0")
      ->check(CLI::NonNegativeNumber);
}

Result<std::vector<CorpusDocument>> MeasurementOptions::ReadDocuments() const {
  if (documents_directory.empty()) return ListBuiltInDocuments();
  return ReadDocumentDirectory(documents_directory);
}

Result<WorkLog> MeasurementOptions::OpenWorkLog() const {
  if (shard_index >= shard_count) {
    return MakeError(ErrorCode::kInvalidArgument, "--shard-index {} is not below --shard-count {}",
                     shard_index, shard_count);
  }
  return WorkLog::Open(work_directory, {shard_index, shard_count});
}

Result<std::shared_ptr<Selector>> MeasurementOptions::LoadSelector(
    const CalibrationTable& table, bool selects_for_every_request) const {
  const std::string default_name(model.name.starts_with("random:") ? kRandomEncoderName
                                                                   : kDefaultEncoderName);
  SEQSPLIT_ASSIGN_OR_RETURN(
      auto selector,
      Selector::Load({.encoder_name = encoder_name.empty() ? default_name : encoder_name,
                      .load = model.GetLoadOptions(),
                      .selects_for_every_request = selects_for_every_request}));
  const std::string name = SelectDraftModelName(draft_model_name, table.draft_model_name);
  if (!name.empty()) {
    SEQSPLIT_ASSIGN_OR_RETURN(auto expander, RequestExpander::Load(name, model.GetLoadOptions()));
    selector->SetExpander(std::move(expander));
  }
  return selector;
}

void MeasurementOptions::ReportMissingShards() const {
  fmt::print(stderr,
             "Shard {} of {} has finished this stage. Copy the other shards' files into {} and run "
             "the command again.\n",
             shard_index, shard_count, work_directory);
}

void AddCalibrationFileOption(CLI::App& parser, std::string& path) {
  parser.add_option("--calibration-file", path,
                    "A table from `seqsplit calibrate`; default: the built-in one");
}

Result<CalibrationTable> ObtainCalibrationTable(const std::string& path, const ModelShape& shape) {
  if (!path.empty()) return ReadCalibrationTable(path, shape);
  if (auto table = FindBuiltInCalibrationTable(shape.model_hash)) return *std::move(table);
  return MakeError(ErrorCode::kNotFound,
                   "this model has no built-in table; pass the output of `seqsplit calibrate` as "
                   "--calibration-file");
}

}  // namespace seqsplit
