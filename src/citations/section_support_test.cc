#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <array>
#include <string>

#include "citations/citation_check.h"
#include "citations/quantities.h"

namespace seqsplit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::string_view kContract =
    "CONTENTS\n6.2 Invoices\t2\n7.1 Patents\t3\n\f"
    "6. PAYMENT\n\n6.1 Price. It is $40.\n\n"
    "6.2 Invoices. The Buyer pays each invoice within five (5) business days, in this order:\n\n"
    "1. The oldest invoice is paid first, with interest of 1.5% a month.\n\n"
    "2. Every other invoice is paid afterwards, but not later than March 31.\n\n"
    "7. INDEMNITY\n\n7.1 Patents. The Seller defends the Buyer against every patent claim for "
    "[deleted: two years] three years, as Section 9 describes.\n\n"
    "Exhibit A\n\nThe Seller ships the goods within thirty (30) days of each order.";

// Returns texts such as "7.1 lacks five days, see 6.2" for the sections of `answer`.
std::vector<std::string> ListVerdicts(std::string_view answer,
                                      std::string_view document = kContract,
                                      const CitationContext& context = {}) {
  std::vector<std::string> verdicts;
  for (const Citation& citation : CheckCitations(answer, {&document, 1}, context)) {
    if (citation.kind != CitationKind::kSection) continue;
    const auto& [verdict, subject, labels] = citation.support;
    constexpr const char* kVerbs[] = {"is unchecked", "has ", "lacks "};
    verdicts.push_back(fmt::format("{} {}{}{}{}", citation.section_label,
                                   kVerbs[static_cast<size_t>(verdict)], subject,
                                   labels.empty() ? "" : ", see ", fmt::join(labels, " ")));
  }
  return verdicts;
}

TEST(SectionSupportTest, SubjectIsLookedUpInTheCitedSection) {
  for (const auto& [answer, expected] : std::vector<std::pair<std::string, std::string>>{
           {"Payment is due in five days (Section 6.2).", "6.2 has five days"},
           {"Payment is due in five days (Section 7.1).", "7.1 lacks five days, see 6.2"},
           {"Article 6 has a **5-day** term.", "6 has 5-day"},
           {"Section 6.2 allows 60 days.", "6.2 lacks 60 days"},
           {"Section 6.2 adds 1.5 percent.", "6.2 has 1.5 percent"},
           {"It is due on the 31st of March under clause 6.2.", "6.2 has 31st of March"},
           {"Section 6.1 sets $40.", "6.1 has $40"},
           {"Section 6.2 sets $40.", "6.2 lacks $40, see 6.1"},
           {"Section 6.1 gives five days.", "6.1 lacks five days, see 6.2"},
           {"Section 7.1 gives two years.", "7.1 lacks two years"},
           {"Section 7.1 gives 30 days.", "7.1 lacks 30 days, see exhibit A"},
           {"Exhibit A gives 30 days.", "exhibit A has 30 days"},
           {"Section 7.1 states:\n\n> defends the Buyer", "7.1 has defends the Buyer"},
           {"“The Seller defends the Buyer.” (Section 6.2)",
            "6.2 lacks The Seller defends the Buyer., see 7.1"},
           {"| Section | Term |\n|---|---|\n| 7.1 | Payment. Within 5 days |\n",
            "7.1 lacks 5 days, see 6.2"}}) {
    EXPECT_THAT(ListVerdicts(answer), ElementsAre(expected)) << answer;
  }
}

TEST(SectionSupportTest, SectionIsUncheckedWithoutEvidenceForAllOfItsSentence) {
  for (const char* answer :
       {"Section 7.1 forbids other suppliers.", "Section 7.1 is unfair. Pay within five days.",
        "Section 7.1 protects the “Buyer”.", "Section 6.1 sets $40, due in 30 days.",
        "Section 9 gives five days.", "Section 8 gives five days.",
        "Section 6 of the Housing Act gives five days."}) {
    EXPECT_THAT(ListVerdicts(answer), ElementsAre(testing::EndsWith("is unchecked"))) << answer;
  }
}

TEST(SectionSupportTest, EachSectionOfASentenceHasItsOwnSubjects) {
  EXPECT_THAT(ListVerdicts("Section 6.2 gives three years, and Section 7.1 five days."),
              ElementsAre("6.2 lacks three years, see 7.1", "7.1 lacks five days, see 6.2"));
  EXPECT_THAT(ListVerdicts("Sections 6.2 and 7.1 give five days."),
              ElementsAre("6.2 has five days", "7.1 is unchecked"));
}

TEST(SectionSupportTest, NumberOfTheQuestionIsNoSubject) {
  const std::array<std::string_view, 1> questions = {"We paid after 12 days."};
  EXPECT_THAT(ListVerdicts("12 days exceed the 5 days of Section 6.2.", kContract, {questions}),
              ElementsAre("6.2 has 5 days"));
}

TEST(SectionSupportTest, SectionEndsWithItsExcerptAndCanHaveMoreText) {
  const std::string_view text =
      "[Page 1] 4.1 Rent. It is due in five days.\n[Page 7] The notice period is six months.";
  const PageStart starts[] = {{text.begin(), 1}, {text.begin() + text.find('\n'), 0}};
  const CitationContext context{.excerpts = text, .excerpt_pages = starts};
  EXPECT_THAT(ListVerdicts("Section 4.1: five days.\nSection 4.1: six months.", text, context),
              ElementsAre("4.1 has five days", "4.1 is unchecked"));
}

TEST(SectionSupportTest, NumberInsideALineIsAHeadingBesideItsSiblings) {
  for (const std::string separator : {"; or ", " and Source: ACME LTD., F-1, 7/11/2019 ", " to "}) {
    const std::string document = "13.1.2 By the Buyer, if a breach lasts for sixty (60) days" +
                                 separator + "13.1.3 By either party, on six (6) months' notice.";
    EXPECT_THAT(ListVerdicts("Section 13.1.3: six months.\nSection 13.1.2: six months.", document),
                ElementsAre("13.1.3 has six months", "13.1.2 lacks six months, see 13.1.3"))
        << separator;
  }
  const std::string_view document = "2.4 Fees. They rise to 2.5 Percent, or to 7.5 Units.";
  for (const char* answer : {"Section 2.5", "Section 7.5"})
    EXPECT_THAT(CheckCitations(answer, {&document, 1}).at(0).match, IsEmpty()) << answer;
}

TEST(SectionSupportTest, DateNeedsItsYearIfTheAnswerHasOne) {
  EXPECT_THAT(ListVerdicts("Section 2.1: March 1, 2026.\nSection 2.1: 1 March.",
                           "2.1 Term. It starts on March 1, 2025."),
              ElementsAre("2.1 lacks March 1, 2026", "2.1 has 1 March"));
}

TEST(SectionSupportTest, LetteredAndBoldHeadingsHaveTheirText) {
  EXPECT_THAT(ListVerdicts("Section A gives 2 weeks.",
                           "A. Voting\n\n1. Anyone votes.\n\n2. It takes two weeks.\n\nB. Fees"),
              ElementsAre("A has 2 weeks"));
  EXPECT_THAT(ListVerdicts("Section 10.2 gives 2 weeks.",
                           "10. TERM\n\n**10.1** It is a year.\n\n**10.2** Give two weeks."),
              ElementsAre("10.2 has 2 weeks"));
}

TEST(QuantitiesTest, EachSpellingHasOneKey) {
  for (const auto& [key, texts] : std::vector<std::pair<std::u32string, std::vector<std::string>>>{
           {U"24 month", {"twenty-four (24) months", "a 24-month term", "Twenty-Four Months'"}},
           {U"180 day",
            {"one hundred eighty (180) consecutive calendar days", "180\ndays", "180\u00A0days"}},
           {U"2.5 %", {"2.50%", "(2.5%)", "2.5 per cent"}},
           {U"3/1/2027", {"On March 1, 2027", "by 1 March 2027"}},
           {U"1 year", {"a one-year term", "the first year"}},
           {U"3/1", {"on 1st of March", "March\u00A01"}}}) {
    for (const std::string& text : texts)
      EXPECT_THAT(ListQuantities(text), ElementsAre(testing::Field(&Quantity::key, key))) << text;
  }
  EXPECT_THAT(ListQuantities(
                  "each day, Section 5, 3 Units, 3. **Years of Service**, one hundred twenty days"),
              IsEmpty());
}

}  // namespace
}  // namespace seqsplit
