#include "model/model_hash.h"

#include <type_traits>

#include "base/bytes.h"
#include "base/crypto.h"
#include "base/file.h"

namespace seqsplit {
namespace {

// Hashes a sequence of values so that no two sequences have the same encoding.
class ValueHasher {
 public:
  template <typename... Values>
  void Add(const Values&... values) {
    (AddValue(values), ...);
  }
  std::string Finish() const { return EncodeHex(ComputeSha256(encoding_).substr(0, 16)); }

 private:
  template <typename Value>
  void AddValue(const Value& value) {
    if constexpr (std::is_arithmetic_v<Value>) {
      encoding_ += ViewAsBytes(std::span(&value, 1));
    } else if constexpr (std::is_same_v<Value, std::string>) {
      AddValue(uint64_t{value.size()});
      encoding_ += value;
    } else if constexpr (std::is_same_v<Value, AddedToken>) {
      Add(value.token_id, value.text, value.is_control);
    } else if constexpr (requires { value.second; }) {
      Add(value.first, value.second);
    } else {
      AddValue(uint64_t{value.size()});
      for (const auto& element : value) AddValue(element);
    }
  }

  std::string encoding_;
};

std::string HashWeightFile(const MappedFile& file, const std::filesystem::path& hash_directory,
                           HashSource source) {
  std::error_code ignored;
  const std::string canonical_path = std::filesystem::canonical(file.GetPath(), ignored);
  const std::filesystem::path entry_path =
      hash_directory / EncodeHex(ComputeSha256(canonical_path).substr(0, 16));
  const auto format_entry = [&](const std::string& hash) {
    const std::string text = fmt::format("{} version 1 {} ", hash, file.GetVersion());
    return text + EncodeHex(ComputeSha256(text));
  };
  const std::string entry = ReadFile(entry_path).value_or("");
  std::string hash = entry.substr(0, 64);
  if (source == HashSource::kStoredIfUnchanged && entry == format_entry(hash)) return hash;

  hash = EncodeHex(ComputeSha256(file.GetBytes()));
  if (entry != format_entry(hash) && CreateDirectories(hash_directory)) {
    // A failure only costs the next start the time to hash the file.
    std::ignore = WriteFileAtomically(entry_path, format_entry(hash));
  }
  return hash;
}

}  // namespace

std::vector<ModelFile> HashModelFiles(ThreadPool& pool, const Checkpoint& checkpoint,
                                      const std::filesystem::path& hash_directory,
                                      HashSource source) {
  std::vector<ModelFile> files(checkpoint.weight_files.size());
  pool.ParallelFor(files.size(), [&](int index) {
    const MappedFile& file = checkpoint.weight_files[index];
    files[index] = {file.GetPath(), file.GetBytes().size(),
                    HashWeightFile(file, hash_directory, source)};
  });
  for (const MappedFile& file : checkpoint.metadata_files) {
    files.push_back(
        {file.GetPath(), file.GetBytes().size(), EncodeHex(ComputeSha256(file.GetBytes()))});
  }
  return files;
}

// Records and calibration tables store this hash, so the encoding must not change.
std::string ComputeModelHash(const Checkpoint& checkpoint, std::span<const ModelFile> files) {
  ValueHasher hasher;
  hasher.Add(uint64_t{checkpoint.weight_files.size()}, checkpoint.embedding.random_seed);
  for (const ModelFile& file : files.first(checkpoint.weight_files.size())) hasher.Add(file.sha256);

  const ModelConfig& config = checkpoint.config;
  const ModelShape& shape = config.shape;
  hasher.Add(shape.layer_count, shape.hidden_size, shape.feed_forward_size, shape.query_head_count,
             shape.kv_head_count, shape.head_size, shape.vocabulary_size, shape.max_position_count,
             shape.weight_bit_count);
  hasher.Add(config.norm_epsilon, config.embedding_multiplier, config.attention_multiplier,
             config.residual_multiplier, config.logit_multiplier, config.has_qkv_bias,
             config.has_output_bias, config.has_qk_norm, config.has_tied_embeddings);
  for (const double frequency : config.rope_frequencies) hasher.Add(static_cast<float>(frequency));

  const TokenizerData& tokenizer = checkpoint.tokenizer_data;
  hasher.Add(tokenizer.vocabulary, tokenizer.merges, tokenizer.added_tokens,
             tokenizer.pre_tokenizer.normalizes_to_nfc, tokenizer.pre_tokenizer.split_patterns,
             tokenizer.pre_tokenizer.ignores_merges, tokenizer.chat_template, tokenizer.bos_token,
             tokenizer.eos_token, tokenizer.end_of_sequence_tokens);
  return hasher.Finish();
}

}  // namespace seqsplit
