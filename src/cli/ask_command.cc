#include <fmt/ranges.h>

#include <cstdio>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>

#include "api/failover_client.h"
#include "base/file.h"
#include "cli/cluster_client.h"
#include "cli/command.h"
#include "documents/document.h"

namespace seqsplit {
namespace {

using nlohmann::json;
using Clock = std::chrono::steady_clock;

struct AskOptions {
  std::string document_path;
  std::vector<std::string> question_words;
  ClientOptions client;
  ConversionOptions conversion;
  std::optional<int> max_tokens;
  std::optional<int> deadline_ms;
  std::optional<int64_t> seed;
  double temperature = 0;
  int retry_timeout_s = 60;
  bool prints_json = false;
  bool is_quiet = false;
};

// The document precedes the question, so that a second question reuses the document's context.
json BuildRequestBody(const AskOptions& options, const Document& document) {
  const json message = {{"role", "user"},
                        {"content", fmt::format("{}\n\nQuestion: {}", document.text,
                                                fmt::join(options.question_words, " "))}};
  json body = {{"messages", json::array({message})},
               {"temperature", options.temperature},
               {"stream_options", {{"include_usage", true}}}};
  if (options.max_tokens) body["max_completion_tokens"] = *options.max_tokens;
  if (options.deadline_ms) body["deadline_ms"] = *options.deadline_ms;
  if (options.seed) body["seed"] = *options.seed;
  return body;
}

// Prints the answer to standard output, and notices to standard error.
class AnswerPrinter {
 public:
  explicit AnswerPrinter(const AskOptions& options) : options_(options) {}

  void PrintChunk(const json& chunk) {
    if (!first_token_time_) first_token_time_ = Clock::now();
    for (const json& choice : chunk.at("choices")) {
      is_truncated_ |= choice.at("finish_reason") == "length";
      std::string text = choice.at("delta").value("content", "");
      // A control character from the model could otherwise drive the terminal.
      std::erase_if(text,
                    [](unsigned char byte) { return byte < ' ' && byte != '\n' && byte != '\t'; });
      if (!options_.prints_json) fmt::print("{}", text);
    }
    if (options_.prints_json) fmt::print("{}\n", chunk.dump());
    std::fflush(stdout);
    last_chunk_ = chunk;
  }

  void PrintRetry(const std::string& cause) {
    if (!options_.is_quiet && printed_causes_.insert(cause).second) {
      fmt::print(stderr, "{}seqsplit: retrying: {}\n", first_token_time_ ? "\n" : "", cause);
    }
  }

  void PrintEnd() const {
    if (!first_token_time_) return;
    if (!options_.prints_json) fmt::print("\n");
    std::fflush(stdout);
    if (is_truncated_)
      fmt::print(stderr, "seqsplit: the answer was cancelled or reached --max-tokens\n");
    const json usage = last_chunk_.value("usage", json());
    if (options_.is_quiet || usage.is_null()) return;
    using Seconds = std::chrono::duration<double>;
    fmt::print(
        stderr,
        "\n{} prompt tokens ({} cached), first token in {:.2f} s, {} tokens in {:.2f} s, {}\n",
        usage.value("prompt_tokens", 0),
        usage.value("/prompt_tokens_details/cached_tokens"_json_pointer, 0),
        Seconds(*first_token_time_ - start_time_).count(), usage.value("completion_tokens", 0),
        Seconds(Clock::now() - start_time_).count(), last_chunk_.value("id", ""));
  }

 private:
  const AskOptions& options_;
  const Clock::time_point start_time_ = Clock::now();
  std::optional<Clock::time_point> first_token_time_;
  json last_chunk_;
  bool is_truncated_ = false;
  std::set<std::string> printed_causes_;
};

Status AskQuestion(const AskOptions& options) {
  SEQSPLIT_ASSIGN_OR_RETURN(const ClusterEndpoints endpoints, options.client.ResolveEndpoints());
  const FailoverOptions failover{.node_urls = ListFailoverUrls(endpoints),
                                 .api_key = endpoints.api_key,
                                 .ca_file = endpoints.ca_file,
                                 .retry_timeout = std::chrono::seconds(options.retry_timeout_s)};
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string bytes, ReadFile(options.document_path));
  const Result<Document> document = ConvertDocument(bytes, options.conversion);
  if (!document) {
    const Error& error = document.error();
    return MakeError(error.code, "{}: {}{}", options.document_path, error.message,
                     error.code == ErrorCode::kInvalidArgument ? " The option is --encoding." : "");
  }
  for (const std::string& warning : document->warnings) {
    fmt::print(stderr, "seqsplit: {}: {}\n", options.document_path, warning);
  }
  AnswerPrinter printer(options);
  const Status status =
      StreamChatCompletion(failover, BuildRequestBody(options, *document),
                           {.on_chunk = std::bind_front(&AnswerPrinter::PrintChunk, &printer),
                            .on_retry = std::bind_front(&AnswerPrinter::PrintRetry, &printer)});
  printer.PrintEnd();
  if (!status && status.error().code == ErrorCode::kDeadlineUnreachable) {
    return MakeError(status.error().code, "{} with the option --deadline-ms",
                     status.error().message);
  }
  return status;
}

CommandAction DefineAskCommand(CLI::App& parser) {
  const auto options = std::make_shared<AskOptions>();
  parser.add_option("FILE", options->document_path, "A PDF, DOCX or text file")->required();
  parser.add_option("QUESTION", options->question_words, "The question about the file")->required();
  options->client.AddOptions(parser);
  parser.add_option("--encoding", options->conversion.text_encoding, "The encoding of a text file")
      ->capture_default_str();
  parser.add_option("--max-tokens", options->max_tokens, "The longest answer, in tokens");
  parser.add_option("--deadline-ms", options->deadline_ms, "The longest wait for the first token");
  parser.add_option("--temperature", options->temperature, "0 selects the likeliest token")
      ->capture_default_str();
  parser.add_option("--seed", options->seed, "The seed for a temperature above 0");
  parser
      .add_option("--retry-timeout-s", options->retry_timeout_s,
                  "How long to retry while the cluster is busy or unreachable")
      ->capture_default_str();
  parser.add_flag("--json", options->prints_json, "Print each chunk as one line of JSON");
  parser.add_flag("--quiet", options->is_quiet, "Print no retries and no timing");
  return [options] { return AskQuestion(*options); };
}

const CommandRegistration kAskCommand({"ask",
                                       "Ask a question about a document and stream the answer",
                                       DefineAskCommand});

}  // namespace
}  // namespace seqsplit
