#include "cluster/worker_nodes/worker_filter.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/spans/document_keys.h"
#include "cluster/spans/span_identity.h"

namespace seqsplit {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

constexpr int kTokenCount = 330;

wire::SessionMessage BuildAssignment(TokenRange range, const std::string& response_id = "first") {
  wire::SessionMessage message;
  wire::JobAssignment& assignment = *message.mutable_job_assignment();
  assignment.set_job_id(7);
  wire::ResponseHeader& header = *assignment.mutable_header();
  header.set_response_id(response_id);
  header.set_principal("private principal");
  header.set_cache_scope("private scope");
  header.set_idempotency_key("private key");
  header.set_api_metadata("private metadata");
  header.mutable_sampling()->add_stop_strings("stop string");
  for (int position = 0; position < kTokenCount; ++position) header.add_prompt_tokens(position + 1);
  *header.mutable_whole_prompt_tokens() = header.prompt_tokens();
  wire::PlacedTask& task = *assignment.add_tasks();
  *task.mutable_range() = EncodeRange(range);
  task.set_generates(range.end == kTokenCount);
  return message;
}

TEST(RedactAssignmentTest, SliceHasOnlyItsOwnTokens) {
  wire::JobAssignment assignment = BuildAssignment({64, 192}).job_assignment();
  assignment.add_known_tokens()->set_token_id(5);
  const wire::JobAssignment redacted = RedactAssignment(assignment);
  EXPECT_THAT(redacted.SerializeAsString(), Not(HasSubstr("private")));
  EXPECT_FALSE(redacted.header().has_sampling());
  EXPECT_EQ(redacted.block_keys().size(), 3 * kKeyByteCount);
  EXPECT_TRUE(redacted.block_keys().ends_with(redacted.last_block_key()));
  EXPECT_TRUE(redacted.known_tokens().empty() && redacted.header().whole_prompt_tokens().empty());
  for (int position = 0; position < kTokenCount; ++position) {
    EXPECT_EQ(redacted.header().prompt_tokens(position),
              position >= 64 && position < 192 ? position + 1 : 0);
  }
}

TEST(RedactAssignmentTest, OwnerContinuesTheBlockKeysAndReadsThePromptOnlyForAPenalty) {
  wire::JobAssignment assignment = BuildAssignment({328, kTokenCount}).job_assignment();
  EXPECT_EQ(RedactAssignment(assignment).header().prompt_tokens(319), 0);
  BlockKeyChain expected_chain(assignment.header());
  BlockKeyChain chain(RedactAssignment(assignment));
  for (int token = 0; token < 200; ++token) {
    expected_chain.AppendToken(token);
    chain.AppendToken(token);
  }
  EXPECT_EQ(chain.GetKeys(), expected_chain.GetKeys());
  assignment.mutable_header()->mutable_sampling()->set_repetition_penalty(1.1F);
  EXPECT_EQ(RedactAssignment(assignment).header().prompt_tokens(0), 1);
}

class WorkerFilterTest : public testing::Test {
 protected:
  CoreContext core_;
  ClusterView view_{.self = "gateway", .nodes = {{"gateway", {}}, {"other", {}}}};
  Planner planner_{PlannerSettings{.model = {.layer_count = 1,
                                             .hidden_size = 64,
                                             .layer_pattern = {{.feed_forward_size = 64}},
                                             .query_head_count = 1,
                                             .kv_head_count = 1,
                                             .head_size = 64,
                                             .vocabulary_size = 1000}}};
  SessionContext context_{core_, view_, planner_, std::chrono::seconds(4), 0};
  WorkerFilter filter_{context_};
};

TEST_F(WorkerFilterTest, WorkerWithoutAJobCanSendOnlyReportsAndSpans) {
  std::set<std::string> names;
  const auto* descriptor = wire::SessionMessage::descriptor();
  for (int index = 0; index < descriptor->field_count(); ++index) {
    wire::SessionMessage message;
    wire::SessionMessage::GetReflection()->MutableMessage(&message, descriptor->field(index));
    if (filter_.FilterMessageFromWorker("gateway", message))
      names.insert(descriptor->field(index)->name());
  }
  EXPECT_THAT(names, ElementsAre("cache_update", "holdings_reply", "job_report", "span_absence",
                                 "span_chunk", "span_delay", "span_subscription",
                                 "span_unsubscription", "standby_status", "standby_update"));
}

TEST_F(WorkerFilterTest, WorkerLearnsThatItsInputIsDelayed) {
  wire::SessionMessage message;
  message.mutable_span_delay();
  EXPECT_TRUE(filter_.FilterMessageToWorker("other", message));
}

TEST_F(WorkerFilterTest, OnlyTheOwnerOfAJobDeliversItsTokens) {
  wire::SessionMessage delivery;
  delivery.mutable_token_delivery()->set_job_id(7);
  for (const int end : {128, kTokenCount}) {
    wire::SessionMessage assignment = BuildAssignment({64, end});
    ASSERT_TRUE(filter_.FilterMessageToWorker("gateway", assignment));
    EXPECT_EQ(filter_.FilterMessageFromWorker("gateway", delivery), end == kTokenCount);
    EXPECT_FALSE(filter_.FilterMessageFromWorker("other", delivery));
  }
  wire::SessionMessage release;
  release.mutable_job_release()->set_job_id(7);
  ASSERT_TRUE(filter_.FilterMessageToWorker("gateway", release));
  EXPECT_FALSE(filter_.FilterMessageFromWorker("gateway", delivery));
}

TEST_F(WorkerFilterTest, StandbyCopyOfAWorkersSessionGetsItsOwner) {
  wire::SessionMessage assignment = BuildAssignment({64, kTokenCount});
  const std::string document_key = ComputeDocumentKey(assignment.job_assignment().header());
  ASSERT_TRUE(filter_.FilterMessageToWorker("gateway", assignment));
  wire::SessionMessage message;
  message.mutable_standby_update()->set_response_id("first");
  message.mutable_standby_update()->mutable_plan();
  ASSERT_TRUE(filter_.FilterMessageFromWorker("other", message));
  EXPECT_EQ(message.standby_update().principal(), "private principal");
  EXPECT_EQ(message.standby_update().document_key(), document_key);
  ASSERT_TRUE(filter_.FilterMessageToWorker("other", message));
  EXPECT_THAT(message.SerializeAsString(), Not(HasSubstr("private")));
}

TEST_F(WorkerFilterTest, ErasureOfAnotherRecordOfTheDocumentAwaitsTheEndOfTheJob) {
  wire::SessionMessage assignment = BuildAssignment({0, 64});
  ASSERT_TRUE(filter_.FilterMessageToWorker("gateway", assignment));
  wire::ResponseHeader header = BuildAssignment({0, 64}, "second").job_assignment().header();
  const wire::ContextErasure erasure = BuildContextErasure(header);
  header.set_principal("another");
  header.clear_cache_scope();
  filter_.ApplyErasures(std::array{BuildContextErasure(header)});
  EXPECT_THAT(filter_.TakeErasedResponseIds(), ElementsAre());
  filter_.ApplyErasures(std::array{erasure});
  EXPECT_THAT(filter_.TakeErasedResponseIds(), ElementsAre());
  core_.now += 2 * context_.timing.lease_duration;
  EXPECT_THAT(filter_.TakeErasedResponseIds(), ElementsAre("first"));
}

}  // namespace
}  // namespace seqsplit
