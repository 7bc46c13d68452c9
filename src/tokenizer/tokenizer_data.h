#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/error.h"
#include "base/token_id.h"

namespace seqsplit {

class JsonFields;

inline constexpr int kMaxVocabularySize = 1 << 21;

// A token that is matched literally, before pre-tokenization.
struct AddedToken {
  TokenId token_id = 0;
  std::string text;
  bool is_control = false;  // "special" in tokenizer.json. Only a chat template can produce it.
};

// The steps between added-token matching and the BPE merges.
struct PreTokenizer {
  bool normalizes_to_nfc = false;
  // Regular expressions, applied in order. Each match and each gap between matches is a piece.
  std::vector<std::string> split_patterns;
  bool ignores_merges = false;  // A piece that is in the vocabulary is one token.
  // The leading patterns that are not applied. They remain because stored model hashes cover them.
  int skipped_pattern_count = 0;
};

// The sampling settings that a model's authors recommend. The default values are greedy decoding.
struct SamplingDefaults {
  float temperature = 0;
  float top_p = 1;
  int top_k = 0;
  float min_p = 0;
  float repetition_penalty = 1;
};

// Fails with kDataCorrupt if a value is outside the range that sampling accepts.
Status ValidateSamplingDefaults(const SamplingDefaults& defaults);

enum class VocabularyFormat : uint8_t {
  kByteLevel,      // See byte_alphabet.h. Merges start from bytes.
  kSentencePiece,  // See sentence_piece.h. Merges start from characters.
};

// A BPE tokenizer as plain data, independent of the file format.
struct TokenizerData {
  VocabularyFormat vocabulary_format = VocabularyFormat::kByteLevel;
  // Indexed by token ID, as tokenizer.json stores it. The entry of an added token is ignored and
  // may be absent. Unused IDs are empty.
  std::vector<std::string> vocabulary;
  std::vector<std::pair<std::string, std::string>> merges;  // Highest priority first.
  std::vector<AddedToken> added_tokens;
  PreTokenizer pre_tokenizer;
  std::string chat_template;  // Jinja source. Empty if the model has none.
  std::string bos_token;      // The values of the template variables with these names.
  std::string eos_token;
  std::map<std::string, std::string> other_named_tokens;  // Such as "pad_token".
  bool adds_bos_token = false;  // A prompt starts with `bos_token`, even if the template omits it.
  // The post-processor of tokenizer.json puts these around a prompt that has no chat template.
  std::vector<TokenId> raw_prompt_prefix;
  std::vector<TokenId> raw_prompt_suffix;
  SamplingDefaults sampling_defaults;
  // The tokens that end a response, in addition to `eos_token`.
  std::vector<TokenId> end_of_sequence_tokens;
  // Further such tokens, which the model hash covers only as part of their GGUF file.
  std::vector<TokenId> gguf_end_tokens;
  std::vector<TokenId> suppressed_tokens;  // Never sampled, such as those that start an image.
};

// Sets data.suppressed_tokens from the list `key`. A byte-level vocabulary gets none, because
// stored records of such models were sampled without them.
void ParseSuppressedTokens(const JsonFields& fields, const std::string& key, TokenizerData& data);

// Reads tokenizer.json from a Hugging Face model directory and, where present,
// tokenizer_config.json, chat_template.jinja, generation_config.json and config.json. Fails with
// kNotFound, kDataCorrupt, or kUnsupported; the message names the file and the missing feature.
Result<TokenizerData> ReadTokenizerData(const std::filesystem::path& model_directory);

// Returns the pre-tokenizer for a value of GGUF's `tokenizer.ggml.pre`, or kUnsupported.
Result<PreTokenizer> GetNamedPreTokenizer(std::string_view name);

// Returns the data of a tokenizer for random-weight models and tests, with a ChatML template. IDs 0
// to 255 are the bytes, 256 is <|im_start|>, and 257 is <|im_end|>, which ends a response.
TokenizerData BuildByteTokenizerData();

}  // namespace seqsplit
