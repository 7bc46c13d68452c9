#include "tokenizer/response_text.h"

#include <gmock/gmock.h>

#include <random>

#include "tokenizer/byte_alphabet.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using ::testing::ElementsAre;

struct Response {
  std::vector<std::string> texts;
  FinishReason finish_reason = FinishReason::kNone;
};

// Feeds one token for each element of `tokens` until the response finishes.
Response ConvertTokens(const std::vector<std::string>& tokens, const StopConditions& conditions) {
  TokenizerData data = BuildByteTokenizerData();
  data.vocabulary.resize(258);
  std::vector<TokenId> token_ids;
  for (const std::string& token : tokens) {
    const TokenId next_id = static_cast<TokenId>(data.vocabulary.size());
    token_ids.push_back(token == "<|im_start|>" ? 256 : token == "<|im_end|>" ? 257 : next_id);
    data.vocabulary.push_back(EncodeByteAlphabet(token));
  }
  ResponseText response_text(Tokenizer::Create(data).value(), conditions);
  Response response;
  for (const TokenId token_id : token_ids) {
    const auto [text, finish_reason, withheld_byte_count] = response_text.AppendToken(token_id);
    response.texts.push_back(text);
    response.finish_reason = finish_reason;
    if (finish_reason != FinishReason::kNone) break;
  }
  return response;
}

TEST(ResponseTextTest, HoldsBackCharacterThatSpansTokens) {
  EXPECT_THAT(ConvertTokens({"a\xE6\xAD", "\xAA\xF0", "\x9F", "\x98", "\xB8!"}, {}).texts,
              ElementsAre("a", "歪", "", "", "😸!"));
}

TEST(ResponseTextTest, ReplacesInvalidAndTruncatedCharacters) {
  EXPECT_THAT(
      ConvertTokens({"\xE6\xAD", "a", "\xFF", "\xED\xA0", "\xF0\x9F"}, {.max_tokens = 5}).texts,
      ElementsAre("", "\uFFFDa", "\uFFFD", "\uFFFD\uFFFD", "\uFFFD"));
}

TEST(ResponseTextTest, SendsNoPartOfStopString) {
  const Response response = ConvertTokens({"ABC", "DEF", "G", "HI", "J", "K"}, {{"DEFGHIJ"}});
  EXPECT_THAT(response.texts, ElementsAre("ABC", "", "", "", ""));
  EXPECT_EQ(response.finish_reason, FinishReason::kStop);
}

TEST(ResponseTextTest, SendsTextBeforeStopStringInSameToken) {
  EXPECT_THAT(ConvertTokens({"Why", "?\n", "more"}, {{"\n"}}).texts, ElementsAre("Why", "?"));
}

TEST(ResponseTextTest, ReleasesPartialStopStringOnMismatch) {
  EXPECT_THAT(ConvertTokens({"a", "a", "a", "c", "a", "ab"}, {{"aab", ""}}).texts,
              ElementsAre("", "", "a", "aac", "", ""));
}

TEST(ResponseTextTest, LastTokenFlushesPartialStopString) {
  const Response truncated =
      ConvertTokens({"xDE", "F"}, {.stop_strings = {"DEFG"}, .max_tokens = 2});
  EXPECT_THAT(truncated.texts, ElementsAre("x", "DEF"));
  EXPECT_EQ(truncated.finish_reason, FinishReason::kLength);
  const Response ended =
      ConvertTokens({"xDE", "<|im_end|>"}, {.stop_strings = {"DEFG"}, .max_tokens = 2});
  EXPECT_THAT(ended.texts, ElementsAre("x", "DE"));
  EXPECT_EQ(ended.finish_reason, FinishReason::kStop);
}

TEST(ResponseTextTest, StopsOnlyAfterMinTokens) {
  const Response response = ConvertTokens({"a.", "<|im_end|>", "b.", "c.", "d"},
                                          {.stop_strings = {"."}, .min_tokens = 3});
  EXPECT_THAT(response.texts, ElementsAre("a.", "", "b.", "c"));
  EXPECT_EQ(response.finish_reason, FinishReason::kStop);
}

TEST(ResponseTextTest, ControlAndUnknownTokensHaveNoText) {
  ResponseText response_text(Tokenizer::CreateByteTokenizer(), {});
  for (const TokenId token_id : {256, 258, 1 << 30, -1}) {
    const TokenText result = response_text.AppendToken(token_id);
    EXPECT_EQ(result.text, "");
    EXPECT_EQ(result.finish_reason, FinishReason::kNone);
  }
}

TEST(ResponseTextTest, EventsAreValidAndEqualUnstreamedText) {
  std::mt19937 generator(1);
  const std::string alphabet = "ab\xE6\xAD\xAA\xF0\x9F\x98\xB8";
  for (int trial = 0; trial < 500; ++trial) {
    std::vector<std::string> tokens(12);
    std::string bytes;
    for (std::string& token : tokens) {
      while (token.empty() || generator() % 2) token += alphabet[generator() % alphabet.size()];
      bytes += token;
    }
    const std::string stop_string = trial % 2 ? "aba" : "歪";
    std::string streamed_text;
    for (const std::string& text : ConvertTokens(tokens, {{stop_string}, 0, 12}).texts) {
      EXPECT_TRUE(IsValidUtf8(text));
      streamed_text += text;
    }
    const std::string whole_text = ReplaceInvalidUtf8(bytes);
    EXPECT_EQ(streamed_text, whole_text.substr(0, whole_text.find(stop_string)));
  }
}

TEST(ResponseTextTest, LoopNeedsBothItsLengthAndItsCopies) {
  const auto generate_loop = [](int period, int min_tokens) {
    ResponseText text(Tokenizer::CreateByteTokenizer(), {.min_tokens = min_tokens,
                                                         .max_tokens = 100,
                                                         .loop_token_count = 12,
                                                         .loop_copy_count = 3});
    EXPECT_EQ(text.AppendToken('#').finish_reason, FinishReason::kNone);
    for (int count = 2;; ++count) {
      const FinishReason reason = text.AppendToken('A' + count % period).finish_reason;
      if (reason != FinishReason::kNone) return std::pair(count, reason);
    }
  };
  EXPECT_EQ(generate_loop(1, 0), std::pair(1 + 12, FinishReason::kRepetition));
  EXPECT_EQ(generate_loop(10, 0), std::pair(1 + 30, FinishReason::kRepetition));
  EXPECT_EQ(generate_loop(40, 0), std::pair(100, FinishReason::kLength));
  EXPECT_EQ(generate_loop(1, 50), std::pair(51, FinishReason::kRepetition));
  EXPECT_EQ(generate_loop(1, 100), std::pair(100, FinishReason::kLength));
}

}  // namespace
}  // namespace seqsplit
