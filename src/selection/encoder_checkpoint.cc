#include "selection/encoder_checkpoint.h"

#include <fmt/ranges.h>

#include <cstring>
#include <set>

#include "base/crypto.h"
#include "base/json_fields.h"
#include "kernels/encoder_operations.h"
#include "kernels/row_operations.h"
#include "model/hub_download.h"
#include "model/model_hash.h"
#include "model/safetensors.h"

namespace seqsplit {
namespace {

Result<EncoderConfig> ParseEncoderConfig(std::string_view json_text) {
  const auto json = nlohmann::json::parse(json_text, nullptr, /*allow_exceptions=*/false);
  const JsonFields fields(json, "config.json");
  for (const auto& [key, value] : {std::pair{"model_type", "bert"},
                                   {"hidden_act", "gelu"},
                                   {"position_embedding_type", "absolute"}}) {
    if (fields.Get<std::string>(key, value) != value) {
      fields.Reject(key, fmt::format("must be {}", value), ErrorCode::kUnsupported);
    }
  }
  const auto get_size = [&](const std::string& key, int divisor) {
    const int size = fields.Get<int>(key);
    if (size <= 0 || size % divisor != 0) {
      fields.Reject(key, fmt::format("must be a positive multiple of {}", divisor),
                    ErrorCode::kUnsupported);
    }
    return size;
  };
  const EncoderConfig config{.layer_count = get_size("num_hidden_layers", 1),
                             .hidden_size = get_size("hidden_size", kHadamardSize),
                             .feed_forward_size = get_size("intermediate_size", kHadamardSize),
                             .head_count = get_size("num_attention_heads", 1),
                             .vocabulary_size = get_size("vocab_size", 1),
                             .max_position_count = get_size("max_position_embeddings", 2),
                             .token_type_count = get_size("type_vocab_size", 1),
                             .norm_epsilon = fields.Get<float>("layer_norm_eps")};
  SEQSPLIT_RETURN_IF_ERROR(fields.GetStatus());
  const int head_size = config.hidden_size / config.head_count;
  if (config.hidden_size % config.head_count != 0 || head_size % 8 != 0 ||
      head_size > kMaxEncoderHeadSize) {
    return MakeError(
        ErrorCode::kUnsupported,
        "config.json: hidden_size / num_attention_heads must be a multiple of 8 up to {}",
        kMaxEncoderHeadSize);
  }
  return config;
}

Status ValidateEncoderConfig(std::string_view json_text) {
  SEQSPLIT_RETURN_IF_ERROR(ParseEncoderConfig(json_text));
  return {};
}

// Its tokens are the letters and digits, and their pairs.
EncoderCheckpoint BuildRandomEncoderCheckpoint() {
  constexpr std::string_view kAlphabet = "abcdefghijklmnopqrstuvwxyz0123456789";
  nlohmann::json vocabulary = {{"[UNK]", 0}, {"[CLS]", 1}, {"[SEP]", 2}};
  for (const std::string prefix : {"", "##"}) {
    for (const char first : kAlphabet) {
      vocabulary.emplace(prefix + first, vocabulary.size());
      for (const char second : kAlphabet) {
        vocabulary.emplace(prefix + first + second, vocabulary.size());
      }
    }
  }
  const nlohmann::json tokenizer = {{"normalizer", {{"lowercase", true}}},
                                    {"model", {{"type", "WordPiece"}, {"vocab", vocabulary}}}};
  return {.config = {.layer_count = 1,
                     .hidden_size = 64,
                     .feed_forward_size = 64,
                     .head_count = 2,
                     .vocabulary_size = static_cast<int>(vocabulary.size()),
                     .max_position_count = 128,
                     .token_type_count = 1,
                     .norm_epsilon = 1e-12F},
          .tokenizer_json = tokenizer.dump()};
}

}  // namespace

Result<Tensor> EncoderCheckpoint::GetTensor(const std::string& name,
                                            const std::vector<int64_t>& shape) const {
  if (files.empty()) {
    Tensor tensor{.type = TensorType::kRandom,
                  .shape = shape,
                  .random_center = name.ends_with("LayerNorm.weight") ? 1.0F : 0.0F,
                  .random_radius = name.contains("word_embeddings") ? 1.0F : 0.02F};
    std::memcpy(&tensor.random_seed, ComputeSha256(name).data(), sizeof(tensor.random_seed));
    return tensor;
  }
  const auto entry = tensors.find(name);
  if (entry == tensors.end() || entry->second.shape != shape) {
    return MakeError(ErrorCode::kDataCorrupt, "model.safetensors has no tensor {} of shape {}",
                     name, shape);
  }
  return entry->second;
}

Result<EncoderCheckpoint> OpenEncoderCheckpoint(const std::string& name_or_path,
                                                const LoadOptions& options) {
  if (name_or_path == kRandomEncoderName) return BuildRandomEncoderCheckpoint();
  SEQSPLIT_ASSIGN_OR_RETURN(const std::filesystem::path directory,
                            ResolveModelPath(name_or_path, options, ValidateEncoderConfig));
  EncoderCheckpoint checkpoint;
  std::vector<MappedFile>& metadata_files = checkpoint.mappings.metadata_files;
  for (const char* name : {"config.json", "tokenizer.json"}) {
    SEQSPLIT_ASSIGN_OR_RETURN(MappedFile file, MappedFile::Open(directory / name));
    metadata_files.push_back(std::move(file));
  }
  SEQSPLIT_ASSIGN_OR_RETURN(checkpoint.config, ParseEncoderConfig(metadata_files[0].GetBytes()));
  checkpoint.tokenizer_json = metadata_files[1].GetBytes();
  SEQSPLIT_RETURN_IF_ERROR(AddWeightFile(directory / "model.safetensors", ParseSafetensors,
                                         checkpoint.tensors, checkpoint.mappings));
  ThreadPool pool(1);
  checkpoint.files =
      HashModelFiles(pool, checkpoint.mappings, GetCacheDirectory(options) / "hashes",
                     HashSource::kFileContents)
          .files;
  SEQSPLIT_RETURN_IF_ERROR(CheckDownloadedFiles(checkpoint.files));
  return checkpoint;
}

std::string ComputeEncoderHash(std::span<const ModelFile> files) {
  std::set<std::string> hashes;
  for (const ModelFile& file : files) hashes.insert(file.sha256);
  Sha256 digest;
  for (const std::string& hash : hashes) digest.Update(hash);
  return digest.Finish();
}

Status DownloadDefaultEncoder(const LoadOptions& options, const std::stop_token& stop) {
  HubSettings settings = ReadHubSettings();
  settings.stop = stop;
  SEQSPLIT_RETURN_IF_ERROR(FetchHubModel(std::string(kDefaultEncoderName),
                                         GetCacheDirectory(options) / "models", settings,
                                         ValidateEncoderConfig));
  return {};
}

}  // namespace seqsplit
