#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <nlohmann/json.hpp>
#include <optional>
#include <span>

#include "base/file.h"
#include "cli/answer_printer.h"
#include "cli/ask_arguments.h"
#include "cli/cluster_client.h"
#include "cli/command.h"
#include "cli/document_file.h"
#include "cli/failover_client.h"
#include "cli/sectioned_answer.h"
#include "documents/document.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr int kSourceCount = 3;

struct AskOptions {
  AskArguments arguments;
  ClientOptions client;
  ConversionOptions conversion;
  std::optional<int> min_tokens;
  std::optional<int> max_tokens;
  std::optional<int> deadline_ms;
  std::optional<int64_t> seed;
  std::optional<double> temperature;
  int retry_timeout_s = 60;
  std::string scope = "auto";
  bool repeats_passages = true;
  PrintOptions print;
};

// The document precedes the question, so that a second question reuses the document's context.
json BuildRequestBody(const AskOptions& options, json parts) {
  parts.push_back({{"type", "text"}, {"text", "\nQuestion: " + options.arguments.question}});
  const json message = {{"role", "user"}, {"content", std::move(parts)}};
  json body = {{"messages", json::array({message})}, {"stream_options", {{"include_usage", true}}}};
  body["include_progress"] = true;
  body["repeat_passages"] = options.repeats_passages;
  body["scope"] = options.scope;
  if (options.min_tokens) body["min_tokens"] = *options.min_tokens;
  if (options.max_tokens) body["max_completion_tokens"] = *options.max_tokens;
  if (options.deadline_ms) body["deadline_ms"] = *options.deadline_ms;
  if (options.temperature) body["temperature"] = *options.temperature;
  if (options.seed) body["seed"] = *options.seed;
  return body;
}

// Sets each `first_line_index`, and returns a content part for each document. Of several, each is
// under its name. With "is_file", no line of a document starts another.
json BuildDocumentParts(std::span<PromptDocument> documents) {
  json parts = json::array();
  int line_count = 0;
  for (PromptDocument& document : documents) {
    const std::string label =
        documents.size() > 1 ? fmt::format("Document: {}\n\n", document.name) : "";
    document.first_line_index = line_count + static_cast<int>(std::ranges::count(label, '\n'));
    // A node joins parts with one more newline.
    line_count =
        document.first_line_index + static_cast<int>(std::ranges::count(document.text, '\n')) + 2;
    const char* separator = &document == &documents.back() ? "" : "\n";
    parts.push_back(
        {{"type", "text"}, {"text", label + document.text + separator}, {"is_file", true}});
  }
  return parts;
}

// The command stores no dismissal, so it repeats the notice for a fixed time.
void PrintHandoverNotice(const ClusterEndpoints& endpoints) {
  constexpr std::chrono::days kNoticeDuration(30);
  const json account = RequestJson(endpoints, {.path = "/v1/me"}).value_or(json::object());
  const std::time_t unix_s = account.value("last_handover_unix_ms", int64_t{0}) / 1000;
  if (std::chrono::seconds(std::time(nullptr) - unix_s) > kNoticeDuration) return;
  fmt::print(
      stderr,
      "seqsplit: on {:%F}, an administrator ({}) received a key that opens your earlier records\n",
      fmt::localtime(unix_s), account.value("last_handover_admin_id", ""));
}

Status AskQuestion(const AskOptions& options) {
  SEQSPLIT_ASSIGN_OR_RETURN(ClusterEndpoints endpoints, options.client.ResolveEndpoints());
  FailoverOptions failover{.api_key = endpoints.api_key,
                           .ca_file = endpoints.ca_file,
                           .retry_timeout = std::chrono::seconds(options.retry_timeout_s)};
  std::vector<PromptDocument> documents;
  for (const std::filesystem::path& path : options.arguments.document_paths) {
    SEQSPLIT_ASSIGN_OR_RETURN(Document document, ReadDocumentFile(path, options.conversion));
    const bool shares_name = std::ranges::count(options.arguments.document_paths, path.filename(),
                                                &std::filesystem::path::filename) > 1;
    documents.push_back(
        {.name = shares_name ? path : path.filename(), .text = std::move(document.text)});
  }
  SEQSPLIT_ASSIGN_OR_RETURN(failover.node_urls,
                            ListFailoverUrls(endpoints, failover.retry_timeout));
  AnswerPrinter printer(options.print);
  const auto start_time = std::chrono::steady_clock::now();
  const Result<std::string> node_url = StreamChatCompletion(
      failover, BuildRequestBody(options, BuildDocumentParts(documents)),
      {.on_chunk = std::bind_front(&AnswerPrinter::PrintChunk, &printer),
       .on_retry = std::bind_front(&AnswerPrinter::PrintRetry, &printer),
       .on_longer_deadline = std::bind_front(&AnswerPrinter::PrintLongerDeadline, &printer),
       .on_progress = std::bind_front(&AnswerPrinter::PrintProgress, &printer)});
  printer.PrintEnd();
  const auto name_deadline_option = [](const Error& error) {
    if (error.code != ErrorCode::kDeadlineUnreachable) return error;
    return MakeError(error.code, "{} with the option --deadline-ms", error.message).error();
  };
  // With a token limit, that limit can be the cause of the refusal, and the steps would ignore it.
  if (!node_url && node_url.error().code == ErrorCode::kLimitExceeded &&
      printer.GetResponseId().empty() && !options.min_tokens && !options.max_tokens) {
    if (options.deadline_ms)
      failover.end_time = start_time + std::chrono::milliseconds(*options.deadline_ms);
    const Status status =
        PrintSectionedAnswer(failover, documents, options.arguments.question, options.print);
    return status ? status : std::unexpected(name_deadline_option(status.error()));
  }
  if (!node_url) return std::unexpected(name_deadline_option(node_url.error()));

  endpoints.urls.insert(endpoints.urls.begin(), *node_url);
  const Result<json> sources =
      RequestJson(endpoints, {.path = fmt::format("/v1/records/{}/sources?limit={}",
                                                  printer.GetResponseId(), kSourceCount)});
  if (sources) {
    printer.PrintSources(*sources, documents);
    PrintHandoverNotice(endpoints);
  } else {
    fmt::print(stderr, "seqsplit: quotations and section numbers were not checked: {}\n",
               sources.error().message);
  }
  return {};
}

CommandAction DefineAskCommand(CLI::App& parser) {
  const auto options = std::make_shared<AskOptions>();
  const auto* first_file =
      parser
          .add_option("FILE",
                      "A PDF, scan, Word, ODT, RTF, HTML, mail or text file; more can follow")
          ->required();
  const auto* first_word = parser.add_option("QUESTION", "The question about the file")->required();
  // An option with several values would read a question such as "[a], or [b]" as a list.
  parser.allow_extras();
  options->client.AddOptions(parser);
  parser.add_option("--encoding", options->conversion.text_encoding, "The encoding of a text file")
      ->capture_default_str();
  parser.add_option("--min-tokens", options->min_tokens, "The shortest answer, even if it loops");
  parser.add_option("--max-tokens", options->max_tokens, "The longest answer, in tokens");
  parser.add_option("--deadline-ms", options->deadline_ms,
                    "The longest wait for the first token; default: as long as the request needs");
  parser.add_option("--temperature", options->temperature,
                    "0 selects the likeliest token; default: the model's");
  parser.add_option("--seed", options->seed, "The seed for a temperature above 0");
  parser
      .add_option("--retry-timeout-s", options->retry_timeout_s,
                  "How long to retry while the cluster is busy or unreachable")
      ->capture_default_str();
  CLI::Option* scope_option = parser
                                  .add_option("--scope", options->scope,
                                              "Whether selected passages suffice for the question")
                                  ->check(CLI::IsMember({"auto", "passages", "whole"}))
                                  ->capture_default_str();
  parser
      .add_flag_callback(
          "--whole-document", [options] { options->scope = "whole"; }, "The same as --scope whole")
      ->excludes(scope_option);
  parser.add_flag("!--no-repeat-passages", options->repeats_passages,
                  "Do not repeat the best passages before the question");
  parser.add_flag("--show-read", options->print.prints_read_passages,
                  "Print the passages that a selected answer read");
  parser.add_flag("--json", options->print.prints_json, "Print each chunk as one line of JSON");
  parser.add_flag("--quiet", options->print.is_quiet, "Print only the answer and warnings");
  return [=, &parser]() -> Status {
    SEQSPLIT_ASSIGN_OR_RETURN(options->arguments,
                              ParseAskArguments(first_file->results().front(),
                                                first_word->results().front(), parser.remaining()));
    return AskQuestion(*options);
  };
}

const CommandRegistration kAskCommand({"ask",
                                       "Ask a question about a document and stream the answer",
                                       DefineAskCommand});

}  // namespace
}  // namespace seqsplit
