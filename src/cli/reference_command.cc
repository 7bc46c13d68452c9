// `seqsplit reference` and `seqsplit verify`.

#include <cstdio>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/file.h"
#include "cli/command.h"
#include "cli/model_options.h"
#include "engine/reference.h"

namespace seqsplit {
namespace {

struct RecordOptions {
  ModelOptions model;
  std::vector<std::string> record_paths;
};

Result<Record> ReadRecord(const std::string& path) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  const auto json = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (json.is_discarded()) return MakeError(ErrorCode::kInvalidArgument, "{} is not JSON", path);
  return ParseRecordJson(json);
}

Status PrintReference(const RecordOptions& options) {
  SEQSPLIT_ASSIGN_OR_RETURN(const Record record, ReadRecord(options.record_paths.front()));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto model, options.model.Load());
  Runtime runtime(*model, options.model.thread_count);
  const std::string plan_id = ComputePlanId(DecodePlan(record.header.plan()));
  return RunReference(runtime, record.header, [&](const wire::Token& token) {
    fmt::print("{}\n", FormatTokenJson(plan_id, token).dump());
    return std::fflush(stdout) == 0;
  });
}

Status VerifyRecords(const RecordOptions& options) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto model, options.model.Load());
  Runtime runtime(*model, options.model.thread_count);
  PlanRunner runner(runtime);
  int failure_count = 0;
  for (const std::string& path : options.record_paths) {
    const Result<Record> record = ReadRecord(path);
    const Status status =
        record ? VerifyRecord(*model, runner, *record) : std::unexpected(record.error());
    if (status) {
      fmt::print("OK {}: {} tokens equal the reference\n", path, record->tokens.size());
    } else {
      fmt::print("FAILED {}: {}\n", path, status.error().message);
      ++failure_count;
    }
    std::fflush(stdout);
  }
  if (failure_count == 0) return {};
  return MakeError(ErrorCode::kDataCorrupt, "{} of {} records failed verification", failure_count,
                   options.record_paths.size());
}

CommandAction DefineReference(CLI::App& parser) {
  auto options = std::make_shared<RecordOptions>();
  options->model.AddOptions(parser);
  parser.add_option("record", options->record_paths, "JSON from GET /v1/records/ID")
      ->required()
      ->expected(1);
  return [options] { return PrintReference(*options); };
}

CommandAction DefineVerify(CLI::App& parser) {
  auto options = std::make_shared<RecordOptions>();
  options->model.AddOptions(parser);
  parser.add_option("records", options->record_paths, "JSON from GET /v1/records/ID")->required();
  return [options] { return VerifyRecords(*options); };
}

const CommandRegistration kReferenceCommand(
    {"reference", "Generate a record's response in one process, one JSON line a token",
     DefineReference});
const CommandRegistration kVerifyCommand({"verify",
                                          "Compare records with the single-process reference run",
                                          DefineVerify});

}  // namespace
}  // namespace seqsplit
