#include "citations/citation_check.h"

#include <gmock/gmock.h>

#include <array>
#include <string>

namespace seqsplit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::array<std::string_view, 2> kDocuments = {
    "ARTICLE IV RENT\n\n4.1 Base Rent. The Tenant’s rent is $5,000[1] a month,\f payable\nwithin "
    "300 days.\n\n4.2 late fees follow Section 1671 of the Civil Code.\n\nExhibit B\n\nÉTAGE 2",
    "AMENDMENT\n\n7. Parking. The Tenant has two spaces."};

// Returns the text of each citation, after "+" if it is found and "-" if not.
std::vector<std::string> ListVerdicts(std::string_view answer) {
  std::vector<std::string> verdicts;
  for (const Citation& citation : CheckCitations(answer, kDocuments)) {
    verdicts.push_back((citation.match.empty() ? "-" : "+") + std::string(citation.text));
  }
  return verdicts;
}

TEST(CitationCheckTest, QuotationIgnoresCasePunctuationMarkupAndFootnoteMarkers) {
  const auto citations =
      CheckCitations("It says “the tenant's rent is **$5,000** a month, payable.”", kDocuments);
  ASSERT_EQ(citations.size(), 1);
  EXPECT_EQ(citations[0].match, "The Tenant’s rent is $5,000[1] a month,\f payable");
  EXPECT_THAT(ListVerdicts("\"étage 2\" and 'two spaces'"), ElementsAre("+étage 2", "+two spaces"));
}

TEST(CitationCheckTest, ChangedWordNumberOrCurrencyIsNotFound) {
  EXPECT_THAT(ListVerdicts("\"within 30\", \"rent is €5,000\"\n\n> The Tenant has no spaces."),
              ElementsAre("-within 30", "-rent is €5,000", "-The Tenant has no spaces."));
}

TEST(CitationCheckTest, AmountMatchesOnlyAWholeNumber) {
  EXPECT_THAT(ListVerdicts(R"(It is $5000.00, not $5, $300, $5,000,000 or "rent is $5".)"),
              ElementsAre("+$5000.00", "-$5", "-$300", "-$5,000,000", "-rent is $5"));
}

TEST(CitationCheckTest, FragmentsAroundAnOmissionMustBeInOrderInOneDocument) {
  EXPECT_THAT(ListVerdicts(R"("[r]ent is ... payable" "payable … rent is" "rent is ... spaces")"),
              ElementsAre("+[r]ent is ... payable", "-payable … rent is", "-rent is ... spaces"));
}

TEST(CitationCheckTest, ApostrophesInchesAndPlainWordsAreNotCitations) {
  EXPECT_THAT(ListVerdicts(R"(The parties' 6" and 8" pipes at intersection 5 aren't "...".)"),
              IsEmpty());
  EXPECT_THAT(ListVerdicts("This is the clause I found."), IsEmpty());
}

TEST(CitationCheckTest, SectionsAreFoundInAnyDocumentAndNumeral) {
  EXPECT_THAT(ListVerdicts(
                  "Article 4, § 4.1(b), clause 7, Section 1671, Exhibit B, Exhibit C, Section 300"),
              ElementsAre("+Article 4", "+§ 4.1", "+clause 7", "+Section 1671", "+Exhibit B",
                          "-Exhibit C", "-Section 300"));
}

TEST(CitationCheckTest, EachNumberAfterAPluralIsChecked) {
  EXPECT_THAT(ListVerdicts("Sections 4.1, 4.2, and 4.3. Under Section 4.1, 30 days."),
              ElementsAre("+Sections 4.1", "+4.2", "-4.3", "+Section 4.1"));
}

TEST(CitationCheckTest, SectionInsideAQuotationIsPartOfIt) {
  EXPECT_THAT(ListVerdicts(R"(Section 9: "see Section 4.1")"),
              ElementsAre("-Section 9", "-see Section 4.1"));
}

TEST(CitationCheckTest, TableHasSectionsInTheirColumnAndCopiedCells) {
  EXPECT_THAT(ListVerdicts("| Term | Days | **Section Number** |\n|---|---|---|\n"
                           "| $5,000 a month | 12 | 4.1(a), 9.9 |\n| Cars may park here | | 7 |"),
              ElementsAre("+$5,000 a month", "+4.1", "-9.9", "+7"));
}

bool IsFound(std::string_view answer, std::string_view document) {
  const std::vector<Citation> citations = CheckCitations(answer, {&document, 1});
  EXPECT_EQ(citations.size(), 1) << answer;
  return !citations.empty() && !citations.front().match.empty();
}

using TextPairs = std::vector<std::pair<std::string, std::string>>;

TEST(CitationCheckTest, OtherValueCurrencySignOrKindOfNumberIsNotFound) {
  for (const auto& [answer, document] :
       TextPairs{{"$2 billion", "$2 million"},
                 {"$2", "$2 million"},
                 {"$2", "$2-3 million"},
                 {"$2M", "$2k"},
                 {"£50,000", "$50,000"},
                 {"US$500", "C$500"},
                 {"$30.00", "30 days"},
                 {"$50", "$.50"},
                 {"$25,000", "25,000 units"},
                 {"$500", "a credit of -$500"},
                 {"€30", "30 € 5"},
                 {R"("fee is .5%")", "The fee is 5%"},
                 {R"("5% a year")", "is -5% a year"},
                 {R"("rate +2%")", "rate -2%"},
                 {R"("Uptime > 99%")", "Uptime < 99%"},
                 {R"("cap is $2")", "The cap is $2 million"},
                 {R"("within [30] days")", "within [60] days"},
                 {"Section 77", "Notices go to:\n77 Kiln Point Drive"},
                 {"Section 77", "To:\n77 KILN DRIVE"},
                 {"Section 30", "Signed:\n30 June 2026"},
                 {"Section 1.5", "interest of\n1.5% per month"},
                 {"Section 30", "29. Notice. It is due in\n30 Business Days"},
                 {"Section 30", "It is due on June\n30. The Tenant pays."}}) {
    EXPECT_FALSE(IsFound(answer, document)) << answer << " in " << document;
  }
}

TEST(CitationCheckTest, OtherFormOfTheSameNumberIsFound) {
  for (const auto& [answer, document] :
       TextPairs{{"$2 million", "$2,000,000.00"},
                 {"$2.5M", "USD 2,500,000"},
                 {"$0.50", "$.50"},
                 {"$750", "$[750]"},
                 {"€450", "costs 450 € a month"},
                 {"€1,234.50", "EUR 1.234,50"},
                 {"$900", "| $ | 900 |"},
                 {"$500", "US$500"},
                 {"$200", "$100-$200"},
                 {R"("within 30 days")", "within [30] days"},
                 {R"("10-15 days")", "10–15 days"},
                 {"Section 3", "2 Term\nIt is a year.\n3 Rent\nIt is due."}}) {
    EXPECT_TRUE(IsFound(answer, document)) << answer << " in " << document;
  }
}

TEST(CitationCheckTest, PartOfANumberOrOtherDollarIsNotFound) {
  for (const auto& [answer, document] : TextPairs{{"$2", "$2\nmillion"},
                                                  {"$2", "$2\r\n   million"},
                                                  {"$2", "a $2-million cap"},
                                                  {"$2", "**$2** mil."},
                                                  {"$2", "$2 to\n3 million"},
                                                  {"$2", "$2½ million"},
                                                  {"$2", "$2 1/2 million"},
                                                  {"$500", "$5 hundred thousand"},
                                                  {"€50", "€50 000"},
                                                  {"€50", "EUR 50'000"},
                                                  {"€50", "€50.000"},
                                                  {"€500", "12 500 €"},
                                                  {"€125", "€0,125"},
                                                  {"US$500", "$500 CAD"},
                                                  {"US$500", "MX$500"},
                                                  {"£500", "E£500"},
                                                  {"$500 USD", "C$500"},
                                                  {"€500", "$500 (EUR equivalent)"},
                                                  {R"("cap is $2")", "The cap is $2 bn"},
                                                  {R"("cap is €50")", "The cap is €50 000"},
                                                  {R"("rate is 1")", "The rate is 1/2%"},
                                                  {R"("2% a month")", "1/2% a month"}}) {
    EXPECT_FALSE(IsFound(answer, document)) << answer << " in " << document;
  }
}

TEST(CitationCheckTest, WrappedOrGroupedNumberIsFound) {
  for (const auto& [answer, document] : TextPairs{{"$2 million", "$2\nmillion"},
                                                  {"$2 million", "a $2-million cap"},
                                                  {"$500", "USD\n500"},
                                                  {"$500", "$500\nB. Term"},
                                                  {"$1,500", "$1,500 3/1/2027"},
                                                  {"$1,500", "$1,500 3/15/27"},
                                                  {"$500", "500\ndollars"},
                                                  {"$2½ million", "$2½ million"},
                                                  {"€50000", "€50.000,00"},
                                                  {"€12,500.50", "12\u00A0500,50 €"},
                                                  {"€1,250,000", "€1.25 million"},
                                                  {"C$500", "$500 (CAD)"},
                                                  {"US$500", "USD$500"}}) {
    EXPECT_TRUE(IsFound(answer, document)) << answer << " in " << document;
  }
}

TEST(CitationCheckTest, AmbiguousSpellingConfirmsOnlyTheSameSpelling) {
  for (const auto& [answer, document] : TextPairs{{"€1,859", "€1.859 per litre"},
                                                  {"€1859", "€1.859 per litre"},
                                                  {"€1859", "1,859 € per litre"},
                                                  {"€1.859", "€1,859.00"},
                                                  {"$1.50", "US$ 1.500"},
                                                  {"$1,500", "US$ 1.500"},
                                                  {"€1,250,000", "€1.250 million"},
                                                  {"$250,180", "$250 180 days"},
                                                  {"$250,180", "$250 180 Main Street"},
                                                  {"$250", "$250 180 in total"},
                                                  {"€12,500.50", "Unit 12 500,50 €"},
                                                  {"$123", "$1,2,3"}}) {
    EXPECT_FALSE(IsFound(answer, document)) << answer << " in " << document;
  }
  for (const auto& [answer, document] : TextPairs{{"€1.859", "1.859 € per litre"},
                                                  {"€5,000", "EUR 5,000.00"},
                                                  {"€5.000", "EUR 5.000,00"},
                                                  {"€12 500", "12\u202F500 €"},
                                                  {"€50000", "€50 000"},
                                                  {"$0.125", "$.1250"},
                                                  {"$5k", "$5,000"},
                                                  {"$100,000", "$1,00,000"},
                                                  {"$250", "$250 180 days after closing"},
                                                  {R"("100 shares")", "in 2027 100 shares"}}) {
    EXPECT_TRUE(IsFound(answer, document)) << answer << " in " << document;
  }
}

TEST(CitationCheckTest, OtherMagnitudeOrPartOfATermIsNotFound) {
  for (const auto& [answer, document] :
       TextPairs{{"€2", "€2 Millionen"},
                 {"€2", "€2 Mrd."},
                 {"$2", "$2T"},
                 {"$5", "$5,\n000"},
                 {"€25 million", "€25 m²"},
                 {"$2-3 million", "$2-3 billion"},
                 {"$500", "R$500"},
                 {"US$500", "$500 Canadian dollars"},
                 {R"("refundable deposit")", "a non-refundable deposit"},
                 {R"("five days")", "within forty-five days"},
                 {R"("15 days")", "within 10–15 days"},
                 {R"("The Tenant can")", "The Tenant can’t sublet"},
                 {R"("fee of 1-2%")", "fee of 1/2%"},
                 {R"("☒ Yes ☐ No")", "☐ Yes ☒ No"},
                 {R"("कम")", "काम"},
                 {"Section 3 of the Housing Act", "2. Term. A year.\n\n3. Rent. It is due."}}) {
    EXPECT_FALSE(IsFound(answer, document)) << answer << " in " << document;
  }
  for (const auto& [answer, document] :
       TextPairs{{"$2", "$2 military discount"},
                 {"C$500", "$500 (Canadian)"},
                 {R"("non refundable deposit")", "a non-refundable deposit"},
                 {R"("the Tenant")", "at the Tenant’s cost"},
                 {R"("by 5:00 on 3/1/2027")", "due by 5:00 on 3/1/2027."},
                 {"Section 3 of the Housing Act", "It is void under section 3 of the Housing Act."},
                 {"Section 3 of the Housing Act", "HOUSING ACT\n\n2. Terms.\n\n3. Rents."}}) {
    EXPECT_TRUE(IsFound(answer, document)) << answer << " in " << document;
  }
}

TEST(CitationCheckTest, LetterOfALabelOrATermIsNoMagnitude) {
  for (const char* document :
       {"Fees: a) $500 b) $700", "a. $500 b. $700", "Unit A: $500 B: $700", "a $500 M&A fee"}) {
    EXPECT_TRUE(IsFound("$500", document)) << document;
    for (const char* answer : {"$500 billion", "$500 million", "$500,000"})
      EXPECT_FALSE(IsFound(answer, document)) << answer << " in " << document;
  }
  EXPECT_TRUE(IsFound("“a) $500”", "Fees: a) $500 b) $700"));
  EXPECT_TRUE(IsFound("$400", "a) $400 to $500 b) $700"));
  for (const char* document :
       {"a) sales (about $5 b)", "Sales were $5 B: a record", "$5 B-10 B",
        "Ann A. Roe pays $5 B. $2 B is due", "$5 B-7.5 B", "$5 B-3 year term",
        "(clause 4(a), at most $5 b)", "Fund A: a profit of $5 B: a record", "$5 B-$7 B"})
    EXPECT_TRUE(IsFound("$5 billion", document)) << document;
}

TEST(CitationCheckTest, QuotationMatchesAnEquivalentSpelling) {
  for (const char* document :
       {"the \uFB01nal caf\u00E9", "the final cafe\u0301", "the fi\u00ADn\u00ADal caf\u00E9",
        "the fi\u200Bnal caf\u00E9", "the fi\u00AD\nnal caf\u00E9", "the\u200Bfinal caf\u00E9"}) {
    EXPECT_TRUE(IsFound("“the final caf\u00E9”", document)) << document;
    EXPECT_FALSE(IsFound("“the final cafe”", document)) << document;
  }
  EXPECT_TRUE(IsFound("“a non-refundable fee”", "a non\u00ADrefundable fee"));
  EXPECT_FALSE(IsFound("“refundable fee”", "a non\u00ADrefundable fee"));
  EXPECT_FALSE(IsFound("“the final fee”", "the fi nal fee"));
}

TEST(CitationCheckTest, SectionOfAStatuteIsNotFoundAmongAContractsOwn) {
  for (const std::string answer :
       {"Section 3 of the Americans with Disabilities Act", "Section 3 of the Sarbanes-Oxley Act",
        "Section 3 of the Workers' Compensation Act", "Section 3 of the 1954 Act",
        "Section 3 of the *Landlord and Tenant (Covenants) Act*", "Section 3 of New York Labor Law",
        "Article 3 of the GDPR", "Civil Code § 3", "42 U.S.C. § 3"}) {
    const std::string document = "2. Term. A year.\n\n3. Rent. It is due.";
    EXPECT_FALSE(IsFound(answer, document)) << answer;
    EXPECT_TRUE(IsFound(answer, std::string(document).append(" See ").append(answer).append(".")))
        << answer;
  }
  EXPECT_THAT(ListVerdicts("Articles 4 and 7 of the Housing Act"),
              ElementsAre("-Articles 4", "-7"));
}

TEST(CitationCheckTest, LineEndDoesNotSplitATermOrANumber) {
  for (const auto& [answer, document] : TextPairs{{R"("five days")", "within forty-\nfive days"},
                                                  {R"("lawful use")", "any un\u00ADlawful use"},
                                                  {"€12", "Rent: €12 500\nHours: any"}}) {
    EXPECT_FALSE(IsFound(answer, document)) << answer << " in " << document;
  }
}

TEST(CitationCheckTest, SectionIsItsHeadingBeforeItsLineInTheContents) {
  const std::string_view document =
      "CONTENTS\n\n2. Term\t2\n3. Rent\t3\n\f2. TERM\n\nA year.\n\n3. RENT\n\nIt is due.";
  EXPECT_THAT(CheckCitations("Section 3", {&document, 1})[0].match, testing::HasSubstr("3. RENT"));
}

TEST(CitationCheckTest, VeryLongDottedNumberIsNoSection) {
  std::string line = "1";
  while (line.size() < 2000) line += ".1";
  EXPECT_FALSE(IsFound("Section 1.1.1", line));
}

TEST(CitationSignsTest, SignsSymbolsAndCurrenciesCount) {
  const std::array<std::string_view, 3> cases[] = {
      {"Net income was $(450,000).", "-$450,000", "$450,000"},
      {"| Net income | $ | (450,000 | ) |", "-$450,000", "$450,000"},
      {"| Net income | ($450,000) |", "-$450,000", "$450,000"},
      {"Net income was $(1.2) million.", "-$1.2 million", "$1.2 million"},
      {"Net income was $(450).", "“was $(450)”", "“was $450”"},
      {"Pay five dollars ($5).", "$5", "-$5"},
      {"Pay five dollars ($5).", "($5)", "$(5)"},
      {"| Net income | ($5) million |", "-$5 million", "$5 million"},
      {"| Net income | ($5) million |", "($5) million", "($6) million"},
      {"| Net income | ($500) |", "It is ($500).", "It is $500."},
      {"| Net income | $(500) |", "It is ($500).", "It is $500."},
      {"Five thousand dollars\t($5,000)", "$5,000", "-$5,000"},
      {"Net income in dollars\t($5,000)", "-$5,000", "$5,000"},
      {"| Net income | ($500) |", "“Net income ($500)”", "“Net income $500”"},
      {"| Net income | (1,500) |", "“Net income (1,500)”", "“Net income 1,500”"},
      {"| Net margin | (5%) |", "“Net margin (5%)”", "“Net margin 5%”"},
      {"| Net income | $500 |", "“Net income $500”", "“Net income ($500)”"},
      {"| Net income | (US$500) |", "“Net income (US$500)”", "“Net income US$500”"},
      {"| Net income | (EUR 500) |", "“Net income (EUR 500)”", "“Net income EUR 500”"},
      {"| Net income | (500) |", "“Net income (500)”", "“Net income 500”"},
      {"Net income\t(0.25)\t0.5", "“Net income (0.25)”", "“Net income 0.25”"},
      {"Fees\n| (1) | Rent |", "“1 Rent”", "“2 Rent”"},
      {"| Phone | (212) 555-0100 |", "“Phone 212 555-0100”", "“Phone 213 555-0100”"},
      {"Pay five dollars ($5) a day.", "“dollars ($5) a day”", "“dollars ($6) a day”"},
      {"Five Thousand and 00/100\t($5,000.00) Dollars", "$5,000", "-$5,000"},
      {"Five Thousand\t($5,000) Dollars", "$5,000", "-$5,000"},
      {"Pay ([deleted: $4][inserted: $5]) a day.", "“Pay ($5) a day”", "“Pay ($4) a day”"},
      {"Pay ([deleted: 4][inserted: 5]%) a day.", "“Pay (5%) a day”", "“Pay (4%) a day”"},
      {"Pay (**$\u00A0[5]**) a day.", "“Pay ($5) a day”", "“Pay ($4) a day”"},
      {"| Loss | ([deleted: $4][inserted: $5]) |", "“Loss ($5)”", "“Loss $5”"},
      {"The fee is five thousand（$5,000）a year.", "“thousand ($5,000) a”", "“thousand ($6,000)”"},
      {"| Net income | （$500） |", "“Net income ($500)”", "“Net income $500”"},
      {"| Net income | ($500) |", "“Net income（$500）”", "“Net income（$600）”"},
      {"| Net income | ($500) |", "It is（$500）.", "It is $500."},
      {"| Net income | $500 |", "“Net income $500”", "“Net income（$500）”"},
      {"| Net | -[deleted: $400][inserted: $500] |", "-$500", "$500"},
      {"Net: [inserted: -]$500.", "“Net: -$500”", "“Net: $500”"},
      {"| Net | ($[deleted: 400][inserted: 500]) |", "-$500", "$500"},
      {"The Tenant can[inserted: ’t] sublet.", "“Tenant can’t”", "“The Tenant can”"},
      {"| Net | - $500 |", "-$500", "$500"},
      {"Deposit\t- $500\n", "$500", "-$500"},
      {"| Net | − 500,00 € |", "“Net − 500,00 €”", "“Net 500,00 €”"},
      {"| Net | - $500 |", "“Net - $500”", "“Net $500”"},
      {"| Net | $500.00- |", "-$500", "$500"},
      {"Band A\t$10,000-\n$20,000", "$10,000", "-$10,000"},
      {"The Tenant provides heat.", "“Tenant provide[ ] heat”", "“Tenant provide[X] heat”"},
      {"The fee is $[_____] a day.", "“fee is $_____ a day”", "“fee is $[X] a day”"},
      {"Pets: [_X_] Yes [___] No", "“Pets: [X] Yes [ ] No”", "“Pets: [ ] Yes [X] No”"},
      {"The Tenant shall soon pay.", "“shall [] pay”", "“shall [X] pay”"},
      {"Pets: Yes[ ] No[X]", "“Pets: Yes [ ] No [X]”", "“Pets: Yes[X] No[ ]”"},
      {"Pets: [ \u00A0 ] Yes ☑ No", "“Pets: [ ] Yes [X] No”", "“Pets: [X] Yes”"},
      {"| Net | $500.00- |", "“Net $500.00-”", "“Net $500.00”"},
      {"Net: ‑$500.", "-$500", "$500"},
      {"| Net | <$500> |", "-$500", "$500"},
      {"| Net | <$500> |", "It is <$500>.", "“$500”"},
      {"Net <$1.5 million> in May", "“<$1.5 million> in May”", "“$1.5 million”"},
      {"Orders <$500 or >$900 are free.", "$500", "-$500"},
      {"| Net | minus $500 |", "-$500", "$500"},
      {"| Net | Minus US$500 |", "Net minus **$500**", "“US$500”"},
      {"The result was\nminus $500 in May.", "“minus $500 in May”", "“$500 in May”"},
      {"It has negative €500 of equity.", "It is minus €500.", "€500"},
      {"The result was $500.", "The rent minus $500", "It was minus $500."},
      {"Pay the price minus $500 in May.", "$500", "-$500"},
      {"Pay the price minus $500 in May.", "“price minus $500”", "“price $500”"},
      {"Pay the price minus $500 in May.", "“$500 in May”", "“-$500 in May”"},
      {"Pay the price minus $500.", "The change is minus $500.", "It is minus $600."},
      {"It is $900, plus or minus $50.", "$50", "-$50"},
      {"| Net | $500 CR |", "It is $500 CR.", "$500"},
      {"| Net | $500.00Cr |", "It is $500 CR.", "-$500"},
      {"| Net | $500 DR |", "It is **$500** DR.", "It is $500 CR."},
      {"| Net | 1,500.00 CR |", "“Net 1,500.00 CR”", "“Net 1,500.00”"},
      {"| Net | $500 | CR |", "It is $500 CR.", "-$500"},
      {"For $500 Dr. Roe will attend.", "$500", "-$500"},
      {"BALANCE $500 DR AS AT 1 MAY", "It is $500 DR.", "$500"},
      {"VISIT $500 DR. ROE", "$500", "-$500"},
      {"Visit $500 Dr.\nÖzdemir", "$500", "-$500"},
      {"Net $500 DR\nTOTAL", "It is $500 DR. That is all.", "$500"},
      {"It is the sum in Schedule A minus $500.", "$500", "-$500"},
      {"| Net | <$500> |", "It is ($500).", "It is ($600)."},
      {"A $500 CREDIT applies.", "$500", "-$500"},
      {"The rate is SOFR - 2%.", "“SOFR – 2%”", "“SOFR 2%”"},
      {"The rate is Prime–50 basis points.", "“Prime - 50 basis points”",
       "“Prime 50 basis points”"},
      {"Pay the price − $500.", "“price - $500”", "“price $500”"},
      {"Late fee - 5% a month", "“Late fee: 5% a month”", "“Late fee -5% a month”"},
      {"Rent - $500", "“Rent $500”", "“Rent -$500”"},
      {"Fees are\n- 5% of sales", "“Fees are 5% of sales”", "“Fees are -5% of sales”"},
      {"| Rent - $500 | - $9 for gas |", "$500", "-$9"},
      {"| Rent | $500- $600 |\n- $700", "$700", "-$500"},
      {"| Rent | - | $500 |", "“Rent $500”", "-$500"},
      {"Sublet: [ ] Yes [X] No", "“Sublet: ☐ Yes [x] No”", "“Sublet: [X] Yes [ ] No”"},
      {"Sublet: ☐ Yes ☒ No", "“Sublet: [ ] Yes”", "“Sublet: [X] Yes”"},
      {"The Tenant provides heat.", "“Tenant provide[] heat”", "“Tenant [ ] provides heat”"},
      {"| Year one | ($5,000) |", "-$5,000", "$5,000"},
      {"| Renewal | ● |\n| Parking | ○ |", "“Parking ○”", "“Parking ●”"},
      {"| Parking | ○ | ○ | ● |", "“Parking ○ ○ ●”", "“Parking ○ ● ○”"},
      {"Parking: □", "“Parking: □”", "“Parking: ■”"},
      {"Renewal ○\u00A0Yes ●\u00A0No", "“Renewal ○ Yes ● No”", "“Renewal ● Yes ○ No”"},
      {"Fees are US $100, CA $130.", "C$130", "US$130"},
      {"Fees are US $100 a month, CA $130 a month.", "C$130", "US$130"},
      {"Renewal ○ Yes ● No", "“Renewal ○ Yes ● No”", "“Renewal ● Yes ○ No”"},
      {"Renewal\n○ Yes\n● No", "“Renewal Yes No”", "“Renewal ● Yes”"},
      {"Unit 4, Los Angeles, CA $5,000", "US$5,000", "US$4"},
      {"The fee is CA $5,000.", "C$5,000", "US$5,000"},
      {"Growth was (5)% in all.", "“Growth was -5%”", "“Growth was 5%”"},
      {"| Training | ✗ |", "“Training ✗”", "“Training ✓”"},
      {"The fee is Cdn$5,000.", "C$5,000", "US$5,000"},
      {"The fee is HK $5,000.", "HK$5,000", "US$5,000"},
      {"Lease\n\n1. Fees. Hourly rate: 12 USD.", "Section 1", "Section 12"},
      {"Lease\n\n1. Fees. Users: 12. Others cost extra.", "Section 1", "Section 12"}};
  for (const auto& [document, true_answer, false_answer] : cases) {
    EXPECT_NE(CheckCitations(true_answer, {&document, 1}).at(0).match, "") << document;
    EXPECT_EQ(CheckCitations(false_answer, {&document, 1}).at(0).match, "") << document;
  }
}

}  // namespace
}  // namespace seqsplit
