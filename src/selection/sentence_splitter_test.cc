#include "selection/sentence_splitter.h"

#include <gmock/gmock.h>

#include <random>

#include "selection/section_labels.h"

namespace seqsplit {
namespace {

using ::testing::ElementsAre;
using ::testing::Field;

TEST(SentenceSplitterTest, SplitsAtSentencesButNotAtAbbreviationsHeadingsOrPageBreaks) {
  const auto sentences = SplitIntoSentences(
      "ARTICLE IV\n\n4.1 Rent. Acme, Inc. Shall pay the “Rent”\u00A0under Section 2.1. Mr. J. Doe "
      "of the U.S. Branch "
      "collects it on the \ffirst day of each month.\n\nEXHIBIT B\n----------");
  EXPECT_THAT(
      sentences,
      ElementsAre(
          Field(&Sentence::text,
                "ARTICLE IV 4.1 Rent. Acme, Inc. Shall pay the \"Rent\" under Section 2.1."),
          Field(&Sentence::text,
                "Mr. J. Doe of the U.S. Branch collects it on the first day of each month."),
          Field(&Sentence::text, "EXHIBIT B ---")));
  EXPECT_THAT(sentences.front().heading_labels, ElementsAre("4", "4.1"));
  EXPECT_THAT(sentences.back().heading_labels, ElementsAre("exhibit B"));
}

std::vector<std::string> ListHeadingLabels(std::string_view document) {
  std::vector<std::string> labels;
  for (const Sentence& sentence : SplitIntoSentences(document)) {
    std::ranges::copy(sentence.heading_labels, std::back_inserter(labels));
  }
  return labels;
}

TEST(SentenceSplitterTest, FindsRunInHeadingThatContinuesTheNumbering) {
  EXPECT_THAT(ListHeadingLabels("4. Price and Payment 4.1. Pricing. It is fixed. 4.2. Invoices."),
              ElementsAre("4", "4.1", "4.2"));
  EXPECT_THAT(ListHeadingLabels("ARTICLE IV Price Section 4.01 Pricing. It is fixed."),
              ElementsAre("4", "4.01"));
  EXPECT_THAT(ListHeadingLabels("3.8 Risk passes on delivery 3.9 Title 4 Price 4.1 Pricing"),
              ElementsAre("3.8", "3.9", "4.1"));
}

TEST(SentenceSplitterTest, CitationOrVersionNumberIsNoRunInHeading) {
  for (const std::string text : {"Buyer pays as set out in 4.1. Taxes are extra.",
                                 "Buyer pays the fee. See Section 4.1. Taxes are extra.",
                                 "Buyer licenses version 7.2 Enterprise Edition.",
                                 "Buyer pays by May 5. Taxes are extra."}) {
    EXPECT_THAT(ListHeadingLabels("4. " + text), ElementsAre("4")) << text;
  }
}

TEST(SentenceSplitterTest, CoversArbitraryBytesWithBoundedSentences) {
  const std::vector<std::string> pieces = {" ",
                                           "\n\n",
                                           ". ",
                                           "Word",
                                           "4.2 ",
                                           "\"",
                                           "(a)",
                                           "\xC2",
                                           "é",
                                           "\xFF",
                                           "|",
                                           "Exhibit A",
                                           std::string(450, 'x')};
  std::mt19937 generator(1);
  const auto remove_spaces = [](std::string text) {
    std::erase_if(text, [](char byte) { return byte == ' ' || byte == '\n'; });
    return text;
  };
  for (int piece_count = 0; piece_count < 300; ++piece_count) {
    std::string document;
    for (int index = 0; index < piece_count; ++index)
      document += pieces[generator() % pieces.size()];
    std::string covered_text;
    for (const Sentence& sentence : SplitIntoSentences(document)) {
      ASSERT_LE(sentence.text.size(), 400);
      covered_text += sentence.source;
    }
    ASSERT_EQ(remove_spaces(covered_text), remove_spaces(document));
  }
}

TEST(SectionLabelsTest, NormalizesCitations) {
  EXPECT_THAT(
      ListCitedLabels(
          "See clause 3.0, Article XIV, § 7.2(a) and Schedule \"C\", but not the schedule."),
      ElementsAre("14", "3", "7.2", "schedule C"));
}

}  // namespace
}  // namespace seqsplit
