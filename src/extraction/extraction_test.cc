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

std::string GetPrompt(const ModelRequest& request) { return request["messages"].dump(); }

// Passes the requests for values to `generate_value`, and answers the others with `verdict`.
AnswerGenerator AddVerdicts(
    const std::function<Result<std::string>(const ModelRequest&)>& generate_value,
    const ModelAnswer& verdict = {"Yes"}) {
  return [=](const ModelRequest& request) -> Result<ModelAnswer> {
    if (!request.contains("response_format")) return verdict;
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string text, generate_value(request));
    return ModelAnswer{text};
  };
}

TEST(FieldSchemaTest, KeepsTheOrderDescriptionsAndDefinitionsOfASchema) {
  const FieldSchema schema = FieldSchema::ParseJsonSchema(R"({
      "properties": {"rent": {"type": "number", "description": "In euros"},
                     "landlord": {"$ref": "#/$defs/Party"}},
      "required": ["landlord"], "$defs": {"Party": {"type": "string"}}})")
                                 .value();
  EXPECT_THAT(schema.GetNames(), ElementsAre("rent", "landlord"));
  const auto get_answer_schema = [&](const std::string& name) {
    return schema.BuildRequest(name, {.text = "Lease"})["response_format"]["json_schema"]["schema"];
  };
  EXPECT_EQ(get_answer_schema("rent")["properties"]["value"]["anyOf"][0]["description"],
            "In euros");
  EXPECT_EQ(get_answer_schema("rent")["properties"].begin().key(), "verbatim_quote");
  EXPECT_EQ(get_answer_schema("landlord")["properties"]["value"]["$ref"], "#/$defs/Party");
  EXPECT_TRUE(get_answer_schema("landlord")["$defs"].contains("Party"));
}

TEST(FieldSchemaTest, RejectsMalformedFields) {
  for (const char* text : {"", "[]", "{}", R"({"properties": []})", R"({"properties": {"a": 1}})"})
    EXPECT_FALSE(FieldSchema::ParseJsonSchema(text)) << text;
  EXPECT_FALSE(FieldSchema::ParseFieldList(std::vector<std::string>{"rent", " rent: again"}));
}

// A known issue, which tests/known_bugs runs.
TEST(FieldExtractionTest, DISABLED_LongTextWithoutPageBreaksHasNoPageOne) {
  const auto generate_value = [](const ModelRequest&) {
    return std::string(R"({"verbatim_quote": "The rent is EUR 900", "value": "900"})");
  };
  const std::string document = "Lease" + std::string(200, '\n') + "The rent is EUR 900.";
  const json field =
      ExtractFields(MakeSchema({"rent"}), document, AddVerdicts(generate_value)).value()["rent"];
  ASSERT_EQ(field["status"], "found");
  EXPECT_NE(field["page"], 1) << "the value has the first page";
}

TEST(FieldExtractionTest, GivesAPageOnlyForTextThatTheDocumentHas) {
  const std::string document =
      "Acme GmbH is the landlord.\fThe rent is EUR 900\na month.\f"
      "This lease and all disputes about it are governed by the laws of Austria.";
  const json answers = json::parse(R"({
      "rent": {"verbatim_quote": "the rent is EUR 900 a month", "value": "900"},
      "law": {"verbatim_quote": "This lease and all disputes about it are governed by the la", "value": "Austria"},
      "landlord": {"verbatim_quote": "invented", "value": "Acme GmbH"},
      "term": {"verbatim_quote": "The term is ten years", "value": "10 years"},
      "deposit": {"verbatim_quote": "The rent", "value": null}})");
  const auto generate_value = [&](const ModelRequest& request) {
    for (const auto& [name, answer] : answers.items()) {
      if (GetPrompt(request).contains("Question: " + name)) return answer.dump();
    }
    return std::string();
  };
  const json fields = ExtractFields(MakeSchema({"rent", "law", "landlord", "term", "deposit"}),
                                    document, AddVerdicts(generate_value))
                          .value();
  EXPECT_EQ(fields["rent"], json({{"status", "found"},
                                  {"value", "900"},
                                  {"page", 2},
                                  {"quote", "The rent is EUR 900\na month"}}));
  EXPECT_EQ(fields["law"]["page"], 3);
  EXPECT_EQ(fields["landlord"]["page"], 1);
  EXPECT_EQ(fields["term"], json({{"status", "unsupported"},
                                  {"value", "10 years"},
                                  {"page", nullptr},
                                  {"quote", nullptr}}));
  EXPECT_EQ(fields["deposit"]["page"], nullptr);
}

json ExtractField(std::string_view document, const json& value, std::string_view quote,
                  const json& value_schema = json::object(), const ModelAnswer& verdict = {"Yes"}) {
  const FieldSchema schema =
      FieldSchema::ParseJsonSchema(json{{"properties", {{"x", value_schema}}}}.dump()).value();
  const json answer = {{"value", value}, {"verbatim_quote", quote}};
  const auto generate_value = [&](const ModelRequest&) { return answer.dump(); };
  return ExtractFields(schema, document, AddVerdicts(generate_value, verdict)).value()["x"];
}

TEST(FieldExtractionTest, RejectedValueIsMarkedAndNeverNotFound) {
  constexpr char kClause[] = "A party in breach has 10 days to cure it";
  const std::string document = fmt::format("Cover.\f{}. Texas law governs.", kClause);
  const auto extract_rejected = [&](const json& value, std::string_view quote) {
    return ExtractField(document, value, quote, json::object(), {"No,"});
  };
  const json field = extract_rejected("10 days", "has 10 days");
  EXPECT_EQ(field["status"], "unsupported");
  EXPECT_EQ(field["value"], "10 days");
  EXPECT_EQ(field["page"], nullptr);
  EXPECT_EQ(field["closest_passage"], json({{"page", 2}, {"quote", kClause}}));
  EXPECT_EQ(extract_rejected("There is no such right, only one for cause", kClause)["status"],
            "unsupported");
  EXPECT_EQ(extract_rejected("10 days", "invented")["status"], "unsupported");
  EXPECT_EQ(extract_rejected(true, "invented")["status"], "unsupported");
  EXPECT_EQ(extract_rejected(true, kClause)["status"], "unsupported");
  EXPECT_EQ(ExtractField(document, "No", kClause, {{"type", "boolean"}})["value"], false);
  EXPECT_EQ(extract_rejected(false, "invented")["status"], "unsupported");
  EXPECT_EQ(extract_rejected(false, "")["status"], "not_found");
  const json rejected_no = ExtractField(document, "No", kClause, {{"type", "boolean"}}, {"Wrong"});
  EXPECT_EQ(rejected_no["status"], "unsupported");
  EXPECT_EQ(rejected_no["value"], false);
}

TEST(FieldExtractionTest, AbsentValueKeepsTheQuotedClause) {
  for (const json& value : {json(), json("null")}) {
    const json field = ExtractField("Cover.\fNo deposit is required.", value, "No deposit is");
    EXPECT_EQ(field["status"], "not_found");
    EXPECT_EQ(field["closest_passage"], json({{"page", 2}, {"quote", "No deposit is required"}}));
    EXPECT_FALSE(ExtractField("Cover.", value, "No deposit is").contains("closest_passage"));
  }
}

TEST(FieldExtractionTest, QuotationHasItsTypedCheckBoxAndTrackedSign) {
  EXPECT_EQ(ExtractField("Options.\n[ ] Heat is free.", "free", "Heat is free")["quote"],
            "[ ] Heat is free");
  constexpr char kRedline[] = "The balance is -[deleted: $400][inserted: $500] today.";
  EXPECT_EQ(ExtractField(kRedline, "-$500", "balance is -$500")["status"], "found");
  EXPECT_EQ(ExtractField(kRedline, "-$500", "is -[deleted: $400][inserted: $500]")["status"],
            "found");
  EXPECT_EQ(ExtractField(kRedline, "$500", "balance is $500")["status"], "unsupported");
  EXPECT_EQ(ExtractField(kRedline, "-$400", "is -[deleted: $400][inserted: $500]")["status"],
            "unsupported");
  EXPECT_EQ(ExtractField("| Net | - $500 |", "$500", "Net - $500")["status"], "unsupported");
  EXPECT_EQ(ExtractField("| Net | <$500> |", "500", "Net <$500>")["status"], "unsupported");
  EXPECT_EQ(ExtractField("| Net | <$500> |", "-$500", "Net <$500>")["status"], "found");
  EXPECT_EQ(ExtractField("| Net | minus $500 |", "-$500", "Net minus $500")["status"], "found");
  EXPECT_EQ(ExtractField("| Net | $500 CR |", "$500 CR", "Net $500 CR")["status"], "found");
}

TEST(FieldExtractionTest, UncertainConfirmationMarksTheValue) {
  ModelAnswer verdict;
  verdict.AppendChoice(
      R"({"delta": {"content": "Yes"}, "logprobs": {"content": [{"logprob": -0.1}]}})"_json);
  verdict.AppendChoice(
      R"({"delta": {"content": "."}, "logprobs": {"content": [{"logprob": 0}]}})"_json);
  verdict.AppendChoice(R"({"delta": {}, "logprobs": null})"_json);
  const json field =
      ExtractField("Cure it in 10 days.", "10 days", "in 10 days", json::object(), verdict);
  EXPECT_EQ(field["status"], "unsupported");
  EXPECT_EQ(field["closest_passage"]["quote"], "Cure it in 10 days");
}

TEST(FieldExtractionTest, StatementOfAbsenceIsNull) {
  constexpr char kDocument[] = "A late notice is null and void. Deposit: None.";
  for (const char* text : {"null", "NULL", "None", "N/A", "-", "unknown", "Not specified.",
                           "not explicitly stated in the provided text", "No cap is mentioned",
                           "The document does not specify a liability cap."}) {
    EXPECT_EQ(
        ExtractField(kDocument, text, "A late notice is null and void"),
        json({{"status", "not_found"},
              {"value", nullptr},
              {"page", nullptr},
              {"quote", nullptr},
              {"closest_passage", {{"page", 1}, {"quote", "A late notice is null and void"}}}}))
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

TEST(FieldExtractionTest, StatementOfTheDocumentIsNoAbsence) {
  constexpr char kDocument[] =
      "The price is $[***].\n\nBreakfast is not provided. No parking is provided. The fee is nil.";
  for (const auto& [value, quote] :
       {std::pair("No parking is provided.", "No parking is provided."),
        {"Not provided", "Breakfast is not provided"},
        {"nil", "The fee"},
        {"[***]", "A price of $[***]"}})
    EXPECT_EQ(ExtractField(kDocument, value, quote)["value"], value);
}

TEST(FieldExtractionTest, GivesNoPageForAnotherDateOrSign) {
  const auto has_page = [](const std::string& stated_value, const json& value) {
    return ExtractField("It is " + stated_value + " here.", value, "It is")["page"] != nullptr;
  };
  for (const char* date : {"March 4, 2025", "the 4th day of March, 2025", "2025-03-04"}) {
    for (const char* value : {"4 March 2025", "2025-03-04", "3/4/2025", "March 2025"})
      EXPECT_TRUE(has_page(date, value)) << date << " " << value;
    for (const char* value : {"April 3, 2025", "2025-04-03", "April 4, 2025", "April 2025"})
      EXPECT_FALSE(has_page(date, value)) << date << " " << value;
  }
  for (const auto& [stated_value, value] :
       {std::pair("January 1, 2025 – December 31, 2027", "December 31, 2025"),
        {"01/01/2025 - 12/31/2027", "12/31/2025"},
        {"2025-01-01 – 2027-12-31", "2027-01-01"},
        {"January 1, 2025 to December 31, 2027", "December 2025"},
        {"March 4 and April 3", "March 3"},
        {"–5%", "5%"},
        {"minus 5%", "5%"},
        {"-USD 500", "USD 500"},
        {"-¥500", "¥500"},
        {"-.5%", ".5%"}})
    EXPECT_FALSE(has_page(stated_value, value)) << stated_value;
  EXPECT_TRUE(has_page("January 1, 2025 – December 31, 2027", "2027-12-31"));
  for (const char* prefix : {"$1,500 | ", "Invoice 1042 ", "4 | 12 | ", "4 12 ", "1042 12 "}) {
    for (const std::string date : {"03/01/2027", "2027-03-01", "March 1, 2027", "2027年3月1日"}) {
      EXPECT_TRUE(has_page(prefix + date, "2027-03-01")) << prefix << date;
      EXPECT_FALSE(has_page(prefix + date, "2027-01-01")) << prefix << date;
    }
  }
  EXPECT_FALSE(has_page("4 | 12 | 2027-03-01", "2027-04-12"));
  EXPECT_FALSE(has_page("| Net income | (500) |", 500));
  EXPECT_FALSE(has_page("$1.2 million", 1.2));
  EXPECT_FALSE(has_page("two million shares", 2));
  EXPECT_FALSE(has_page("1.2 million shares", "1.2 billion shares"));
  EXPECT_FALSE(has_page("$2 m", 2));
  EXPECT_TRUE(has_page("$1.2 million", 1200000));
  EXPECT_TRUE(has_page("two million ordinary shares", "2 million shares"));
  EXPECT_TRUE(has_page("415 555 0142", "415-555-0142"));
  EXPECT_TRUE(has_page("(415) 555-0142", "415 555 0142"));
  EXPECT_TRUE(has_page("12 mm thick", "12 millimetres thick"));
  EXPECT_FALSE(has_page("12 500 units", 12));
  EXPECT_TRUE(has_page("100 m of cable", 100));
  EXPECT_TRUE(has_page("one hundred twenty (120) days", 120));
  EXPECT_FALSE(has_page("5%", "-5%"));
  EXPECT_FALSE(has_page("-5%", "5%"));
  EXPECT_FALSE(has_page("-$500", 500));
  EXPECT_TRUE(has_page("-5%", "-5%"));
  EXPECT_TRUE(has_page("3-5 days", "5 days"));
  EXPECT_TRUE(has_page("thirty (30) days", "30 days"));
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
  const auto generate_answer = [](const ModelRequest&) {
    return R"({"verbatim_quote": "invented", "value": "5%"})";
  };
  const json fields =
      ExtractFields(MakeSchema({"fee"}), "Interest is 5%.", AddVerdicts(generate_answer)).value();
  EXPECT_EQ(fields["fee"]["page"], nullptr);
}

TEST(FieldExtractionTest, ReadsALongDocumentInParts) {
  std::string document;
  for (int page = 1; page < 100; ++page) document += "Nothing of interest is on this page.\n\f";
  document += "The rent is 900.";
  const auto generate_answer = [](const ModelRequest& request) -> Result<std::string> {
    const std::string prompt = GetPrompt(request);
    if (prompt.size() > 1500) return MakeError(ErrorCode::kLimitExceeded, "too long");
    return prompt.contains("900") ? R"({"verbatim_quote": "The rent is 900", "value": "900"})"
                                  : R"({"verbatim_quote": "", "value": "unknown"})";
  };
  const json fields =
      ExtractFields(MakeSchema({"rent"}), document, AddVerdicts(generate_answer)).value();
  EXPECT_EQ(fields["rent"]["value"], "900");
  EXPECT_EQ(fields["rent"]["page"], 100);
}

TEST(FieldExtractionTest, RetriesAnIncompleteAnswerWithAPenalty) {
  const auto generate_answer = [](const ModelRequest& request) {
    return request["frequency_penalty"] > 0 ? R"({"verbatim_quote": "", "value": "9"})"
                                            : R"({"verbatim_quote": "a a a)";
  };
  EXPECT_EQ(ExtractFields(MakeSchema({"rent"}), "Lease", AddVerdicts(generate_answer))
                .value()["rent"]["value"],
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
