#include <gmock/gmock.h>

#include <limits>
#include <nlohmann/json.hpp>

#include "plan/record.h"

namespace seqsplit {
namespace {

using nlohmann::json;
using testing::HasSubstr;

Record BuildRecord() {
  Record record;
  wire::ResponseHeader& header = record.header;
  *header.mutable_plan() = EncodePlan({.model_hash = "ab12",
                                       .slices = {{0, 64}, {64, 70}},
                                       .compression = {{{0, 16}, {5, 32}}, 64, 64, 6}});
  for (int index = 0; index < 70; ++index) header.add_prompt_tokens(index * 7);
  wire::SamplingSettings& sampling = *header.mutable_sampling();
  sampling.set_temperature(0.7F);
  sampling.set_top_p(std::nextafter(1.0F, 0.0F));
  sampling.set_seed(std::numeric_limits<uint64_t>::max() - 1);
  sampling.set_min_tokens(1);
  sampling.set_max_tokens(2);
  sampling.add_stop_strings("歪\n");
  sampling.set_logprobs(true);
  sampling.set_top_logprob_count(1);
  header.set_nonce(std::string("\0\xff\x10", 3));
  header.set_principal("key1");
  header.set_idempotency_key("retry");
  header.set_created_unix_ms(1'800'000'000'123);
  header.set_calibrated_accuracy(0.1 + 0.2);
  header.set_cached_token_count(64);
  header.set_api_metadata("{}");
  header.set_response_id(ComputeResponseId(header));
  for (int index = 0; index < 2; ++index) {
    wire::Token& token = record.tokens.emplace_back();
    token.set_index(index);
    token.set_token_id(100 + index);
    token.set_logits_hash(index == 0 ? 0xab : 0xfedcba9876543210);
    token.set_logprob(-1e-7F);
    token.add_top_logprobs()->set_logprob(-std::numeric_limits<float>::infinity());
  }
  record.tokens.back().set_finish_reason(wire::FINISH_REASON_LENGTH);
  return record;
}

json FormatExampleRecord() {
  const Record record = BuildRecord();
  return json::parse(FormatRecordJson(record.header, record.tokens).dump());
}

TEST(RecordJsonTest, RoundTripsClustersAndCoarseHeads) {
  Record record = BuildRecord();
  Plan plan = DecodePlan(record.header.plan());
  plan.compression.heads = {{0, 2, 3}, {0, 64}};
  plan.compression.coarse_heads = {{0, 32}, {0, 8, 2}};
  *record.header.mutable_plan() = EncodePlan(plan);
  record.header.set_response_id(ComputeResponseId(record.header));
  const Result<Record> parsed = ParseRecordJson(FormatRecordJson(record.header, {}));
  ASSERT_TRUE(parsed) << parsed.error().message;
  EXPECT_EQ(DecodePlan(parsed->header.plan()), plan);
}

TEST(RecordJsonTest, RoundTripsEveryFieldThroughText) {
  const Record expected = BuildRecord();
  const Result<Record> parsed = ParseRecordJson(FormatExampleRecord());
  ASSERT_TRUE(parsed) << parsed.error().message;
  EXPECT_EQ(parsed->header.SerializeAsString(), expected.header.SerializeAsString());
  ASSERT_EQ(parsed->tokens.size(), 2);
  for (int index = 0; index < 2; ++index) {
    EXPECT_EQ(parsed->tokens[index].SerializeAsString(),
              expected.tokens[index].SerializeAsString());
  }
}

TEST(RecordJsonTest, UsesThePublicFieldNames) {
  const json record = FormatExampleRecord();
  EXPECT_EQ(record["plan"]["slices"][1], json({{"begin", 64}, {"end", 70}}));
  EXPECT_EQ(record["tokens"][0]["plan_id"], record["plan_id"]);
  EXPECT_EQ(FormatTokenJson("id", BuildRecord().tokens[0]),
            json({{"plan_id", "id"},
                  {"index", 0},
                  {"token_id", 100},
                  {"logits_hash", "00000000000000ab"}}));
}

TEST(RecordJsonTest, HoldsTheWholePromptAndRebuildsTheSelectedOne) {
  Record expected = BuildRecord();
  SetKeptRanges(expected.header, std::vector<TokenRange>{{0, 2}, {2, 3}, {68, 70}}, std::vector{1});
  EXPECT_THAT(expected.header.prompt_tokens(), testing::ElementsAre(0, 7, 14, 1, 476, 483));
  json record = FormatRecordJson(expected.header, {});
  EXPECT_EQ(record["prompt_tokens"].size(), 70);
  EXPECT_EQ(record["plan"]["kept_ranges"][2], json({{"begin", 68}, {"end", 70}}));
  EXPECT_EQ(ParseRecordJson(record).value().header.SerializeAsString(),
            expected.header.SerializeAsString());

  record["plan"]["kept_ranges"][2]["end"] = 71;
  EXPECT_THAT(ParseRecordJson(record).error().message, HasSubstr("plan_id"));
  record.erase("plan_id");
  EXPECT_THAT(ParseRecordJson(record).error().message, HasSubstr("[68, 71)"));
}

TEST(RecordJsonTest, ExcerptNoteIsReadOnceAndIsPartOfThePlanId) {
  Record expected = BuildRecord();
  SetKeptRanges(expected.header, std::vector<TokenRange>{{0, 2}, {1, 3}}, std::vector{1},
                {1, {2, 3}});
  EXPECT_THAT(expected.header.prompt_tokens(), testing::ElementsAre(0, 2, 3, 7, 1, 7, 14));
  json record = FormatRecordJson(expected.header, {});
  EXPECT_EQ(ParseRecordJson(record).value().header.SerializeAsString(),
            expected.header.SerializeAsString());
  record["plan"]["excerpt_note"]["position"] = 2;
  EXPECT_THAT(ParseRecordJson(record).error().message, HasSubstr("plan_id"));
}

TEST(RecordJsonTest, HasNoKeptRangesIfPassagesAreOnlyRepeated) {
  Record expected = BuildRecord();
  SetKeptRanges(expected.header, std::vector<TokenRange>{{0, 68}, {5, 9}, {68, 70}}, {});
  const json record = FormatRecordJson(expected.header, {});
  EXPECT_FALSE(record["plan"].contains("kept_ranges"));
  EXPECT_EQ(ParseRecordJson(record).value().header.prompt_tokens_size(), 74);
}

TEST(RecordJsonTest, AcceptsAHeaderWithoutTokens) {
  json record = FormatExampleRecord();
  record.erase("tokens");
  EXPECT_TRUE(ParseRecordJson(record).value().tokens.empty());
}

TEST(RecordJsonTest, NamesTheInvalidField) {
  const auto parse_with = [](const char* pointer, const json& value) {
    json record = FormatExampleRecord();
    record[json::json_pointer(pointer)] = value;
    const Result<Record> parsed = ParseRecordJson(record);
    return parsed ? "" : parsed.error().message;
  };
  EXPECT_THAT(parse_with("/sampling/seed", 1.5), HasSubstr("sampling.seed"));
  EXPECT_THAT(parse_with("/sampling/seed", -1), HasSubstr("sampling.seed"));
  EXPECT_THAT(parse_with("/prompt_tokens/0", int64_t{1} << 32), HasSubstr("prompt_tokens"));
  EXPECT_THAT(parse_with("/plan/slices/1", 3), HasSubstr("plan.slices[1].begin"));
  EXPECT_THAT(parse_with("/plan/slices/1/end", 71), HasSubstr("plan_id"));
  EXPECT_THAT(parse_with("/tokens/1/logits_hash", "xyz"), HasSubstr("tokens[1].logits_hash"));
  EXPECT_THAT(parse_with("/plan/exit_layer", 20), HasSubstr("plan.exit_layer is unknown"));
  EXPECT_THAT(parse_with("/plan/compression/rank", 2), HasSubstr("compression.rank is unknown"));
  EXPECT_THAT(parse_with("/nonce", "0g"), HasSubstr("nonce"));
  EXPECT_THAT(parse_with("", json::array()), HasSubstr("not a JSON object"));
}

}  // namespace
}  // namespace seqsplit
