#include "cluster/gateway/orphaned_admissions.h"

#include "cluster/session_test_support.h"

namespace seqsplit {
namespace {

class OrphanedAdmissionsTest : public SessionTest {
 protected:
  OrphanedAdmissionsTest() {
    summary_.set_retry_key(ComputeKey("alice", 128));
    summary_.set_is_active(true);
    admissions_.HandleSummary("n1", summary_);
  }

  std::string ComputeKey(const std::string& principal, int token_count) const {
    wire::ResponseHeader header = MakeHeader(token_count, 64, principal);
    header.set_idempotency_key("key");
    return ComputeRetryKey(header);
  }

  wire::RequestSummary summary_;
  OrphanedAdmissions admissions_{context_};
};

TEST_F(OrphanedAdmissionsTest, AdmitsOneRepetitionAfterTheGatewayIsLost) {
  EXPECT_FALSE(admissions_.TakeAdmission(ComputeKey("alice", 128)));
  view_.nodes["n1"].is_reachable = false;
  EXPECT_FALSE(admissions_.TakeAdmission(ComputeKey("bob", 128)));
  EXPECT_FALSE(admissions_.TakeAdmission(ComputeKey("alice", 256)));
  EXPECT_FALSE(admissions_.TakeAdmission(ComputeRetryKey(MakeHeader(128, 64))));
  EXPECT_TRUE(admissions_.TakeAdmission(ComputeKey("alice", 128)));
  EXPECT_FALSE(admissions_.TakeAdmission(ComputeKey("alice", 128)));
}

TEST_F(OrphanedAdmissionsTest, AdmitsARepetitionBeforeASilentGatewayIsUnreachable) {
  view_.nodes["n1"].is_suspected = true;
  EXPECT_TRUE(admissions_.TakeAdmission(summary_.retry_key()));
}

TEST_F(OrphanedAdmissionsTest, ForgetsARequestAtItsFirstToken) {
  summary_.set_first_token_us(1);
  admissions_.HandleSummary("n1", summary_);
  view_.nodes["n1"].is_reachable = false;
  EXPECT_FALSE(admissions_.TakeAdmission(summary_.retry_key()));
}

TEST_F(OrphanedAdmissionsTest, ForgetsARequestThatIsNotRepeatedInTime) {
  view_.nodes["n1"].is_reachable = false;
  core_.now += std::chrono::minutes(1);
  admissions_.HandleTick();
  EXPECT_FALSE(admissions_.TakeAdmission(summary_.retry_key()));
}

}  // namespace
}  // namespace seqsplit
