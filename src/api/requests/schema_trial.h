#pragma once

// The grammar library is not hardened against its input. So a child process compiles and matches a
// request's schemas before the node does.

#include <map>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "api/http/api_error.h"
#include "tokenizer/tool_call_syntax.h"

namespace seqsplit {

bool CanHaveSchemas(const nlohmann::json& body);

// Starts the trials, and caches their results. Thread-safe.
class SchemaTrials {
 public:
  // The program of `command` calls RunSchemaTrial. If `command` is empty, no trial runs.
  explicit SchemaTrials(std::vector<std::string> command) : command_(std::move(command)) {}

  // `body_text` is the JSON text of `body`. Blocks during a trial. Fails with status 400 if the
  // request's schemas crash the child or exceed its limits, and with 503 if it cannot run.
  ApiStatus CheckRequest(const nlohmann::json& body, std::string_view body_text,
                         const ToolCallSyntax& call_syntax);

 private:
  // Both return the cause of the trial's failure, which is empty if it passed.
  Result<std::string> FindOrRunTrial(const std::string& input);
  Result<std::string> RunChildProcess(const std::string& input) const;

  const std::vector<std::string> command_;
  std::mutex mutex_;
  std::map<std::string, std::string> causes_by_input_hash_;
};

// The child's part: lowers this process's resource limits, reads the schemas from standard input,
// and prints the result. A schema that ParseStructureRequest refuses passes its trial.
void RunSchemaTrial();

}  // namespace seqsplit
