// Times the answers to questions about a document with plain decoding, with prompt lookup and with
// a draft model, and checks that their tokens are equal.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <latch>
#include <utility>

#include "base/file.h"
#include "cli/model_options.h"
#include "engine/executor.h"
#include "model/draft_model.h"
#include "probe_main.h"

namespace seqsplit {
namespace {

using Clock = std::chrono::steady_clock;

struct Options {
  ModelOptions model;
  std::string draft_model_name;
  std::string document_path;
  std::vector<std::string> questions;
  size_t byte_count = 7000;
  int max_token_count = 200;
  int min_token_count = 0;
  int session_count = 1;
  int round_count = 3;
  float temperature = 0;
  bool skips_plain_decoding = false;
};

struct Method {
  std::string name;
  int max_proposed_count = Executor::kMaxProposedTokenCount;
  DraftSettings draft;
};

struct Answers {
  std::vector<std::string> serialized_tokens;  // By session.
  std::vector<TokenId> first_session_tokens;
  // Of the steps that follow a step with all sessions.
  int token_count = 0;
  int session_step_count = 0;
  double session_seconds = 0;
};

Result<wire::ResponseHeader> BuildHeader(const Model& model, const Options& options,
                                         const std::string& text) {
  const std::vector<ChatMessage> messages = {{.role = "user", .content = text}};
  SEQSPLIT_ASSIGN_OR_RETURN(const auto prompt, model.tokenizer.EncodeChat(messages));
  wire::ResponseHeader header;
  header.mutable_prompt_tokens()->Add(prompt.begin(), prompt.end());
  Plan plan = {.model_hash = model.config.shape.model_hash};
  plan.slices.push_back({0, header.prompt_tokens_size()});
  *header.mutable_plan() = EncodePlan(plan);
  header.mutable_sampling()->set_temperature(options.temperature);
  header.mutable_sampling()->set_top_p(1);
  header.mutable_sampling()->set_min_tokens(options.min_token_count);
  header.mutable_sampling()->set_max_tokens(options.max_token_count);
  return header;
}

// Returns the end of the prompt's blocks that all sessions import.
int GetContextEnd(const wire::ResponseHeader& header) {
  return (header.prompt_tokens_size() - 1) / kBlockTokenCount * kBlockTokenCount;
}

// Runs `commands`, of which `task_count` start a task, on a new executor.
Status RunCommands(const Model& model, const Options& options, const Method& method,
                   std::vector<ExecutorCommand> commands, int task_count,
                   const Executor::EventCallback& on_event) {
  Status status;
  std::latch tasks_ended(task_count);
  const auto handle_event = [&](const ExecutorEvent& event) {
    const auto* end = std::get_if<TaskEnded>(&event);
    if (end == nullptr) return on_event(event);
    if (!end->status) status = end->status;
    tasks_ended.count_down();
  };
  Executor executor(model, options.model.thread_count, handle_event, {}, method.max_proposed_count);
  executor.SetDraftSettings(method.draft);
  for (ExecutorCommand& command : commands) executor.Submit(std::move(command));
  tasks_ended.wait();
  return status;
}

Result<Answers> GenerateAnswers(const Model& model, const Options& options,
                                wire::ResponseHeader header,
                                const std::vector<ChunkProduced>& context, const Method& method) {
  std::vector<ExecutorCommand> commands;
  for (TaskId task_id = 0; std::cmp_less(task_id, options.session_count); ++task_id) {
    header.mutable_sampling()->set_seed(task_id);
    commands.emplace_back(StartTask{.task_id = task_id,
                                    .header = std::make_shared<wire::ResponseHeader>(header),
                                    .range = {GetContextEnd(header), header.prompt_tokens_size()},
                                    .generates = true});
    for (const ChunkProduced& chunk : context) {
      commands.emplace_back(ImportChunk{task_id, chunk.span, chunk.layer, chunk.bytes});
    }
  }
  Answers answers = {std::vector<std::string>(options.session_count)};
  std::optional<Clock::time_point> step_start;
  int step_token_count = 0;
  const auto record_event = [&](const ExecutorEvent& event) {
    if (const auto* token = std::get_if<TokenProduced>(&event)) {
      answers.serialized_tokens[token->task_id] += token->token.SerializeAsString();
      if (token->task_id == 0) answers.first_session_tokens.push_back(token->token.token_id());
      ++step_token_count;
    } else if (const auto* step = std::get_if<DecodeStepCompleted>(&event)) {
      const auto now = Clock::now();
      if (step_start) {
        answers.token_count += step_token_count;
        answers.session_step_count += step->session_count;
        answers.session_seconds +=
            step->session_count * std::chrono::duration<double>(now - *step_start).count();
      }
      if (step_start || step->session_count == options.session_count) step_start = now;
      step_token_count = 0;
    }
  };
  SEQSPLIT_RETURN_IF_ERROR(RunCommands(model, options, method, std::move(commands),
                                       options.session_count, record_event));
  return answers;
}

Status TimeQuestion(const Model& model, const Options& options, std::span<const Method> methods,
                    const std::string& text) {
  SEQSPLIT_ASSIGN_OR_RETURN(const wire::ResponseHeader header, BuildHeader(model, options, text));
  const TokenRange range = {0, GetContextEnd(header)};
  const StartTask prefill = {.header = std::make_shared<wire::ResponseHeader>(header),
                             .range = range,
                             .outputs = {{ContextKind::kRows, range}}};
  std::vector<ChunkProduced> context;
  const auto store_chunk = [&](const ExecutorEvent& event) {
    if (const auto* chunk = std::get_if<ChunkProduced>(&event)) context.push_back(*chunk);
  };
  SEQSPLIT_RETURN_IF_ERROR(RunCommands(model, options, {}, {prefill}, 1, store_chunk));
  std::vector<std::string> expected_tokens;
  for (int round = 0; round < options.round_count; ++round) {
    for (const Method& method : methods) {
      SEQSPLIT_ASSIGN_OR_RETURN(const Answers answers,
                                GenerateAnswers(model, options, header, context, method));
      if (expected_tokens.empty()) {
        expected_tokens = answers.serialized_tokens;
        fmt::print("{} prompt tokens, {} answer tokens: {:?}\n", header.prompt_tokens_size(),
                   answers.first_session_tokens.size(),
                   model.tokenizer.DecodeTokens(answers.first_session_tokens));
      }
      if (answers.serialized_tokens != expected_tokens)
        return MakeError(ErrorCode::kDataCorrupt, "the method {} changed a token", method.name);
      fmt::print("  {:6} {:5.1f} tokens/s a session, {:.2f} tokens a step\n", method.name,
                 answers.token_count / answers.session_seconds,
                 1.0 * answers.token_count / answers.session_step_count);
    }
  }
  return {};
}

Result<std::vector<Method>> ListMethods(const Model& model, const Options& options) {
  std::vector<Method> methods;
  if (!options.skips_plain_decoding) methods.push_back({.name = "plain", .max_proposed_count = 0});
  methods.push_back({.name = "lookup"});
  if (options.draft_model_name.empty()) return methods;
  LoadOptions load_options = options.model.GetLoadOptions();
  load_options.weight_bit_count = kDraftWeightBitCount;
  SEQSPLIT_ASSIGN_OR_RETURN(auto draft_model, LoadModel(options.draft_model_name, load_options));
  if (!CanDraftTokens(*draft_model, model)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--draft-model {} has another vocabulary, or too few positions",
                     options.draft_model_name);
  }
  methods.push_back({.name = "draft",
                     .draft = {std::move(draft_model), kMaxDraftSessionCount,
                               std::make_shared<DraftCounters>()}});
  return methods;
}

Status RunBenchmark(const Options& options) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto model, options.model.Load());
  SEQSPLIT_ASSIGN_OR_RETURN(const auto methods, ListMethods(*model, options));
  SEQSPLIT_ASSIGN_OR_RETURN(std::string document, ReadFile(options.document_path));
  document = document.substr(0, document.find('\n', options.byte_count));
  for (const std::string& question : options.questions) {
    SEQSPLIT_RETURN_IF_ERROR(
        TimeQuestion(*model, options, methods, fmt::format("{}\n\n{}", document, question)));
  }
  return {};
}

}  // namespace
}  // namespace seqsplit

int main(int argument_count, char** arguments) {
  seqsplit::Options options;
  CLI::App parser("Time decode without and with speculation");
  options.model.AddOptions(parser);
  parser.add_option("--draft-model", options.draft_model_name, "Name or directory");
  parser.add_flag("--skip-plain", options.skips_plain_decoding, "Start with prompt lookup");
  parser.add_option("document", options.document_path, "Text of at least 64 tokens")->required();
  parser.add_option("questions", options.questions)->required();
  parser.add_option("--bytes", options.byte_count,
                    "The document ends with the line at this offset");
  parser.add_option("--max-tokens", options.max_token_count)->check(CLI::PositiveNumber);
  parser.add_option("--min-tokens", options.min_token_count)->check(CLI::NonNegativeNumber);
  parser.add_option("--sessions", options.session_count, "Each has its own seed")
      ->check(CLI::PositiveNumber);
  parser.add_option("--rounds", options.round_count)->check(CLI::PositiveNumber);
  parser.add_option("--temperature", options.temperature);
  return seqsplit::RunProbeMain(parser, argument_count, arguments,
                                [&] { return seqsplit::RunBenchmark(options); });
}
