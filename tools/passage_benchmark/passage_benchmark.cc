// Measures passage selection without a language model: the evidence that it keeps, and its time.
// docs/internals/passage-ranking.md has the results.

#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <map>

#include "base/file.h"
#include "calibration/generation.h"
#include "calibration/labelled_questions.h"
#include "calibration/selection_steps.h"
#include "selection/prompt_layout.h"
#include "selection/request_expander.h"
#include "selection/selector.h"

namespace seqsplit {
namespace {

struct Options {
  std::filesystem::path documents_directory;
  std::string model_name = std::string(kDefaultModelName);
  std::string draft_model_name;
  SelectorOptions selector{.load = {.thread_count = 8}};
  std::vector<double> shares = {0.12, 0.25};
  int step_token_count = 12000;  // SelectionStep::prompt_token_count of the shipped tables.
  bool is_verbose = false;
};

// Returns the positions of the letters and digits of each piece of evidence. An amendment is one.
Result<std::vector<std::vector<int>>> LocateEvidenceTokens(const DecodedPrompt& prompt,
                                                           const LabelledQuestion& question) {
  const std::string_view text = prompt.GetText({0, prompt.GetTokenCount()});
  std::vector<std::string> pieces = question.evidence;
  if (!question.insert_text.empty()) pieces.push_back(question.insert_text);
  std::vector<std::vector<int>> positions;
  for (const std::string& piece : pieces) {
    const size_t offset = text.find(piece);
    if (offset == std::string_view::npos) {
      return MakeError(ErrorCode::kInvalidArgument, "{} lacks the evidence of a question",
                       question.document_name);
    }
    positions.emplace_back();
    for (const char& byte : text.substr(offset, piece.size())) {
      if (std::isalnum(static_cast<unsigned char>(byte)) != 0)
        positions.back().push_back(prompt.FindPosition(&byte));
    }
  }
  return positions;
}

size_t CountContainedPositions(std::span<const TokenRange> ranges, std::span<const int> positions) {
  return std::ranges::count_if(positions, [&](int position) {
    return std::ranges::any_of(
        ranges, [&](TokenRange range) { return range.Contains({position, position + 1}); });
  });
}

class Benchmark {
 public:
  static Status Run(const Options& options) {
    SEQSPLIT_ASSIGN_OR_RETURN(Tokenizer tokenizer, LoadTokenizer(options.model_name));
    Benchmark benchmark(options, std::move(tokenizer));
    SelectorOptions ranking_options = options.selector;
    ranking_options.selects_for_every_request = true;
    SEQSPLIT_ASSIGN_OR_RETURN(benchmark.ranking_selector_, Selector::Load(ranking_options));
    if (!options.draft_model_name.empty()) {
      SEQSPLIT_ASSIGN_OR_RETURN(
          auto expander, RequestExpander::Load(options.draft_model_name, options.selector.load));
      benchmark.ranking_selector_->SetExpander(std::move(expander));
    }
    SEQSPLIT_RETURN_IF_ERROR(benchmark.MeasureQuestions());
    benchmark.PrintResults();
    return {};
  }

 private:
  struct Totals {
    int question_count = 0;
    std::vector<double> sums;
  };

  Benchmark(const Options& options, Tokenizer tokenizer)
      : options_(options), tokenizer_(std::move(tokenizer)) {}

  Result<std::vector<TokenId>> EncodePrompt(const std::string& text,
                                            const std::string& question) const {
    return EncodeQuestionPrompt(tokenizer_, text, question);
  }

  Status MeasureQuestions() {
    SEQSPLIT_ASSIGN_OR_RETURN(auto questions, ReadLabelledQuestions(options_.documents_directory));
    std::ranges::stable_sort(questions, {}, &LabelledQuestion::document_name);
    std::string previous_name;
    for (const LabelledQuestion& question : questions) {
      const std::filesystem::path path = options_.documents_directory / question.document_name;
      if (question.evidence.empty() || !std::filesystem::exists(path)) continue;
      SEQSPLIT_ASSIGN_OR_RETURN(std::string text, ReadFile(path));
      SEQSPLIT_ASSIGN_OR_RETURN(text, InsertAmendment(text, question));
      SEQSPLIT_ASSIGN_OR_RETURN(const auto prompt, EncodePrompt(text, question.text));
      const bool is_cached =
          std::exchange(previous_name, question.document_name) == question.document_name;
      const auto start_time = std::chrono::steady_clock::now();
      const PromptAnalysis analysis =
          AnalyzeQuestionPrompt(*ranking_selector_, tokenizer_, prompt, question);
      const std::chrono::duration<double, std::milli> time =
          std::chrono::steady_clock::now() - start_time;
      times_ms_[is_cached ? "cached" : "unseen"].push_back(time.count());
      SEQSPLIT_RETURN_IF_ERROR(AddResult(question, DecodedPrompt(tokenizer_, prompt), analysis));
    }
    return {};
  }

  Status AddResult(const LabelledQuestion& question, const DecodedPrompt& prompt,
                   const PromptAnalysis& analysis) {
    SEQSPLIT_ASSIGN_OR_RETURN(const auto pieces, LocateEvidenceTokens(prompt, question));
    std::vector<double> values;
    for (const double share : options_.shares) {
      const auto ranges = analysis.SelectRanges(analysis.ComputeTokenBudget(
          {.share = share, .prompt_token_count = options_.step_token_count}));
      const auto kept_count = std::ranges::count_if(pieces, [&](const std::vector<int>& positions) {
        return CountContainedPositions(ranges, positions) == positions.size();
      });
      const double kept_share =
          static_cast<double>(kept_count) / static_cast<double>(pieces.size());
      values.push_back(question.kind == "list" ? kept_share : std::floor(kept_share));
    }
    std::vector<TokenRange> source_ranges;
    for (const SourcePassage& source : analysis.ListSources(3))
      source_ranges.push_back(source.range);
    values.push_back(std::ranges::any_of(pieces, [&](const std::vector<int>& positions) {
      return CountContainedPositions(source_ranges, positions) > 0;
    }));
    if (options_.is_verbose)
      fmt::print("{} {} {} {}\n", fmt::join(values, " "), question.kind, question.document_name,
                 question.text);
    Totals& totals = totals_by_kind_[question.kind];
    ++totals.question_count;
    totals.sums.resize(values.size());
    std::ranges::transform(totals.sums, values, totals.sums.begin(), std::plus());
    return {};
  }

  void PrintResults() {
    fmt::print("{:16}{:>10}", "kind", "questions");
    for (const double share : options_.shares) fmt::print("  kept at {:3.0f}%", 100 * share);
    fmt::print("{:>14}\n", "in 3 sources");
    for (const auto& [kind, totals] : totals_by_kind_) {
      fmt::print("{:16}{:10}", kind, totals.question_count);
      for (const double sum : totals.sums)
        fmt::print("{:13.1f}%", 100 * sum / totals.question_count);
      fmt::print("\n");
    }
    for (auto& [state, times_ms] : times_ms_) {
      std::ranges::sort(times_ms);
      fmt::print("{} document: median {:.0f} ms, maximum {:.0f} ms\n", state,
                 times_ms[times_ms.size() / 2], times_ms.back());
    }
  }

  const Options& options_;
  Tokenizer tokenizer_;
  std::shared_ptr<Selector> ranking_selector_;
  std::map<std::string, Totals> totals_by_kind_;
  std::map<std::string, std::vector<double>> times_ms_;
};

}  // namespace
}  // namespace seqsplit

int main(int argument_count, char** arguments) {
  seqsplit::Options options;
  CLI::App parser("Measure the evidence that passage selection keeps");
  parser
      .add_option("DIRECTORY", options.documents_directory,
                  "Text files and *questions.jsonl; questions about absent files are skipped")
      ->required()
      ->check(CLI::ExistingDirectory);
  parser.add_option("--model", options.model_name, "The model whose tokenizer counts the shares");
  parser.add_option("--encoder", options.selector.encoder_name);
  parser.add_option("--draft-model", options.draft_model_name, "The model that expands requests");
  parser.add_option("--threads", options.selector.load.thread_count);
  parser.add_option("--shares", options.shares)->check(CLI::Range(0.01, 0.9));
  parser.add_option("--step-tokens", options.step_token_count,
                    "A shorter prompt keeps its share of this many tokens");
  parser.add_flag("--verbose", options.is_verbose, "Print each question's result");
  CLI11_PARSE(parser, argument_count, arguments);
  const seqsplit::Status status = seqsplit::Benchmark::Run(options);
  if (!status) fmt::print(stderr, "{}\n", status.error().message);
  return status ? 0 : 1;
}
