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
