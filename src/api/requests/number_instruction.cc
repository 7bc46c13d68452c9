#include "api/requests/number_instruction.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "grammar/number_separator.h"

namespace seqsplit {
namespace {

using nlohmann::ordered_json;

// The prompt states "integer" as this type too.
constexpr std::string_view kNumberType = R"("number")";

void AppendInstruction(ordered_json& schema) {
  if (!schema.is_object() || !schema.dump().contains(kNumberType)) return;
  ordered_json& description = schema["description"];
  description = (description.is_string() ? description.get<std::string>() + " " : "") +
                "Write each number without thousands separators.";
}

}  // namespace

ChatOptions AddNumberInstruction(ChatOptions options, std::span<const ChatMessage> messages) {
  std::string& instruction = options.format_instruction;
  if ((!instruction.contains(kNumberType) && !options.tools_json.contains(kNumberType)) ||
      std::ranges::none_of(messages, UsesPointGroups, &ChatMessage::content))
    return options;
  if (const size_t offset = instruction.find('{'); offset != std::string::npos) {
    ordered_json schema = ordered_json::parse(instruction.substr(offset));
    AppendInstruction(schema);
    instruction.replace(offset, std::string::npos, schema.dump());
  }
  if (!options.tools_json.empty()) {
    ordered_json tools = ordered_json::parse(options.tools_json);
    for (ordered_json& tool : tools) AppendInstruction(tool.at("function").at("parameters"));
    options.tools_json = tools.dump();
  }
  return options;
}

}  // namespace seqsplit
