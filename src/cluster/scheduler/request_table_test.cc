#include "cluster/scheduler/request_table.h"

#include "cluster/session_test_support.h"

namespace seqsplit {
namespace {

using enum RequestTable::KeyClaim::Outcome;

// Gateway n1 has an admitted request with the retry key "key" and 128 prompt tokens.
class RequestTableTest : public SessionTest {
 protected:
  RequestTableTest() {
    lease_.set_retry_key("key");
    lease_.set_prompt_token_count(128);
    lease_.set_state(wire::RequestLease::STATE_ADMITTED);
    table_.HandleLease("n1", lease_);
    request_.set_retry_key("key");
    request_.set_prompt_token_count(128);
  }

  RequestTable::KeyClaim ClaimKey() {
    const RequestKey key("n2", context_.CreateId());
    table_.NotePlanRequest(key);
    return table_.ClaimRetryKey(key, request_);
  }

  wire::RequestLease lease_;
  wire::PlanRequest request_;
  RequestTable table_{context_};
};

TEST_F(RequestTableTest, PassesTheAdmissionOfASilentGatewayToOneRepetition) {
  EXPECT_EQ(ClaimKey().outcome, kDuplicate);
  view_.nodes["n1"].is_suspected = true;
  request_.set_retry_key("other");
  EXPECT_EQ(ClaimKey().outcome, kGranted);
  request_.set_retry_key("key");
  EXPECT_EQ(ClaimKey().outcome, kInherited);
  EXPECT_EQ(ClaimKey().outcome, kDuplicate);
}

TEST_F(RequestTableTest, GrantsAKeyThatTwoRequestsClaimedDuringASilenceToOne) {
  request_.set_retry_key("other");
  const RequestKey first("n2", 1);
  const RequestKey second("n2", 2);
  view_.nodes["n2"].is_suspected = true;
  for (const RequestKey& key : {first, second}) {
    table_.NotePlanRequest(key);
    ASSERT_EQ(table_.ClaimRetryKey(key, request_).outcome, kGranted);
  }
  view_.nodes["n2"].is_suspected = false;
  EXPECT_EQ(table_.ClaimRetryKey(second, request_).outcome, kDuplicate);
  EXPECT_EQ(table_.ClaimRetryKey(first, request_).outcome, kGranted);
}

TEST_F(RequestTableTest, PassesOnTheAdmissionOfARestartedGateway) {
  ++view_.nodes["n1"].incarnation;
  EXPECT_EQ(ClaimKey().outcome, kInherited);
}

TEST_F(RequestTableTest, PassesNoAdmissionToAnotherPrompt) {
  view_.nodes["n1"].is_reachable = false;
  request_.set_prompt_token_count(256);
  EXPECT_EQ(ClaimKey().outcome, kGranted);
}

TEST_F(RequestTableTest, NamesAStoredResponseUntilTheGatewayKnowsOfIt) {
  lease_.set_state(wire::RequestLease::STATE_RELEASED);
  lease_.set_response_id("resp_1");
  table_.HandleLease("n1", lease_);
  view_.nodes["n1"].is_reachable = false;
  EXPECT_EQ(ClaimKey().response_id, "resp_1");
  request_.set_known_response_id("resp_1");
  EXPECT_EQ(ClaimKey().outcome, kGranted);
}

TEST_F(RequestTableTest, ForgetsARequestThatIsNotRepeatedInTime) {
  view_.nodes["n1"].is_reachable = false;
  core_.now += std::chrono::minutes(1);
  table_.HandleTick();
  EXPECT_EQ(ClaimKey().outcome, kGranted);
}

}  // namespace
}  // namespace seqsplit
