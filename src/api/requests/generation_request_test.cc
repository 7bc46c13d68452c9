#include "api/requests/generation_request.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "api/answers/generate_calls.h"
#include "cluster/listed_metadata.h"

namespace seqsplit {
namespace {

using nlohmann::json;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

constexpr int kContextTokenLimit = 10'000;

ApiResult<GenerateCall> BuildCall(const char* fields,
                                  int context_token_limit = kContextTokenLimit) {
  json body = json::parse(R"({"messages": [{"role": "user", "content": "Hi"}]})");
  body.update(json::parse(fields));
  const Tokenizer tokenizer = Tokenizer::CreateByteTokenizer();
  SEQSPLIT_ASSIGN_OR_RETURN(GenerationRequest request,
                            ParseChatRequest(body, body.dump(), tokenizer));
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<GenerateCall> calls,
                            BuildGenerateCalls(std::move(request), tokenizer, context_token_limit));
  return calls.front();
}

TEST(GenerationRequestTest, NamesEachUnsupportedOrInvalidParameter) {
  for (const auto& [fields, parameter] : {
           std::pair{R"({"n": 17})", "n"},
           {R"({"frequency_penalty": 2.5})", "frequency_penalty"},
           {R"({"logit_bias": {"1": 5}})", "logit_bias"},
           {R"({"response_format": {"type": "regex"}})", "response_format.type"},
           {R"({"tools": [{"type": "function"}]})", "tools[0].function"},
           {R"({"top_k": -2})", "top_k"},
           {R"({"typical_p": 0.5})", "typical_p"},
           {R"({"repetition_penalty": 0})", "repetition_penalty"},
           {R"({"reasoning_effort": "some"})", "reasoning_effort"},
           {R"({"chat_template_kwargs": {"controls": {}}})", "chat_template_kwargs.controls"},
           {R"({"chat_template_kwargs": {"messages": []}})", "chat_template_kwargs.messages"},
           {R"({"temperature": 2.5})", "temperature"},
           {R"({"temperature": "0"})", "temperature"},
           {R"({"max_tokens": 0})", "max_tokens"},
           {R"({"max_tokens": 1.5})", "max_tokens"},
           {R"({"max_tokens": 18446744073709551615})", "max_tokens"},
           {R"({"max_tokens": 2, "min_tokens": 3})", "min_tokens"},
           {R"({"top_logprobs": 2})", "logprobs"},
           {R"({"stop": [1]})", "stop"},
           {R"({"stop": {"a": "b"}})", "stop"},
           {R"({"metadata": {"a": 1}})", "metadata"},
           {R"({"stream_options": 1})", "stream_options"},
           {R"({"messages": []})", "messages"},
           {R"({"messages": ["Hi"]})", "messages[0]"},
           {R"({"messages": [{"role": "function", "content": "a"}]})", "messages[0].role"},
           {R"({"messages": [{"role": "tool", "content": "a"}]})", "messages[0].tool_call_id"},
           {R"({"messages": [{"role": "user"}]})", "messages[0].content"},
           {R"({"messages": [{"role": "user", "content": [{"type": "image_url"}]}]})",
            "messages[0].content[0].type"},
       }) {
    const ApiResult<GenerateCall> call = BuildCall(fields);
    ASSERT_FALSE(call) << fields;
    EXPECT_EQ(call.error().status, 400);
    EXPECT_EQ(call.error().parameter, parameter);
    EXPECT_THAT(call.error().message, HasSubstr(parameter));
  }
}

TEST(GenerationRequestTest, AcceptsNeutralAndNullValues) {
  EXPECT_TRUE(BuildCall(R"({"n": 1, "frequency_penalty": 0.0, "presence_penalty": 0, "tools": [],
      "logit_bias": {}, "response_format": {"type": "text"}, "modalities": ["text"], "user": "u",
      "top_k": null, "stop": null, "tool_choice": "none", "store": false,
      "functions": [], "function_call": "none"})"));
}

TEST(GenerationRequestTest, DrawsASeedOnlyIfNoneIsGiven) {
  EXPECT_NE(BuildCall("{}")->header.sampling().seed(), BuildCall("{}")->header.sampling().seed());
  EXPECT_EQ(BuildCall(R"({"seed": 0})")->header.sampling().seed(), 0);
  EXPECT_EQ(BuildCall(R"({"seed": -1})")->header.sampling().seed(), UINT64_MAX);
}

TEST(GenerationRequestTest, NamesBothSizesOneTokenPastTheContextLimit) {
  const int prompt_count = BuildCall("{}")->header.prompt_tokens_size();
  EXPECT_EQ(BuildCall("{}", prompt_count + 1)->header.sampling().max_tokens(), 1);
  EXPECT_FALSE(BuildCall("{}", prompt_count));
  EXPECT_FALSE(BuildCall(R"({"max_tokens": 2147483647})"));
  const ApiError error = BuildCall("{}", prompt_count - 1).error();
  EXPECT_EQ(error.code, "context_length_exceeded");
  EXPECT_THAT(error.message, AllOf(HasSubstr(fmt::format("is {} tokens", prompt_count - 1)),
                                   HasSubstr(fmt::format("{} for the prompt", prompt_count))));
}

TEST(RecordMetadataTest, RestoresMessagesExactlyAndCopiesOnlyWhatThePromptLacks) {
  TokenizerData data = BuildByteTokenizerData();
  data.pre_tokenizer.normalizes_to_nfc = true;
  data.chat_template =
      "{% for m in messages if m.role != 'system' %}<|im_start|>"
      "{{ m.content.split('</think>')[-1].replace('/x', '-') | trim }}{% endfor %}";
  const Tokenizer tokenizer = Tokenizer::Create(data).value();
  const GenerationRequest request{.messages = {{"system", "dropped"},
                                               {"user", "\u00a0cafe\u0301 normalized\n"},
                                               {"assistant", "<think>Hm.</think> secret answer"},
                                               {"user", " trimmed secret\n"},
                                               {"user", "replaced /x question"}}};
  const wire::ResponseHeader header =
      BuildGenerateCalls(request, tokenizer, kContextTokenLimit)->front().header;
  EXPECT_THAT(header.api_metadata(), Not(HasSubstr("secret")));
  // The copied text stays in the header, of which lists get only a part.
  const std::string listed_metadata = ExtractListedMetadata(header.SerializeAsString()).json;
  for (const char* text : {"dropped", "normalized", "Hm.", "replaced"}) {
    EXPECT_THAT(header.api_metadata(), HasSubstr(text));
    EXPECT_THAT(listed_metadata, Not(HasSubstr(text)));
  }
  std::vector<std::string> contents;
  const std::vector<TokenId> tokens(header.prompt_tokens().begin(), header.prompt_tokens().end());
  for (const ChatMessage& message : RestoreMessages(
           DecodeRecordMetadata(header.api_metadata()).messages, tokenizer.DecodeTokens(tokens))) {
    contents.push_back(message.content);
  }
  EXPECT_THAT(contents, testing::ElementsAre("dropped", "\u00a0cafe\u0301 normalized\n",
                                             "<think>Hm.</think> secret answer",
                                             " trimmed secret\n", "replaced /x question"));
}

TEST(RecordMetadataTest, RestoresALiteralMessageOfTheFirstRelease) {
  const RecordMetadata metadata = DecodeRecordMetadata(R"({"version": 1, "model": "m",
      "vocabulary_id": "v", "include_usage": false, "background": false, "metadata": {},
      "messages": [{"role": "user", "offset": 0, "byte_count": 0, "literal": "text"}]})");
  EXPECT_EQ(RestoreMessages(metadata.messages, "prompt").at(0).content, "text");
}

ApiResult<GenerateCall> BuildCallAfterToolCalls(int call_count, const std::string& call_id,
                                                const std::string& arguments) {
  const json call = {{"id", call_id}, {"function", {{"name", "f"}, {"arguments", arguments}}}};
  const json message = {{"role", "assistant"}, {"tool_calls", std::vector(call_count, call)}};
  return BuildCall(json{{"messages", json::array({message})}}.dump().c_str());
}

TEST(GenerationRequestTest, LimitsTheValuesOfAllToolArgumentsTogether) {
  const std::string arguments = json{{"rows", std::vector<int>(20'000)}}.dump();
  EXPECT_EQ(BuildCallAfterToolCalls(1, "id", arguments).error().code, "context_length_exceeded");
  EXPECT_EQ(BuildCallAfterToolCalls(2, "id", arguments).error().code, "json_too_large");
}

TEST(GenerationRequestTest, LimitsThePartsOfToolCallsThatThePromptOmits) {
  EXPECT_TRUE(BuildCallAfterToolCalls(50, std::string(1000, 'a'), "{}"));
  const ApiResult<GenerateCall> call = BuildCallAfterToolCalls(1, std::string(1 << 20, 'a'), "{}");
  ASSERT_FALSE(call);
  EXPECT_EQ(call.error().code, "limit_exceeded");
}

}  // namespace
}  // namespace seqsplit
