#include "api/requests/schema_trial.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <functional>
#include <new>
#include <random>

#include "api/answers/record_metadata.h"
#include "api/requests/structure_request.h"
#include "base/child_process.h"
#include "base/crypto.h"
#include "grammar/automaton_cache.h"
#include "grammar/grammar_matcher.h"

namespace seqsplit {
namespace {

using nlohmann::json;
using nlohmann::ordered_json;

constexpr const char* kSchemaParameters[] = {"response_format", "text", "tools"};
constexpr size_t kMaxCachedTrialCount = 4096;
constexpr int kMaxCpuSeconds = 10;
constexpr std::chrono::seconds kTrialTimeout(60);
// A node runs two compilations at a time, outside its memory budget.
constexpr size_t kMaxMemoryBytes = kMaxCompilationBytes;
// Less than a thread of the node has, so that what passes here cannot overflow its stack.
constexpr size_t kMaxStackBytes = size_t{1} << 20;
constexpr int kSampledByteCount = 512;
constexpr char kMemoryProblem[] = "it needs too much memory";

// The `text` of /v1/tokenize is a string.
bool CanHaveSchema(const json& body, const char* name) {
  return body.contains(name) && body[name].is_structured();
}

// Returns why the node must not match `structure`, or an empty string.
const char* FindStructureProblem(const AnswerStructure& structure) {
  const Tokenizer tokenizer = Tokenizer::CreateByteTokenizer();
  Result<GrammarMatcher> matcher =
      GrammarMatcher::Compile(BuildAnswerGrammar(structure, {}, tokenizer), tokenizer);
  // This process has no other automaton, so no node would ever have room for this one.
  if (!matcher) return matcher.error().code == ErrorCode::kBusy ? kMemoryProblem : "";
  std::minstd_rand generator;
  std::vector<float> logits(tokenizer.GetVocabularySize());
  for (int index = 0; index < kSampledByteCount && !matcher->HasDroppedAlternatives(); ++index) {
    std::ranges::generate(logits, [&] { return static_cast<float>(generator()); });
    const std::vector<TokenId> tokens = matcher->FindBestTokens(logits, 1);
    if (tokens.empty() || tokenizer.IsEndOfSequence(tokens[0])) break;
    matcher->TryAppendToken(tokens[0]);
  }
  return matcher->HasDroppedAlternatives() ? "too many of its alternatives match the same text"
                                           : "";
}

// Allocates no memory. The line end distinguishes a result from a crash.
void PrintTrialResult(const char* failure_cause) {
  std::puts(failure_cause);
  std::fflush(stdout);
}

void LimitResources() {
  prctl(PR_SET_DUMPABLE, 0);
  const rlimit cpu_limit{kMaxCpuSeconds, kMaxCpuSeconds + 1};
  setrlimit(RLIMIT_CPU, &cpu_limit);
  if (kIsSanitized) return;
  SetResourceLimit(RLIMIT_STACK, kMaxStackBytes);
  SetResourceLimit(RLIMIT_DATA, kMaxMemoryBytes);
  std::set_new_handler([] {
    PrintTrialResult(kMemoryProblem);
    std::_Exit(0);
  });
}

}  // namespace

bool CanHaveSchemas(const json& body) {
  return std::ranges::any_of(kSchemaParameters, std::bind_front(CanHaveSchema, std::cref(body)));
}

ApiStatus SchemaTrials::CheckRequest(const json& body, std::string_view body_text,
                                     const ToolCallSyntax& call_syntax) {
  const auto can_have_schema = std::bind_front(CanHaveSchema, std::cref(body));
  const auto* first_name = std::ranges::find_if(kSchemaParameters, can_have_schema);
  if (command_.empty() || first_name == std::end(kSchemaParameters)) return {};
  ordered_json input = {{"metadata", EncodeRecordMetadata({.call_syntax = call_syntax})}};
  for (const char* name : kSchemaParameters) {
    if (!can_have_schema(name)) continue;
    SEQSPLIT_ASSIGN_OR_RETURN(input[name], ReadSchemaParameter(body[name], body_text, name));
  }
  for (const char* name : {"tool_choice", "parallel_tool_calls"}) {
    if (body.contains(name)) input[name] = body[name];
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string cause, FindOrRunTrial(input.dump()));
  if (!cause.empty()) return MakeSchemaError("schema_too_large", *first_name, cause);
  return {};
}

Result<std::string> SchemaTrials::FindOrRunTrial(const std::string& input) {
  const std::string hash = ComputeSha256(input);
  if (const std::scoped_lock lock(mutex_); causes_by_input_hash_.contains(hash)) {
    return causes_by_input_hash_.at(hash);
  }
  SEQSPLIT_ASSIGN_OR_RETURN(std::string cause, RunChildProcess(input));
  const std::scoped_lock lock(mutex_);
  if (causes_by_input_hash_.size() >= kMaxCachedTrialCount) causes_by_input_hash_.clear();
  causes_by_input_hash_[hash] = cause;
  return cause;
}

Result<std::string> SchemaTrials::RunChildProcess(const std::string& input) const {
  ChildProcess child;
  // The executable can need this process's LD_LIBRARY_PATH.
  if (const Status status = child.StartProgram(command_, input, environ); !status) {
    return MakeError(ErrorCode::kUnavailable, "cannot start the process that checks schemas: {}",
                     status.error().message);
  }
  const auto timeout_time = std::chrono::steady_clock::now() + kTrialTimeout;
  std::string output;
  while (!output.ends_with('\n') && std::chrono::steady_clock::now() < timeout_time &&
         child.ReadOutput(output, std::chrono::seconds(1))) {
  }
  const int status = child.EndProcess(SIGKILL);
  if (output.ends_with('\n')) return output.substr(0, output.size() - 1);
  switch (WIFSIGNALED(status) ? WTERMSIG(status) : 0) {
    case SIGXCPU:
      return fmt::format("it needs more than {} s of CPU time", kMaxCpuSeconds);
    case SIGABRT:
    case SIGBUS:
    case SIGFPE:
    case SIGILL:
    case SIGSEGV:
      return fmt::format("it ends the grammar library with signal {}", WTERMSIG(status));
    default:  // The cause is this machine, not the schema.
      return MakeError(ErrorCode::kUnavailable,
                       "the process that checks schemas gave no result; its wait status is {}",
                       status);
  }
}

void RunSchemaTrial() {
  LimitResources();
  const std::string input_text = ordered_json::parse(stdin).dump();
  const json input = json::parse(input_text);
  const ToolCallSyntax call_syntax =
      DecodeRecordMetadata(input.at("metadata").get<std::string>()).call_syntax.value();
  // At most one of the dialects accepts a given parameter.
  for (const ApiDialect dialect : {ApiDialect::kChat, ApiDialect::kResponses}) {
    RequestFields fields(input);
    ChatOptions options;
    auto request = ParseStructureRequest(fields, input_text, dialect, call_syntax, options);
    if (!request || !request->structure.IsConstrained()) continue;
    AnswerStructure& structure = request->structure;
    // Random text would never start a call.
    structure.requires_call |= structure.text_schema.empty();
    if (const char* problem = FindStructureProblem(structure); *problem != '\0') {
      return PrintTrialResult(problem);
    }
  }
  PrintTrialResult("");
}

}  // namespace seqsplit
