#include "search/search_service.h"

#include <gmock/gmock.h>

#include <thread>
#include <utility>

#include "search/passage_splitter.h"
#include "search/search_terms.h"
#include "search/test_library.h"
#include "selection/test_support.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

TEST(SearchTermsTest, FoldsAndStemsWordsAndSplitsUnspacedScripts) {
  EXPECT_THAT(ExtractTerms("The \"Café's\" LEASES of $1,200: x租金y").value().terms,
              ElementsAre("cafe", "s", "leas", "1", "200", "x", "租", "金", "y", "1200"));
}

TEST(SearchTermsTest, EquivalentSpellingsHaveEqualTerms) {
  EXPECT_EQ(ExtractTerms("conﬁdential Kündi\u00adgung in\u200bdemnity ＡＣＭＥ１ Acme™ fee²")
                .value()
                .terms,
            ExtractTerms("confidential Kundigung indemnity acme1 acme tm fee 2").value().terms);
  EXPECT_EQ(ExtractTerms("Straße Łódź Ørsted Œuvre ışık σύμβασης").value().terms,
            ExtractTerms("STRASSE Lodz Orsted oeuvre ISIK ΣΥΜΒΑΣΗΣ").value().terms);
  // macOS decomposes the characters of a file name.
  EXPECT_THAT(ExtractTerms("\u1100\u1168 \u30ab\u3099").value().terms, ElementsAre("계", "ガ"));
}

TEST(PassageSplitterTest, CoversEveryWordOnceWithinPages) {
  const std::string text = "\f \f" + BuildLeaseText() + std::string(3000, 'x') + "\f";
  size_t end = 0;
  for (const ByteRange passage : SplitIntoPassages(text)) {
    EXPECT_EQ(text.find_first_not_of(" \n\f", end), passage.begin);
    EXPECT_GE(text.find('\f', passage.begin), passage.end);
    EXPECT_LT(passage.end - passage.begin, 700);
    end = passage.end;
  }
  EXPECT_EQ(end, text.size() - 1);
}

TEST(PassageSplitterTest, KeepsADeletionAcrossAPageBreakWhole) {
  const std::string text = "Pay. [deleted: It may \fsublet.][deleted: So \fit is.] No pets.\fEnd.";
  std::vector<std::string> passages;
  for (const auto [begin, end] : SplitIntoPassages(text))
    passages.push_back(text.substr(begin, end - begin));
  EXPECT_THAT(passages, ElementsAre("Pay. [deleted: It may \fsublet.][deleted: So \fit is.]",
                                    "No pets.", "End."));
}

TEST(PassageSplitterTest, KeepsASentenceAcrossAPageBreakWhole) {
  const char* list =
      "It \fmust not:\n(a) Let.\n(b) Keep animals of any kind on the premises during the term.";
  for (const std::string sentence :
       {"It is capped at $5 \fmillion.", "In no event is the \fLandlord liable.",
        "In no event\n\fshall it pay.", "The Seller \fshall not pay Mrs. Roe or Acme\nInc. a fee.",
        "| Fee. | It is \fNot due. | $5 |",
        "It \fis not due on Jan. 5 or to Prof. Roe, whatever else the parties have agreed before.",
        list}) {
    for (std::string text; text.size() < 1300; text += "The lift is clean.\n") {
      const std::string document = text + sentence + "\nNo pets.\n\fEnd";
      std::vector<std::string> passages;
      for (const auto [begin, end] : SplitIntoPassages(document))
        passages.push_back(document.substr(begin, end - begin));
      ASSERT_GE(passages.size(), 3);
      ASSERT_THAT(std::vector(passages.end() - 3, passages.end()),
                  ElementsAre(testing::EndsWith(sentence), "No pets.", "End"));
    }
  }
}

TEST(PassageSplitterTest, StartsNoPassageInsideANoBreakSpace) {
  const std::string text = "It is held by the \fLandlord in an account.\u00A0No pets.";
  EXPECT_EQ(text.substr(SplitIntoPassages(text).back().begin), "No pets.");
}

TEST(PassageSplitterTest, StartsAPassageAtAPageThatContinuesNoSentence) {
  for (const char* text :
       {"Rent; and\n\fb) heat.", "Rent\n\fiv. heat.", "It is due.\n\feBay pays.", "Rent\n\fHeat",
        "It is due. \fHeat is free.", "| A | 1 |\f| B | 2 |", "It is the “Rent.” \fHeat is free."})
    EXPECT_EQ(SplitIntoPassages(text).size(), 2) << text;
}

TEST(PassageSplitterTest, KeepsAValueWithItsLabel) {
  for (const char* format :
       {"| Inspection and repair of roof terrace {0}, including all parts. | ${0}00 |",
        "| May the Tenant sublet the roof terrace number {0} to any others? | No |",
        "| ☐ | {0}. The Tenant may sublet the roof terrace to others |",
        "May the Tenant sublet the roof terrace number {0} to any others? ☐ Yes ☒ No",
        "☐\tThe Tenant may sublet the roof terrace number {0} to any others."}) {
    std::string text = "\n";
    for (int index = 1; index < 40; ++index)
      text += fmt::format(fmt::runtime(format), index) + '\n';
    const std::vector<ByteRange> passages = SplitIntoPassages(text);
    EXPECT_GT(passages.size(), 3);
    for (const auto [begin, end] : passages)
      EXPECT_TRUE(text[begin - 1] == '\n' && text[end] == '\n') << text.substr(begin, end - begin);
  }
}

TEST(PassageSplitterTest, StartsAQuotedLineAtItsMarker) {
  for (const size_t line_byte_count : {70, 300, 1500}) {
    std::string text = "We refuse.\n> ";
    for (int index = 0, line_count = 1; text.size() < 6000; ++index) {
      text += index % 9 == 0 ? "today. We " : "accept ";
      if (text.size() < line_count * line_byte_count) continue;
      text += "it\n> ";
      ++line_count;
    }
    const std::vector<ByteRange> passages = SplitIntoPassages(text);
    EXPECT_GT(passages.size(), 3);
    for (const auto [begin, end] : std::span(passages).subspan(1))
      EXPECT_EQ(text.substr(begin - 1, 2), "\n>") << text.substr(begin, end - begin);
  }
}

TEST(PassageSplitterTest, KeepsEachTermOfARunWithoutSpacesWhole) {
  for (const std::string term : {"36778633", "-$1,250,000.50", "Düsseldorf"}) {
    std::string text;
    for (int index = 0; index < 300; ++index) text += (index % 3 == 0 ? "租金" : ";") + term;
    size_t previous_end = 0;
    for (const auto [begin, end] : SplitIntoPassages(text)) {
      EXPECT_EQ(std::exchange(previous_end, end), begin);
      EXPECT_GE(end, text.rfind(term, end - 1) + term.size()) << term;
    }
    EXPECT_EQ(previous_end, text.size());
  }
}

TEST(PassageSplitterTest, SplitsARowOfDecimalsAtItsCommas) {
  for (const char* field : {"321380.82,", "1250.5,", "-97200.745,"}) {
    std::string text;
    for (int index = 0; index < 400; ++index) text += field;
    for (const auto [begin, end] : SplitIntoPassages(text))
      EXPECT_TRUE(text[end - 1] == ',' || text[end] == ',') << text.substr(begin, end - begin);
  }
}

TEST(PassageSplitterTest, SplitsCsvRowsOfDecimalsAtTheirCommas) {
  std::string text;
  for (int index = 1; index <= 1200; ++index)
    text += fmt::format("{}.{}{}", index * 7919 % 900'000, 10 + index % 90,
                        index % 12 == 0 ? '\n' : ',');
  for (const auto [begin, end] : SplitIntoPassages(text))
    EXPECT_TRUE(text[end - 1] == ',' || text[end] == ',' || text[end] == '\n') << end;
}

TEST(PassageSplitterTest, KeepsTheIntroductionOfAListOnItsPage) {
  const std::string text = "The Tenant shall \fnot:\n1. Keep a zebra.\n2. Sublet.";
  EXPECT_EQ(SplitIntoPassages(text).back().begin, text.find("not:"));
}

class SearchServiceTest : public testing::Test {
 protected:
  SearchResult SearchMatter(const std::string& text, std::chrono::milliseconds timeout = 60s) {
    return service_
        ->SearchMatters({.matter_ids = {"m"}, .texts = {text}, .index_timeout = timeout}, nullptr)
        .value();
  }

  std::vector<std::pair<std::string, double>> ListScores(const std::string& text) {
    std::vector<std::pair<std::string, double>> scores;
    for (const SearchHit& hit : SearchMatter(text).hits) scores.emplace_back(hit.text, hit.score);
    return scores;
  }

  // Each of the next `replacement_count` reads of a hit finds its file replaced.
  void ReplaceFilesBeforeReads(int replacement_count) {
    library_->SetReadListener([this, replacement_count](const FileInfo& file) mutable {
      if (replacement_count-- <= 0) return;
      library_->AddFile("m", fmt::format("version{}", replacement_count), "The rent is due.");
      library_->DeleteFile("m", file.id);
      library_->EraseText(file.id);
    });
  }

  std::shared_ptr<TestLibrary> library_ = std::make_shared<TestLibrary>();
  std::optional<SearchService> service_{std::in_place, library_, 1 << 30};
};

TEST_F(SearchServiceTest, PrefersTheClauseOfTheFileThatNamesTheParty) {
  for (const char* name : {"Alder", "Birch", "Cedar"})
    library_->AddFile("m", name, BuildLeaseText(name));
  const SearchHit hit = SearchMatter("Birch fire insurance").hits.at(0);
  EXPECT_EQ(hit.file->name, "Birch");
  EXPECT_EQ(hit.page_number, 2);
  EXPECT_THAT(hit.text, testing::HasSubstr("shall carry fire insurance"));
}

TEST_F(SearchServiceTest, FindsANumberWithAnyDigitGroupSeparator) {
  const std::vector<std::string> numbers = {"1212400",   "1,212,400.00",       "1.212.400,00",
                                            "1'212'400", "1’212’400",          "1 212 400",
                                            "12,12,400", "1\u202f212\u00a0400"};
  for (size_t index = 0; index < numbers.size(); ++index)
    library_->AddFile("m", fmt::format("file{}", index), "The deposit is $" + numbers[index] + ".");
  for (const std::string& number : numbers)
    EXPECT_EQ(SearchMatter(number).hits.size(), numbers.size()) << number;
  EXPECT_THAT(SearchMatter("121240000").hits, testing::IsEmpty());
}

TEST_F(SearchServiceTest, FindsNumbersThatAreAdjacentToOtherNumbers) {
  library_->AddFile("m", "table", "7,350\nSuite 5 112,400 800\nYear 2026 13 500");
  for (const char* number : {"350", "112400", "800", "13500"})
    EXPECT_EQ(SearchMatter(number).hits.size(), 1) << number;
}

TEST_F(SearchServiceTest, FindsAKoreanNounWithAParticle) {
  library_->AddFile("m", "lease", "보증금은 반환된다.");
  ASSERT_EQ(SearchMatter("보증금은").hits.size(), 1);
  EXPECT_EQ(SearchMatter("보증금").hits.size(), 1);
  EXPECT_EQ(SearchMatter("보증금을").hits.size(), 1);
}

TEST_F(SearchServiceTest, FindsEveryWordOfAFileAndItsName) {
  library_->AddFile("m", "other", "Nothing does happen, this has, was and are.");
  library_->AddFile("m", "AcmeLease2024.txt",
                    "Doe, Ares, Thi, Ha, WA, ore; IT; WHO; مُحَمَّد שָׁלוֹם ١٢٬٥٠٠ Zenith는");
  for (const char* word : {"Doe", "Ares", "Thi", "Ha", "WA", "ore", "IT", "it", "who", "محمد",
                           "שלום", "١٢٥٠٠", "12500", "zenith", "Acme", "2024", "acmelease2024"}) {
    const SearchResult result = SearchMatter(word);
    ASSERT_EQ(result.hits.size(), 1) << word;
    EXPECT_EQ(result.hits[0].file->name, "AcmeLease2024.txt") << word;
  }
}

TEST_F(SearchServiceTest, FindsAHyphenatedWordWithoutItsHyphen) {
  library_->AddFile("m", "lease",
                    "Vander-meulen, Gewähr-\n leistung, sub\u00ad\nlicensees, non-sub-let, a - b");
  for (const char* word : {"Vandermeulen", "meulen", "Gewährleistung", "sublicensee", "sublet"})
    EXPECT_EQ(SearchMatter(word).hits.size(), 1) << word;
  EXPECT_EQ(SearchMatter("ab").hits.size(), 0);
}

TEST_F(SearchServiceTest, CountsAFunctionWordBesideOthersOnlyAsAnAcronym) {
  library_->AddFile("m", "a", "It needs a budget.");
  library_->AddFile("m", "b", "Our IT needs a budget.");
  EXPECT_EQ(SearchMatter("IT budget").hits.at(0).file->name, "b");
  EXPECT_EQ(ListScores("what is it a budget for"), ListScores("budget"));
  EXPECT_EQ(ListScores("IS IT A BUDGET"), ListScores("budget"));
}

TEST_F(SearchServiceTest, FindsAnEnglishWordThatAdjoinsAnotherScript) {
  library_->AddFile("m", "a", "営業部門の予算");
  library_->AddFile("m", "b", "新しいIT部門の予算 WHO는 warranties를");
  for (const char* query : {"IT", "WHO", "warranty", "IT部門"}) {
    const SearchResult result = SearchMatter(query);
    ASSERT_FALSE(result.hits.empty()) << query;
    EXPECT_EQ(result.hits[0].file->name, "b") << query;
  }
}

TEST_F(SearchServiceTest, NamesTheFilesWithoutText) {
  library_->AddFile("m", "scan", "");
  ASSERT_EQ(SearchMatter("rent").unsearched_files.size(), 1);
}

TEST_F(SearchServiceTest, IndexesManySmallMattersInLittleMemory) {
  service_.emplace(library_, 1 << 20);
  SearchQuery query{.texts = {"rent"}, .index_timeout = 60s};
  for (int index = 0; index < 300; ++index) {
    library_->AddFile(query.matter_ids.emplace_back(std::to_string(index)), std::to_string(index),
                      "The rent is due.");
  }
  EXPECT_TRUE(service_->SearchMatters(query, nullptr).value().IsComplete());
}

TEST_F(SearchServiceTest, FindsEarlierFilesAfterItsShardHasGrown) {
  library_->AddFile("m", "first", "A zeppelin.");
  ASSERT_EQ(SearchMatter("zeppelin").hits.size(), 1);
  std::string text;
  for (int index = 0; index < 40'000; ++index) text += fmt::format("Clause {}. ", index);
  library_->AddFile("m", "second", text);
  EXPECT_EQ(SearchMatter("zeppelin").hits.at(0).file->name, "first");
  EXPECT_EQ(SearchMatter("39999").hits.at(0).file->name, "second");
}

TEST_F(SearchServiceTest, ScoresDependNeitherOnOtherMattersNorOnErasedFiles) {
  library_->AddFile("m", "lease", BuildLeaseText());
  const auto expected = ListScores("deposit zeppelin");
  ASSERT_FALSE(expected.empty());
  library_->AddFile("other", "secret", "The zeppelin needs a deposit.");
  library_->AddFile("m", "erased", "One zeppelin.");
  EXPECT_NE(ListScores("deposit zeppelin"), expected);
  library_->DeleteFile("m", "erased");
  EXPECT_EQ(ListScores("deposit zeppelin"), expected);
}

TEST_F(SearchServiceTest, ReportsUnreadableFilesAndIndexesThemLaterWhilePaused) {
  service_->SetIndexingPaused(true);
  library_->SetReadable(false);
  library_->AddFile("m", "lease", "The rent is due.");
  EXPECT_EQ(SearchMatter("rent", 50ms).unindexed_file_count, 1);
  library_->SetReadable(true);
  EXPECT_EQ(SearchMatter("rent").hits.size(), 1);
  library_->SetReadable(false);
  EXPECT_FALSE(SearchMatter("rent").IsComplete());
}

TEST_F(SearchServiceTest, FindsAFileThatIsReplacedDuringManyReads) {
  library_->AddFile("m", "lease", "The rent is due.");
  ReplaceFilesBeforeReads(6);
  const SearchResult result = SearchMatter("rent");
  EXPECT_TRUE(result.IsComplete());
  EXPECT_EQ(result.hits.size(), 1);
}

TEST_F(SearchServiceTest, IsIncompleteIfAFileIsReplacedDuringEveryRead) {
  library_->AddFile("m", "lease", "The rent is due.");
  ReplaceFilesBeforeReads(INT_MAX);
  EXPECT_FALSE(SearchMatter("rent", 500ms).IsComplete());
}

TEST_F(SearchServiceTest, SkipsAnErasedFileThatIsStillListed) {
  library_->AddFile("m", "lease", "The rent is due.");
  ASSERT_EQ(SearchMatter("rent").hits.size(), 1);
  library_->EraseText("lease");
  const SearchResult result = SearchMatter("rent");
  EXPECT_TRUE(result.IsComplete());
  EXPECT_THAT(result.hits, testing::IsEmpty());
}

TEST_F(SearchServiceTest, StopsAtItsMemoryLimitAndContinuesAfterAnErasure) {
  service_.emplace(library_, 1);
  library_->AddFile("m", "first", "The rent is due.");
  while (!SearchMatter("rent").IsComplete()) std::this_thread::yield();
  library_->AddFile("m", "second", "The rent has risen.");
  EXPECT_EQ(SearchMatter("rent").unindexed_file_count, 1);
  library_->DeleteFile("m", "first");
  while (!SearchMatter("rent").IsComplete()) std::this_thread::yield();
  EXPECT_EQ(SearchMatter("rent").hits.at(0).file->id, "second");
}

}  // namespace
}  // namespace seqsplit
