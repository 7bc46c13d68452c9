#include "engine/speculator.h"

#include <gtest/gtest.h>

#include "engine/executor_test_support.h"
#include "grammar/answer_grammar.h"

namespace seqsplit {
namespace {

constexpr int kPromptTokenCount = 100;
constexpr int kTokenCount = 300;
constexpr char kOtherModelName[] = "random:tiny,seed=7,experts=4,active_experts=2";

DraftSettings BuildDraftSettings(const std::string& name = "random:tiny,layers=3") {
  return {.model = LoadModel(name).value(),
          .max_session_count = kMaxDraftSessionCount,
          .counters = std::make_shared<DraftCounters>(),
          .measures_costs = false};
}

// The penalty prevents the loops that prompt lookup would predict.
std::shared_ptr<wire::ResponseHeader> BuildDraftedHeader(
    float temperature, int token_count = kTokenCount,
    const Plan& plan = BuildPlan({kPromptTokenCount}), unsigned seed = 1) {
  auto header = BuildHeader(plan, token_count, seed);
  wire::SamplingSettings& sampling = *header->mutable_sampling();
  sampling.set_temperature(temperature);
  sampling.set_top_k(4);
  sampling.set_frequency_penalty(temperature == 0 ? 0.05F : 0);
  sampling.set_logprobs(true);
  sampling.set_top_logprob_count(2);
  return header;
}

void ExpectReferenceTokens(ExecutorHarness& harness, const SharedHeader& header) {
  const TokenRange last_slice = DecodePlan(header->plan()).slices.back();
  harness.StartRange(0, header, last_slice);
  if (last_slice.begin > 0) harness.Import(0, ProduceAllChunks(header));
  ASSERT_TRUE(harness.RunUntilEnded(0));
  EXPECT_EQ(harness.tokens[0], GenerateReferenceTokens(*header));
}

TEST(SpeculatorTest, EqualDraftModelSavesStepsAndChangesNoToken) {
  for (const float temperature : {0.0F, 1.0F}) {
    const DraftSettings draft = BuildDraftSettings();
    ExecutorHarness harness(2);
    harness.SetDraftSettings(draft);
    ExpectReferenceTokens(harness, BuildDraftedHeader(temperature));
    EXPECT_GT(draft.counters->correct_token_count, kTokenCount / 8) << temperature;
    EXPECT_LT(harness.ListEvents<DecodeStepCompleted>().size(), kTokenCount / 2) << temperature;
  }
}

TEST(SpeculatorTest, DisagreeingDraftModelIsRarelyRun) {
  const DraftSettings draft = BuildDraftSettings(kOtherModelName);
  ExecutorHarness harness(2);
  harness.SetDraftSettings(draft);
  ExpectReferenceTokens(harness, BuildDraftedHeader(1));
  EXPECT_GT(draft.counters->drafted_token_count, 0);
  EXPECT_LT(draft.counters->drafted_token_count, kTokenCount / 5);
}

TEST(SpeculatorTest, GrammarAndStopStringApplyInsideTree) {
  const auto header = BuildDraftedHeader(1);
  wire::SamplingSettings& sampling = *header->mutable_sampling();
  sampling.set_min_tokens(0);
  *sampling.mutable_grammar() =
      BuildAnswerGrammar({.text_schema = R"({"type": "string", "pattern": "^[A-Za-z0-9]{120}$"})"},
                         {}, GetTestModel().tokenizer);
  std::string text;  // The model's tokens are bytes.
  for (const wire::Token& token : GenerateReferenceTokens(*header))
    text += static_cast<char>(token.token_id());
  constexpr size_t kStopStringLength = 20;
  for (size_t token_count = 110; token_count < 114; ++token_count) {
    sampling.clear_stop_strings();
    sampling.add_stop_strings(text.substr(token_count - kStopStringLength, kStopStringLength));
    const DraftSettings draft = BuildDraftSettings();
    ExecutorHarness harness(2);
    harness.SetDraftSettings(draft);
    ExpectReferenceTokens(harness, header);
    EXPECT_EQ(harness.tokens[0].size(), token_count);
    EXPECT_GT(draft.counters->drafted_token_count, 0);
  }
}

TEST(SpeculatorTest, ExecutorWithoutDraftModelContinuesFromEmittedBlocks) {
  const SharedHeader header =
      BuildDraftedHeader(1, kTokenCount, BuildPlan({320, 500}, BuildMixedCompression()));
  const DraftSettings draft = BuildDraftSettings();
  ExecutorHarness owner(2);
  owner.SetDraftSettings(draft);
  ExpectReferenceTokens(owner, header);
  EXPECT_GT(draft.counters->correct_token_count, 0);

  const std::vector<wire::Token>& tokens = owner.tokens[0];
  constexpr int kKnownCount = 210;
  ExecutorHarness standby(2);
  standby.StartRange(0, header, {GetBlockBegin(500 + kKnownCount), 500 + kKnownCount},
                     {tokens.begin(), tokens.begin() + kKnownCount});
  standby.Import(0, owner.chunks);
  standby.Import(0, ProduceAllChunks(header));  // Only the first slice's are still missing.
  ASSERT_TRUE(standby.RunUntilEnded(0));
  EXPECT_EQ(standby.tokens[0], std::vector(tokens.begin() + kKnownCount, tokens.end()));
}

TEST(SpeculatorTest, ResponseContinuesPastTheDraftContextLimit) {
  constexpr int kLongTokenCount = DraftContext::kMaxPositionCount + 500;
  const DraftSettings draft = BuildDraftSettings("random:tiny,layers=3,positions=4096");
  ExecutorHarness harness(1);
  harness.SetDraftSettings(draft);
  ExpectReferenceTokens(harness, BuildDraftedHeader(1, kLongTokenCount));
  EXPECT_GT(draft.counters->correct_token_count, kLongTokenCount / 2);
}

TEST(SpeculatorTest, SettingsAndPrefillsMayChangeInAnyStage) {
  DraftSettings draft = BuildDraftSettings();
  const DraftSettings other_draft = BuildDraftSettings(kOtherModelName);
  ExecutorHarness harness(3);
  harness.SetDraftSettings(draft);
  std::vector<SharedHeader> headers;
  const auto start_session = [&] {
    headers.push_back(
        BuildDraftedHeader(1, kTokenCount, BuildPlan({kPromptTokenCount}), headers.size()));
    harness.StartRange(headers.size() - 1, headers.back(), {0, kPromptTokenCount});
  };
  int step_count = 0;
  harness.on_event = [&](const ExecutorEvent& event) {
    if (!std::holds_alternative<DecodeStepCompleted>(event) || ++step_count % 10 != 0) return;
    if (headers.size() < 6) start_session();
    draft.max_session_count = step_count % 7;
    harness.SetDraftSettings(step_count % 40 == 0 ? other_draft : draft);
  };
  start_session();
  for (size_t index = 0; index < headers.size(); ++index) ASSERT_TRUE(harness.RunUntilEnded(index));
  for (size_t index = 0; index < headers.size(); ++index)
    EXPECT_EQ(harness.tokens[index], GenerateReferenceTokens(*headers[index])) << index;
}

TEST(SpeculatorTest, PausedSessionReleasesTheDraftModel) {
  DraftSettings draft = BuildDraftSettings();
  const std::weak_ptr<const Model> model = draft.model;
  const std::shared_ptr<DraftCounters> counters = draft.counters;
  ExecutorHarness harness(2);
  harness.SetDraftSettings(std::move(draft));
  harness.StartRange(0, BuildDraftedHeader(1, 4000), {0, kPromptTokenCount});
  harness.RunUntil([&] { return counters->drafted_token_count > 0; });
  harness.Submit(SetPausedTasks{{0}});
  harness.SetDraftSettings({});
  harness.StartRange(1, BuildDraftedHeader(1, 1), {0, kPromptTokenCount});
  ASSERT_TRUE(harness.RunUntilEnded(1));
  EXPECT_TRUE(model.expired());
}

TEST(SpeculatorTest, SessionWithoutDraftMemoryIsNotDrafted) {
  DraftSettings draft = BuildDraftSettings();
  draft.max_session_count = 0;
  ExecutorHarness harness(2);
  harness.SetDraftSettings(draft);
  ExpectReferenceTokens(harness, BuildDraftedHeader(1));
  EXPECT_EQ(draft.counters->drafted_token_count, 0);
}

TEST(SpeculatorTest, MemoryErrorOfDraftModelEndsOnlyTheDrafting) {
  const DraftSettings draft = BuildDraftSettings();
  const void* address = draft.model->weights.layers.front().qkv.data + 999;
  *static_cast<std::byte*>(const_cast<void*>(address)) ^= std::byte{1};
  ExecutorHarness harness(2);
  harness.SetDraftSettings(draft);
  ExpectReferenceTokens(harness, BuildDraftedHeader(1));
  EXPECT_EQ(draft.counters->drafted_token_count, 0);
}

TEST(SpeculatorTest, DraftModelNeedsEnoughPositions) {
  EXPECT_TRUE(CanDraftTokens(GetTestModel(kOtherModelName), GetTestModel()));
  EXPECT_FALSE(CanDraftTokens(GetTestModel("random:tiny,positions=2048"), GetTestModel()));
}

}  // namespace
}  // namespace seqsplit
