#include <gmock/gmock.h>

#include "plan/kept_ranges.h"
#include "selection/section_labels.h"
#include "selection/selector.h"
#include "selection/test_support.h"

namespace seqsplit {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

constexpr int kTokenBudget = 1600;

// Returns sentences that share no word with any request of these tests.
std::string BuildFillerSentences(int count) {
  std::string text;
  for (int index = 0; index < count; ++index) {
    text += fmt::format("Box {} goes to the cellar by the end of the week, with all its labels. ",
                        500 + index);
  }
  return text;
}

// `clauses` have numbers from 5 to 7.
std::string BuildDocument(const std::string& clauses) {
  return BuildFillerSections(1, 40) + clauses + "\n\n" + BuildFillerSections(8, 40) + "Signed.";
}

class RequestRankingTest : public ::testing::Test {
 protected:
  PromptAnalysis AnalyzeRequest(const std::string& document, const std::string& request,
                                const std::string& system_text = "Be exact.") {
    const std::vector<ChatMessage> messages = {{"system", system_text},
                                               {.role = "user",
                                                .content = document + "\n\n" + request,
                                                .file_ranges = {{0, document.size()}}}};
    prompt_ = tokenizer_.EncodeChat(messages).value();
    const auto classify_requests = [&](std::span<const std::string> texts) {
      std::vector<RequestClass> classes;
      for (const std::string& text : texts) {
        classes.push_back(sentence_classes_.contains(text)
                              ? sentence_classes_.at(text)
                              : RequestClass{RequestScope::kPassages, kind_});
      }
      return classes;
    };
    return selector_->AnalyzePrompt(tokenizer_, prompt_, LocateTestMessages(tokenizer_, messages),
                                    "",
                                    {.classify_lines = classify_lines_,
                                     .classify_requests = classify_requests,
                                     .translate_request = [](std::string_view text) {
                                       return text.starts_with("Кто") ? "Who pays?" : "";
                                     }});
  }

  std::string SelectText(const std::string& document, const std::string& request,
                         int token_budget = kTokenBudget) {
    const PromptAnalysis analysis = AnalyzeRequest(document, request);
    return tokenizer_.DecodeTokens(ApplyKeptRanges(prompt_, analysis.SelectRanges(token_budget),
                                                   analysis.GetGapTokens(),
                                                   analysis.GetExcerptNote()));
  }

  const Tokenizer tokenizer_ = Tokenizer::CreateByteTokenizer();
  const std::shared_ptr<Selector> selector_ =
      Selector::Load({.encoder_name = std::string(kRandomEncoderName)}).value();
  RequestKind kind_ = RequestKind::kQuestion;
  std::map<std::string, RequestClass> sentence_classes_;
  LineClassifier classify_lines_;
  std::vector<TokenId> prompt_;
};

TEST_F(RequestRankingTest, KeepsAllOfANamedSectionOrSelectsNothing) {
  const std::string section = "6.4 Storage. " + BuildFillerSentences(9);
  for (const char* request : {"Explain section 6.4", "what does 6.4 mean", "Explain the art. 6"}) {
    EXPECT_THAT(SelectText(BuildDocument(section), request), HasSubstr(section)) << request;
  }
  const std::string long_section = "6.4 Storage. " + BuildFillerSentences(30);
  EXPECT_THAT(SelectText(BuildDocument(long_section), "what does 6.4 mean"), IsEmpty());
  EXPECT_THAT(SelectText(BuildDocument(long_section), "what does 6.4 mean", 2 * kTokenBudget),
              HasSubstr(long_section));
}

TEST(NamedLabelsTest, ReadsInformalReferencesButNoAmounts) {
  EXPECT_THAT(ListNamedLabels("does 7.2(a) or sec. 9 allow 1.5% on $2.50, per exhibit b?"),
              ElementsAre("7.2", "9", "exhibit B"));
}

TEST_F(RequestRankingTest, PassageFollowsTheNumberAndTitleOfItsSection) {
  const std::string text = SelectText(
      BuildDocument("6.4 Other Terms. " + BuildFillerSentences(30) +
                    "The Tenant shall pay a security deposit of $12,400 before it moves in. " +
                    BuildFillerSentences(30)),
      "How much is the security deposit?");
  ASSERT_THAT(text, AllOf(HasSubstr("$12,400"), HasSubstr("6.4 Other Terms."),
                          Not(HasSubstr(BuildFillerSentences(30)))));
  EXPECT_LT(text.find("6.4 Other Terms."), text.find("$12,400"));
}

TEST_F(RequestRankingTest, KeepsTheProvisoOfALongSentence) {
  std::string sentence =
      "6.4 The Tenant shall pay a security deposit of $12,400 before it moves in";
  for (const char* owner : {"porter", "gardener", "plumber", "roofer", "glazier", "mason"}) {
    sentence +=
        fmt::format("; unless a {} finds, after looking twice, no dry room anywhere", owner);
  }
  EXPECT_THAT(SelectText(BuildDocument(sentence + '.'), "How much is the security deposit?"),
              HasSubstr(sentence));
}

TEST_F(RequestRankingTest, NoteStandsBetweenTheExcerptsAndTheRequest) {
  EXPECT_THAT(SelectText(BuildLeaseText(), "How much is the security deposit?"),
              ::testing::ContainsRegex("12,400.*not in these .*\n\nHow much is"));
}

TEST_F(RequestRankingTest, WithoutAnExpanderOnlyEnglishRequestsAreSelectable) {
  for (const char* request : {"security deposit?", "ROFR?", "5.1"}) {
    EXPECT_EQ(AnalyzeRequest(BuildLeaseText(), request).GetSelectability(),
              Selectability::kSelectable)
        << request;
  }
  for (const char* request : {"Wie hoch ist die Kaution?", "押金是多少？", "Какой залог?"}) {
    EXPECT_NE(AnalyzeRequest(BuildLeaseText(), request).GetSelectability(),
              Selectability::kSelectable)
        << request;
  }
}

TEST_F(RequestRankingTest, ScenarioGetsTwiceTheBudget) {
  const std::string request = "The tenant moved in without paying the deposit. What now?";
  EXPECT_LT(SelectText(BuildLeaseText(), request).size(), 1.2 * kTokenBudget);
  kind_ = RequestKind::kScenario;
  EXPECT_GT(SelectText(BuildLeaseText(), request).size(), 1.9 * kTokenBudget);
}

TEST_F(RequestRankingTest, FloorAppliesToTheTaskOfTheRequestsKind) {
  const SelectionStep step{.prompt_token_count = 50000,
                           .tasks = {{"list", 8, 0.8, 0.4}, {"letter", 8, 0.8, 0.6}}};
  EXPECT_TRUE(AnalyzeRequest(BuildLeaseText(), "Who pays?").CheckStepScore(step, 0.85));
  kind_ = RequestKind::kLetter;
  const PromptAnalysis analysis = AnalyzeRequest(BuildLeaseText(), "Ask for the deposit.");
  EXPECT_FALSE(analysis.CheckStepScore(step, 0.85));
  EXPECT_TRUE(analysis.CheckStepScore(step, 0.7));
  kind_ = RequestKind::kDrafting;
  EXPECT_FALSE(
      AnalyzeRequest(BuildLeaseText(), "Redraft the deposit clause.").CheckStepScore(step, 0));
}

TEST_F(RequestRankingTest, SentenceAboutTheWholeDocumentPreventsSelection) {
  sentence_classes_ = {
      {"put it in Arabic.", {.scope = RequestScope::kWholeDocument}},
      {"Who pays that?", {.scope = RequestScope::kWholeDocument, .is_continuation = true}}};
  const auto get_selectability = [&](const std::string& request) {
    return AnalyzeRequest(BuildLeaseText(), request).GetSelectability();
  };
  EXPECT_EQ(get_selectability("Who is the tenant? put it in Arabic."),
            Selectability::kUncertainScope);
  EXPECT_EQ(get_selectability("Explain 5.1. put it in Arabic."), Selectability::kUncertainScope);
  EXPECT_EQ(get_selectability("The roof is leaking. Who pays that?"), Selectability::kSelectable);
}

TEST_F(RequestRankingTest, SentenceThatRequestsNothingPermitsSelection) {
  for (const char* sentence : {"Good morning!", "See attached.", "See attached and translate."})
    sentence_classes_[sentence] = {.scope = RequestScope::kWholeDocument};
  classify_lines_ = [](std::span<const std::string_view> lines) {
    std::vector<LineRole> roles;
    for (const std::string_view line : lines)
      roles.push_back(line == "Good morning!" ? LineRole::kUncertain : LineRole::kRequest);
    return roles;
  };
  const auto get_selectability = [&](const std::string& sentence) {
    return AnalyzeRequest(BuildLeaseText(), sentence + " Who is the tenant?").GetSelectability();
  };
  EXPECT_EQ(get_selectability("Good morning!"), Selectability::kSelectable);
  EXPECT_EQ(get_selectability("See attached."), Selectability::kSelectable);
  EXPECT_EQ(get_selectability("See attached and translate."), Selectability::kUncertainScope);
}

TEST_F(RequestRankingTest, ScoreAppliesOnlyToTheScoredLengthAndRanking) {
  const PromptAnalysis analysis = AnalyzeRequest(BuildLeaseText(), "Who pays?");
  const auto check_ranking = [&](const RankingIdentity& ranking) {
    return analysis.CheckStepScore({.prompt_token_count = 50000, .ranking = ranking}, 0);
  };
  EXPECT_TRUE(check_ranking({}));
  EXPECT_FALSE(check_ranking({.version = kRankingVersion - 1}));
  EXPECT_FALSE(check_ranking({.encoder_hash = "other"}));
  EXPECT_FALSE(check_ranking({.uses_draft_model = true}));

  const int token_count = analysis.GetFirstTurnTokenCount();
  SelectionStep step{.prompt_token_count = token_count / 2};
  EXPECT_FALSE(analysis.CheckStepScore(step, 0));
  step.max_prompt_token_count = token_count;
  EXPECT_TRUE(analysis.CheckStepScore(step, 0));
}

TEST_F(RequestRankingTest, TranslatedRequestNeedsItsOwnScore) {
  const PromptAnalysis analysis = AnalyzeRequest(BuildLeaseText(), "Кто платит за ремонт крыши?");
  ASSERT_EQ(analysis.GetSelectability(), Selectability::kSelectable);
  SelectionStep step{.prompt_token_count = 50000, .ranking = RankingIdentity()};
  EXPECT_FALSE(analysis.CheckStepScore(step, 0.85));
  step.condition_scores = {{"translated", 0.9}, {"schema", 1}};
  EXPECT_EQ(analysis.CheckStepScore(step, 0.85).value_or(0), 0.9);
  EXPECT_FALSE(analysis.CheckStepScore(step, 0.95));
  EXPECT_FALSE(analysis.CheckStepScore(step, 0.85, /*has_schema=*/true));
}

TEST_F(RequestRankingTest, CombinationOfConditionAndKindNeedsItsOwnScore) {
  kind_ = RequestKind::kLetter;
  const PromptAnalysis analysis = AnalyzeRequest(BuildLeaseText(), "Кто платит за ремонт крыши?");
  SelectionStep step{.prompt_token_count = 50000,
                     .tasks = {{"letter", 12, 0.8, 0.8}},
                     .ranking = RankingIdentity(),
                     .condition_scores = {{"translated", 1}}};
  EXPECT_THAT(analysis.CheckStepScore(step, 0.95).error().message, HasSubstr("translated letter"));
  step.condition_scores["translated letter"] = 0.96;
  EXPECT_EQ(analysis.CheckStepScore(step, 0.95).value_or(0), 0.96);
  EXPECT_FALSE(analysis.CheckStepScore(step, 0.97));
}

TEST_F(RequestRankingTest, LongDocumentNeedsItsOwnScoreAndLength) {
  const PromptAnalysis analysis = AnalyzeRequest(BuildLeaseText(), "Who pays?");
  const int token_count = analysis.GetFirstTurnTokenCount();
  SelectionStep step{.prompt_token_count = token_count / 4,
                     .ranking = RankingIdentity(),
                     .condition_scores = {{"multi-document", 1}},
                     .max_long_prompt_token_count = token_count};
  EXPECT_FALSE(analysis.CheckStepScore(step, 0.95));
  step.condition_scores["long-document"] = 0.96;
  EXPECT_EQ(analysis.CheckStepScore(step, 0.95).value_or(0), 0.96);
  EXPECT_FALSE(analysis.CheckStepScore(step, 0.95, /*has_schema=*/true));
  step.max_long_prompt_token_count = token_count / 2;
  EXPECT_FALSE(analysis.CheckStepScore(step, 0.95));
}

TEST_F(RequestRankingTest, BudgetOfALongDocumentIsCappedButHoldsALongSystemMessage) {
  const SelectionStep step{.share = 0.25, .prompt_token_count = 12000};
  std::string document = BuildLeaseText();
  for (int article = 20; article < 30; ++article) document += BuildFillerSections(article, 50);
  EXPECT_EQ(AnalyzeRequest(document, "Who pays?").ComputeTokenBudget(step), 3000);
  const PromptAnalysis analysis = AnalyzeRequest(document, "Who pays?", BuildFillerSentences(40));
  EXPECT_THAT(analysis.SelectRanges(analysis.ComputeTokenBudget(step)), Not(IsEmpty()));
}

}  // namespace
}  // namespace seqsplit
