#include "api/requests/chat_options.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace seqsplit {
namespace {

using nlohmann::json;
using nlohmann::ordered_json;

constexpr char kVariablesName[] = "chat_template_kwargs";
constexpr std::string_view kEfforts[] = {"none", "minimal", "low", "medium",
                                         "high", "xhigh",   "max"};
// The server sets these template variables.
constexpr std::string_view kReservedNames[] = {"messages",    "tools",     "add_generation_prompt",
                                               "bos_token",   "eos_token", "raise_exception",
                                               "strftime_now"};

std::optional<std::string> GetEffort(RequestFields& fields, std::string_view name) {
  std::optional<std::string> effort = fields.GetString(name);
  if (effort && std::ranges::count(kEfforts, *effort) == 0) {
    fields.RejectValue(name, fmt::format("one of {}", fmt::join(kEfforts, ", ")));
  }
  return effort;
}

ApiResult<std::optional<std::string>> ParseReasoningEffort(RequestFields& fields) {
  std::optional<std::string> effort = GetEffort(fields, "reasoning_effort");
  const json* value = fields.GetJson("reasoning");
  if (value == nullptr) return effort;
  RequestFields reasoning(*value, "reasoning");
  const std::optional<std::string> nested_effort = GetEffort(reasoning, "effort");
  reasoning.IgnoreFields({"summary", "generate_summary"});
  SEQSPLIT_RETURN_IF_ERROR(reasoning.Finish());
  return nested_effort ? nested_effort : effort;
}

}  // namespace

ApiResult<ChatOptions> ParseChatOptions(RequestFields& fields, std::string_view body_text,
                                        const Tokenizer& tokenizer) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::optional<std::string> effort, ParseReasoningEffort(fields));
  ChatOptions options{.enable_thinking = effort && *effort != "none"};
  ordered_json variables;
  if (effort && tokenizer.IsUsedByChatTemplate("reasoning_effort")) {
    variables["reasoning_effort"] = *effort;
  }
  if (const json* value = fields.GetJson(kVariablesName)) {
    RequestFields arguments(*value, kVariablesName);
    for (const char* name : {"thinking", "enable_thinking"}) {
      options.enable_thinking = arguments.GetBool(name).value_or(options.enable_thinking);
    }
    for (const auto& [name, argument] : value->items()) {
      if (tokenizer.IsUsedByChatTemplate(name) && std::ranges::count(kReservedNames, name) == 0) {
        arguments.IgnoreFields({name});
      }
    }
    SEQSPLIT_RETURN_IF_ERROR(arguments.Finish());
    variables.update(ParseParameterInOrder(body_text, kVariablesName));
  }
  if (!variables.empty()) options.variables_json = variables.dump();
  return options;
}

}  // namespace seqsplit
