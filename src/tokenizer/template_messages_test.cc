#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "tokenizer/tokenizer.h"

namespace seqsplit {
namespace {

constexpr TokenId kMarkerToken = 258;
constexpr char kMessageLoop[] = "{% for m in messages %}|{{ m.role }}|{{ m.content }}";

Tokenizer CreateTokenizer(const std::string& chat_template) {
  TokenizerData data = BuildByteTokenizerData();
  data.added_tokens.push_back({kMarkerToken, "<|tool_call|>", true});
  data.chat_template = chat_template + "{% endfor %}";
  return Tokenizer::Create(data).value();
}

std::vector<TokenId> EncodeToolConversation(const Tokenizer& tokenizer) {
  const std::vector<ChatMessage> messages = {
      {"user", "Hi"},
      {"assistant", "", {{"call_1", "f", R"({"b":"<|tool_call|>","a":1})"}}},
      {.role = "tool", .content = "7", .tool_call_id = "call_1"}};
  return tokenizer.EncodeChat(messages, {.tools_json = R"([{"z":1,"y":2}])"}).value();
}

TEST(TemplateMessagesTest, PassesCallsToATemplateThatPrintsThem) {
  const Tokenizer tokenizer = CreateTokenizer(
      std::string("{{ tools | tojson }}") + kMessageLoop +
      "{% for c in m.tool_calls %}<tool_call>{{ c.function | tojson }}{{ c.id | length }}"
      "{{ c.id == messages[2].tool_call_id }}{% endfor %}");
  EXPECT_EQ(tokenizer.DecodeTokens(EncodeToolConversation(tokenizer)),
            R"([{"z": 1, "y": 2}]|user|Hi|assistant|<tool_call>{"name": "f", "arguments": )"
            R"({"b": "<|tool_call|>", "a": 1}}9True|tool|7)");
}

TEST(TemplateMessagesTest, WritesCallsAsContentWithOnlyItsOwnMarkerAsAControlToken) {
  const Tokenizer tokenizer =
      CreateTokenizer(std::string("{# <|tool_call|> #}{{ tools | length }}") + kMessageLoop);
  const std::vector<TokenId> tokens = EncodeToolConversation(tokenizer);
  EXPECT_EQ(tokenizer.DecodeTokens(tokens),
            R"(1|user|Hi|assistant|<|tool_call|>[{"name": "f", "arguments": )"
            R"({"b":"<|tool_call|>","a":1}}]|tool|7)");
  EXPECT_EQ(std::ranges::count(tokens, kMarkerToken), 1);
}

// Returns the prompt for calls with these one-letter IDs, and results that print their IDs. A '|'
// starts another message.
std::string RenderResults(std::string_view call_ids, std::string_view result_ids) {
  const Tokenizer tokenizer =
      CreateTokenizer("{# tools tool_calls <tool_call> #}{% for m in messages %}{{ m.content }}");
  std::vector<ChatMessage> messages = {{"user", ">"}, {"assistant"}};
  for (const char id : call_ids) {
    if (id == '|') {
      messages.push_back({"assistant"});
    } else {
      messages.back().tool_calls.push_back({{id}, "f", "{}"});
    }
  }
  for (const char id : result_ids) messages.push_back({"tool", {id}, {}, {id}});
  const Result<std::vector<TokenId>> tokens =
      tokenizer.EncodeChat(messages, {.tools_json = "[{}]"});
  return tokens ? tokenizer.DecodeTokens(*tokens) : tokens.error().message;
}

TEST(TemplateMessagesTest, PrintsResultsInTheOrderOfTheirCalls) {
  EXPECT_EQ(RenderResults("abc", "cab"), ">abc");
  EXPECT_EQ(RenderResults("abc", "ba"), ">ab");
  EXPECT_EQ(RenderResults("aba", "baa"), ">aba");
  EXPECT_EQ(RenderResults("ab", "yx"), ">yx");
  EXPECT_EQ(RenderResults("a|b", "ba"), ">ab");
  EXPECT_EQ(RenderResults("ab|", "ba"), ">ab");
  EXPECT_EQ(RenderResults("a|bc", "cb"), ">bc");
  EXPECT_THAT(RenderResults("abc", "ac"), testing::HasSubstr("'b' has no result"));
  EXPECT_THAT(RenderResults("ab", "xb"), testing::HasSubstr("'a' has no result"));
}

TEST(TemplateMessagesTest, DescribesToolsForATemplateWithoutThem) {
  const Tokenizer tokenizer = CreateTokenizer(kMessageLoop);
  const std::string prompt = tokenizer.DecodeTokens(EncodeToolConversation(tokenizer));
  EXPECT_THAT(prompt, testing::StartsWith("|system|You can call these tools:\n[{\"z\":1"));
  EXPECT_THAT(prompt, testing::EndsWith("</tool_call>|user|<tool_response>\n7\n</tool_response>"));
}

}  // namespace
}  // namespace seqsplit
