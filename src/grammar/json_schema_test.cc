#include "grammar/json_schema.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "grammar/test_support.h"

namespace seqsplit {
namespace {

using nlohmann::ordered_json;
using testing::HasSubstr;

Result<NormalizedSchema> NormalizeText(const std::string& schema) {
  SchemaUsage usage;
  return NormalizeSchema(ordered_json::parse(schema), ValueNotation::kJson, usage);
}

TEST(JsonSchemaTest, EnforcesWhatTheLibraryAloneWouldNot) {
  for (const auto& [schema, valid_text, invalid_text] : {
           std::tuple{R"({"type": "object"})", R"({"a": [1]})", "[]"},
           {R"({"type": "array"})", R"([1, "a"])", "{}"},
           {R"({"type": "object", "required": ["a"]})", R"({"a": 1})", "{}"},
           {R"({"properties": {"b": {}, "a": {}}})", R"({"b": 1, "a": 2})", R"({"c": 1})"},
           {R"({"properties": {"a\"b": {}}, "additionalProperties": true})", R"({"a\"b": 1})",
            R"({"a"c": 1})"},
           {R"({"type": "string", "enum": ["a", 1]})", R"("a")", "1"},
           {R"({"type": "string", "maxLength": 3})", R"("é\"b")", "\"a\tb\""},
           {R"({"type": "string", "minLength": 2, "maxLength": 999})", R"("ab")", "\"a\t\""},
           {R"({"type": "string", "pattern": "^é.*$"})", R"("éa")", R"("é"a")"},
           {R"({"type": "string", "pattern": "(?:ab+)?c+?"})", R"("abc")", R"("bc")"},
           {R"({"type": "string", "pattern": "(ab+|c){2,}"})", R"("cabb")", R"("ccb")"},
           {R"({"type": "string", "maxLength": 999})", R"("a \"b\"\n")", R"("a"b")"},
           {R"({"type": "string", "pattern": "^a.{1,200}$"})", R"("a\"\\")", R"("a\n")"},
           {R"({"type": "string", "pattern": "a\"[^b]\\s"})", R"("a\"\"\n")", R"("a"c ")"},
           {R"({"type": "number", "exclusiveMinimum": 1e15})", "1000000000000001",
            "1000000000000000.000001"},
           {R"({"type": "number", "maximum": 9007199254740995})", "9007199254740994",
            "9007199254740996"},
           {R"({"type": "number", "minimum": 1e-9, "maximum": 1e-7})", "0.00000005", ""},
           {R"({"type": ["number", "null"], "minimum": 0})", "2.5e6", "-1e-9"},
           {R"({"type": ["number", "null"], "exclusiveMinimum": 0})", "null", "1e-999"},
           {R"({"anyOf": [{"type": "number", "maximum": 1}, {"type": "string"}]})", "1.25e-06",
            "2"},
           {R"({"type": "string", "maxLength": 2})", R"("\u00F1\ud83d\ude38")", R"("\u00f1ab")"},
           {R"({"type": "string", "minLength": 1})", R"("Mu\u00f1oz\/")", R"("\ud83d")"},
           {R"({"type": "string", "pattern": "[à-ö]*"})", R"("\u00e0\u00f6é")", R"("\u00f7")"},
           {R"({"type": "string", "pattern": "[éa]+"})", R"("éa")", R"("\u0e9a")"},
           {R"({"type": "string", "pattern": "[äöüßa-z]+"})", R"("maß")", R"("-")"},
           {R"({"type": "string", "pattern": "[À-ÿA-Z]+"})", R"("ÀB")", R"("н")"},
           {R"({"type": "string", "pattern": "[^ -@]+"})", R"("A\u001f")", R"(" ")"},
           {R"({"type": "string", "pattern": "[\\x41b]+"})", R"("Ab")", R"("Л")"},
           {R"({"type": "string", "pattern": "[\\w-\\.]+@.+"})", R"("a-b._@\"")", R"("/@a")"},
           {R"({"type": "string", "pattern": "[\\w-~].[+--a-]"})", R"("-a,")", R"("|a,")"},
           {R"({"type": "string", "pattern": "a{1, 2}(b.){1, 2}"})", R"("aab\"")", R"("aaabc")"},
           {R"({"type": "string", "pattern": ".{2}{2}"})", R"("abcd")", R"("ab")"},
           {R"({"type": "string", "pattern": "\\^[\\^_é]{2}."})", R"("^^é\"")", R"("^a^a")"},
           {R"({"type": "string", "format": "ipv6"})", R"("::ffff:1.2.3.4")", R"("::1.02.3.4")"},
           {R"({"type": "string", "format": "hostname"})", R"("a-b.c")",
            R"("a234567890123456789012345678901234567890123456789012345678901234")"},
           {R"({"type": "string", "format": "date"})", R"("2024-02-29")", R"("2023-02-29")"},
           {R"({"type": ["string", "null"], "format": "date-time"})", R"("2024-04-30T23:59:00Z")",
            R"("2024-04-31T23:59:00Z")"},
           {R"({"type": "array", "items": {"$ref": "#"}})", "[[], [[]]]", "[1]"},
           {R"({"oneOf": [{"$ref": "#/$defs/a"}, {"type": "null"}],
                "$defs": {"a": {"const": 3}}})",
            "3", "2"},
       }) {
    SCOPED_TRACE(schema);
    const Result<NormalizedSchema> result = NormalizeText(schema);
    ASSERT_TRUE(result) << result.error().message;
    EXPECT_THAT(result->unsupported_constraints, testing::IsEmpty());
    EXPECT_TRUE(IsCompleteAnswer({.text_schema = result->json_text}, valid_text));
    EXPECT_FALSE(IsCompleteAnswer({.text_schema = result->json_text}, invalid_text));
  }
}

TEST(JsonSchemaTest, AllowsExactlyTheLengthsOfALongRange) {
  for (const auto& [minimum, maximum] :
       {std::pair{0, 129}, {130, 1024}, {33, 1057}, {1025, 1100}}) {
    const ordered_json schema = {
        {"type", "string"}, {"minLength", minimum}, {"maxLength", maximum}};
    const Tokenizer tokenizer = Tokenizer::CreateByteTokenizer();
    const wire::Grammar grammar =
        BuildAnswerGrammar({.text_schema = NormalizeText(schema.dump())->json_text}, {}, tokenizer);
    GrammarMatcher matcher = GrammarMatcher::Compile(grammar, tokenizer).value();
    std::vector<float> logits(tokenizer.GetVocabularySize());
    logits['"'] = 1;
    ASSERT_TRUE(matcher.TryAppendToken('"'));
    for (int length = 0; length <= maximum; ++length) {
      ASSERT_EQ(matcher.FindBestTokens(logits, 1)[0] == '"', length >= minimum) << length;
      ASSERT_EQ(matcher.TryAppendToken('a'), length < maximum) << length;
    }
  }
}

GrammarMatcher CompileByteMatcher(const ordered_json& schema) {
  const Tokenizer tokenizer = Tokenizer::CreateByteTokenizer();
  const AnswerStructure structure{.text_schema = NormalizeText(schema.dump())->json_text};
  return GrammarMatcher::Compile(BuildAnswerGrammar(structure, {}, tokenizer), tokenizer).value();
}

TEST(JsonSchemaTest, AllowsNoByteOfASurrogateInPlaceOfACaret) {
  for (const char* pattern : {R"(\^.)", "[_^].", "[é^]"}) {
    GrammarMatcher matcher = CompileByteMatcher({{"type", "string"}, {"pattern", pattern}});
    ASSERT_TRUE(matcher.TryAppendToken('"'));
    EXPECT_FALSE(matcher.TryAppendToken(0xED)) << pattern;
    EXPECT_TRUE(matcher.TryAppendToken('^')) << pattern;
  }
}

TEST(JsonSchemaTest, AllowsNoTokenAfterThousandsOfNestedLevels) {
  GrammarMatcher matcher = CompileByteMatcher({{"items", {{"$ref", "#"}}}});
  int depth = 0;
  while (depth < 20'000 && matcher.TryAppendToken('[')) ++depth;
  EXPECT_GT(depth, 2000);
  const std::vector<float> logits(Tokenizer::CreateByteTokenizer().GetVocabularySize());
  EXPECT_TRUE(matcher.FindBestTokens(logits, 1).empty());
}

TEST(JsonSchemaTest, FindsTheBestTokensAmongManyAlternatives) {
  ordered_json alternatives;
  for (int index = 0; index < 1000; ++index) {
    alternatives.push_back({{"properties", {{std::to_string(index), true}}}});
  }
  GrammarMatcher matcher = CompileByteMatcher({{"anyOf", alternatives}});
  ASSERT_TRUE(matcher.TryAppendToken('{'));
  std::vector<float> logits(Tokenizer::CreateByteTokenizer().GetVocabularySize());
  logits['}'] = 2;
  logits['"'] = 1;
  EXPECT_EQ(matcher.FindBestTokens(logits, 64),
            (std::vector<TokenId>{'}', '"', '\t', '\n', '\r', ' '}));
}

TEST(JsonSchemaTest, NamesEachConstraintThatItDoesNotEnforce) {
  for (const auto& [schema, expected_text] : {
           std::pair{R"({"items": {"type": "array", "uniqueItems": true}})",
                     "'uniqueItems' at #/items"},
           {R"({"not": {"type": "null"}})", "'not'"},
           {R"({"type": "string", "maxLenght": 3})", "'maxLenght'"},
           {R"({"minimum": 3})", "'minimum'"},
           {R"({"enum": [1, 5], "minimum": 3})", "'minimum'"},
           {R"({"type": "string", "anyOf": [{"type": "null"}]})", "'type'"},
           {R"({"allOf": [{"type": "string"}, {"maxLength": 1}]})", "'allOf'"},
           {R"({"oneOf": [{"type": "number"}, {"type": "integer"}]})", "oneOf"},
           {R"({"type": "number", "multipleOf": 0.5})", "multipleOf"},
           {R"({"type": "string", "format": "iban"})", "'iban'"},
           {R"({"type": "string", "pattern": "a+", "maxLength": 3})", "'maxLength'"},
           {R"({"type": "string", "pattern": "(?=a)b"})", "Lookahead"},
           {R"({"type": "string", "pattern": "a[^\\s\\S]"})", "without a character"},
           {R"({"type": "string", "pattern": "\\ud83d\\ude00"})", "without a character"},
           {R"({"type": "string", "pattern": "(?i)a\"b"})", "quotation mark"},
           {R"({"enum": [[18446744073709551615]]})", "2^63"},
           {R"({"type": "string", "pattern": "(.{0,100}){0,100}"})", "more than 320"},
           {R"({"type": "string", "pattern": "(.*){200}"})", "more than 128"},
       }) {
    const Result<NormalizedSchema> result = NormalizeText(schema);
    ASSERT_TRUE(result) << schema << result.error().message;
    EXPECT_THAT(result->unsupported_constraints, testing::Contains(HasSubstr(expected_text)));
  }
}

TEST(JsonSchemaTest, RejectsMalformedSchemas) {
  for (const char* schema :
       {R"({"type": "text"})", R"({"type": 1})", R"({"properties": [1]})", R"({"items": 1})",
        R"({"enum": []})", R"({"enum": 1})", R"({"$ref": "#/missing"})", R"({"$ref": "#"})",
        R"({"$ref": "other.json"})", R"({"$ref": "#a"})", R"({"anyOf": 1})",
        R"({"type": "string", "pattern": 1})", R"({"type": "string", "maxLength": -1})",
        R"({"type": "string", "minLength": 2, "maxLength": 1})",
        R"({"type": "integer", "minimum": 2, "maximum": 1})",
        R"({"type": "number", "minimum": 1, "exclusiveMaximum": 1})",
        R"({"const": "seqsplit-number-range:1 2"})", R"({"type": "object", "required": 1})"}) {
    const Result<NormalizedSchema> result = NormalizeText(schema);
    ASSERT_FALSE(result) << schema;
    EXPECT_EQ(result.error().code, ErrorCode::kInvalidArgument) << schema;
  }
}

TEST(JsonSchemaTest, KeepsInputThatWouldOverflowTheStackFromTheLibrary) {
  const std::string long_text = "a" + std::string(60'000, '*');
  const ordered_json pattern = {{"type", "string"}, {"pattern", long_text}};
  EXPECT_THAT(NormalizeText(pattern.dump())->unsupported_constraints,
              testing::Contains(HasSubstr("512 bytes")));
  const ordered_json name = {{"properties", {{long_text, true}}}, {"additionalProperties", true}};
  EXPECT_EQ(NormalizeText(name.dump()).error().code, ErrorCode::kLimitExceeded);
}

TEST(JsonSchemaTest, LimitsApplyToAllSchemasOfARequest) {
  for (const ordered_json& schema : {ordered_json{{"enum", std::vector<int>(500, 1)}},
                                     ordered_json{{"type", "string"}, {"pattern", "a{300}"}},
                                     ordered_json{{"type", "integer"}, {"multipleOf", 5}}}) {
    SchemaUsage usage;
    Result<NormalizedSchema> result = NormalizeSchema(schema, ValueNotation::kJson, usage);
    ASSERT_TRUE(result);
    for (int index = 0; index < 8; ++index)
      result = NormalizeSchema(schema, ValueNotation::kJson, usage);
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::kLimitExceeded);
  }
}

}  // namespace
}  // namespace seqsplit
