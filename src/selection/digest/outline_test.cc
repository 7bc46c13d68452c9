#include "selection/digest/outline.h"

#include <gmock/gmock.h>

#include <string>

namespace seqsplit {
namespace {

// Returns the headings that enclose the first occurrence of `text`, outermost first.
std::string GetCitation(std::string_view document, std::string_view text) {
  const std::vector<OutlineHeading> outline = BuildOutline(SplitIntoSentences(document));
  std::optional<size_t> heading_index;
  for (size_t index = 0; index < outline.size(); ++index) {
    if (outline[index].source.begin() <= &document.at(document.find(text))) heading_index = index;
  }
  std::string citation;
  for (; heading_index; heading_index = outline[*heading_index].parent_index)
    citation.insert(0,
                    std::string(outline[*heading_index].source) + (citation.empty() ? "" : " > "));
  return citation;
}

constexpr std::string_view kOpening =
    "SUPPLY AGREEMENT\n\nThis Agreement is made between Alder Limited and Tarn Limited, which "
    "have agreed to the terms below and have signed them on the last page.\n\n";

TEST(OutlineTest, NestsArticlesSectionsAndParagraphs) {
  const std::string document = std::string(kOpening) + R"(ARTICLE I SUPPLY

1.1 Orders. The Buyer orders by mail.

1.2 Delivery and Risk. (a) Place. The goods go to Leeds. (b) The carrier is chosen by the Buyer.
It is paid in advance.

ARTICLE II PRICE

2.1 The price is fixed.)";
  EXPECT_EQ(GetCitation(document, "by mail"), "ARTICLE I SUPPLY > 1.1 Orders");
  EXPECT_EQ(GetCitation(document, "Leeds"), "ARTICLE I SUPPLY > 1.2 Delivery and Risk > (a) Place");
  EXPECT_EQ(GetCitation(document, "in advance"), "ARTICLE I SUPPLY > 1.2 Delivery and Risk > (b)");
  EXPECT_EQ(GetCitation(document, "fixed"), "ARTICLE II PRICE > 2.1");
}

TEST(OutlineTest, ListInsideASectionDoesNotRenumberWhatFollows) {
  const std::string document = std::string(kOpening) + R"(1. FEES.

A. The fees of the following kinds are due on the first day of each month:

1. The storage fee is charged for each pallet that is in the warehouse.

2. The handling fee is charged for each pallet that leaves the warehouse.

B. Late sums bear interest.

2. TERM. It lasts a year.)";
  EXPECT_EQ(GetCitation(document, "handling"), "1. FEES > A. > 2.");
  EXPECT_EQ(GetCitation(document, "interest"), "1. FEES > B.");
  EXPECT_EQ(GetCitation(document, "a year"), "2. TERM");
}

TEST(OutlineTest, LastItemAfterAConjunctionIsASectionOnlyInSequence) {
  const std::string document = std::string(kOpening) +
                               "3. DUTIES\n\n3.1 The Buyer orders by mail; and 3.2 The Buyer pays "
                               "under Section 8; or 9.4 Interest applies to late sums.";
  EXPECT_EQ(GetCitation(document, "late sums"), "3. DUTIES > 3.2");
}

TEST(OutlineTest, FindsANumberBeforeALetterAndAnAddendum) {
  const std::string document = std::string(kOpening) +
                               "6. Term. It lasts a year.\n\n7.   a.   Severance. It is a month's "
                               "pay.\n\nAddendum 1: Data\n\n(a) Backups. They are made daily.";
  EXPECT_EQ(GetCitation(document, "month"), "7. > a.   Severance");
  EXPECT_EQ(GetCitation(document, "daily"), "Addendum 1: Data > (a) Backups");
}

TEST(OutlineTest, SectionOfAnAttachmentHasItsName) {
  const std::string document = std::string(kOpening) + R"(1. Goods. These are attached:

Exhibit A Prices

2. Term. It lasts a year.

3. Law. That of Ohio applies.

EXHIBIT A PRICES

1. Bolts. Each costs one dollar.)";
  EXPECT_EQ(GetCitation(document, "Ohio"), "3. Law");
  EXPECT_EQ(GetCitation(document, "dollar"), "EXHIBIT A PRICES > 1. Bolts");
}

TEST(OutlineTest, PageNumberInitialAndItemInsideASentenceAreNoHeadings) {
  std::string document = std::string(kOpening) + "7. Notices. Each side names (a) a person and " +
                         "(b) an address. The first is Ruben A. Martin.";
  for (int page = 2; page < 6; ++page)
    document += "\n\n" + std::to_string(page) + "   CONFIDENTIAL\n\nThe section continues here.";
  EXPECT_EQ(GetCitation(document + " It ends.", "It ends"), "7. Notices");
}

TEST(OutlineTest, DocumentWithoutNumbersUsesItsTitles) {
  EXPECT_EQ(
      GetCitation("# Handbook\n\n## Pay\n\nIt is monthly.\n\n## Leave\n\nIt is paid.", "paid"),
      "# Handbook > ## Leave");
  EXPECT_EQ(GetCitation("Handbook\n\nPay\n\nIt is monthly.\n\nSick leave\n\nIt is paid.", "paid"),
            "Sick leave");
}

}  // namespace
}  // namespace seqsplit
