#include <gmock/gmock.h>

#include "plan/kept_ranges.h"
#include "selection/digest/digest_ranking.h"
#include "selection/selector.h"
#include "selection/test_support.h"

namespace seqsplit {
namespace {

using ::testing::AllOf;
using ::testing::ContainsRegex;
using ::testing::ElementsAre;
using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;
using ::testing::StartsWith;

constexpr int kTokenBudget = 3200;  // A token of the byte tokenizer is one byte.

// No two results share a sentence, which would count as a running header.
std::string BuildFillerText(int first_index, int count = 20) {
  std::string text;
  for (int index = first_index; index < first_index + count; ++index)
    text += fmt::format(
        "Records of kind {} are to be stored with care by the archive and its clerks. ", index);
  return text;
}

std::string BuildSupplyText() {
  return "SUPPLY AGREEMENT\n\n" + BuildFillerText(0, 6) +
         "\n\nThis Agreement is made between Alder Limited (the \"Supplier\") and Tarn Limited "
         "(the \"Buyer\").\n\n1. ARCHIVES\n\n" +
         BuildFillerText(100) + "\n\n2. COMMERCIAL TERMS\n\n2.1 Ledgers. " + BuildFillerText(200) +
         "\n\n2.2 Accounts. (a) " + BuildFillerText(300) + "(b) " + BuildFillerText(400) +
         "The Buyer shall pay a fee of $48,000 within 30 days of each invoice, on a monthly basis. "
         "However, nothing is owed for goods that the archive has lost in its own building. " +
         BuildFillerText(500) + "\n\n3. ENDING\n\n" + BuildFillerText(600) +
         "The Supplier is free to act in any of the ways that are set out below:\n\n(i) it can " +
         "move the records of the archive to another room of the building;\n\n(ii) it can open " +
         "the records of the archive to any of the clerks of the building; or\n\n(iii) it can " +
         "terminate this Agreement at any time on 60 days' notice, in its sole discretion.\n\n" +
         "4. GARDENS\n\n" + BuildFillerText(700) +
         "The hedges of the orchard are trimmed by the gardener of the estate. " +
         BuildFillerText(800) + "\n\n5. STATIONERY\n\n" + BuildFillerText(900);
}

class DigestTest : public ::testing::Test {
 protected:
  DigestTest() {
    // Like a probe, it misses the second task of a request.
    static const TextPattern kTranslation(R"(^\s*Translate)");
    routing_.allows_digests = true;
    routing_.classify_requests = [this, classify = routing_.classify_requests](auto texts) {
      std::vector<RequestClass> classes = classify(texts);
      for (size_t index = 0; index < classes.size(); ++index) {
        const bool needs_every_word = kTranslation.OccursIn(texts[index]);
        if (needs_every_word) classes[index].scope = RequestScope::kWholeDocument;
        if (texts[index].contains("anywhere")) classes[index].scope = RequestScope::kUncertain;
        classes[index].whole_document_kind = needs_every_word ? RequestKind::kEveryWord : kind_;
      }
      return classes;
    };
  }

  // `later_messages` follow the message with the document and `request`.
  PromptAnalysis AnalyzeRequest(const std::string& request,
                                std::vector<ChatMessage> later_messages = {}) {
    later_messages.insert(later_messages.begin(), {.role = "user",
                                                   .content = text_ + "\n\nQuestion: " + request,
                                                   .file_ranges = {{0, text_.size()}}});
    prompt_ = tokenizer_.EncodeChat(later_messages).value();
    return selector_->AnalyzePrompt(tokenizer_, prompt_,
                                    LocateTestMessages(tokenizer_, later_messages), "", routing_);
  }

  std::string DecodeDigest(const PromptAnalysis& analysis, int token_budget = kTokenBudget) const {
    const std::vector<TokenRange> ranges = analysis.SelectRanges(token_budget);
    EXPECT_TRUE(ValidateKeptRanges(ranges, prompt_.size(), analysis.GetGapTokens().size()));
    return tokenizer_.DecodeTokens(
        ApplyKeptRanges(prompt_, ranges, analysis.GetGapTokens(), analysis.GetExcerptNote()));
  }

  std::string text_ = BuildSupplyText();
  RequestKind kind_ = RequestKind::kSummary;
  const Tokenizer tokenizer_ = Tokenizer::CreateByteTokenizer();
  std::shared_ptr<Selector> selector_ =
      Selector::Load({.encoder_name = std::string(kRandomEncoderName), .load = {.thread_count = 2}})
          .value();
  RoutingOptions routing_ = BuildFakeRouting();
  std::vector<TokenId> prompt_;
};

TEST_F(DigestTest, KeepsPartiesKeyTermsAndTheirCitations) {
  const PromptAnalysis analysis = AnalyzeRequest("Summarize this.");
  ASSERT_TRUE(analysis.IsDigestSelected());
  EXPECT_THAT(
      DecodeDigest(analysis),
      AllOf(HasSubstr("Tarn Limited (the \"Buyer\")"), HasSubstr("excerpts"),
            ContainsRegex(R"(2\. COMMERCIAL TERMS.*2\.2 Accounts.*\(b\).*\$48,000.*3\. ENDING)"),
            HasSubstr("Question: Summarize this.")));
  EXPECT_THAT(analysis.ListSources(3), IsEmpty());
  EXPECT_THAT(analysis.RepeatBestPassages(), IsEmpty());
}

TEST_F(DigestTest, NoClauseLacksItsExceptionOrLeadInAtAnyBudget) {
  const PromptAnalysis analysis = AnalyzeRequest("Summarize this.");
  for (int token_budget = 2400; token_budget < std::ssize(prompt_); token_budget += 331) {
    const std::string digest = DecodeDigest(analysis, token_budget);
    EXPECT_LE(digest.size(), token_budget + 40) << "the control tokens decode to 40 more bytes";
    EXPECT_GT(digest.size(), token_budget - 200);
    EXPECT_THAT(digest, AllOf(HasSubstr("monthly basis. However, nothing is owed"),
                              ContainsRegex("set out below:.*60 days' notice")));
  }
  EXPECT_THAT(analysis.SelectRanges(1000), IsEmpty());
  EXPECT_THAT(analysis.SelectRanges(2 * prompt_.size()), IsEmpty());
}

TEST_F(DigestTest, ChecklistGetsEveryTitleAndEachItem) {
  kind_ = RequestKind::kChecklistReview;
  EXPECT_THAT(
      DecodeDigest(AnalyzeRequest("Compare it with our list: fee, trimmed hedges, notice, audits")),
      AllOf(HasSubstr("1. ARCHIVES"), HasSubstr("2.1 Ledgers"), HasSubstr("5. STATIONERY"),
            HasSubstr("by the gardener"), HasSubstr("$48,000")));
}

TEST_F(DigestTest, UncertainQuestionGetsItsPassagesAndSources) {
  kind_ = RequestKind::kExhaustiveQuestion;
  const PromptAnalysis analysis = AnalyzeRequest("Are hedges trimmed anywhere?");
  ASSERT_TRUE(analysis.IsDigestSelected());
  EXPECT_THAT(DecodeDigest(analysis), HasSubstr("by the gardener"));
  EXPECT_THAT(analysis.ListSources(1).at(0).text, HasSubstr("hedges"));
}

TEST_F(DigestTest, ExhaustiveQuestionGetsTheWholeListOfAMatch) {
  kind_ = RequestKind::kExhaustiveQuestion;
  EXPECT_THAT(DecodeDigest(AnalyzeRequest("Can it terminate anywhere?")),
              ContainsRegex(R"(set out below:\s+\(i\) it can move.*\(ii\) it can open.*60 days)"));
}

TEST_F(DigestTest, RequestThatNeedsEveryWordGetsNoDigest) {
  EXPECT_EQ(AnalyzeRequest("Translate it.").GetSelectability(), Selectability::kNeedsEveryWord);
  routing_.classify_lines = nullptr;
  for (const char* request : {"Translate it.", "Who is the Buyer? Translate it into Dutch.",
                              "Is a fee due anywhere? Translate it into Dutch."}) {
    EXPECT_THAT(AnalyzeRequest(request).SelectRanges(kTokenBudget), IsEmpty()) << request;
  }
}

TEST_F(DigestTest, NeedsPermissionAndAProbeWithKinds) {
  routing_.allows_digests = false;
  EXPECT_EQ(AnalyzeRequest("Summarize this.").GetSelectability(),
            Selectability::kWholeDocumentRequest);
  routing_ = BuildFakeRouting();
  routing_.allows_digests = true;
  EXPECT_EQ(AnalyzeRequest("Summarize this.").GetSelectability(),
            Selectability::kWholeDocumentRequest);
}

TEST_F(DigestTest, ContinuationExtendsTheCachedPrompt) {
  const std::string first_prompt = DecodeDigest(AnalyzeRequest("Summarize this."));
  EXPECT_THAT(DecodeDigest(AnalyzeRequest("Summarize this.", {{"assistant", "It is a supply."},
                                                              {"user", "and make it shorter"}})),
              AllOf(StartsWith(first_prompt), HasSubstr("and make it shorter")));
}

TEST_F(DigestTest, EachTurnGetsItsOwnKindOfSelection) {
  const PromptAnalysis summary = AnalyzeRequest(
      "Who trims the hedges?", {{"assistant", "A gardener."}, {"user", "Summarize this."}});
  ASSERT_TRUE(summary.IsDigestSelected());
  EXPECT_THAT(DecodeDigest(summary), AllOf(HasSubstr("$48,000"), HasSubstr("A gardener.")));
  EXPECT_THAT(summary.ListSources(3), IsEmpty());
  const PromptAnalysis question = AnalyzeRequest(
      "Summarize this.", {{"assistant", "It is a supply."}, {"user", "Who trims the hedges?"}});
  EXPECT_FALSE(question.IsDigestSelected());
  EXPECT_THAT(DecodeDigest(question), HasSubstr("by the gardener"));
}

TEST_F(DigestTest, RunningFooterIsNoKeyTerm) {
  for (const char* title : {"2. COMM", "3. END", "4. GARD", "5. STAT"}) {
    text_.insert(text_.find(title),
                 "Filed January 5, 2020 for a monthly fee of $12 payable to the Registry.\n\n");
  }
  EXPECT_THAT(DecodeDigest(AnalyzeRequest("Summarize this.")), Not(HasSubstr("Registry")));
}

TEST_F(DigestTest, PageNumberDoesNotPrecedeAClause) {
  text_.insert(text_.find("The Buyer shall pay"), "\n\n77\n<PAGE>\n\n");
  EXPECT_THAT(DecodeDigest(AnalyzeRequest("Summarize this.")),
              AllOf(HasSubstr("$48,000"), Not(HasSubstr("77\n")), Not(HasSubstr("<PAGE>"))));
}

TEST(RequestItemsTest, SplitsListsButNotProse) {
  EXPECT_THAT(ListRequestItems("Check:\n1. audit right\n2. net 45\n(c) no exclusivity; escrow"),
              ElementsAre("Check", EndsWith("audit right"), EndsWith("net 45"),
                          EndsWith("no exclusivity"), EndsWith("escrow")));
  EXPECT_THAT(ListRequestItems("term, fees, and law"), ElementsAre("term", "fees", "law"));
  EXPECT_THAT(ListRequestItems("Summarize this, please."), IsEmpty());
}

TEST_F(DigestTest, RequestNeedsAndStatesTheScoreOfItsOwnKind) {
  SelectionStep step{.prompt_token_count = 50000,
                     .score = 1,
                     .tasks = {{"summary", 20, 0.5, 0.48}, {"risk review", 20, 0.5, 0.4}},
                     .ranking = RankingIdentity{.version = kDigestVersion},
                     .is_digest = true};
  const std::string request = "Summarize this agreement.";
  EXPECT_DOUBLE_EQ(AnalyzeRequest(request).CheckStepScore(step, 0.95).value_or(0), 0.96);
  const PromptAnalysis follow_up =
      AnalyzeRequest("Who pays?", {{"assistant", "The Buyer."}, {"user", request}});
  EXPECT_FALSE(follow_up.CheckStepScore(step, 0.95));
  step.condition_scores["follow-up"] = 1;
  EXPECT_DOUBLE_EQ(follow_up.CheckStepScore(step, 0.95).value_or(0), 0.96);
  for (const RequestKind kind : {RequestKind::kRiskReview, RequestKind::kChronology}) {
    kind_ = kind;
    EXPECT_FALSE(AnalyzeRequest(request).CheckStepScore(step, 0.95));
  }
}

TEST_F(DigestTest, NonContractDocumentNeedsItsOwnScore) {
  SelectionStep step{.prompt_token_count = 50000,
                     .score = 1,
                     .tasks = {{"summary", 20, 0.5, 0.5}},
                     .ranking = RankingIdentity{.version = kDigestVersion},
                     .is_digest = true};
  EXPECT_TRUE(AnalyzeRequest("Summarize this.").CheckStepScore(step, 0.95));
  text_ = "ARCHIVE MANUAL\n\nThe contract of a clerk is filed. " + BuildFillerText(0, 200);
  const PromptAnalysis analysis = AnalyzeRequest("Summarize this.");
  EXPECT_EQ(analysis.ListRequiredScores(step).conditions, "non-contract");
  EXPECT_FALSE(analysis.CheckStepScore(step, 0.95));
  step.condition_scores["non-contract"] = 0.97;
  EXPECT_DOUBLE_EQ(analysis.CheckStepScore(step, 0.95).value_or(0), 0.97);
}

}  // namespace
}  // namespace seqsplit
