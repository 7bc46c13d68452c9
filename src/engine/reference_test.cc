#include "engine/reference.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/test_support.h"
#include "engine/token_generator.h"

namespace seqsplit {
namespace {

TEST(ReferenceTest, VerificationNamesTheFirstDifference) {
  Runtime runtime(GetTestModel(), 2);
  PlanRunner runner(runtime);
  Record record = {*BuildHeader(BuildPlan({128, 200}, BuildMixedCompression()), 8)};
  record.tokens = GenerateReferenceTokens(record.header);
  EXPECT_TRUE(VerifyRecord(GetTestModel(), runner, record));
  record.tokens.push_back(record.tokens.back());
  EXPECT_THAT(VerifyRecord(GetTestModel(), runner, record).error().message,
              testing::HasSubstr("has 9 tokens"));
  record.tokens.resize(5);
  EXPECT_TRUE(VerifyRecord(GetTestModel(), runner, record));
  record.tokens[3].set_logits_hash(1);
  EXPECT_THAT(VerifyRecord(GetTestModel(), runner, record).error().message,
              testing::HasSubstr("index 3,"));
}

class TokenGeneratorTest : public testing::Test {
 protected:
  // Generates from logits that prefer `first_choice` and then 'x'.
  std::vector<wire::Token> Generate(TokenId first_choice) {
    logits_.assign(GetTestModel().config.shape.vocabulary_size, 0);
    logits_[first_choice] = 20;
    logits_['x'] = 10;
    TokenGenerator generator(GetTestModel(), header_);
    std::vector<wire::Token> tokens;
    while (!generator.IsFinished()) tokens.push_back(generator.GenerateToken(logits_));
    return tokens;
  }

  void SetUp() override { sampling_.set_max_tokens(10); }

  std::vector<float> logits_;
  wire::ResponseHeader header_;
  wire::SamplingSettings& sampling_ = *header_.mutable_sampling();
};

TEST_F(TokenGeneratorTest, EndOfSequenceWaitsForMinTokens) {
  sampling_.set_min_tokens(2);
  const auto tokens = Generate(GetTestModel().tokenizer.GetEndOfSequenceTokens().front());
  ASSERT_EQ(tokens.size(), 3);
  EXPECT_EQ(tokens[1].token_id(), 'x');
  EXPECT_EQ(tokens[2].finish_reason(), wire::FINISH_REASON_STOP);
}

TEST_F(TokenGeneratorTest, StopStringEndsTheResponse) {
  sampling_.add_stop_strings("aaaa");
  EXPECT_EQ(Generate('a').size(), 4);
}

TEST_F(TokenGeneratorTest, MaxTokensAndContextLimitEndTheResponse) {
  EXPECT_EQ(Generate('a').size(), 10);
  header_.mutable_prompt_tokens()->Resize(GetTestModel().config.shape.max_position_count - 3, 0);
  const auto tokens = Generate('a');
  EXPECT_EQ(tokens.size(), 3);
  EXPECT_EQ(tokens.back().finish_reason(), wire::FINISH_REASON_LENGTH);
}

TEST_F(TokenGeneratorTest, ReportsLogProbabilities) {
  sampling_.set_logprobs(true);
  sampling_.set_top_logprob_count(2);
  const wire::Token token = Generate('a').front();
  EXPECT_NEAR(token.logprob(), 0, 1e-3);
  ASSERT_EQ(token.top_logprobs_size(), 2);
  EXPECT_EQ(token.top_logprobs(1).token_id(), 'x');
  EXPECT_NEAR(token.top_logprobs(1).logprob(), -10, 1e-3);
}

TEST_F(TokenGeneratorTest, ResumesPenaltiesAndLoopDetectionAtEveryIndex) {
  sampling_.set_max_tokens(40);
  sampling_.set_frequency_penalty(1);
  sampling_.set_loop_token_count(14);
  sampling_.set_loop_copy_count(2);
  const std::vector<wire::Token> tokens = Generate('a');
  EXPECT_EQ(tokens.at(11).token_id(), 'x');
  EXPECT_EQ(tokens.back().finish_reason(), wire::FINISH_REASON_REPETITION);
  for (size_t index = 0; index < tokens.size(); ++index) {
    TokenGenerator resumed(GetTestModel(), header_, std::span(tokens).first(index));
    EXPECT_EQ(resumed.GenerateToken(logits_).DebugString(), tokens[index].DebugString());
  }
}

TEST_F(TokenGeneratorTest, HeaderWithoutALoopRuleRunsToItsLimit) {
  sampling_.set_max_tokens(500);
  EXPECT_EQ(Generate('a').size(), 500);
}

}  // namespace
}  // namespace seqsplit
