#include "model/random_checkpoint.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <ranges>

#include "kernels/rope.h"

namespace seqsplit {
namespace {

constexpr double kRopeTheta = 500000;

struct Specification {
  ModelShape shape;
  int has_bias = 0;
  int has_qk_norm = 0;
  int seed = 0;
  std::string tokenizer_name;
};

const std::map<std::string_view, ModelShape>& GetPresets() {
  // Layers, hidden, feed-forward, query heads, KV heads, head size, vocabulary and positions.
  static const std::map<std::string_view, ModelShape> kPresets = {
      {"tiny", {"", 2, 128, 256, 4, 2, 64, 258, 32768}},
      {"granite-4.0-350m", {"", 28, 1024, 2048, 16, 4, 64, 100352, 32768}},
      {"llama-3.1-8b", {"", 32, 4096, 14336, 32, 8, 128, 128256, 131072}}};
  return kPresets;
}

Status ApplyOverride(std::string_view key, std::string_view value, Specification& specification) {
  if (key == "tokenizer") {
    specification.tokenizer_name = value;
    return {};
  }
  ModelShape& shape = specification.shape;
  const std::map<std::string_view, int*> targets = {{"layers", &shape.layer_count},
                                                    {"hidden", &shape.hidden_size},
                                                    {"feed_forward", &shape.feed_forward_size},
                                                    {"heads", &shape.query_head_count},
                                                    {"kv_heads", &shape.kv_head_count},
                                                    {"head_size", &shape.head_size},
                                                    {"vocabulary", &shape.vocabulary_size},
                                                    {"positions", &shape.max_position_count},
                                                    {"bias", &specification.has_bias},
                                                    {"qk_norm", &specification.has_qk_norm},
                                                    {"seed", &specification.seed}};
  if (!targets.contains(key)) {
    return MakeError(ErrorCode::kInvalidArgument, "unknown key {}; the keys are {} and tokenizer",
                     key, fmt::join(std::views::keys(targets), ", "));
  }
  const auto [parsed_end, error] =
      std::from_chars(value.data(), value.data() + value.size(), *targets.at(key));
  if (error != std::errc() || parsed_end != value.data() + value.size()) {
    return MakeError(ErrorCode::kInvalidArgument, "{}={} is not a 32-bit integer", key, value);
  }
  return {};
}

Result<Specification> ParseSpecification(std::string_view text) {
  Specification specification{.shape = GetPresets().at("tiny")};
  for (size_t begin = 0; begin < text.size();) {
    const std::string_view item = text.substr(begin, text.find(',', begin) - begin);
    if (const size_t separator = item.find('='); separator != std::string_view::npos) {
      SEQSPLIT_RETURN_IF_ERROR(
          ApplyOverride(item.substr(0, separator), item.substr(separator + 1), specification));
    } else if (begin == 0 && GetPresets().contains(item)) {
      specification.shape = GetPresets().at(item);
    } else {
      return MakeError(ErrorCode::kInvalidArgument,
                       "\"{}\" is neither KEY=VALUE nor a leading preset ({})", item,
                       fmt::join(std::views::keys(GetPresets()), ", "));
    }
    begin += item.size() + 1;
  }
  return specification;
}

// Embeddings have unit variance, and each matrix keeps its input's variance, so that attention
// scores and logits have a standard deviation near 1 at any size.
Tensor BuildRandomTensor(const std::string& name, const std::vector<int64_t>& shape, int seed) {
  Tensor tensor{.type = TensorType::kRandom,
                .shape = shape,
                .random_seed = XXH3_64bits_withSeed(name.data(), name.size(), seed)};
  if (shape.size() == 1) {
    tensor.random_center = name.ends_with(".bias") ? 0 : 1;
    tensor.random_radius = 0.25F;
  } else {
    const bool is_embedding = name.starts_with(kHuggingFaceTensorNames.embedding);
    tensor.random_radius = std::sqrt(3.0F / (is_embedding ? 1 : shape.back()));
  }
  return tensor;
}

}  // namespace

Result<Checkpoint> BuildRandomCheckpoint(std::string_view specification,
                                         const TokenizerReader& read_tokenizer) {
  SEQSPLIT_ASSIGN_OR_RETURN(const Specification parsed, ParseSpecification(specification));
  SEQSPLIT_RETURN_IF_ERROR(ValidateModelShape(parsed.shape));
  Checkpoint checkpoint{
      .config = {.shape = parsed.shape,
                 .rope_frequencies = ComputeRopeFrequencies(parsed.shape.head_size, kRopeTheta),
                 .attention_multiplier = ComputeDefaultAttentionMultiplier(parsed.shape.head_size),
                 .has_qkv_bias = parsed.has_bias != 0,
                 .has_output_bias = parsed.has_bias != 0,
                 .has_qk_norm = parsed.has_qk_norm != 0},
      .tokenizer_data = BuildByteTokenizerData()};
  if (!parsed.tokenizer_name.empty()) {
    SEQSPLIT_ASSIGN_OR_RETURN(checkpoint.tokenizer_data, read_tokenizer(parsed.tokenizer_name));
  }
  int& vocabulary_size = checkpoint.config.shape.vocabulary_size;
  vocabulary_size = std::max<int>(vocabulary_size, checkpoint.tokenizer_data.vocabulary.size());
  for (const AddedToken& token : checkpoint.tokenizer_data.added_tokens) {
    vocabulary_size = std::max(vocabulary_size, token.token_id + 1);
  }
  AssignTensors(
      kHuggingFaceTensorNames,
      [&](const std::string& name, const std::vector<int64_t>& shape) {
        return BuildRandomTensor(name, shape, parsed.seed);
      },
      checkpoint);
  return checkpoint;
}

}  // namespace seqsplit
