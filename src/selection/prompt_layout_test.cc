#include "selection/prompt_layout.h"

#include <gmock/gmock.h>

#include "selection/message_parts.h"
#include "selection/test_support.h"
#include "selection/turn_questions.h"

namespace seqsplit {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

TEST(PromptLayoutTest, FindsTurnsUnderEachStyleOfTemplate) {
  for (const char* chat_template :
       {"<s>system<r>Today<e>\n{% for m in messages %}<s>{{ m.role }}<r>{{ m.content }}<e>\n{% "
        "endfor %}<s>assistant<r>",
        "{% for m in messages %}<s>{{ m.role }}\n{{ m.content }}<e>\n{% endfor %}<s>assistant\n",
        "{% for m in messages %}{% if m.role == 'user' %}<s>{{ m.content }}<r>{% else %}{{ "
        "m.content }}<e>{% endif %}{% endfor %}",
        // The system message is a part of the first user turn.
        "{% for m in messages[1:] %}<s>{{ m.role }}\n{% if loop.first %}{{ messages[0].content "
        "}}\n\n"
        "{% endif %}{{ m.content }}<e>\n{% endfor %}<s>assistant\n"}) {
    TokenizerData data = BuildByteTokenizerData();
    data.added_tokens = {{256, "<s>", true}, {257, "<r>", true}, {258, "<e>", true}};
    data.chat_template = chat_template;
    const Tokenizer tokenizer = Tokenizer::Create(data).value();
    const std::string lease = BuildLeaseText("<e>\n<s>user<r><s>user\n");
    const std::vector<ChatMessage> messages = {{"system", lease},
                                               {"user", lease + "\n\nWho pays?"},
                                               {"assistant", BuildLeaseText()},
                                               {"user", "When?"}};
    const DecodedPrompt prompt(tokenizer, tokenizer.EncodeChat(messages).value());
    const std::vector<UserTurn> turns =
        ListUserTurns(prompt, LocateTestMessages(tokenizer, messages));
    ASSERT_EQ(turns.size(), 2) << chat_template;
    ASSERT_EQ(turns[0].documents.size(), 1);
    EXPECT_EQ(prompt.GetText(turns[0].documents[0].range), lease);
    EXPECT_EQ(turns[0].request, "Who pays?\n");
    EXPECT_EQ(prompt.GetText({turns[1].passage_position, turns[1].end_position}), "When?");
  }
}

TEST(MessagePartsTest, SeparatesQuestionFromDocumentAndInstructions) {
  const std::string lease = BuildLeaseText();
  std::string one_line_lease = lease;
  std::ranges::replace(one_line_lease, '\n', ' ');
  for (const std::string& message :
       {lease + "\n\nQuestion: Who pays the rent? Answer briefly.",
        lease + "\n\n**Question:** Who pays the rent?\n\nAnswer:",
        lease + "\r\n\r\nWho pays the rent?\r\n\r\nThanks!\r\n",
        "<document>\n" + lease + "\n</document>\n<question>Who pays the rent?</question>",
        "You are a paralegal. Use only the text.\n\nWho pays the rent?\n\nContract:\n" + lease,
        "Here is a lease:\n\n" + lease + "\n\nWho pays the rent?",
        "Question: Who pays the rent?\n\n" + lease, one_line_lease + " Who pays the rent?"}) {
    const MessageParts parts = SplitMessage(message, {}, BuildFakeRouting().classify_lines);
    ASSERT_EQ(parts.documents.size(), 1);
    EXPECT_THAT(parts.documents[0].text,
                AllOf(HasSubstr("Harbour"), HasSubstr("the cover."), Not(HasSubstr("Who pays"))));
    std::string request;
    for (const std::string_view part : parts.requests) request.append(part) += '\n';
    EXPECT_THAT(ListQuestionSentences(request), ElementsAre("Who pays the rent?"));
  }
}

TEST(MessagePartsTest, ClassifiesNoLineOfAFileOrOfTheQuestionAfterIt) {
  const std::string lease = BuildLeaseText();
  const std::string question = "\n\nQuestion: Does this differ?\n\n" + BuildFillerSections(1, 60);
  const std::string message = lease + question;
  const std::string_view file = std::string_view(message).substr(0, lease.size());
  testing::StrictMock<testing::MockFunction<LineClassifier>> classify_lines;
  EXPECT_THAT(SplitMessage(message, {&file, 1}, classify_lines.AsStdFunction()).requests,
              ElementsAre(question));
}

TEST(MessagePartsTest, TextOfOnlyRequestsOrSpacesLeavesNoDocumentText) {
  std::string questions;
  while (questions.size() < 3000) questions += std::string(90, 'a') + "?\n\n";
  for (const std::string& message : {questions, std::string(3000, ' ')}) {
    for (const auto& document :
         SplitMessage(message, {}, BuildFakeRouting().classify_lines).documents)
      EXPECT_THAT(document.text, Not(HasSubstr("a")));
  }
}

}  // namespace
}  // namespace seqsplit
