#include "selection/tracked_changes.h"

#include <gmock/gmock.h>

#include "citations/citation_check.h"
#include "selection/sentence_splitter.h"

namespace seqsplit {
namespace {

constexpr std::string_view kRedline =
    "1. Notice is [deleted: thirty] [inserted: ninety] days.\n\n[deleted: 2.] [deleted: Tenant may "
    "[not] sublet for $7.]\n\n3. The fee is [deleted: $100] [inserted: $80], up to $2 "
    "[deleted: million] [inserted: billion].\n\n[inserted: 4.] [inserted: Pets are allowed.]";

TEST(TrackedChangesTest, OnlyTheCurrentTextConfirmsACitation) {
  const auto check_citation = [](std::string_view answer) {
    return CheckCitations(answer, {&kRedline, 1}).at(0);
  };
  for (const char* answer : {R"("Notice is thirty days")", R"("sublet for" was deleted.)", "$7",
                             "It is $100.", "It fell from $100.", "$2 million", "Section 2",
                             R"("[deleted: $100]")", R"("fee is [deleted: $100")"}) {
    EXPECT_EQ(check_citation(answer).match, "") << answer;
    EXPECT_THAT(check_citation(answer).locations,
                testing::ElementsAre(testing::Field(&TextLocation::origin, TextOrigin::kDeletion)))
        << answer;
  }
  EXPECT_TRUE(check_citation("$2").locations.empty());
  for (const char* answer : {"$80", "$2 billion", "Section 4", R"("Pets are allowed")"})
    EXPECT_NE(check_citation(answer).match, "") << answer;
  EXPECT_EQ(check_citation(R"("Notice is ninety days")").match,
            "Notice is [deleted: thirty] [inserted: ninety] days");
}

TEST(TrackedChangesTest, QuotedNotationMustEqualTheDocuments) {
  const auto find_match = [](const std::string& quotation) {
    const std::string answer = "“" + quotation + "”";
    return CheckCitations(answer, {&kRedline, 1}).at(0).match;
  };
  for (const char* quotation :
       {"fee is [deleted: $100] [inserted: $80]", "[deleted: $100][inserted: $80], up to",
        "Notice is [deleted: thirty] [inserted: ninety] days", "Notice is [inserted: ninety] days",
        "fee is [inserted: $80]"})
    EXPECT_NE(find_match(quotation), "") << quotation;
  for (const char* quotation :
       {"fee is [deleted: $80] [inserted: $100]", "fee is [deleted: $90] [inserted: $80]",
        "Notice is [deleted: sixty] [inserted: ten] days", "Notice is [inserted: thirty] days",
        "[deleted: Tenant may] [not] sublet for $7"})
    EXPECT_EQ(find_match(quotation), "") << quotation;
}

TEST(TrackedChangesTest, PartlyChangedAmountIsReadWhole) {
  const std::array<std::string_view, 3> cases[] = {
      {"[deleted: €10] [inserted: €20]\u00A0000.", "€20\u00A0000", "€20"},
      {"€ [deleted: 10] [inserted: 20] 500.", "€20 500", "€20"},
      {"[deleted: $10] [inserted: $20] 500.", "$20 500", "$20"},
      {"$10' [deleted: 000] [inserted: 500].", "$10,500", "$10"},
      {"$10\u202F [deleted: 000] [inserted: 500].", "Previously $10,000", "Previously $10"},
      {"£ [deleted: 5,000] [inserted: 6,000].", "£6,000", "£6"},
      {"£ [deleted: 5,000] [inserted: 6,000].", "Previously £5,000", "Previously £5"},
      {"[deleted: $2] [inserted: $3] million.", "Previously $2 million", "Previously $2"},
      {"[deleted: $500] 600.", "Previously $500", "Previously $500 600"},
      {"$3 [comment: Ask for $9.] million.", "Previously $3 million", "Previously $3"}};
  for (const auto& [document, true_answer, false_answer] : cases) {
    EXPECT_FALSE(CheckCitations(true_answer, {&document, 1}).at(0).locations.empty()) << document;
    EXPECT_TRUE(CheckCitations(false_answer, {&document, 1}).at(0).locations.empty()) << document;
  }
  EXPECT_EQ(CheckCitations("$80", {&kRedline, 1}).at(0).match, "$80");
}

TEST(TrackedChangesTest, SuperscriptOfAUnitMatchesTheConverterNotation) {
  constexpr std::string_view kDocument = "The area is 120 m^2 in total.";
  for (const char* answer : {"“is 120 m² in total”", "“is 120 m^2 in total”"})
    EXPECT_EQ(CheckCitations(answer, {&kDocument, 1}).at(0).match, "is 120 m^2 in total");
  EXPECT_EQ(CheckCitations("“is 120 m³ in total”", {&kDocument, 1}).at(0).match, "");
}

TEST(TrackedChangesTest, ReadsTheCommentsWithBracketsThatRelease030Wrote) {
  for (const std::string_view document :
       {"The fee is $500 [comment by Ana [Legal]: Offer $900.] a month.",
        "The fee is [inserted: $500 ［comment by Ana: Offer [$900].］ a month.]",
        "The fee is [inserted: $500 ［comment by A.] [inserted: Bo: Offer [$900].］ a month.]"}) {
    EXPECT_EQ(CheckCitations("$900", {&document, 1}).at(0).match, "") << document;
    EXPECT_NE(CheckCitations("“is $500 a month”", {&document, 1}).at(0).match, "") << document;
  }
}

// A scan from each marker to the end of the line would take minutes.
TEST(TrackedChangesTest, FindsACommentAfterALineOfUnclosedMarkers) {
  for (const char* marker : {"[comment: a ", "[comment by a ", "［comment: a ", "[deleted: a ",
                             "[inserted: a ", "[comment by [a]"}) {
    std::string text;
    while (text.size() < 2 << 20) text += marker;
    text += "\n[comment: b]";
    EXPECT_THAT(ListComments(AcceptChanges(text)), testing::SizeIs(1)) << marker;
  }
}

TEST(TrackedChangesTest, NoPassageStartsInsideADeletion) {
  std::string words;
  while (words.size() < 900) words += "and the Tenant may keep a dog, ";
  const std::string deletion = "[deleted: " + words + "for $475.]";
  const std::string comment = "[comment by Al: Try this: 7.2 The fee is $9. " + words + "too.]";
  const std::pair<std::string, std::string> cases[] = {
      {deletion, deletion},
      {words + deletion + " " + words + "end.", deletion},
      {words + comment + " " + words + "end.", comment}};
  for (const auto& [document, notation] : cases) {
    int deletion_count = 0;
    int text_offset = 0;
    for (const Sentence& sentence : SplitIntoSentences(document)) {
      deletion_count += sentence.source.contains(notation) ? 1 : 0;
      EXPECT_LE(sentence.text.size(), 400);
      EXPECT_EQ(sentence.text_offset, text_offset);
      text_offset += static_cast<int>(sentence.text.size()) + 1;
    }
    EXPECT_EQ(deletion_count, 1);
  }
}

}  // namespace
}  // namespace seqsplit
