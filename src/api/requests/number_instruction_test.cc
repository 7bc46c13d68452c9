#include "api/requests/number_instruction.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <regex>

#include "selection/message_parts.h"

namespace seqsplit {
namespace {

// Returns the values that the instruction for `content` states without an alternative.
std::vector<double> ListStatedValues(const std::string& content) {
  const ChatMessage message{.role = "user", .content = content};
  const std::string instruction =
      AddNumberInstruction({.format_instruction = R"(Schema: {"type":"number"})"}, {&message, 1})
          .format_instruction;
  static const std::regex kValue(R"( = ([\d.]*\d)\.[ "])");
  std::vector<double> values;
  for (std::sregex_iterator match(instruction.begin(), instruction.end(), kValue), end;
       match != end; ++match)
    values.push_back(std::stod(match->str(1)));
  return values;
}

TEST(NumberInstructionTest, StatesTheValueOfEachNumberWhosePointsSeparateGroups) {
  for (const auto& [content, expected] : std::vector<std::pair<const char*, std::vector<double>>>{
           {"1.1 Miete: 1.975,50 €", {1975.5}},
           {"1.975,50 €", {1975.5}},
           {"Rent;1.975,50\nAgain: 1.975,50", {1975.5}},
           {"12.975.300,25 EUR", {12975300.25}},
           {"Total: 12.975.300,25", {12975300.25}},
           {"12.975.300,25", {12975300.25}},
           {"EUR 1.975.000", {1975000}},
           {"1.975% of 1.975,50 €", {1975.5}}}) {
    EXPECT_EQ(ListStatedValues(content), expected) << content;
  }
}

TEST(NumberInstructionTest, StatesNoValueForADecimalNumberOrAnAddress) {
  for (const char* content : {"Acme,4.125,36",
                              "rate,months\n4.125,36",
                              "[4.125,36]",
                              "[4.125,4.250,4.375]",
                              "48.137,11.575",
                              "EUR 1.085 for a dollar",
                              "EUR 1.085 per pound, and a fee of 80,50 €",
                              "0.125 € und 80,50 €",
                              "The parcel has 2.375 acres.",
                              "| Société Générale | 101.250 |",
                              "Banco de Chile 98.125",
                              "Hard hat price: 4.125",
                              "façade: 1.125",
                              "José's flat: 45.125 m²",
                              "Der Kurs beträgt 1.085, die Gebühr CHF 12.50",
                              "CPF 123.456.789-09",
                              "UID CHE-123.456.789",
                              "Das Patent ist EP 1.234.567",
                              "Das Aktenzeichen ist 1.250/27",
                              "Punch die: Ø 1.250 in",
                              "Der Server ist 192.168.100.200"}) {
    EXPECT_EQ(ListStatedValues(content), std::vector<double>()) << content;
  }
}

TEST(NumberInstructionTest, IsOmittedForOtherNumbersWithAPoint) {
  const ChatOptions options{.format_instruction = R"(Schema: {"type":"number"})"};
  for (const char* content :
       {"Patent EP 1.234.567 costs $480.50", "$480.50 or 80,50 €", "Son 17.125 pesos por dólar.",
        "O contrato é regido pela Lei 8.245.", "Se entregarán 12.000 unidades."}) {
    const ChatMessage message{.role = "user", .content = content};
    EXPECT_EQ(AddNumberInstruction(options, {&message, 1}).format_instruction,
              options.format_instruction);
  }
}

TEST(NumberInstructionTest, StatesBothValuesOfAnAmbiguousAmountOrArea) {
  for (const char* content :
       {"Miete: 1.250 €", "€1.250 and €80.50", "Fläche: 1.250 m²", "1.250 qm"}) {
    const ChatMessage message{.role = "user", .content = content};
    EXPECT_EQ(
        AddNumberInstruction({.format_instruction = R"({"type":"number"})"}, {&message, 1})
            .format_instruction,
        R"({"type":"number","description":"1.250 = 1250 or 1.250, whichever is plausible."})");
  }
}

TEST(NumberInstructionTest, StatesValuesForToolsAfterTheQuestion) {
  const ChatMessage message{.role = "user", .content = "1.975,50 €, at the index 104.125?"};
  const std::string tools_json = R"([{"function":{"parameters":{"type":"number"}}}])";
  const ChatOptions options = AddNumberInstruction({.tools_json = tools_json}, {&message, 1});
  EXPECT_EQ(options.tools_json, tools_json);
  EXPECT_EQ(options.format_instruction, "\n\n(Numbers: 1.975,50 = 1975.50.)");
  const std::string prompt_message = message.content + options.format_instruction;
  EXPECT_EQ(SplitMessage(prompt_message, {}, {}).requests,
            SplitMessage(message.content, {}, {}).requests);
}

TEST(NumberInstructionTest, StatesALeadingZerosValueOnlyForANumericIdentifier) {
  const ChatMessage message{.role = "user",
                            .content = "NJ 07102, 415-555-0142, 01.03.2026, 0.0125"};
  const auto add_instruction = [&](const std::string& properties) {
    return AddNumberInstruction({.format_instruction = R"({"properties":)" + properties + "}"},
                                {&message, 1})
        .format_instruction;
  };
  for (const char* properties :
       {R"({"zipCode":{"type":"number"}})", R"({"id":{"anyOf":[{"type":"number"}]}})"})
    EXPECT_TRUE(add_instruction(properties).ends_with(R"("description":"07102 = 7102."})"));
  for (const char* properties : {R"({"zip":{"type":"string"},"page_number":{"type":"number"}})",
                                 R"({"number_of_items":{"type":"number"}})"})
    EXPECT_FALSE(add_instruction(properties).contains("7102"));
}

TEST(NumberInstructionTest, ManyIdentifiersDisplaceNoAmount) {
  ChatMessage message{.role = "user", .content = "1.975,50 €"};
  for (int index = 10; index < 26; ++index) message.content += fmt::format(" 00{}", index);
  EXPECT_EQ(
      AddNumberInstruction({.format_instruction = R"({"zip":{"type":"number"}})"}, {&message, 1})
          .format_instruction,
      R"({"zip":{"type":"number"},"description":"1.975,50 = 1975.50."})");
}

TEST(NumberInstructionTest, StatesAllValuesOrNone) {
  std::string content;
  for (int number = 100; number < 116; ++number) content += fmt::format("1.{},50 € ", number);
  EXPECT_EQ(ListStatedValues(content).size(), 16U);
  EXPECT_EQ(ListStatedValues(content + "2.000,50 €").size(), 0U);
  const auto has_rule = [&](const char* suffix) {
    const ChatMessage message{.role = "user", .content = content + "2.000,50 €. " + suffix};
    return AddNumberInstruction({.format_instruction = R"({"type":"number"})"}, {&message, 1})
        .format_instruction.contains("without thousands separators");
  };
  for (const char* suffix : {"", "§ 3.1 and 5.1.2 apply from 01.03.2026.", "1.250 €, 80,50 €",
                             "§ 3.10, Ziffer 4.12\n5.11 Miete"})
    EXPECT_TRUE(has_rule(suffix)) << suffix;
  for (const char* suffix : {"104.125", "$1,480.50", "4.5%", "Acme,4.125,36", "Lei 8.245"})
    EXPECT_FALSE(has_rule(suffix)) << suffix;
}

}  // namespace
}  // namespace seqsplit
