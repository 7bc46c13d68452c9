#include "api/answers/answer.h"

#include <gtest/gtest.h>

#include "grammar/grammar_matcher.h"

namespace seqsplit {
namespace {

TEST(AnswerTest, InfersAContinuedMessageInARecordWithoutTheFlag) {
  const Tokenizer tokenizer = Tokenizer::CreateByteTokenizer();
  const std::vector<ChatMessage> messages = {{"user", "Who?"}, {"assistant", "It is"}};
  for (const bool is_continued : {false, true}) {
    const ChatPrompt prompt =
        tokenizer.BuildChatPrompt(messages, {.continues_last_message = is_continued}).value();
    const auto header = std::make_shared<wire::ResponseHeader>();
    header->mutable_prompt_tokens()->Add(prompt.token_ids.begin(), prompt.token_ids.end());
    const auto [begin, end] = prompt.message_ranges.back();
    const RecordMetadata metadata{.messages = {{"assistant", begin, end - begin}}};
    EXPECT_EQ(Answer(tokenizer, {header}, metadata).ContinuesLastMessage(), is_continued);
  }
}

TEST(AnswerTest, ResponseOfAnotherGrammarLibraryCannotContinue) {
  wire::ResponseHeader header;
  header.mutable_plan()->set_numerics_version(kNumericsVersion);
  EXPECT_FALSE(DescribeReleaseMismatch(header));
  header.mutable_sampling()->mutable_grammar()->set_library(std::string(GetGrammarLibrary()));
  EXPECT_FALSE(DescribeReleaseMismatch(header));
  header.mutable_sampling()->mutable_grammar()->set_library("xgrammar 0.1.0");
  EXPECT_TRUE(DescribeReleaseMismatch(header).value_or("").contains("xgrammar 0.1.0"));
}

}  // namespace
}  // namespace seqsplit
