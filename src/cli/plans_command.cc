#include <memory>

#include "calibration/table_report.h"
#include "cli/command.h"
#include "cli/measurement_options.h"

namespace seqsplit {
namespace {

struct PlansOptions {
  ModelOptions model;
  std::string calibration_path;
  bool prints_json = false;
};

Status PrintPlans(const PlansOptions& options) {
  SEQSPLIT_ASSIGN_OR_RETURN(const ModelShape shape,
                            ReadModelShape(options.model.name, options.model.GetLoadOptions()));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table,
                            ObtainCalibrationTable(options.calibration_path, shape));
  fmt::print("{}", options.prints_json ? DescribeCalibrationTable(shape, table).dump() + "\n"
                                       : FormatCalibrationReport(shape, table));
  return {};
}

CommandAction DefinePlans(CLI::App& parser) {
  auto options = std::make_shared<PlansOptions>();
  options->model.AddOptions(parser);
  AddCalibrationFileOption(parser, options->calibration_path);
  parser.add_flag("--json", options->prints_json, "Print JSON");
  return [options] { return PrintPlans(*options); };
}

const CommandRegistration kPlansCommand(
    {"plans", "Print the token agreement, bytes and scores of a model's calibrated plans",
     DefinePlans});

}  // namespace
}  // namespace seqsplit
