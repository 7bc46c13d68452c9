#include "comparison/document_checks.h"

#include <gmock/gmock.h>

#include "base/file.h"

namespace seqsplit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<std::string> DescribeFindings(std::string_view text) {
  const std::vector<DocumentFinding> findings = CheckDocument(text).value();
  std::vector<std::string> descriptions(findings.size());
  std::ranges::transform(findings, descriptions.begin(), [](const DocumentFinding& finding) {
    return FormatLocation(finding.location) + ": " + finding.message;
  });
  return descriptions;
}

TEST(DocumentChecksTest, FindsNothingInTheSampleContracts) {
  for (const char* name : {"office-lease", "software-subscription", "supply-agreement"})
    EXPECT_THAT(
        DescribeFindings(ReadFile(fmt::format("{}/{}.txt", SAMPLES_DIRECTORY, name)).value()),
        IsEmpty());
}

TEST(DocumentChecksTest, FindsMissingSectionsItemsAndAttachments) {
  EXPECT_THAT(
      DescribeFindings(
          "1. Rent. Tenant shall: (a) pay; and (b) insure.\n"
          "[deleted: 3. Audit. Landlord may audit.]\n"
          "\f2. Term. Sections 1 and 3 survive, as do Section 1(b) and Section 1(c) of this "
          "Agreement. Prices are in Exhibit A and in Exhibit B.\nEXHIBIT A\nPrices"),
      ElementsAre("section 2, page 2: The document has no section 3.",
                  "section 2, page 2: The document has no section 1(c).",
                  "section 2, page 2: The file does not include exhibit B."));
}

TEST(DocumentChecksTest, ReadsAReferenceThatWrapsBeforeItsNumber) {
  EXPECT_THAT(
      DescribeFindings("1.1 Rent is due as in Section\n1.3 and under Exhibit\nB, but see "
                       "Sections\n1 and 7.\n1.2 Final payment schedule\n1.2.1 Tenant pays."),
      ElementsAre("section 1.1, page 1: The document has no section 1.3.",
                  "section 1.1, page 1: The file does not include exhibit B.",
                  "section 1.1, page 1: The document has no section 7."));
}

// Returns the subjects of the findings of a contract whose second section has `text`.
std::vector<std::string> ListSubjects(std::string_view text, std::string_view attachments = "") {
  std::vector<std::string> subjects;
  const auto findings = CheckDocument(fmt::format(
      "1. Supply. Seller ships.\n2. Price. It is fixed.\n{}\n3. Law. It applies: (a) now.\n{}",
      text, attachments));
  for (const DocumentFinding& finding : findings.value()) subjects.push_back(finding.subject);
  return subjects;
}

TEST(DocumentChecksTest, FindsEachNumberOfAListOfReferences) {
  for (const char* text :
       {"It ends under Sections 3(a) and 19.", "Sections 3 (Law) and 19 (Audit) survive.",
        "It ends under Section 3 or 19.", "It ends under Sections 1,\n3 and/or\n19.",
        "SECTIONS 3 AND 19 SURVIVE.", "It gives notice under Section 19 of any defect.",
        "It ends under Section\n\f19 without notice.",
        "It ends under Section\n\n\f19. That is all.",
        "It ends under Section \f19 without notice."})
    EXPECT_THAT(ListSubjects(text), ElementsAre("19")) << text;
  for (const char* text :
       {"It ends under Section 3 or 19 days later.", "It is under Section 3, 30 days after.",
        "See Section 3 and 19% of it.", "See Section 3 or 19 of the Lease.",
        "See Section 19 of any other agreement.", "See Section 19 of any Order Form.",
        "It is in Section 47, Township 4.", "Pay each month 5. MARKS\nSee this Section 5.",
        "See Exhibits C and D to the Lease."})
    EXPECT_THAT(ListSubjects(text), IsEmpty()) << text;
}

TEST(DocumentChecksTest, ReadsAnAbbreviatedSectionWord) {
  for (const char* text : {"See Sec. 9 for it.", "It is in Sec. 9. That is all.", "See Sec.9.",
                           "Secs. 1 and 9 survive."})
    EXPECT_THAT(ListSubjects(text), ElementsAre("9")) << text;
  for (const char* text : {"See Sec. 3.", "See 15 U.S.C. Sec. 78.", "See Sec. 9 of the Lease.",
                           "It takes 5 sec. 9 times.", "Sec. 9. Audit. See Section 9."})
    EXPECT_THAT(ListSubjects(text), IsEmpty()) << text;
  EXPECT_THAT(DescribeFindings("Sec. 1 Rent\nIt is due as in Sec. 2.\nSec. 2 Law\n1. It applies."),
              IsEmpty());
}

TEST(DocumentChecksTest, FindsEachCitedListItem) {
  for (const char* text :
       {"See Section 3(a) and (d).", "See Section 3 (d).", "See Section 3(a)-(d).",
        "See Sections 3(a)(i), (a) or (d) hereof.", "See Section 3 (d) above."})
    EXPECT_THAT(ListSubjects(text), ElementsAre("3(d)")) << text;
  for (const char* text :
       {"It ends (c) under Section 3(a), or (d) on notice.", "See Section 3 (a).",
        "See sub clauses 1 (a) to (d).",
        "It ends (i) under Section 3(a) and (ii), if late, at once.", "See Section 3 (law).",
        "It ends (c) under Section 3 or (d), if late, at once.", "Under Section 3 (d) pay it."})
    EXPECT_THAT(ListSubjects(text), IsEmpty()) << text;
}

TEST(DocumentChecksTest, FindsAnAttachmentThatIsOnlyNamed) {
  for (const char* text : {"See Exhibit 'C'.", "See Exhibit ‘C’ for prices."}) {
    EXPECT_THAT(ListSubjects(text), ElementsAre("exhibit C")) << text;
    EXPECT_THAT(ListSubjects(text, "EXHIBIT ‘C’\nPrices"), IsEmpty()) << text;
  }
  for (const char* text :
       {"See Exhibit “C”.", "See Exhibit \"C\" for prices.", "Exhibit C (Prices) is attached.",
        "Exhibit “C” (Prices) is attached."}) {
    EXPECT_THAT(ListSubjects(text), ElementsAre("exhibit C")) << text;
    EXPECT_THAT(ListSubjects(text, "EXHIBIT “C”\nPrices"), IsEmpty()) << text;
  }
  EXPECT_THAT(ListSubjects("See Exhibit C-1 and Exhibit C.", "EXHIBIT C-1\nPrices"), IsEmpty());
  EXPECT_THAT(ListSubjects("See Exhibit C-1.", "EXHIBIT C-2\nPrices"), ElementsAre("exhibit C-1"));
  EXPECT_THAT(ListSubjects("See Exhibit C-1.", "EXHIBIT C\nC-1 Prices"), IsEmpty());
  EXPECT_THAT(DescribeFindings("1. Rent. It is in Exhibit I.\n2. Law."),
              ElementsAre("section 1, page 1: The file does not include exhibit I."));
  EXPECT_THAT(ListSubjects("It is in Section" + std::string(300'000, '\n')), IsEmpty());
  for (const char* heading : {"EXHIBIT C‑1\n", "EXHIBIT C–1\n", "EXHIBIT C - 1\n",
                              "EXHIBITS\n\nExhibit B Reserved\n\nExhibit C-1 Prices\nIt is $5."})
    EXPECT_THAT(ListSubjects("See Exhibit C-1.", heading), IsEmpty()) << heading;
  EXPECT_THAT(ListSubjects("See Exhibit C‑1."), ElementsAre("exhibit C-1"));
  for (const char* heading : {"\fEXHIBIT C-2\nFloor Plan", "Exhibit C-2\n", "EXHIBIT C-2 Floors"}) {
    EXPECT_THAT(ListSubjects("See Exhibit C-2.", std::string("EXHIBIT C-1\nSite Plan\n") + heading),
                IsEmpty());
  }
  EXPECT_THAT(ListSubjects("See Schedules 1-2.", "Schedule 1\nBolts.\nSchedule 2\nNuts."),
              IsEmpty());
  const std::string list = "List of exhibits\nExhibit A - Goods\nExhibit C - Prices\n";
  EXPECT_THAT(ListSubjects("See Exhibit C.", list + "EXHIBIT A - Goods\nBolts."),
              ElementsAre("exhibit C"));
  EXPECT_THAT(ListSubjects("See Exhibit C.", list + "EXHIBIT A\n\fEXHIBIT C\n"), IsEmpty());
}

TEST(DocumentChecksTest, ReadsEachStyleOfDefinition) {
  for (const std::string text :
       {"‘Affiliate’ means a company.", "'Affiliate' means a party's company.",
        "It owns one (the ‘Affiliate’).", "It owns one (hereinafter called “Affiliate”).",
        "It owns one, hereinafter called the “Affiliate”.",
        "“Affiliate” of a party means its firm.", "| “Affiliate” | means a company. |",
        "| Term | Meaning |\n| Affiliate | means a firm |",
        "| ‘Affiliate’ | a company under common control |"}) {
    EXPECT_THAT(ListSubjects(text), ElementsAre("Affiliate")) << text;
    EXPECT_THAT(ListSubjects(text + "\nAll Affiliates pay."), IsEmpty()) << text;
  }
  EXPECT_THAT(ListSubjects("| “Gold” | $500 |\nThe 'Road Atlas' has the Buyers' maps."), IsEmpty());
  for (const auto& [term, plural] : {std::pair("Bonus", "Bonuses"),
                                     {"Gas", "Gases"},
                                     {"Loss", "Losses"},
                                     {"Analysis", "Analyses"},
                                     {"Index", "Indices"},
                                     {"Tax", "Taxes"}}) {
    EXPECT_THAT(ListSubjects(fmt::format("“{}” means one. All {} count.", term, plural)),
                IsEmpty());
    EXPECT_THAT(ListSubjects(fmt::format("“{1}” means all. One {0} counts.", term, plural)),
                IsEmpty());
  }
}

TEST(DocumentChecksTest, IgnoresReferencesToOtherDocuments) {
  EXPECT_THAT(
      DescribeFindings(
          "1. Law. Section 13(d) or 14 of the Exchange Act, Civil Code Section 12 and Section 409A "
          "apply.\n2. Lease. So do the Lease and Section 9.2 thereof."),
      IsEmpty());
  EXPECT_THAT(DescribeFindings("Dear Ana, please read Section 4."), IsEmpty());
  EXPECT_THAT(DescribeFindings(""), IsEmpty());
}

TEST(DocumentChecksTest, FindsUnusedAndDuplicateTerms) {
  EXPECT_THAT(
      DescribeFindings(
          "1. Parties. Acme (the “Buyer”) and its units (the \"Covered Entities\") sign in Ohio.\n"
          "2. \"Fee\" means $5, which Buyer pays for each Covered Entity.\n"
          "3. \"Territory\" means Ohio, as shown in the \"Road Atlas\" of 2020.\n"
          "4. \"Fee\" means $6. The Fee is due in May.\n"
          "5. \"Buyer\" has the meaning given in Section 1.\n"
          "EXHIBIT A\n\"Fee\" means $7 in this form."),
      ElementsAre("section 3, page 1: \"Territory\" is defined but not used.",
                  "section 4, page 1: \"Fee\" is already defined (section 2, page 1)."));
}

}  // namespace
}  // namespace seqsplit
