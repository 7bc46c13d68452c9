#pragma once

#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/error.h"
#include "model/checkpoint.h"
#include "model/model.h"

namespace seqsplit {

inline constexpr std::string_view kDefaultEncoderName = "intfloat/e5-small-v2";
// Seeded random weights, for tests. Its embeddings reflect only the spelling of a text.
inline constexpr std::string_view kRandomEncoderName = "random:tiny";

struct EncoderConfig {
  int layer_count = 0;
  int hidden_size = 0;
  int feed_forward_size = 0;
  int head_count = 0;
  int vocabulary_size = 0;
  int max_position_count = 0;
  int token_type_count = 0;
  float norm_epsilon = 0;
};

// A BERT model in its source precision.
struct EncoderCheckpoint {
  EncoderConfig config;
  std::string tokenizer_json;
  std::vector<ModelFile> files;  // Empty for kRandomEncoderName.
  TensorMap tensors;             // Empty for kRandomEncoderName.
  Checkpoint mappings;           // Only its files are set. They own the tensors' bytes.

  // Fails with kDataCorrupt if the tensor is missing or has another shape.
  Result<Tensor> GetTensor(const std::string& name, const std::vector<int64_t>& shape) const;
};

// Opens kRandomEncoderName, a directory in the Hugging Face layout, or a Hugging Face name, which
// is downloaded unless it is in the cache. Checks the files' hashes, and fails, as LoadModel does.
Result<EncoderCheckpoint> OpenEncoderCheckpoint(const std::string& name_or_path,
                                                const LoadOptions& options);

// Returns a SHA-256 digest of EncoderCheckpoint::files, in any order.
std::string ComputeEncoderHash(std::span<const ModelFile> files);

// Downloads kDefaultEncoderName into the cache of `options`, unless it is there.
Status DownloadDefaultEncoder(const LoadOptions& options, const std::stop_token& stop);

}  // namespace seqsplit
