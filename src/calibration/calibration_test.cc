#include <gmock/gmock.h>

#include <cmath>
#include <random>

#include "calibration/calibrator.h"
#include "calibration/cluster_steps.h"
#include "calibration/evaluation_report.h"
#include "calibration/generation.h"
#include "calibration/head_effects.h"
#include "calibration/selection_steps.h"

namespace seqsplit {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Gt;

std::vector<int> GetBitCounts(const std::vector<HeadCompression>& heads) {
  std::vector<int> bit_counts;
  bit_counts.reserve(heads.size());
  for (const HeadCompression& head : heads) bit_counts.push_back(head.row_bit_count);
  return bit_counts;
}

TEST(CompressionStepsTest, GivesMoreBitsToHeadsWithLargerErrors) {
  const HeadRanking ranking{.effects = {1, 0.5, 20, 1e9, 0.1},
                            .quantization_shares = {1, 1, 1, 1, 1e9}};
  EXPECT_THAT(GetBitCounts(AllocateBits(ranking, 4, 3.75)), ElementsAre(2, 2, 4, 7, 0));
  EXPECT_THAT(GetBitCounts(AllocateBits(ranking, 1, 20)), ElementsAre(0, 0, 0, 7, 0));
}

TEST(ClusterStepsTest, SpendsEachBudgetWhereItRemovesTheMostError) {
  const ModelShape shape = ReadModelShape("random:tiny").value();
  // Head 1 needs four clusters. Head 2 needs every row, but it is in the last layer, whose
  // attention closed slices never compute.
  std::vector<HeadErrors> errors(ListClusterProbes(shape).size(), {{0, 0, 1, 0}, {0, 0, 0, 0}});
  errors.front().document[1] = 1;
  errors.back() = {{0, 0, 0.1, 0}, {0, 0.1, 0, 0}};
  const CompressionSettings settings = BuildClusterSettings(shape, errors, {0.17, 0.023});
  const HeadCompression mean{0, 64, 0};
  EXPECT_THAT(settings.heads,
              ElementsAre(mean, HeadCompression{0, 16, 7}, HeadCompression{0, 1, 4}, mean));
  EXPECT_THAT(settings.coarse_heads, ElementsAre(mean, HeadCompression{0, 16, 3}, mean, mean));
}

TEST(HeadEffectsTest, TrialsCorrectAMisleadingScore) {
  std::vector<double> scores(20);
  for (int head = 0; head < 20; ++head) scores[head] = 1.0 / (head + 1);
  std::vector<double> true_effects = scores;
  std::swap(true_effects[5], true_effects[15]);
  std::mt19937 generator(1);
  std::vector<HeadTrial> trials;
  for (int index = 0; index < 2000; ++index) {
    HeadTrial trial{index % 4, DrawTrialSettings(scores, index), 0.2 + generator() % 100 * 1e-3};
    for (int head = 0; head < 20; ++head) {
      if (trial.compression.heads[head].row_bit_count == 0)
        trial.kl_divergence += true_effects[head];
    }
    trial.kl_divergence *= 1 + trial.sample_index;  // Texts differ in difficulty.
    trials.push_back(trial);
  }
  const std::vector<double> effects = EstimateHeadEffects(scores, trials);
  EXPECT_NEAR(effects[15] / effects[5], true_effects[15] / true_effects[5], 0.3);
  EXPECT_TRUE(std::ranges::is_sorted(EstimateHeadEffects(scores, {}), std::greater()));
}

TEST(StatisticsTest, MatchesTheTextbookIntervalForEqualDocuments) {
  const std::vector<DocumentTotals> documents = {{9, 10}, {7, 10}, {8, 10}, {0, 0}};
  const Estimate estimate = EstimateMean(documents);
  EXPECT_DOUBLE_EQ(estimate.mean, 0.8);
  EXPECT_NEAR(estimate.margin, 4.303 * 0.1 / std::sqrt(3), 1e-4);
  EXPECT_TRUE(std::isinf(EstimateMean(std::span(documents).first(1)).margin));
}

TEST(StatisticsTest, EqualSharesAndFewLookupsDoNotGiveNarrowIntervals) {
  const std::vector<DocumentTotals> documents(4, {90, 100});
  EXPECT_NEAR(EstimateShare(documents).margin, 1.96 * 0.015, 1e-4);
  EXPECT_GT(ComputeLossUpperBound({.count = 30}), kMaxLookupLoss);
  EXPECT_GT(ComputeLossUpperBound({.count = 140, .lost_count = 9, .gained_count = 9}),
            kMaxLookupLoss);
  EXPECT_NEAR(ComputeLossUpperBound({.count = 998, .lost_count = 17, .gained_count = 7}),
              0.01 + 1.645 * 0.005, 1e-4);
}

TEST(GeneratedLookupsTest, QuotesNumbersFirstAndSkipsAmbiguousCues) {
  const Tokenizer tokenizer = Tokenizer::CreateByteTokenizer();
  const auto list_facts = [&](int max_lookup_count, int max_token_count) {
    const GeneratedLookups lookups =
        GenerateLookups(
            tokenizer,
            "it is governed in Ohio; the fee is $1,250. pay within 30 days or pay within 45 days",
            max_lookup_count, max_token_count, 0)
            .value();
    std::string facts;
    for (const TokenRange& fact : lookups.facts) {
      facts +=
          tokenizer.DecodeTokens(std::span(lookups.answer).subspan(fact.begin, fact.GetLength()));
    }
    return facts;
  };
  EXPECT_EQ(list_facts(10, 100), " $1,250 Ohio");
  EXPECT_EQ(list_facts(1, 100), " $1,250");
  EXPECT_EQ(list_facts(10, 20), " $1,250 Ohio");
  EXPECT_EQ(list_facts(10, 15), " Ohio");
}

TEST(SelectionStepsTest, AveragesCappedScoresOfTheTasksThatUsedSelection) {
  const std::vector<DocumentScores> whole = {
      {{"lookup", 0.5, 1}, {"lookup", 0.5, 1}, {"amendment", {}, 0.25}, {"summary", {}, 1}}};
  const std::vector<DocumentScores> selected = {{{"lookup", 0.5, 0, true},
                                                 {"lookup", 0.5, 1},
                                                 {"amendment", {}, 1, true},
                                                 {"summary", {}, 1}}};
  SelectionStep step;
  SetSelectionScores(whole, selected, step);
  EXPECT_THAT(step.tasks, ElementsAre(testing::FieldsAre("amendment", 1, 0.25, 1),
                                      testing::FieldsAre("lookup", 2, 1, 0.5)));
  EXPECT_EQ(step.score, 0.75);
}

TEST(LabelledQuestionsTest, ScoresGroupsAndInsertsAmendments) {
  const LabelledQuestion question{
      .answer_groups = {{"30", "thirty"}, {"Ohio"}}, .insert_text = " B.", .insert_after = "A."};
  EXPECT_EQ(ScoreOutput("Thirty days in Iowa", question), 0.5);
  EXPECT_EQ(InsertAmendment("A. C.", question).value(), "A. B. C.");
  EXPECT_FALSE(InsertAmendment("C.", question));
}

TEST(StatisticsTest, ComputesKlDivergenceOfUnnormalizedLogits) {
  const std::vector<float> expected = {100, 100 + std::log(3.0F)};
  const std::vector<float> actual = {-5, -5};
  EXPECT_NEAR(ComputeKlDivergence(expected, actual), 0.25 * std::log(0.5) + 0.75 * std::log(1.5),
              1e-4);
  EXPECT_EQ(ComputeKlDivergence(expected, expected), 0);
}

TEST(CorpusTest, SplitsIntoShrinkingSlices) {
  EXPECT_THAT(SplitUnevenly(12000, 3),
              ElementsAre(TokenRange{0, 4992}, TokenRange{4992, 9024}, TokenRange{9024, 12000}));
  EXPECT_THAT(SplitUnevenly(100, 1), ElementsAre(TokenRange{0, 100}));
}

TEST(CorpusTest, CutsAndJoinsDocumentsWithoutRepeatingOne) {
  const std::vector<CorpusDocument> documents = {{"a", "abcdefgh"}, {"b", "12"}, {"c", "XY"}};
  const Corpus corpus = Corpus::Create(Tokenizer::CreateByteTokenizer(), documents).value();
  EXPECT_EQ(corpus.CutText(0, 4), "abcd");
  EXPECT_EQ(corpus.CutText(3, 4), "defg");
  EXPECT_EQ(corpus.CutText(1, 100), "12\n\nXY\n\nabcdefgh\n\n");
  EXPECT_EQ(corpus.CutText(4, 6), "12\n\nab");
}

TEST(LabelledQuestionsTest, MatchesWholeWordsIgnoringCaseAndSpacing) {
  EXPECT_TRUE(ContainsAnswer("The laws of NEW\n  York.", {"Ohio", "new york"}));
  EXPECT_TRUE(ContainsAnswer("130 or 30\u00a0days", {"30 days"}));
  EXPECT_TRUE(ContainsAnswer("“QUÉBEC”", {"Québec"}));
  EXPECT_FALSE(ContainsAnswer("130 days", {"30 days"}));
  EXPECT_FALSE(ContainsAnswer("Indiana", {"India", " "}));
}

TEST(LabelledQuestionsTest, NamesTheInvalidLine) {
  EXPECT_EQ(ReadLabelledQuestions({}).value().size(), 79);
  EXPECT_THAT(ParseLabelledQuestions("\r\n{\"contract\": \"a\"}\r\n").error().message,
              testing::HasSubstr("line 2: question is missing"));
}

TEST(EvaluationReportTest, GroupsByTaskAndPosition) {
  const std::vector<DocumentScores> exact = {{{"lookup", 0.05, 1}, {"summary", 0.9, 0}},
                                             {{"lookup", 0.95, 1}}};
  std::vector<DocumentScores> plan = exact;
  plan[0][0].score = 0;
  std::vector<std::string> rows;
  for (const EvaluationRow& row : CompareScores(exact, plan)) {
    rows.push_back(fmt::format("{} {} {} {} {:.2f}", row.group, row.answer_count,
                               row.exact_score_sum, row.score_sum, row.difference.mean));
  }
  EXPECT_THAT(rows, ElementsAre("all 3 2 1 -0.33", "lookup 2 2 1 -0.50", "summary 1 0 0 0.00",
                                "position 0-10% 1 1 0 -1.00", "position 70-100% 2 1 1 0.00"));
}

class CalibrationSampleTest : public testing::Test {
 protected:
  static CompressionSettings BuildSettings(const std::vector<int>& bit_counts) {
    CompressionSettings settings{.prefix_token_count = 64, .halo_token_count = 64};
    for (const int bit_count : bit_counts) settings.heads.push_back({bit_count, 16});
    return settings;
  }

  Agreement Measure(const CompressionSettings& settings) const {
    Agreement total;
    const TaskAgreements tasks = sample_.ComparePlan(slices_, settings).value().tasks;
    for (const Agreement& task : tasks) total += task;
    return total;
  }

  const std::shared_ptr<const Model> model_ = LoadModel("random:tiny").value();
  Runtime runtime_{*model_, 2};
  const Corpus corpus_ = Corpus::Create(model_->tokenizer, ListBuiltInDocuments()).value();
  const CalibrationSample sample_ = CalibrationSample::Create(runtime_, corpus_, 0, 1024).value();
  const std::vector<TokenRange> slices_ = SplitUnevenly(1024, 3);
};

TEST_F(CalibrationSampleTest, LosslessSlicesAgreeExactlyAndCoarserPlansAgreeLess) {
  const Agreement lossless = Measure({});
  EXPECT_GT(lossless.token_count, 100);
  EXPECT_EQ(lossless.same_token_count, lossless.token_count);
  EXPECT_EQ(lossless.kl_divergence_sum, 0);
  const Agreement rows = Measure(BuildSettings({6, 6, 6, 6}));
  const Agreement means = Measure(BuildSettings({0, 0, 0, 0}));
  EXPECT_GT(rows.kl_divergence_sum, 0);
  EXPECT_GT(means.kl_divergence_sum, 2 * rows.kl_divergence_sum);
}

TEST_F(CalibrationSampleTest, BatchedAnswersHaveTheLogitsOfSeparateRuns) {
  const CompressionSettings settings = BuildSettings({0, 3, 5, 0});
  const auto exchanges = sample_.GetExchanges().last(3);
  std::vector<PromptBatch::Prompt> prompts;
  for (const CalibrationExchange& exchange : exchanges) {
    prompts.push_back({.tokens = exchange.prompt, .max_answer_token_count = 70});
  }
  PromptBatch batch(runtime_);
  ASSERT_TRUE(batch.AddPrompts(slices_, settings, {prompts[0], prompts[1]}));
  ASSERT_TRUE(batch.AddPrompts(slices_, settings, {prompts[2]}));
  std::vector<std::vector<std::vector<float>>> batch_logits(prompts.size());
  const auto store_logits = [&](int index, int, std::span<const float> logits) {
    batch_logits[index].emplace_back(logits.begin(), logits.end());
  };
  const std::vector<TokenSequence> answers = batch.GenerateAnswers(store_logits).value();
  for (size_t index = 0; index < prompts.size(); ++index) {
    TokenSequence tokens = prompts[index].tokens;
    const int prompt_token_count = std::ssize(tokens);
    tokens.insert(tokens.end(), answers[index].begin(), answers[index].end() - 1);
    std::vector<std::vector<float>> expected(answers[index].size());
    const auto store_expected = [&](int position, std::span<const float> logits) {
      expected[position + 1 - prompt_token_count].assign(logits.begin(), logits.end());
    };
    const Plan plan = BuildPlan(runtime_.shape, slices_, prompt_token_count, settings);
    ASSERT_TRUE(
        PlanRunner(runtime_).RunTokens(plan, tokens, prompt_token_count - 1, store_expected));
    EXPECT_EQ(batch_logits[index], expected);
  }
}

TEST_F(CalibrationSampleTest, ErrorsBelongToTheCompressedHeadAlone) {
  const std::vector candidates = {BuildSettings({8, 0, 8, 8}), BuildSettings({8, 8, 0, 8}),
                                  BuildSettings({2, 2, 2, 2}), BuildSettings({4, 4, 4, 4})};
  const std::vector<HeadErrors> errors =
      MeasureHeadErrors(runtime_, sample_.GetExchanges(), slices_, candidates).value();
  EXPECT_THAT(errors[0].answer, ElementsAre(0, Gt(0), 0, 0));
  EXPECT_THAT(errors[1].document, ElementsAre(0, 0, Gt(0), 0));
  EXPECT_THAT(errors[3].answer, Each(Gt(0)));
  for (int head = 0; head < 4; ++head) EXPECT_GT(errors[2].answer[head], errors[3].answer[head]);
}

}  // namespace
}  // namespace seqsplit
