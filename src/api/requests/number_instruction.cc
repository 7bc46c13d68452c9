#include "api/requests/number_instruction.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "grammar/number_separator.h"

namespace seqsplit {
namespace {

using nlohmann::ordered_json;

// The prompt states "integer" as this type too.
constexpr std::string_view kNumberType = R"("number")";

constexpr size_t kMaxNumberByteCount = 24;
// Each takes about 20 tokens.
constexpr size_t kMaxStatedNumberCount = 16;

// Returns a sentence such as `"1.975,50" means 1975.50. ` for each number with point groups.
// Returns none if there are too many: a model would copy a stated value for an unstated one.
std::string FormatNumberValues(std::span<const ChatMessage> messages) {
  std::set<std::string_view> stated_numbers;
  std::string sentences;
  for (const ChatMessage& message : messages) {
    for (const std::string_view number : ListPointGroupedNumbers(message.content)) {
      if (number.size() > kMaxNumberByteCount || !stated_numbers.insert(number).second) continue;
      if (stated_numbers.size() > kMaxStatedNumberCount) return {};
      std::string value(number);
      std::erase(value, '.');
      std::ranges::replace(value, ',', '.');
      sentences += fmt::format(R"("{}" means {}. )", number, value);
    }
  }
  return sentences;
}

void AppendInstruction(ordered_json& schema, const std::string& number_values) {
  if (!schema.is_object() || !schema.dump().contains(kNumberType)) return;
  ordered_json& description = schema["description"];
  description = (description.is_string() ? description.get<std::string>() + " " : "") +
                number_values + "Write each number without thousands separators.";
}

}  // namespace

ChatOptions AddNumberInstruction(ChatOptions options, std::span<const ChatMessage> messages) {
  std::string& instruction = options.format_instruction;
  if (!instruction.contains(kNumberType) && !options.tools_json.contains(kNumberType))
    return options;
  if (std::ranges::none_of(messages, HasPointGroupedAmount, &ChatMessage::content)) return options;
  if (instruction.contains(kNumberType)) {
    const size_t offset = instruction.find('{');
    ordered_json schema = ordered_json::parse(instruction.substr(offset));
    std::string number_values = FormatNumberValues(messages);
    if (!number_values.empty() && instruction.contains(R"("string")"))
      number_values.insert(0, "Copy the text of strings unchanged. ");
    AppendInstruction(schema, number_values);
    instruction.replace(offset, std::string::npos, schema.dump());
  }
  if (!options.tools_json.empty()) {
    // Tool definitions precede the documents, so values there would enter a shared context.
    ordered_json tools = ordered_json::parse(options.tools_json);
    for (ordered_json& tool : tools) AppendInstruction(tool.at("function").at("parameters"), "");
    options.tools_json = tools.dump();
  }
  return options;
}

}  // namespace seqsplit
