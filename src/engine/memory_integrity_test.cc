#include <gmock/gmock.h>

#include "engine/executor_test_support.h"
#include "engine/plan_runner.h"
#include "model/weight_checksums.h"

namespace seqsplit {
namespace {

void FlipBit(const void* address) {
  *static_cast<std::byte*>(const_cast<void*>(address)) ^= std::byte{1};
}

TEST(MemoryIntegrityTest, FlippedWeightEndsEveryTaskBeforeAnyToken) {
  const auto model = LoadModel("random:tiny,bias=1,qk_norm=1").value();
  const ModelWeights& weights = model->weights;
  const LayerWeights& layer = weights.layers.back();
  const SharedHeader header = BuildHeader(BuildPlan({70}, {}, *model), 2);
  for (const void* address : std::initializer_list<const void*>{
           layer.attention_norm.data(), layer.qkv.data + 999, layer.qkv_bias.data(),
           layer.query_norm.data(), layer.key_norm.data(), layer.attention_output.data,
           layer.attention_output_bias.data(), layer.feed_forward_norm.data(),
           layer.experts[0].gate.data, layer.experts[0].up.data + 999,
           layer.experts[0].down.data + 999, weights.output_norm.data(),
           weights.output_head.data + 999}) {
    ExecutorHarness harness(2, *model);
    FlipBit(address);
    harness.StartRange(1, header, {0, 70});
    const Status status = harness.RunUntilEnded(1);
    FlipBit(address);
    ASSERT_FALSE(status);
    EXPECT_EQ(status.error().code, ErrorCode::kDataCorrupt);
    harness.StartRange(2, header, {0, 70});
    EXPECT_FALSE(harness.RunUntilEnded(2));
    EXPECT_THAT(harness.tokens, testing::IsEmpty());
  }
}

TEST(MemoryIntegrityTest, FlippedRouterOrExpertWeightGivesNoToken) {
  const auto model = LoadModel("random:tiny,experts=4,active_experts=2").value();
  const LayerWeights& layer = model->weights.layers.front();
  for (const PackedMatrix& matrix :
       {layer.router, layer.experts[1].gate, layer.experts[2].up, layer.experts[3].down}) {
    ExecutorHarness harness(2, *model);
    ThreadPool pool(1);
    ASSERT_TRUE(AreAllWeightsIntact(pool, model->weights));
    FlipBit(matrix.data + 999);
    EXPECT_FALSE(AreAllWeightsIntact(pool, model->weights));
    harness.StartRange(1, BuildHeader(BuildPlan({70}, {}, *model), 2), {0, 70});
    EXPECT_FALSE(harness.RunUntilEnded(1));
    EXPECT_THAT(harness.tokens, testing::IsEmpty());
    FlipBit(matrix.data + 999);
  }
}

TEST(MemoryIntegrityTest, FlippedGemmaWeightGivesNoLogits) {
  const auto model = LoadModel("random:tiny-gemma,experts=2").value();
  const ModelWeights& weights = model->weights;
  const LayerWeights& layer = weights.layers.back();
  for (const void* address : std::initializer_list<const void*>{
           weights.embedding.bytes.data() + 9, weights.per_layer_embedding.bytes.data() + 99,
           weights.per_layer_projection.data, weights.layers[0].value_norm.data(),
           layer.attention_output_norm.data(), layer.feed_forward_output_norm.data(),
           layer.output_scale.data(), layer.shared_expert_norm.data(), layer.shared_expert.up.data,
           layer.shared_expert_output_norm.data(), layer.router_norm.data(),
           layer.expert_scales.data(), layer.expert_output_norm.data(),
           layer.per_layer_input_norm.data(), layer.per_layer_gate.data,
           layer.per_layer_output.data, layer.per_layer_output_norm.data()}) {
    Runtime runtime(*model, 1);
    ASSERT_TRUE(AreAllWeightsIntact(runtime.pool, weights));
    FlipBit(address);
    EXPECT_FALSE(AreAllWeightsIntact(runtime.pool, weights));
    EXPECT_FALSE(PlanRunner(runtime).RunTokens(BuildPlan({2}, {}, *model), std::vector<TokenId>(2),
                                               1,
                                               [](int, std::span<const float>) { ADD_FAILURE(); }));
    FlipBit(address);
  }
}

TEST(MemoryIntegrityTest, NoChunkComesFromAFlippedWeight) {
  const auto model = LoadModel("random:tiny").value();
  FlipBit(model->weights.layers[0].experts[0].down.data + 999);
  ExecutorHarness harness(2, *model);
  harness.StartRange(1, BuildHeader(BuildPlan({128, 200}, {}, *model), 1), {0, 128});
  EXPECT_FALSE(harness.RunUntilEnded(1));
  EXPECT_THAT(harness.chunks, testing::Each(testing::Field(&ChunkProduced::layer, 0)));
}

TEST(MemoryIntegrityTest, FlippedCachedRowGivesNoLogitsAndFailsItsChunk) {
  for (const bool encodes_chunk : {false, true}) {
    Runtime runtime(GetTestModel(), 2);
    PlanRunner runner(runtime);
    int logits_count = 0;
    const auto count_logits = [&](int, std::span<const float>) { ++logits_count; };
    ASSERT_TRUE(runner.RunTokens(BuildPlan({200}), BuildRandomTokens(200, 1), 199, count_logits));
    const std::unique_ptr<KvCache> cache = runner.ForkCache();
    FlipBit(cache->GetBlocks(1, 1, 0).front().GetData() + 5000);
    if (encodes_chunk) {
      cache->EncodeChunk({ContextKind::kRows, {0, 64}}, 1);
    } else {
      EXPECT_FALSE(runner.AppendToken(1, count_logits));
    }
    EXPECT_FALSE(runtime.integrity.GetStatus());
    EXPECT_EQ(logits_count, 1);
  }
}

TEST(MemoryIntegrityTest, FlippedBitInAChunkFailsOnlyItsTask) {
  const SharedHeader header = BuildHeader(BuildPlan({256, 300}, BuildMixedCompression()), 1);
  std::vector<ChunkProduced> chunks = ProduceAllChunks(header);
  std::erase_if(chunks,
                [](const ChunkProduced& chunk) { return chunk.span.kind == ContextKind::kRows; });
  const std::vector<wire::Token> expected = GenerateReferenceTokens(*header);
  ExecutorHarness harness(2);
  std::mt19937 random(1);
  constexpr int kTrialCount = 100;
  int failure_count = 0;
  for (TaskId task_id = 0; task_id <= kTrialCount; ++task_id) {
    std::vector<ChunkProduced> inputs = chunks;
    SharedBytes& flipped = inputs[random() % inputs.size()].bytes;
    flipped = ShareBytes(*flipped);
    if (task_id < kTrialCount && !flipped->empty())
      FlipBit(&(*flipped)[random() % flipped->size()]);
    harness.StartRange(task_id, header, {256, 300});
    harness.Import(task_id, inputs);
    // A task does not read the means of the blocks in its halo.
    const bool has_succeeded = harness.RunUntilEnded(task_id).has_value();
    EXPECT_EQ(harness.tokens[task_id], has_succeeded ? expected : std::vector<wire::Token>());
    failure_count += has_succeeded ? 0 : 1;
  }
  EXPECT_GT(failure_count, kTrialCount / 2);
  EXPECT_TRUE(harness.statuses[kTrialCount]);
}

// A known issue, which tests/known_bugs/test_known_answers.py runs as an expected failure.
TEST(MemoryIntegrityTest, DISABLED_FlippedActivationChangesNoLogit) {
  const auto model = LoadModel("random:tiny").value();
  Runtime runtime(*model, 1);
  const auto compute_logits = [&](bool flips_bit) {
    std::vector<float> result;
    const Status status = PlanRunner(runtime).RunTokens(
        BuildPlan({2}, {}, *model), std::vector<TokenId>(2), 1,
        [&](int, std::span<const float> logits) { result.assign(logits.begin(), logits.end()); },
        [&](TensorKind kind, int layer, int, MatrixView<const float> rows) {
          // The fourth byte of a float has bits of its exponent.
          if (flips_bit && kind == TensorKind::kLayerInput && layer == 0)
            FlipBit(reinterpret_cast<const std::byte*>(rows.data) + 3);
        });
    return status ? std::optional(result) : std::nullopt;
  };
  const auto expected = compute_logits(false);
  ASSERT_TRUE(expected);
  ASSERT_EQ(compute_logits(false), expected);
  const auto actual = compute_logits(true);
  EXPECT_TRUE(!actual || actual == expected) << "the flip changed the logits undetected";
}

}  // namespace
}  // namespace seqsplit
