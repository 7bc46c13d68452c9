#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "extraction/field_extraction.h"
#include "extraction/result_table.h"

namespace seqsplit {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;

FieldSchema MakeSchema(const std::vector<std::string>& fields) {
  return FieldSchema::ParseFieldList(fields).value();
}

std::string GetPrompt(const json& request) { return request["messages"][0]["content"]; }

TEST(FieldSchemaTest, KeepsTheOrderDescriptionsAndDefinitionsOfASchema) {
  const FieldSchema schema = FieldSchema::ParseJsonSchema(R"({
      "properties": {"rent": {"type": "number", "description": "In euros"},
                     "landlord": {"$ref": "#/$defs/Party"}},
      "required": ["landlord"], "$defs": {"Party": {"type": "string"}}})")
                                 .value();
  EXPECT_THAT(schema.GetNames(), ElementsAre("rent", "landlord"));
  const json answer = schema.BuildRequest("Lease")["response_format"]["json_schema"]["schema"];
  EXPECT_EQ(answer["properties"]["rent"]["properties"]["value"]["anyOf"][0]["description"],
            "In euros");
  EXPECT_EQ(answer["properties"]["landlord"]["properties"]["value"]["$ref"], "#/$defs/Party");
  EXPECT_TRUE(answer["$defs"].contains("Party"));
}

TEST(FieldSchemaTest, RejectsMalformedFields) {
  for (const char* text : {"", "[]", "{}", R"({"properties": []})", R"({"properties": {"a": 1}})"})
    EXPECT_FALSE(FieldSchema::ParseJsonSchema(text)) << text;
  EXPECT_FALSE(FieldSchema::ParseFieldList(std::vector<std::string>{"rent", " rent: again"}));
}

TEST(FieldExtractionTest, GivesAPageOnlyForTextThatTheDocumentHas) {
  const std::string document =
      "Acme GmbH is the landlord.\fThe rent is EUR 900\na month.\f"
      "This lease and all disputes about it are governed by the laws of Austria.";
  const json fields =
      ExtractFields(
          MakeSchema({"rent", "law", "landlord", "term", "deposit"}), document,
          [](const json&) {
            return R"({"rent": {"verbatim_quote": "the rent is EUR 900 a month", "value": "900"},
            "law": {"verbatim_quote": "This lease and all disputes about it are governed by the la", "value": "AT"},
            "landlord": {"verbatim_quote": "invented", "value": "Acme GmbH"},
            "term": {"verbatim_quote": "The term is ten years", "value": "10 years"},
            "deposit": {"verbatim_quote": "The rent", "value": null}})";
          })
          .value();
  EXPECT_EQ(fields["rent"],
            json({{"value", "900"}, {"page", 2}, {"quote", "The rent is EUR 900\na month"}}));
  EXPECT_EQ(fields["law"]["page"], 3);
  EXPECT_EQ(fields["landlord"]["page"], 1);
  EXPECT_EQ(fields["term"], json({{"value", "10 years"}, {"page", nullptr}, {"quote", nullptr}}));
  EXPECT_EQ(fields["deposit"]["page"], nullptr);
}

TEST(FieldExtractionTest, OneWordValueHasOnlyThePageOfItsQuote) {
  const auto generate_answer = [](const json&) {
    return R"({"fee": {"verbatim_quote": "invented", "value": "5%"}})";
  };
  const json fields =
      ExtractFields(MakeSchema({"fee"}), "Interest is 5%.", generate_answer).value();
  EXPECT_EQ(fields["fee"]["page"], nullptr);
}

TEST(FieldExtractionTest, ReadsALongDocumentInParts) {
  std::string document;
  for (int page = 1; page < 100; ++page) document += "Nothing of interest is on this page.\n\f";
  document += "The rent is 900.";
  const auto generate_answer = [](const json& request) -> Result<std::string> {
    const std::string prompt = GetPrompt(request);
    if (prompt.size() > 1500) return MakeError(ErrorCode::kLimitExceeded, "too long");
    return prompt.contains("900")
               ? R"({"rent": {"verbatim_quote": "The rent is 900", "value": "900"}})"
               : R"({"rent": {"verbatim_quote": "", "value": "unknown"}})";
  };
  const json fields = ExtractFields(MakeSchema({"rent"}), document, generate_answer).value();
  EXPECT_EQ(fields["rent"]["value"], "900");
  EXPECT_EQ(fields["rent"]["page"], 100);
}

TEST(FieldExtractionTest, RetriesAnIncompleteAnswerWithAPenalty) {
  const auto generate_answer = [](const json& request) {
    return request["frequency_penalty"] > 0 ? R"({"rent": {"verbatim_quote": "", "value": "9"}})"
                                            : R"({"rent": {"verbatim_quote": "a a a)";
  };
  EXPECT_EQ(ExtractFields(MakeSchema({"rent"}), "Lease", generate_answer).value()["rent"]["value"],
            "9");
}

TEST(ResultTableTest, NoCsvCellIsAFormula) {
  const auto format_value = [](const json& value) {
    const ResultRow row{.file_name = "=a.txt", .fields = {{"@x", {{"value", value}, {"page", 2}}}}};
    return FormatCsv(std::vector<std::string>{"@x"}, {&row, 1});
  };
  EXPECT_EQ(format_value(-5),
            "\uFEFF\"file\",\"'@x\",\"'@x page\",\"warnings\",\"error\"\r\n"
            "\"'=a.txt\",-5,2,\"\",\"\"\r\n");
  EXPECT_THAT(format_value("\t=SUM(A1)"), HasSubstr(R"x(," '=SUM(A1)",)x"));
  EXPECT_THAT(format_value("a-b;+1\r\n\"c\""), HasSubstr(R"(,"a-b;'+1  ""c""",)"));
  EXPECT_THAT(format_value("＝1"), HasSubstr(R"(,"'＝1",)"));
}

}  // namespace
}  // namespace seqsplit
