// Tests which documents CheckCitations searches for a citation.

#include <gmock/gmock.h>

#include <string>

#include "citations/citation_check.h"

namespace seqsplit {
namespace {

constexpr std::string_view kLease =
    "Document: lease.txt\n\nOFFICE LEASE\n\n1. Rent. The rent is $4,000.\n\n2. Amendment. Changes "
    "must be in writing.";
constexpr std::string_view kAmendment =
    "Document: amendment.txt\n\nFIRST AMENDMENT TO LEASE\n\n2. Cars. Two.\n\n3. Pets. The fee is "
    "$75. No dogs are allowed. The Lease is extended.";

// Returns "+" for each citation that is found and "-" for each other.
std::string ListVerdicts(std::string_view answer, const std::vector<std::string_view>& documents) {
  std::string verdicts;
  for (const Citation& citation : CheckCitations(answer, documents))
    verdicts += citation.match.empty() ? '-' : '+';
  return verdicts;
}

void ExpectVerdicts(const std::vector<std::string_view>& documents,
                    const std::vector<std::pair<std::string, std::string>>& cases) {
  for (const auto& [answer, expected] : cases)
    EXPECT_EQ(ListVerdicts(answer, documents), expected) << answer;
}

TEST(DocumentNamesTest, CitationIsNotFoundOutsideTheSourceThatItsContextNames) {
  ExpectVerdicts(
      {kLease, kAmendment},
      {{"The lease sets a fee of $75 for pets.", "-"},
       {"The lease says “No dogs are allowed.” The amendment says “No dogs are allowed.”", "-+"},
       {"The lease allows pets in Section 3.", "-"},
       {"Yes. According to your original lease agreement, pets cost $75.", "-"},
       {"Pets cost $75 a month under the **Lease**.", "-"},
       {"Pets cost $75 (Lease, Section 1).", "-+"},
       {"Section 1 of the Lease sets a fee of $75.", "+-"},
       {"The file lease.txt has a fee of $75.", "-"},
       {"Amendment No. 1 sets a rent of $4,000.", "-"},
       {"The amendment to the lease sets a rent of $4,000.", "-"},
       {"The Second Amendment sets a fee of $75.", "-"},
       {"Unlike the lease, the amendment sets a rent of $4,000.", "-"},
       {"The lease sets $75, while the amendment sets $4,000.", "--"},
       {"The lease sets a rent of $4,000 and a fee of $75.", "+-"},
       {"The lease covers pets. It sets a fee of $75.", "-"},
       {"The lease says:\n\n> No dogs are allowed.", "-"},
       {"The lease has these amounts:\n- Rent: $4,000\n- Pets: $75\n\nYou pay $75.", "+-+"},
       {"## Lease\n\nPets are fine.\n\nThey cost $75.\n\n## Amendment\n\nThey cost $75.", "-+"},
       {"- **Lease:**\n  - Pets: $75\n- Now: $75", "-+"},
       {"| Item | Lease | Amendment |\n|---|---|---|\n| A | $75 | $75 |\n| B | $4,000 | |", "-++"},
       {"| Source | Fee |\n|---|---|\n| Lease | $75 |\n| Amendment | $75 |", "-+"}});
}

TEST(DocumentNamesTest, NameThatIsNoSourceRestrictsNothing) {
  ExpectVerdicts({kLease, kAmendment},
                 {{"The lease sets $4,000, while the amendment sets $75.", "++"},
                  {"The lease, as amended, sets a fee of $75.", "+"},
                  {"The amendment changes the lease's charges from $4,000 to $75.", "++"},
                  {"Under the amendment, the lease has a fee of $75.", "+"},
                  {"You can terminate the lease for $75.", "+"},
                  {"Termination of the lease costs $75.", "+"},
                  {"The lease payment is $75.", "+"},
                  {"The contract sets a fee of $75.", "+"},
                  {"The lease sets no fee, but the fee is now $75.", "+"},
                  {"The lease is short. The fee is $75.", "+"},
                  {"The fee is $75, and the lease is silent.", "+"},
                  {"“The Lease is extended” for $75.", "++"},
                  {"# Lease Summary\n\n- Pets: $75", "+"},
                  {"Here is a summary of the lease:\n\n- Pets: $75", "+"}});
}

TEST(DocumentNamesTest, TermThatAnAmendmentReplacesIsFoundInTheContract) {
  ExpectVerdicts({kLease, kAmendment},
                 {{"The amendment lowers the charge from $4,000 to $75.", "++"},
                  {"The amendment lowers the charge from $75 to $4,000.", "+-"},
                  {"The amendment lowers the charge from $5,000 to $75.", "-+"},
                  {"The First Amendment sets $75 instead of $4,000.", "++"},
                  {"The amendment adds $75 to the original monthly rent of $4,000.", "++"},
                  {"The amendment replaces Section 1.", "+"},
                  {"The amendment lowers the $4,000 charge to $75.", "++"},
                  {"The amendment sets $4,000 a day up to $75.", "-+"},
                  {"The amendment has one change:\n- Charge: $4,000 → $75", "++"},
                  {"## Amendment\n- **Original charge:** $4,000\n- New charge: $4,000", "+-"},
                  {"The amendment says:\n| Before | After |\n|---|---|\n| $4,000 | $4,000 |", "+-"},
                  {"Based on the lease and the amendment, pets cost $75 and rent is $4,000.", "++"},
                  {"The lease and its amendment set $4,000.", "+"},
                  {"The amendment changes the rent to $4,000.", "-"},
                  {"The lease keeps a fee of $75.", "-"}});
  ExpectVerdicts({kLease}, {{"The amendment procedure is in Section 2.", "+"},
                            {"The amendment was not provided, so the rent is $4,000.", "+"}});
}

TEST(DocumentNamesTest, CurrentTermOfAnAmendmentIsNotFoundInTheContract) {
  ExpectVerdicts({kLease, kAmendment},
                 {{"The amendment sets a revised $4,000 rent.", "-"},
                  {"According to the amendment, rent starts from $4,000.", "-"},
                  {"The amendment charges $4,000 if rent remains unpaid.", "-"},
                  {"If rent remains unpaid, the amendment charges $4,000.", "-"},
                  {"The amendment sets $4,000, leaving the deposit unchanged.", "-"},
                  {"The amendment takes the charge from $4,000 to $75.", "++"},
                  {"The amendment sets $75, down from $4,000.", "++"},
                  {"The amendment sets $75 (from $4,000).", "++"},
                  {"The amendment revised Section 1.", "+"}});
}

TEST(DocumentNamesTest, AmountThatIsAttributedToADocumentIsFoundOnlyThere) {
  ExpectVerdicts({kLease, kAmendment},
                 {{"The amendment keeps the rent at $4,000.", "-"},
                  {"The amendment keeps the fee at $75.", "+"},
                  {"The amendment does not change the rent of $4,000.", "-"},
                  {"The amendment does not change the $4,000 rent.", "-"},
                  {"The amendment adds $75, and the rent stays at $4,000.", "+-"},
                  {"The amendment sets $75, leaving the rent of $4,000 unchanged.", "+-"},
                  {"The amendment keeps all terms, including the rent of $4,000.", "-"},
                  {"The amendment charges $4,000 for overnight stays.", "-"},
                  {"The amendment confirms the original rent of $4,000.", "-"},
                  {"The amendment retains the original rent of $4,000 plus $75.", "-+"},
                  {"The amendment lowers the charge by $4,000 to $75.", "-+"},
                  {"The amendment modifies the lease by setting a rent of $4,000.", "-"},
                  {"The amendment changes the lease's rent to $4,000.", "-"},
                  {"So the amendment sets a rent of $4,000.", "-"},
                  {"The amendment adds $75 to the lease's $4,000.", "++"},
                  {"The amendment replaces the lease's rent of $4,000 with $75.", "++"},
                  {"The amendment overrides the lease, which set $4,000.", "+"},
                  {"The amendment removes the original rent of $4,000.", "+"},
                  {"The amendment does not change Section 1.", "+"},
                  {"The amendment refers to the lease's Section 1.", "+"},
                  {"The amendment and the lease set $4,000 plus $75.", "++"},
                  {"The lease and the amendment both set a rent of $4,000.", "-"},
                  {"Both the lease and the first amendment set a fee of $75.", "-"},
                  {"Both the lease and the amendment have Section 2.", "+"},
                  {"Based on both the lease and the amendment, the fee is $75.", "+"}});
  ExpectVerdicts({kLease}, {{"The amendment raises the rent from $4,000 to $4,500.", "--"},
                            {"Under the amendment, the rent remains $4,000.", "-"},
                            {"The lease and the amendment both set $4,000.", "-"}});
  ExpectVerdicts({"The fee is [deleted: $100] [inserted: $80]."},
                 {{"The draft does not change the $100 fee.", "-"},
                  {"The draft keeps the original fee of $100.", "-"},
                  {"The original fee was $100.", "+"}});
}

TEST(DocumentNamesTest, OtherDocumentsAreKnownByFileNameOrTitle) {
  ExpectVerdicts({"Document: scan1.pdf\n\nOFFICE LEASE\n\n1. Rent. It is $10.",
                  "Document: scan2.pdf\n\nSUPPLY AGREEMENT\n\n2. Price. It is $20.",
                  "Document: insurance-policy.pdf\n\nThe premium is $30.",
                  "Document: rent roll.xlsx\n\nUnit A pays $40."},
                 {{"The lease sets $10 or $20.", "+-"},
                  {"The supply agreement sets $10 or $20.", "-+"},
                  {"Sections 1 and 2 of the Supply Agreement.", "-+"},
                  {"The policy costs $10 or $30.", "-+"},
                  {"The rent roll shows $10 or $40.", "-+"},
                  {"According to the rent roll, it is $10 or $40.", "-+"},
                  {"The rent is $10. The pet policy sets $10. The agreement sets $10.", "+++"}});
}

TEST(DocumentNamesTest, CitationOfAnAbsentDocumentIsNotFound) {
  ExpectVerdicts({kLease}, {{"Section 1 of the Amendment applies.", "-"},
                            {"Section 1 of the First Amendment applies.", "-"},
                            {"Under the Addendum, Section 1 applies.", "-"},
                            {"The amendment sets a rent of $4,000.", "-"},
                            {"It is $4,000 in the amendment.", "-"},
                            {"Section 1 of the Guaranty applies.", "-"},
                            {"Section 1 of the Purchase Agreement applies.", "-"},
                            {"Section 1 of the Office Lease Agreement applies.", "+"},
                            {"Section 1 of the Agreement applies.", "+"},
                            {"- **Amendment:** It must be “in writing” (Section 2).", "++"},
                            {"The amendment clause says “in writing”.", "+"},
                            {"The amendment must be “in writing”.", "+"},
                            {"An amendment is made “in writing”.", "+"}});
  ExpectVerdicts({kAmendment},
                 {{"Under the Lease, Section 3 applies.", "-"}, {"The Lease now has $75.", "+"}});
}

TEST(DocumentNamesTest, AmendmentInsideAFileHasOnlyItsOwnText) {
  const std::string file = std::string(kLease) +
                           "\n\fFIRST AMENDMENT TO LEASE\n\n3. Pets. $75.\n\n4. Cars. Two.\n\n"
                           "This Second Amendment is made today.\n\n5. Keys. $9.\n\n6. Bikes. One.";
  ExpectVerdicts({file}, {{"Sections 1, 3 and 5 of the Amendment", "-++"},
                          {"Sections 3 and 5 of the First Amendment", "+-"},
                          {"The second amendment sets $4,000, $75 or $9.", "--+"},
                          {"Sections 1 and 5", "++"}});
  ExpectVerdicts(
      {"LEASE\n\nRider\t9\n\nAMENDMENT\n\nAmendment and Waiver\n\n1. Rent. Due.\n\n2. Term."},
      {{"Section 1 of the Amendment", "-"}});
  EXPECT_FALSE(CheckCitations("It is $75.", std::vector<std::string_view>{file})[0].is_ambiguous);
}

}  // namespace
}  // namespace seqsplit
