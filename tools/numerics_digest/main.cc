// For each instruction set of this processor, prints a digest of every logit and sampled token of
// small seeded models, run through the engine with a compressed plan of three slices.

#include <deque>
#include <vector>

#include "engine/plan_runner.h"
#include "engine/sampling.h"
#include "kernels/instruction_set.h"
#include "kernels/synthetic_data.h"
#include "model/weight_checksums.h"

namespace seqsplit {
namespace {

constexpr int kHiddenSize = 192;
constexpr int kFeedForwardSize = 576;
constexpr int kPerLayerInputSize = 64;
constexpr int kVocabularySize = 258;
constexpr int kPromptTokenCount = 461;
constexpr int kAnswerTokenCount = 8;

struct Variant {
  int head_size;
  int group_size;
  WeightFormat format;
  bool has_qk_norm;
  bool has_gemma_structure = false;
  bool has_clusters = false;
  bool has_seven_bit_ranges = false;
};

class SyntheticModel {
 public:
  explicit SyntheticModel(const Variant& variant) : format_(variant.format) {
    ModelConfig& config = model_.config;
    config.shape = {.layer_count = 2,
                    .hidden_size = kHiddenSize,
                    .layer_pattern = {{.feed_forward_size = kFeedForwardSize}},
                    .query_head_count = 2 * variant.group_size,
                    .kv_head_count = 2,
                    .head_size = variant.head_size,
                    .vocabulary_size = kVocabularySize,
                    .max_position_count = 512};
    config.rope.frequencies = ComputeRopeFrequencies(variant.head_size, 1e4);
    // Large enough that queries skip some blocks.
    config.attention_multiplier = 0.5F;
    config.residual_multiplier = 0.7F;
    config.has_qkv_bias = true;
    config.has_qk_norm = variant.has_qk_norm;

    if (variant.has_gemma_structure) AddGemmaStructure();

    ModelWeights& weights = model_.weights;
    weights.embedding = {
        .type = TensorType::kRandom, .shape = {kVocabularySize, kHiddenSize}, .random_radius = 1};
    for (int layer = 0; layer < config.shape.GetTotalLayerCount(); ++layer) {
      const int head_norm_size = variant.has_qk_norm ? config.shape.GetHeadSize(layer) : 0;
      weights.layers.push_back(
          {.attention_norm = AddVector(kHiddenSize),
           .qkv = AddMatrix(config.shape.GetQkvSize(layer), kHiddenSize),
           .qkv_bias = AddVector(config.shape.GetQkvSize(layer)),
           .query_norm = AddVector(head_norm_size),
           .key_norm = AddVector(head_norm_size),
           .attention_output = AddMatrix(kHiddenSize, config.shape.GetQuerySize(layer)),
           .feed_forward_norm = AddVector(kHiddenSize),
           .experts = {{.gate = AddMatrix(kFeedForwardSize, kHiddenSize),
                        .up = AddMatrix(kFeedForwardSize, kHiddenSize),
                        .down = AddMatrix(kHiddenSize, kFeedForwardSize)}}});
      if (variant.has_gemma_structure) AddGemmaWeights(weights.layers.back());
    }
    weights.output_norm = AddVector(kHiddenSize);
    weights.output_head = AddMatrix(kVocabularySize, kHiddenSize);
    checksums_.resize(CountWeightChecksums(weights));
    ComputeWeightChecksums(pool_, weights, checksums_);
    weights.checksums = checksums_;
  }

  const Model& GetModel() const { return model_; }

 private:
  void AddGemmaStructure() {
    ModelConfig& config = model_.config;
    ModelShape& shape = config.shape;
    shape.layer_pattern.push_back({.feed_forward_size = kFeedForwardSize,
                                   .has_window = true,
                                   .head_size = shape.head_size / 2});
    shape.layer_pattern.front().kv_head_count = 1;
    shape.shared_kv_layer_count = 1;
    shape.window_token_count = 60;
    shape.per_layer_input_size = kPerLayerInputSize;
    config.window_rope.frequencies = ComputeRopeFrequencies(shape.head_size / 2, 1e3);
    config.logit_cap = 3;
    config.activation = Activation::kGelu;
    model_.weights.per_layer_embedding = {.type = TensorType::kRandom, .random_radius = 0.2F};
    model_.weights.per_layer_projection =
        AddMatrix(shape.GetTotalLayerCount() * kPerLayerInputSize, kHiddenSize);
  }

  void AddGemmaWeights(LayerWeights& layer) {
    layer.value_norm = layer.key_norm;
    layer.attention_output_norm = layer.feed_forward_output_norm = layer.per_layer_output_norm =
        AddVector(kHiddenSize);
    layer.output_scale = AddVector(1);
    layer.per_layer_input_norm = AddVector(kPerLayerInputSize);
    layer.per_layer_gate = AddMatrix(kPerLayerInputSize, kHiddenSize);
    layer.per_layer_output = AddMatrix(kHiddenSize, kPerLayerInputSize);
  }

  std::span<const float> AddVector(int size) {
    return vectors_.emplace_back(GenerateNormalValues(size, ++seed_));
  }

  PackedMatrix AddMatrix(int output_count, int input_count) {
    std::vector<float> values = GenerateNormalValues(output_count * input_count, ++seed_);
    for (float& value : values) value *= 0.08F;
    const MatrixView<const float> view{values.data(), output_count, input_count};
    return matrices_.emplace_back(pool_, view, format_).GetMatrix();
  }

  WeightFormat format_;
  ThreadPool pool_{1};
  uint64_t seed_ = 0;
  std::deque<std::vector<float>> vectors_;
  std::deque<OwnedPackedMatrix> matrices_;
  std::vector<uint32_t> checksums_;
  Model model_{.tokenizer = Tokenizer::CreateByteTokenizer()};
};

Result<uint64_t> ComputeDigest(const Variant& variant) {
  const SyntheticModel model(variant);
  Runtime runtime(model.GetModel(), /*thread_count=*/3);
  Plan plan = {.slices = {{0, 192}, {192, 384}, {384, kPromptTokenCount}},
               .compression = {.heads = {{0, 16}, {5, 16}, {3, 64}, {8, 16}},
                               .prefix_token_count = 64,
                               .halo_token_count = 64,
                               .window_bit_count = 6}};
  if (variant.has_clusters) {
    plan.compression.heads = {{0, 1, 3}, {0, 2, 4}, {0, 4, 2}, {0, 64}};
    plan.compression.coarse_heads = {{0, 8, 2}, {0, 64}, {0, 32, 5}, {0, 16, 3}};
  }
  if (variant.has_seven_bit_ranges) {
    plan.compression.has_seven_bit_documents = true;
    plan.seven_bit_ranges = {{64, 301}, {333, 440}};
  }
  std::vector<TokenId> prompt(kPromptTokenCount);
  for (int index = 0; index < kPromptTokenCount; ++index) prompt[index] = index * index % 251;

  std::vector<uint64_t> hashes(kPromptTokenCount + kAnswerTokenCount);
  std::vector<TokenId> sampled_tokens(hashes.size());
  const auto on_logits = [&](int position, std::span<const float> logits) {
    hashes[position] = HashLogits(logits);
    sampled_tokens[position] =
        SampleToken(logits, {.temperature = 0.9F, .top_p = 0.9F, .seed = 1, .position = position});
  };
  PlanRunner runner(runtime);
  SEQSPLIT_RETURN_IF_ERROR(runner.RunTokens(plan, prompt, 0, on_logits));
  for (size_t position = kPromptTokenCount; position < hashes.size(); ++position) {
    SEQSPLIT_RETURN_IF_ERROR(runner.AppendToken(sampled_tokens[position - 1], on_logits));
  }

  constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  uint64_t digest = 0;
  for (size_t position = 0; position < hashes.size(); ++position) {
    digest = digest * kOddMultiplier + hashes[position] + sampled_tokens[position];
  }
  return digest;
}

int PrintDigests() {
  for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
    ForceInstructionSet(instruction_set);
    fmt::print("{} {}", GetInstructionSetName(instruction_set), kNumericsVersion);
    for (const Variant& variant :
         {Variant{64, 4, WeightFormat::kInt8, false}, Variant{128, 3, WeightFormat::kInt4, true},
          Variant{512, 1, WeightFormat::kInt8, true, true},
          Variant{64, 2, WeightFormat::kInt5, false},
          Variant{128, 2, WeightFormat::kInt8, false, false, true},
          Variant{128, 1, WeightFormat::kInt8, true, true, false, true}}) {
      const Result<uint64_t> digest = ComputeDigest(variant);
      if (!digest) {
        fmt::print(stderr, "{}\n", digest.error().message);
        return 1;
      }
      fmt::print(" {:016x}", *digest);
    }
    fmt::print("\n");
  }
  return 0;
}

}  // namespace
}  // namespace seqsplit

int main() { return seqsplit::PrintDigests(); }
