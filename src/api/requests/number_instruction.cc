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

// Returns whether `schemas` has no string, from which a model would remove the zero of "07102" too,
// and a property whose name is that of an identifier.
bool HasOnlyNumericIdentifiers(std::string_view schemas) {
  static const TextPattern kName(
      R"re((?i)(?:zip|plz|phone|telefon|fax|account|konto|code|number|nummer|[_"]id)":\{)re");
  return !schemas.contains(R"("string")") && kName.OccursIn(schemas);
}

// Returns a rule for all numbers if `messages` have one such as 1.975,50, and none with a decimal
// point, which a model would drop too. A section number or a date is no value.
std::string FormatSeparatorRule(std::span<const ChatMessage> messages) {
  static const TextPattern kNumberWithPoint(
      R"((?<![\d.,])\d{1,2}(?:\.\d|(?:\.\d{1,2}){2,}+|\.\d\d?\.\d{4})(?![.,]?\d| ?%)(*SKIP)(*FAIL))"
      R"(|(?:(?:§|(?i:section|clause|artikel|article|ziffer|punkt|nr\.)) ?\d{1,2}\.\d\d\b)"
      R"(|(?m:^)\d{1,2}\.\d\d(?=\.?[ \t]++[A-Z][a-z]))(*SKIP)(*FAIL))"
      R"(|\d[\d,]*+(*SKIP)\.\d[\d.,]*+)");
  bool has_certain_number = false;
  for (const ChatMessage& message : messages) {
    std::set<const char*> grouped_numbers;
    for (const auto [number, is_ambiguous] : ListPointGroupedNumbers(message.content)) {
      grouped_numbers.insert(number.data());
      has_certain_number |= !is_ambiguous;
    }
    for (const TextPattern::Match& match : kNumberWithPoint.FindAllMatches(message.content)) {
      if (!grouped_numbers.contains(match[0].data())) return {};
    }
  }
  return has_certain_number ? "Write each number without thousands separators." : "";
}

// Returns a sentence such as "1.975,50 = 1975.50." for each number with point groups, and if
// `states_identifiers`, for each with a leading zero, after which JSON allows no digit. If there
// are too many, a model does not find the right one, so it returns FormatSeparatorRule's result.
std::string FormatNumberValues(std::span<const ChatMessage> messages, bool states_identifiers) {
  static const TextPattern kIdentifier(
      R"((?<![\w.,/:-])(?=\d{4})0{1,12}+([1-9]\d{0,17}+)(?!\w|[.,/:-]\d))");
  std::set<std::string_view> stated_numbers;
  std::vector<std::string> sentences, ambiguous_sentences;
  for (const ChatMessage& message : messages) {
    for (const auto [number, is_ambiguous] : ListPointGroupedNumbers(message.content)) {
      if (number.size() > kMaxNumberByteCount || !stated_numbers.insert(number).second) continue;
      if (stated_numbers.size() > kMaxStatedNumberCount) return FormatSeparatorRule(messages);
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
  }
  std::set<std::string> identifier_sentences;
  for (const ChatMessage& message : messages.first(states_identifiers ? messages.size() : 0)) {
    for (const TextPattern::Match& match : kIdentifier.FindAllMatches(message.content)) {
      if (identifier_sentences.size() > kMaxStatedNumberCount) break;
      identifier_sentences.insert(fmt::format("{} = {}.", match[0], match[1]));
    }
  }
  if (stated_numbers.size() + identifier_sentences.size() <= kMaxStatedNumberCount)
    std::ranges::copy(identifier_sentences, std::back_inserter(sentences));
  std::ranges::move(ambiguous_sentences, std::back_inserter(sentences));
  return fmt::to_string(fmt::join(sentences, " "));
}

}  // namespace

ChatOptions AddNumberInstruction(ChatOptions options, std::span<const ChatMessage> messages) {
  std::string& instruction = options.format_instruction;
  if (!instruction.contains(kNumberType) && !options.tools_json.contains(kNumberType))
    return options;
  const std::string number_values =
      FormatNumberValues(messages, HasOnlyNumericIdentifiers(instruction + options.tools_json));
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
