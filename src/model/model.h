#pragma once

#include <array>
#include <filesystem>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/token_id.h"
#include "kernels/aligned_buffer.h"
#include "kernels/packed_matrix.h"
#include "model/model_config.h"
#include "model/tensor.h"
#include "tokenizer/tokenizer.h"

namespace seqsplit {

struct FeedForwardWeights {
  PackedMatrix gate;
  PackedMatrix up;
  PackedMatrix down;
};

// Views of a Model's memory. What the model lacks is empty.
struct LayerWeights {
  std::span<const float> attention_norm;
  // The outputs are the query heads, then any key heads, then any value heads. Value i of a query
  // or key head pairs with value i + head_size / 2 in RoPE.
  PackedMatrix qkv;
  std::span<const float> qkv_bias;
  // head_size weights that normalise each head, before RoPE.
  std::span<const float> query_norm;
  std::span<const float> key_norm;
  PackedMatrix attention_output;
  std::span<const float> attention_output_bias;

  std::span<const float> feed_forward_norm;
  PackedMatrix router;                      // One output for each expert. Empty in a dense layer.
  std::vector<FeedForwardWeights> experts;  // A dense layer has one.

  std::span<const float> value_norm;
  std::span<const float> attention_output_norm;
  std::span<const float> feed_forward_output_norm;
  std::span<const float> output_scale;  // One value.

  // With a shared expert, feed_forward_norm precedes only the routed experts.
  std::span<const float> shared_expert_norm;
  FeedForwardWeights shared_expert;
  std::span<const float> shared_expert_output_norm;
  std::span<const float> router_norm;
  std::span<const float> expert_scales;
  std::span<const float> expert_output_norm;

  // See engine/per_layer_input.h.
  std::span<const float> per_layer_input_norm;
  PackedMatrix per_layer_gate;
  PackedMatrix per_layer_output;
  std::span<const float> per_layer_output_norm;
};

// No multiplier of ModelConfig is folded into these weights.
struct ModelWeights {
  Tensor embedding;
  Tensor per_layer_embedding;         // A row for each token and layer.
  PackedMatrix per_layer_projection;  // per_layer_input_size outputs for each layer.
  std::vector<LayerWeights> layers;
  std::span<const float> output_norm;
  PackedMatrix output_head;
  std::span<const uint32_t> checksums;  // See weight_checksums.h.
  AlignedBuffer<std::byte> memory;      // Owns every view above.
  uint64_t digest = 0;  // Of `memory`. Equal on every node that has the same model and release.
  // The cache file that `memory` was read from. Empty if this process converted the weights.
  std::filesystem::path cache_path;

  // Writes the hidden_size values of a token in [0, vocabulary_size).
  void ReadEmbedding(TokenId token_id, std::span<float> row) const {
    embedding.ReadRow(token_id, row);
  }
  int64_t GetPerLayerRowIndex(TokenId token_id, int layer) const {
    return token_id * std::ssize(layers) + layer;
  }
  void ReadPerLayerEmbedding(TokenId token_id, int layer, std::span<float> row) const {
    per_layer_embedding.ReadRow(GetPerLayerRowIndex(token_id, layer), row);
  }
};

// One of the files that a model was loaded from. A directory with copies of them all loads with the
// same model hash.
struct ModelFile {
  std::filesystem::path path;
  uint64_t byte_count = 0;
  std::string sha256;  // Hexadecimal.
};

// Immutable once loaded, so thread-safe. It holds no file open.
struct Model {
  std::string name;  // As passed to LoadModel.
  // config.shape.model_hash covers the weights, the configuration, the tokenizer and the weight
  // precision. It does not depend on the name, the machine or the packed layout.
  ModelConfig config;
  Tokenizer tokenizer;
  ModelWeights weights;
  std::vector<ModelFile> files;  // Empty for a random-weight model.
};

inline constexpr std::string_view kDefaultModelName = "ibm-granite/granite-4.0-350m";

// Returns $SEQSPLIT_CACHE_DIR, or by default ~/.cache/seqsplit.
std::filesystem::path GetDefaultCacheDirectory();

inline constexpr std::array kWeightBitCounts = {4, 5, 8};

struct LoadOptions {
  int weight_bit_count = 8;  // One of kWeightBitCounts.
  int thread_count = 1;      // For the conversion. It does not change the result.
  // Holds downloads and converted weights. Empty selects GetDefaultCacheDirectory().
  std::filesystem::path cache_directory;
  bool allows_download = true;  // If false, a name that is not in the cache fails with kNotFound.
  std::stop_token stop;         // A request to stop makes a download fail.
};

// Loads one of:
//   - a directory in the Hugging Face layout, or a GGUF file;
//   - a Hugging Face name, OWNER/NAME, which is downloaded unless it is in the cache;
//   - "random:SPECIFICATION", seeded random weights (see random_checkpoint.h), such as
//   "random:tiny".
// Any number of processes may load a model at once. Fails with kNotFound, kUnsupported,
// kInvalidArgument, kDataCorrupt or kIoFailure; the message names the file or the missing feature.
Result<std::shared_ptr<const Model>> LoadModel(const std::string& name_or_path,
                                               const LoadOptions& options = {});

// Returns the config.shape that LoadModel would, without converting or holding the weights. It
// downloads the model as LoadModel does.
Result<ModelShape> ReadModelShape(const std::string& name_or_path, const LoadOptions& options = {});

// Returns the Model::files that LoadModel would, without converting or holding the weights.
Result<std::vector<ModelFile>> ListModelFiles(const std::string& name_or_path,
                                              const LoadOptions& options = {});

// Returns the size of the weights in memory, without reading them. It downloads the model too.
Result<int64_t> CountWeightBytes(const std::string& name_or_path, const LoadOptions& options = {});

// Returns the tokenizer that LoadModel would. A directory needs only the tokenizer's files.
Result<Tokenizer> LoadTokenizer(const std::string& name_or_path, const LoadOptions& options = {});

}  // namespace seqsplit
