#include "api/answer.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace seqsplit
