#include "cli/failover_client.h"

#include <future>

#include "api/http/server_test_support.h"
#include "cli/node_probes.h"

namespace seqsplit {
namespace {

using nlohmann::json;

class FailoverClientTest : public testing::Test {
 protected:
  void StartStream(std::vector<std::string> urls) {
    result_ = std::async([this, urls = std::move(urls)] {
      const auto append_text = [this](const json& chunk) {
        text_ += chunk["choices"][0]["delta"].value("content", "");
        ++chunk_count_;
        chunk_count_.notify_all();
      };
      return StreamChatCompletion(
          {.node_urls = urls, .api_key = kTestKey, .retry_timeout = kTestTimeout},
          json::parse(BuildChatBody()), {append_text, [](const std::string&) {}});
    });
  }

  static void EmitWholeAnswer(const FakeCluster::StartedCall& call, const StreamOpened& opened) {
    call.emit(opened);
    call.emit(BuildTokens("abc", 0, wire::FINISH_REASON_STOP));
    call.emit(StreamEnded{});
  }

  TestNode first_;
  TestNode second_;
  std::string text_;
  std::atomic<int> chunk_count_ = 0;
  std::future<Result<std::string>> result_;
};

TEST_F(FailoverClientTest, ResumesOnTheNextNodeAfterTheLastToken) {
  StartStream({first_.GetUrl(), second_.GetUrl() + "/v1/"});
  const auto call = first_.cluster.WaitForCall();
  call.emit(BuildOpenedEvent(call.call));
  call.emit(BuildTokens("a"));
  chunk_count_.wait(0);
  first_.server.reset();
  const auto resume = second_.cluster.WaitForCall();
  EXPECT_EQ(std::get<ResumeCall>(resume.call).response_id, kTestResponseId);
  EmitWholeAnswer(resume, BuildOpenedEvent(call.call));
  EXPECT_TRUE(result_.get());
  EXPECT_EQ(text_, "abc");
}

TEST_F(FailoverClientTest, ResumesOnAnotherNodeWhenItsNodeDrains) {
  StartStream({first_.GetUrl(), second_.GetUrl()});
  const auto call = first_.cluster.WaitForCall();
  first_.cluster.is_handover_due = true;
  call.emit(BuildOpenedEvent(call.call));
  call.emit(BuildTokens("a"));
  EmitWholeAnswer(second_.cluster.WaitForCall(), BuildOpenedEvent(call.call));
  EXPECT_TRUE(result_.get());
  EXPECT_EQ(text_, "abc");
  EXPECT_TRUE(first_.cluster.WaitUntilClosed(call.id));
}

TEST_F(FailoverClientTest, StaysOnADrainingNodeIfNoOtherIsReady) {
  first_.cluster.is_handover_due = second_.cluster.is_handover_due = true;
  StartStream({first_.GetUrl(), second_.GetUrl()});
  const auto call = first_.cluster.WaitForCall();
  call.emit(BuildOpenedEvent(call.call));
  call.emit(BuildTokens("a"));
  chunk_count_.wait(0);
  call.emit(BuildTokens("bc", 1, wire::FINISH_REASON_STOP));
  call.emit(StreamEnded{});
  EXPECT_TRUE(result_.get());
  EXPECT_EQ(text_, "abc");
}

TEST_F(FailoverClientTest, UnstoredAnswerGetsTheDrainComment) {
  first_.cluster.is_handover_due = true;
  const auto connection =
      first_.Open("POST /v1/chat/completions", BuildChatBody({{"store", false}}));
  const auto call = first_.cluster.WaitForCall();
  call.emit(BuildOpenedEvent(call.call));
  call.emit(BuildTokens("a"));
  EXPECT_THAT(connection->ReadUntil("keep-alive"), testing::HasSubstr(": draining"));
}

TEST_F(FailoverClientTest, SelectNodeSkipsAStoppedNode) {
  const std::vector urls{first_.GetUrl(), second_.GetUrl()};
  first_.server.reset();
  const NodeSelection selection = SelectNode(urls, {});
  EXPECT_EQ(selection.index, 1);
  EXPECT_EQ(selection.health, NodeHealth::kReady);
}

TEST_F(FailoverClientTest, ClientsOfOneNodeFailOverToDifferentNodes) {
  TestNode third;
  const FailoverOptions options{{first_.GetUrl(), second_.GetUrl(), third.GetUrl()}, "sk-wrong"};
  first_.server.reset();
  // The refusal shows which node was asked: only `third` can check a key, and it ends the call.
  second_.cluster.has_lease = false;
  std::set<int> retry_counts;
  for (int index = 0; index < 40 && retry_counts.size() < 2; ++index) {
    int retry_count = 0;
    EXPECT_FALSE(StreamChatCompletion(options, json::parse(BuildChatBody()),
                                      {.on_retry = [&](const std::string&) { ++retry_count; }}));
    retry_counts.insert(retry_count);
  }
  EXPECT_EQ(retry_counts.size(), 2);
}

TEST_F(FailoverClientTest, RetriesABusyRefusalWithTheSameIdempotencyKey) {
  StartStream({first_.GetUrl(), second_.GetUrl()});
  const auto call = first_.cluster.WaitForCall();
  call.emit(CallFailed{{ErrorCode::kBusy, "busy"}});
  const auto retry = first_.cluster.WaitForCall();
  const std::string key = std::get<GenerateCall>(call.call).header.idempotency_key();
  EXPECT_FALSE(key.empty());
  EXPECT_EQ(std::get<GenerateCall>(retry.call).header.idempotency_key(), key);
  EmitWholeAnswer(retry, BuildOpenedEvent(retry.call));
  EXPECT_TRUE(result_.get());
}

TEST_F(FailoverClientTest, WaitsOnALiveNodeBeforeTheFirstToken) {
  StartStream({first_.GetUrl(), second_.GetUrl()});
  const auto call = first_.cluster.WaitForCall();
  std::this_thread::sleep_for(std::chrono::milliseconds(1300));
  EmitWholeAnswer(call, BuildOpenedEvent(call.call));
  EXPECT_TRUE(result_.get());
  EXPECT_EQ(text_, "abc");
}

TEST_F(FailoverClientTest, ReturnsAPermanentRefusalWithoutRetrying) {
  StartStream({first_.GetUrl(), second_.GetUrl()});
  first_.cluster.WaitForCall().emit(CallFailed{{ErrorCode::kDeadlineUnreachable, "needs 9 s"}});
  EXPECT_EQ(result_.get().error().message, "needs 9 s");
}

}  // namespace
}  // namespace seqsplit
