#include "model/model.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>

#include "model/gguf_checkpoint.h"
#include "model/hub_download.h"
#include "model/hugging_face_checkpoint.h"
#include "model/hugging_face_config.h"
#include "model/model_hash.h"
#include "model/random_checkpoint.h"
#include "model/weight_cache.h"
#include "model/weight_checksums.h"
#include "model/weight_converter.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kRandomPrefix = "random:";

Status ValidateConfig(std::string_view config_text) {
  SEQSPLIT_RETURN_IF_ERROR(ParseHuggingFaceConfig(config_text));
  return {};
}

Result<TokenizerData> ReadModelTokenizer(const std::string& name, const LoadOptions& options);

Result<Checkpoint> OpenCheckpoint(const std::string& name, const LoadOptions& options) {
  if (name.starts_with(kRandomPrefix)) {
    return BuildRandomCheckpoint(
        name.substr(kRandomPrefix.size()),
        [&](const std::string& other_name) { return ReadModelTokenizer(other_name, options); });
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const fs::path path, ResolveModelPath(name, options, ValidateConfig));
  std::error_code ignored;
  return fs::is_directory(path, ignored) ? OpenHuggingFaceCheckpoint(fs::absolute(path, ignored))
                                         : OpenGgufCheckpoint(fs::absolute(path, ignored));
}

Result<TokenizerData> ReadModelTokenizer(const std::string& name, const LoadOptions& options) {
  if (std::error_code ignored; fs::is_directory(name, ignored)) return ReadTokenizerData(name);
  SEQSPLIT_ASSIGN_OR_RETURN(Checkpoint checkpoint, OpenCheckpoint(name, options));
  return std::move(checkpoint.tokenizer_data);
}

WeightFormat GetWeightFormat(const LoadOptions& options) {
  if (options.weight_bit_count == 8) return WeightFormat::kInt8;
  return options.weight_bit_count == 5 ? WeightFormat::kInt5 : WeightFormat::kInt4;
}

// The steps of one LoadModel or ReadModelShape call.
class ModelLoader {
 public:
  ModelLoader(const std::string& name, const LoadOptions& options)
      : name_(name), options_(options), pool_(std::max(options.thread_count, 1)) {}

  Result<ModelShape> ReadShape() {
    if (std::ranges::count(kWeightBitCounts, options_.weight_bit_count) == 0) {
      return MakeError(ErrorCode::kUnsupported, "weight_bit_count {} is not 4, 5 or 8",
                       options_.weight_bit_count);
    }
    SEQSPLIT_ASSIGN_OR_RETURN(checkpoint_, OpenCheckpoint(name_, options_));
    checkpoint_.config.shape.weight_bit_count = options_.weight_bit_count;
    SEQSPLIT_RETURN_IF_ERROR(ComputeHashes(HashSource::kStoredIfUnchanged));
    return checkpoint_.config.shape;
  }

  Result<std::vector<ModelFile>> ListFiles() {
    SEQSPLIT_RETURN_IF_ERROR(ReadShape());
    return hashed_.files;
  }

  Result<std::shared_ptr<const Model>> Load() {
    SEQSPLIT_ASSIGN_OR_RETURN(const ModelShape shape, ReadShape());
    SEQSPLIT_ASSIGN_OR_RETURN(Tokenizer tokenizer, Tokenizer::Create(checkpoint_.tokenizer_data));
    if (tokenizer.GetVocabularySize() > shape.vocabulary_size) {
      return MakeError(ErrorCode::kDataCorrupt, "the tokenizer has {} tokens, but the weights {}",
                       tokenizer.GetVocabularySize(), shape.vocabulary_size);
    }
    SEQSPLIT_ASSIGN_OR_RETURN(ModelWeights weights, LoadWeights());
    weights.digest = ComputeWeightDigest(pool_, weights.memory);
    return std::make_shared<const Model>(Model{name_, checkpoint_.config, std::move(tokenizer),
                                               std::move(weights), std::move(hashed_.files)});
  }

 private:
  Status ComputeHashes(HashSource source) {
    hashed_ = HashModelFiles(pool_, checkpoint_, GetCacheDirectory(options_) / "hashes", source);
    checkpoint_.config.shape.model_hash = ComputeModelHash(checkpoint_, hashed_.files);
    return CheckDownloadedFiles(hashed_.files);
  }

  Result<ModelWeights> LoadWeights() {
    ModelWeights weights;
    WeightConverter converter(checkpoint_, GetWeightFormat(options_), weights);
    SEQSPLIT_RETURN_IF_ERROR(converter.Allocate());
    if (checkpoint_.weight_files.empty()) {
      SEQSPLIT_RETURN_IF_ERROR(converter.Convert(pool_));
      return weights;
    }

    const std::string layout_hash = converter.ComputeLayoutHash(pool_);
    const auto get_cache_path = [&] {
      return GetCacheDirectory(options_) / "weights" /
             fmt::format("{}-{}", checkpoint_.config.shape.model_hash, layout_hash);
    };
    Status read_status = ReadWeightCache(pool_, get_cache_path(), weights.memory);
    if (read_status && !AreAllWeightsIntact(pool_, weights)) {
      read_status = MakeError(ErrorCode::kDataCorrupt, "{} was written with a wrong weight",
                              get_cache_path().string());
    }
    if (read_status) {
      weights.cache_path = get_cache_path();
      return weights;
    }
    if (read_status.error().code != ErrorCode::kNotFound) {
      spdlog::warn("{}; converting the weights again", read_status.error().message);
    }

    // A stored hash misses damage that left the timestamps alone, so it must not key a conversion.
    if (hashed_.uses_stored_hash) {
      SEQSPLIT_RETURN_IF_ERROR(ComputeHashes(HashSource::kFileContents));
    }
    SEQSPLIT_RETURN_IF_ERROR(converter.Convert(pool_));
    for (const MappedFile& file : checkpoint_.weight_files) {
      SEQSPLIT_RETURN_IF_ERROR(file.CheckUnchanged());
    }
    if (const Status status = WriteWeightCache(pool_, get_cache_path(), weights.memory); !status) {
      spdlog::warn("The converted weights are not cached: {}", status.error().message);
    }
    return weights;
  }

  std::string name_;
  LoadOptions options_;
  ThreadPool pool_;
  Checkpoint checkpoint_;
  HashedFiles hashed_;
};

template <typename Value>
Result<Value> AddModelName(const std::string& name, Result<Value> result) {
  if (result) return result;
  return MakeError(result.error().code, "model {}: {}", name, result.error().message);
}

}  // namespace

fs::path GetDefaultCacheDirectory() {
  for (const auto& [variable, suffix] : {std::pair{"SEQSPLIT_CACHE_DIR", ""},
                                         {"XDG_CACHE_HOME", "/seqsplit"},
                                         {"HOME", "/.cache/seqsplit"}}) {
    if (const char* value = std::getenv(variable); value && *value)
      return std::string(value) + suffix;
  }
  return "/var/cache/seqsplit";
}

Result<std::shared_ptr<const Model>> LoadModel(const std::string& name_or_path,
                                               const LoadOptions& options) {
  return AddModelName(name_or_path, ModelLoader(name_or_path, options).Load());
}

Result<ModelShape> ReadModelShape(const std::string& name_or_path, const LoadOptions& options) {
  return AddModelName(name_or_path, ModelLoader(name_or_path, options).ReadShape());
}

Result<std::vector<ModelFile>> ListModelFiles(const std::string& name_or_path,
                                              const LoadOptions& options) {
  return AddModelName(name_or_path, ModelLoader(name_or_path, options).ListFiles());
}

Result<int64_t> CountWeightBytes(const std::string& name_or_path, const LoadOptions& options) {
  SEQSPLIT_ASSIGN_OR_RETURN(const Checkpoint checkpoint,
                            AddModelName(name_or_path, OpenCheckpoint(name_or_path, options)));
  ModelWeights weights;
  return WeightConverter(checkpoint, GetWeightFormat(options), weights).GetByteCount();
}

Result<Tokenizer> LoadTokenizer(const std::string& name_or_path, const LoadOptions& options) {
  SEQSPLIT_ASSIGN_OR_RETURN(const TokenizerData data,
                            AddModelName(name_or_path, ReadModelTokenizer(name_or_path, options)));
  return AddModelName(name_or_path, Tokenizer::Create(data));
}

}  // namespace seqsplit
