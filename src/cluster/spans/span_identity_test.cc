#include "cluster/spans/span_identity.h"

#include "cluster/session_test_support.h"

namespace seqsplit {
namespace {

class SpanIdentityTest : public SessionTest {
 protected:
  int FindUsableEndIn(const wire::ResponseHeader& header) const {
    return FindUsableEnd(identity_, DecodePlan(header.plan()), BlockKeyChain(header).GetKeys());
  }

  wire::ResponseHeader header_ = MakeHeader(1024, 512);
  wire::SpanIdentity identity_ = IdentifyHeaderSpan(header_, {ContextKind::kRows, {512, 1024}});
};

TEST_F(SpanIdentityTest, IsUsableUpToTheBlockOfTheFirstDifferentToken) {
  EXPECT_EQ(FindUsableEndIn(header_), 1024);
  header_.set_prompt_tokens(767, -1);
  EXPECT_EQ(FindUsableEndIn(header_), 704);
  header_.set_prompt_tokens(3, -1);
  EXPECT_EQ(FindUsableEndIn(header_), 512);
}

TEST_F(SpanIdentityTest, IsUsableInALongerOpenSlice) {
  wire::ResponseHeader follow_up = MakeHeader(1200, 512);
  follow_up.mutable_plan()->mutable_slices()->RemoveLast();
  follow_up.mutable_plan()->mutable_slices(1)->set_end(1200);
  EXPECT_EQ(FindUsableEndIn(follow_up), 1024);
}

TEST_F(SpanIdentityTest, PartialBlockIsUsableOnlyInASliceWithTheSameEnd) {
  const std::string keys = BlockKeyChain(header_).GetKeys();
  const auto build_plan = [](int end) {
    return Plan{.slices = {{0, 232}, {232, end}, {end, 1024}}};
  };
  const auto identity = IdentifySpan(build_plan(472), keys, {ContextKind::kSummary, {232, 472}});
  EXPECT_EQ(FindUsableEnd(identity, build_plan(472), keys), 472);
  EXPECT_EQ(FindUsableEnd(identity, build_plan(496), keys), 448);
  header_.set_prompt_tokens(471, -1);
  EXPECT_EQ(FindUsableEnd(identity, build_plan(472), BlockKeyChain(header_).GetKeys()), 448);
  header_.set_prompt_tokens(240, -1);
  EXPECT_EQ(FindUsableEnd(identity, build_plan(472), BlockKeyChain(header_).GetKeys()), 232);
}

TEST_F(SpanIdentityTest, RowsThatSawCoarseSummariesAreNotUsableInAnOpenSlice) {
  const std::string keys = BlockKeyChain(header_).GetKeys();
  for (const bool has_coarse_summary : {false, true}) {
    Plan plan{.slices = {{0, 256}, {256, 512}, {512, 1024}}};
    if (has_coarse_summary) plan.compression.coarse_heads = {{0, 64}};
    const auto identity = IdentifySpan(plan, keys, {ContextKind::kRows, {256, 512}});
    plan.slices = {{0, 256}, {256, 1024}};
    EXPECT_EQ(FindUsableEnd(identity, plan, keys), has_coarse_summary ? 256 : 512);
  }
}

TEST_F(SpanIdentityTest, IsUsableUpToTheBlockOfTheFirstDifferentPrecision) {
  const std::string keys = BlockKeyChain(header_).GetKeys();
  const auto build_plan = [](TokenRange seven_bit_range) {
    return Plan{.slices = {{0, 512}, {512, 1024}},
                .compression = {.has_seven_bit_documents = true},
                .seven_bit_ranges = {seven_bit_range}};
  };
  const auto identify_rows = [&](TokenRange seven_bit_range, int end) {
    return IdentifySpan(build_plan(seven_bit_range), keys, {ContextKind::kRows, {512, end}});
  };
  const wire::SpanIdentity identity = identify_rows({64, 900}, 1024);
  EXPECT_EQ(FindUsableEnd(identity, build_plan({64, 900}), keys), 1024);
  EXPECT_EQ(FindUsableEnd(identity, build_plan({64, 901}), keys), 896);
  EXPECT_EQ(FindUsableEnd(identity, build_plan({64, 700}), keys), 640);
  EXPECT_EQ(FindUsableEnd(identity, build_plan({65, 900}), keys), 512);
  EXPECT_EQ(FindUsableEnd(identity, DecodePlan(header_.plan()), keys), 512);
  EXPECT_EQ(FindUsableEnd(identity_, build_plan({64, 900}), keys), 512);
  EXPECT_NE(ComputeSpanName(identity), ComputeSpanName(identify_rows({64, 901}, 1024)));
  EXPECT_EQ(ComputeSpanName(CutSpan(identity, 896)),
            ComputeSpanName(identify_rows({64, 901}, 896)));
}

TEST_F(SpanIdentityTest, IsNotUsableByAnotherPrincipal) {
  EXPECT_EQ(FindUsableEndIn(MakeHeader(1024, 512, "bob")), 512);
}

TEST_F(SpanIdentityTest, IsNotUsableUnderAnotherLayout) {
  EXPECT_EQ(FindUsableEndIn(MakeHeader(1024, 1024)), 512);
  wire::ResponseHeader other = header_;
  other.mutable_plan()->mutable_compression()->set_halo_token_count(64);
  EXPECT_EQ(FindUsableEndIn(other), 512);
  other = header_;
  other.mutable_plan()->set_numerics_version(kNumericsVersion + 1);
  EXPECT_EQ(FindUsableEndIn(other), 512);
}

TEST_F(SpanIdentityTest, IsNotUsableIfItsKeysDoNotCoverItsRange) {
  identity_.mutable_block_keys()->pop_back();
  EXPECT_EQ(FindUsableEndIn(header_), 512);
}

}  // namespace
}  // namespace seqsplit
