// Measures digests without a language model: the evidence that they keep, and their time.
// docs/internals/passage-ranking.md has the results.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <fstream>
#include <map>

#include "base/file.h"
#include "base/json_fields.h"
#include "calibration/generation.h"
#include "plan/kept_ranges.h"
#include "plan/token_ranges.h"
#include "selection/selector.h"

namespace seqsplit {
namespace {

struct Options {
  std::filesystem::path documents_directory;
  std::filesystem::path requests_path;
  std::string model_name = std::string(kDefaultModelName);
  SelectorOptions selector{.load = {.thread_count = 8}};
  std::vector<int> token_budgets = {1500, 2000, 2500, 3000};
  bool prints_digests = false;
};

// A task without a kind of its own, such as "memo", is a summary.
RequestKind ParseTask(std::string task) {
  std::ranges::replace(task, '_', ' ');
  for (auto kind = RequestKind::kSummary; NeedsDigest(kind);
       kind = static_cast<RequestKind>(std::to_underlying(kind) + 1)) {
    if (GetScoredTaskName(kind) == task) return kind;
  }
  return RequestKind::kSummary;
}

// Returns the largest share of the tokens of one occurrence of `evidence` that `ranges` keep.
double MeasureKeptShare(const DecodedPrompt& prompt, std::span<const TokenRange> ranges,
                        const std::string& evidence) {
  const std::string_view text = prompt.GetText({0, prompt.GetTokenCount()});
  double best_share = 0;
  for (size_t offset = text.find(evidence); !evidence.empty() && offset != std::string_view::npos;
       offset = text.find(evidence, offset + 1)) {
    const TokenRange range{prompt.FindPosition(&text[offset]),
                           prompt.FindPosition(&text[offset + evidence.size() - 1]) + 1};
    best_share =
        std::max(best_share, 1.0 * CountPositionsWithin(ranges, range) / range.GetLength());
  }
  return best_share;
}

// Returns the mean kept share of the facts' evidence for each budget.
Result<std::vector<double>> MeasureRequest(const Options& options, const Tokenizer& tokenizer,
                                           Selector& selector, const JsonFields& request) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string text, ReadFile(options.documents_directory /
                                                             request.Get<std::string>("contract")));
  SEQSPLIT_ASSIGN_OR_RETURN(
      const auto prompt,
      EncodeQuestionPrompt(tokenizer, text, request.Get<std::string>("request")));
  const RequestClass request_class{
      .scope = RequestScope::kWholeDocument,
      .whole_document_kind = ParseTask(request.Get<std::string>("task"))};
  const auto classify_requests = [&](std::span<const std::string> texts) {
    return std::vector(texts.size(), request_class);
  };
  const DecodedPrompt decoded(tokenizer, prompt);
  const size_t offset = decoded.GetText({0, decoded.GetTokenCount()}).find(text.substr(0, 200));
  const PromptMessage message{
      "user", LocateQuestionMessage(tokenizer, prompt), {{offset, offset + text.size()}}};
  const PromptAnalysis analysis =
      selector.AnalyzePrompt(tokenizer, prompt, {&message, 1}, /*cache_scope=*/"",
                             {.classify_requests = classify_requests, .allows_digests = true});
  const std::vector<JsonFields> facts = request.GetObjects("facts");
  std::vector<double> shares;
  for (const int token_budget : options.token_budgets) {
    const std::vector<TokenRange> ranges = analysis.SelectRanges(token_budget);
    if (ranges.empty()) {
      fmt::print(stderr, "no digest of {} tokens for {}: {}\n", token_budget,
                 request.Get<std::string>("id"),
                 analysis.IsDigestSelected() ? "it drops nothing or does not fit"
                                             : DescribeSelectability(analysis.GetSelectability()));
    }
    if (options.prints_digests) {
      const std::string digest = tokenizer.DecodeTokens(
          ApplyKeptRanges(prompt, ranges, analysis.GetGapTokens(), analysis.GetExcerptNote()));
      const nlohmann::json line = {{"id", request.GetJson("id")}, {"prompt", digest}};
      fmt::print("{}\n", line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
    }
    double& share = shares.emplace_back();
    for (const JsonFields& fact : facts) {
      share += MeasureKeptShare(decoded, ranges, fact.Get<std::string>("evidence")) /
               static_cast<double>(facts.size());
    }
  }
  SEQSPLIT_RETURN_IF_ERROR(request.GetStatus());
  return shares;
}

Status RunBenchmark(const Options& options) {
  SEQSPLIT_ASSIGN_OR_RETURN(const Tokenizer tokenizer, LoadTokenizer(options.model_name));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto selector, Selector::Load(options.selector));
  std::map<std::string, std::vector<std::vector<double>>> shares_by_task;
  std::vector<double> times_ms;
  std::ifstream requests(options.requests_path);
  for (std::string line; std::getline(requests, line);) {
    const auto json = nlohmann::json::parse(line, nullptr, /*allow_exceptions=*/false);
    const JsonFields request(json, options.requests_path);
    const auto start_time = std::chrono::steady_clock::now();
    SEQSPLIT_ASSIGN_OR_RETURN(const auto shares,
                              MeasureRequest(options, tokenizer, *selector, request));
    const std::chrono::duration<double, std::milli> time =
        std::chrono::steady_clock::now() - start_time;
    times_ms.push_back(time.count());
    for (const std::string& task : {request.Get<std::string>("task"), std::string("all")})
      shares_by_task[task].push_back(shares);
  }
  if (options.prints_digests || times_ms.empty()) return {};
  fmt::print("{:20}{:>9}", "task", "requests");
  for (const int token_budget : options.token_budgets) fmt::print("{:8}", token_budget);
  for (const auto& [task, rows] : shares_by_task) {
    fmt::print("\n{:20}{:9}", task, rows.size());
    for (size_t index = 0; index < options.token_budgets.size(); ++index) {
      double sum = 0;
      for (const std::vector<double>& shares : rows) sum += shares[index];
      fmt::print("{:7.1f}%", 100 * sum / static_cast<double>(rows.size()));
    }
  }
  std::ranges::sort(times_ms);
  fmt::print("\nmedian {:.0f} ms, maximum {:.0f} ms\n", times_ms[times_ms.size() / 2],
             times_ms.back());
  return {};
}

}  // namespace
}  // namespace seqsplit

int main(int argument_count, char** arguments) {
  seqsplit::Options options;
  CLI::App parser("Measure the evidence that digests keep");
  parser.add_option("DIRECTORY", options.documents_directory, "Text files")
      ->required()
      ->check(CLI::ExistingDirectory);
  parser
      .add_option("REQUESTS", options.requests_path,
                  "JSON lines with id, contract (a file name), request, task and facts[].evidence")
      ->required()
      ->check(CLI::ExistingFile);
  parser.add_option("--model", options.model_name, "The model whose tokenizer counts the budgets");
  parser.add_option("--threads", options.selector.load.thread_count);
  parser.add_option("--budgets", options.token_budgets)->check(CLI::PositiveNumber);
  parser.add_flag("--print-digests", options.prints_digests, "Print each prompt as a JSON line");
  CLI11_PARSE(parser, argument_count, arguments);
  const seqsplit::Status status = seqsplit::RunBenchmark(options);
  if (!status) fmt::print(stderr, "{}\n", status.error().message);
  return status ? 0 : 1;
}
