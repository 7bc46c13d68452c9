#include "grammar/bounded_parser.h"

#include <cpp/earley_parser.h>
#include <gtest/gtest.h>
#include <xgrammar/xgrammar.h>

#include <nlohmann/json.hpp>
#include <random>

#include "grammar/json_schema.h"
#include "grammar/test_support.h"

namespace seqsplit {
namespace {

using nlohmann::ordered_json;

std::string NormalizeText(const ordered_json& schema) {
  SchemaUsage usage;
  return NormalizeSchema(schema, ValueNotation::kJson, usage).value().json_text;
}

std::string BuildTag(const AnswerStructure& structure,
                     const std::optional<ThinkingMarkers>& markers = {}) {
  return BuildAnswerGrammar(structure, markers, Tokenizer::CreateByteTokenizer()).structural_tag();
}

BoundedParser CreateParser(const std::string& tag) {
  return BoundedParser(std::make_shared<GrammarAutomaton>(GrammarAutomaton::Compile(tag).value()));
}

// Commits `byte`, and returns the number of steps that it took.
int64_t AppendByte(BoundedParser& parser, uint8_t byte) {
  parser.DiscardPositions();
  const BoundedParser::Position position = parser.ReadByte(parser.GetCommittedPosition(), byte);
  EXPECT_TRUE(position.IsAllowed()) << byte;
  parser.CommitPosition(position);
  return position.step_count;
}

void CompareRandomWalk(const std::string& tag, const xgrammar::Grammar& grammar, int seed) {
  BoundedParser parser = CreateParser(tag);
  xgrammar::EarleyParser expected_parser(grammar);
  std::minstd_rand generator(seed);
  for (std::string text; text.size() < 200;) {
    ASSERT_EQ(parser.GetCommittedPosition().can_end, expected_parser.IsCompleted()) << text;
    std::string allowed_bytes;
    for (int byte = 0; byte < 256; ++byte) {
      const bool is_expected = expected_parser.Advance(byte);
      if (is_expected) expected_parser.PopLastStates(1);
      ASSERT_EQ(parser.ReadByte(parser.GetCommittedPosition(), byte).IsAllowed(), is_expected)
          << text << " and byte " << byte;
      const size_t weight = std::string_view("\",]}<").contains(static_cast<char>(byte)) ? 30 : 1;
      if (is_expected) allowed_bytes.append(weight, static_cast<char>(byte));
    }
    if (allowed_bytes.empty()) return;
    text += allowed_bytes[generator() % allowed_bytes.size()];
    expected_parser.Advance(text.back());
    AppendByte(parser, text.back());
  }
}

TEST(BoundedParserTest, AllowsTheSameBytesAsTheParserOfTheLibrary) {
  const std::string schema =
      NormalizeText(ordered_json::parse(R"({"required": ["a"], "properties": {
      "a": {"type": "array", "minItems": 2, "maxItems": 300, "items": {"anyOf": [
          {"type": "integer", "multipleOf": 3}, {"type": "number"}, {"$ref": "#"}]}},
      "b": {"type": "string", "pattern": "(a*b?){2,3}[c-e]+"}, "c": {"type": "string", "format": "hostname"},
      "d": {"type": "string", "format": "email"}, "e": {"enum": [1, 12, "1"]}},
      "additionalProperties": true})"));
  const AnswerStructure json_structure{.text_schema = schema};
  const AnswerStructure tool_structure{.has_tool_definitions = true,
                                       .tools = {{"f", schema}, {"fg", schema}},
                                       .requires_call = true,
                                       .call_syntax = *FindToolCallSyntax("<|tool_call>")};
  AnswerStructure optional_structure = tool_structure;
  optional_structure.requires_call = false;
  const ThinkingMarkers markers{"<t", "</", "<r", "<e"};
  for (const std::string& tag : {BuildTag(json_structure), BuildTag(json_structure, markers),
                                 BuildTag(tool_structure), BuildTag(optional_structure)}) {
    xgrammar::GrammarCompiler compiler(xgrammar::TokenizerInfo(std::vector<std::string>()), 1,
                                       false);
    const xgrammar::Grammar grammar = compiler.CompileStructuralTag(tag).GetGrammar();
    for (int seed = 1; seed <= 10; ++seed) CompareRandomWalk(tag, grammar, seed);
  }
}

TEST(BoundedParserTest, KeepsEveryAlternativeOfALongAnswerAndOfAWideSchema) {
  ordered_json alternatives;
  for (int index = 0; index < 500; ++index) {
    alternatives.push_back(
        {{"properties", {{"kind", {{"const", index}}}}}, {"required", {"kind"}}});
  }
  BoundedParser parser = CreateParser(
      BuildTag({.text_schema = NormalizeText({{"items", {{"anyOf", alternatives}}}})}));
  for (int index = 0; index < 500; ++index) {
    const std::string text = fmt::format("{}{{\"kind\": {}}}", index == 0 ? '[' : ',', index);
    for (const char byte : text) AppendByte(parser, byte);
  }
  AppendByte(parser, ']');
  EXPECT_TRUE(parser.GetCommittedPosition().can_end);
  EXPECT_FALSE(parser.GetCommittedPosition().has_dropped_alternatives);
}

TEST(BoundedParserTest, CompletesAnAmbiguousAnswerInBoundedSteps) {
  ordered_json alternatives;
  for (int index = 0; index < 120; ++index) {
    alternatives.push_back({{"items", {{"$ref", "#"}}}, {"maxItems", 100 + index}});
  }
  BoundedParser parser =
      CreateParser(BuildTag({.text_schema = NormalizeText({{"anyOf", alternatives}})}));
  for (const char byte : std::string(500, '[') + std::string(500, ']')) {
    ASSERT_LT(AppendByte(parser, byte), 100'000);
  }
  EXPECT_TRUE(parser.GetCommittedPosition().has_dropped_alternatives);
  EXPECT_TRUE(parser.GetCommittedPosition().can_end);
}

}  // namespace
}  // namespace seqsplit
