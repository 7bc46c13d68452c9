// `seqsplit reference` and `seqsplit verify`.

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "api/answers/answer.h"
#include "api/answers/chat_format.h"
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

Result<nlohmann::json> ReadJsonFile(const std::string& path) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  auto json = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (json.is_discarded()) return MakeError(ErrorCode::kInvalidArgument, "{} is not JSON", path);
  return json;
}

// A record prints a float as a double, and a reply with the fewest digits.
bool IsSameValue(const nlohmann::json& recorded, const nlohmann::json& expected) {
  if (expected.is_number_float()) {
    return recorded.is_number() ? recorded.get<float>() == expected.get<float>()
                                : recorded.is_null() && !std::isfinite(expected.get<float>());
  }
  if (!expected.is_structured()) return recorded == expected;
  return recorded.type() == expected.type() && recorded.size() == expected.size() &&
         std::equal(recorded.begin(), recorded.end(), expected.begin(), IsSameValue);
}

// Compares every field that a token of `json` has. A parsed token lacks its plan ID, and does not
// distinguish a log probability of 0 or an empty list from an absent one.
Status VerifyTokenFields(const Record& reference, const nlohmann::json& json) {
  const nlohmann::json expected_tokens =
      FormatRecordJson(reference.header, reference.tokens)["tokens"];
  for (size_t index = 0; index < expected_tokens.size(); ++index) {
    const nlohmann::json& token = json["tokens"][index];
    for (const auto& [name, expected] : expected_tokens[index].items()) {
      if (!token.contains(name) || IsSameValue(token[name], expected)) continue;
      return MakeError(ErrorCode::kDataCorrupt, "token {} has the {} {}, but the reference has {}",
                       index, name, token[name].dump(), expected.dump());
    }
    if (token.contains("logprob") && !expected_tokens[index].contains("logprob")) {
      return MakeError(ErrorCode::kDataCorrupt,
                       "token {} has a logprob, but the record's sampling has none", index);
    }
  }
  return {};
}

// Compares the fields that are derived from the tokens, where `json` has them.
Status VerifyText(const Tokenizer& tokenizer, const Record& record, const nlohmann::json& json) {
  Answer answer(tokenizer, {.header = std::make_shared<wire::ResponseHeader>(record.header)},
                DecodeRecordMetadata(record.header.api_metadata()));
  for (const wire::Token& token : record.tokens) answer.AppendToken(token);
  const nlohmann::json fields = {{"text", answer.GetText()},
                                 {"reasoning_text", answer.GetThinking()},
                                 {"tool_calls", FormatChatToolCalls(answer.GetToolCalls())}};
  for (const auto& [name, expected] : fields.items()) {
    if (json.contains(name) && !json[name].is_null() && json[name] != expected) {
      return MakeError(ErrorCode::kDataCorrupt, "the record's \"{}\" is not the text of its tokens",
                       name);
    }
  }
  return {};
}

// No token depends on the text that selection dropped, so only the response's ID covers it.
Status VerifyDroppedText(wire::ResponseHeader header) {
  if (ComputeReadShare(header) == 1 || header.response_id().empty()) return {};
  const RecordMetadata metadata = DecodeRecordMetadata(header.api_metadata());
  header.set_is_background(metadata.is_background);
  header.set_is_temporary(!metadata.is_stored);
  if (header.response_id() == ComputeResponseId(header)) return {};
  return MakeError(ErrorCode::kDataCorrupt, "the record's \"id\" is not the hash of its header");
}

// Returns the number of tokens.
Result<size_t> VerifyRecordFile(const Model& model, PlanRunner& runner, const std::string& path) {
  SEQSPLIT_ASSIGN_OR_RETURN(const nlohmann::json json, ReadJsonFile(path));
  SEQSPLIT_ASSIGN_OR_RETURN(const Record record, ParseRecordJson(json));
  if (record.header.plan().numerics_version() == 1) {
    return MakeError(ErrorCode::kUnsupported,
                     "the record has numerics version 1, and this release computes version {}; the "
                     "earlier release, seqsplit 0.1.0, verifies it",
                     kNumericsVersion);
  }
  const bool is_complete =
      json.contains("state") && json["state"] == GetStateName(RecordState::kCompleted);
  Record reference{record.header};
  SEQSPLIT_ASSIGN_OR_RETURN(reference.tokens, VerifyRecord(model, runner, record, is_complete));
  SEQSPLIT_RETURN_IF_ERROR(VerifyTokenFields(reference, json));
  SEQSPLIT_RETURN_IF_ERROR(VerifyText(model.tokenizer, record, json));
  SEQSPLIT_RETURN_IF_ERROR(VerifyDroppedText(record.header));
  return record.tokens.size();
}

Status PrintReference(const RecordOptions& options) {
  SEQSPLIT_ASSIGN_OR_RETURN(const nlohmann::json json, ReadJsonFile(options.record_paths.front()));
  SEQSPLIT_ASSIGN_OR_RETURN(const Record record, ParseRecordJson(json));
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
    const Result<size_t> token_count = VerifyRecordFile(*model, runner, path);
    if (token_count) {
      fmt::print("OK {}: {} tokens equal the reference\n", path, *token_count);
    } else {
      fmt::print("FAILED {}: {}\n", path, token_count.error().message);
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
