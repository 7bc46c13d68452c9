#pragma once

#include <vector>

#include "base/error.h"
#include "plan/model_shape.h"

namespace seqsplit {

// A decoder with RMS normalisation, rotary embeddings, grouped-query attention and SwiGLU:
//
//   hidden  = embedding_multiplier * embedding[token]
//   hidden += residual_multiplier * Attention(Norm(hidden))
//   hidden += residual_multiplier * FeedForward(Norm(hidden))
//   logits  = logit_multiplier * (output_head x Norm(hidden))
//
// In a layer with a router, FeedForward is the sum of the experts with the largest router logits,
// weighted by the softmax of those logits. The end-of-sequence tokens belong to the tokenizer.
struct ModelConfig {
  ModelShape shape;
  float norm_epsilon = 1e-5F;
  // head_size / 2 values in radians per position, with any scaling applied, as RopeTable takes
  // them.
  std::vector<double> rope_frequencies;
  float rope_magnitude = 1;  // YaRN's factor of every rotated query and key.
  float embedding_multiplier = 1;
  float attention_multiplier = 1;  // Of each query-key product; 1 / sqrt(head_size) unless Granite.
  float residual_multiplier = 1;
  float logit_multiplier = 1;  // The reciprocal of Granite's logits_scaling.
  bool has_qkv_bias = false;
  bool has_output_bias = false;
  bool has_qk_norm = false;
  bool has_tied_embeddings = false;

  int GetQuerySize() const { return shape.query_head_count * shape.head_size; }
  int GetKvSize() const { return shape.kv_head_count * shape.head_size; }  // Keys or values alone.
  int GetQkvSize() const { return GetQuerySize() + 2 * GetKvSize(); }
  // Returns the factor of the layer's query-key products, which includes `rope_magnitude`.
  float GetScoreMultiplier(int layer) const {
    return attention_multiplier *
           (shape.GetLayer(layer).has_rope ? rope_magnitude * rope_magnitude : 1);
  }
};

inline constexpr int kMaxModelLayerCount = 1024;

// Checks that the kernels can run `shape`. Fails with kUnsupported, naming the dimension.
Status ValidateModelShape(const ModelShape& shape);

// Checks that the RoPE constants and the logit multiplier are in range. Fails with
// kInvalidArgument.
Status ValidateModelConstants(const ModelConfig& config);

// Returns 1 / sqrt(head_size).
float ComputeDefaultAttentionMultiplier(int head_size);

}  // namespace seqsplit
