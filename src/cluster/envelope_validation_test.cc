#include "cluster/envelope_validation.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

namespace seqsplit {
namespace {

// Returns the error message, or an empty string.
std::string ValidateText(const std::string& text) {
  wire::Envelope envelope;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &envelope)) << text;
  const Status status =
      ValidateEnvelope(envelope, {.model_hash = "own", .layer_count = 2, .kv_head_count = 1});
  return status ? "" : status.error().message;
}

std::string BuildQuery(const std::string& model_hash) {
  return "session { holdings_query { plan { model_hash: '" + model_hash +
         "' slices { end: 5 } compression { window_bit_count: 8 row_bit_counts: 4 "
         "segment_token_counts: 16 } } } }";
}

TEST(EnvelopeValidationTest, NamesTheInvalidField) {
  for (const auto& [text, name] : std::initializer_list<std::pair<const char*, const char*>>{
           {"session { job_report { spans { layer_count: 2147483647 } } }", "layer_count"},
           {"session { job_report { tasks { completed_layer_count: 5000 } } }", "TaskProgress"},
           {"session { job_assignment { tasks { range { begin: -2147483648 } } } }", "begin"},
           {"session { job_assignment { tasks { range { begin: 64 } } } }", "TokenRange"},
           {"session { job_assignment { header { prompt_tokens: [1, -1] } } }", "prompt_tokens"},
           {"session { holdings_query { plan { slices { begin: 64 end: 99 } } } }", "Plan"},
           {"session { standby_update { spans { kind: 4 } } }", "SpanIdentity"},
           {"session { standby_update { spans { range { end: 65 } } } }", "SpanIdentity"},
           {"replication { sync_reply { status { state { cluster_time_ms: 9223372036854775807 } } "
            "} }",
            "cluster_time_ms"}}) {
    EXPECT_THAT(ValidateText(text), testing::HasSubstr(name)) << text;
  }
}

TEST(EnvelopeValidationTest, ChecksEveryIntegerOfAToken) {
  ASSERT_EQ(wire::Token::descriptor()->field_count(), 6) << "IsValidToken needs the new field";
  for (const std::string field :
       {"index: -1", "token_id: -1", "finish_reason: -1", "top_logprobs { token_id: -1 }"}) {
    EXPECT_THAT(ValidateText("replication { lookup_reply { copy { tokens { " + field + " } } } }"),
                testing::HasSubstr("out of range"));
  }
}

TEST(EnvelopeValidationTest, ChecksTheHeadCountOnlyForTheOwnModel) {
  EXPECT_EQ(ValidateText(BuildQuery("other")), "");
  EXPECT_THAT(ValidateText(BuildQuery("own")), testing::HasSubstr("Plan"));
}

TEST(EnvelopeValidationTest, AcceptsADeadlineThatHasPassed) {
  EXPECT_EQ(ValidateText("session { plan_request { deadline_us: -5 } }"), "");
}

}  // namespace
}  // namespace seqsplit
