#pragma once

#include <CLI/App.hpp>
#include <string>
#include <utility>
#include <vector>

#include "calibration/corpus.h"
#include "calibration/work_log.h"
#include "cli/model_options.h"
#include "plan/calibration.h"
#include "selection/selector.h"

namespace seqsplit {

// The options that `seqsplit calibrate` and `seqsplit evaluate` share.
struct MeasurementOptions {
  ModelOptions model;
  std::string encoder_name;
  std::string draft_model_name;
  std::string documents_directory;
  std::string work_directory;
  int shard_index = 0;
  int shard_count = 1;

  // This object must outlive the parsing.
  void AddOptions(CLI::App& parser);

  // Returns the documents of `documents_directory`, or the built-in ones.
  Result<std::vector<CorpusDocument>> ReadDocuments() const;

  Result<WorkLog> OpenWorkLog() const;

  // Selection steps are scored with `selects_for_every_request`, so that their scores also hold for
  // a list or a summary that is mistaken for a question about a clause.
  Result<std::shared_ptr<Selector>> LoadSelector(const CalibrationTable& table,
                                                 bool selects_for_every_request) const;

  // Tells the user how to continue when the results of other shards are missing.
  void ReportMissingShards() const;
};

// Adds --calibration-file. `path` must outlive the parsing.
void AddCalibrationFileOption(CLI::App& parser, std::string& path);

// Reads the table at `path` or, if that is empty, returns the model's built-in table.
Result<CalibrationTable> ObtainCalibrationTable(const std::string& path, const ModelShape& shape);

}  // namespace seqsplit
