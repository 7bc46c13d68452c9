#include "api/answers/record_metadata.h"
#include "api/http/server_test_support.h"

namespace seqsplit {
namespace {

using nlohmann::json;
using testing::AllOf;
using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

constexpr char kChat[] = "POST /v1/chat/completions";

std::vector<std::string> ExtractDeltas(const std::string& stream) {
  std::vector<std::string> deltas;
  for (const json& event : ParseEvents(stream)) {
    if (event.contains("seqsplit")) deltas.push_back(event["choices"][0]["delta"]["content"]);
  }
  return deltas;
}

void EmitAnswer(const FakeCluster::StartedCall& call, const StreamOpened& opened,
                std::string_view text, wire::FinishReason reason = wire::FINISH_REASON_STOP) {
  call.emit(opened);
  call.emit(BuildTokens(text, 0, reason));
  call.emit(StreamEnded{});
}

TEST(AnswerDeliveryTest, SendsOneEventPerTokenThenUsageThenDone) {
  TestNode node;
  const auto client = node.Open(
      kChat,
      BuildChatBody({{"max_completion_tokens", 2}, {"stream_options", {{"include_usage", true}}}}));
  const auto call = node.cluster.WaitForCall();
  EmitAnswer(call, BuildOpenedEvent(call.call), "ab", wire::FINISH_REASON_LENGTH);
  const std::string stream = client->ReadUntil();
  EXPECT_THAT(stream, AllOf(HasSubstr("text/event-stream"), HasSubstr("\nid: resp_1:1\ndata: {"),
                            EndsWith("\n\ndata: [DONE]\n\n")));
  const std::vector<json> events = ParseEvents(stream);
  ASSERT_EQ(events.size(), 3);
  EXPECT_EQ(events[0]["choices"][0]["delta"], json({{"role", "assistant"}, {"content", "a"}}));
  EXPECT_EQ(events[0]["seqsplit"]["calibrated_accuracy"], 0.97);
  EXPECT_EQ(events[0]["seqsplit"]["predicted_first_token_ms"], 800);
  EXPECT_EQ(events[1]["seqsplit"]["token_id"], 'b');
  EXPECT_EQ(events[1]["choices"][0]["finish_reason"], "length");
  EXPECT_EQ(events[2]["choices"], json::array());
  EXPECT_EQ(events[2]["usage"]["completion_tokens"], 2);
}

TEST(AnswerDeliveryTest, SendsNothingBeforeALateBusyRefusal) {
  TestNode node;
  const auto client = node.Open(kChat, BuildChatBody());
  const auto call = node.cluster.WaitForCall();
  std::this_thread::sleep_for(std::chrono::milliseconds(600));
  EXPECT_FALSE(client->HasInput());
  call.emit(CallFailed{{ErrorCode::kBusy, "busy"}, std::chrono::milliseconds(2100)});
  EXPECT_THAT(client->ReadUntil(), AllOf(StartsWith("HTTP/1.1 503"), HasSubstr("Retry-After: 3\r"),
                                         HasSubstr(R"("code":"busy")")));
}

TEST(AnswerDeliveryTest, SendsCommentsWithoutBlankLinesWhilePausedThenAnErrorEvent) {
  TestNode node;
  const auto client = node.Open(kChat, BuildChatBody());
  const auto call = node.cluster.WaitForCall();
  call.emit(BuildOpenedEvent(call.call));
  call.emit(BuildTokens("a"));
  client->ReadUntil("}\n\n");
  EXPECT_EQ(client->ReadUntil("\n"), ": keep-alive\n");
  EXPECT_EQ(client->ReadUntil("\n"), ": keep-alive\n");
  call.emit(CallFailed{{ErrorCode::kUnavailable, "too few machines"}});
  const std::string rest = client->ReadUntil();
  EXPECT_THAT(rest, Not(HasSubstr("[DONE]")));
  EXPECT_EQ(ParseEvents(rest).at(0)["error"]["code"], "unavailable");
}

TEST(AnswerDeliveryTest, SendsCommentsBeforeTheFirstTokenOfALongDeadline) {
  TestNode node({.max_initial_silence = std::chrono::milliseconds(100)});
  const auto client = node.Open(kChat, BuildChatBody({{"deadline_ms", 600'000}}));
  const auto call = node.cluster.WaitForCall();
  EXPECT_THAT(client->ReadUntil(": keep-alive\n"), StartsWith("HTTP/1.1 200"));
  EmitAnswer(call, BuildOpenedEvent(call.call), "a");
  EXPECT_THAT(ExtractDeltas(client->ReadUntil()), ElementsAre("a"));
}

TEST(AnswerDeliveryTest, EndsAnOpenRequestWhenItsKeyIsRevoked) {
  for (const bool is_streamed : {true, false}) {
    TestNode node;
    const auto client = node.Open(kChat, BuildChatBody({{"stream", is_streamed}}));
    const auto call = node.cluster.WaitForCall();
    call.emit(BuildOpenedEvent(call.call));
    call.emit(BuildTokens("a"));
    if (is_streamed) client->ReadUntil("}\n\n");
    node.cluster.StartCall(WriteRegistryCall{GetApiKeyRegistryKey(HashApiKey(kTestKey))},
                           [](const ClientEvent&) {});
    const std::string rest = client->ReadUntil();
    EXPECT_THAT(rest, AllOf(HasSubstr(R"("code":"invalid_api_key")"), Not(HasSubstr("content\""))));
    EXPECT_TRUE(node.cluster.WaitUntilClosed(call.id));
  }
}

TEST(AnswerDeliveryTest, EndsAnOpenStreamWithoutALeaseWhenItsKeyIsRevoked) {
  TestNode node;
  const auto client = node.Open(kChat, BuildChatBody());
  const auto call = node.cluster.WaitForCall();
  node.cluster.has_lease = false;
  call.emit(BuildOpenedEvent(call.call));
  node.cluster.StartCall(WriteRegistryCall{GetApiKeyRegistryKey(HashApiKey(kTestKey))},
                         [](const ClientEvent&) {});
  ASSERT_TRUE(node.cluster.WaitUntilClosed(call.id));
  EXPECT_THAT(client->ReadUntil(), HasSubstr(R"("code":"invalid_api_key")"));
}

TEST(AnswerDeliveryTest, ContinuesAnOpenStreamWithoutALease) {
  TestNode node;
  const auto client = node.Open(kChat, BuildChatBody());
  const auto call = node.cluster.WaitForCall();
  node.cluster.has_lease = false;
  call.emit(BuildOpenedEvent(call.call));
  for (int index = 0; index < 3; ++index) client->ReadUntil(": keep-alive\n");
  call.emit(BuildTokens("a", 0, wire::FINISH_REASON_STOP));
  call.emit(StreamEnded{});
  EXPECT_THAT(ExtractDeltas(client->ReadUntil()), ElementsAre("a"));
}

TEST(AnswerDeliveryTest, ClosesTheCallWhenTheClientLeavesBeforeTheFirstToken) {
  TestNode node;
  for (const bool is_streamed : {true, false}) {
    auto client = node.Open(kChat, BuildChatBody({{"stream", is_streamed}}));
    const auto call = node.cluster.WaitForCall();
    client.reset();
    EXPECT_TRUE(node.cluster.WaitUntilClosed(call.id));
  }
}

TEST(AnswerDeliveryTest, DisconnectsAClientThatStopsReading) {
  TestNode node({.write_timeout = std::chrono::milliseconds(200)});
  const auto client = node.Open(kChat, BuildChatBody({{"max_tokens", 90'000}}));
  const auto call = node.cluster.WaitForCall();
  call.emit(BuildOpenedEvent(call.call));
  call.emit(BuildTokens(std::string(80'000, 'a')));
  EXPECT_TRUE(node.cluster.WaitUntilClosed(call.id));
}

TEST(AnswerDeliveryTest, ClosesCallsOnShutdownAndIgnoresLaterEvents) {
  TestNode node;
  const auto client = node.Open(kChat, BuildChatBody());
  const auto call = node.cluster.WaitForCall();
  node.server.reset();
  EXPECT_TRUE(node.cluster.WaitUntilClosed(call.id));
  call.emit(BuildOpenedEvent(call.call));
  EXPECT_EQ(client->ReadUntil(), "");
}

TEST(AnswerDeliveryTest, ResumesInsideACharacterWithWholeText) {
  TestNode node;
  const auto first = node.Open(kChat, BuildChatBody());
  const auto call = node.cluster.WaitForCall();
  const StreamOpened opened = BuildOpenedEvent(call.call);
  EmitAnswer(call, opened, "歪😸");
  EXPECT_THAT(ExtractDeltas(first->ReadUntil()), ElementsAre("", "", "歪", "", "", "", "😸"));

  for (const auto& [path, header] :
       {std::pair{"GET /v1/streams/resp_1?starting_after=4", ""},
        {"GET /v1/streams/resp_1?starting_after=0", "Last-Event-ID: resp_1:4\r\n"}}) {
    const auto resumed = node.Open(path, "", header);
    EmitAnswer(node.cluster.WaitForCall(), opened, "歪😸");
    EXPECT_THAT(ExtractDeltas(resumed->ReadUntil()), ElementsAre("", "😸"));
  }
}

TEST(AnswerDeliveryTest, NeverSendsPartOfAStopString) {
  TestNode node;
  const auto client = node.Open(kChat, BuildChatBody({{"stop", "DEFGHIJ"}}));
  const auto call = node.cluster.WaitForCall();
  EmitAnswer(call, BuildOpenedEvent(call.call), "DxDEFGHIJ");
  EXPECT_THAT(ExtractDeltas(client->ReadUntil()),
              ElementsAre("", "Dx", "", "", "", "", "", "", ""));
}

TEST(AnswerDeliveryTest, EndsACancelledAnswerWithAFinishReason) {
  TestNode node;
  const auto client = node.Open(kChat, BuildChatBody());
  const auto call = node.cluster.WaitForCall();
  call.emit(BuildOpenedEvent(call.call));
  call.emit(BuildTokens("a"));
  call.emit(StreamEnded{RecordState::kCancelled});
  const json last = ParseEvents(client->ReadUntil()).at(1);
  EXPECT_EQ(last["choices"][0]["finish_reason"], "length");
  EXPECT_EQ(last["cancelled"], true);
  EXPECT_FALSE(last.contains("seqsplit"));
}

TEST(AnswerDeliveryTest, RejectsAnIdempotencyKeyThatFindsAnotherRequest) {
  TestNode node;
  const auto first =
      node.Open(kChat, BuildChatBody({{"temperature", 0}}), "Idempotency-Key: k\r\n");
  const auto first_call = node.cluster.WaitForCall();
  EXPECT_EQ(std::get<GenerateCall>(first_call.call).header.idempotency_key(), "k");
  for (const auto& [temperature, status] : {std::pair{0, "200"}, {1, "422"}}) {
    const auto retry =
        node.Open(kChat, BuildChatBody({{"temperature", temperature}}), "Idempotency-Key: k\r\n");
    EmitAnswer(node.cluster.WaitForCall(), BuildOpenedEvent(first_call.call), "a");
    EXPECT_THAT(retry->ReadUntil(), StartsWith(std::string("HTTP/1.1 ") + status));
  }
}

TEST(AnswerDeliveryTest, RetryWithALoweredTokenLimitMatchesARecordWithoutAFingerprint) {
  TestNode node;
  const std::string body =
      BuildChatBody({{"logprobs", true}, {"top_logprobs", 20}, {"max_tokens", 20000}});
  for (const auto& [stored_limit, status] : {std::pair{20000, "200"}, {19999, "422"}}) {
    const auto retry = node.Open(kChat, body, "Idempotency-Key: k\r\n");
    auto call = node.cluster.WaitForCall();
    // Release 0.2.0 stored the limit as it was requested.
    wire::ResponseHeader& header = std::get<GenerateCall>(call.call).header;
    ASSERT_LT(header.sampling().max_tokens(), 19999);
    header.mutable_sampling()->set_max_tokens(stored_limit);
    RecordMetadata metadata = DecodeRecordMetadata(header.api_metadata());
    metadata.request_fingerprint.clear();
    header.set_api_metadata(EncodeRecordMetadata(metadata));
    EmitAnswer(call, BuildOpenedEvent(call.call), "a");
    EXPECT_THAT(retry->ReadUntil(), StartsWith(std::string("HTTP/1.1 ") + status));
  }
}

TEST(AnswerDeliveryTest, AResponsesErrorEventRepeatsTheLastSequenceNumber) {
  TestNode node;
  const auto client = node.Open("POST /v1/responses", R"({"input": "Hi", "stream": true})");
  const auto call = node.cluster.WaitForCall();
  call.emit(BuildOpenedEvent(call.call));
  call.emit(BuildTokens("a"));
  call.emit(CallFailed{{ErrorCode::kUnavailable, "too few machines"}});
  const std::vector<json> events = ParseEvents(client->ReadUntil());
  ASSERT_EQ(events.size(), 6);
  EXPECT_EQ(events[4]["delta"], "a");
  EXPECT_EQ(events[5]["type"], "error");
  EXPECT_EQ(events[5]["sequence_number"], events[4]["sequence_number"]);
}

TEST(AnswerDeliveryTest, SendsCommentsWhileALaterChoiceAwaitsItsFirstToken) {
  TestNode node({.max_initial_silence = std::chrono::hours(1)});
  const auto client = node.Open(kChat, BuildChatBody({{"n", 2}}));
  const auto call = node.cluster.WaitForCall();
  EmitAnswer(call, BuildOpenedEvent(call.call), "a");
  client->ReadUntil("}\n\n");
  const std::string expected = ": keep-alive\n: keep-alive\n: keep-alive\n";
  EXPECT_THAT(client->ReadUntil(expected), EndsWith(expected));
}

TEST(AnswerDeliveryTest, KeepsAPipelinedRequestThatArrivesDuringAStream) {
  TestNode node;
  const auto client = node.Open(kChat, BuildChatBody(), "", "1.1");
  const auto call = node.cluster.WaitForCall();
  client->Send("GET /health HTTP/1.0\r\n\r\n");
  EmitAnswer(call, BuildOpenedEvent(call.call), "a");
  EXPECT_THAT(client->ReadUntil(), AllOf(HasSubstr("[DONE]\n\n\r\n0\r\n\r\nHTTP/1.1 200"),
                                         EndsWith(R"({"status":"ok"})")));
}

TEST(AnswerDeliveryTest, RetainsAnUnstoredRecordWhileAnyStreamDeliversIt) {
  TestNode node;
  auto client = node.Open(kChat, BuildChatBody({{"store", false}}));
  const auto call = node.cluster.WaitForCall();
  call.emit(BuildOpenedEvent(call.call));
  call.emit(BuildTokens("a"));
  client->ReadUntil("}\n\n");
  EXPECT_EQ(std::get<RetainRecordCall>(node.cluster.WaitForCall().call).response_id,
            kTestResponseId);
  client.reset();

  client = node.Open("GET /v1/streams/resp_1");
  const auto resume = node.cluster.WaitForCall();
  ASSERT_TRUE(std::holds_alternative<ResumeCall>(resume.call));
  EmitAnswer(resume, BuildOpenedEvent(call.call), "ab");
  EXPECT_EQ(std::get<RetainRecordCall>(node.cluster.WaitForCall().call).response_id,
            kTestResponseId);
}

TEST(AnswerDeliveryTest, DeletesAnUnstoredRecordThatNoClientCanAskForAgain) {
  TestNode node;
  const auto client = node.Open(kChat, BuildChatBody({{"store", false}, {"stream", false}}));
  const auto call = node.cluster.WaitForCall();
  EmitAnswer(call, BuildOpenedEvent(call.call), "ab");
  EXPECT_EQ(std::get<DeleteCall>(node.cluster.WaitForCall().call).response_id, kTestResponseId);
}

TEST(AnswerDeliveryTest, DeletesTheUnstoredRecordOfAChoiceThatWasNeverSent) {
  TestNode node;
  auto client = node.Open(kChat, BuildChatBody({{"store", false}, {"n", 2}}));
  const auto first_call = node.cluster.WaitForCall();
  first_call.emit(BuildOpenedEvent(first_call.call));
  ASSERT_TRUE(std::holds_alternative<RetainRecordCall>(node.cluster.WaitForCall().call));
  const auto second_call = node.cluster.WaitForCall();
  wire::ResponseHeader header = *BuildOpenedEvent(second_call.call).header;
  header.set_response_id("resp_2");
  second_call.emit(StreamOpened{std::make_shared<wire::ResponseHeader>(header)});
  EXPECT_EQ(std::get<RetainRecordCall>(node.cluster.WaitForCall().call).response_id, "resp_2");
  client.reset();
  EXPECT_EQ(std::get<DeleteCall>(node.cluster.WaitForCall().call).response_id, "resp_2");
}

TEST(AnswerDeliveryTest, DeclaresUtf8AndOmitsTheEndOfSequenceTokenFromLogprobs) {
  TestNode node;
  const auto client = node.Open(kChat, BuildChatBody({{"logprobs", true}}));
  const auto call = node.cluster.WaitForCall();
  TokensCommitted committed = BuildTokens("a?", 0, wire::FINISH_REASON_STOP);
  committed.tokens[1].set_token_id(node.tokenizer.GetEndOfSequenceTokens()[0]);
  call.emit(BuildOpenedEvent(call.call));
  call.emit(committed);
  call.emit(StreamEnded{});
  const std::string stream = client->ReadUntil();
  EXPECT_THAT(stream, HasSubstr("text/event-stream; charset=utf-8\r\n"));
  EXPECT_EQ(ParseEvents(stream).at(0)["choices"][0]["logprobs"]["content"][0]["token"], "a");
  EXPECT_EQ(ParseEvents(stream).at(1)["choices"][0]["logprobs"]["content"], json::array());
}

TEST(AnswerDeliveryTest, EchoesInstructionsWithoutACopyInTheRecordMetadata) {
  TestNode node;
  const auto client = node.Open("POST /v1/responses", R"({"input":"Hi","instructions":"secret"})");
  const auto call = node.cluster.WaitForCall();
  EXPECT_THAT(std::get<GenerateCall>(call.call).header.api_metadata(), Not(HasSubstr("secret")));
  EmitAnswer(call, BuildOpenedEvent(call.call), "a");
  EXPECT_THAT(client->ReadUntil(), HasSubstr(R"("instructions":"secret")"));
}

}  // namespace
}  // namespace seqsplit
