// Tests the locations and the page references of CheckCitations.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <array>

#include "citations/citation_check.h"

namespace seqsplit {
namespace {

constexpr std::string_view kPrompt =
    "Document: lease\n\n1. Rent. The rent is $4,000.\n\f2. Law. Ohio law\f governs. The deposit is "
    "$4,000 [comment by Ana: Ask for $9,000.]\n\n"
    "Document: rider\n\n2. Pets. The fee is [deleted: $60] [inserted: $75].\n\n"
    "Question: Does Section 77 allow an order of $200?";

// Returns "+" or "-" for each citation of `kind`, with its locations.
std::string DescribeCitations(std::string_view answer, CitationKind kind) {
  constexpr std::array kOriginNames = {"", " comment", " deletion", " question"};
  const size_t rider_offset = kPrompt.find("Document: rider");
  const std::string_view question = kPrompt.substr(kPrompt.find("Question"));
  const std::array<std::string_view, 2> documents = {kPrompt.substr(0, rider_offset),
                                                     {&kPrompt[rider_offset], question.begin()}};
  const CitationContext context{{&question, 1}, kPrompt.substr(kPrompt.find("\f2. Law"), 7)};
  std::string text;
  for (const Citation& citation : CheckCitations(answer, documents, context)) {
    if (citation.kind != kind) continue;
    text += citation.match.empty() ? '-' : '+';
    for (const TextLocation& location : citation.locations) {
      text += fmt::format("[{} {}{}]", location.file_name, location.first_page,
                          kOriginNames[static_cast<size_t>(location.origin)]);
    }
  }
  return text;
}

void ExpectCitations(CitationKind kind, const std::vector<std::array<const char*, 2>>& cases) {
  for (const auto& [answer, expected] : cases)
    EXPECT_EQ(DescribeCitations(answer, kind), expected) << answer;
}

TEST(CitationLocationsTest, LocationsDoNotDependOnTheDocumentThatTheAnswerNames) {
  ExpectCitations(CitationKind::kAmount, {{"The lease sets $75.", "+[rider 1]"},
                                          {"The Harlow agreement sets $75.", "+[rider 1]"},
                                          {"The rider keeps $4,000.", "+[lease 1][lease 3]"}});
  ExpectCitations(CitationKind::kSection,
                  {{"Section 2 of the rider", "+[lease 2][rider 1]"}, {"Section 9", "-"}});
}

TEST(CitationLocationsTest, CommentDeletionAndQuestionAreNamed) {
  ExpectCitations(CitationKind::kAmount, {{"It was originally $9,000.", "-[lease 3 comment]"},
                                          {"It is $60.", "-[rider 1 deletion]"},
                                          {"Your order of $200", "+[ 1 question]"}});
  ExpectCitations(CitationKind::kQuotation,
                  {{"It was originally “Ask for”", "-[lease 3 comment]"},
                   {"“is $4,000 [comment by Ana: Ask for $9,000.]”", "-[lease 3 comment]"},
                   {"“allow an order”", "-[ 1 question]"}});
  EXPECT_EQ(DescribeCitations("Section 77 does.", CitationKind::kSection), "-[ 1 question]");
}

TEST(CitationLocationsTest, PageMatchesOnlyIfItsSubjectIsOnIt) {
  ExpectCitations(
      CitationKind::kPage,
      {{"Section 1 is on page 1.", "+[lease 1]"},
       {"Section 1 (p. 2) sets the rent.", "-[lease 1]"},
       {"Section 2 says on page 2 “The deposit is”.", "-[lease 3]"},
       {"The third page says “Ohio law governs”.", "+[lease 2]"},
       {"“The rent” is on page 3, and “The deposit” on page 1.", "-[lease 1]-[lease 3]"},
       {"Page 1 has “The rent”, and page three “The deposit”.", "+[lease 1]+[lease 3]"},
       {"$4,000 is on pages 1, 2 and 3-4.", "+[lease 1]-[lease 1][lease 3]+[lease 3]"},
       {"See page 2:\n\n> The deposit is", "-[lease 3]"},
       {"| Section | Page |\n|---|---|\n| 1 | 1 |\n| 1 | 5 |", "+[lease 1]-[lease 1]"},
       {"It is on page 14.", "-[lease 2]"},
       {"**Page:** 2. The rent is on page 2.", "+[lease 2]-"},
       {"Copies cost $75 per page 3 times a year.", ""}});
}

TEST(CitationLocationsTest, PageFieldBelongsToItsListItem) {
  ExpectCitations(
      CitationKind::kPage,
      {{"1. Quote: “The rent”\n   - **Page:** 3\n2. Amount: $4,000\n   Unit: month\n   Page: 3",
        "-[lease 1]+[lease 3]"},
       {"1. “The rent”\n   Page: 1\n2. “The rent”\n3. Law\n   Page: 1", "+[lease 1]-"},
       {"Page: 2\n“The rent”\nPage: 1", "+[lease 2]-"}});
}

TEST(CitationLocationsTest, QuotedNameDoesNotReplaceTheSubjectOfAPage) {
  ExpectCitations(CitationKind::kPage,
                  {{"Section 2 of “lease” is on page 2.", "+[lease 2]"},
                   {"It is on page 1 of “lease”.", "-[lease 2]"},
                   {"“Law” has $4,000 on page 3.", "+[lease 3]"},
                   {"“Ohio” is on page 2, and “Pets” on page 3.", "+[lease 2]-[rider 1]"}});
}

TEST(CitationLocationsTest, QuotedTitleIsNoSubjectOfAPage) {
  constexpr std::string_view kDocument = "OFFICE LEASE AGREEMENT\nOf 2026.\n\fNo pets are allowed.";
  const CitationContext context{{}, kDocument.substr(kDocument.find("No pets"))};
  const auto is_confirmed = [&](std::string_view answer) {
    return !CheckCitations(answer, {&kDocument, 1}, context).at(0).match.empty();
  };
  EXPECT_FALSE(is_confirmed("Page 1 of the “Office Lease” forbids pets."));
  EXPECT_TRUE(is_confirmed("Page 2 of the “Office Lease” forbids pets."));
}

TEST(CitationLocationsTest, LongTextWithoutPageBreaksConfirmsNoPage) {
  const std::string text = "The deposit is $8,400." + std::string(120, '\n');
  const std::string_view document = text;
  for (const char* answer : {"It is $8,400 (page 1).", "It is $8,400 (pages 0-1)."}) {
    const std::vector<Citation> citations = CheckCitations(answer, {&document, 1});
    EXPECT_EQ(citations.at(0).match, "$8,400");
    EXPECT_EQ(citations.at(1).match, "") << answer;
  }
}

TEST(CitationLocationsTest, FullPageOfSmallPrintConfirmsPageOne) {
  std::string text = "The deposit is $8,400.";
  for (int index = 0; index < 80; ++index) text += "\n" + std::string(130, 'x');
  const std::string_view document = text;
  EXPECT_EQ(CheckCitations("It is $8,400 (page 1).", {&document, 1}).at(1).match, "$8,400");
}

}  // namespace
}  // namespace seqsplit
