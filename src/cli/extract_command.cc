#include <algorithm>
#include <cstdio>
#include <optional>

#include "base/file.h"
#include "cli/cluster_client.h"
#include "cli/failover_client.h"
#include "extraction/directory_extraction.h"

namespace seqsplit {
namespace {

using nlohmann::json;

// Two documents are in prefill while the answers to the others are decoded.
constexpr int kJobCountPerNode = 4;
constexpr int kMaxJobCount = 64;
constexpr int kMaxOpenRequestCount = 64;  // A node refuses further flex requests of one person.

struct ExtractOptions {
  DirectoryOptions directory;
  std::vector<std::string> fields;
  std::filesystem::path schema_path;
  std::optional<int> job_count;
};

Result<FieldSchema> ReadSchema(const ExtractOptions& options) {
  if (options.schema_path.empty()) return FieldSchema::ParseFieldList(options.fields);
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string text, ReadFile(options.schema_path));
  return FieldSchema::ParseJsonSchema(text);
}

Result<ModelAnswer> StreamAnswerText(const FailoverOptions& failover, const std::string& model_hash,
                                     ModelRequest request) {
  request["store"] = false;
  ModelAnswer answer;
  std::string answer_model_hash = model_hash;
  const auto append_content = [&](const json& chunk) {
    answer_model_hash = chunk.value("/seqsplit/model_hash"_json_pointer, answer_model_hash);
    for (const json& choice : chunk.value("choices", json::array())) answer.AppendChoice(choice);
  };
  SEQSPLIT_RETURN_IF_ERROR(StreamChatCompletion(
      failover, request, {.on_chunk = append_content, .on_retry = [](const std::string&) {}}));
  if (answer_model_hash == model_hash) return answer;
  return MakeError(ErrorCode::kConflict,
                   "the cluster's model has changed during this run; repeat the command once "
                   "every node runs the new one");
}

// After an outage, an unstored answer has expired, or the request has passed its retry timeout.
Result<ModelAnswer> GenerateAnswer(const FailoverOptions& failover, const std::string& model_hash,
                                   const ModelRequest& request) {
  Result<ModelAnswer> answer = StreamAnswerText(failover, model_hash, request);
  if (answer || (answer.error().code != ErrorCode::kNotFound &&
                 answer.error().code != ErrorCode::kUnavailable))
    return answer;
  return StreamAnswerText(failover, model_hash, request);
}

Status RunExtraction(ExtractOptions options, const ClusterEndpoints& endpoints) {
  SEQSPLIT_ASSIGN_OR_RETURN(const FieldSchema schema, ReadSchema(options));
  SEQSPLIT_ASSIGN_OR_RETURN(const json model,
                            RequestJson(endpoints, {.path = "/v1/models/default"}));
  options.directory.model_hash = model.value("model_hash", "");
  FailoverOptions failover{.api_key = endpoints.api_key, .ca_file = endpoints.ca_file};
  SEQSPLIT_ASSIGN_OR_RETURN(failover.node_urls,
                            ListFailoverUrls(endpoints, failover.retry_timeout));
  options.directory.job_count = options.job_count.value_or(
      std::min(kJobCountPerNode * static_cast<int>(failover.node_urls.size()), kMaxJobCount));
  options.directory.job_count =
      std::min<int>(options.directory.job_count,
                    kMaxOpenRequestCount / std::max<int>(schema.GetNames().size(), 1));
  SEQSPLIT_ASSIGN_OR_RETURN(
      const std::vector<ResultRow> rows,
      ExtractDirectory(schema, options.directory,
                       std::bind_front(GenerateAnswer, failover, options.directory.model_hash)));
  int failure_count = 0;
  for (const ResultRow& row : rows) {
    for (const std::string& warning : row.warnings)
      fmt::print(stderr, "seqsplit: {}: {}\n", row.file_name, warning);
    if (row.error.empty()) continue;
    fmt::print(stderr, "seqsplit: {}: {}\n", row.file_name, row.error);
    ++failure_count;
  }
  fmt::print("Wrote {} rows to {}\n", rows.size(), options.directory.output_path.string());
  if (failure_count == 0) return {};
  return MakeError(ErrorCode::kDataCorrupt,
                   "{} of {} files failed; the same command retries only those", failure_count,
                   rows.size());
}

CommandAction DefineExtractCommand(CLI::App& parser) {
  const auto options = std::make_shared<ExtractOptions>();
  parser
      .add_option("DIRECTORY", options->directory.directory,
                  "The documents, also in subdirectories")
      ->required();
  CLI::App& field_options = *parser.add_option_group("Fields")->require_option(1);
  field_options
      .add_option("--fields", options->fields, "Comma-separated; each is NAME or NAME: DESCRIPTION")
      ->allow_extra_args(false)
      ->delimiter(',');
  field_options.add_option("--schema", options->schema_path,
                           "A JSON schema whose properties are the fields");
  parser.add_option("-o,--output", options->directory.output_path, "A .csv or .jsonl file")
      ->capture_default_str();
  parser
      .add_option("--encoding", options->directory.conversion.text_encoding,
                  "The encoding of text files")
      ->capture_default_str();
  parser.add_option("--jobs", options->job_count, "Concurrent documents; default: 4 for each node")
      ->check(CLI::Range(1, kMaxJobCount));
  return BindToCluster(parser, [options](const ClusterEndpoints& endpoints) {
    return RunExtraction(*options, endpoints);
  });
}

const CommandRegistration kExtractCommand(
    {"extract", "Extract fields from a directory of documents into CSV or JSON lines",
     DefineExtractCommand});

}  // namespace
}  // namespace seqsplit
