#include "reviews/sections.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>
#include <random>

#include "base/request_memory.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using nlohmann::json;

TEST(SectionsTest, SectionsCoverAnyTextOnceAndFitTheContext) {
  const std::vector<std::string> pieces = {"契約", "word", " ", ".", "\n", "\f", "\n12. Term "};
  std::minstd_rand random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (size_t piece_count = 1; piece_count <= pieces.size(); ++piece_count) {
    std::string text;
    while (text.size() < 20'000) text += pieces[random() % piece_count];
    Review review{.context_token_limit = 1000};
    AppendSections(review, 0, text);
    std::string joined_text;
    for (const DocumentSection& section : review.sections) {
      const std::string part = text.substr(section.begin, section.end - section.begin);
      EXPECT_TRUE(IsValidUtf8(part));
      EXPECT_LE(part.size(), 500);
      EXPECT_EQ(section.first_page, text.contains('\f') + std::ranges::count(joined_text, '\f'));
      joined_text += part;
    }
    EXPECT_EQ(joined_text, text);
  }
}

TEST(SectionsTest, SectionEndsBeforeAHeading) {
  const std::string text =
      std::string(400, 'a') + "\fb.\n7. Rent\nIt is due. " + std::string(300, 'c');
  Review review{.documents = {{.name = "lease.pdf"}}, .context_token_limit = 1000};
  AppendSections(review, 0, text);
  ASSERT_EQ(review.sections.size(), 2);
  EXPECT_THAT(text.substr(review.sections[1].begin), testing::StartsWith("7. Rent"));
  EXPECT_EQ(FormatSectionLabel(review, 0), "lease.pdf, part 1 of 2, pages 1-2");
  EXPECT_EQ(FormatSectionLabel(review, 1), "lease.pdf, part 2 of 2, page 2");
}

TEST(SectionsTest, GroupsAreFewerThanNotesOfAnyLength) {
  const Review review{.context_token_limit = 1000};
  const auto count_groups = [&](size_t note_size) {
    return GroupNotes(review, std::vector<json>(9, {{"text", std::string(note_size, 'a')}})).size();
  };
  EXPECT_EQ(count_groups(10), 1);
  EXPECT_EQ(count_groups(150), 3);
  EXPECT_EQ(count_groups(2000), 5);
}

TEST(SectionsTest, MethodNamesTruncatedNotes) {
  const ReviewResults results = {{"a", {{"is_truncated", true}}}, {"b", {{"is_truncated", false}}}};
  EXPECT_THAT(DescribeMethod({}, results),
              testing::HasSubstr("1 note(s) reached the length limit"));
}

TEST(SectionsTest, QuotationNeedsTheCurrentTextOfOneDocument) {
  constexpr std::string_view kAnswer =
      R"(It has "no pets", "a fee of $5", "a fee of $9", "no pets" and "free parking" for $7.)";
  std::vector<std::string_view> quotations = ListQuotations(kAnswer);
  EXPECT_EQ(quotations.size(), 4);
  for (const char* document : {"No pets.", "Pay a fee of [deleted: $9] [inserted: $5]."})
    RemoveConfirmedQuotations(kAnswer, document, quotations);
  EXPECT_EQ(
      DescribeQuotationCheck(4, quotations),
      "2 of its 4 quotation(s) were not found in the current text: “a fee of $9”, “free parking”.");
}

TEST(SectionsTest, QuotationCheckOfALargeDocumentCountsInTheMemoryBudget) {
  constexpr std::string_view kAnswer = R"(It says "no pets".)";
  std::string document;
  while (document.size() < (2 << 20)) document += "The tenant pays the rent.\n";
  document += "No pets.";
  RequestMemory& memory = RequestMemory::GetProcessMemory();
  const RequestMemory::Reservation allowance = memory.ReserveBytes(RequestMemory::kAllowanceBytes);
  std::vector<std::string_view> quotations = ListQuotations(kAnswer);
  const std::future<void> check = std::async(
      std::launch::async, [&] { RemoveConfirmedQuotations(kAnswer, document, quotations); });
  int64_t max_budget_bytes = 0;
  while (check.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
    max_budget_bytes = std::max(max_budget_bytes, memory.CountBudgetBytes());
  EXPECT_GT(max_budget_bytes, 16 * std::ssize(document));
  EXPECT_EQ(memory.CountBudgetBytes(), 0);
  EXPECT_THAT(quotations, testing::IsEmpty());
}

TEST(SectionBoundaryTest, SectionStartsOutsideADeletionAndARow) {
  std::string long_deletion = "Rent is due. [deleted: ";
  while (long_deletion.size() < 900) long_deletion += "It may sublet. ";
  for (const std::string& line :
       {std::string("[deleted: It may sublet. It may keep pets.]"),
        std::string("| Repair. Parts too. | $5 |"), long_deletion + "]"}) {
    std::string text;
    while (text.size() < 9000) text += line + '\n';
    Review review{.context_token_limit = 2600};
    AppendSections(review, 0, text);
    for (const DocumentSection& section : review.sections) {
      const std::string_view rest = std::string_view(text).substr(section.begin);
      EXPECT_TRUE(rest.starts_with(line) || rest.starts_with("[deleted: ")) << rest.substr(0, 40);
    }
  }
}

}  // namespace
}  // namespace seqsplit
