#include "engine/constrained_sampling.h"

#include <gtest/gtest.h>

#include <array>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "grammar/answer_grammar.h"
#include "grammar/json_schema.h"
#include "grammar/number_separator.h"

namespace seqsplit {
namespace {

TEST(ConstrainedSamplingTest, DrawsAllowedTokensInTheirOriginalProportions) {
  const Tokenizer tokenizer = Tokenizer::CreateByteTokenizer();
  const wire::Grammar grammar =
      BuildAnswerGrammar({.text_schema = R"({"type": "integer"})"}, {}, tokenizer);
  std::vector<float> logits(tokenizer.GetVocabularySize(), -100);
  logits['x'] = std::log(10.0F);
  logits['1'] = std::log(3.0F);
  logits['y'] = std::log(2.0F);
  logits['2'] = 0;
  const auto sample_first_token = [&](const SamplingRequest& request) {
    GrammarMatcher matcher = GrammarMatcher::Compile(grammar, tokenizer).value();
    return SampleAllowedToken(logits, request, matcher).value();
  };
  constexpr int kDrawCount = 4000;
  std::map<TokenId, int> counts;
  for (int position = 0; position < kDrawCount; ++position) {
    ++counts[sample_first_token({.temperature = 1, .position = position})];
  }
  EXPECT_EQ(counts['1'] + counts['2'], kDrawCount);
  EXPECT_NEAR(counts['1'], 0.75 * kDrawCount, 0.025 * kDrawCount);
  EXPECT_EQ(sample_first_token({}), '1');
  EXPECT_EQ(sample_first_token({.temperature = 1, .top_k = 1}), '1');
}

// Returns the answer of a model that prefers each byte of `intended_text`, then the byte after it,
// and then the end of the answer.
std::string SampleAnswer(const char* schema, std::string_view intended_text,
                         std::string_view prompt, int number_rule_version = kNumberRuleVersion,
                         bool ends_number_at_separator = true) {
  const Tokenizer tokenizer = Tokenizer::CreateByteTokenizer();
  wire::Grammar grammar = BuildAnswerGrammar({.text_schema = schema}, {}, tokenizer);
  grammar.set_number_rule_version(number_rule_version);
  if (!ends_number_at_separator) grammar.clear_ends_number_at_separator();
  GrammarMatcher matcher = GrammarMatcher::Compile(grammar, tokenizer).value();
  std::vector<TokenId> prompt_tokens;
  for (const uint8_t byte : prompt) prompt_tokens.push_back(byte);
  for (std::string answer;;) {
    std::vector<float> logits(tokenizer.GetVocabularySize());
    logits[tokenizer.GetEndOfSequenceTokens().front()] = 1;
    if (intended_text.size() > 1) logits[intended_text[1]] = 2;
    if (!intended_text.empty()) logits[intended_text[0]] = 3;
    const TokenId token_id = SampleAllowedToken(logits, {}, matcher, prompt_tokens).value();
    if (tokenizer.IsEndOfSequence(token_id)) return answer;
    answer += static_cast<char>(token_id);
    intended_text.remove_prefix(intended_text.find(answer.back()) + 1);
  }
}

constexpr char kIntegerSchema[] = R"({"type": "integer"})";

TEST(ConstrainedSamplingTest, JoinsDigitsOnlyAcrossAGroupSeparator) {
  for (const auto& [intended_text, prompt, expected] :
       std::vector<std::array<const char*, 3>>{{"975.50", "$975.50.", "975"},
                                               {"975.50", "", "975"},
                                               {"975,50", "975,50 €", "975"},
                                               {"3.125", "3.125%", "3"},
                                               {"10-15", "", "10"},
                                               {"3/4", "", "3"},
                                               {"12:30", "", "12"},
                                               {"2x4", "", "2"},
                                               {"1,250", "", "1250"},
                                               {"1,250", "1, 2. $1,250, due", "1250"},
                                               {"1,250,000.75", "$1,250,000.75", "1250000"},
                                               {"1,25,000", "1,25,000", "125000"},
                                               {"1.250", "1.250 €", "1250"},
                                               {"12.500,40", "12.500,40", "12500"},
                                               {"1.250", "1.250 m², für 12.500,00 €", "1250"},
                                               {"1.250", "1.250 m² für 80,50 €", "1250"},
                                               {"3.125", "3.125 % von 12.500,00 €", "3"},
                                               {"2.375", "2.375 acres for $1,250.00", "2"},
                                               {"4.125", "Acme,4.125,36", "4"},
                                               {"4.125", "[4.125,4.250]", "4"},
                                               {"4'200", "", "4200"}}) {
    EXPECT_EQ(SampleAnswer(kIntegerSchema, intended_text, prompt), expected) << prompt;
  }
}

TEST(ConstrainedSamplingTest, LanguageOfASentenceDecidesWhetherAnIntegerContinuesAfterItsPoint) {
  for (const auto& [prompt, expected] : std::vector<std::array<const char*, 2>>{
           {"Die Fläche beträgt 1.250 m².", "1250"},
           {"La superficie es de 1.250 m². What is the area?", "1250"},
           {"Het perceel is 1.250 m² groot.\n\"1.250\" means 1250.", "1250"},
           {"to be brief<|end_of_role|>Het perceel is 1.250 m² groot.", "1250"},
           {"The Los Angeles parcel of de Vries has 1.250 acres.", "1"},
           {"Área de 1.250 ha por $2,100.50", "1"},
           {"Der Zins ist 1.250 %.", "1"}}) {
    EXPECT_EQ(SampleAnswer(kIntegerSchema, "1.250", prompt), expected) << prompt;
    EXPECT_EQ(SampleAnswer(kIntegerSchema, "1.250", prompt, /*number_rule_version=*/1), "1");
  }
}

TEST(ConstrainedSamplingTest, NeverReplacesAValidNumber) {
  for (const auto& [number, prompt] : std::vector<std::array<const char*, 2>>{
           {"4.125", "Acme,4.125,36"},
           {"4.125", "[4.125,4.250,4.375]"},
           {"48.137", "48.137,11.575"},
           {"1.250", "1.250,00 € for 1000 units"},
           {"1.085", "EUR 1.085 per pound, and a fee of 80,50 €"},
           {"1.9755", "1.975,50 € in thousands"}}) {
    EXPECT_EQ(SampleAnswer(R"({"type": "number"})", number, prompt), number);
  }
}

TEST(ConstrainedSamplingTest, RuleVersion0CompletesANumberWhosePointSeparatesGroups) {
  for (const char* schema : {R"({"type": "number"})", R"({"type": "number", "minimum": 0})"}) {
    SchemaUsage usage;
    const std::string normalized_schema =
        NormalizeSchema(nlohmann::ordered_json::parse(schema), ValueNotation::kJson, usage)
            .value()
            .json_text;
    for (const auto& [intended_text, prompt, expected] :
         std::vector<std::tuple<const char*, const char*, double>>{
             {"1.975,50", "1.1 Miete: 1.975,50 €", 1975.5},
             {"1.975", "1.975,50 €", 1975.5},
             {"1.9755", "1.975,50", 1975.5},
             {"12.975.300,25", "12.975.300,25", 12975300.25},
             {"1.975.000", "1.975.000", 1975000},
             {"1.250", "1.250 € und 80,50 €", 1250},
             {"1.975", "1.975.000 in millions", 1.975},
             {"1.085", "EUR 1.085 for a dollar", 1.085},
             {"1.975", "1.975% of 1.975,50 €", 1.975},
             {"0.125", "0.125 € und 80,50 €", 0.125},
             {"1.5", "1.975,50 €", 1.5}}) {
      EXPECT_EQ(std::stod(SampleAnswer(normalized_schema.c_str(), intended_text, prompt,
                                       /*number_rule_version=*/0)),
                expected)
          << prompt;
    }
  }
  for (const char* schema :
       {R"({"type": "string"})", R"({"type": "string", "pattern": "^[0-9.,]+$"})"})
    EXPECT_EQ(SampleAnswer(schema, R"("1.975,50")", "1.975,50 €"), R"("1.975,50")");
}

TEST(ConstrainedSamplingTest, JoinsDigitsThatTheGrammarRequires) {
  EXPECT_EQ(SampleAnswer(R"({"type": "string", "pattern": "^[0-9]{7}$"})", R"("555-0142")", ""),
            R"("5550142")");
}

TEST(ConstrainedSamplingTest, KeepsAllDigitGroupsOfAnIdentifier) {
  constexpr char kDigitStringSchema[] = R"({"type": "string", "pattern": "^[0-9]+$"})";
  for (const auto& [intended_text, prompt, expected_integer, expected_string] :
       std::vector<std::array<std::string, 4>>{
           {"415-555-0142", "Call 415-555-0142.", "4155550142", "4155550142"},
           {"415555-1420", "(415) 555-1420", "4155551420", "4155551420"},
           {"415.555.0142", "415.555.0142", "4155550142", "4155550142"},
           {"12-3456789", "EIN 12-3456789", "123456789", "123456789"},
           {"2026-03-01", "on 2026-03-01", "2026", "20260301"},
           {"2026/0042", "No. 2026/0042", "2026", "20260042"},
           {"12-77", "Part AB12-77", "12", "1277"},
           {"10-15", "10-15 days", "10", "10"},
           {"90000-120000", "$90,000-120,000", "90000", "90000"},
           {"90000-120000", "90000-120000", "90000", "90000"},
           {"12345678.50", "$12345678.50", "12345678", "12345678"},
           {"975.50", "975.50-1200.00", "975", "975"}}) {
    EXPECT_EQ(SampleAnswer(kIntegerSchema, intended_text, prompt), expected_integer);
    EXPECT_EQ(SampleAnswer(kDigitStringSchema, '"' + intended_text + '"', prompt),
              '"' + expected_string + '"');
  }
}

TEST(ConstrainedSamplingTest, GrammarOfAnEarlierReleaseKeepsItsTokens) {
  EXPECT_EQ(SampleAnswer(kIntegerSchema, "975.50", "", /*number_rule_version=*/0,
                         /*ends_number_at_separator=*/false),
            "97550");
}

TEST(ConstrainedSamplingTest, WordReplacesTheMarkerOfAForbiddenCall) {
  constexpr TokenId kMarkerToken = 258;
  TokenizerData data = BuildByteTokenizerData();
  data.added_tokens.push_back({kMarkerToken, "<|tool_call|>", true});
  const Tokenizer tokenizer = Tokenizer::Create(data).value();
  wire::Grammar grammar = BuildAnswerGrammar(
      {.has_tool_definitions = true, .call_syntax = FindToolCallSyntax("<|tool_call|>").value()},
      {}, tokenizer);
  std::vector<float> logits(tokenizer.GetVocabularySize(), -100);
  const auto sample_first_token = [&](const SamplingRequest& request) {
    GrammarMatcher matcher = GrammarMatcher::Compile(grammar, tokenizer).value();
    return SampleAllowedToken(logits, request, matcher).value();
  };
  logits['T'] = 1;
  logits[tokenizer.GetEndOfSequenceTokens().front()] = 2;
  logits['['] = 3;
  EXPECT_EQ(sample_first_token({}), '[');  // JSON that the user asked for.
  logits[kMarkerToken] = 4;
  EXPECT_EQ(sample_first_token({}), 'T');
  for (int position = 0; position < 20; ++position)
    EXPECT_EQ(sample_first_token({.temperature = 1, .position = position}), 'T');
  grammar.clear_forbidden_call_marker();  // As in records before release 0.3.0.
  EXPECT_EQ(sample_first_token({}), '[');
}

}  // namespace
}  // namespace seqsplit
