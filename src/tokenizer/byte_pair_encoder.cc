#include "tokenizer/byte_pair_encoder.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>
#include <queue>

#include "tokenizer/added_token_matcher.h"
#include "tokenizer/byte_alphabet.h"
#include "tokenizer/sentence_piece.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

uint64_t PackPair(uint32_t high, uint32_t low) { return uint64_t{high} << 32 | low; }

// An element of a doubly linked list over the tokens of a piece.
struct Symbol {
  static constexpr TokenId kRemoved = -1;

  TokenId token_id = 0;
  int32_t previous_index = 0;
  int32_t next_index = 0;
};

}  // namespace

Result<BytePairEncoder> BytePairEncoder::Create(const TokenizerData& data) {
  BytePairEncoder encoder;
  TokenIds token_ids(data.vocabulary.size());
  for (TokenId token_id = 0; token_id < std::ssize(data.vocabulary); ++token_id) {
    if (!data.vocabulary[token_id].empty()) token_ids[data.vocabulary[token_id]] = token_id;
  }
  // SentencePiece's merges cover added tokens too, but plain text must never produce these.
  boost::unordered_flat_set<TokenId> reserved_token_ids;
  for (const AddedToken& token : data.added_tokens) {
    if (IsReservedToken(token)) reserved_token_ids.insert(token.token_id);
  }
  encoder.merges_.reserve(data.merges.size());
  for (int32_t rank = 0; rank < std::ssize(data.merges); ++rank) {
    const auto& [left_text, right_text] = data.merges[rank];
    const auto left = token_ids.find(left_text);
    const auto right = token_ids.find(right_text);
    const auto merged = token_ids.find(left_text + right_text);
    if (left == token_ids.end() || right == token_ids.end() || merged == token_ids.end()) {
      return MakeError(ErrorCode::kDataCorrupt,
                       "tokenizer merge {} names a token that is not in the vocabulary", rank);
    }
    if (reserved_token_ids.contains(merged->second)) continue;
    encoder.merges_[PackPair(left->second, right->second)] = {rank, merged->second};
  }

  // GGUF lists added tokens in the vocabulary too. Plain text must never produce one.
  for (const AddedToken& token : data.added_tokens) token_ids.erase(token.text);
  if (data.vocabulary_format == VocabularyFormat::kSentencePiece) {
    SEQSPLIT_RETURN_IF_ERROR(encoder.IndexSentencePieceTokens(data, token_ids));
  } else {
    encoder.IndexByteLevelTokens(data, token_ids);
  }
  return encoder;
}

void BytePairEncoder::IndexByteLevelTokens(const TokenizerData& data, const TokenIds& token_ids) {
  for (const auto& [text, token_id] : token_ids) {
    std::optional<std::string> bytes = DecodeByteAlphabet(text);
    if (!bytes) continue;
    if (bytes->size() == 1) byte_tokens_[static_cast<uint8_t>(bytes->front())] = token_id;
    if (data.pre_tokenizer.ignores_merges) whole_pieces_[*std::move(bytes)] = token_id;
  }
}

Status BytePairEncoder::IndexSentencePieceTokens(const TokenizerData& data,
                                                 const TokenIds& token_ids) {
  for (const auto& [text, token_id] : token_ids) {
    if (const std::optional<uint8_t> byte = ParseByteToken(text)) {
      byte_tokens_[*byte] = token_id;
    } else if (const Character first = DecodeCharacter(text);
               first.byte_count == text.size() && text != " ") {
      character_tokens_[text == kSpaceMarker ? ' ' : first.code_point] = token_id;
    }
  }
  for (int byte = 0; byte < 256; ++byte) {
    if (!byte_tokens_[byte] && (byte >= 0x80 || !character_tokens_.contains(byte))) {
      return MakeError(ErrorCode::kDataCorrupt, "the vocabulary lacks the byte token <0x{:02X}>",
                       byte);
    }
  }
  if (!character_tokens_.contains(' ')) {
    return MakeError(ErrorCode::kDataCorrupt, "the vocabulary lacks the space marker U+2581");
  }
  for (const auto& [left, right] : data.merges) {
    is_joined_[static_cast<uint8_t>(DecodeSentencePiece(left).back())].set(
        static_cast<uint8_t>(DecodeSentencePiece(right).front()));
  }
  return {};
}

Status BytePairEncoder::SplitBetweenMerges(std::string_view text,
                                           const PieceConsumer& consume_pieces) const {
  std::vector<std::string_view> pieces;
  size_t begin = 0;
  for (size_t offset = 1; offset < text.size(); ++offset) {
    const auto byte = static_cast<uint8_t>(text[offset]);
    const bool is_inside_character = (byte & 0xC0) == 0x80;
    if (is_inside_character || is_joined_[static_cast<uint8_t>(text[offset - 1])][byte]) continue;
    pieces.push_back(text.substr(begin, offset - begin));
    begin = offset;
    if (pieces.size() < kPieceBatchSize) continue;
    SEQSPLIT_RETURN_IF_ERROR(consume_pieces(pieces));
    pieces.clear();
  }
  pieces.push_back(text.substr(begin));
  return consume_pieces(pieces);
}

template <typename Visitor>
void BytePairEncoder::VisitInitialTokens(std::string_view piece, Visitor visit) const {
  while (!piece.empty()) {
    const Character character =
        character_tokens_.empty() ? Character{.byte_count = piece.size()} : DecodeCharacter(piece);
    if (const auto token = character_tokens_.find(character.code_point);
        token != character_tokens_.end()) {
      visit(token->second);
    } else {
      for (const uint8_t byte : piece.substr(0, character.byte_count)) {
        if (const std::optional<TokenId> token_id = byte_tokens_[byte]) visit(*token_id);
      }
    }
    piece.remove_prefix(character.byte_count);
  }
}

const BytePairEncoder::Merge* BytePairEncoder::FindMerge(TokenId left, TokenId right) const {
  const auto merge = merges_.find(PackPair(left, right));
  return merge == merges_.end() ? nullptr : &merge->second;
}

void BytePairEncoder::EncodePiece(std::string_view piece, std::vector<TokenId>& token_ids) const {
  if (const auto whole = whole_pieces_.find(std::string(piece)); whole != whole_pieces_.end()) {
    token_ids.push_back(whole->second);
    return;
  }
  std::vector<Symbol> symbols;
  symbols.reserve(piece.size());
  VisitInitialTokens(piece, [&](TokenId token_id) {
    const auto index = static_cast<int32_t>(symbols.size());
    symbols.push_back({token_id, index - 1, index + 1});
  });
  const auto symbol_count = static_cast<int32_t>(symbols.size());
  const auto find_merge_at = [&](int32_t index) -> const Merge* {
    if (index < 0 || symbols[index].token_id == Symbol::kRemoved ||
        symbols[index].next_index == symbol_count) {
      return nullptr;
    }
    return FindMerge(symbols[index].token_id, symbols[symbols[index].next_index].token_id);
  };

  // Holds (rank, index of the left symbol). An entry is stale once either symbol has changed.
  // A merge removes one entry and adds at most two. Growing would copy them all.
  std::vector<uint64_t> storage;
  storage.reserve(2 * symbols.size());
  std::priority_queue candidates(std::greater<>(), std::move(storage));
  const auto add_candidate = [&](int32_t index) {
    if (const Merge* merge = find_merge_at(index)) candidates.push(PackPair(merge->rank, index));
  };
  for (int32_t index = 0; index < symbol_count; ++index) add_candidate(index);
  while (!candidates.empty()) {
    const uint64_t candidate = candidates.top();
    candidates.pop();
    const auto index = static_cast<int32_t>(candidate);
    const Merge* merge = find_merge_at(index);
    if (merge == nullptr || PackPair(merge->rank, index) != candidate) continue;
    Symbol& left = symbols[index];
    Symbol& right = symbols[left.next_index];
    left.token_id = merge->token_id;
    left.next_index = right.next_index;
    right.token_id = Symbol::kRemoved;
    if (left.next_index < symbol_count) symbols[left.next_index].previous_index = index;
    add_candidate(left.previous_index);
    add_candidate(index);
  }
  for (int32_t index = 0; index < symbol_count; index = symbols[index].next_index) {
    token_ids.push_back(symbols[index].token_id);
  }
}

}  // namespace seqsplit
