#include "engine/runtime.h"

#include "kernels/checksum.h"

namespace seqsplit {
namespace {

// Returns the mean over positions of each layer's key bias after RoPE.
std::vector<std::vector<float>> ComputeKeyOffsets(const Runtime& runtime) {
  constexpr int kSampleCount = 512;
  constexpr int kPositionStride = 31;
  const Model& model = runtime.model;
  const ModelConfig& config = model.config;
  std::vector<std::vector<float>> offsets;
  for (int layer_index = 0; layer_index < config.shape.layer_count; ++layer_index) {
    const LayerWeights& layer = model.weights.layers[layer_index];
    std::vector<float>& offset = offsets.emplace_back();
    if (layer.qkv_bias.empty() || !layer.key_norm.empty()) continue;
    const auto bias = layer.qkv_bias.subspan(config.shape.GetQuerySize(layer_index),
                                             config.shape.GetKvSize(layer_index));
    if (!config.shape.GetLayer(layer_index).has_rope) {
      offset.assign(bias.begin(), bias.end());
      continue;
    }
    offset.resize(bias.size());
    for (int sample = 0; sample < kSampleCount; ++sample) {
      std::vector<float> rotated(bias.begin(), bias.end());
      runtime.GetRope(layer_index)
          .RotateHeads(sample * kPositionStride % config.shape.max_position_count, rotated);
      for (size_t index = 0; index < offset.size(); ++index) {
        offset[index] += rotated[index] / kSampleCount;
      }
    }
  }
  return offsets;
}

}  // namespace

Runtime::Runtime(const Model& model, int thread_count)
    : Runtime(model, std::make_unique<ThreadPool>(thread_count)) {}

Runtime::Runtime(const Model& model, std::unique_ptr<ThreadPool> new_pool)
    : Runtime(model, *new_pool) {
  owned_pool = std::move(new_pool);
}

Runtime::Runtime(const Model& model, ThreadPool& shared_pool)
    : model(model),
      shape(model.config.shape),
      pool(shared_pool),
      rope(model.config.rope.frequencies, shape.max_position_count),
      window_rope(model.config.window_rope.frequencies, shape.max_position_count),
      key_offsets(ComputeKeyOffsets(*this)),
      memory(model.config) {
  for (const std::vector<float>& offset : key_offsets)
    key_offset_checksums.push_back(SumWords(offset));
}

}  // namespace seqsplit
