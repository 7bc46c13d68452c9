#include "selection/word_piece.h"

#include <utf8proc.h>

#include <algorithm>
#include <array>

#include "base/json_fields.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

constexpr int kMaxWordCharacterCount = 100;
constexpr char kStartToken[] = "[CLS]";
constexpr char kEndToken[] = "[SEP]";
constexpr char kUnknownToken[] = "[UNK]";

enum class CharacterClass { kIgnored, kSpace, kSingleWord, kWordPart };

bool IsCjkIdeograph(int32_t code_point) {
  // The ranges of BertNormalizer in Hugging Face's `tokenizers`.
  constexpr std::pair<int32_t, int32_t> kRanges[] = {
      {0x3400, 0x4DBF},   {0x4E00, 0x9FFF},   {0xF900, 0xFAFF},  {0x20000, 0x2A6DF},
      {0x2A700, 0x2B81F}, {0x2B920, 0x2CEAF}, {0x2F800, 0x2FA1F}};
  return std::ranges::any_of(kRanges, [&](const auto& range) {
    return range.first <= code_point && code_point <= range.second;
  });
}

CharacterClass ClassifyCharacter(int32_t code_point) {
  if (code_point == '\t' || code_point == '\n' || code_point == '\r') return CharacterClass::kSpace;
  const utf8proc_category_t category = utf8proc_category(code_point);
  if (code_point == 0xFFFD || category >= UTF8PROC_CATEGORY_CC ||
      category == UTF8PROC_CATEGORY_MN) {
    return CharacterClass::kIgnored;
  }
  if (category >= UTF8PROC_CATEGORY_ZS) return CharacterClass::kSpace;
  // ASCII symbols count as punctuation.
  const auto last_category = code_point < 0x80 ? UTF8PROC_CATEGORY_SO : UTF8PROC_CATEGORY_PO;
  const bool is_punctuation = UTF8PROC_CATEGORY_PC <= category && category <= last_category;
  return is_punctuation || IsCjkIdeograph(code_point) ? CharacterClass::kSingleWord
                                                      : CharacterClass::kWordPart;
}

bool StartsCharacter(char byte) { return (byte & 0xC0) != 0x80; }

}  // namespace

Result<WordPieceTokenizer> WordPieceTokenizer::Parse(std::string_view json_text,
                                                     int vocabulary_size) {
  const auto json = nlohmann::json::parse(json_text, nullptr, /*allow_exceptions=*/false);
  const JsonFields fields(json, "tokenizer.json");
  const JsonFields model = fields.GetObject("model");
  if (model.Get<std::string>("type") != "WordPiece") {
    model.Reject("type", "must be WordPiece", ErrorCode::kUnsupported);
  }
  if (const JsonFields normalizer = fields.GetObject("normalizer");
      !normalizer.Get<bool>("lowercase")) {
    normalizer.Reject("lowercase", "must be true", ErrorCode::kUnsupported);
  }
  const JsonFields vocabulary = model.GetObject("vocab");
  for (const char* text : {kStartToken, kEndToken, kUnknownToken}) vocabulary.Get<TokenId>(text);
  SEQSPLIT_RETURN_IF_ERROR(fields.GetStatus());

  WordPieceTokenizer tokenizer;
  for (const auto& entry : model.GetJson("vocab").items()) {
    const auto token_id = vocabulary.Get<TokenId>(entry.key());
    if (token_id < 0 || token_id >= vocabulary_size) {
      vocabulary.Reject(entry.key(), fmt::format("must be below vocab_size {}", vocabulary_size));
    }
    tokenizer.token_ids_.emplace(entry.key(), token_id);
  }
  SEQSPLIT_RETURN_IF_ERROR(fields.GetStatus());
  return tokenizer;
}

void WordPieceTokenizer::FlushWord(std::string& word, std::vector<TokenId>& token_ids) const {
  const size_t initial_token_count = token_ids.size();
  bool is_known = std::ranges::count_if(word, StartsCharacter) <= kMaxWordCharacterCount;
  for (size_t begin = 0; is_known && begin < word.size();) {
    std::string piece = begin == 0 ? "" : "##";
    const size_t prefix_size = piece.size();
    piece.append(word, begin);
    while (piece.size() > prefix_size && !token_ids_.contains(piece)) piece.pop_back();
    is_known = piece.size() > prefix_size;
    if (is_known) token_ids.push_back(token_ids_.at(piece));
    begin += piece.size() - prefix_size;
  }
  if (!is_known) {
    token_ids.resize(initial_token_count);
    token_ids.push_back(token_ids_.at(kUnknownToken));
  }
  word.clear();
}

std::vector<TokenId> WordPieceTokenizer::EncodeText(std::string_view text,
                                                    int max_token_count) const {
  std::vector<TokenId> token_ids = {token_ids_.at(kStartToken)};
  std::string word;
  while (!text.empty() && std::ssize(token_ids) < max_token_count) {
    const Character character = DecodeCharacter(text);
    text.remove_prefix(character.byte_count);
    std::array<utf8proc_int32_t, 4> parts{};  // The longest canonical decomposition.
    const auto part_count = utf8proc_decompose_char(character.code_point, parts.data(),
                                                    parts.size(), UTF8PROC_DECOMPOSE, nullptr);
    for (int index = 0; index < std::min(part_count, std::ssize(parts)); ++index) {
      const CharacterClass character_class = ClassifyCharacter(parts[index]);
      if (character_class == CharacterClass::kIgnored) continue;
      if (character_class != CharacterClass::kWordPart) FlushWord(word, token_ids);
      if (character_class == CharacterClass::kSpace) continue;
      word += EncodeCharacter(utf8proc_tolower(parts[index]));
      if (character_class == CharacterClass::kSingleWord) FlushWord(word, token_ids);
    }
  }
  FlushWord(word, token_ids);
  token_ids.resize(std::min<size_t>(token_ids.size(), max_token_count - 1));
  token_ids.push_back(token_ids_.at(kEndToken));
  return token_ids;
}

}  // namespace seqsplit
