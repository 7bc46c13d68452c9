#include <fmt/ranges.h>

#include <algorithm>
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
  std::vector<std::filesystem::path> document_paths{1};
  std::vector<std::string> question_words;
  ClientOptions client;
  ConversionOptions conversion;
  std::optional<int> min_tokens;
  std::optional<int> max_tokens;
  std::optional<int> deadline_ms;
  std::optional<int64_t> seed;
  std::optional<double> temperature;
  int retry_timeout_s = 60;
  bool prints_json = false;
  bool is_quiet = false;
};

// The document precedes the question, so that a second question reuses the document's context.
json BuildRequestBody(const AskOptions& options, const std::string& document_text) {
  const json message = {{"role", "user"},
                        {"content", fmt::format("{}\n\nQuestion: {}", document_text,
                                                fmt::join(options.question_words, " "))}};
  json body = {{"messages", json::array({message})}, {"stream_options", {{"include_usage", true}}}};
  if (options.min_tokens) body["min_tokens"] = *options.min_tokens;
  if (options.max_tokens) body["max_completion_tokens"] = *options.max_tokens;
  if (options.deadline_ms) body["deadline_ms"] = *options.deadline_ms;
  if (options.temperature) body["temperature"] = *options.temperature;
  if (options.seed) body["seed"] = *options.seed;
  return body;
}

// Prints the answer to standard output, and notices to standard error.
class AnswerPrinter {
 public:
  explicit AnswerPrinter(const AskOptions& options) : options_(options) {}

  void PrintChunk(const json& chunk) {
    if (!first_token_time_) first_token_time_ = Clock::now();
    is_looping_ |= chunk.value("/seqsplit/finish_reason"_json_pointer, "") == "repetition";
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
    if (is_truncated_) {
      fmt::print(stderr, "seqsplit: the answer {}\n",
                 is_looping_ ? "was ended because it repeated itself"
                             : "was cancelled or reached --max-tokens");
    }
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
  bool is_looping_ = false;
  std::set<std::string> printed_causes_;
};

// Moves the further files, as in `ask lease.pdf amendment.pdf QUESTION`, out of the question.
Status SeparateFilesFromQuestion(AskOptions& options) {
  std::vector<std::string>& words = options.question_words;
  std::error_code ignored;
  while (!words.empty() && std::filesystem::path(words.front()).has_extension() &&
         std::filesystem::is_regular_file(words.front(), ignored)) {
    options.document_paths.emplace_back(words.front());
    words.erase(words.begin());
  }
  if (std::ranges::all_of(words, &std::string::empty)) {
    return MakeError(ErrorCode::kInvalidArgument, "no question follows the file {}",
                     options.document_paths.back().string());
  }
  return {};
}

Result<std::string> ReadDocument(const std::filesystem::path& path, ConversionOptions conversion) {
  conversion.report_progress = [&](const OcrProgress& progress) {
    fmt::print(stderr, "seqsplit: {}: OCR has read {} of {} pages\n", path.string(),
               progress.completed_page_count, progress.page_count);
  };
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string bytes, ReadFile(path));
  Result<Document> document = ConvertDocument(bytes, conversion);
  if (!document) {
    const Error& error = document.error();
    return MakeError(error.code, "{}: {}{}", path.string(), error.message,
                     error.code == ErrorCode::kInvalidArgument ? " The option is --encoding." : "");
  }
  for (const std::string& warning : document->warnings) {
    fmt::print(stderr, "seqsplit: {}: {}\n", path.string(), warning);
  }
  return std::move(document->text);
}

// Returns the text of the only document, or each document's text under its file name.
Result<std::string> ReadDocuments(const AskOptions& options) {
  std::vector<std::string> sections;
  for (const std::filesystem::path& path : options.document_paths) {
    SEQSPLIT_ASSIGN_OR_RETURN(std::string text, ReadDocument(path, options.conversion));
    if (options.document_paths.size() == 1) return text;
    sections.push_back(fmt::format("Document: {}\n\n{}", path.filename().string(), text));
  }
  return fmt::to_string(fmt::join(sections, "\n\n"));
}

Status AskQuestion(AskOptions options) {
  SEQSPLIT_RETURN_IF_ERROR(SeparateFilesFromQuestion(options));
  SEQSPLIT_ASSIGN_OR_RETURN(const ClusterEndpoints endpoints, options.client.ResolveEndpoints());
  const FailoverOptions failover{.node_urls = ListFailoverUrls(endpoints),
                                 .api_key = endpoints.api_key,
                                 .ca_file = endpoints.ca_file,
                                 .retry_timeout = std::chrono::seconds(options.retry_timeout_s)};
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string document_text, ReadDocuments(options));
  AnswerPrinter printer(options);
  const Status status =
      StreamChatCompletion(failover, BuildRequestBody(options, document_text),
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
  parser
      .add_option("FILE", options->document_paths.front(),
                  "A PDF, scan, Word, ODT, RTF, HTML, mail or text file; more can follow")
      ->required();
  parser.add_option("QUESTION", options->question_words, "The question about the file")->required();
  options->client.AddOptions(parser);
  parser.add_option("--encoding", options->conversion.text_encoding, "The encoding of a text file")
      ->capture_default_str();
  parser.add_option("--min-tokens", options->min_tokens, "The shortest answer, even if it loops");
  parser.add_option("--max-tokens", options->max_tokens, "The longest answer, in tokens");
  parser.add_option("--deadline-ms", options->deadline_ms, "The longest wait for the first token");
  parser.add_option("--temperature", options->temperature,
                    "0 selects the likeliest token; default: the model's");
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
