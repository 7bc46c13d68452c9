// Writes a model's greedy answers to many requests, from whole documents or from selected text, in
// shared forward passes. tools/evaluation/README.md describes the files.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <fstream>
#include <set>

#include "base/file.h"
#include "base/json_fields.h"
#include "calibration/compression_steps.h"
#include "calibration/generation.h"
#include "calibration/selection_steps.h"
#include "plan/kept_ranges.h"
#include "selection/request_expander.h"
#include "selection/routing/request_router.h"

namespace seqsplit {
namespace {

using nlohmann::json;

struct Options {
  std::string jobs_path;
  std::string answers_path;
  std::string model_name = std::string(kDefaultModelName);
  LoadOptions load{.thread_count = 8};
  size_t batch_size = 24;
  bool writes_only_prompts = false;
};

struct Job {
  std::string id;
  std::vector<std::string> document_paths;
  std::vector<std::string> turns;  // Requests and answers in alternation, ending with a request.
  double share = 0;                // Of a selection step. 0 reads the whole prompt.
  bool is_digest = false;
  std::string compression_name;
  int max_token_count = 0;
};

Result<std::vector<json>> ReadJsonLines(const std::string& path) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  std::istringstream stream(text);
  std::vector<json> rows;
  for (std::string line; std::getline(stream, line);)
    rows.push_back(json::parse(line, nullptr, /*allow_exceptions=*/false));
  return rows;
}

// Leaves out the jobs that have a line in the answers file.
Result<std::vector<Job>> ReadPendingJobs(const Options& options) {
  std::set<std::string> answered_ids;
  for (const json& row : ReadJsonLines(options.answers_path).value_or(std::vector<json>()))
    answered_ids.insert(JsonFields(row, options.answers_path).Get<std::string>("id"));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto rows, ReadJsonLines(options.jobs_path));
  std::vector<Job> jobs;
  for (const json& row : rows) {
    const JsonFields fields(row, options.jobs_path);
    Job job{.id = fields.Get<std::string>("id"),
            .document_paths = fields.Get<std::vector<std::string>>("documents"),
            .turns = fields.Get<std::vector<std::string>>("turns"),
            .share = fields.Get("share", 0.0),
            .is_digest = fields.Get("is_digest", false),
            .compression_name = fields.Get<std::string>("compression", "lossless"),
            .max_token_count = fields.Get<int>("max_tokens")};
    if (job.turns.size() % 2 == 0) fields.Reject("turns", "must have an odd length");
    SEQSPLIT_RETURN_IF_ERROR(fields.GetStatus());
    if (!answered_ids.contains(job.id)) jobs.push_back(std::move(job));
  }
  return jobs;
}

// Returns the messages that the web page sends for `job`.
Result<std::vector<ChatMessage>> BuildMessages(const Job& job) {
  std::vector<ChatMessage> messages = {{"user"}};
  std::string& content = messages.front().content;
  for (const std::filesystem::path path : job.document_paths) {
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
    if (!content.empty()) content += "\n\n";
    const size_t begin = content.size();
    content += fmt::format("Document: {}\n\n{}", path.filename().string(), text);
    messages.front().file_ranges.push_back({begin, content.size()});
  }
  content = FormatQuestionAfterDocument(content, job.turns.front());
  for (size_t index = 1; index < job.turns.size(); ++index)
    messages.push_back({index % 2 == 1 ? "assistant" : "user", job.turns[index]});
  return messages;
}

class AnswerGenerator {
 public:
  AnswerGenerator(const Options& options, std::shared_ptr<const Model> model,
                  CalibrationTable table)
      : options_(options),
        model_(std::move(model)),
        table_(std::move(table)),
        runtime_(*model_, options.load.thread_count),
        router_(model_, options.load.thread_count) {}

  // Consecutive jobs that read the same documents whole share one prefill, and so one batch.
  Status RunJobs(std::span<const Job> jobs) {
    while (!jobs.empty()) {
      const auto start_time = std::chrono::steady_clock::now();
      PromptBatch batch(runtime_);
      std::vector<json> results;
      while (!jobs.empty() && results.size() < options_.batch_size) {
        const auto group_end = std::ranges::find_if(jobs.subspan(1), [&](const Job& job) {
          return job.share > 0 || jobs.front().share > 0 ||
                 job.document_paths != jobs.front().document_paths ||
                 job.compression_name != jobs.front().compression_name;
        });
        SEQSPLIT_RETURN_IF_ERROR(AddJobs({jobs.begin(), group_end}, batch, results));
        jobs = {group_end, jobs.end()};
      }
      const auto prefill_end_time = std::chrono::steady_clock::now();
      SEQSPLIT_ASSIGN_OR_RETURN(const auto answers, batch.GenerateAnswers());
      for (size_t index = 0; index < answers.size(); ++index) {
        results[index]["answer"] = DecodeAnswer(model_->tokenizer, answers[index]);
        results[index]["answer_token_count"] = answers[index].size();
        WriteResult(results[index]);
      }
      using Seconds = std::chrono::duration<double>;
      fmt::print(stderr, "{} answers: {:.0f} s of prefill, {:.0f} s of decode; {} jobs remain\n",
                 answers.size(), Seconds(prefill_end_time - start_time).count(),
                 Seconds(std::chrono::steady_clock::now() - prefill_end_time).count(), jobs.size());
    }
    return {};
  }

 private:
  void WriteResult(const json& result) const {
    std::ofstream(options_.answers_path, std::ios::app)
        << result.dump(-1, ' ', false, json::error_handler_t::replace) << '\n';
  }

  Status LoadSelector() {
    if (selector_) return {};
    SEQSPLIT_ASSIGN_OR_RETURN(selector_, Selector::Load({.load = options_.load}));
    if (table_.draft_model_name.empty()) return {};
    SEQSPLIT_ASSIGN_OR_RETURN(auto expander,
                              RequestExpander::Load(table_.draft_model_name, options_.load));
    selector_->SetExpander(std::move(expander));
    return {};
  }

  // Routes and selects as a node does. Returns no token if the prompt would be read whole.
  Result<TokenSequence> SelectTokens(const Job& job, std::span<const ChatMessage> messages,
                                     const ChatPrompt& chat, json& result) {
    SEQSPLIT_RETURN_IF_ERROR(LoadSelector());
    std::vector<PromptMessage> located_messages;
    located_messages.reserve(messages.size());
    for (size_t index = 0; index < messages.size(); ++index) {
      located_messages.push_back(LocatePromptMessage(
          messages[index].role, chat.message_ranges[index], messages[index].file_ranges, 0));
    }
    RoutingOptions routing = router_.BuildRoutingOptions(table_.routing_probe, "");
    routing.allows_digests = true;
    const PromptAnalysis analysis =
        selector_->AnalyzePrompt(model_->tokenizer, chat.token_ids, located_messages, "", routing);
    result["selectability"] = DescribeSelectability(analysis.GetSelectability());
    const SelectionStep step{
        .share = job.share,
        .prompt_token_count = table_.selection_steps.front().prompt_token_count,
        .is_digest = analysis.IsDigestSelected()};
    const std::vector<TokenRange> ranges = analysis.SelectRanges(analysis.ComputeTokenBudget(step));
    if (ranges.empty()) return TokenSequence();
    const RequiredScores scores = analysis.ListRequiredScores(step);
    result.update(
        {{"is_digest", step.is_digest}, {"task", scores.task}, {"conditions", scores.conditions}});
    // An answer from the other kind of step would enter no score.
    if (step.is_digest != job.is_digest) return TokenSequence();
    TokenSequence tokens =
        ApplyKeptRanges(chat.token_ids, ranges, analysis.GetGapTokens(), analysis.GetExcerptNote());
    result["prompt"] = model_->tokenizer.DecodeTokens(tokens);
    return tokens;
  }

  // Appends an element to `results` for each prompt that it adds to `batch`.
  Status AddJobs(std::span<const Job> jobs, PromptBatch& batch, std::vector<json>& results) {
    std::vector<PromptBatch::Prompt> prompts;
    for (const Job& job : jobs) {
      SEQSPLIT_ASSIGN_OR_RETURN(const auto messages, BuildMessages(job));
      SEQSPLIT_ASSIGN_OR_RETURN(const ChatPrompt chat, model_->tokenizer.BuildChatPrompt(
                                                           messages, BuildFixedChatOptions()));
      json result = {{"id", job.id}, {"whole_token_count", chat.token_ids.size()}};
      TokenSequence tokens = chat.token_ids;
      if (job.share > 0) {
        SEQSPLIT_ASSIGN_OR_RETURN(tokens, SelectTokens(job, messages, chat, result));
      }
      result["read_token_count"] = tokens.size();
      if (tokens.empty() || options_.writes_only_prompts) {
        WriteResult(result);
        continue;
      }
      results.push_back(std::move(result));
      prompts.push_back(
          {.tokens = std::move(tokens), .max_answer_token_count = job.max_token_count});
    }
    if (prompts.empty()) return {};
    SEQSPLIT_ASSIGN_OR_RETURN(const CalibratedSettings settings,
                              FindCompressionStep(table_, jobs.front().compression_name));
    const CompressionSettings& compression = settings.compression;
    if (IsLossless(compression)) return batch.AddPrompts({{}}, {}, std::move(prompts));
    const TokenSequence& tokens = prompts.front().tokens;
    const TokenRange document =
        LocateTextBeforeQuestion(model_->tokenizer, tokens, jobs.front().turns.back());
    const std::vector<TokenRange> slices = SplitIntoValidSlices(
        runtime_.shape, compression, std::ssize(tokens) - 1, kSelectionSliceCount);
    return batch.AddPrompts(slices, compression, std::move(prompts), document);
  }

  const Options& options_;
  const std::shared_ptr<const Model> model_;
  const CalibrationTable table_;
  Runtime runtime_;
  RequestRouter router_;
  std::shared_ptr<Selector> selector_;
};

Status GenerateAnswers(const Options& options) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto jobs, ReadPendingJobs(options));
  SEQSPLIT_ASSIGN_OR_RETURN(auto model, LoadModel(options.model_name, options.load));
  auto table = FindBuiltInCalibrationTable(model->config.shape.model_hash);
  if (!table || table->selection_steps.empty()) {
    return MakeError(ErrorCode::kNotFound, "{} has no built-in table with selection steps",
                     options.model_name);
  }
  return AnswerGenerator(options, std::move(model), *std::move(table)).RunJobs(jobs);
}

}  // namespace
}  // namespace seqsplit

int main(int argument_count, char** arguments) {
  seqsplit::Options options;
  CLI::App parser("Answer requests from whole documents or from selected text");
  parser.add_option("JOBS", options.jobs_path, "One JSON object a line")
      ->required()
      ->check(CLI::ExistingFile);
  parser.add_option("ANSWERS", options.answers_path, "Appended to; its jobs are skipped")
      ->required();
  parser.add_option("--model", options.model_name);
  parser.add_option("--threads", options.load.thread_count);
  parser.add_option("--batch-size", options.batch_size, "Answers that are decoded together")
      ->check(CLI::PositiveNumber);
  parser.add_flag("--prompts-only", options.writes_only_prompts, "Select, and generate no answer");
  CLI11_PARSE(parser, argument_count, arguments);
  const seqsplit::Status status = seqsplit::GenerateAnswers(options);
  if (!status) fmt::print(stderr, "{}\n", status.error().message);
  return status ? 0 : 1;
}
