#include <gmock/gmock.h>

#include "citations/citation_check.h"
#include "selection/sentence_splitter.h"

namespace seqsplit {
namespace {

constexpr std::string_view kRedline =
    "1. Notice is [deleted: thirty] [inserted: ninety] days.\n\n[deleted: 2.] [deleted: Tenant may "
    "[not] sublet for $7.]\n\n3. The fee is [deleted: $100] [inserted: $80], up to $2 "
    "[deleted: million] [inserted: billion].\n\n[inserted: 4.] [inserted: Pets are allowed.]";

TEST(TrackedChangesTest, CitationIsFoundOnlyInTheCurrentText) {
  const auto find_match = [](std::string_view answer) {
    return CheckCitations(answer, {&kRedline, 1}).at(0).match;
  };
  for (const char* answer :
       {R"("Notice is thirty")", R"("sublet for")", "$7", "It is $100.", "$2", "$2 million",
        "Section 2", R"(Give prior written notice of "thirty" days.)",
        "The original lease has a fee of $100.", "The fee is $100 a day up to $80.",
        "It was deleted. The fee is $100.", "The revised $100 fee applies.",
        "Fees start from $100."}) {
    EXPECT_EQ(find_match(answer), "") << answer;
  }
  for (const char* answer :
       {"$80", "$2 billion", "Section 4", R"("Pets are allowed")", "It fell from $100.",
        "It is lower (was $100).", "Pay less instead of $100.", "Fee: $100 → $80",
        "| Old | New |\n|---|---|\n| $100 | $80 |", R"("sublet for" was deleted.)",
        R"("fee is [deleted: $100] [inserted: $80]")"}) {
    EXPECT_NE(find_match(answer), "") << answer;
  }
  EXPECT_EQ(find_match(R"("Notice is ninety days")"),
            "Notice is [deleted: thirty] [inserted: ninety] days");
  const std::array<std::string_view, 2> values = {"thirty", "ninety"};
  EXPECT_EQ(FindFirstQuotation(kRedline, values).data(), &kRedline[kRedline.find("ninety")]);
}

TEST(TrackedChangesTest, PartlyChangedAmountIsReadWhole) {
  const std::array<std::string_view, 3> cases[] = {
      {"[deleted: €10] [inserted: €20]\u00A0000.", "€20\u00A0000", "€20"},
      {"€ [deleted: 10] [inserted: 20] 500.", "€20 500", "€20"},
      {"[deleted: $10] [inserted: $20] 500.", "$20 500", "$20"},
      {"$10' [deleted: 000] [inserted: 500].", "$10,500", "$10"},
      {"$10\u202F [deleted: 000] [inserted: 500].", "Previously $10,000", "Previously $10"},
      {"£ [deleted: 5,000] [inserted: 6,000].", "£6,000", "£5,000"},
      {"£ [deleted: 5,000] [inserted: 6,000].", "Previously £5,000", "Previously £5"},
      {"[deleted: $2] [inserted: $3] million.", "Previously $2 million", "Previously $2"},
      {"[deleted: $500] 600.", "Previously $500", "Previously $500 600"},
      {"$3 [comment: Ask for $9.] million.", "Previously $3 million", "Previously $9"}};
  for (const auto& [document, true_answer, false_answer] : cases) {
    EXPECT_NE(CheckCitations(true_answer, {&document, 1}).at(0).match, "") << document;
    EXPECT_EQ(CheckCitations(false_answer, {&document, 1}).at(0).match, "") << document;
  }
  EXPECT_EQ(CheckCitations("$80", {&kRedline, 1}).at(0).match, "$80");
}

TEST(TrackedChangesTest, SuperscriptOfAUnitMatchesTheConverterNotation) {
  constexpr std::string_view kDocument = "The area is 120 m^2 in total.";
  for (const char* answer : {"“is 120 m² in total”", "“is 120 m^2 in total”"})
    EXPECT_EQ(CheckCitations(answer, {&kDocument, 1}).at(0).match, "is 120 m^2 in total");
  EXPECT_EQ(CheckCitations("“is 120 m³ in total”", {&kDocument, 1}).at(0).match, "");
}

TEST(TrackedChangesTest, NoPassageStartsInsideADeletion) {
  std::string words;
  while (words.size() < 900) words += "and the Tenant may keep a dog, ";
  const std::string deletion = "[deleted: " + words + "for $475.]";
  const std::string paragraph = words + deletion + " " + words + "end.";
  for (const std::string& document : {deletion, paragraph}) {
    int deletion_count = 0;
    int text_offset = 0;
    for (const Sentence& sentence : SplitIntoSentences(document)) {
      deletion_count += sentence.source.contains(deletion) ? 1 : 0;
      EXPECT_LE(sentence.text.size(), 400);
      EXPECT_EQ(sentence.text_offset, text_offset);
      text_offset += static_cast<int>(sentence.text.size()) + 1;
    }
    EXPECT_EQ(deletion_count, 1);
  }
}

}  // namespace
}  // namespace seqsplit
