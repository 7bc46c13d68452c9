#include "model/weight_checksums.h"

#include <algorithm>
#include <atomic>
#include <vector>

#include "kernels/checksum.h"

namespace seqsplit {
namespace {

// The checksums are those of the layers, of the output norm and of the embedding rows.
size_t GetEmbeddingIndex(const ModelWeights& weights, int64_t token_id) {
  return weights.layers.size() + 1 + token_id;
}

// A random embedding is computed at each use, so it has no checksums.
int CountStoredEmbeddings(const ModelWeights& weights) {
  return weights.embedding.type == TensorType::kRandom ? 0 : weights.embedding.shape[0];
}

uint32_t SumLayerVectors(const LayerWeights& layer) {
  return SumWords(layer.attention_norm) + SumWords(layer.qkv_bias) + SumWords(layer.query_norm) +
         SumWords(layer.key_norm) + SumWords(layer.attention_output_bias) +
         SumWords(layer.feed_forward_norm);
}

}  // namespace

size_t CountWeightChecksums(const ModelWeights& weights) {
  return GetEmbeddingIndex(weights, CountStoredEmbeddings(weights));
}

void ComputeWeightChecksums(ThreadPool& pool, const ModelWeights& weights,
                            std::span<uint32_t> checksums) {
  std::ranges::transform(weights.layers, checksums.begin(), SumLayerVectors);
  checksums[weights.layers.size()] = SumWords(weights.output_norm);
  pool.ParallelFor(CountStoredEmbeddings(weights), [&](int token_id) {
    std::vector<float> row(weights.embedding.shape[1]);
    weights.ReadEmbedding(token_id, row);
    checksums[GetEmbeddingIndex(weights, token_id)] = SumWords(row);
  });
}

bool AreLayerVectorsIntact(const ModelWeights& weights, int layer) {
  return SumLayerVectors(weights.layers[layer]) == weights.checksums[layer];
}

bool IsOutputNormIntact(const ModelWeights& weights) {
  return SumWords(weights.output_norm) == weights.checksums[weights.layers.size()];
}

bool IsEmbeddingIntact(const ModelWeights& weights, TokenId token_id, std::span<const float> row) {
  return CountStoredEmbeddings(weights) == 0 ||
         SumWords(row) == weights.checksums[GetEmbeddingIndex(weights, token_id)];
}

bool AreAllWeightsIntact(ThreadPool& pool, const ModelWeights& weights) {
  std::vector<uint32_t> checksums(weights.checksums.size());
  ComputeWeightChecksums(pool, weights, checksums);
  std::atomic<bool> is_intact = std::ranges::equal(checksums, weights.checksums);
  std::vector<PackedMatrix> matrices = {weights.output_head};
  for (const LayerWeights& layer : weights.layers) {
    matrices.insert(matrices.end(), {layer.qkv, layer.attention_output});
    if (layer.router.data != nullptr) matrices.push_back(layer.router);
    for (const FeedForwardWeights& expert : layer.experts) {
      matrices.insert(matrices.end(), {expert.gate, expert.up, expert.down});
    }
  }
  pool.ParallelFor(std::ssize(matrices), [&](int index) {
    if (!matrices[index].IsIntact()) is_intact = false;
  });
  return is_intact;
}

}  // namespace seqsplit
