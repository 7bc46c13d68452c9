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
            "law": {"verbatim_quote": "This lease and all disputes about it are governed by the la", "value": "Austria"},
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

json ExtractField(std::string_view document, const json& value, std::string_view quote,
                  const json& value_schema = json::object()) {
  const FieldSchema schema =
      FieldSchema::ParseJsonSchema(json{{"properties", {{"x", value_schema}}}}.dump()).value();
  const json answer = {{"x", {{"value", value}, {"verbatim_quote", quote}}}};
  return ExtractFields(schema, document, [&](const json&) { return answer.dump(); }).value()["x"];
}

TEST(FieldExtractionTest, StatementOfAbsenceIsNull) {
  constexpr char kDocument[] = "A late notice is null and void. Deposit: None.";
  for (const char* text : {"null", "NULL", "None", "N/A", "-", "unknown", "Not specified.",
                           "not explicitly stated in the provided text", "No cap is mentioned",
                           "The document does not specify a liability cap."}) {
    EXPECT_EQ(ExtractField(kDocument, text, "A late notice is null and void"),
              json({{"value", nullptr}, {"page", nullptr}, {"quote", nullptr}}))
        << text;
  }
  EXPECT_EQ(ExtractField(kDocument, json::array({"Acme", "null"}), "")["value"],
            json::array({"Acme"}));
  EXPECT_EQ(ExtractField(kDocument, "None", "Deposit: None")["value"], "None");
  EXPECT_EQ(ExtractField(kDocument, "unknown", "", {{"enum", json::array({"unknown"})}})["value"],
            "unknown");
  for (const char* text : {"No", "Not permitted", "Null Island Ltd.", "東京", "No pets"})
    EXPECT_EQ(ExtractField(kDocument, text, "")["value"], text);
}

TEST(FieldExtractionTest, GivesAPageOnlyWhereTheValueIs) {
  constexpr char kQuote[] = "If the Customer ends this agreement early";
  const std::string document = std::string("Cover\f") + kQuote +
                               ",\f Acme in New York gets $7,500.50 within forty-five days of "
                               "March 1st, 2027, up to $2 million.";
  for (const json& value : json::parse(R"(["$7,500.50", 7500.5, 2000000, "USD 2,000,000", "45 days",
                                          "2027-03-01", "3/1/2027", ["Acme", "New York"]])")) {
    EXPECT_EQ(ExtractField(document, value, kQuote)["page"], 3) << value;
  }
  for (const json& value :
       json::parse(R"(["$30,000", 750050, "€7,500.50", "$2", "40 days", "45 years",
      "2027-04-01", "New Jersey", "Delaware", ["Acme", "Bolt"],
      "If the Customer ends this agreement early, it pays a fee of $30,000"])")) {
    EXPECT_EQ(ExtractField(document, value, kQuote)["page"], nullptr) << value;
  }
  EXPECT_EQ(ExtractField(document, true, kQuote)["page"], 2);
  for (const char* markup : {"[deleted: The fee is $9.]", "[comment by Ana: The fee is $9.]"})
    EXPECT_EQ(ExtractField(markup, "$9", "The fee is $9")["page"], nullptr) << markup;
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
