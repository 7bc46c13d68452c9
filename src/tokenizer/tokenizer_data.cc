#include "tokenizer/tokenizer_data.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <span>

#include "base/file.h"
#include "base/json_fields.h"
#include "tokenizer/byte_alphabet.h"
#include "tokenizer/sentence_piece.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr char kGpt2Pattern[] =
    R"('s|'t|'re|'ve|'m|'ll|'d| ?\p{L}+| ?\p{N}+| ?[^\s\p{L}\p{N}]+|\s+(?!\S)|\s+)";
constexpr char kLlama3Pattern[] =
    R"((?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?\p{L}+|\p{N}{1,3})"
    R"(| ?[^\s\p{L}\p{N}]+[\r\n]*|\s*[\r\n]+|\s+(?!\S)|\s+)";
constexpr char kTekkenPattern[] =
    R"([^\r\n\p{L}\p{N}]?[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]*[\p{Ll}\p{Lm}\p{Lo}\p{M}]+|)"
    R"([^\r\n\p{L}\p{N}]?[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]+[\p{Ll}\p{Lm}\p{Lo}\p{M}]*|)"
    R"(\p{N}| ?[^\s\p{L}\p{N}]+[\r\n/]*|\s*[\r\n]+|\s+(?!\S)|\s+)";
constexpr char kQwen2Pattern[] = R"((?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?\p{L}+|\p{N})"
                                 R"(| ?[^\s\p{L}\p{N}]+[\r\n]*|\s*[\r\n]+|\s+(?!\S)|\s+)";
constexpr char kDigitPattern[] = R"(\p{N})";

// Returns null if `object` has no such field.
const json& GetField(const json& object, std::string_view name) {
  static const json kNull;
  const auto field = object.find(name);
  return field == object.end() ? kNull : *field;
}

std::string GetString(const json& object, std::string_view name) {
  const json& field = GetField(object, name);
  return field.is_null() ? "" : field.get<std::string>();
}

std::unexpected<Error> MakeUnsupportedError(std::string_view feature) {
  return MakeError(ErrorCode::kUnsupported, "{} is not supported", feature);
}

Result<TokenId> ParseTokenId(const json& value) {
  if (!value.is_number_unsigned() || value >= kMaxVocabularySize) {
    return MakeError(ErrorCode::kDataCorrupt, "a token ID is not an integer in [0, {})",
                     kMaxVocabularySize);
  }
  return value.get<TokenId>();
}

Status ParseModel(const json& model, TokenizerData& data) {
  const std::string type = GetString(model, "type");
  if (type != "BPE") return MakeUnsupportedError(fmt::format("model type \"{}\"", type));
  if (GetField(model, "byte_fallback") == true) {
    data.vocabulary_format = VocabularyFormat::kSentencePiece;
  }
  for (const char* name : {"continuing_subword_prefix", "end_of_word_suffix"}) {
    if (!GetString(model, name).empty()) return MakeUnsupportedError(name);
  }
  data.pre_tokenizer.ignores_merges = GetField(model, "ignore_merges") == true;
  for (const auto& [text, value] : model.at("vocab").get_ref<const json::object_t&>()) {
    SEQSPLIT_ASSIGN_OR_RETURN(const TokenId token_id, ParseTokenId(value));
    if (token_id >= std::ssize(data.vocabulary)) data.vocabulary.resize(token_id + 1);
    data.vocabulary[token_id] = text;
  }
  for (const json& merge : model.at("merges")) {
    if (merge.is_array()) {
      data.merges.emplace_back(merge.at(0).get<std::string>(), merge.at(1).get<std::string>());
    } else {
      const auto& text = merge.get_ref<const std::string&>();
      const size_t separator = text.find(' ');
      data.merges.emplace_back(text.substr(0, separator), text.substr(separator + 1));
    }
  }
  return {};
}

Status ParsePreTokenizerStep(const json& step, std::vector<std::string>& patterns) {
  const std::string type = GetString(step, "type");
  if (type == "ByteLevel") {
    if (step.at("add_prefix_space") == true) return MakeUnsupportedError("add_prefix_space");
    if (GetField(step, "use_regex") != false) patterns.emplace_back(kGpt2Pattern);
  } else if (type == "Digits") {
    patterns.push_back(std::string(kDigitPattern) +
                       (step.at("individual_digits") == true ? "" : "+"));
  } else if (type == "Split") {
    const auto pattern = step.at("pattern").at("Regex").get<std::string>();
    const std::string behavior = GetString(step, "behavior");
    // Removing the gaps between matches changes nothing if the pattern matches every character.
    const bool removes_nothing = behavior == "Removed" && step.at("invert") == true &&
                                 (pattern == kLlama3Pattern || pattern == kQwen2Pattern);
    if (behavior != "Isolated" && !removes_nothing) {
      return MakeUnsupportedError(fmt::format("Split behavior \"{}\"", behavior));
    }
    patterns.push_back(pattern);
  } else {
    return MakeUnsupportedError(fmt::format("pre-tokenizer \"{}\"", type));
  }
  return {};
}

Status ParsePreTokenizer(const json& file, PreTokenizer& pre_tokenizer) {
  const json& normalizer = GetField(file, "normalizer");
  const std::string normalizer_type = GetString(normalizer, "type");
  pre_tokenizer.normalizes_to_nfc = normalizer_type == "NFC";
  const bool is_identity = normalizer.is_null() ||
                           (normalizer_type == "Sequence" && normalizer.at("normalizers").empty());
  if (!is_identity && !pre_tokenizer.normalizes_to_nfc) {
    return MakeUnsupportedError(fmt::format("normalizer \"{}\"", normalizer_type));
  }
  const json& root = GetField(file, "pre_tokenizer");
  const std::span<const json> steps =
      GetString(root, "type") == "Sequence"
          ? std::span(root.at("pretokenizers").get_ref<const json::array_t&>())
          : std::span(&root, 1);
  const auto byte_level_step = std::ranges::find_if(
      steps, [](const json& step) { return GetField(step, "type") == "ByteLevel"; });
  if (steps.end() - byte_level_step != 1) {
    return MakeUnsupportedError("a pre-tokenizer that does not end with its only ByteLevel step");
  }
  for (const json& step : steps) {
    SEQSPLIT_RETURN_IF_ERROR(ParsePreTokenizerStep(step, pre_tokenizer.split_patterns));
  }
  return {};
}

// Accepts only Gemma's steps, which replace each space and do not split the text.
Status ValidateSentencePieceSteps(const json& file) {
  const json space_pattern = {{"String", " "}};
  const json space_replacement = {
      {"type", "Replace"}, {"pattern", space_pattern}, {"content", kSpaceMarker}};
  const json& split = GetField(file, "pre_tokenizer");
  // The normalizer runs first, so a split at spaces finds none.
  const bool has_no_split = split.is_null() || (GetField(split, "type") == "Split" &&
                                                GetField(split, "pattern") == space_pattern &&
                                                GetField(split, "invert") != true);
  if (GetField(file, "normalizer") != space_replacement || !has_no_split ||
      GetField(file.at("model"), "ignore_merges") == true) {
    return MakeUnsupportedError(
        "SentencePiece BPE with a space prefix, a further normalizer, a pre-tokenizer or "
        "ignore_merges");
  }
  return {};
}

Status ParseAddedToken(const json& token_id_value, const json& token, TokenizerData& data) {
  SEQSPLIT_ASSIGN_OR_RETURN(const TokenId token_id, ParseTokenId(token_id_value));
  for (const char* name : {"lstrip", "rstrip", "single_word"}) {
    if (GetField(token, name) == true) {
      return MakeUnsupportedError(fmt::format("{} of added token {}", name, token_id));
    }
  }
  data.added_tokens.push_back(
      {token_id, GetString(token, "content"), GetField(token, "special") == true});
  return {};
}

Status ParseTemplateProcessor(const json& processor, TokenizerData& data) {
  std::vector<TokenId> prefix;
  bool follows_text = false;
  for (const json& piece : processor.at("single")) {
    follows_text = follows_text || piece.contains("Sequence");
    if (!piece.contains("SpecialToken")) continue;
    const std::string name = GetString(piece["SpecialToken"], "id");
    for (const json& value : processor.at("special_tokens").at(name).at("ids")) {
      SEQSPLIT_ASSIGN_OR_RETURN((follows_text ? data.raw_prompt_suffix : prefix).emplace_back(),
                                ParseTokenId(value));
    }
  }
  data.raw_prompt_prefix.insert(data.raw_prompt_prefix.begin(), prefix.begin(), prefix.end());
  return {};
}

// Beside tokenizer.json, `transformers` ignores add_bos_token and add_eos_token of
// tokenizer_config.json.
Status ParsePostProcessor(const json& processor, TokenizerData& data) {
  if (processor.is_null()) return {};
  const std::string type = GetString(processor, "type");
  if (type == "ByteLevel") return {};  // It changes only offsets.
  if (type == "TemplateProcessing") return ParseTemplateProcessor(processor, data);
  if (type != "Sequence") return MakeUnsupportedError(fmt::format("post-processor \"{}\"", type));
  for (const json& step : processor.at("processors")) {
    SEQSPLIT_RETURN_IF_ERROR(ParsePostProcessor(step, data));
  }
  return {};
}

Status ParseTokenizerFile(const json& file, TokenizerData& data) {
  SEQSPLIT_RETURN_IF_ERROR(ParseModel(file.at("model"), data));
  SEQSPLIT_RETURN_IF_ERROR(data.vocabulary_format == VocabularyFormat::kSentencePiece
                               ? ValidateSentencePieceSteps(file)
                               : ParsePreTokenizer(file, data.pre_tokenizer));
  for (const json& token : GetField(file, "added_tokens")) {
    SEQSPLIT_RETURN_IF_ERROR(ParseAddedToken(token.at("id"), token, data));
  }
  return ParsePostProcessor(GetField(file, "post_processor"), data);
}

Status ParseTokenizerConfig(const json& config, TokenizerData& data) {
  const auto get_token_text = [&](std::string_view name) {
    const json& token = GetField(config, name);
    return token.is_object() ? GetString(token, "content") : GetString(config, name);
  };
  data.bos_token = get_token_text("bos_token");
  data.eos_token = get_token_text("eos_token");
  for (const char* name : {"pad_token", "unk_token", "sep_token", "cls_token", "mask_token"}) {
    data.other_named_tokens[name] = get_token_text(name);
  }
  for (const auto& [key, token] : GetField(config, "added_tokens_decoder").items()) {
    SEQSPLIT_RETURN_IF_ERROR(ParseAddedToken(json::parse(key), token, data));
  }
  const json& templates = GetField(config, "chat_template");
  if (!templates.is_array()) {
    data.chat_template = GetString(config, "chat_template");
    return {};
  }
  for (const json& entry : templates) {
    if (GetString(entry, "name") == "default") data.chat_template = GetString(entry, "template");
  }
  return {};
}

Status ParseEndOfSequenceTokens(const json& config, TokenizerData& data) {
  // Iteration visits nothing for null, and the value itself for a number.
  for (const json& value : GetField(config, "eos_token_id")) {
    SEQSPLIT_ASSIGN_OR_RETURN(const TokenId token_id, ParseTokenId(value));
    data.end_of_sequence_tokens.push_back(token_id);
  }
  // A multimodal checkpoint nests the language model's configuration.
  const json& text_config = GetField(config, "text_config");
  if (text_config.is_null()) return {};
  return ParseEndOfSequenceTokens({{"eos_token_id", GetField(text_config, "eos_token_id")}}, data);
}

Status ParseGenerationConfig(const json& config, TokenizerData& data) {
  const JsonFields fields(config, "sampling");
  ParseSuppressedTokens(fields, "suppress_tokens", data);
  SamplingDefaults& defaults = data.sampling_defaults;
  if (fields.Get("do_sample", fields.Contains("temperature"))) {
    defaults.temperature = fields.Get("temperature", 1.0F);
  }
  defaults.top_p = fields.Get("top_p", defaults.top_p);
  defaults.top_k = std::max(0, fields.Get("top_k", defaults.top_k));
  defaults.min_p = fields.Get("min_p", defaults.min_p);
  defaults.repetition_penalty = fields.Get("repetition_penalty", defaults.repetition_penalty);
  SEQSPLIT_RETURN_IF_ERROR(fields.GetStatus());
  SEQSPLIT_RETURN_IF_ERROR(ValidateSamplingDefaults(defaults));
  return ParseEndOfSequenceTokens(config, data);
}

Status ReadJsonFile(const std::filesystem::path& path, Status (*parse)(const json&, TokenizerData&),
                    TokenizerData& data) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string contents, ReadFile(path));
  Status status;
  try {
    status = parse(json::parse(contents), data);
  } catch (const json::exception& exception) {
    status = MakeError(ErrorCode::kDataCorrupt, "{}", exception.what());
  }
  if (status) return {};
  return MakeError(status.error().code, "{}: {}", path.string(), status.error().message);
}

}  // namespace

Status ValidateSamplingDefaults(const SamplingDefaults& defaults) {
  const auto& [temperature, top_p, top_k, min_p, repetition_penalty] = defaults;
  if (temperature >= 0 && top_p >= 0 && top_p <= 1 && top_k >= 0 && min_p >= 0 && min_p <= 1 &&
      repetition_penalty > 0) {
    return {};
  }
  return MakeError(ErrorCode::kDataCorrupt,
                   "invalid default sampling: temperature {}, top_p {}, top_k {}, min_p {}, "
                   "repetition_penalty {}",
                   temperature, top_p, top_k, min_p, repetition_penalty);
}

void ParseSuppressedTokens(const JsonFields& fields, const std::string& key, TokenizerData& data) {
  if (data.vocabulary_format == VocabularyFormat::kByteLevel) return;
  data.suppressed_tokens = fields.Get<std::vector<TokenId>>(key, {});
  if (std::ranges::any_of(data.suppressed_tokens, [](TokenId token_id) { return token_id < 0; })) {
    fields.Reject(key, "has a negative token ID");
  }
}

Result<TokenizerData> ReadTokenizerData(const std::filesystem::path& model_directory) {
  TokenizerData data;
  SEQSPLIT_RETURN_IF_ERROR(
      ReadJsonFile(model_directory / "tokenizer.json", ParseTokenizerFile, data));
  for (const auto& [name, parse] : {std::pair{"tokenizer_config.json", &ParseTokenizerConfig},
                                    {"generation_config.json", &ParseGenerationConfig},
                                    {"config.json", &ParseEndOfSequenceTokens}}) {
    const Status status = ReadJsonFile(model_directory / name, parse, data);
    if (!status && status.error().code != ErrorCode::kNotFound) {
      return std::unexpected(status.error());
    }
  }
  Result<std::string> chat_template = ReadFile(model_directory / "chat_template.jinja");
  if (chat_template) {
    data.chat_template = *std::move(chat_template);
  } else if (chat_template.error().code != ErrorCode::kNotFound) {
    return std::unexpected(chat_template.error());
  }
  return data;
}

Result<PreTokenizer> GetNamedPreTokenizer(std::string_view name) {
  // llama.cpp labels Llama 3's vocabulary "smaug-bpe" in SmolLM3 and in some fine-tuned models.
  if (name == "llama3" || name == "llama-v3" || name == "llama-bpe" || name == "smaug-bpe") {
    return PreTokenizer{.split_patterns = {kLlama3Pattern}, .ignores_merges = true};
  }
  if (name == "tekken") {  // Mistral.
    return PreTokenizer{.split_patterns = {kTekkenPattern}, .ignores_merges = true};
  }
  if (name == "dbrx") return PreTokenizer{.split_patterns = {kLlama3Pattern}};  // Granite 4.
  if (name == "qwen2" || name == "deepseek-r1-qwen") {
    return PreTokenizer{.normalizes_to_nfc = true, .split_patterns = {kQwen2Pattern}};
  }
  if (name == "smollm" || name == "starcoder") {
    return PreTokenizer{.split_patterns = {kDigitPattern, kGpt2Pattern}};
  }
  // "refact" is Granite 3, whose tokenizer.json has no digit split, although llama.cpp adds one.
  if (name == "refact") {
    return PreTokenizer{.split_patterns = {kDigitPattern, kGpt2Pattern},
                        .skipped_pattern_count = 1};
  }
  if (name == "gpt-2") return PreTokenizer{.split_patterns = {kGpt2Pattern}};
  return MakeUnsupportedError(fmt::format("pre-tokenizer \"{}\"", name));
}

TokenizerData BuildByteTokenizerData() {
  TokenizerData data{.added_tokens = {{256, "<|im_start|>", true}, {257, "<|im_end|>", true}},
                     .pre_tokenizer = {.split_patterns = {"(?s:.)"}},
                     .chat_template =
                         "{% for message in messages %}"
                         "<|im_start|>{{ message.role }}\n{{ message.content }}<|im_end|>\n"
                         "{% endfor %}{{ '<|im_start|>assistant\\n' }}",
                     .eos_token = "<|im_end|>"};
  for (int byte = 0; byte < 256; ++byte) {
    data.vocabulary.push_back(EncodeByteAlphabet(std::string(1, static_cast<char>(byte))));
  }
  return data;
}

}  // namespace seqsplit
