#include "api/requests/number_instruction.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "grammar/number_separator.h"
#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

using nlohmann::ordered_json;

// The prompt states "integer" as this type too.
constexpr std::string_view kNumberType = R"("number")";

constexpr size_t kMaxNumberByteCount = 24;
// Each takes about 20 tokens.
constexpr size_t kMaxStatedNumberCount = 16;

// Returns whether `schemas` has a numeric property whose name is that of an identifier. With any
// other, a stated value for "07102" could only remove the zero from a string.
bool HasNumericIdentifier(std::string_view schemas) {
  static const TextPattern kProperty(
      R"((?i)(?:zip|postal|postcode|plz|phone|telef|fax|account|konto|code|number|nummer|[_"]id\b))"
      R"([^"]{0,40}+":\{[^{}]{0,400}?(?:"anyOf":\[\{)?"type":\[?"number")");
  return kProperty.OccursIn(schemas);
}

// Returns a sentence such as "1.975,50 = 1975.50." for each number with point groups, and if
// `states_identifiers`, for each with a leading zero, after which JSON allows no digit. Returns
// none if there are too many: a model would copy a stated value for an unstated one.
std::string FormatNumberValues(std::span<const ChatMessage> messages, bool states_identifiers) {
  static const TextPattern kIdentifier(
      R"((?<![\w.,/:-])(?=\d{4})0{1,12}+([1-9]\d{0,17}+)(?!\w|[.,/:-]\d))");
  std::set<std::string_view> stated_numbers;
  std::vector<std::string> sentences, ambiguous_sentences;
  for (const ChatMessage& message : messages) {
    for (const auto [number, is_ambiguous] : ListPointGroupedNumbers(message.content)) {
      if (number.size() > kMaxNumberByteCount || !stated_numbers.insert(number).second) continue;
      if (stated_numbers.size() > kMaxStatedNumberCount) return {};
      std::string value(number);
      std::erase(value, '.');
      std::ranges::replace(value, ',', '.');
      if (is_ambiguous) {
        ambiguous_sentences.push_back(
            fmt::format("{0} = {1} or {0}, whichever is plausible.", number, value));
      } else {
        sentences.push_back(fmt::format("{} = {}.", number, value));
      }
    }
    if (!states_identifiers) continue;
    for (const TextPattern::Match& match : kIdentifier.FindAllMatches(message.content)) {
      if (!stated_numbers.insert(match[0]).second) continue;
      if (stated_numbers.size() > kMaxStatedNumberCount) return {};
      sentences.push_back(fmt::format("{} = {}.", match[0], match[1]));
    }
  }
  std::ranges::move(ambiguous_sentences, std::back_inserter(sentences));
  return fmt::to_string(fmt::join(sentences, " "));
}

}  // namespace

ChatOptions AddNumberInstruction(ChatOptions options, std::span<const ChatMessage> messages) {
  std::string& instruction = options.format_instruction;
  if (!instruction.contains(kNumberType) && !options.tools_json.contains(kNumberType))
    return options;
  const std::string number_values = FormatNumberValues(
      messages, HasNumericIdentifier(instruction) || HasNumericIdentifier(options.tools_json));
  if (number_values.empty()) return options;
  if (instruction.empty()) {
    // Tool definitions precede the documents, so values there would enter a shared context.
    instruction = fmt::format("{}{})", kNumberValuesOpening, number_values);
  } else if (const size_t offset = instruction.find('{'); offset != std::string::npos) {
    ordered_json schema = ordered_json::parse(instruction.substr(offset));
    ordered_json& description = schema["description"];
    description =
        (description.is_string() ? description.get<std::string>() + " " : "") + number_values;
    instruction.replace(offset, std::string::npos, schema.dump());
  } else {
    instruction += " " + number_values;
  }
  return options;
}

}  // namespace seqsplit
