#include <gmock/gmock.h>

#include <random>

#include "comparison/test_support.h"

namespace seqsplit {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using TextPairs = std::initializer_list<std::pair<const char*, const char*>>;

TEST(ComparisonTest, IgnoresLayoutAndTypography) {
  for (const auto& [first, second] :
       TextPairs{{"", " \n"},
                 {"The rent is due.", "The  rent\nis\fdue."},
                 {"a non-exclusive termination", "a non-\nexclusive termi-\nnation"},
                 {"the termination date", "the termi\u00AD\nnation date"},
                 {"the \"Buyer's\" office, 1-5", "the “Buyer’s”\u00A0o\uFB03ce, 1–5"},
                 {"Die \"Ware\" und der \"Preis\".", "Die „Ware“ und der « Preis »."},
                 {"Name:\tAl\nTitle:\tCEO", "Name:\t\tAl\nTitle:\t\tCEO"},
                 {"Item\tBuyer\tSeller\nTax\t\t$5", "Item Buyer Seller\nTax $5"},
                 {"| Item | Fee |\n| A | $1 |\n| B | $2 |",
                  "| Item | Fee |\n| A | $1 |\n\f| Item | Fee |\n| B | $2 |"},
                 {"• Rent\n◦ Tax\n▪ Fee", "• Rent\n• Tax\n• Fee"},
                 {"Zürich", "Zu\u0308\u200Brich"},
                 {"买方应当付款", "买方应\n当付款"},
                 {"Fees\nRent $5\nTax $1\nEnd", "Fees\n| Rent | $5 |\n| Tax | $1 |\nEnd"},
                 {"[header: DRAFT]\nPay now.", "DRAFT\nPay now."},
                 {"Pay[1] the rent.\n[1] In cash.\n[footer: Acme]",
                  "Pay[1] the\n[1] In cash.\n[footer: Acme]\frent."},
                 {"Pay in 60 days.",
                  "Pay in [deleted: 30] [inserted: 60] days. [comment by Ana: Fine.]"}}) {
    EXPECT_THAT(DescribeChanges(first, second), IsEmpty()) << first;
    EXPECT_THAT(DescribeChanges(second, first), IsEmpty()) << first;
  }
}

TEST(ComparisonTest, ReportsSmallChangesOfMeaning) {
  for (const auto& [first, second] : TextPairs{{"is not able", "is notable"},
                                               {"the Services", "the services"},
                                               {"pay $5", "pay €5"},
                                               {"pay 1,000", "pay 1.000"},
                                               {"pay 1 000", "pay 1000"},
                                               {"by 5%", "by -5%"},
                                               {"10² m", "102 m"},
                                               {"a, b and c", "a, b, and c"},
                                               {"re-sign", "resign"},
                                               {"10-\n20 days", "1020 days"},
                                               {"x < 5", "x ≤ 5"},
                                               {"☐ Yes", "☒ Yes"},
                                               {"Renew: ● Yes ◦ No", "Renew: ◦ Yes ● No"},
                                               {"● Yes\n◦ No", "◦ Yes\n● No"},
                                               {"| Parking | • |", "| Parking | ◦ |"},
                                               {"| 5 | |", "| | 5 |"},
                                               {"a fee of .5%", "a fee of. 5%"},
                                               {"", "word"}}) {
    EXPECT_THAT(DescribeChanges(first, second), testing::Not(IsEmpty())) << first;
  }
}

TEST(ComparisonTest, ReportsOneChangeForEachContiguousEdit) {
  EXPECT_THAT(DescribeChanges("Buyer may pay $5,000.00 in thirty (30) days.",
                              "Buyer may not pay $5,500.00 in sixty (60) days."),
              ElementsAre("inserted:  -> not", "replaced: $5,000.00 -> $5,500.00",
                          "replaced: thirty (30) -> sixty (60)"));
  EXPECT_THAT(
      DescribeChanges("It ends May 1, 2026. Buyer pays.", "It ends June 2, 2027. Seller pays."),
      ElementsAre("replaced: May 1, 2026 -> June 2, 2027", "replaced: Buyer -> Seller"));
}

TEST(ComparisonTest, DistinguishesRenumberingFromChangedNumbers) {
  EXPECT_THAT(DescribeChanges("1. Rent. See Section 2 and Section 1.\n2. Term. It is\n2 years.",
                              "1. Rent. See Section 3 and Section 2.\n2. Audit. Buyer may "
                              "audit.\n3. Term. It is\n3 years."),
              ElementsAre("reference_renumbered: 2 -> 3", "replaced: 1 -> 2",
                          "inserted:  -> 2. Audit. Buyer may audit.", "renumbered: 2 -> 3",
                          "replaced: 2 -> 3"));
  EXPECT_THAT(
      DescribeChanges("Buyer shall: (a) pay; (b) insure; and (c) repair.",
                      "Buyer shall: (a) insure; and (b) repair."),
      ElementsAre("deleted: (a) pay; -> ", "renumbered: (b) -> (a)", "renumbered: (c) -> (b)"));
  EXPECT_THAT(DescribeChanges("| 1.5 | Bolt |\n| 1.6 | Nut |", "| 1.7 | Bolt |\n| 1.6 | Nut |"),
              ElementsAre("replaced: 1.5 -> 1.7"));
  EXPECT_THAT(DescribeChanges("Net loss: (30)", "Net loss: (60)"),
              ElementsAre("replaced: (30) -> (60)"));
}

TEST(ComparisonTest, ReportsAValueInAnotherColumnOfARowWithAPageBreak) {
  EXPECT_THAT(DescribeChanges("| Roof repairs | $5,000 a year | | June |",
                              "| Roof\frepairs | | $5,000 a year | June |"),
              ElementsAre("replaced: $5,000 a year | -> | $5,000 a year"));
}

TEST(ComparisonTest, ReportsAValueThatTabsMoveToAnotherColumn) {
  const auto compare_rows = [](const std::string& old_row, const std::string& new_row) {
    return DescribeChanges("Item\tBuyer\tSeller\n" + old_row, "Item\tBuyer\tSeller\n" + new_row);
  };
  EXPECT_THAT(compare_rows("Freight\t$500\t", "Freight\t\t$500"),
              ElementsAre("replaced: | $500 -> | | $500"));
  EXPECT_THAT(compare_rows("Freight\t\t$500", "Freight\t$100\t$500"),
              ElementsAre("inserted:  -> $100"));
  EXPECT_THAT(compare_rows("Bolts\t\t$5", "Steel Bolts\t$5"), ElementsAre("inserted:  -> Steel"));
  EXPECT_THAT(compare_rows("Freight\t$500\t$100", "Freight\t\t$500"),
              testing::Contains("replaced: | $500 -> | | $500"));
}

TEST(ComparisonTest, ComparesTheColumnsOfTabsWithThoseOfBorders) {
  const std::string tabs = "Item\tBuyer\tSeller\n", borders = "| Item | Buyer | Seller |\n";
  const ComparisonReport report =
      Comparison(tabs + "Tax\t\t$500", borders + "| Tax | $500 |  |").BuildReport().value();
  EXPECT_THAT(report.changes, IsEmpty());
  EXPECT_THAT(report.warnings, ElementsAre(HasSubstr("\"| Tax | $500\"")));
  for (const char* row : {"Freight\t$500", "\tFreight\t$500", "Freight\t\t\t$500"})
    EXPECT_THAT(Comparison(tabs + row, borders + "| Freight | $500 |  |").BuildReport()->warnings,
                IsEmpty())
        << row;
  EXPECT_THAT(
      DescribeChanges("Item\t\tBuyer\tSeller\nFreight\t\t$500", borders + "| Freight | $500 |  |"),
      IsEmpty());
}

TEST(ComparisonTest, WarnsOfEachColumnChangeOfAWideTableWithTabs) {
  constexpr int kColumnCount = 9;
  const auto build_table = [](int value_column, bool has_borders) {
    std::string text;
    for (const std::string label : {"Item", "Freight", "Tax"}) {
      text += has_borders ? "| " + label : label;
      for (int column = 1; column < kColumnCount; ++column) {
        text += has_borders ? " | " : "\t";
        if (label == "Item") text += "Q" + std::to_string(column);
        if (label == "Freight" && column == value_column) text += "$500";
      }
      text += has_borders ? " |\n" : "\n";
    }
    return text;
  };
  for (int old_column = 1; old_column < kColumnCount; ++old_column) {
    for (int new_column = 1; new_column < kColumnCount; ++new_column) {
      for (const bool has_borders : {false, true}) {
        const ComparisonReport report =
            Comparison(build_table(old_column, has_borders), build_table(new_column, !has_borders))
                .BuildReport()
                .value();
        SCOPED_TRACE(testing::Message() << old_column << " " << new_column << " " << has_borders);
        EXPECT_THAT(report.changes, IsEmpty());
        EXPECT_EQ(testing::Value(report.warnings, testing::Contains(HasSubstr("its column"))),
                  old_column != new_column);
      }
    }
  }
}

TEST(ComparisonTest, IgnoresTheWrappingOfQuotedLinesButNotTheirDepth) {
  const std::string mail = "> We pay the rent and the tax.\n> You pay the rest.";
  EXPECT_THAT(DescribeChanges(mail, "> We pay the\n> rent and the tax. You pay the rest."),
              IsEmpty());
  EXPECT_THAT(DescribeChanges(mail, "> We pay the rent and the tax.\nYou pay the rest."),
              ElementsAre("deleted: > -> "));
  EXPECT_THAT(DescribeChanges(mail, "> We pay the rent and the tax.\n>> You pay the rest."),
              ElementsAre("inserted:  -> >"));
  EXPECT_THAT(DescribeChanges("> Uptime > 99%", "> Uptime 99%"), ElementsAre("deleted: > -> "));
}

TEST(ComparisonTest, ReportsABulletThatChangesItsLevel) {
  const std::string list = "• For a fee:\n  • Cleaning\n";
  EXPECT_THAT(DescribeChanges(list + "• Parking", list + "  • Parking"),
              ElementsAre("replaced: • (level 1) -> • (level 2)"));
  EXPECT_THAT(DescribeChanges(list + "• Parking", list + "  • Heat\n• Parking"),
              ElementsAre("inserted:  -> • Heat"));
  EXPECT_THAT(DescribeChanges(list, "  • For a fee:\n      ◦ Cleaning"), IsEmpty());
  const ComparisonReport report =
      Comparison(list, "• For a fee:\n• Cleaning").BuildReport().value();
  EXPECT_THAT(report.changes, IsEmpty());
  EXPECT_THAT(report.warnings, ElementsAre(HasSubstr("\"• Cleaning\"")));
}

TEST(ComparisonTest, ReportsOnlyTheEditedAmountOfLinesThatOneVersionJoins) {
  const std::string rows = "| Item | Fee |\n| Rent | $900 |\n| Heat | $50 |\n| Tax | $7 |";
  const auto join_cells = [](const std::string& fees) {
    return "| Item | Fee |\n| Rent Heat | " + fees + " |\n| Tax | $7 |";
  };
  EXPECT_THAT(DescribeChanges(rows, join_cells("$900 Included")),
              ElementsAre("replaced: $50 -> Included"));
  EXPECT_THAT(DescribeChanges(join_cells("At cost $50"), rows),
              ElementsAre("replaced: At cost -> $900"));
  EXPECT_THAT(DescribeChanges(rows, join_cells("$900")), ElementsAre("deleted: $50 -> "));
  for (const char* fees : {"$900 $50", "$50 $900"})
    EXPECT_THAT(DescribeChanges(rows, join_cells(fees)), testing::Not(IsEmpty())) << fees;
}

TEST(ComparisonTest, ReportsASwappedSelectionByItsMarks) {
  EXPECT_THAT(DescribeChanges("Renew: ☒ Yes ☐ No", "Renew: ☐ Yes ☒ No"),
              ElementsAre("replaced: ☒ -> ☐", "replaced: ☐ -> ☒"));
  EXPECT_THAT(DescribeChanges("☐ Gas\n☒ Water", "☐ Gas\n☐ Power\n☒ Water"),
              ElementsAre("inserted:  -> ☐ Power"));
  EXPECT_THAT(DescribeChanges("• Gas\n◦ Oil\nPay [●] now", "• Gas\n◦ Oil\nPay 5 now"),
              ElementsAre("replaced: [●] -> 5"));
  EXPECT_THAT(DescribeChanges("● Gas and oil\n● Water", "• Gas and oil\n• Water"), IsEmpty());
}

TEST(ComparisonTest, ReportsACopiedRowThatIsNoRepeatedHeading) {
  const std::string table = "| Item | Fee |\n| A | $1 |\n| B | $2 |\n";
  for (const char* row : {"| Item | Fee |", "\f| B | $2 |", "Tax\n\f| Item | Fee |"})
    EXPECT_THAT(DescribeChanges(table, table + row), ElementsAre(HasSubstr("|"))) << row;
  EXPECT_THAT(DescribeChanges(table + "\f| Item | Fee |\n| C | $3 |",
                              table + "\f| Item | Fee |\n| A | $1 |\n| C | $3 |"),
              ElementsAre(HasSubstr("$1")));
  const std::string rows = "| Monthly | $5 |\n| Monthly | $5 |\n";
  EXPECT_THAT(DescribeChanges(rows + rows, rows + '\f' + rows), IsEmpty());
  EXPECT_THAT(DescribeChanges(rows, rows + "\f| Monthly | $5 |"), ElementsAre(HasSubstr("$5")));
}

TEST(ComparisonTest, ReportsACopiedFirstRowWithoutAnAmount) {
  const std::string row = "| Cleaning | Tenant |\n";
  for (const std::string rest :
       {"| Roof | Landlord |\n| Tax | Tenant |\n", "| Roof | Landlord |\n\f| Tax | Agent |\n"}) {
    EXPECT_THAT(DescribeChanges(row + rest + "\f| Gas | Bank |",
                                fmt::format("{0}{1}\f{0}| Gas | Bank |", row, rest)),
                ElementsAre(HasSubstr("Cleaning")))
        << rest;
  }
  // A table with a heading has the same form.
  const std::string table = row + "| Roof | Landlord |\n\f";
  EXPECT_THAT(Comparison(table, table + row).BuildReport()->warnings,
              ElementsAre(HasSubstr("Cleaning")));
  EXPECT_THAT(Comparison(table + row, table + row).BuildReport()->warnings, IsEmpty());
}

TEST(ComparisonTest, IgnoresTheRepeatedHeadingsOfAdjacentTablesAndOneThatEqualsACell) {
  const auto build_tables = [](bool repeats_headings) {
    std::string text;
    for (const char* heading : {"| Deed | Signed | By |\n", "| Task | State | Person |\n"}) {
      text += fmt::format("\f{}| A | Signed | Al |\n\f{}| B | Signed | Bo |\n", heading,
                          repeats_headings ? heading : "");
    }
    return text;
  };
  EXPECT_THAT(DescribeChanges(build_tables(false), build_tables(true)), IsEmpty());
}

TEST(ComparisonTest, IgnoresARepeatedHeadingOfTwoRows) {
  const std::string heading = "| Item | Fee | Fee |\n| Item | Net | Gross |\n";
  EXPECT_THAT(DescribeChanges(heading + "| A | $1 | $2 |\n| B | $3 | $4 |",
                              heading + "| A | $1 | $2 |\n\f" + heading + "| B | $3 | $4 |"),
              IsEmpty());
}

TEST(ComparisonTest, ComparesALastLineWithItsPageNumberAsTheFooter) {
  const std::string text = "Pay.\nLease 1\n\fShip. Insure.\nLease 2";
  EXPECT_THAT(DescribeChanges(text, "Pay. Ship.\nLease 1\n\fInsure.\nLease 2"), IsEmpty());
  EXPECT_THAT(DescribeChanges(text, "[footer: Lease]\nPay. Ship. Insure."), IsEmpty());
  EXPECT_THAT(DescribeChanges(text, "Pay.\nDraft 1\n\fShip. Insure.\nDraft 2"),
              ElementsAre("replaced: Lease -> Draft"));
  EXPECT_THAT(DescribeChanges(text, "Pay.\nLease 1\n\fShip. Insure.\nLease 3"),
              testing::Contains(HasSubstr("3")));
}

TEST(ComparisonTest, ReportsAValueThatLeavesItsColumnAboveAnotherRow) {
  EXPECT_THAT(DescribeChanges("| Roof | [shaded] |  |\n| Tax |  | [shaded] |",
                              "| Roof |  | [shaded] |\n| Tax |  | [shaded] |"),
              ElementsAre("replaced: [shaded] | -> | [shaded]"));
}

TEST(ComparisonTest, GivesNoPageInALongTextWithoutPageBreaks) {
  const auto locate_change = [](const std::string& prefix) {
    const Comparison comparison(prefix + "1. Fee. It is $5.\n2. Law.",
                                prefix + "1. Fee. It is $9.\n2. Law.");
    return FormatLocation(comparison.BuildReport()->changes.at(0).new_location);
  };
  std::string filler;
  while (filler.size() < 5000) filler += "Each party bears its costs.\n";
  EXPECT_EQ(locate_change(""), "section 1, page 1");
  EXPECT_EQ(locate_change(filler), "section 1");
  EXPECT_EQ(locate_change(filler + '\f'), "section 1, page 2");
}

// Returns numbered sections, of which the third has `text`.
std::string BuildContract(std::string_view text, bool has_new_section) {
  std::vector<std::string> sections = {"Parties. Acme and Beta agree.", "Term. It is one year.",
                                       fmt::format("Price. It excludes tax.\n{}", text),
                                       "Law. English law applies.", "Notices. They are written."};
  if (has_new_section) sections.insert(sections.begin() + 1, "Audit. Buyer may inspect books.");
  std::string contract;
  for (size_t index = 0; index < sections.size(); ++index)
    contract += fmt::format("{}. {}\n\n", index + 1, sections[index]);
  return contract;
}

TEST(ComparisonTest, ChangedValueIsNeverRenumbered) {
  for (const char* format : {"Hourly rate: {} USD.",
                             "Unit price\t{} EUR",
                             "Users: {}. Others cost extra.",
                             "Delivery: {} MAY 2027.",
                             "{}.5 Percent is due.\n4.4 Times.",
                             "Pay as in Schedule {}.",
                             "Pay under Section {} of the Loan Agreement.",
                             "Pay under Sections {} and 9 (Tax) of the Lease.",
                             "Pay under Code Section {}.",
                             "See Article {} GDPR.",
                             "GDPR Article {} applies.",
                             "See § {} BGB.",
                             "See § {} Abs. 1 StGB.",
                             "See Article {} UK GDPR.",
                             "See Section {}, as amended, of the Loan Agreement.",
                             "See Section {} or any other provision of the Housing Act.",
                             "UK GDPR Article {} applies.",
                             "See §\u00A0{}\u00A0BGB.",
                             "See Article {}\nGDPR.",
                             "See Article {} (GDPR).",
                             "See Fla. Stat. § {}.",
                             "See 42 U.S.C. § {}.",
                             "See § {} des Gesetzes.",
                             "The Loan Agreement (Section {}) applies.",
                             "Regulation 2016/679 Article {} applies.",
                             "The Housing Act applies, except for section {}.",
                             "See Article {}, Code civil.",
                             "See Section {} or Section 9 of the Lease.",
                             "See Section {} et seq. of the Lease.",
                             "See Article {} (Data Protection Act) and Article 9.",
                             "See Section {}, Housing Act 1988.",
                             "See Section {} of the Agreement dated 1 May 2020."}) {
    for (const bool has_new_section : {false, true}) {
      for (int value = 2; value < 6; ++value) {
        const std::string old_text = fmt::format(fmt::runtime(format), value);
        const std::string new_text = fmt::format(fmt::runtime(format), value + 1);
        EXPECT_THAT(DescribeChanges(BuildContract(old_text, false),
                                    BuildContract(new_text, has_new_section)),
                    testing::Contains(testing::StartsWith(fmt::format("replaced: {}", value))))
            << old_text;
      }
    }
  }
  EXPECT_THAT(DescribeChanges(BuildContract("Article 3 shall survive.", false),
                              BuildContract("Article 5 shall survive.", true)),
              testing::Contains("replaced: 3 -> 5"));
  EXPECT_THAT(DescribeChanges("Signed by\nA. Smith\nB. Jones", "Signed by\nC. Smith\nB. Jones"),
              ElementsAre("replaced: A -> C"));
}

TEST(ComparisonTest, RenumberingContinuesAfterAGap) {
  EXPECT_THAT(DescribeChanges("1. Rent.\n2. Term.\n4. Law.\n5. Notices.",
                              "1. Rent.\n2. Audit.\n3. Term.\n5. Law.\n6. Notices."),
              ElementsAre(HasSubstr("inserted"), "renumbered: 2 -> 3", "renumbered: 4 -> 5",
                          "renumbered: 5 -> 6"));
}

TEST(ComparisonTest, ReferenceFollowsOnlyItsOwnTarget) {
  const auto build_text = [](int number, std::string_view items) {
    return BuildContract(fmt::format("See Section {}.", number), false) +
           fmt::format("SCHEDULE A\n\n1. Steel bolts.\n\n{}", items);
  };
  EXPECT_THAT(DescribeChanges(build_text(2, "2. Brass nuts."),
                              build_text(3, "2. Copper washers.\n\n3. Brass nuts.")),
              ElementsAre("replaced: 2 -> 3", HasSubstr("inserted"), "renumbered: 2 -> 3"));
  EXPECT_THAT(DescribeChanges(BuildContract("See Section 4 of this lease.", false),
                              BuildContract("See Section 5 of this lease.", true)),
              testing::Contains("reference_renumbered: 4 -> 5"));
}

TEST(ComparisonTest, ReferenceAmongOrdinaryWordsIsRenumbered) {
  for (const char* format :
       {"See Section {}.", "Section {} survives.", "Subject to Section {}, Buyer shall pay.",
        "It is due under Section {}(a) (Law) and Section 1.", "Pay (see Section {}) now.",
        "Under Sections 1 and {}, the Buyer may pay.", "The Act and Section {} hereof apply.",
        "EXCEPT AS IN SECTION {}, NO WARRANTY APPLIES.", "Pay under clause {} within 5 days."}) {
    EXPECT_THAT(DescribeChanges(BuildContract(fmt::format(fmt::runtime(format), 4), false),
                                BuildContract(fmt::format(fmt::runtime(format), 5), true)),
                testing::Contains("reference_renumbered: 4 -> 5"))
        << format;
  }
}

TEST(ComparisonTest, ReportsAnEditInsideAMovedSection) {
  const std::string rent =
      " Rent. Tenant pays the rent on the first day of each month, by transfer to the account of "
      "Landlord.\n";
  const std::string term =
      " Term. This lease runs for five years from the date on which both parties have signed it.\n";
  const auto format_repairs = [](std::string_view verb) {
    return fmt::format(" Repairs. Tenant {} repair the roof and the outer walls of the building.",
                       verb);
  };
  const ComparisonReport report =
      Comparison("1." + format_repairs("shall") + "\n2." + rent + "3." + term,
                 "1." + rent + "2." + term + "\f3." + format_repairs("shall not"))
          .BuildReport()
          .value();
  ASSERT_EQ(report.changes.size(), 4);
  const DocumentChange& move = report.changes[2];
  EXPECT_EQ(move.type, ChangeType::kMoved);
  EXPECT_EQ(FormatLocation(move.old_location), "section 1, page 1");
  EXPECT_EQ(FormatLocation(move.new_location), "section 3, page 2");
  const DocumentChange& edit = report.changes[3];
  EXPECT_EQ(edit.text_before + '*' + edit.new_text + '*' + edit.text_after,
            "Tenant shall *not* repair the roof and the outer walls of the building.");
}

TEST(ComparisonTest, ReportsAChangedLabelInsideAMovedClause) {
  const std::string unmoved_text =
      "Tenant pays the rent on the first day of each month, by transfer to Landlord.\n"
      "This lease runs for five years from the date on which both parties have signed it.\n";
  const auto format_clause = [](char rating) {
    return fmt::format(
        "Each insurer must have this rating: ({}) or better from one of the agencies.\n", rating);
  };
  EXPECT_THAT(DescribeChanges(format_clause('A') + unmoved_text, unmoved_text + format_clause('B')),
              ElementsAre(HasSubstr("moved: "), HasSubstr("(A) -> (B)")));
}

TEST(ComparisonTest, WrappedReferenceIsNoLabel) {
  const std::string prefix = "2.1 Rent is due.\n2.2 Tax is due.\n2.3 The cap applies to Section\n";
  EXPECT_THAT(DescribeChanges(prefix + "2.1 only.", prefix + "2.2 only."),
              ElementsAre("replaced: 2.1 -> 2.2"));
  EXPECT_THAT(Comparison(prefix + "2.1.", prefix + "2.1.").BuildReport()->warnings, IsEmpty());
}

TEST(ComparisonTest, TrackedPossessiveEqualsAPlainOne) {
  EXPECT_THAT(
      DescribeChanges("Buyer's and Seller’s rights",
                      "Buyer [inserted: 's] and [deleted: Agent’] [inserted: Seller’] s rights"),
      IsEmpty());
}

TEST(ComparisonTest, LetterWithoutAListItemIsNoLabel) {
  for (const std::string suffix : {"", ".", "\nTenant pays."}) {
    EXPECT_THAT(DescribeChanges("Selected option: (a)" + suffix, "Selected option: (b)" + suffix),
                ElementsAre("replaced: (a) -> (b)"));
  }
}

TEST(ComparisonTest, FindsEditsInTextWithoutUniquePhrases) {
  std::string old_text;
  std::string new_text;
  for (int index = 0; index < 5000; ++index) {
    old_text += "Buyer shall pay. ";
    new_text += index % 1000 == 500 ? "Buyer shall not pay. " : "Buyer shall pay. ";
  }
  EXPECT_EQ(DescribeChanges(old_text, new_text), std::vector<std::string>(5, "inserted:  -> not"));
}

TEST(ComparisonTest, StopsAligningUnrelatedTextsAndWarns) {
  const auto generate_text = [](int seed) {
    std::mt19937 random(seed);
    std::string text;
    while (text.size() < 500'000) text += fmt::format("w{} ", random() % 5000);
    return text;
  };
  EXPECT_THAT(Comparison(generate_text(1), generate_text(2)).BuildReport()->warnings,
              ElementsAre(HasSubstr("may not be versions"), HasSubstr("differ too much")));
}

TEST(ComparisonTest, RefusesTooManyChanges) {
  std::string old_text;
  std::string new_text;
  for (size_t index = 0; index <= kMaxChangeCount; ++index) {
    old_text += fmt::format("Item {} of the price list costs only $1. ", index);
    new_text += fmt::format("Item {} of the price list costs only $2. ", index);
  }
  const Comparison comparison(old_text, new_text);
  EXPECT_THAT(comparison.BuildReport().error().message, HasSubstr("20001 changes"));
  EXPECT_FALSE(comparison.FormatTrackedChanges());
}

}  // namespace
}  // namespace seqsplit
